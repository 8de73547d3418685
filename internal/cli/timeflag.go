package cli

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

var calendarUnitPattern = regexp.MustCompile(`^(?:(\d{1,4})w)?(?:(\d{1,5})d)?(.*)$`)

// parseDuration parses a Go duration that may start with weeks and days, such as "1w2d3h".
func parseDuration(text string) (time.Duration, error) {
	hourText := text
	if groups := calendarUnitPattern.FindStringSubmatch(text); groups != nil && groups[3] != text {
		weekCount, _ := strconv.Atoi(groups[1])
		dayCount, _ := strconv.Atoi(groups[2])
		hourText = fmt.Sprintf("%dh%s", 24*(7*weekCount+dayCount), groups[3])
	}
	duration, err := time.ParseDuration(hourText)
	if err != nil || strings.HasPrefix(text, "-") || strings.HasPrefix(text, "+") {
		return 0, fmt.Errorf("duration=%q is not of the form 15m, 2h30m or 7d", text)
	}
	return duration, nil
}

// parseTime parses "now", an offset such as "-15m" or "now-7d", RFC 3339, or Unix nanoseconds.
func parseTime(text string, now time.Time) (time.Time, error) {
	offset := strings.TrimPrefix(text, "now")
	switch {
	case text == "now":
		return now, nil
	case strings.HasPrefix(offset, "-"):
		duration, err := parseDuration(offset[1:])
		return now.Add(-duration), err
	case strings.HasPrefix(offset, "+"):
		duration, err := parseDuration(offset[1:])
		return now.Add(duration), err
	}
	parsed, err := model.ParseTime(text)
	if err != nil {
		return time.Time{}, fmt.Errorf("%w, nor an offset such as -15m", err)
	}
	return time.Unix(0, int64(parsed)).UTC(), nil
}

// commandStartTime is the one "now" of all time flags, so that -15m and -30m are exactly 15 minutes apart.
var commandStartTime = time.Now().UTC()

// timeFlag is a pflag.Value for parseTime.
type timeFlag struct{ target *time.Time }

func (f timeFlag) Set(text string) (err error) {
	*f.target, err = parseTime(text, commandStartTime)
	return err
}

func (f timeFlag) String() string { return "" }

func (f timeFlag) Type() string { return "time" }

// durationFlag is a pflag.Value for parseDuration.
type durationFlag struct{ target *time.Duration }

func (f durationFlag) Set(text string) (err error) {
	*f.target, err = parseDuration(text)
	return err
}

func (f durationFlag) String() string { return "" }

func (f durationFlag) Type() string { return "duration" }

// formatOptionalDuration returns the API's form of a duration, or "" for zero.
func formatOptionalDuration(duration time.Duration) string {
	if duration == 0 {
		return ""
	}
	return duration.String()
}
