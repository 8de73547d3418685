package report

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/detect"
)

// RoundFigure keeps 3 significant digits.
func RoundFigure(value float64) float64 {
	if math.IsNaN(value) {
		return 0
	}
	const maxMagnitude = 1e300 // JSON has no infinity.
	value = min(max(value, -maxMagnitude), maxMagnitude)
	roundedValue, _ := strconv.ParseFloat(strconv.FormatFloat(value, 'g', 3, 64), 64)
	return roundedValue
}

func formatQuantity(value float64, unit string) string {
	format := func(value float64) string { return strconv.FormatFloat(RoundFigure(value), 'f', -1, 64) }
	switch {
	case unit == detect.UnitRatio:
		return format(100*value) + "%"
	case unit == "By" && value >= 1<<20:
		return format(value/(1<<20)) + " MiB"
	case unit == "" || unit == "1":
		return format(value)
	case strings.HasPrefix(unit, "1/"):
		return format(value) + unit[1:]
	default:
		return format(value) + " " + unit
	}
}

// FormatClock includes the date, because a baseline or an onset can be weeks old, and results are stored.
func FormatClock(timeNanos int64) string {
	return time.Unix(0, timeNanos).UTC().Format(time.DateTime + " UTC")
}

// DescribeAlerts returns the gap of an investigation that the firing alerts with the given names have started.
// condition and symptom can be empty.
func DescribeAlerts(names []string, condition, symptom string) string {
	const maxConditionLength = 2200
	text := "The alert " + formatList(names) + " fires"
	if condition != "" {
		text += " for " + shortenText(condition, maxConditionLength)
	}
	if symptom != "" {
		return text + ". It was examined as " + symptom + "."
	}
	return text + ". Its cause was not searched by its condition. Name its metric or its records as the symptom to examine them."
}

// formatList joins the first three of names.
func formatList(names []string) string {
	const maxCount = 3
	if len(names) > maxCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxCount], ", "), len(names)-maxCount)
	}
	return strings.Join(names, ", ")
}

// shortenText returns the start of the first line of text.
func shortenText(text string, maxRunes int) string {
	text, _, _ = strings.Cut(strings.TrimSpace(text), "\n")
	if runes := []rune(text); len(runes) > maxRunes {
		return string(runes[:maxRunes]) + "…"
	}
	return text
}

// formatChange returns a clause such as "the rate of web requests rose from 4/s to 9/s".
func formatChange(figure Figure) string {
	baseline, current := formatQuantity(figure.Baseline, figure.Unit), formatQuantity(figure.Current, figure.Unit)
	switch {
	case figure.IsBaselineUnknown || figure.Current == figure.Baseline:
		return fmt.Sprintf("the %s is %s", figure.Name, current)
	case figure.Unit != detect.UnitRatio && math.Abs(figure.Current-figure.Baseline) < 0.03*math.Abs(figure.Baseline):
		return fmt.Sprintf("the %s is %s, after %s in the baseline", figure.Name, current, baseline)
	case figure.Current < figure.Baseline:
		return fmt.Sprintf("the %s fell from %s to %s", figure.Name, baseline, current)
	default:
		return fmt.Sprintf("the %s rose from %s to %s", figure.Name, baseline, current)
	}
}

// toSentence capitalizes a clause that starts with an ASCII letter, and ends it.
func toSentence(clause string) string { return strings.ToUpper(clause[:1]) + clause[1:] + "." }
