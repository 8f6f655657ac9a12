package verify

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// checkCase builds two records that differ in one token.
type checkCase struct {
	name           string
	promise        Promise
	legal, illegal Token
	build          func(b *recordBuilder, token Token)
}

var checkCases = []checkCase{
	{"lost write", PromiseDurability, tokenA, zeroToken, func(b *recordBuilder, token Token) {
		b.addWrite(10, 11, 0, tokenA)
		b.addTakeover(20, sectorMap{0: token})
	}},
	{"lost trim", PromiseDurability, zeroToken, tokenA, func(b *recordBuilder, token Token) {
		b.addWrite(10, 11, 0, tokenA)
		b.addWrite(12, 13, 0, zeroToken).Kind = KindTrim
		b.addTakeover(20, sectorMap{0: token})
	}},
	{"gap before an unacknowledged write", PromiseDurability, tokenA, zeroToken, func(b *recordBuilder, token Token) {
		b.addWrite(10, never, 0, tokenA)
		b.addWrite(11, never, 1, tokenB)
		b.addWrite(12, never, 2, tokenC)
		b.addTakeover(20, sectorMap{0: token, 1: tokenB})
	}},
	{"loss of an unacknowledged write that was read", PromiseDurability, tokenA, zeroToken, func(b *recordBuilder, token Token) {
		b.addWrite(10, never, 0, tokenA)
		b.addRead(11, 12, tokenA)
		b.addTakeover(20, sectorMap{0: token})
	}},
	{"late acknowledgement of a write that the new writer lacks", PromiseDurability, tokenA, zeroToken, func(b *recordBuilder, token Token) {
		b.addWrite(10, 40, 0, tokenA)
		b.addTakeover(20, sectorMap{0: token})
	}},
	{"refused write of a fenced writer is merged", PromiseSingleWriter, zeroToken, tokenA, func(b *recordBuilder, token Token) {
		b.addTakeover(20, nil)
		write := b.addWrite(30, 31, 0, tokenA)
		write.Session, write.Code = 1, CodeIOError
		b.addRead(40, 41, token)
	}},
	{"stale read", PromiseFreshReads, tokenB, tokenA, func(b *recordBuilder, token Token) {
		b.addWrite(10, 11, 0, tokenA)
		b.addWrite(12, 13, 0, tokenB)
		b.addRead(14, 15, token)
	}},
	{"read of a later write", PromiseFreshReads, zeroToken, tokenA, func(b *recordBuilder, token Token) {
		b.addRead(10, 11, token)
		b.addWrite(12, 13, 0, tokenA)
	}},
	{"read older than an earlier read", PromiseFreshReads, tokenA, zeroToken, func(b *recordBuilder, token Token) {
		b.addWrite(10, 20, 0, tokenA)
		b.addRead(11, 19, zeroToken)
		b.addRead(12, 13, tokenA)
		b.addRead(14, 15, token)
	}},
	{"torn write", PromiseFreshReads, tokenA, zeroToken, func(b *recordBuilder, token Token) {
		b.addWrite(10, 20, 0, tokenA).SectorCount = 2
		b.addRead(11, 12, tokenA, token)
	}},
	{"stale read of shared content", PromiseFreshReads, 1, 2, func(b *recordBuilder, token Token) {
		b.addWrite(10, 11, 0, 1)
		b.addWrite(12, 13, 0, 2)
		b.addWrite(14, 15, 0, 1)
		b.addRead(16, 17, token)
	}},
	{"corrupt bytes", PromiseIntegrity, zeroToken, corruptToken, func(b *recordBuilder, token Token) { b.addRead(10, 11, token) }},
	{"data in a new volume", PromiseIntegrity, zeroToken, tokenA, func(b *recordBuilder, token Token) {
		b.Operations[2].Content = sectorMap{7: token}.listRuns()
	}},
	{"restore lacks the last write", PromiseExactRestore, tokenB, tokenA, buildRestoreBetweenWrites},
	{"restore has a later write", PromiseExactRestore, tokenB, tokenC, buildRestoreBetweenWrites},
	{"restore has a gap", PromiseExactRestore, zeroToken, tokenB, func(b *recordBuilder, token Token) {
		b.addWrite(10, 20, 0, tokenA)
		b.addWrite(11, 21, 1, tokenB)
		b.addRestore(30, 15, sectorMap{1: token})
	}},
	{"restore has a write that a takeover dropped", PromiseExactRestore, zeroToken, tokenA, func(b *recordBuilder, token Token) {
		b.addWrite(10, never, 0, tokenA)
		b.addTakeover(20, nil)
		b.addRestore(30, 15, sectorMap{0: token})
	}},
	{"history omits an earlier restore", PromiseExactRestore, zeroToken, tokenA, func(b *recordBuilder, token Token) {
		b.addWrite(10, 11, 0, tokenA)
		b.addRestore(20, 8, nil)
		b.addRestore(40, 23, sectorMap{0: token})
	}},
	{"undo has no effect", PromiseExactRestore, tokenA, zeroToken, func(b *recordBuilder, token Token) {
		b.addWrite(10, 11, 0, tokenA)
		b.addRestore(20, 8, nil)
		b.addRestore(40, 21, sectorMap{0: token}).Undo = true
	}},
	{"failed restore leaves a third state", PromiseExactRestore, tokenC, tokenA, func(b *recordBuilder, token Token) {
		buildRestoreBetweenWrites(b, token)
		selectOperations(b.Operations, KindRestore)[0].Code = "DeadlineExceeded"
	}},
	{"clone mixes instants of two connections", PromiseExactRestore, tokenA, zeroToken, func(b *recordBuilder, token Token) {
		b.addWrite(10, 11, 0, tokenA)
		b.addWrite(12, 13, sectorsPerRegion, tokenB)
		b.addClone(8, 20, sectorMap{0: token, sectorsPerRegion: tokenB})
	}},
	{"snapshot has a later write", PromiseExactRestore, tokenA, tokenB, func(b *recordBuilder, token Token) {
		b.addWrite(10, 11, 0, tokenA)
		b.addOperation(12, 13, Request{Kind: KindSnapshot, Snapshot: "s"})
		b.addWrite(14, 15, 0, tokenB)
		b.addOperation(20, 21, Request{Kind: KindView, Snapshot: "s"}).Content = sectorMap{0: token}.listRuns()
	}},
}

