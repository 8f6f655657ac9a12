package pool

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRepairAgesSelectTheBlocksToRepeat(t *testing.T) {
	const start, now = time.Hour, time.Hour + time.Second
	encodeAges := func(ages ...time.Duration) (reply []byte) {
		for _, age := range ages {
			reply = binary.LittleEndian.AppendUint64(reply, uint64(age))
		}
		return reply
	}
	for name, test := range map[string]struct {
		reply    []byte
		expected [3]bool
	}{
		"no repair":                     {nil, [3]bool{}},
		"less than one age":             {encodeAges(0)[1:], [3]bool{}},
		"one age, as cluster version 2": {encodeAges(time.Second), [3]bool{true, true, true}},
		"one old age":                   {encodeAges(time.Minute), [3]bool{}},
		"an age for each block":         {encodeAges(time.Minute, 0, time.Minute), [3]bool{false, true, false}},
		"fewer ages than blocks":        {encodeAges(time.Minute, 0), [3]bool{false, true, true}},
		"faster clock of the server":    {encodeAges(1050*time.Millisecond, 1100*time.Millisecond), [3]bool{true, false, false}},
		"extreme ages":                  {encodeAges(math.MinInt64, -1, math.MaxInt64), [3]bool{true, true, false}},
	} {
		for position, expected := range test.expected {
			require.Equal(t, expected, overlapsRepair(test.reply, position, start, now), "%s, position %d", name, position)
		}
	}
}
