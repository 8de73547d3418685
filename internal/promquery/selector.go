package promquery

import (
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/wire"
)

// selectorName identifies compileSelector to the query engine. Its suffix is the version of the argument.
const selectorName = "promql1"

// selector is the label matchers of a series selector.
type selector struct {
	matchers []*labels.Matcher
	// isTargetInfo selects target_info, which has a sample wherever a resource has an OTLP point.
	isTargetInfo bool
}

// reduction is what the nodes with the data return.
type reduction uint8

const (
	reduceToRuns         reduction = iota // See encodeRuns.
	reduceToSampleRuns                    // The same, without the columns that the selected series' samples do not need.
	reduceToDistinctRuns                  // The same, with only the rows of selectListedRows.
	reduceToLabelNames                    // Length-prefixed strings.
	reduceToLabelValues                   // Length-prefixed strings.
)

// selectorArgument is the argument of compileSelector.
type selectorArgument struct {
	Matchers  []encodedMatcher
	Reduction reduction
	LabelName string // With reduceToLabelValues.
}

type encodedMatcher struct {
	Type        labels.MatchType
	Name, Value string
}

func newSelector(matchers []*labels.Matcher) *selector {
	return &selector{matchers: matchers, isTargetInfo: findRequiredValue(matchers, nameLabel) == targetInfo}
}

// findRequiredValue returns the value of an equality matcher of name, or "".
func findRequiredValue(matchers []*labels.Matcher, name string) string {
	for _, matcher := range matchers {
		if matcher.Name == name && matcher.Type == labels.MatchEqual {
			return matcher.Value
		}
	}
	return ""
}

// getFamily returns the family that s reads for an encoded series.
func (s *selector) getFamily(encodedSeries []byte) *family {
	result := familyCache.Get(encodedSeries)
	if s.isTargetInfo && !result.series.RemoteWrite && result.name != targetInfo {
		return targetInfoFamily
	}
	return result
}

var (
	emptyTarget    = &target{}
	promotedLabels = func() (names []string) {
		for _, key := range promotedKeys {
			names = append(names, translateKey(key))
		}
		return names
	}()
)

// canMatch reports whether the series of o and origin can match. A nil origin stands for any origin.
// The result is exact if origin is not nil and the quantile of o, if any, is known.
func (s *selector) canMatch(o *output, origin *target) bool {
	for _, matcher := range s.matchers {
		var value string
		switch {
		case matcher.Name == o.label.Name && o.label.Value == "":
			continue
		case origin != nil:
			value = o.getLabel(origin, matcher.Name)
		case matcher.Name == jobLabel || matcher.Name == instanceLabel:
			continue
		default:
			value = o.getLabel(emptyTarget, matcher.Name)
			if value == "" && (o.component == componentTargetInfo || slices.Contains(promotedLabels, matcher.Name)) {
				continue
			}
		}
		if !matcher.Matches(value) {
			return false
		}
	}
	return true
}

func (s *selector) canMatchFamily(candidate *family, origin *target) bool {
	if len(s.matchers) == 0 {
		return true // Also for remote write metadata, which has no outputs.
	}
	for index := range candidate.outputs {
		if s.canMatch(&candidate.outputs[index], origin) {
			return true
		}
	}
	return false
}

func (s *selector) canMatchTarget(origin *target) bool {
	for _, matcher := range s.matchers {
		if value := findLabel(origin.identity, matcher.Name); value != "" && !matcher.Matches(value) {
			return false
		}
	}
	return true
}

// compileSelector returns the filters that the nodes with the data apply. They can select more than the matchers do.
func compileSelector(encoded []byte) (query.Selector, error) {
	var argument selectorArgument
	if err := wire.Unmarshal(encoded, &argument); err != nil {
		return query.Selector{}, err
	}
	matchers := make([]*labels.Matcher, len(argument.Matchers))
	for index, matcher := range argument.Matchers {
		var err error
		if matchers[index], err = labels.NewMatcher(matcher.Type, matcher.Name, matcher.Value); err != nil {
			return query.Selector{}, model.Errorf(model.CodeInvalidArgument, "matcher of label=%q: %v", matcher.Name, err)
		}
	}
	s := newSelector(matchers)
	result := query.Selector{MatchSeries: func(series []byte) bool { return s.canMatchFamily(s.getFamily(series), nil) }}
	result.Reduce = func(rows *block.Block) ([]byte, error) {
		switch argument.Reduction {
		case reduceToLabelNames, reduceToLabelValues:
			return s.listLabels(rows.Take(s.selectListedRows(rows, argument)), argument.Reduction, argument.LabelName), nil
		case reduceToDistinctRuns:
			return s.encodeRuns(rows.Take(s.selectListedRows(rows, argument)), reduceToSampleRuns), nil
		default:
			return s.encodeRuns(rows, argument.Reduction), nil
		}
	}
	for _, matcher := range matchers {
		if matcher.Name == jobLabel || matcher.Name == instanceLabel {
			result.MatchOrigin = func(origin []byte) bool { return s.canMatchTarget(targetCache.Get(origin)) }
		} else if slices.Contains(promotedLabels, matcher.Name) {
			result.MatchPair = func(origin, series []byte) bool {
				return s.canMatchFamily(s.getFamily(series), targetCache.Get(origin))
			}
		}
	}
	return result, nil
}

// newScanRequest returns a request for the rows that can match in the inclusive range of milliseconds.
func (s *selector) newScanRequest(startMillis, endMillis int64, argument selectorArgument, columns ...string) query.ScanRequest {
	for _, matcher := range s.matchers {
		argument.Matchers = append(argument.Matchers, encodedMatcher{matcher.Type, matcher.Name, matcher.Value})
	}
	request := query.ScanRequest{
		Signal: model.Metrics, Times: convertTimeRange(startMillis, endMillis), Columns: append(columns, block.ColumnTime),
		Selector: selectorName, SelectorArgument: wire.Marshal(argument),
	}
	// The job is the service after an optional namespace and slash, or a point attribute of a resource without a service.
	const maxSlashCount = 8
	if job := findRequiredValue(s.matchers, jobLabel); job != "" && !strings.Contains(job, "\ufffd") && strings.Count(job, "/") <= maxSlashCount {
		services := []string{block.UnknownService}
		for found := true; found; _, job, found = strings.Cut(job, "/") {
			services = append(services, job)
		}
		request.Filter = []query.Filter{{Field: "service", Op: query.OpIn, Value: services}}
	}
	return request
}

const nanosPerMilli = 1_000_000

func convertTimeRange(startMillis, endMillis int64) model.TimeRange {
	const limit = math.MaxInt64/nanosPerMilli - 1
	return model.TimeRange{
		Start: min(max(startMillis, -limit), limit) * nanosPerMilli, End: (min(max(endMillis, -limit), limit) + 1) * nanosPerMilli,
	}
}

func floorMillis(timeNanos int64) int64 {
	millis := timeNanos / nanosPerMilli
	if millis*nanosPerMilli > timeNanos {
		millis--
	}
	return millis
}
