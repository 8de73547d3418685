package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/bounds"
	"github.com/epochstore/epochstore/internal/investigate/detect"
)

// describeGrossChanges returns a sentence for the first change of each of a few services, the clearest first.
func (a *Analysis) describeGrossChanges() (sentences []string) {
	const maxCount = 5
	changed := slices.DeleteFunc(slices.Clone(a.Bounds),
		func(result *bounds.Result) bool { return len(result.Changes) == 0 })
	slices.SortStableFunc(changed, func(left, right *bounds.Result) int {
		return cmp.Compare(right.Changes[0].Z,
			left.Changes[0].Z)
	})
	for _, result := range changed[:min(len(changed), maxCount)] {
		sentences = append(sentences, describeGrossChange(result.Service, result.Changes[0]))
	}
	if len(changed) > maxCount {
		sentences = append(sentences, fmt.Sprintf("%d more services have such a change.", len(changed)-maxCount))
	}
	return sentences
}

func describeGrossChange(service string, change bounds.Change) string {
	subject := map[detect.Kind]string{
		detect.Failures: "share of failed requests", detect.Latency: "typical latency", detect.Lag: "backlog",
		detect.Throughput: "rate of successful requests", detect.Unavailable: "availability",
		detect.Rejections: "share of rejected requests", detect.ErrorLogs: "share of errors in the logs",
	}[change.Kind] + " of " + service
	if change.Name != "" {
		subject = strings.Replace(subject, "successful ", "", 1) + " (" + change.Name + ")"
	} else if change.Host != "" {
		subject += " on " + change.Host
	}
	usual := "without a baseline"
	if change.HasBaseline {
		usual = "against " + formatQuantity(change.Usual, change.Unit) + " before"
	}
	return fmt.Sprintf("From %s to %s, the %s was %s, %s.", FormatClock(change.Times.Start),
		FormatClock(change.Times.End), subject, formatQuantity(change.Current, change.Unit), usual)
}

// addUndecidedChanges states a few changes that can be planned. A pause forbids no_anomaly if the request is about its
// service. In a fleet, some service always pauses.
func (a *Analysis) addUndecidedChanges() {
	const maxCount = 5
	var notes []string
	for _, result := range a.Bounds {
		if len(result.ScaleDowns) > 0 {
			notes = append(notes, describeGrossChange(result.Service, result.ScaleDowns[0])+
				" That can be a scale-down or a fault; a metric of the desired replicas would decide.")
		}
		if len(result.Pauses) == 0 || len(result.Changes) > 0 {
			continue
		}
		gap := describeGrossChange(result.Service, result.Pauses[0]) + " That can be a pause or an outage."
		if result.Pauses[0].Current > 0 {
			gap = describeGrossChange(result.Service, result.Pauses[0]) + " That can be less demand or a partial outage."
		}
		if result.Service == a.Scope.Root {
			a.Omissions = append(a.Omissions, gap)
		} else {
			notes = append(notes, gap)
		}
	}
	a.Notes = append(a.Notes, notes[:min(len(notes), maxCount)]...)
}

// addUntestedServices states the services whose records can show no symptom. It forbids no_anomaly if the request is
// about one of those, or the scope has no other.
func (a *Analysis) addUntestedServices() {
	var names []string
	for _, result := range a.Bounds {
		if result.IsUntested && !slices.Contains(a.NamedServices, result.Service) {
			names = append(names, result.Service)
		}
	}
	if len(names) == 0 {
		return
	}
	gap := "The only current records of " + formatList(names) +
		" are metrics of unknown meaning, which need the symptom."
	if slices.Contains(names, a.Scope.Root) || len(names) == len(a.Bounds) {
		a.Omissions = append(a.Omissions, gap)
	} else {
		a.Notes = append(a.Notes, gap)
	}
}

