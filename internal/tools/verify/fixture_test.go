package verify

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	tokenA Token = MaxSharedContentCount + 1 + iota
	tokenB
	tokenC
)

// recordBuilder makes a record by hand. Operations must be added in the order in which they are sent.
type recordBuilder struct {
	Record
	volume  string
	session uint64
}

// newRecordBuilder starts with a volume that is created, attached and scanned by time 6.
func newRecordBuilder() *recordBuilder {
	b := &recordBuilder{Record: Record{Retention: 1000}, volume: "v"}
	b.addOperation(1, 2, Request{Kind: KindCreate, SectorCount: growthSectorCount})
	b.addTakeover(3, nil)
	return b
}

func (b *recordBuilder) addOperation(sentAt, receivedAt Time, request Request) *Operation {
	request.Volume, request.Session = b.volume, b.session
	operation := &Operation{Request: request, SentAt: sentAt, ReceivedAt: receivedAt, Location: fmt.Sprintf("record:%d", sentAt)}
	b.Operations = append(b.Operations, operation)
	return operation
}

func (b *recordBuilder) addWrite(sentAt, receivedAt Time, sector int, token Token) *Operation {
	return b.addOperation(sentAt, receivedAt, Request{Kind: KindWrite, Sector: sector, SectorCount: 1, Token: token})
}

// addRead reads from sector 0.
func (b *recordBuilder) addRead(sentAt, receivedAt Time, tokens ...Token) *Operation {
	read := b.addOperation(sentAt, receivedAt, Request{Kind: KindRead, SectorCount: len(tokens)})
	for _, token := range tokens {
		read.Content = append(read.Content, Run{token, 1})
	}
	return read
}

// sectorMap is the content of a volume. Other sectors hold zeros.
type sectorMap map[int]Token

func (m sectorMap) listRuns() (runs []Run) {
	for sector := range growthSectorCount {
		runs = append(runs, Run{m[sector], 1})
	}
	return runs
}

// addTakeover adds a forced attach that ends at sentAt+1 and a scan that ends at sentAt+3.
func (b *recordBuilder) addTakeover(sentAt Time, content sectorMap) {
	b.addOperation(sentAt, sentAt+1, Request{Kind: KindAttach, Force: true})
	b.session++
	b.addOperation(sentAt+2, sentAt+3, Request{Kind: KindScan, SectorCount: growthSectorCount}).Content = content.listRuns()
}

func (b *recordBuilder) addRestore(sentAt, instant Time, content sectorMap) *Operation {
	restore := b.addOperation(sentAt, sentAt+2, Request{Kind: KindRestore, Instant: instant})
	b.addTakeover(sentAt+3, content)
	return restore
}

func (b *recordBuilder) addClone(sentAt, receivedAt Time, content sectorMap) *Operation {
	b.volume = "clone"
	clone := b.addOperation(sentAt, receivedAt, Request{Kind: KindClone, Source: "v"})
	b.addTakeover(receivedAt+1, content)
	return clone
}

func listViolatedPromises(t *testing.T, clockUncertainty time.Duration, records ...Record) (violated []Promise) {
	t.Helper()
	report, err := CheckRecords(records, clockUncertainty)
	require.NoError(t, err)
	for _, promise := range allPromises {
		if report.Promises[promise].ViolationCount > 0 {
			require.ErrorIs(t, report.Err(), ErrViolated)
			t.Log(report.Promises[promise].Counterexamples[0])
			violated = append(violated, promise)
		}
	}
	return violated
}
