package verify

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
)

func TestPromotionIsAPrefixAndKeepsLateWritesAtTheSource(t *testing.T) {
	first, both := sectorMap{0: tokenA}, sectorMap{0: tokenA, 1: tokenB}
	for name, test := range map[string]struct {
		isSourceStopped      bool
		promotedTo           Time
		promoted, superseded sectorMap
		expected             []Promise
	}{
		"running source":                {false, 35, both, both, nil},
		"running source loses a write":  {false, 15, first, both, []Promise{PromiseDurability}},
		"stopped source":                {true, 15, first, both, nil},
		"write after the instant":       {true, 15, both, both, []Promise{PromiseExactRestore}},
		"no prefix":                     {true, 25, sectorMap{1: tokenB}, both, []Promise{PromiseExactRestore}},
		"instant before recovery time":  {true, 8, nil, both, []Promise{PromiseDurability}},
		"source has dropped late write": {true, 15, first, first, []Promise{PromiseDurability}},
	} {
		t.Run(name, func(t *testing.T) {
			b := newRecordBuilder()
			b.addWrite(10, 11, 0, tokenA)
			b.addWrite(20, 21, 1, tokenB)
			b.addOperation(30, 40, Request{Kind: KindSupersede})
			b.volume = "v@1"
			b.addOperation(30, 40, Request{Kind: KindPromote, Source: "v", Force: test.isSourceStopped, RecoveryTime: 12}).PromotedTo = test.promotedTo
			b.addTakeover(41, test.promoted)
			b.volume = "v"
			b.addTakeover(50, test.superseded)
			require.Equal(t, test.expected, listViolatedPromises(t, 0, b.Record))
		})
	}
}

func TestStandbyRefusesOnlyInstantsAfterItsRecoveryTime(t *testing.T) {
	for instant, expected := range map[Time][]Promise{20: {PromiseRetention}, 21: nil} {
		b := newRecordBuilder()
		b.volume = "drill"
		b.addOperation(30, 31, Request{Kind: KindDrill, Source: "v", Instant: instant, RecoveryTime: 20}).Code = codes.OutOfRange.String()
		require.Equal(t, expected, listViolatedPromises(t, 0, b.Record))
	}
}
