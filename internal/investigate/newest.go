package investigate

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// A default window ends 5 to 15 s before the seal, because later cells still lack records. Shares and durations of
// spans do not depend on that, so those cells are checked for a young symptom, and are searched only if they have one.

var newestStep = findingsStep{remoteStep[[]byte]{
	"investigate.newest.1", examination{"newest", reader.examineNewestCells}.loadFindings,
}}

// newestPrecision compares cells of 10 s with the three minutes before them.
var newestPrecision = precision{12, []resolution{{10 * second, 0}, {minute, 4 * minute}}, false}

// newestChange is the young symptoms of a scope. The zero value means that it has none.
type newestChange struct {
	// services have one each, the most severe first.
	services []string
	// times reaches from the first onset to the end of the last cell with records of services.
	times model.TimeRange
}

// examineNewestCells returns the symptoms in the spans of each service whose totals have risen in the current cells.
func (r reader) examineNewestCells(ctx context.Context, task servicesTask) (entries []findingsEntry, _ error) {
	timeline := task.Layout.buildTimeline()
	services, err := mapRollups(ctx, r, task, summary.Spans, func(rollups *summary.Summary) string {
		if detect.HasRecentRise(timeline, rollups) {
			return rollups.Service
		}
		return ""
	})
	services = slices.DeleteFunc(services, func(service string) bool { return service == "" })
	if err != nil || len(services) == 0 {
		return nil, err
	}
	details := servicesTask{Services: services, Layout: layOutNewestDetails(task.Layout.getBounds().End)}
	timeline = details.Layout.buildTimeline()
	return mapRollups(ctx, r, details, detailTables&^(summary.HealthMetrics|summary.Templates),
		func(rollups *summary.Summary) findingsEntry {
			findings := r.findSymptoms(timeline, details, rollups)
			symptoms := slices.DeleteFunc(findings.Symptoms, func(symptom detect.Symptom) bool {
				return !symptom.IsTraceable() || !symptom.IsOngoing
			})
			findings = &detect.Findings{Service: rollups.Service, Symptoms: symptoms, Extent: findings.Extent}
			return findingsEntry{service: rollups.Service, findings: findings.Encode()}
		})
}

func layOutNewestDetails(endNanos int64) cellLayout {
	current := model.TimeRange{Start: endNanos - defaultCurrentNanos, End: endNanos}
	return detailPrecision.layOutCells(windowPair{current: current})
}

// findNewestChange returns the young symptoms of services, or of the whole tenant if that is nil, and the others that
// began after examinedEndNanos. They are beyond chance among serviceCount services, and have breadth.
func (r reader) findNewestChange(
	ctx context.Context, services []string, serviceCount int, breadth detect.YoungBreadth, examinedEndNanos int64,
) (change newestChange, _ error) {
	const recentNanos = 30 * second
	sealedAt := r.snapshot.Epoch.SealedAt
	current := model.TimeRange{
		Start: getDefaultEnd(sealedAt) - recentNanos, End: ceilTime(sealedAt-second, summary.BucketNanos),
	}
	task := servicesTask{Services: services, Layout: newestPrecision.layOutCells(windowPair{current: current})}
	findings, err := newestStep.runOnOwners(ctx, r, task)
	if err != nil {
		return change, err
	}
	slices.SortFunc(findings, func(left, right *detect.Findings) int { return strings.Compare(left.Service, right.Service) })
	breadth.LimitSymptoms(findings)
	detect.SelectSymptoms(findings, serviceCount)
	timeline := layOutNewestDetails(current.End).buildTimeline()
	var symptoms []*detect.Symptom
	for _, service := range findings {
		service.Symptoms = slices.DeleteFunc(service.Symptoms, func(symptom detect.Symptom) bool {
			return !symptom.IsSelected || !isDefinite(&symptom) ||
				!symptom.IsYoung && timeline.GetTimes(symptom.Cells).Start < examinedEndNanos
		})
		if symptom := service.FindWorstDegradation(); symptom != nil {
			times := model.TimeRange{Start: timeline.GetTimes(symptom.Cells).Start, End: service.Extent.End}
			symptoms, change.times = append(symptoms, symptom), change.times.Union(times)
		}
	}
	slices.SortStableFunc(symptoms, func(left, right *detect.Symptom) int { return cmp.Compare(right.Severity, left.Severity) })
	for _, symptom := range symptoms {
		change.services = append(change.services, symptom.Service)
	}
	return change, nil
}

// findNewestChangeOfScope is findNewestChange for the scope of the request.
func (a *scopeReader) findNewestChangeOfScope(ctx context.Context, examinedEndNanos int64) (newestChange, error) {
	var services []string
	if len(a.scope.Services) == 0 {
		return newestChange{}, nil
	} else if a.scope.Root != "" {
		services = a.scope.ListServices()
	}
	return a.findNewestChange(ctx, services, len(a.scope.Services), detect.YoungBreadth{}, examinedEndNanos)
}

// findNewestChangeOfFleet is findNewestChange for the tick after previous, which can be nil.
func (r reader) findNewestChangeOfFleet(ctx context.Context, previous *analysis.Record) (newestChange, error) {
	serviceCount := 1
	if previous != nil {
		serviceCount = len(previous.Fleet.Services)
	}
	return r.findNewestChange(ctx, nil, serviceCount, previous.GetYoungBreadth(), getDefaultEnd(r.snapshot.Epoch.SealedAt))
}

// limitYoungSymptoms keeps a tick from taking the bursts that its fleet often has for episodes.
func (a *detectionStage) limitYoungSymptoms(context.Context) error {
	a.followUp.previous.GetYoungBreadth().LimitSymptoms(slices.Collect(a.scope.IterateNotable()))
	return nil
}

// checkNewestCells keeps a projection without an episode from missing what has begun in its window since its record.
func (p *projection) checkNewestCells(ctx context.Context) (newestChange, error) {
	hasOwnEnd, examinedEndNanos := !p.request.Current.IsZero(), p.record.Current.End
	if len(p.episodes) > 0 || hasOwnEnd && p.windows.current.End <= examinedEndNanos {
		return newestChange{}, nil
	}
	change, err := p.findNewestChangeOfScope(ctx, examinedEndNanos)
	if hasOwnEnd && change.times.Start >= p.windows.current.End {
		return newestChange{}, err
	}
	return change, err
}

// describe returns the gap of a result that leaves the cause of c to the next tick, so that the requests at an onset
// do not all repeat its search. It returns "" for the zero value.
func (c newestChange) describe() string {
	if len(c.services) == 0 {
		return ""
	}
	subject := c.services[0] + " has"
	if len(c.services) > 1 {
		subject = fmt.Sprintf("%d services, such as %s, have", len(c.services), c.services[0])
	}
	return fmt.Sprintf("In the newest records, %s degraded since %s. The next analysis searches for the cause.",
		subject, report.FormatClock(c.times.Start))
}
