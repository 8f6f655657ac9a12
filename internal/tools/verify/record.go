package verify

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

const (
	recordFormatVersion = 1
	// maxClockOffset allows for a preemption between the readings of the wall clock and the monotonic clock.
	maxClockOffset = 100 * time.Millisecond
)

// recordLine is one line of a record: the header, a request, or the response to the request on RequestLine.
type recordLine struct {
	FormatVersion   int           `json:"format_version,omitempty"`
	Seed            uint64        `json:"seed,omitempty"`
	Retention       time.Duration `json:"retention_nanoseconds,omitempty"`
	HasRemoteVoters bool          `json:"has_remote_voters,omitempty"`

	Time        Time      `json:"time"`
	Request     *Request  `json:"request,omitempty"`
	RequestLine int       `json:"request_line,omitempty"`
	Response    *Response `json:"response,omitempty"`
}

// Record is the log of one run on one machine.
type Record struct {
	StartedAt Time
	// Retention is that of the volumes that the run created.
	Retention time.Duration
	// HasRemoteVoters is that of the run's Config.
	HasRemoteVoters bool
	// Operations are in the order in which they were sent.
	Operations []*Operation
}

// recorder writes a record without buffering, so that the record survives the death of the process.
// It is safe for concurrent use.
type recorder struct {
	startTime time.Time
	// syncOutput is Config.SyncRecord.
	syncOutput func() error

	mutex     sync.Mutex
	encoder   *json.Encoder
	lineCount int
	err       error
}

func newRecorder(output io.Writer, config Config) *recorder {
	r := &recorder{startTime: time.Now(), encoder: json.NewEncoder(output)}
	r.writeLine(recordLine{FormatVersion: recordFormatVersion, Seed: config.Seed, Retention: config.Retention, HasRemoteVoters: config.HasRemoteVoters})
	return r
}

// readClock returns the wall clock of the start plus the monotonic time since.
func (r *recorder) readClock() Time {
	return Time(r.startTime.UnixNano()).add(time.Since(r.startTime))
}

// checkClockOffset fails if the wall clock has been set since the start. Adjustments of its rate affect readClock equally.
func (r *recorder) checkClockOffset(wallTime time.Time, elapsed time.Duration) error {
	if offset := wallTime.Round(0).Sub(r.startTime) - elapsed; offset.Abs() > maxClockOffset {
		return fmt.Errorf("the system clock was stepped by %s during the run, so violations of %s and %s may be false; repeat the run",
			offset.Round(time.Millisecond), PromiseExactRestore, PromiseRetention)
	}
	return nil
}

// recordRequest must precede the sending of request. It returns the function that records the response.
func (r *recorder) recordRequest(request Request) func(Response) {
	return r.recordRequests([]Request{request})[0]
}

// recordRequests is recordRequest for several requests that share one sync.
func (r *recorder) recordRequests(requests []Request) (recordResponses []func(Response)) {
	for _, request := range requests {
		lineNumber := r.writeLine(recordLine{Request: &request})
		recordResponses = append(recordResponses, func(response Response) { r.writeLine(recordLine{RequestLine: lineNumber, Response: &response}) })
	}
	if r.syncOutput != nil {
		err := r.syncOutput()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.err = cmp.Or(r.err, err)
	}
	return recordResponses
}

func (r *recorder) writeLine(line recordLine) (lineNumber int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if line.Time = r.readClock(); r.err == nil {
		r.err = r.encoder.Encode(line)
	}
	r.lineCount++
	return r.lineCount
}

func (r *recorder) getError() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.err
}

// LoadRecords parses the files at paths.
func LoadRecords(paths ...string) ([]Record, error) {
	records := make([]Record, len(paths))
	for index, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		records[index], err = parseRecord(file, path)
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
	}
	return records, nil
}

// parseRecord ignores an incomplete last line, which a killed recorder can leave.
func parseRecord(input io.Reader, name string) (Record, error) {
	reader := bufio.NewReader(input)
	parser := recordParser{pending: map[int]*Operation{}}
	for lineNumber := 1; ; lineNumber++ {
		text, err := reader.ReadBytes('\n')
		if errors.Is(err, io.EOF) && lineNumber > 1 && !json.Valid(text) {
			return parser.record, nil
		}
		location := fmt.Sprintf("%s:%d", name, lineNumber)
		if err == nil || errors.Is(err, io.EOF) {
			err = parser.parseLine(text, lineNumber, location)
		}
		if err != nil {
			return Record{}, fmt.Errorf("%s: %w; give a file that `varve verify record` wrote", location, err)
		}
	}
}

type recordParser struct {
	record  Record
	pending map[int]*Operation // by the line number of the request
}

func (p *recordParser) parseLine(text []byte, lineNumber int, location string) error {
	var line recordLine
	if err := json.Unmarshal(text, &line); err != nil {
		return err
	}
	operation := p.pending[line.RequestLine]
	switch {
	case lineNumber == 1 && line.FormatVersion != recordFormatVersion:
		return fmt.Errorf("format version is %d, but this release reads only version %d", line.FormatVersion, recordFormatVersion)
	case lineNumber == 1:
		p.record = Record{StartedAt: line.Time, Retention: line.Retention, HasRemoteVoters: line.HasRemoteVoters}
		return nil
	case line.Request != nil:
		operation = &Operation{Request: *line.Request, Location: location, SentAt: line.Time, ReceivedAt: never}
		p.pending[lineNumber] = operation
		p.record.Operations = append(p.record.Operations, operation)
	case line.Response != nil && operation != nil:
		operation.Response, operation.ReceivedAt = *line.Response, line.Time
		delete(p.pending, line.RequestLine)
	default:
		return errors.New("the line is neither a request nor the response to one")
	}
	return validateRanges(operation)
}

func validateRanges(operation *Operation) error {
	isInside := func(first, count int) bool { return first >= 0 && count >= 0 && count <= maxSectorCount-first }
	isValid := isInside(operation.Sector, operation.SectorCount) && operation.Sector < maxSectorCount
	if operation.Kind.isWrite() {
		isValid = isValid && operation.Sector%sectorsPerRegion+operation.SectorCount <= sectorsPerRegion
	} else if operation.Kind == KindScan || operation.Kind == KindView {
		isValid = isValid && operation.Sector == 0
	}
	nextSector := operation.Sector
	for _, run := range operation.Content {
		isValid = isValid && isInside(nextSector, run.SectorCount)
		nextSector += run.SectorCount
	}
	if !isValid {
		return fmt.Errorf("the sector range of the %s at sector %d is invalid", operation.Kind, operation.Sector)
	}
	return nil
}
