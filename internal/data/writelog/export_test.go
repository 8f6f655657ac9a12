package writelog

import (
	"context"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// Append is AppendTimestamped for a foreground request with the present time.
func (w *Writer) Append(payloads ...[]byte) id.Sequence {
	timestamp := ClockReading{LastStep: w.client.clock.ListSteps(0).GetLastNumber()}
	timestamp.Time = w.client.clock.ReadInterval().Latest
	return w.AppendTimestamped(scheduling.ClassForeground, timestamp, payloads...)
}

// ReadRecords is Reader.ReadRange from sequence from to GetEnd(volume), in whole batches.
func (c *Client) ReadRecords(ctx context.Context, volume catalog.Volume, from id.Sequence, visit func(Record) error) error {
	return c.newReader(readMethod).ReadRange(ctx, volume, from, GetEnd(volume), visit)
}
