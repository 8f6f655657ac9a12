package writelog

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/store/logstore"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

func decodeRecords(batch logstore.Batch) (records []Record, err error) {
	err = visitRecords(batch, func(record Record) error {
		records = append(records, record)
		return nil
	})
	return records, err
}

func TestBatchesPreserveRequests(t *testing.T) {
	content := bytes.Repeat([]byte("0123456"), MaxRecordSize/7+1)
	sizes := rapid.SliceOfN(rapid.SampledFrom([]int{0, 1, 4096, 100 << 10, MaxRecordSize}), 1, 4)
	rapid.Check(t, func(t *rapid.T) {
		queue := batchQueue{next: 1}
		var expected, actual []Record
		for _, request := range rapid.SliceOfN(sizes, 1, 6).Draw(t, "requests") {
			var payloads [][]byte
			for index, size := range request {
				payloads = append(payloads, content[:size])
				expected = append(expected, Record{id.Sequence(len(expected) + 1), index < len(request)-1, content[:size]})
			}
			queue.addRequest(scheduling.ClassForeground, payloads)
		}
		for _, queued := range queue.batches {
			durable, decoded, err := decodeAppendRequest(bytes.Join(queued.encodeRequest(position{7, 9}, 0), nil))
			require.NoError(t, err)
			require.Equal(t, position{7, 9}, durable)
			require.LessOrEqual(t, len(decoded.Body), logstore.MaxBodySize)
			records, err := decodeRecords(decoded)
			require.NoError(t, err)
			require.Equal(t, decoded.Continued, records[len(records)-1].Continued)
			for _, record := range records {
				require.True(t, record.Continued || !decoded.Continued, "no request may end in a continued batch")
			}
			actual = append(actual, records...)
		}
		require.Equal(t, expected, actual)
	})
}

func FuzzDecodeAppendRequest(f *testing.F) {
	queue := batchQueue{next: 1}
	queue.addRequest(scheduling.ClassForeground, [][]byte{[]byte("first"), nil, []byte("third")})
	f.Add(bytes.Join(queue.batches[0].encodeRequest(position{1, 2}, 0), nil))
	f.Add([]byte{wireVersion + 1, 16: 0})
	f.Fuzz(func(t *testing.T, message []byte) {
		_, decoded, err := decodeAppendRequest(message)
		var records []Record
		if err == nil {
			records, err = decodeRecords(decoded)
		}
		if err != nil {
			require.ErrorIs(t, err, errMalformed)
			return
		}
		var descriptors, payloads []byte
		for _, record := range records {
			descriptors = appendDescriptor(descriptors, len(record.Payload), record.Continued)
			payloads = append(payloads, record.Payload...)
		}
		require.Equal(t, string(decoded.Body), string(descriptors)+string(payloads))
	})
}

func FuzzVisitSummaries(f *testing.F) {
	f.Add(uint32(1), append(appendDescriptor(nil, 4096, true), make([]byte, SummaryPrefixSize)...))
	f.Add(uint32(2), append(appendDescriptor(nil, 1, false), 7))
	f.Fuzz(func(t *testing.T, count uint32, body []byte) {
		var encoded []byte
		err := visitSummaries(logstore.Batch{First: 1, Count: count, Body: body}, func(summary Summary) error {
			encoded = append(appendDescriptor(encoded, summary.PayloadSize, summary.Continued), summary.Prefix...)
			return nil
		})
		if err != nil {
			require.ErrorIs(t, err, errMalformed)
			return
		}
		require.Equal(t, string(body), string(encoded))
	})
}

func TestShortBulkRequestIsNoCommit(t *testing.T) {
	queue, payloads := batchQueue{next: 1}, [][]byte{[]byte("references")}
	queue.addRequest(scheduling.ClassBulk, payloads)
	require.Zero(t, queue.lastCommit)
	require.Equal(t, scheduling.ClassBulk, queue.getUnsentBatch().class)
	queue.addRequest(scheduling.ClassForeground, payloads)
	require.EqualValues(t, 2, queue.lastCommit)
	require.Equal(t, scheduling.ClassForeground, queue.getUnsentBatch().class)
}
