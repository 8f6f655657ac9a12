package units

import (
	"strconv"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
)

func checkParser[T any](t *testing.T, parse func(string) (T, error), valid map[string]T, invalid ...string) {
	t.Helper()
	for text, expected := range valid {
		actual, err := parse(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
	for _, text := range invalid {
		_, err := parse(text)
		require.Error(t, err, text)
	}
}

func TestParseSize(t *testing.T) {
	checkParser(t, ParseSize, map[string]uint64{
		"1": 4096, "4096": 4096, "4097B": 8192, "10G": 10_000_003_072, "10gb": 10_000_003_072, "10Gi": 10 << 30, "10GIB": 10 << 30,
		"2TB": 2e12, "1.5 TiB": 3 << 39, " .5\u00a0mi\r\n": 512 << 10, "7Ei": 7 << 60,
	}, "", "0", "-1G", "G", "10 apples", "1,5G", "1e9", "8Ei", "18446744073709555712", "10Gbit", "1 0G")
}

func TestParseSectorSize(t *testing.T) {
	checkParser(t, ParseSectorSize, map[string]block.SectorSize{"512": 512, " 512B\r\n": 512, "4096": 4096, "4k": 4096, "4 KiB": 4096},
		"", "0", "-512", "1024", "4000", "512k", "4294967808", "large")
}

func TestParseRate(t *testing.T) {
	checkParser(t, ParseRate, map[string]uint64{"10Gbit": 1e10, "200mbit": 2e8, "2.5 Gbit/s": 25e8, "100Mbps": 1e8},
		"", "0Gbit", "10G", "10GB", "100MBps", "1000")
}

func TestParseDuration(t *testing.T) {
	checkParser(t, ParseDuration, map[string]time.Duration{
		"0": 0, "90s": 90 * time.Second, "15M": 15 * time.Minute, "36h": 36 * time.Hour, "7d": 7 * Day, "1.5d": 36 * time.Hour,
		"1h 30m": 90 * time.Minute, "2 weeks": 14 * Day, "250ms": 250 * time.Millisecond,
	}, "", "7", "-5s", "d", "1y", "5s later", "106752d", "100000d100000d")
}

func TestParseRetentionRefusesPossibleMonths(t *testing.T) {
	checkParser(t, ParseRetention, map[string]time.Duration{"3m": 3 * time.Minute, "3MIN": 3 * time.Minute, "1H30M": 90 * time.Minute, "1M30S": 90 * time.Second, "7D": 7 * Day},
		"3M", " 1.5 M ", "3M 2w", "1M15d", "2w 3M", "1M12h", "1d 1h 2M 3d")
}

func TestParseInstant(t *testing.T) {
	loadBerlin := func() (*time.Location, error) { return time.LoadLocation("Europe/Berlin") }
	newYear := Instant{Kind: InstantAbsolute, Time: time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)}
	fractional := Instant{Kind: InstantAbsolute, Time: newYear.Time.Add(250_000_001)}
	checkParser(t, func(text string) (Instant, error) { return ParseInstant(text, loadBerlin) }, map[string]Instant{
		"2026-01-01T00:00:00Z":                newYear,
		"2026-01-01t00:00z":                   newYear,
		"2026-01-01 01:00:00":                 newYear,
		"2026-01-01 00:00:00 UTC":             newYear,
		"2026-01-01 02:00:00+02":              newYear,
		"2025-12-31 20:30:00 -0330":           newYear,
		"2026-01-01T05:30:00.250000001+05:30": fractional,
		"2026-01-01T00:00:00,250000001+00:00": fractional,
		"@1767225600.250000001":               fractional,
		"15 Minutes AGO":                      {Kind: InstantRelative, Age: 15 * time.Minute},
		"before-upgrade":                      {Kind: InstantSnapshot, Snapshot: "before-upgrade"},
	}, "", "12:00", "01/02/2026", "2026-02-30T00:00:00Z", "2026-01-01T00:00:00.1234567891Z", "2026-01-01 00:00:00 CET",
		"9999-01-01T00:00:00Z", "1969-01-01T00:00:00Z", "@1767225600000", "15 ago", "-5m ago")

	_, err := ParseInstant("2026-10-25 02:30:00", loadBerlin)
	require.ErrorContains(t, err, "2026-10-25T02:30:00+02:00 or 2026-10-25T02:30:00+01:00")
	_, err = ParseInstant("2026-03-29 02:30:00", loadBerlin)
	require.ErrorContains(t, err, "skips it")
}

func FuzzParseSize(f *testing.F) {
	f.Add("1.5 TiB")
	f.Add("9223372036854767616")
	f.Fuzz(func(t *testing.T, text string) {
		size, err := ParseSize(text)
		if err != nil {
			return
		}
		exact, err := ParseBytes(text)
		require.NoError(t, err)
		require.Zero(t, size%block.Size)
		require.Less(t, size-exact, uint64(block.Size))
	})
}

func FuzzParseRate(f *testing.F) {
	f.Add("2.5Gbit")
	f.Fuzz(func(t *testing.T, text string) {
		if rate, err := ParseRate(text); err == nil {
			checkParser(t, ParseRate, map[string]uint64{strconv.FormatUint(rate, 10) + "bit": rate})
		}
	})
}

func FuzzParseDuration(f *testing.F) {
	f.Add("1w2d3h4m5.006s")
	f.Add("1m1.5us")
	f.Fuzz(func(t *testing.T, text string) {
		if duration, err := ParseDuration(text); err == nil {
			checkParser(t, ParseDuration, map[string]time.Duration{FormatDuration(duration): duration})
		}
	})
}

func FuzzParseInstant(f *testing.F) {
	for _, seed := range []string{"2026-01-01 00:00:00.5+01", "@1.25", "3d ago", "nightly"} {
		f.Add(seed)
	}
	parse := func(text string) (Instant, error) { return ParseInstant(text, LoadLocalZone) }
	f.Fuzz(func(t *testing.T, text string) {
		instant, err := parse(text)
		if err != nil {
			return
		}
		switch instant.Kind {
		case InstantAbsolute:
			checkParser(t, parse, map[string]Instant{instant.Time.Format(time.RFC3339Nano): instant})
		case InstantRelative:
			require.GreaterOrEqual(t, instant.Age, time.Duration(0))
		default:
			require.NoError(t, id.ValidateName(instant.Snapshot))
		}
	})
}
