package promquery

import (
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/dfa"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// selectorName identifies compileSelector to the query engine. Its suffix is the version of the argument and the
// results.
const selectorName = "promql2"

// reduction is what the nodes with the data return. The values are sent between nodes.
type reduction uint8

const (
	reduceToSamples     reduction = iota // Chunks; see encodeSamples.
	reduceToExemplars                    // Chunks; see encodeExemplars.
	reduceToSeries                       // Chunks without times and payloads.
	reduceToMetadata                     // Length-prefixed strings; see encodeMetadata.
	reduceToLabelNames                   // Length-prefixed strings.
	reduceToLabelValues                  // Length-prefixed strings.
	reduceToDigests                      // Chunks; see encodeDigests.
)

func (r reduction) readsSamples() bool { return r == reduceToSamples || r == reduceToDigests }

func (r reduction) returnsStrings() bool {
	return r == reduceToMetadata || r == reduceToLabelNames || r == reduceToLabelValues
}

// selectorArgument is the argument of compileSelector.
type selectorArgument struct {
	Matchers  []encodedMatcher
	Reduction reduction
	LabelName string      // With reduceToLabelValues.
	Cuts      *digestCuts `cbor:",omitempty"` // With reduceToDigests. A node of release 0.6.0 ignores them.
	// HasOptionalLabels is always true. Without it, a node of release 0.6.0 omits the scope of each chunk.
	HasOptionalLabels bool `cbor:",omitempty"`
}

type encodedMatcher struct {
	Type        labels.MatchType
	Name, Value string
}

// newScanRequests returns, for each selector, a request for the inclusive range of milliseconds.
func (r *Reader) newScanRequests(
	selectors [][]*labels.Matcher, startMillis, endMillis int64, argument selectorArgument,
) []query.ScanRequest {
	selectors, argument.HasOptionalLabels = splitTargetInfo(selectors, argument.Reduction), true
	requests := make([]query.ScanRequest, len(selectors))
	for index, matchers := range selectors {
		argument.Matchers = nil
		var patterns dfa.Budget
		for _, matcher := range matchers {
			argument.Matchers = append(argument.Matchers, encodedMatcher{matcher.Type, matcher.Name, matcher.Value})
			if matcher.Type == labels.MatchRegexp || matcher.Type == labels.MatchNotRegexp {
				_ = patterns.Add(matcher.Value) // The parser has checked the size.
			}
		}
		requests[index] = query.ScanRequest{
			Signal: model.Metrics, Times: convertTimeRange(startMillis, endMillis),
			Filter:   newServiceFilter(findJob(matchers)),
			Selector: selectorName, SelectorArgument: wire.Marshal(argument),
			SelectorRegexBytes: patterns.EstimateMemoryBytes(),
		}
	}
	return requests
}

// splitTargetInfo adds the name target_info to a copy of each selector that accepts it among others, because a scan
// returns that metric only by its exact name. A listing of strings without matchers adds it itself.
func splitTargetInfo(selectors [][]*labels.Matcher, kind reduction) (result [][]*labels.Matcher) {
	for _, matchers := range selectors {
		isOneScan := slices.ContainsFunc(matchers, func(matcher *labels.Matcher) bool {
			return matcher.Name == nameLabel && (matcher.Type == labels.MatchEqual || !matcher.Matches(targetInfo))
		})
		if isOneScan || (len(matchers) == 0 && kind.returnsStrings()) {
			result = append(result, matchers)
			continue
		}
		for _, matchType := range []labels.MatchType{labels.MatchNotEqual, labels.MatchEqual} {
			result = append(result,
				append(slices.Clip(matchers), labels.MustNewMatcher(matchType, nameLabel, targetInfo)))
		}
	}
	return result
}

// findJob returns the only job that matchers accept, or "". Grafana's variables select one with a regular expression.
func findJob(matchers []*labels.Matcher) string {
	for _, matcher := range matchers {
		if matcher.Name == jobLabel && matcher.Type == labels.MatchRegexp && len(matcher.SetMatches()) == 1 {
			return matcher.SetMatches()[0]
		}
	}
	return findRequiredValue(matchers, jobLabel)
}

// newServiceFilter returns a filter for the services whose series can have job, or nil if any can.
// The job is the service after an optional namespace and slash, or a point attribute of a resource without a service.
func newServiceFilter(job string) []query.Filter {
	const maxSlashCount = 8
	if job == "" || strings.Contains(job, "\ufffd") || strings.Count(job, "/") > maxSlashCount {
		return nil
	}
	if strings.Contains(job, semconv.UnknownService) || semconv.IsClusterJob([]byte(job)) {
		return nil // The series are stored under the workloads that they describe.
	}
	services := []string{block.UnknownService}
	// A job can be the semconv.Identity.ServiceOf060 of either workload.
	for _, workload := range [][]byte{semconv.TrimScheduledTime([]byte(job)), semconv.GetPodWorkload([]byte(job))} {
		if len(workload) < len(job) {
			services = append(services, string(workload))
		}
	}
	for exists := true; exists; _, job, exists = strings.Cut(job, "/") {
		services = append(services, job)
	}
	return []query.Filter{{Field: "service", Op: query.OpIn, Value: services}}
}

const nanosPerMilli = 1_000_000

func convertTimeRange(startMillis, endMillis int64) model.TimeRange {
	const limit = math.MaxInt64/nanosPerMilli - 1
	return model.TimeRange{
		Start: min(max(startMillis, -limit), limit) * nanosPerMilli,
		End:   (min(max(endMillis, -limit), limit) + 1) * nanosPerMilli,
	}
}

func floorMillis(timeNanos int64) int64 {
	millis := timeNanos / nanosPerMilli
	if millis*nanosPerMilli > timeNanos {
		millis--
	}
	return millis
}
