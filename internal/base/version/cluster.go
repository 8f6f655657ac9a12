package version

// Cluster is a cluster version: the set of stored and wire formats that the nodes of a cluster may use.
type Cluster uint32

const (
	// Cluster1 has the formats of release 0.1.0, which records no version.
	Cluster1 Cluster = 1
	// Cluster2 adds the formats of release 0.2.0.
	Cluster2 Cluster = 2
	// Cluster3 adds the formats of release 0.3.0.
	Cluster3 Cluster = 3
	// MinCluster is the lowest cluster version at which this build serves. It only raises a lower one.
	MinCluster = Cluster2
	// MaxCluster is the highest cluster version that this build supports.
	MaxCluster = Cluster3
)
