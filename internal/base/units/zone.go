package units

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

const (
	systemZonePath       = "/etc/localtime"
	defaultZoneDirectory = "/usr/share/zoneinfo"
	maxZoneFileSize      = 1 << 20

	zoneAbbreviationSyntax = `(?:[A-Za-z]{3,}|<[A-Za-z0-9+-]{3,}>)`
	zoneOffsetSyntax       = `[+-]?(?:[01]?\d|2[0-4])(?::[0-5]?\d){0,2}`
)

// The groups are the daylight saving abbreviation and the transition rules.
var posixZonePattern = regexp.MustCompile(
	`^` + zoneAbbreviationSyntax + zoneOffsetSyntax + `(?:(` + zoneAbbreviationSyntax + `)(?:` + zoneOffsetSyntax + `)?(,.*)?)?$`)

// LoadLocalZone returns the zone that tzset(3) selects from TZ, TZDIR and /etc/localtime.
// Where tzset and time.Local fall back to UTC because of an invalid setting, it returns an error.
func LoadLocalZone() (*time.Location, error) {
	setting, isSet := os.LookupEnv("TZ")
	if !isSet {
		return loadSystemZone(systemZonePath)
	}
	zone, err := loadZone(strings.TrimPrefix(setting, ":"), cmp.Or(os.Getenv("TZDIR"), defaultZoneDirectory))
	if err != nil {
		return nil, fmt.Errorf("TZ=%.300q: %w", setting, err)
	}
	return zone, nil
}

// loadSystemZone returns UTC for a machine without a configured zone, and an error for a dangling link.
func loadSystemZone(path string) (*time.Location, error) {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return time.UTC, nil
	}
	return readZoneFile(path, path)
}

func loadZone(name, zoneDirectory string) (*time.Location, error) {
	if name == "" || strings.EqualFold(name, "UTC") {
		return time.UTC, nil
	}
	if filepath.IsAbs(name) {
		return readZoneFile(name, name)
	}
	if zone, err := readZoneFile(name, filepath.Join(zoneDirectory, name)); !errors.Is(err, fs.ErrNotExist) {
		return zone, err
	}
	// LoadLocation also searches the database that is embedded in the program.
	if zone, err := time.LoadLocation(name); err == nil && zone != time.Local {
		return zone, nil
	}
	return parsePOSIXZone(name)
}

func readZoneFile(name, path string) (*time.Location, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() || info.Size() > maxZoneFileSize {
		return nil, fmt.Errorf("%s is not a time zone file", path)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	zone, err := time.LoadLocationFromTZData(name, content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if hasLeapSeconds(content) {
		return nil, fmt.Errorf("%s counts leap seconds, which Unix time does not", path)
	}
	return zone, nil
}

// zoneFileHeader is the header of each data block of a TZif file (RFC 8536).
type zoneFileHeader struct {
	Magic   [4]byte
	Version byte
	_       [15]byte

	UTCIndicatorCount, StandardIndicatorCount, LeapSecondCount, TransitionCount, TypeCount, CharacterCount uint32
}

var zoneFileMagic = [4]byte{'T', 'Z', 'i', 'f'}

// hasLeapSeconds reads the last header of a valid TZif file. Package time ignores leap second records.
func hasLeapSeconds(content []byte) bool {
	var header zoneFileHeader
	_, err := binary.Decode(content[bytes.LastIndex(content, zoneFileMagic[:]):], binary.BigEndian, &header)
	return err == nil && header.LeapSecondCount > 0
}

// parsePOSIXZone parses a setting such as "JST-9" or "CET-1CEST,M3.5.0,M10.5.0/3". Package time
// evaluates that syntax only as the footer of a TZif file, so this builds one without transitions.
func parsePOSIXZone(setting string) (*time.Location, error) {
	match := posixZonePattern.FindStringSubmatch(setting)
	if match == nil {
		return nil, errors.New("it is neither a known zone such as Asia/Tokyo nor a POSIX zone such as JST-9")
	}
	if match[1] != "" && match[2] == "" {
		return nil, errors.New("it has daylight saving time without transition rules such as ,M3.5.0,M10.5.0/3, and C libraries differ in their defaults")
	}
	dataBlock, err := binary.Append(nil, binary.BigEndian, zoneFileHeader{Magic: zoneFileMagic, Version: '3', TypeCount: 1, CharacterCount: 1})
	if err != nil {
		return nil, err
	}
	// The only local time type has an empty abbreviation. It applies if the footer is invalid.
	const typeRecordSize = 6
	dataBlock = append(dataBlock, make([]byte, typeRecordSize+1)...)
	zone, err := time.LoadLocationFromTZData(setting, fmt.Appendf(nil, "%s%[1]s\n%s\n", dataBlock, setting))
	if err != nil {
		return nil, err
	}
	if abbreviation, _ := minTime.In(zone).Zone(); abbreviation == "" {
		return nil, fmt.Errorf("the transition rules %.300q are invalid", match[2])
	}
	return zone, nil
}
