package model

import (
	"cmp"
	"encoding/json"
	"math"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// A Unix time has the unit that puts it between 1973 and 5138.
const (
	minUnixSeconds = 1e8
	maxUnixSeconds = 1e11
)

var (
	unixTimePattern = regexp.MustCompile(`^-?\d{1,30}(\.\d{0,30})?([eE][-+]?\d{1,2})?$`)
	// The groups are the date, hours and minutes, seconds, and the zone.
	dateTimePattern = regexp.MustCompile(
		`^(\d{4}[-/]\d\d[-/]\d\d)(?:[T ](\d\d:\d\d)(:\d\d(?:[.,]\d+)?)?)?` +
			`(?: ?(Z|UTC|GMT|[-+]\d\d(?::?\d\d)?)(?: [A-Z]{3,5})?)?$`)
	minInstant, maxInstant = time.Unix(0, math.MinInt64), time.Unix(0, math.MaxInt64)
)

// ParseTime parses a time that depends on neither a clock nor a time zone: a date and time with a UTC offset, or Unix
// seconds, milliseconds, microseconds or nanoseconds.
func ParseTime(text string) (Time, error) { return ParseTimeAt(text, time.Time{}) }

// ParseTimeAt is ParseTime that also accepts "now", offsets from now such as -15m, now-3w or "2h ago", and a date or a
// time without an offset, which is in the location of now.
func ParseTimeAt(text string, now time.Time) (Time, error) {
	instant, isNumber, err := parseInstant(strings.TrimSpace(text), now)
	switch {
	case err != nil:
		return 0, err
	case instant.Before(minInstant) || instant.After(maxInstant):
		return 0, Errorf(CodeInvalidArgument, "time=%.80q is outside the years 1678 to 2262", text)
	case isNumber && instant.UnixNano() != 0 && math.Abs(float64(instant.Unix())) < minUnixSeconds:
		return 0, Errorf(CodeInvalidArgument, "time=%q is %s as a Unix time; write a date such as 2027-01-08 "+
			"or an offset such as -15m", text, Time(instant.UnixNano()))
	default:
		return Time(instant.UnixNano()), nil
	}
}

// ParseClampedTime is ParseTimeAt for the APIs of other products, whose clients send extreme times for an open range
// and small numbers in health checks. It returns the nearest time in [minimum, maximum].
func ParseClampedTime(text string, now time.Time, minimum, maximum Time) (Time, error) {
	instant, _, err := parseInstant(strings.TrimSpace(text), now)
	switch {
	case instant.Before(minimum.UTC()):
		return minimum, err
	case instant.After(maximum.UTC()):
		return maximum, err
	default:
		return Time(instant.UnixNano()), err
	}
}

func parseInstant(text string, now time.Time) (instant time.Time, isNumber bool, err error) {
	if instant, isNumber := parseUnixTime(text); isNumber {
		return instant, true, nil
	}
	if instant, err := time.Parse(time.RFC3339Nano, text); err == nil {
		return instant, false, nil
	}
	if groups := dateTimePattern.FindStringSubmatch(strings.ToUpper(text)); groups != nil {
		instant, err = parseDateTime(groups, now)
	} else {
		instant, err = parseRelativeTime(text, now)
	}
	return instant, false, err
}

func parseUnixTime(text string) (instant time.Time, isNumber bool) {
	if nanos, err := strconv.ParseInt(text, 10, 64); err == nil && nanos >= minUnixSeconds*1e9 {
		return time.Unix(0, nanos), true // The form of every X-Watermark of the Go client.
	}
	if !unixTimePattern.MatchString(text) {
		return time.Time{}, false
	}
	seconds, _ := new(big.Rat).SetString(text) // The pattern has validated it.
	for range 3 {
		if new(big.Rat).Abs(seconds).Cmp(big.NewRat(maxUnixSeconds, 1)) >= 0 {
			seconds.Quo(seconds, big.NewRat(1000, 1))
		}
	}
	nanos := new(big.Int).Mul(seconds.Num(), big.NewInt(int64(time.Second)))
	if !nanos.Quo(nanos, seconds.Denom()).IsInt64() {
		return time.Unix(int64(nanos.Sign())*maxUnixSeconds, 0), true
	}
	return time.Unix(0, nanos.Int64()), true
}

// parseDateTime takes the groups of dateTimePattern.
func parseDateTime(groups []string, now time.Time) (time.Time, error) {
	layout := time.DateTime
	text := strings.ReplaceAll(groups[1], "/", "-") + " " + cmp.Or(groups[2], "00:00") + cmp.Or(groups[3], ":00")
	switch zone := strings.ReplaceAll(groups[4], ":", ""); zone {
	case "":
		if now.IsZero() {
			return now, Errorf(CodeInvalidArgument, "time=%.80q needs a UTC offset, such as Z or +05:30", groups[0])
		}
	case "Z", "UTC", "GMT":
		layout, text = layout+"Z07", text+"Z"
	default:
		layout, text = layout+"-0700"[:len(zone)], text+zone
	}
	instant, err := time.ParseInLocation(layout, text, now.Location())
	if err != nil {
		return instant, Errorf(CodeInvalidArgument, "time=%.80q does not exist: %.200v", groups[0], err)
	}
	return instant, nil
}

func parseRelativeTime(text string, now time.Time) (time.Time, error) {
	offset, hasNow := strings.CutPrefix(strings.ToLower(text), "now")
	offset = strings.TrimSpace(offset)
	if duration, isPast := strings.CutSuffix(offset, " ago"); isPast {
		offset = "-" + duration
	}
	switch {
	case now.IsZero():
		return now, Errorf(CodeInvalidArgument, "time=%.80q is neither RFC 3339 nor a Unix time", text)
	case hasNow && offset == "":
		return now, nil
	case strings.HasPrefix(offset, "-"):
		duration, err := ParseDuration(offset[1:])
		return now.Add(-duration), err
	case strings.HasPrefix(offset, "+"):
		duration, err := ParseDuration(offset[1:])
		return now.Add(duration), err
	default:
		return now, Errorf(CodeInvalidArgument, "time=%.80q is not of the form 2027-01-08 01:24:40, "+
			"2027-01-08T01:24:40+05:30 (in a URL, + is %%2B), a Unix time, now or -15m", text)
	}
}

// TimeText is a JSON string or number that is parsed once the time of its request is known.
type TimeText string

// UnmarshalJSON implements json.Unmarshaler.
func (t *TimeText) UnmarshalJSON(data []byte) error {
	if unixTimePattern.Match(data) {
		*t = TimeText(data)
		return nil
	}
	return json.Unmarshal(data, (*string)(t))
}

// Resolve is ParseTimeAt in UTC. It returns defaultTime for an empty t.
func (t TimeText) Resolve(now, defaultTime Time) (Time, error) {
	if t == "" {
		return defaultTime, nil
	}
	return ParseTimeAt(string(t), now.UTC())
}
