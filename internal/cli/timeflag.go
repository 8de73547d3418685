package cli

import (
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
)

// commandStartTime is the one "now" of all time flags, so that -15m and -30m are exactly 15 minutes apart.
var commandStartTime = time.Now().UTC()

// timeFlag is a pflag.Value for model.ParseTimeAt. A time without an offset is in the local time zone.
type timeFlag struct {
	target *time.Time
	text   string
}

func (f *timeFlag) Set(text string) error {
	f.text = text
	return f.parseAt(commandStartTime)
}

func (f *timeFlag) parseAt(now time.Time) error {
	parsedTime, err := model.ParseTimeAt(f.text, now.Local())
	*f.target = time.Unix(0, int64(parsedTime)).UTC()
	return err
}

func (f *timeFlag) String() string { return "" }

func (f *timeFlag) Type() string { return "time" }

// resolveTimeFlags returns the "now" of a command. Under a snapshot that is its seal, as in the API, and the time
// flags are parsed again, so that a repeated command has the same window.
func resolveTimeFlags(command *cobra.Command, connection *client.Client, snapshotID string) (time.Time, error) {
	if snapshotID == "" {
		return commandStartTime, nil
	}
	snapshot, err := connection.GetSnapshot(command.Context(), snapshotID)
	command.Flags().Visit(func(flag *pflag.Flag) {
		if value, isTime := flag.Value.(*timeFlag); isTime && err == nil {
			err = value.parseAt(snapshot.SealedAt)
		}
	})
	return snapshot.SealedAt.UTC(), err
}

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
