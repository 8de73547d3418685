package promapi

import (
	"context"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/promquery"
)

const (
	successPrefix = `{"status":"success","data":`
	// maxTimeMillis, in the year 2262, is the last time that nanoseconds can represent.
	maxTimeMillis      = math.MaxInt64 / 1_000_000
	maxAnnotationCount = 10
)

// call is the parameters and the response of one request.
type call struct {
	request      *http.Request
	parser       parser.Parser
	reader       *promquery.Reader
	checkPending PendingSeriesCheck // Nil if the request names a snapshot.
	// nowMillis is the default time: the seal of the snapshot if the request names one, so that the result is
	// repeatable.
	nowMillis int64
	limit     int
	err       error // The first invalid parameter.

	body            []byte
	warnings, infos []string
}

func (c *call) fail(name, reason string) {
	if c.err == nil {
		c.err = model.Errorf(model.CodeInvalidArgument, "invalid parameter %q with value %.200q: %s",
			name, c.request.Form.Get(name), reason)
	}
}

// parseTime returns Unix milliseconds.
func (c *call) parseTime(name string, defaultMillis int64) int64 {
	text := c.request.Form.Get(name)
	if text == "" {
		return defaultMillis
	}
	switch text { // Prometheus's MinTime and MaxTime, which its clients send for an open range.
	case "-292273086-05-16T16:47:06Z":
		return -maxTimeMillis
	case "292277025-08-18T07:12:54.999999999Z":
		return maxTimeMillis
	}
	const maxNanos = maxTimeMillis * 1e6
	parsedTime, err := model.ParseClampedTime(text, time.UnixMilli(c.nowMillis).UTC(), -maxNanos, maxNanos)
	if err != nil {
		c.fail(name, err.Error())
	}
	// A number is seconds in Prometheus. Another unit is accepted only if it gives a recent time, because clients state
	// an open range as 253402300799, the year 9999, or as a power of ten.
	const minRecentYear = 2010
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && seconds > maxTimeMillis/1000 &&
		parsedTime.UTC().Year() < minRecentYear {
		return maxTimeMillis
	}
	if strings.Trim(text, "-0123456789") == "." { // Prometheus rounds fractional seconds, and truncates RFC 3339.
		return parsedTime.UTC().Round(time.Millisecond).UnixMilli()
	}
	return parsedTime.UTC().UnixMilli()
}

// parseDuration returns 0 for an absent parameter.
func (c *call) parseDuration(name string) time.Duration {
	text := c.request.Form.Get(name)
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && math.Abs(seconds) < maxTimeMillis/1000 {
		return time.Duration(math.Round(seconds * float64(time.Second)))
	}
	duration, err := model.ParseDuration(text)
	if err != nil && text != "" {
		c.fail(name, "it is neither seconds nor a duration such as 5m")
	}
	return duration
}

// parseLimit returns 0, which means no limit, for an absent parameter. Only /metadata accepts a negative one.
func (c *call) parseLimit(name string) int {
	text := c.request.Form.Get(name)
	limit, err := strconv.Atoi(text)
	if (err != nil && text != "") || (limit < 0 && c.request.URL.Path != pathPrefix+"metadata") {
		c.fail(name, "it is not a non-negative integer")
	}
	return max(limit, 0)
}

func (c *call) parseSelection() promquery.Selection {
	selection := promquery.Selection{
		Start: c.parseTime("start", -maxTimeMillis), End: c.parseTime("end", maxTimeMillis),
	}
	var err error
	selection.Selectors, err = c.parser.ParseMetricSelectors(c.request.Form["match[]"])
	if err != nil {
		c.fail("match[]", err.Error())
	}
	for _, matchers := range selection.Selectors {
		if !slices.ContainsFunc(matchers, func(matcher *labels.Matcher) bool { return !matcher.Matches("") }) {
			c.fail("match[]", "each selector must contain at least one non-empty matcher")
		}
	}
	return selection
}

// withTimeout bounds the whole request: its wait for a slot, a listing, and both attempts of promquery.Reader.Run.
func (c *call) withTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if timeout := c.parseDuration("timeout"); timeout > 0 {
		return context.WithTimeout(ctx, min(timeout, promquery.MaxDuration))
	}
	return context.WithTimeout(ctx, promquery.MaxDuration)
}

// truncate returns the first limit elements, or all if limit is 0.
func truncate[Element any](elements []Element, limit int) []Element {
	if limit > 0 && len(elements) > limit {
		return elements[:limit]
	}
	return elements
}

func applyLimit[Element any](c *call, elements []Element) []Element {
	prefix := truncate(elements, c.limit)
	if len(prefix) < len(elements) {
		c.warnings = append(c.warnings, "results truncated due to limit")
	}
	return prefix
}

// finishBody appends the annotations to the data. It sorts them because the engine keeps them in a map.
func (c *call) finishBody() []byte {
	for index, annotations := range [][]string{c.warnings, c.infos} {
		if slices.Sort(annotations); len(annotations) > 0 {
			c.body = append(c.body, [...]string{`,"warnings":`, `,"infos":`}[index]...)
			c.body = appendArray(c.body, truncate(annotations, maxAnnotationCount), appendString)
		}
	}
	return append(c.body, "}\n"...)
}
