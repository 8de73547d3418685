package investigate

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/summary"
)

// maxObservations bounds the figures and the evidence of one cause.
const maxObservations = 5

// describeCauses returns a Cause for each diagnosis that has evidence.
func (r reader) describeCauses(ctx context.Context, s *scope, diagnoses []*diagnosis) ([]Cause, error) {
	causes := make([]Cause, len(diagnoses))
	err := runConcurrently(ctx, len(diagnoses), func(ctx context.Context, index int) (err error) {
		d := diagnoses[index]
		observations := d.selectObservations()
		causes[index] = Cause{
			Service: d.serviceName, Kind: d.kind, Attributes: toAttributeMap(d.attributes), Onset: model.Time(d.getOnset()),
			Score: roundFigure(1 - math.Exp(-d.score/1.5)), Summary: d.formatSummary(observations), Path: s.findPath(d),
		}
		for _, seen := range observations {
			causes[index].Figures = append(causes[index].Figures, seen.toFigure())
		}
		causes[index].Evidence, err = r.collectEvidence(ctx, s.planEvidence(d, observations, index == 0))
		if err == nil && len(causes[index].Evidence) == 0 {
			causes[index].Evidence, err = r.collectEvidence(ctx, s.planRecordCounts(d))
		}
		return err
	})
	causes = slices.DeleteFunc(causes, func(cause Cause) bool { return len(cause.Evidence) == 0 })
	for index := range causes {
		causes[index].Rank = index + 1
	}
	return causes, err
}

func toAttributeMap(attributes []attribute) map[string]any {
	values := map[string]any{}
	for _, element := range attributes {
		values[element.Key] = element.getValue()
	}
	return values
}

// selectObservations returns the explained observation, the strongest one of each other signal, and then the rest.
func (d *diagnosis) selectObservations() []observation {
	others := slices.Delete(slices.Clone(d.observations), d.primary, d.primary+1)
	slices.SortStableFunc(others, func(left, right observation) int { return cmp.Compare(right.getScore(), left.getScore()) })
	selected := slices.Compact([]observation{d.explained, d.separated})
	for _, needsNewSignal := range [...]bool{true, false} {
		for _, seen := range others {
			isCovered := slices.ContainsFunc(selected, func(other observation) bool {
				return other == seen || (needsNewSignal && other.getSignal() == seen.getSignal())
			})
			if !isCovered && len(selected) < maxObservations && (needsNewSignal || seen.isSignificant()) {
				selected = append(selected, seen)
			}
		}
	}
	return selected
}

// getOnset returns the start of the explained anomaly, or of the rollout if that is within its uncertainty.
func (d *diagnosis) getOnset() int64 {
	onset := d.explained.Times.Start
	if d.kind == KindRelease {
		if started := d.explained.observer.findRollout(d.attributes[0].Text).Times.Start; onset < started+minute {
			return max(started, onset-minute)
		}
	}
	return onset
}

// findLongestPath returns the services along which the fault reached the symptom, or else the outermost victim.
func (s *scope) findLongestPath(d *diagnosis) (path []*service) {
	if d.paths[s.symptom] != nil {
		return d.paths[s.symptom]
	}
	for _, member := range s.services {
		if len(d.paths[member]) > len(path) {
			path = d.paths[member]
		}
	}
	return path
}

// findPath returns the names on a path from the symptom to the cause that follows the fault as far as it propagated.
func (s *scope) findPath(d *diagnosis) (names []string) {
	path := slices.Clone(s.findLongestPath(d))
	if path == nil {
		path = []*service{d.explained.observer}
	}
	for path[0].parent != nil {
		path = slices.Insert(path, 0, path[0].parent)
	}
	for _, member := range path {
		if names = append(names, member.Service); member.Service == d.serviceName {
			return names
		}
	}
	return append(names, d.serviceName)
}

func formatClock(timeNanos int64) string { return time.Unix(0, timeNanos).UTC().Format("15:04:05 UTC") }

func formatList(names []string) string {
	const maxListed = 5
	if len(names) > maxListed {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListed], ", "), len(names)-maxListed)
	}
	return strings.Join(names, ", ")
}