func buildRestoreBetweenWrites(b *recordBuilder, token Token) {
	b.addWrite(10, 11, 0, tokenA)
	b.addWrite(12, 13, 0, tokenB)
	b.addWrite(17, 18, 0, tokenC)
	b.addRestore(30, 15, sectorMap{0: token})
}

func TestCheckSeparatesLegalFromIllegalContent(t *testing.T) {
	for _, testCase := range checkCases {
		t.Run(testCase.name, func(t *testing.T) {
			legal, illegal := newRecordBuilder(), newRecordBuilder()
			testCase.build(legal, testCase.legal)
			testCase.build(illegal, testCase.illegal)
			require.Empty(t, listViolatedPromises(t, 0, legal.Record))
			require.Equal(t, []Promise{testCase.promise}, listViolatedPromises(t, 0, illegal.Record))
		})
	}
}

func TestFencedWriterMustFail(t *testing.T) {
	for _, kind := range []Kind{KindRead, KindWrite} {
		b := newRecordBuilder()
		b.addOperation(10, 11, Request{Kind: KindDetach})
		request := b.addOperation(12, 13, Request{Kind: kind, SectorCount: 1})
		require.Equal(t, []Promise{PromiseSingleWriter}, listViolatedPromises(t, 0, b.Record))
		request.Code = CodeIOError
		require.Empty(t, listViolatedPromises(t, 0, b.Record))
	}
}

func TestUnfencedWriterMustNotReturnErrors(t *testing.T) {
	b := newRecordBuilder()
	write := b.addWrite(10, 11, 0, tokenA)
	write.Code = CodeDisconnected
	require.Empty(t, listViolatedPromises(t, 0, b.Record))
	write.Code = CodeIOError
	require.Equal(t, []Promise{PromiseNoIOErrors}, listViolatedPromises(t, 0, b.Record))
}

func TestResizeMustPersist(t *testing.T) {
	b := newRecordBuilder()
	b.addOperation(10, 11, Request{Kind: KindResize, SectorCount: maxSectorCount})
	b.addTakeover(20, nil)
	require.Equal(t, []Promise{PromiseDurability}, listViolatedPromises(t, 0, b.Record))
}

func TestOnlyInstantsOutsideRetentionMayBeRefused(t *testing.T) {
	for instant, expected := range map[Time][]Promise{1000: nil, 1001: {PromiseRetention}, 2000: {PromiseRetention}, 2001: nil} {
		b := newRecordBuilder()
		b.addOperation(2000, 2001, Request{Kind: KindRestore, Instant: instant}).Code = "OutOfRange"
		require.Equal(t, expected, listViolatedPromises(t, 0, b.Record), "instant %d", instant)
	}
}

func TestClockUncertaintyWidensTheInstant(t *testing.T) {
	b := newRecordBuilder()
	buildRestoreBetweenWrites(b, tokenC)
	require.NotEmpty(t, listViolatedPromises(t, 1, b.Record))
	require.Empty(t, listViolatedPromises(t, 2, b.Record))
}

func TestMergedRecordsShowLossOnAnotherMachine(t *testing.T) {
	first := newRecordBuilder()
	first.addWrite(20, 21, 0, tokenA)
	second := &recordBuilder{Record: Record{StartedAt: 15}, volume: "v", session: 100} // Its clock is behind.
	second.addTakeover(16, nil)
	require.Equal(t, []Promise{PromiseDurability}, listViolatedPromises(t, 5, second.Record, first.Record))

	_, err := CheckRecords([]Record{first.Record, second.Record}, 0)
	require.ErrorContains(t, err, "at the same time")
	_, err = CheckRecords([]Record{second.Record}, 0)
	require.ErrorContains(t, err, "no earlier record creates volume v")
}

func TestCounterexampleNamesTheRequests(t *testing.T) {
	b := newRecordBuilder()
	buildRestoreBetweenWrites(b, tokenA)
	report, err := CheckRecords([]Record{b.Record}, 0)
	require.NoError(t, err)
	require.Regexp(t, `restore \(record:30.*offset 0 has the data of write \(record:10.*expected the data of write \(record:12`, report.Err())
}

func TestEmptyRecordIsNoSuccess(t *testing.T) {
	report, err := CheckRecords([]Record{{}}, 0)
	require.NoError(t, err)
	require.ErrorContains(t, report.Err(), "nothing was checked")
}

func TestTimings(t *testing.T) {
	b := newRecordBuilder()
	b.addWrite(10, never, 0, tokenA)
	b.addTakeover(110, nil)
	b.addWrite(115, 130, 0, tokenB)
	report, err := CheckRecords([]Record{b.Record}, 0)
	require.NoError(t, err)
	require.InEpsilon(t, 100e-9, report.WriteStall.MaxSeconds, 1e-6)
	require.Equal(t, "record:10", report.WriteStall.MaxLocation)
	require.InEpsilon(t, 20e-9, report.ForcedAttachToFirstWrite.MaxSeconds, 1e-6)
}
