package simulation

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/test/simulation/simnet"
)

const (
	timeFormat = "15:04:05.000000"
	// failurePrefix starts the line of output that states why a seed has failed.
	failurePrefix = "simulation failed: "

	operatorHost simnet.Host = "operator"
)

// options selects one run.
type options struct {
	seed            uint64
	faultCount      int
	scenario, kinds string
	// extraFlags are passed to the subprocess.
	extraFlags []string
}

func (o options) formatFlags() []string {
	return append([]string{fmt.Sprintf("-seed=%d", o.seed), fmt.Sprintf("-faults=%d", o.faultCount), "-scenario=" + o.scenario, "-kinds=" + o.kinds}, o.extraFlags...)
}

// simulation is one run. It lives in a synctest bubble.
type simulation struct {
	options
	counters
	ctx       context.Context
	directory string
	// interruptWorkloads ends workloadContext, which makes each workload check its record.
	workloadContext    context.Context
	interruptWorkloads context.CancelFunc
	// events receives the faults. logger receives those and the logs of all nodes.
	events io.Writer
	logger *slog.Logger
	// random belongs to the goroutine that runs the scenario.
	random  *rand.Rand
	network *simnet.Network
	// operator holds the sockets of all API and NBD clients.
	operator *simnet.Stack
	// operatorResetCount counts the resets of those sockets, which delay the commands to every cluster.
	operatorResetCount atomic.Int64
	clusters           []*cluster
	clockStops         clockStops
}

func newSimulation(ctx context.Context, selected options, directory string) *simulation {
	s := &simulation{options: selected, ctx: ctx, directory: directory, random: newRandom(selected.seed), network: simnet.New(selected.seed)}
	s.workloadContext, s.interruptWorkloads = context.WithCancel(ctx)
	s.operator = s.network.NewStack(operatorHost)
	logFile := s.createFile(logFileName)
	s.events = io.MultiWriter(s.createFile(eventsFileName), logFile)
	s.logger = slog.New(slog.NewTextHandler(logFile, &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Value.Kind() == slog.KindTime {
			return slog.String(attribute.Key, attribute.Value.Time().UTC().Format(timeFormat))
		}
		return attribute
	}}))
	return s
}

// runToEnd calls reportProgress once per virtual second.
func (s *simulation) runToEnd(reportProgress func()) {
	go func() {
		for retry.Sleep(s.ctx, time.Second) == nil {
			reportProgress()
		}
	}()
	startTime, selected := time.Now(), s.selectScenario()
	s.logEvent("seed %d, scenario %s", s.seed, selected.name)
	for _, name := range []string{"a", "b", "c"}[:selected.clusterCount] {
		s.clusters = append(s.clusters, s.newCluster(name, selected.mayUpgrade))
	}
	s.runOnClusters((*cluster).startCluster)
	s.pairClusters()
	selected.run(s)
	s.runOnClusters((*cluster).stopCluster)

	s.addCount("seeds of scenario "+selected.name, 1)
	s.addCount("virtual seconds", int(time.Since(startTime).Seconds()))
	s.requireNoError(json.NewEncoder(s.createFile(countsFileName)).Encode(s.values), "write the counts")
}

func (s *simulation) pairClusters() {
	for index, first := range s.clusters {
		for _, second := range s.clusters[index+1:] {
			_, err := client.PairClusters(s.ctx, client.PairSide{Cluster: first.config, Dial: s.operator.Dial}, client.PairSide{Cluster: second.config, Dial: s.operator.Dial}, 0)
			s.requireNoError(err, "pair the clusters")
		}
	}
}

// runOnClusters calls run for all clusters concurrently.
func (s *simulation) runOnClusters(run func(*cluster)) {
	var group sync.WaitGroup
	for _, c := range s.clusters {
		group.Go(func() { run(c) })
	}
	group.Wait()
}

// createFile returns a file that stays open until the process exits.
func (s *simulation) createFile(name string) *os.File {
	file, err := os.Create(filepath.Join(s.directory, name))
	if err != nil {
		panic(err)
	}
	return file
}

func (s *simulation) logEvent(format string, arguments ...any) {
	fmt.Fprintf(s.events, "time=%s %s\n", time.Now().UTC().Format(timeFormat), fmt.Sprintf(format, arguments...))
}

// failRun exits the process, from any goroutine. A cluster in a wrong state may never stop.
func (s *simulation) failRun(format string, arguments ...any) {
	message := failurePrefix + fmt.Sprintf(format, arguments...)
	s.logEvent("%s", message)
	fmt.Println(message)
	_ = pprof.Lookup("goroutine").WriteTo(s.createFile("goroutines.log"), 1) // The message is the result.
	os.Exit(1)
}

func (s *simulation) requireNoError(err error, operation string) {
	if err != nil {
		s.failRun("%s: %v", operation, err)
	}
}

// retryUntilSuccess fails the run after recoveryTimeout or a retry.Permanent error.
func (s *simulation) retryUntilSuccess(operation string, attempt func(context.Context) error) {
	s.requireNoError(s.retryUntilTimeout(attempt), operation)
}

// retryUntilTimeout returns the error of the last attempt that recoveryTimeout has not interrupted.
func (s *simulation) retryUntilTimeout(attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(s.ctx, *recoveryTimeout)
	defer cancel()
	var lastErr error
	return retry.UntilSuccess(ctx, func() error {
		err := attempt(ctx)
		if ctx.Err() == nil || lastErr == nil {
			lastErr = err
		}
		return lastErr
	})
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func selectElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

// selectElements returns up to count distinct elements, in random order.
func selectElements[Element any](random *rand.Rand, elements []Element, count int) (selected []Element) {
	for _, index := range random.Perm(len(elements))[:min(count, len(elements))] {
		selected = append(selected, elements[index])
	}
	return selected
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Float64() * float64(limit))
}
