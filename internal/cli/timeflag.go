package cli

import (
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// commandStartTime is the one "now" of all time flags, so that -15m and -30m are exactly 15 minutes apart.
var commandStartTime = time.Now().UTC()

// timeFlag is a pflag.Value for model.ParseTimeAt. A time without an offset is in the local time zone.
type timeFlag struct{ target *time.Time }

func (f timeFlag) Set(text string) error {
	parsedTime, err := model.ParseTimeAt(text, commandStartTime.Local())
	*f.target = time.Unix(0, int64(parsedTime)).UTC()
	return err
}

func (f timeFlag) String() string { return "" }

func (f timeFlag) Type() string { return "time" }

// durationFlag is a pflag.Value for model.ParseDuration.
type durationFlag struct{ target *time.Duration }

func newDurationFlag(target *time.Duration, defaultValue time.Duration) durationFlag {
	*target = defaultValue
	return durationFlag{target}
}

func (f durationFlag) Set(text string) (err error) {
	*f.target, err = model.ParseDuration(text)
	return err
}

func (f durationFlag) String() string { return formatOptionalDuration(*f.target) }

func (f durationFlag) Type() string { return "duration" }

// formatOptionalDuration returns the API's form of a duration, or "" for zero.
func formatOptionalDuration(duration time.Duration) string {
	if duration == 0 {
		return ""
	}
	return duration.String()
}
