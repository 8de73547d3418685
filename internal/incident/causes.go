package incident

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/ruler"
	"github.com/epochstore/epochstore/internal/semconv"
)

const (
	noCauseText    = "No cause was found."
	failureText    = "The investigation failed."
	unfinishedText = "The investigation has not finished."
)

// examination is an investigation of some episodes of an incident.
type examination struct {
	alerts    []alertState
	episode   int                   // The state.Episode of alerts.
	report    *client.Investigation // Nil after a failure.
	isManual  bool
	condition string // The Query whose symptom the request has named.
	// findInput is ruler.Service.FindConditionInput for the tenant.
	findInput func(query string) ruler.ConditionInput
}

// listExplained adds what every report states to the Explains of a cause, which only reports on alerts have.
func listExplained(report *client.Investigation, causeIndex int) []client.ExplainedSymptom {
	cause := &report.Causes[causeIndex]
	explained := append(slices.Clip(cause.Explains), client.ExplainedSymptom{Service: cause.Service})
	for _, service := range cause.Path {
		explained = append(explained, client.ExplainedSymptom{Service: service})
	}
	for _, event := range cause.Events {
		explained = append(explained, client.ExplainedSymptom{Service: event.Service})
	}
	for _, symptom := range report.Symptoms {
		if symptom.CauseRank == causeIndex+1 && len(cause.Explains) == 0 {
			explained = append(explained, client.ExplainedSymptom{Service: symptom.Service, IsNamed: symptom.Kind == "named"})
		}
	}
	return explained
}

// findCause returns the index of the cause that explains alert, or -1. It prefers one that accounts for a change of the
// alert's own metric or log lines to one that only harms its service.
func (e *examination) findCause(alert *alertState) int {
	input, fallback := e.findInput(alert.Query), -1
	services := input.Services
	if alert.Service != "" {
		services = append([]string{alert.Service}, services...)
	}
	for index, cause := range e.report.Causes {
		explained := slices.DeleteFunc(listExplained(e.report, index), func(symptom client.ExplainedSymptom) bool {
			isNamed := symptom.IsNamed && alert.Service == "" && alert.Query == e.condition
			return len(services) > 0 && !slices.Contains(services, symptom.Service) && !isNamed
		})
		if slices.ContainsFunc(explained, func(symptom client.ExplainedSymptom) bool {
			return symptom.IsNamed && alert.Query != "" && alert.Query == e.condition || input.CanRead(symptom.Metric)
		}) {
			return index
		}
		isInScope := len(explained) > 0 || alert.Service != "" && alert.Service == e.report.Service
		isLocal := len(services) == 0 || slices.Contains(services, cause.Service)
		if fallback < 0 && isInScope && canFollowFromHarm(input, explained, isLocal) {
			fallback = index
		}
	}
	return fallback
}

// canFollowFromHarm reports whether the harm that a cause does to the service of an alert suffices to explain its
// condition. isLocal means that the cause is in that service.
func canFollowFromHarm(input ruler.ConditionInput, explained []client.ExplainedSymptom, isLocal bool) bool {
	if input.IsLogs {
		return slices.ContainsFunc(explained, func(other client.ExplainedSymptom) bool { return other.Signal == client.Logs })
	}
	if input.Metric == "" {
		return true
	}
	switch classifyInput(input) {
	case semconv.ClassSuccess, semconv.ClassFailures, semconv.ClassLatency, semconv.ClassThroughput:
		return true
	case semconv.ClassTargets, semconv.ClassDesired, semconv.ClassRestarts, semconv.ClassLag:
		return isLocal
	default:
		return false
	}
}

// outcomeNamePattern matches the names of proxies' responses, and of the indicators of service level objectives.
var outcomeNamePattern = regexp.MustCompile(
	`(?i)(^|[_:.])(responses?|[45]_?xx|burn_?rate\w*|error_budget|sl[io]|apdex)($|[_:.])`)

// classifyInput adds what the condition states about a metric whose name alone has no class.
func classifyInput(input ruler.ConditionInput) semconv.Class {
	switch class := classifyMetric(input.Metric); {
	case class != semconv.ClassUnknown:
		return class
	case slices.ContainsFunc(input.Matchers, selectsOutcome) || outcomeNamePattern.MatchString(input.Metric):
		return semconv.ClassFailures
	case input.HasRange:
		return semconv.DescribeMetric(input.Metric, "", semconv.Counter).Class
	default:
		return class
	}
}

