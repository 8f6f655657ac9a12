package units

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
)

const tokyoZonePath = defaultZoneDirectory + "/Asia/Tokyo"

func requireZoneDatabase(t *testing.T) {
	if _, err := os.Stat(tokyoZonePath); err != nil {
		testenv.ReportMissing(t, "tzdata")
	}
}

func TestLocalZoneAgreesWithDate(t *testing.T) {
	requireZoneDatabase(t)
	var instants []time.Time
	var input strings.Builder
	for instant := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC); instant.Year() < 2029; instant = instant.Add(time.Hour) {
		instants = append(instants, instant)
		input.WriteString("@" + strconv.FormatInt(instant.Unix(), 10) + "\n")
	}
	for _, setting := range []string{
		"", ":", "utc", "UTC0", "JST-9", ":JST-9", "UTC+9", "GMT-3", "IST-5:30", "<+0545>-5:45", "LMT+0:25:21", "EST5EDT",
		"CET-1CEST,M3.5.0,M10.5.0/3", "AEST-10AEDT,M10.1.0,M4.1.0/3", "<-02>2<-01>,M3.5.0/-1,M10.5.0/0", "IST-1GMT0,M10.5.0,M3.5.0/1",
		"AAA3BBB1,J60/1:30,300/26", "Asia/Tokyo", ":Europe/Berlin", tokyoZonePath, ":" + tokyoZonePath,
	} {
		t.Setenv("TZ", setting)
		zone, err := LoadLocalZone()
		require.NoError(t, err)
		command := exec.Command(testenv.RequireProgram(t, "date"), "--file=-", "+%F %T")
		command.Stdin = strings.NewReader(input.String())
		output, err := command.Output()
		require.NoError(t, err)
		expected := strings.Split(string(output), "\n")
		for index, instant := range instants {
			require.Equal(t, expected[index], instant.In(zone).Format(time.DateTime), setting)
		}
	}
}

func TestInvalidZoneRefusesOnlyLocalTimes(t *testing.T) {
	for _, setting := range []string{
		"Asia/Tokio", "asia/tokyo", "Asia", "JST", "Local", "+09:00", "JST-25", "JST-9 ", "Etc/GMT+15", "CET-1CEST",
		"CET-1CEST,M13.5.0,M10.5.0", "CET-1CEST,M3.5.0", "/dev/zero", filepath.Join(t.TempDir(), "absent"),
	} {
		t.Setenv("TZ", setting)
		_, err := ParseInstant("2027-01-08 13:53:03", LoadLocalZone)
		require.ErrorContains(t, err, "TZ="+strconv.Quote(setting))
		for _, text := range []string{"2027-01-08 13:53:03+09:00", "@1", "5m ago", "nightly"} {
			_, err := ParseInstant(text, LoadLocalZone)
			require.NoError(t, err)
		}
	}
}

func TestZoneFiles(t *testing.T) {
	requireZoneDatabase(t)
	directory := t.TempDir()
	getOffset := func(zone *time.Location, err error) time.Duration {
		require.NoError(t, err)
		_, seconds := minTime.In(zone).Zone()
		return time.Duration(seconds) * time.Second
	}
	path := filepath.Join(directory, "Office")
	require.Zero(t, getOffset(loadSystemZone(path)))
	require.Equal(t, 9*time.Hour, getOffset(loadZone("Asia/Tokyo", directory)))

	require.NoError(t, os.Symlink("target", path))
	_, err := loadSystemZone(path)
	require.ErrorIs(t, err, os.ErrNotExist)
	content, err := os.ReadFile(tokyoZonePath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content[:50], 0o600))
	_, err = loadSystemZone(path)
	require.ErrorContains(t, err, "malformed")

	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.Equal(t, 9*time.Hour, getOffset(loadSystemZone(path)))
	require.Equal(t, 9*time.Hour, getOffset(loadZone("Office", directory)))
	_, err = loadZone("right/Asia/Tokyo", defaultZoneDirectory)
	require.Error(t, err)
}

func FuzzParsePOSIXZone(f *testing.F) {
	f.Add("JST-9")
	f.Add("<-02>2<-01>,M3.5.0/-1,J300/0")
	f.Fuzz(func(t *testing.T, setting string) {
		if zone, err := parsePOSIXZone(setting); err == nil {
			abbreviation, _ := time.Date(2027, 7, 1, 0, 0, 0, 0, zone).Zone()
			require.NotEmpty(t, abbreviation)
			require.Contains(t, setting, abbreviation)
		}
	})
}
