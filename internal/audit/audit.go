// Package audit keeps one node's log of the API requests that it served.
//
// Invariants:
//   - A request is logged before it runs and again with its outcome, so one that
//     a crash of the process interrupts still appears.
//   - The files have a bounded size; the oldest records are dropped first.
//   - A failure to write never blocks a request: the process log has every record too.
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

	"gopkg.in/natefinch/lumberjack.v2"

	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/pki"
)

const (
	// OutcomeStarted is the outcome of a request that has not finished.
	OutcomeStarted = "Started"

	formatVersion    = 1
	maxFileMegabytes = 16
	maxOldFileCount  = 7
)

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
	file   *lumberjack.Logger
	logger *slog.Logger

	mutex    sync.Mutex
	lastTime time.Time
}

// NewLog returns the log in directory, which is created on first use.
func NewLog(directory string, logger *slog.Logger) *Log {
	path := filepath.Join(directory, "audit.jsonl")
	return &Log{file: &lumberjack.Logger{Filename: path, MaxSize: maxFileMegabytes, MaxBackups: maxOldFileCount}, logger: logger}
}

// StartRequest logs record and returns the function that logs its outcome.
func (l *Log) StartRequest(record Record) (finish func(outcome string)) {
	l.mutex.Lock()
	if !record.Time.After(l.lastTime) {
		record.Time = l.lastTime.Add(time.Nanosecond)
	}
	l.lastTime = record.Time
	l.mutex.Unlock()

	record.FormatVersion, record.Outcome = formatVersion, OutcomeStarted
	l.writeRecord(record)
	return func(outcome string) {
		record.Outcome = outcome
		l.writeRecord(record)
		l.logger.Info("audit", "caller", record.Caller, "role", record.Role, "serial", record.Serial,
			"address", record.Address, "method", record.Method, "request", record.Request, "outcome", outcome)
	}
}

func (l *Log) writeRecord(record Record) {
	if err := json.NewEncoder(l.file).Encode(record); err != nil {
		l.logger.Error("cannot write the audit log", "error", err)
	}
}

// ListRecords returns, oldest first, the newest limit records that started before the given time.
func (l *Log) ListRecords(before time.Time, limit int) ([]Record, error) {
	directory := filepath.Dir(l.file.Filename)
	entries, err := os.ReadDir(directory) // Sorted by name, which is oldest first.
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var newest []Record
	for _, entry := range entries {
		err := scanFile(filepath.Join(directory, entry.Name()), func(record Record) {
			if record.Time.Before(before) {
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

// insertRecord adds record to sorted, replacing the earlier line of the same request.
func insertRecord(sorted []Record, record Record) []Record {
	index, found := slices.BinarySearchFunc(sorted, record, func(a, b Record) int { return a.Time.Compare(b.Time) })
	if found {
		sorted[index] = record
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

// Close closes the current file.
func (l *Log) Close() error { return l.file.Close() }
