package audit

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
	require.NoError(t, log.file.Rotate())
	log.StartRequest(Record{Time: startTime.Add(time.Second), Method: "third"})("NotFound")
	finishFirst("OK")

	require.Equal(t, []string{"first:OK", "second:Started", "third:NotFound"}, listOutcomes(t, log, endTime, 10))
	require.Equal(t, []string{"second:Started", "third:NotFound"}, listOutcomes(t, log, endTime, 2))
	require.Equal(t, []string{"first:OK", "second:Started"}, listOutcomes(t, log, startTime.Add(time.Second), 10))
}

func TestTornLineIsSkippedAndUnknownVersionIsRefused(t *testing.T) {
	log := newTestLog(t)
	_, err := log.file.Write([]byte(`{"format_version":1,"ti` + "\x00\x00\n"))
	require.NoError(t, err)
	log.StartRequest(Record{Time: startTime, Method: "first"})("OK")
	require.Equal(t, []string{"first:OK"}, listOutcomes(t, log, endTime, 10))

	log.writeRecord(Record{FormatVersion: formatVersion + 1})
	_, err = log.ListRecords(endTime, 10)
	require.ErrorContains(t, err, "format version 2")
}
