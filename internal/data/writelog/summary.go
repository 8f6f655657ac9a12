package writelog

import (
	"context"
	"fmt"
	"strings"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/logstore"
)

const (
	// SummaryPrefixSize is the number of leading bytes of each record that members keep in memory.
	SummaryPrefixSize = 26
	// summaryChunkSize bounds the time for which a reply holds the lock of the log store.
	summaryChunkSize = 256 << 10
)

var summariesMethod = transport.Method{Code: 0x0120, Lane: transport.LaneRead, Name: "log.read-summaries"}

// Summary describes a Record without its whole payload.
type Summary struct {
	Sequence    id.Sequence
	Continued   bool
	PayloadSize int
	// Prefix is the start of the payload, of at most SummaryPrefixSize bytes.
	Prefix []byte
}

func (r Record) summarize() Summary {
	return Summary{r.Sequence, r.Continued, len(r.Payload), r.Payload[:min(len(r.Payload), SummaryPrefixSize)]}
}

// SummarizeBatch is logstore.Config.Summarize: the descriptor and the prefix of each record. It is empty for a malformed batch.
func SummarizeBatch(batch logstore.Batch) string {
	var encoded strings.Builder
	encoded.Grow(min(int(batch.Count)*(descriptorSize+SummaryPrefixSize), len(batch.Body)))
	err := visitRecords(batch, func(record Record) error {
		var descriptor [descriptorSize]byte
		encoded.Write(appendDescriptor(descriptor[:0], len(record.Payload), record.Continued))
		encoded.Write(record.summarize().Prefix)
		return nil
	})
	if err != nil {
		return ""
	}
	return encoded.String()
}

// visitSummaries decodes a result of logstore.Store.ReadSummaries.
func visitSummaries(joined logstore.Batch, visit func(Summary) error) error {
	rest := joined.Body
	for sequence := joined.First; sequence < joined.GetEnd(); sequence++ {
		if len(rest) < descriptorSize {
			return fmt.Errorf("%w: summaries end before sequence %d", errMalformed, sequence)
		}
		size, isContinued := decodeDescriptor(rest)
		end := descriptorSize + min(size, SummaryPrefixSize)
		if len(rest) < end {
			return fmt.Errorf("%w: summary of sequence %d has %d bytes, expected %d", errMalformed, sequence, len(rest), end)
		}
		if err := visit(Summary{sequence, isContinued, size, rest[descriptorSize:end]}); err != nil {
			return err
		}
		rest = rest[end:]
	}
	if len(rest) > 0 {
		return fmt.Errorf("%w: %d bytes follow the last summary", errMalformed, len(rest))
	}
	return nil
}

// selectRecords is the logstore.PartSelector for the records [r.From, r.End). The summary has their descriptors, and so their offsets.
func (r readRequest) selectRecords(whole logstore.Part, summary string) logstore.Part {
	first, end := max(r.From, whole.First), min(r.End, whole.GetEnd())
	if first == whole.First && end == whole.GetEnd() {
		return whole
	}
	part := logstore.Part{Batch: logstore.Batch{First: first, Count: uint32(end - first)}, Start: int(whole.Count) * descriptorSize}
	size := 0
	err := visitSummaries(logstore.Batch{First: whole.First, Count: whole.Count, Body: []byte(summary)}, func(record Summary) error {
		if record.Sequence < first {
			part.Start += record.PayloadSize
		} else if record.Sequence < end {
			part.Body, size = appendDescriptor(part.Body, record.PayloadSize, record.Continued), size+record.PayloadSize
		}
		return nil
	})
	if part.End = part.Start + size; err != nil {
		return whole // The reader reports the malformed batch.
	}
	return part
}

// ReadSummaries visits the summaries from sequence from to GetEnd(volume). It reads no disk and transfers no payload.
func (c *Client) ReadSummaries(ctx context.Context, volume catalog.Volume, from id.Sequence, visit func(Summary) error) error {
	return c.newReader(summariesMethod).readBatches(ctx, volume, from, GetEnd(volume), func(joined logstore.Batch, next id.Sequence) error {
		return visitSummaries(joined, func(summary Summary) error {
			if summary.Sequence < next {
				return nil
			}
			return visit(summary)
		})
	})
}

func (s *Server) handleReadSummaries(_ context.Context, _ id.Node, request readRequest) ([]logstore.Batch, error) {
	return s.store.ReadSummaries(request.Segment, request.From, request.End, summaryChunkSize)
}
