// Package audit keeps one node's log of the API requests that it served.
//
// Invariants:
//   - An authorized request is logged and synced before it runs and again with its
//     outcome, so one that a crash or power loss interrupts still appears.
//   - The log consists of streams of bounded size, each of which drops its oldest records first.
//     Only requests of the same role that were not rejected can evict the record of a change.
//   - A failed or stalled write never blocks a request: the process log has every record too.
package audit

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"gopkg.in/natefinch/lumberjack.v2"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/sys/logoutput"
)

const (
	// OutcomeStarted is the outcome of a request that has not finished.
	OutcomeStarted = "Started"

	formatVersion    = 1
	maxFileMegabytes = 16
	maxOldFileCount  = 7

	// stallTimeout exceeds the sync time of any disk on which the catalog works.
	stallTimeout           = 3 * time.Second
	maxDeferredRecordCount = 256

	// deniedStream has the requests that never ran. It is the only stream that is not synced.
	deniedStream = "denied"
	// attemptsStream has the start of every other request, and the outcomes of those that were rejected.
	attemptsStream = "attempts"
	// changesStreamPrefix and a role name the stream with the remaining outcomes of that role.
	changesStreamPrefix = "changes."
)

// rejectionCodes are the outcomes of requests that changed nothing.
var rejectionCodes = []codes.Code{
	codes.PermissionDenied, codes.InvalidArgument, codes.NotFound, codes.AlreadyExists, codes.FailedPrecondition, codes.OutOfRange,
}

// Record describes one request. It is stored as one line of JSON.
type Record struct {
	FormatVersion int `json:"format_version"`
	// Time is the start of the request. It identifies the record on its node.
	Time    time.Time `json:"time"`
	Node    id.Node   `json:"node"`
	Caller  string    `json:"caller"`
	Role    pki.Role  `json:"role"`
	Serial  string    `json:"serial"`
	Address string    `json:"address"`
	Method  string    `json:"method"`
	Request string    `json:"request"`
	Outcome string    `json:"outcome"`
}

// Log is safe for concurrent use.
type Log struct {
	directory        string
	maxFileMegabytes int
	logger           *slog.Logger

	mutex    sync.Mutex
	lastTime time.Time
	streams  map[string]*stream
}

// NewLog returns the log in directory, which is created on first use.
// With an empty directory name, only logger receives the records.
func NewLog(directory string, logger *slog.Logger) *Log {
	return &Log{directory: directory, maxFileMegabytes: maxFileMegabytes, logger: logger, streams: map[string]*stream{}}
}

// RecordDenial logs a request that its caller may not make.
func (l *Log) RecordDenial(record Record, outcome codes.Code) {
	record.Time = l.allocateTime(record.Time)
	l.writeOutcome(deniedStream, record, outcome)
}

// StartRequest logs an authorized request and returns the function that logs its outcome.
func (l *Log) StartRequest(record Record) (finish func(outcome codes.Code)) {
	record.Time, record.Outcome = l.allocateTime(record.Time), OutcomeStarted
	l.writeRecord(attemptsStream, record)
	return func(outcome codes.Code) {
		streamName := changesStreamPrefix + string(record.Role)
		if slices.Contains(rejectionCodes, outcome) {
			streamName = attemptsStream
		}
		l.writeOutcome(streamName, record, outcome)
	}
}

// allocateTime returns a time that is unique in this process and not before earliest.
func (l *Log) allocateTime(earliest time.Time) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.lastTime = l.lastTime.Add(time.Nanosecond); earliest.After(l.lastTime) {
		l.lastTime = earliest
	}
	return l.lastTime
}

func (l *Log) writeOutcome(streamName string, record Record, outcome codes.Code) {
	record.Outcome = outcome.String()
	l.writeRecord(streamName, record)
	l.logger.Info("audit", "caller", record.Caller, "role", record.Role, "serial", record.Serial,
		"address", record.Address, "method", record.Method, "request", record.Request, "outcome", record.Outcome)
}

func (l *Log) writeRecord(streamName string, record Record) {
	if l.directory == "" {
		return
	}
	record.FormatVersion = formatVersion
	stream := l.getStream(streamName)
	if err := stream.writes.RunWrite(func() error { return stream.appendRecord(record, streamName != deniedStream) }); err != nil {
		l.logger.Error("cannot write the audit log", "stream", streamName, "error", err)
	}
}

// IsBlocked reports whether a file has stopped accepting records, which then wait in memory or are dropped.
func (l *Log) IsBlocked() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, stream := range l.streams {
		if stream.writes.IsBlocked() {
			return true
		}
	}
	return false
}

func (l *Log) getStream(name string) *stream {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.streams[name] == nil {
		path := filepath.Join(l.directory, name+".jsonl")
		l.streams[name] = &stream{
			file:   &lumberjack.Logger{Filename: path, MaxSize: l.maxFileMegabytes, MaxBackups: maxOldFileCount},
			writes: logoutput.Runner{StallTimeout: stallTimeout, MaxDeferredCount: maxDeferredRecordCount},
		}
	}
	return l.streams[name]
}

// ListRecords returns, oldest first, the newest limit records that started before the given time.
func (l *Log) ListRecords(before time.Time, limit int) ([]Record, error) {
	return l.findRecords(func(record Record) bool { return record.Time.Before(before) }, limit)
}

// findRecords returns, oldest first, the newest limit records that satisfy isSelected.
func (l *Log) findRecords(isSelected func(Record) bool, limit int) ([]Record, error) {
	entries, err := os.ReadDir(l.directory) // Sorted by name, so the start of a request precedes its outcome.
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var newest []Record
	for _, entry := range entries {
		err := scanFile(filepath.Join(l.directory, entry.Name()), func(record Record) {
			if isSelected(record) {
				newest = insertRecord(newest, record)
				newest = newest[max(len(newest)-limit, 0):]
			}
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return newest, nil
}

// insertRecord adds record to sorted, replacing the start of the same request.
func insertRecord(sorted []Record, record Record) []Record {
	index, found := slices.BinarySearchFunc(sorted, record, func(a, b Record) int { return a.Time.Compare(b.Time) })
	if found {
		if record.Outcome != OutcomeStarted { // After a stall, the outcome can precede the start.
			sorted[index] = record
		}
		return sorted
	}
	return slices.Insert(sorted, index, record)
}

func scanFile(path string, visit func(Record)) (err error) {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	lines := bufio.NewScanner(file)
	lines.Buffer(nil, maxFileMegabytes<<20)
	for lines.Scan() {
		var record Record
		if json.Unmarshal(lines.Bytes(), &record) != nil {
			continue // A power loss tore this line.
		}
		if record.FormatVersion != formatVersion {
			return fmt.Errorf("%s has format version %d, but this release reads only version %d", path, record.FormatVersion, formatVersion)
		}
		visit(record)
	}
	return lines.Err()
}

// Close closes the current files.
func (l *Log) Close() (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, stream := range l.streams {
		stream.writes.WaitForBacklog()
		err = errors.Join(err, stream.writes.RunWrite(stream.closeFile))
	}
	return err
}