// selectsOutcome reports whether matcher separates failed requests from successful ones.
func selectsOutcome(matcher *labels.Matcher) bool {
	var series semconv.Series
	if !series.AddLabel(matcher.Name, matcher.Value) {
		return false
	}
	isSeparated := func(values [2]string) bool { return matcher.Matches(values[0]) != matcher.Matches(values[1]) }
	return series.Outcome != semconv.OutcomeOK || slices.ContainsFunc([][2]string{
		{"200", "500"}, {"200", "503"}, {"2xx", "5xx"}, {"OK", "Unavailable"}, {"ok", "error"}, {"success", "failure"},
	}, isSeparated)
}

// classifyMetric takes a PromQL name. That of a recorded series is "level:metric:operations", mostly of a counter.
func classifyMetric(name string) semconv.Class {
	instrument := semconv.Gauge
	if prefix, isBucket := strings.CutSuffix(name, "_bucket"); isBucket {
		name = prefix + "_sum"
	}
	if semconv.HasCounterSuffix([]byte(name)) {
		instrument = semconv.Counter
	}
	class := semconv.DescribeMetric(name, "", instrument).Class
	if parts := strings.Split(name, ":"); class == semconv.ClassUnknown && len(parts) > 1 {
		return cmp.Or(classifyMetric(parts[1]), semconv.DescribeMetric(parts[1], "", semconv.Counter).Class)
	}
	return class
}

// addReport gives each alert of source its cause, and s the findings on those causes. A person's report counts whether
// it explains an alert or not. It leaves half of the list of reports to people.
func (s *state) addReport(source *examination, now time.Time) {
	report, causeIndexes := source.report, []int{}
	for index := range source.alerts {
		causeIndex := source.findCause(&source.alerts[index])
		if causeIndex >= 0 {
			causeIndexes = append(causeIndexes, causeIndex)
		}
		switch episode := s.findEpisode(&source.alerts[index]); {
		case episode == nil:
		case causeIndex >= 0:
			episode.Cause = describeLikelyCause(report.Causes[causeIndex].Summary, report.Causes[causeIndex].Probability)
			episode.Report, episode.HasCause = report.ID, true
		case !episode.HasCause && !source.isManual:
			episode.Cause, episode.Report = noCauseText, report.ID
		}
	}
	if len(causeIndexes) == 0 && source.isManual && len(report.Causes) > 0 {
		causeIndexes = []int{0}
	} else if len(causeIndexes) == 0 {
		causeIndexes = []int{-1}
	}
	for _, causeIndex := range slices.Backward(slices.Compact(slices.Sorted(slices.Values(causeIndexes)))) {
		added := extractFindings(report, causeIndex)
		added.IsManual, added.Episode = source.isManual, source.episode
		s.addFindings(added)
	}
	if !s.hasReport(report.ID) && (source.isManual || len(s.Reports) < maxReportCount/2) {
		s.Reports = append(s.Reports,
			client.IncidentReport{ID: report.ID, AddedAt: now, Service: report.Service, Verdict: report.Verdict})
	}
}

// findEpisode returns the element of s.Alerts of which earlier is a copy, or nil.
func (s *state) findEpisode(earlier *alertState) *alertState {
	for index := range s.Alerts {
		if episode := &s.Alerts[index]; episode.getKey() == earlier.getKey() &&
			episode.getInitialStart().Equal(earlier.getInitialStart()) {
			return episode
		}
	}
	return nil
}

// describeCause returns the annotation of a notification of key, and the report that it is from.
func (s *state) describeCause(key alertKey) (text, report string) {
	alert, index := &alertState{}, s.findAlert(key)
	if index >= 0 {
		alert = &s.Alerts[index]
	}
	switch report = cmp.Or(alert.Report, s.Findings.Report); {
	case s.ConfirmedCause != "" && !alert.FollowsConfirmation:
		return "Confirmed: " + shortenText(s.ConfirmedCause, maxSummaryLength), report
	case index < 0:
		return "The incident has too many alerts to examine each.", report
	case alert.Cause != "":
		return alert.Cause, report
	case !alert.IsInvestigated:
		return unfinishedText, report
	case s.Findings.CauseService != "": // Release 0.5.0 stores no cause for each alert.
		return describeLikelyCause(s.Findings.Summary, s.Findings.Probability), report
	case s.Findings.Report != "":
		return noCauseText, report
	default:
		return failureText, report
	}
}

func describeLikelyCause(summary string, probability float64) string {
	if probability == 0 { // A report that 0.4.0 stored has none.
		return summary
	}
	return fmt.Sprintf("%s (%.0f%% probable)", summary, 100*probability)
}
