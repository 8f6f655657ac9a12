package verify

import (
	"bytes"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func buildRecordText() string {
	var output bytes.Buffer
	r := newRecorder(&output, Config{Seed: 1, Retention: time.Hour})
	r.recordRequest(Request{Kind: KindCreate, Volume: "v"})(Response{})
	r.recordRequest(Request{Kind: KindScan, Volume: "v", Session: 1})(Response{Content: []Run{{zeroToken, 8}}})
	r.recordRequest(Request{Kind: KindWrite, Volume: "v", Session: 1, Sector: 1, SectorCount: 2, Token: tokenA})
	r.recordRequest(Request{Kind: KindView, Volume: "v", Instant: r.readClock()})(Response{Content: []Run{{zeroToken, 8}}})
	r.recordRequest(Request{Kind: KindRead, Volume: "v", Session: 1, Sector: 1, SectorCount: 2})(Response{Content: []Run{{tokenA, 2}}})
	return output.String()
}

func TestRecordRoundTrip(t *testing.T) {
	text := buildRecordText()
	for _, variant := range []string{text, strings.TrimSpace(text), strings.ReplaceAll(text, "\n", "\r\n")} {
		record, err := parseRecord(strings.NewReader(variant), "file")
		require.NoError(t, err)
		require.Equal(t, time.Hour, record.Retention)
		require.Len(t, record.Operations, 5)
		require.Equal(t, never, record.Operations[2].ReceivedAt)
		require.Equal(t, "file:9", record.Operations[4].Location)
		require.Equal(t, []Run{{tokenA, 2}}, record.Operations[4].Content)
	}
	truncated, err := parseRecord(strings.NewReader(text[:len(text)-10]), "file")
	require.NoError(t, err)
	require.Equal(t, never, truncated.Operations[4].ReceivedAt)
}

func TestInvalidRecordsAreRefused(t *testing.T) {
	const header = `{"format_version":1}` + "\n"
	for text, expected := range map[string]string{
		"":                     "file:1",
		`{"format_version":2}`: "format version is 2",
		header + `{"request_line":7,"response":{}}`:        "neither a request nor the response",
		header + `{"request":{"kind":"read","sector":-1}}`: "sector range",
	} {
		_, err := parseRecord(strings.NewReader(text), "file")
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParseAndCheckRecord(f *testing.F) {
	f.Add(buildRecordText())
	f.Fuzz(func(t *testing.T, text string) {
		if record, err := parseRecord(strings.NewReader(text), "file"); err == nil {
			report, err := CheckRecords([]Record{record}, 0)
			require.NotEqual(t, report == nil, err == nil)
		}
	})
}

func TestDecodingDetectsFlippedBitsAndMisplacedSectors(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		token := Token(rapid.Int64Range(1, tokenLimit).Draw(t, "token"))
		sector := rapid.IntRange(0, maxSectorCount).Draw(t, "sector")
		data := encodeContent(token, sector, 2)
		require.Equal(t, []Run{{token, 2}}, decodeContent(data, sector))
		require.Equal(t, []Run{{corruptToken, 2}}, decodeContent(data, sector+1))
		require.Equal(t, token <= MaxSharedContentCount, bytes.Equal(data, encodeContent(token, sector+sectorsPerBlock, 2)))
		bit := rapid.IntRange(0, 8*sectorSize-1).Draw(t, "bit")
		data[bit/8] ^= 1 << (bit % 8)
		require.Equal(t, []Run{{corruptToken, 1}, {token, 1}}, decodeContent(data, sector))
	})
}

func TestRequestsAreDurableBeforeTheyAreSent(t *testing.T) {
	var output bytes.Buffer
	var durable string
	r := newRecorder(&output, Config{Seed: 1, Retention: time.Hour})
	r.syncOutput = func() error {
		durable = output.String()
		return nil
	}
	r.recordRequests([]Request{{Kind: KindTrim}, {Kind: KindZero}})
	record, err := parseRecord(strings.NewReader(durable+"\x00\x00"), "file")
	require.NoError(t, err)
	require.Len(t, record.Operations, 2)

	r.syncOutput = func() error { return syscall.EIO }
	r.recordRequest(Request{Kind: KindTrim})
	require.ErrorIs(t, r.getError(), syscall.EIO)
}

func TestRecorderReportsClockStep(t *testing.T) {
	r := newRecorder(new(bytes.Buffer), Config{Seed: 1, Retention: time.Hour})
	wallTime := r.startTime.Add(time.Minute)
	require.NoError(t, r.checkClockOffset(wallTime, time.Minute))
	require.ErrorContains(t, r.checkClockOffset(wallTime, 50*time.Second), "stepped by 10s")
	require.ErrorContains(t, r.checkClockOffset(wallTime, 61*time.Second), "stepped by -1s")
}
