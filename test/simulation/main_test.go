package simulation

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
)

var (
	firstSeed       = flag.Uint64("seed", 1, "first seed")
	seedCount       = flag.Uint64("seeds", 10, "number of consecutive seeds")
	faultCount      = flag.Int("faults", 60, "least number of faults per seed")
	workerCount     = flag.Int("workers", runtime.GOMAXPROCS(0), "number of seeds that run at a time")
	scenarioName    = flag.String("scenario", "", "scenario of all seeds; by default the seed selects it")
	kindNames       = flag.String("kinds", "", "comma-separated kinds of fault; by default all that the scenario allows")
	recoveryTimeout = flag.Duration("recovery-timeout", 5*time.Minute, "virtual time within which every wait must end")
	livelockTimeout = flag.Duration("livelock-timeout", time.Minute, "real time for which virtual time may stand still")
	seedOutput      = flag.String("seed-output", "", "run the first seed in this process, and write its logs and records to this directory")
)

const (
	eventsFileName = "events.log"
	logFileName    = "nodes.log"
	countsFileName = "counts.json"
)

// runtimeSettings make a seed faster. Few goroutines are runnable at one virtual instant, so a
// second thread would only add wake-ups. Most of the remaining overhead is in TLS handshakes and the heap.
var runtimeSettings = []string{"GOMAXPROCS=1", "GOGC=300", "GOMEMLIMIT=1GiB", "GODEBUG=tlsmlkem=0,gcshrinkstackoff=1", "GORACE=halt_on_error=1"}

func TestSimulation(t *testing.T) {
	testenv.SkipIfShort(t)
	if *seedOutput != "" {
		simulateSeed(t)
		return
	}
	var (
		workers   sync.WaitGroup
		nextIndex atomic.Uint64
		totals    counters
	)
	for range *workerCount {
		workers.Go(func() {
			for index := nextIndex.Add(1) - 1; index < *seedCount; index = nextIndex.Add(1) - 1 {
				seed := *firstSeed + index
				t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
					runSubprocess(t, options{seed: seed, faultCount: *faultCount, scenario: *scenarioName, kinds: *kindNames}).requireSuccess(t, &totals)
				})
			}
		})
	}
	workers.Wait()
	for _, name := range slices.Sorted(maps.Keys(totals.values)) {
		t.Logf("%-40s %d", name, totals.values[name])
	}
}

func simulateSeed(t *testing.T) {
	require.NoError(t, os.MkdirAll(*seedOutput, 0o700))
	var virtualTime atomic.Int64
	go func() {
		for previous := int64(-1); previous != virtualTime.Load(); time.Sleep(*livelockTimeout) {
			previous = virtualTime.Load()
		}
		debug.SetTraceback("all")
		panic("virtual time has stopped: a goroutine spins, or waits for a mutex whose holder is blocked")
	}()
	synctest.Test(t, func(t *testing.T) {
		selected := options{seed: *firstSeed, faultCount: *faultCount, scenario: *scenarioName, kinds: *kindNames}
		newSimulation(t.Context(), selected, *seedOutput).runToEnd(func() { virtualTime.Store(time.Now().UnixNano()) })
		// A node leaves some goroutines to the exit of its process, and synctest would report them.
		pprof.StopCPUProfile()
		syscall.Exit(0)
	})
}

// subprocessResult is the outcome of one seed.
type subprocessResult struct {
	options   options
	directory string
	output    []byte
	err       error
}

// runSubprocess runs one seed. Its directory is kept if the test fails.
func runSubprocess(t *testing.T, selected options, environment ...string) subprocessResult {
	directory, err := os.MkdirTemp("", fmt.Sprintf("varve-simulation-%d-", selected.seed))
	require.NoError(t, err)
	t.Cleanup(func() {
		if !t.Failed() {
			require.NoError(t, os.RemoveAll(directory))
		}
	})
	command := exec.CommandContext(t.Context(), os.Args[0], append(selected.formatFlags(), "-test.run=^TestSimulation$", "-livelock-timeout="+livelockTimeout.String(), "-seed-output="+directory)...)
	command.Env = slices.Concat(os.Environ(), runtimeSettings, environment)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := command.CombinedOutput()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "output.log"), output, 0o600))
	return subprocessResult{options: selected, directory: directory, output: output, err: err}
}

func (r subprocessResult) requireSuccess(t *testing.T, totals *counters) {
	if r.err != nil {
		t.Fatalf("%v\n%s\nlast faults:\n%s\nlast log lines:\n%s\nall logs and records: %s\nrepeat the faults with: go test ./test/simulation -run TestSimulation -seeds=1 %s",
			r.err, r.output[:min(len(r.output), 8<<10)], r.readLastLines(eventsFileName, 60), r.readLastLines(logFileName, 30),
			r.directory, strings.Join(r.options.formatFlags(), " "))
	}
	var counts map[string]int
	require.NoError(t, json.Unmarshal(r.readLastLines(countsFileName, 1), &counts))
	for name, count := range counts {
		totals.addCount(name, count)
	}
}

func (r subprocessResult) readLastLines(fileName string, lineCount int) []byte {
	content, err := os.ReadFile(filepath.Join(r.directory, fileName))
	if err != nil {
		return []byte(err.Error())
	}
	lines := slices.Collect(bytes.Lines(content))
	return bytes.Join(lines[max(0, len(lines)-lineCount):], nil)
}

// counters is safe for concurrent use. The zero value is empty.
type counters struct {
	mutex  sync.Mutex
	values map[string]int
}

func (c *counters) addCount(name string, count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.values == nil {
		c.values = map[string]int{}
	}
	c.values[name] += count
}