func (d *diagnosis) formatSummary(observations []observation) string {
	var subject string
	switch d.kind {
	case KindRelease:
		subject = fmt.Sprintf("Release %s of %s is faulty", d.attributes[0].Text, d.serviceName)
	case KindHost:
		hosts := []string{fmt.Sprint(d.attributes[0].getValue())}
		for index := 0; d.separator != nil && index < len(d.separator.Others); index++ {
			hosts = append(hosts, fmt.Sprint(d.separator.Others[index].getValue()))
		}
		subject = fmt.Sprintf("%s is faulty on host %s", d.serviceName, formatList(hosts))
	case KindAttribute:
		subject = fmt.Sprintf("%s is faulty for %s=%v", d.serviceName, d.attributes[0].Key, d.attributes[0].getValue())
	case KindDependency:
		subject = fmt.Sprintf("The uninstrumented dependency %s is faulty", d.serviceName)
	case KindResource:
		subject = fmt.Sprintf("%s is short of a resource (%s)", d.serviceName, summary.ParseMetric(d.findResource().Subject).Name)
	case KindTraffic:
		subject = "Additional traffic originates at " + d.serviceName
	case KindService:
		// Spans that lag look like a stop, unless a caller confirms it.
		hasStopped := d.service != nil && d.service.Spans.Drop.isSignificant() && (d.explained.observer != d.service || d.service.isCovered(model.Traces))
		if subject = d.serviceName + " is faulty"; hasStopped {
			subject = d.serviceName + " has stopped handling requests"
		}
	}
	var changes []string
	for _, seen := range observations[:min(len(observations), 3)] {
		changes = append(changes, seen.formatChange())
	}
	sentence := fmt.Sprintf("%s since %s: %s.", subject, formatClock(d.getOnset()), strings.Join(changes, "; "))
	if d.separator != nil && d.explained.getSignal() != model.Metrics {
		sentence += fmt.Sprintf(" %s of the records with %s=%v are affected, against %s of the others.", formatQuantity(d.separator.BadShare, unitRatio),
			d.separator.Attribute.Key, d.separator.Attribute.getValue(), formatQuantity(d.separator.OtherBadShare, unitRatio))
	} else if d.kind == KindRelease && d.separator == nil {
		sentence += " The fault started with the rollout, which left no older version running."
	}
	if zone := d.findEquivalentZone(); zone != nil {
		sentence += fmt.Sprintf(" No other host of the service has %s=%v, so the fault can also be that zone's.", zone.Attribute.Key, zone.Attribute.getValue())
	} else if d.alternativeTo != nil {
		sentence += fmt.Sprintf(" This is an alternative to host %v, the only one of the service in that zone.", d.alternativeTo.attributes[0].getValue())
	}
	if len(d.merged) > 0 {
		sentence += " It also affects " + formatList(slices.Compact(slices.Sorted(slices.Values(d.merged)))) + "."
	}
	return sentence
}

// The units of figures other than metrics.
const (
	unitRatio      = "ratio"
	unitMillis     = "ms"
	unitPerSecond  = "1/s"
	unitPerRequest = "1/request"
)

// roundFigure keeps 3 significant digits.
func roundFigure(value float64) float64 {
	if math.IsNaN(value) {
		return 0
	}
	const maxMagnitude = 1e300 // JSON has no infinity.
	value = min(max(value, -maxMagnitude), maxMagnitude)
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(value, 'g', 3, 64), 64)
	return rounded
}

func formatQuantity(value float64, unit string) string {
	format := func(value float64) string { return strconv.FormatFloat(roundFigure(value), 'f', -1, 64) }
	switch {
	case unit == unitRatio:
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

func formatMetric(metric summary.Metric) string {
	if len(metric.Labels) == 0 {
		return metric.Name
	}
	labels := make([]string, len(metric.Labels))
	for index, label := range metric.Labels {
		labels[index] = label.Key + "=" + label.Value
	}
	return metric.Name + "{" + strings.Join(labels, ", ") + "}"
}

func (o observation) toFigure() Figure {
	figure := Figure{Signal: o.getSignal(), Unit: unitPerSecond}
	spans, scale := o.observer.Service+" requests", 1.0
	if o.IsOutbound {
		spans = o.observer.Service + " calls"
	}
	if o.Peer != "" {
		spans += " to " + o.Peer
	}
	if o.Subject != "" {
		spans += fmt.Sprintf(" (%s)", o.Subject)
	}
	switch o.Type {
	case spanErrors:
		figure.Name, figure.Unit = "error ratio of "+spans, unitRatio
	case spanLatency:
		figure.Name, figure.Unit, scale = "mean duration of "+spans, unitMillis, 1e-6
		if o.IsExclusive {
			figure.Name = "mean time that " + spans + " spend outside other services"
		}
	case requestSurge, requestDrop:
		figure.Name = "rate of " + spans
	case callAmplification:
		figure.Name, figure.Unit = "number of "+spans, unitPerRequest
	case problemLogs, newTemplate, vanishedTemplate, skippedTemplate:
		if figure.Name = fmt.Sprintf("rate of %s logs %q", o.observer.Service, o.Subject); o.Subject == "" {
			figure.Name = "rate of " + o.observer.Service + " error logs"
		}
	default:
		metric := summary.ParseMetric(o.Subject)
		figure.Name, figure.Unit = o.observer.Service+" "+formatMetric(metric), metric.Unit
		if isMean := metric.Type.IsDistribution() && o.Type != metricErrors && o.Type != metricThroughput; isMean {
			figure.Name = "mean of " + figure.Name
		} else if metric.Type.IsDistribution() {
			figure.Name, figure.Unit = "rate of "+figure.Name, unitPerSecond
		} else if metric.Type != summary.Gauge {
			figure.Name, figure.Unit = "rate of "+figure.Name, cmp.Or(metric.Unit, "1")+"/s"
		}
		if o.IsOneHost {
			figure.Name += " on the worst host"
		}
	}
	figure.Baseline, figure.Current = roundFigure(scale*o.Baseline), roundFigure(scale*o.Current)
	return figure
}

func (o observation) formatChange() string {
	figure, verb := o.toFigure(), "rose"
	if o.Current < o.Baseline {
		verb = "fell"
	}
	return fmt.Sprintf("the %s %s from %s to %s", figure.Name, verb, formatQuantity(figure.Baseline, figure.Unit), formatQuantity(figure.Current, figure.Unit))
}
