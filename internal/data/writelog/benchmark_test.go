package writelog_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/clock/clocktest"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/membership/membershiptest"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/rpc/transport/transporttest"
	"github.com/varve-storage/varve/internal/store/logstore"
)

const (
	benchmarkPayloadSize = 4096 + 64
	publishInterval      = 200 * time.Millisecond
	arrivalInterval      = time.Millisecond
)

// benchmarkCluster is five nodes in this process, with TLS on loopback and files in TMPDIR.
type benchmarkCluster struct {
	b       *testing.B
	catalog *catalog.Catalog
	members *membershiptest.View
	nodes   map[id.Node]*benchmarkNode
	content []byte
}

type benchmarkNode struct {
	port     *transporttest.Port
	endpoint *transport.Endpoint
	// diskGate is locked to stall all disk operations.
	diskGate sync.RWMutex
}

func newBenchmarkCluster(b *testing.B, isBuffered bool) *benchmarkCluster {
	c := &benchmarkCluster{b, catalogtest.New(b), membershiptest.NewView(), map[id.Node]*benchmarkNode{}, make([]byte, 16<<20)}
	_, _ = rand.Read(c.content)
	for index := range 5 {
		c.startNode(membershiptest.NewNode(id.Node(fmt.Sprint("node", index))), isBuffered)
	}
	return c
}

func (c *benchmarkCluster) startNode(entry membership.Node, isBuffered bool) {
	node := &benchmarkNode{port: transporttest.NewPort(c.b)}
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error {
		node.diskGate.RLock()
		defer node.diskGate.RUnlock()
		return nil
	}))
	store, err := logstore.Open(logstore.Config{FS: disk, Directory: c.b.TempDir(), Boot: entry.Boot, BufferedIO: isBuffered})
	require.NoError(c.b, err)
	node.endpoint = transport.NewEndpoint(transport.Config{Self: entry.Name, Dial: func(ctx context.Context, peer id.Node) (net.Conn, error) {
		port := c.nodes[peer].port
		return transport.DialTLS(ctx, port.Address, port.NewClientConfig(c.b, pki.RoleNode, pki.ServiceData))
	}})
	c.b.Cleanup(func() {
		node.endpoint.Close()
		assert.NoError(c.b, store.Close())
	})
	client := writelog.NewClient(writelog.ClientConfig{Endpoint: node.endpoint, Catalog: c.catalog, Members: c.members, Clock: new(clocktest.Shifted)})
	writelog.NewServer(writelog.ServerConfig{Endpoint: node.endpoint, Store: store, Boot: entry.Boot, Catalog: c.catalog, Client: client})
	listener := node.port.Mux.Listen(pki.ServiceData, pki.RoleNode)
	go func() { _ = node.endpoint.Serve(listener) }()
	c.nodes[entry.Name] = node
	c.members.SetNode(entry)
}

