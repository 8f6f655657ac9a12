package gc

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

func sortMarks(marks []mark) []mark { return new(markSorter).sortMarks(marks, func() {}) }

func encodeMarks(marks []mark) []byte {
	var encoder markEncoder
	for _, next := range sortMarks(slices.Clone(marks)) {
		encoder.addMark(next)
	}
	return encoder.encoded
}

func generateMarks(random *rand.Rand, count int, limit uint64) []mark {
	marks := make([]mark, count)
	for i := range marks {
		marks[i] = mark(random.Uint64N(limit))
	}
	return marks
}

func collectMarks(cursor *markCursor) (marks []mark) {
	for ; !cursor.isDone; cursor.advance() {
		marks = append(marks, cursor.head)
	}
	return marks
}

func readSpool(s *spool) (marks []mark, err error) {
	err = s.readAll(func(cursor *markCursor) error {
		marks = collectMarks(cursor)
		return cursor.err
	})
	return marks, err
}

func TestSpoolReturnsSortedUnion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fs, random := vfs.NewMem(), rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		s := newSpool(fs, "/marks")
		s.bufferCount, s.fanIn = rapid.IntRange(2, 32).Draw(t, "bufferCount"), 16
		limit := rapid.SampledFrom([]uint64{4, 300, 1<<64 - 1}).Draw(t, "limit")
		var all []mark
		for range rapid.IntRange(0, 40).Draw(t, "batchCount") {
			batch := generateMarks(random, 20, limit)
			all = append(all, batch...)
			require.NoError(t, s.addEncoded(encodeMarks(batch)))
			require.Less(t, len(s.buffer), s.bufferCount)
			require.Less(t, len(s.runs), 3*s.fanIn)
		}
		actual, err := readSpool(s)
		require.NoError(t, err)
		require.Equal(t, sortMarks(all), actual)
		require.NoError(t, s.close())
		names, err := fs.List("/")
		require.NoError(t, err)
		require.Empty(t, names)
	})
}

func TestDamagedSpoolFileNeverOmitsMarks(t *testing.T) {
	fs, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 2))
	s, expected := newSpool(fs, "/marks"), sortMarks(generateMarks(random, 30_000, 1<<64-1))
	s.bufferCount = 25_000
	require.NoError(t, s.addEncoded(encodeMarks(expected)))
	file, err := fs.Open(s.runs[0].path)
	require.NoError(t, err)
	intact, err := io.ReadAll(file)
	require.NoError(t, err)
	for trial := range 60 {
		offset := (len(intact) - 1) * (trial / 2) / 29
		damaged := slices.Clone(intact)
		if damaged[offset] ^= 1 << random.IntN(8); trial%2 == 0 {
			damaged = damaged[:offset]
		}
		file, err := fs.Create(s.runs[0].path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(damaged)
		require.NoError(t, errors.Join(err, file.Close()))
		actual, err := readSpool(s)
		require.Error(t, err, "trial %d", trial)
		require.True(t, slices.Equal(expected[:len(actual)], actual), "trial %d", trial)
	}
}

func TestSpoolWriteFailureIsPermanent(t *testing.T) {
	failures := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(errorfs.Op) error { return unix.ENOSPC })}
	s := newSpool(errorfs.Wrap(vfs.NewMem(), failures), "/marks")
	s.bufferCount = 2
	failures.On()
	require.ErrorIs(t, s.addEncoded(encodeMarks([]mark{2, 4, 6})), unix.ENOSPC)
	failures.Off()
	_, err := readSpool(s)
	require.ErrorIs(t, err, unix.ENOSPC)
}

func FuzzDecodeMarks(f *testing.F) {
	f.Add(encodeMarks([]mark{0, 5, 1<<64 - 1}))
	f.Add(append(encodeMarks([]mark{1<<64 - 1}), 1))
	f.Add([]byte{0x80})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		cursor := newMarkCursor(decodeMarks(bytes.NewReader(encoded)))
		require.True(t, slices.IsSorted(collectMarks(cursor)))
		if len(encoded) > 0 && encoded[len(encoded)-1] >= 0x80 {
			require.Error(t, cursor.err)
		}
	})
}

// BenchmarkSpool measures one mark from its message to the sweep. Run it with -benchtime 50000000x.
func BenchmarkSpool(b *testing.B) {
	s, random := newSpool(vfs.Default, b.TempDir()), rand.New(rand.NewPCG(1, 2))
	for remaining := b.N; remaining > 0; remaining -= minBatchCount {
		b.StopTimer()
		encoded := encodeMarks(generateMarks(random, min(remaining, minBatchCount), 1<<64-1))
		b.StartTimer()
		require.NoError(b, s.addEncoded(encoded))
	}
	count := 0
	require.NoError(b, s.readAll(func(cursor *markCursor) error {
		for ; !cursor.isDone; cursor.advance() {
			count++
		}
		return cursor.err
	}))
	require.Equal(b, b.N, count)
}

func TestRadixSortEqualsComparisonSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, mask := range []mark{1<<64 - 1, 0xff0000ff_0000ffff, 0xffff} {
		marks := make([]mark, 2*minRadixSortCount)
		for i := range marks {
			marks[i] = mark(random.Uint64()) & mask
		}
		expected := slices.Sorted(slices.Values(marks))
		new(markSorter).sortByTopBits(marks, func() {})
		require.Equal(t, expected, marks)
	}
}
