package units

import (
	"fmt"
	"regexp"
	"strings"
	"time"
)

// Day is 24 hours, whatever the calendar says.
const Day = 24 * time.Hour

var (
	durationTermPattern = regexp.MustCompile(`^` + numberPattern + ` ?(\pL+) ?`)
	unitPattern         = regexp.MustCompile(`\pL+`)

	durationUnits = map[string]time.Duration{
		"ns": time.Nanosecond, "us": time.Microsecond, "µs": time.Microsecond, "ms": time.Millisecond,
		"s": time.Second, "sec": time.Second, "secs": time.Second, "second": time.Second, "seconds": time.Second,
		"m": time.Minute, "min": time.Minute, "mins": time.Minute, "minute": time.Minute, "minutes": time.Minute,
		"h": time.Hour, "hour": time.Hour, "hours": time.Hour,
		"d": Day, "day": Day, "days": Day,
		"w": 7 * Day, "week": 7 * Day, "weeks": 7 * Day,
	}
)

// ParseDuration parses a non-negative duration such as "90s", "1h30m", "7d" or "15 minutes".
func ParseDuration(text string) (time.Duration, error) {
	remaining := normalizeText(text)
	if remaining == "0" {
		return 0, nil
	}
	var total int64
	for {
		match := durationTermPattern.FindStringSubmatch(remaining)
		if match == nil || durationUnits[match[2]] == 0 {
			return 0, fmt.Errorf("duration %q is not a number with a unit, such as 90s, 15m, 36h or 7d", text)
		}
		term, ok := multiplyDecimal(match[1], int64(durationUnits[match[2]]))
		if !ok || term > maxQuantity-total {
			return 0, fmt.Errorf("duration %q exceeds the maximum of 292 years", text)
		}
		total += term
		if remaining = remaining[len(match[0]):]; remaining == "" {
			return time.Duration(total), nil
		}
	}
}

// ParseRetention is ParseDuration without "3M": minutes in place of months would discard history.
func ParseRetention(text string) (time.Duration, error) {
	return parseWithoutMonths("retention", text)
}

// ParseValidity is ParseDuration without "12M": minutes in place of months would lock out a credential's holders.
func ParseValidity(text string) (time.Duration, error) {
	return parseWithoutMonths("validity", text)
}

// parseWithoutMonths refuses the unit "M", unless a smaller unit follows it or it is the last unit and follows hours.
func parseWithoutMonths(subject, text string) (time.Duration, error) {
	names := unitPattern.FindAllString(text, -1)
	getUnit := func(index int) time.Duration { return durationUnits[strings.ToLower(names[index])] }
	for index, name := range names {
		isMinutes := index > 0 && getUnit(index-1) == time.Hour
		if index+1 < len(names) {
			isMinutes = getUnit(index+1) < time.Minute
		}
		if name == "M" && !isMinutes {
			return 0, fmt.Errorf("%s %q could mean minutes or months; write minutes as 15m, and months in days, such as 90d", subject, text)
		}
	}
	return ParseDuration(text)
}

// FormatDuration formats a non-negative duration so that ParseDuration returns it exactly.
func FormatDuration(duration time.Duration) string {
	var text strings.Builder
	for _, suffix := range []string{"d", "h", "m"} {
		if unit := durationUnits[suffix]; duration >= unit {
			fmt.Fprintf(&text, "%d%s", int64(duration/unit), suffix)
			duration %= unit
		}
	}
	if duration != 0 || text.Len() == 0 {
		text.WriteString(duration.String())
	}
	return text.String()
}
