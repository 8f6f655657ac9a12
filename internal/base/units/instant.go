package units

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
)

// InstantKind says which field of an Instant is set.
type InstantKind int

// The forms of a TIME argument.
const (
	InstantAbsolute InstantKind = iota + 1
	InstantRelative
	InstantSnapshot
)

// Instant is a parsed TIME argument. The zero value means that none was given.
type Instant struct {
	Kind InstantKind
	Time time.Time
	// Age is the distance before the present cluster time.
	Age      time.Duration
	Snapshot string
}

var (
	unixTimePattern = regexp.MustCompile(`^@(\d{1,20}(?:\.\d{1,9})?)$`)
	// The groups are date, hour and minute, seconds, and zone.
	calendarTimePattern = regexp.MustCompile(
		`^(\d{4}-\d\d-\d\d)[t ](\d\d:\d\d)(:\d\d(?:[.,]\d{1,9})?)? ?(z|utc|gmt|[+-]\d\d(?::?\d\d)?)?$`)

	minTime = time.Unix(0, 0).UTC()
	maxTime = time.Unix(0, maxQuantity).UTC()
)

// ParseInstant parses RFC 3339 (with "T" or a space), "@" and Unix seconds,
// "DURATION ago" or a snapshot name. Only a time without a zone calls loadZone; it
// is an error if a clock change in that zone skips or repeats it.
func ParseInstant(text string, loadZone func() (*time.Location, error)) (Instant, error) {
	normalized := normalizeText(text)
	if strings.HasSuffix(normalized, " ago") {
		words := strings.Fields(text) // The letter case of the units matters.
		age, err := parseWithoutMonths("age", strings.Join(words[:len(words)-1], " "))
		return Instant{Kind: InstantRelative, Age: age}, err
	}
	if match := unixTimePattern.FindStringSubmatch(normalized); match != nil {
		nanoseconds, ok := multiplyDecimal(match[1], int64(time.Second))
		if !ok {
			return Instant{}, fmt.Errorf("time %q is after the year %d; the unit after @ is seconds", text, maxTime.Year())
		}
		return Instant{Kind: InstantAbsolute, Time: time.Unix(0, nanoseconds).UTC()}, nil
	}
	if match := calendarTimePattern.FindStringSubmatch(normalized); match != nil {
		parsed, err := parseCalendarTime(match[1]+" "+match[2], match[3], match[4], loadZone)
		if err != nil {
			return Instant{}, fmt.Errorf("time %q: %w", text, err)
		}
		if parsed.Before(minTime) || parsed.After(maxTime) {
			return Instant{}, fmt.Errorf("time %q is outside the years %d to %d", text, minTime.Year(), maxTime.Year())
		}
		return Instant{Kind: InstantAbsolute, Time: parsed.UTC()}, nil
	}
	if id.ValidateName(normalized) == nil {
		return Instant{Kind: InstantSnapshot, Snapshot: normalized}, nil
	}
	return Instant{}, fmt.Errorf(
		`time %q is not RFC 3339 (2026-01-01T12:00:00Z), Unix seconds (@1767268800), an age ("15m ago") or a snapshot name`, text)
}

func parseCalendarTime(throughMinute, seconds, zone string, loadZone func() (*time.Location, error)) (time.Time, error) {
	if seconds == "" {
		seconds = ":00"
	}
	offset := "+0000"
	if strings.ContainsAny(zone, "+-") {
		offset = (strings.ReplaceAll(zone, ":", "") + "00")[:len(offset)]
	}
	parsed, err := time.Parse(time.DateTime+"-0700", throughMinute+seconds+offset)
	if err != nil || zone != "" {
		return parsed, err
	}
	location, err := loadZone()
	if err != nil {
		return time.Time{}, fmt.Errorf("the local zone is unknown: %w; add Z or a UTC offset such as +09:00", err)
	}
	return resolveLocalTime(parsed, location)
}

// resolveLocalTime returns the only instant at which clocks in location show
// what a UTC clock shows at reading.
func resolveLocalTime(reading time.Time, location *time.Location) (time.Time, error) {
	var candidates []time.Time
	for _, shift := range []time.Duration{-Day, 0, Day} {
		_, offset := reading.Add(shift).In(location).Zone()
		candidate := reading.Add(-time.Duration(offset) * time.Second).In(location)
		if _, actual := candidate.Zone(); actual == offset && !slices.ContainsFunc(candidates, candidate.Equal) {
			candidates = append(candidates, candidate)
		}
	}
	switch len(candidates) {
	case 0:
		return time.Time{}, fmt.Errorf("a clock change in zone %s skips it; add a UTC offset", location)
	case 1:
		return candidates[0], nil
	default:
		return time.Time{}, fmt.Errorf("a clock change in zone %s makes it ambiguous; write %s or %s",
			location, candidates[0].Format(time.RFC3339Nano), candidates[1].Format(time.RFC3339Nano))
	}
}
