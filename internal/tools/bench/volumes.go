package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
)

// runLabel marks the volumes of a run. Its value is the run's random identifier.
const runLabel = "bench"

// ListLocalNodes returns the serving nodes whose address belongs to this machine.
// Only their NBD sockets are reachable.
func ListLocalNodes(ctx context.Context, cluster varvev1.ClusterServiceClient) ([]string, error) {
	clusterStatus, err := cluster.GetStatus(ctx, &varvev1.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	var nodes []string
	for _, node := range slices.Concat(clusterStatus.Nodes, clusterStatus.ClientNodes) {
		if node.State == "up" && IsLocalAddress(node.Address) {
			nodes = append(nodes, node.Name)
		}
	}
	if len(nodes) == 0 {
		return nil, errors.New("no running node has an address of this machine; name the local node with --node")
	}
	return nodes, nil
}

// IsLocalAddress reports whether a socket can bind to the host of address.
func IsLocalAddress(address string) bool {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return false
	}
	socket, err := net.ListenPacket("udp", net.JoinHostPort(host, "0"))
	return err == nil && socket.Close() == nil
}

// CreateVolumes creates volumes with new names and attaches them to nodes in rotation.
// It returns the targets also after an error, for DeleteVolumes.
func CreateVolumes(ctx context.Context, cluster varvev1.VolumeServiceClient, config Config, nodes []string, retention time.Duration) ([]Target, error) {
	runID := fmt.Sprintf("%012x", rand.Uint64N(1<<48))
	targets := make([]Target, config.VolumeCount)
	for index := range targets {
		targets[index] = Target{Name: fmt.Sprintf("bench-%s-%d", runID, index), Node: nodes[selectNodeIndex(index, len(nodes))], Zeroed: true}
	}
	return targets, runConcurrently(ctx, len(targets), func(index int) error {
		target := &targets[index]
		_, err := cluster.CreateVolume(ctx, &varvev1.CreateVolumeRequest{
			Name: target.Name, SizeBytes: config.VolumeSize, Retention: durationpb.New(retention), Labels: map[string]string{runLabel: runID},
		})
		if err != nil {
			return fmt.Errorf("create volume %s: %w", target.Name, err)
		}
		attachment, err := cluster.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Name: target.Name, Node: target.Node})
		if err != nil {
			return fmt.Errorf("attach volume %s: %w", target.Name, err)
		}
		target.URI = attachment.NbdUri
		return nil
	})
}

// selectNodeIndex starts each round one node later, so that no node gets a single shape
// when there are as many shapes as nodes.
func selectNodeIndex(volumeIndex, nodeCount int) int {
	return (volumeIndex + volumeIndex/nodeCount) % nodeCount
}

// DeleteVolumes detaches and deletes those of targets that exist.
func DeleteVolumes(ctx context.Context, cluster varvev1.VolumeServiceClient, targets []Target) error {
	return runConcurrently(ctx, len(targets), func(index int) error {
		name := targets[index].Name
		_, err := cluster.DetachVolume(ctx, &varvev1.DetachVolumeRequest{Name: name})
		if err == nil {
			_, err = cluster.DeleteVolume(ctx, &varvev1.DeleteVolumeRequest{Name: name})
		}
		if err != nil && status.Code(err) != codes.NotFound {
			return fmt.Errorf("delete volume %s: %w; `varve volume list --selector %s` lists the remaining ones", name, err, runLabel)
		}
		return nil
	})
}