// describeLimits returns a space and the sentences with the limits of the investigated service, or else of the median
// one, and with those that hold for all services.
func (a *Analysis) describeLimits() (text string) {
	services := slices.DeleteFunc(slices.Clone(a.Bounds), func(result *bounds.Result) bool {
		return formatDetectableChange(result) == ""
	})
	if len(services) == 0 {
		return " The smallest detectable change is unknown."
	}
	if complete := slices.DeleteFunc(slices.Clone(services), func(result *bounds.Result) bool {
		return result.Service != a.Scope.Root && hasUnknownLimit(result)
	}); len(complete) > 0 {
		services = complete
	}
	slices.SortStableFunc(services, func(left, right *bounds.Result) int {
		return cmp.Compare(cmp.Or(left.Limits[0].Detectable, 1), cmp.Or(right.Limits[0].Detectable, 1))
	})
	typical := services[(len(services)-1)/2]
	var worst bounds.Result
	knownCount := 0
	for _, result := range services {
		if result.Service == a.Scope.Root {
			typical = result
		}
		if !hasUnknownLimit(result) {
			knownCount++
			for index, limit := range result.Limits {
				worst.Limits[index].Detectable = max(worst.Limits[index].Detectable, limit.Detectable)
			}
		}
	}
	var clauses []string
	for index, limit := range typical.Limits {
		if limit != (bounds.Limit{}) && limit.Measured <= maxLatencyRatio {
			clauses = append(clauses, formatLimit(bounds.LimitKinds[index], limit.Measured))
		}
	}
	text = fmt.Sprintf(" %s had at most %s. The smallest detectable change", typical.Service,
		joinClauses(clauses, "and"))
	extent := " Those limits are for the sum of all requests in the whole window."
	if !a.BoundedTimes.IsEmpty() {
		extent = " Those limits are for the sum of all requests " + formatTimes(a.BoundedTimes) + ", against the time before."
	} else if a.Current.End-a.Current.Start > int64(bounds.MinChangeDuration) {
		text += fmt.Sprintf(" of %d minutes", bounds.MinChangeDuration/time.Minute)
		extent = " Those limits are for the sum of all requests."
	}
	text += " was " + formatDetectableChange(typical) + " there"
	if len(a.Scope.Services) > 1 && knownCount > 0 {
		text += fmt.Sprintf(", and at most %s in %d of the %d services", formatDetectableChange(&worst), knownCount,
			len(a.Scope.Services))
	}
	return text + "." + extent
}

// maxLatencyRatio is above what any timeout permits.
const maxLatencyRatio = 1000

func isUnknown(limit bounds.Limit) bool {
	return limit.Detectable == 0 || limit.Detectable > maxLatencyRatio
}

func hasUnknownLimit(result *bounds.Result) bool {
	return slices.ContainsFunc(result.Limits[:], isUnknown)
}

// formatDetectableChange returns "" if all limits are unknown.
func formatDetectableChange(result *bounds.Result) string {
	var clauses []string
	for index, limit := range result.Limits {
		if !isUnknown(limit) {
			clauses = append(clauses, formatLimit(bounds.LimitKinds[index], limit.Detectable))
		}
	}
	return joinClauses(clauses, "or")
}

// formatLimit rounds size up, so that it remains a bound.
func formatLimit(kind detect.Kind, size float64) string {
	switch kind {
	case detect.Failures:
		return fmt.Sprintf("%.1f points more failures", math.Ceil(1000*size)/10)
	case detect.Latency:
		return fmt.Sprintf("%.1f times the latency", math.Ceil(10*size)/10)
	default:
		return fmt.Sprintf("%.0f%% fewer requests", math.Ceil(100*size))
	}
}

func joinClauses(clauses []string, conjunction string) string {
	if last := len(clauses) - 1; last > 0 {
		return strings.Join(clauses[:last], ", ") + " " + conjunction + " " + clauses[last]
	}
	return strings.Join(clauses, "")
}

// describeFleetLimit returns the detection limit of a list of the causes of a large fleet, which can lack small faults.
func (a *Analysis) describeFleetLimit() []string {
	const minServiceCount = 128
	if a.Scope.Root != "" || len(a.Scope.Services) < minServiceCount {
		return nil
	}
	return []string{fmt.Sprintf("Among %d services, the smallest detectable fault has about %d bad requests, and %.1f%% of "+
		"those of its service or host. A request about one service can show a smaller one.", len(a.Scope.Services),
		detect.ComputeMinBadCount(len(a.Scope.Services)), 100*detect.FailureTest.MinDifference)}
}
