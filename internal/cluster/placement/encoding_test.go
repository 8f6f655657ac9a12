package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func decodeCopy(t require.TestingT, table *Table) *Table {
	encoded, err := table.MarshalBinary()
	require.NoError(t, err)
	decoded := new(Table)
	require.NoError(t, decoded.UnmarshalBinary(encoded))
	return decoded
}

func TestUnmarshalRejectsUnknownAndTruncatedTables(t *testing.T) {
	encoded, err := makeTable(t, 8, makeNodes(6, 2, 1)).MarshalBinary()
	require.NoError(t, err)
	for length := range encoded {
		require.ErrorIs(t, new(Table).UnmarshalBinary(encoded[:length]), ErrMalformed)
	}
	encoded[0]++
	require.ErrorIs(t, new(Table).UnmarshalBinary(encoded), ErrUnknownFormat)
}

func FuzzUnmarshalTable(f *testing.F) {
	nodes := makeNodes(7, 2, 1)
	encoded, err := reassignTable(f, makeTable(f, 8, nodes), nodes[1:], nodes[0].Name).MarshalBinary()
	require.NoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		table := new(Table)
		if table.UnmarshalBinary(encoded) == nil {
			require.Equal(t, table, decodeCopy(t, table))
			reassignTable(t, table, nodes)
		}
	})
}