// measureWrites appends b.N records, each after waitForTurn has returned its start time.
// It publishes periodically, so files are recycled, and reports latency and CPU time.
func (c *benchmarkCluster) measureWrites(
	policy writelog.SendPolicy, waitForTurn func(*writelog.Writer, int) time.Time, onCompletion func(),
) {
	b := c.b
	volume, err := c.catalog.CreateVolume(b.Context(), catalog.Volume{Name: "data", SizeBytes: 1 << 30})
	require.NoError(b, err)
	starts, latencies := make([]time.Time, b.N), make([]time.Duration, 0, b.N)
	publishes, lastPublish := make(chan id.Sequence, 1024), time.Now()
	writer, err := writelog.NewClient(writelog.ClientConfig{
		Endpoint: c.nodes["node0"].endpoint, Catalog: c.catalog, Members: c.members, Policy: policy, Clock: new(clocktest.Shifted),
	}).OpenWriter(b.Context(), volume, writelog.Callbacks{
		OnDurable: func(through id.Sequence) {
			now := time.Now()
			for len(latencies) < int(through) {
				latencies = append(latencies, now.Sub(starts[len(latencies)]))
				onCompletion()
			}
			if now.Sub(lastPublish) >= publishInterval {
				lastPublish = now
				publishes <- through
			}
		},
		OnFenced:        func(err error) { b.Error(err) },
		OnDestageNeeded: func() {},
	})
	require.NoError(b, err)
	var publisher sync.WaitGroup
	publisher.Go(func() {
		for through := range publishes {
			assert.NoError(b, publishRecords(b.Context(), c.catalog, writer, volume.Epoch, through))
		}
	})

	b.ReportAllocs()
	b.ResetTimer()
	startCPU := readCPUTime(b)
	for index := range b.N {
		starts[index] = waitForTurn(writer, index)
		writer.Append(c.content[index*4099%(len(c.content)-benchmarkPayloadSize):][:benchmarkPayloadSize])
		writer.Dispatch()
	}
	require.NoError(b, writer.Close(b.Context()))
	b.StopTimer()
	b.ReportMetric(float64((readCPUTime(b)-startCPU).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "writes/s")
	close(publishes)
	publisher.Wait()
	require.Len(b, latencies, b.N)
	slices.Sort(latencies)
	for unit, index := range map[string]int{"p50-µs": b.N / 2, "p99-µs": b.N * 99 / 100, "max-µs": b.N - 1} {
		b.ReportMetric(float64(latencies[index].Microseconds()), unit)
	}
}

// measureOpenLoop starts one write per arrivalInterval, and counts latency from its scheduled
// time. After a tenth of them it calls injectFault for the two preferred remote members.
func (c *benchmarkCluster) measureOpenLoop(policy writelog.SendPolicy, injectFault func(*testing.B, *benchmarkNode)) {
	var scheduled time.Time
	var faults sync.WaitGroup
	defer faults.Wait()
	c.measureWrites(policy, func(writer *writelog.Writer, index int) time.Time {
		if scheduled = scheduled.Add(arrivalInterval); index == 0 {
			scheduled = time.Now()
		}
		if index == c.b.N/10 {
			for _, member := range writer.GetVolume().Segments[0].Members[1:3] {
				faults.Go(func() { injectFault(c.b, c.nodes[member.Node]) })
			}
		}
		// The runtime's timers are too coarse for this interval.
		for remaining := time.Until(scheduled); remaining > 0; remaining = time.Until(scheduled) {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(remaining))), nil)
		}
		return scheduled
	}, func() {})
}

func readCPUTime(b *testing.B) time.Duration {
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkCommitLatency(b *testing.B) {
	faults := []struct {
		name   string
		inject func(*testing.B, *benchmarkNode)
	}{
		{"none", func(*testing.B, *benchmarkNode) {}},
		{"two-closed", func(_ *testing.B, node *benchmarkNode) { node.endpoint.Close() }},
		{"two-stalled", func(b *testing.B, node *benchmarkNode) {
			node.diskGate.Lock()
			b.Cleanup(node.diskGate.Unlock)
		}},
	}
	for _, fault := range faults {
		for _, sendCount := range []int{3, 4, 5} {
			b.Run(fmt.Sprintf("fault=%s/sends=%d", fault.name, sendCount), func(b *testing.B) {
				newBenchmarkCluster(b, false).measureOpenLoop(writelog.SendPolicy{SmallSendCount: sendCount}, fault.inject)
			})
		}
	}
	b.Run("buffered", func(b *testing.B) {
		newBenchmarkCluster(b, true).measureOpenLoop(writelog.SendPolicy{}, faults[0].inject)
	})
}

func BenchmarkThroughputAtDepth128(b *testing.B) {
	runVariant := func(name string, isBuffered bool, policy writelog.SendPolicy) {
		b.Run(name, func(b *testing.B) {
			slots := make(chan struct{}, 128)
			newBenchmarkCluster(b, isBuffered).measureWrites(policy, func(*writelog.Writer, int) time.Time {
				slots <- struct{}{}
				return time.Now()
			}, func() { <-slots })
		})
	}
	runVariant("direct", false, writelog.SendPolicy{})
	runVariant("buffered", true, writelog.SendPolicy{})
}
