package audit

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/varve-storage/varve/internal/base/pki"
)

var (
	startTime = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	endTime   = startTime.Add(time.Hour)
)

func newTestLog(t *testing.T) *Log {
	log := NewLog(t.TempDir(), slog.New(slog.DiscardHandler))
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	return log
}

func listOutcomes(t *testing.T, log *Log, before time.Time, limit int) (outcomes []string) {
	records, err := log.ListRecords(before, limit)
	require.NoError(t, err)
	for _, record := range records {
		outcomes = append(outcomes, record.Method+":"+record.Outcome)
	}
	return outcomes
}

func TestEachRequestIsListedOnceWithItsLastOutcome(t *testing.T) {
	log := newTestLog(t)
	finishFirst := log.StartRequest(Record{Time: startTime, Method: "first"})
	log.StartRequest(Record{Time: startTime, Method: "second"})
	require.NoError(t, log.getStream(attemptsStream).file.Rotate())
	log.StartRequest(Record{Time: startTime.Add(time.Second), Method: "third"})(codes.NotFound)
	finishFirst(codes.OK)

	require.Equal(t, []string{"first:OK", "second:Started", "third:NotFound"}, listOutcomes(t, log, endTime, 10))
	require.Equal(t, []string{"second:Started", "third:NotFound"}, listOutcomes(t, log, endTime, 2))
	require.Equal(t, []string{"first:OK", "second:Started"}, listOutcomes(t, log, startTime.Add(time.Second), 10))
}

func TestTornLineIsSkippedAndUnknownVersionIsRefused(t *testing.T) {
	log := newTestLog(t)
	_, err := log.getStream(attemptsStream).file.Write([]byte(`{"format_version":1,"ti` + "\x00\x00"))
	require.NoError(t, err)
	log.StartRequest(Record{Time: startTime, Method: "first"})
	require.Equal(t, []string{"first:Started"}, listOutcomes(t, log, endTime, 10))

	require.NoError(t, log.getStream(attemptsStream).appendRecord(Record{FormatVersion: formatVersion + 1}, true))
	_, err = log.ListRecords(endTime, 10)
	require.ErrorContains(t, err, "format version 2")
}

func TestRequestFloodDoesNotEvictChanges(t *testing.T) {
	const floodCount = 4 * (maxOldFileCount + 1)
	for name, logRequest := range map[string]func(*Log, Record){
		"denied by the policy":  func(log *Log, record Record) { log.RecordDenial(record, codes.Unauthenticated) },
		"denied by the handler": func(log *Log, record Record) { log.StartRequest(record)(codes.PermissionDenied) },
		"changes of another role": func(log *Log, record Record) {
			record.Role = pki.RoleCSI
			log.StartRequest(record)(codes.OK)
		},
	} {
		t.Run(name, func(t *testing.T) {
			log := newTestLog(t)
			log.maxFileMegabytes = 1
			log.StartRequest(Record{Time: startTime, Role: pki.RoleOperator, Method: "change"})(codes.OK)
			for range floodCount {
				logRequest(log, Record{Time: startTime, Role: pki.RoleOperator, Method: "flood", Request: strings.Repeat("x", 500<<10)})
			}
			// Old files are deleted in the background.
			require.Eventually(t, func() bool {
				records, err := log.ListRecords(endTime, 2*floodCount)
				return err == nil && len(records) <= floodCount/2+1
			}, time.Minute, 10*time.Millisecond)
			require.Equal(t, "change:OK", listOutcomes(t, log, endTime, 2*floodCount)[0])
		})
	}
}

func TestDirectoryIsPrivate(t *testing.T) {
	log := newTestLog(t)
	log.directory = filepath.Join(log.directory, "audit")
	log.StartRequest(Record{Time: startTime})
	info, err := os.Stat(log.directory)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o700), info.Mode().Perm())
}

func TestRequestsContinueDuringAStallAndAreRecordedAfterIt(t *testing.T) {
	log := newTestLog(t)
	stream := log.getStream(attemptsStream)
	stream.mutex.Lock() // A write to a hung disk holds it.
	resume := sync.OnceFunc(stream.mutex.Unlock)
	defer resume()
	var isFinished atomic.Bool
	go func() {
		for range 20 {
			log.StartRequest(Record{Time: startTime, Method: "delete"})(codes.NotFound)
		}
		isFinished.Store(true)
	}()
	require.Eventually(t, isFinished.Load, 30*time.Second, 10*time.Millisecond)
	resume()
	require.Eventually(t, func() bool {
		return slices.Equal(slices.Repeat([]string{"delete:NotFound"}, 20), listOutcomes(t, log, endTime, 100))
	}, time.Minute, 10*time.Millisecond)
}
