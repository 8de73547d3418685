package investigate

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/detect/metrics"
	"github.com/epochstore/epochstore/internal/investigate/unfold"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// detailTables are all tables that detection reads.
const detailTables = summary.Health | summary.Operations | summary.Templates | summary.Instances

func (t *servicesTask) buildRequest(tables summary.Tables) rollup.Request {
	request := rollup.Request{
		Services: t.Services, Partitions: t.Partitions, Grids: t.Layout.Grids, Tables: tables, IsCached: !t.isReadOnce,
	}
	if t.Metric != "" {
		request.Tables, request.MetricName = tables|summary.Metrics, t.Metric
	}
	t.Layout.HiddenSignals.restrictRequest(&request)
	return request
}

// mapRollups returns the result of convert for the rollups of each service of task, in no particular order.
func mapRollups[Element any](
	ctx context.Context, r reader, task servicesTask, tables summary.Tables, convert func(*summary.Summary) Element,
) (elements []Element, err error) {
	var mutex sync.Mutex
	err = r.Rollups.Visit(ctx, r.snapshot, task.buildRequest(tables), func(rollups *summary.Summary) error {
		element := convert(task.Layout.HiddenSignals.hideRecords(rollups))
		mutex.Lock()
		defer mutex.Unlock()
		elements = append(elements, element)
		return nil
	})
	return elements, err
}

func (r reader) findSymptoms(
	timeline *changepoint.Timeline, task servicesTask, rollups *summary.Summary,
) *detect.Findings {
	getMetricTraffic := sync.OnceValue(func() changepoint.Series {
		return metrics.FindTraffic(timeline, rollups)
	})
	progress := task.Progress[rollups.Service]
	metricContext := metrics.Context{
		HasRequests:    detect.HasRequests(timeline, rollups),
		UncoveredCells: progress.FindUncoveredCells(timeline, model.Metrics),
	}
	metricContext.HasAllRequests = metricContext.HasRequests &&
		detect.HasAllRequests(timeline, rollups, getMetricTraffic())
	input := detect.Input{
		Timeline: timeline, Summary: rollups, Progress: progress,
		MinEvidence: task.MinEvidence,
		ObservedTimes: model.TimeRange{
			Start: cmp.Or(task.ObservedFromNanos, math.MaxInt64), End: r.snapshot.Epoch.SealedAt,
		},
		MetricSymptoms: append(metrics.FindSymptomsInContext(timeline, rollups.Service, rollups.HealthMetrics,
			metricContext),
			metrics.FindNamedSymptoms(timeline, rollups.Service, rollups.Metrics, task.Change)...),
		GetMetricTraffic: getMetricTraffic,
	}
	findings := detect.FindSymptoms(input)
	limitState := metrics.FindLimitState(timeline, rollups.HealthMetrics)
	findings.HasMixedLimits, findings.HasSuspectLimits = limitState >= metrics.LimitsDiffer, limitState == metrics.LimitsSuspect
	findings.HasNewSeries = len(metrics.ListNewSeries(timeline, rollups.HealthMetrics)) > 0
	if findings.HasNewSeries || findings.HasSuspectLimits {
		findings.Score = max(findings.Score, detect.MinSuspectScore)
	}
	for _, name := range metrics.ListPeers(rollups.HealthMetrics) {
		if !slices.ContainsFunc(findings.Peers, func(peer summary.Peer) bool { return peer.Name == name }) {
			findings.Peers = append(findings.Peers, summary.Peer{Name: name, Kind: semconv.PeerAddress})
		}
	}
	return findings
}

func (r reader) examineHealth(ctx context.Context, task servicesTask) ([]*detect.Findings, error) {
	timeline, tables := task.Layout.buildTimeline(), summary.Health
	if task.HasOperations {
		tables |= summary.Operations
	}
	return mapRollups(ctx, r, task, tables, func(rollups *summary.Summary) *detect.Findings {
		return r.findSymptoms(timeline, task, rollups)
	})
}

func (r reader) examineDetails(ctx context.Context, task servicesTask) ([]findingsEntry, error) {
	const maxConcurrentScanCount = 4
	servicesByTables := map[summary.Tables][]string{}
	for _, service := range task.Services {
		tables := detailTables &^ task.Omitted[service]
		servicesByTables[tables] = append(servicesByTables[tables], service)
	}
	var services []*detect.Findings
	timeline := task.Layout.buildTimeline()
	for tables, names := range servicesByTables {
		task.Services = names
		examined, err := mapRollups(ctx, r, task, tables, func(rollups *summary.Summary) *detect.Findings {
			return r.findDetails(timeline, task, rollups)
		})
		if services = append(services, examined...); err != nil {
			return nil, err
		}
	}
	var scannedIndexes []int
	for index, findings := range services {
		if unfold.IsNeeded(findings) {
			scannedIndexes = append(scannedIndexes, index)
		}
	}
	err := admission.ForEach(ctx, len(scannedIndexes), maxConcurrentScanCount, func(ctx context.Context, index int) (err error) {
		findings := &services[scannedIndexes[index]]
		*findings, err = r.examineWithRows(ctx, timeline, task, *findings)
		return err
	})
	if err != nil {
		return nil, err
	}
	entries := make([]findingsEntry, len(services))
	for index, findings := range services {
		findings.Folded = nil
		entries[index] = findingsEntry{service: findings.Service, findings: findings.Encode()}
	}
	return entries, nil
}

func (r reader) findDetails(timeline *changepoint.Timeline, task servicesTask, rollups *summary.Summary) *detect.Findings {
	findings := r.findSymptoms(timeline, task, rollups)
	findings.HasDetails, findings.HasDeclineLogs = true, detect.HasDeclineLogs(timeline, rollups)
	if degradation := findings.FindWorstDegradation(); degradation != nil {
		findings.Mechanisms = metrics.FindMechanisms(timeline, rollups.Service, rollups.HealthMetrics, degradation)
		findings.RequestCounter = metrics.FindRequestCounter(timeline, rollups.Service, rollups.HealthMetrics)
	}
	return findings
}

// examineWithRows repeats findDetails for the service of first, with the series that only its rows have.
func (r reader) examineWithRows(
	ctx context.Context, timeline *changepoint.Timeline, task servicesTask, first *detect.Findings,
) (*detect.Findings, error) {
	rows := unfold.Reader{Queries: r.Queries, Rollups: r.Rollups, Snapshot: r.snapshot, QueryOwner: r.queryOwner}
	rollups, err := rows.ReadMembers(ctx, task.buildRequest(detailTables&^task.Omitted[first.Service]), timeline, first)
	if err != nil {
		return nil, err
	}
	rollups = task.Layout.HiddenSignals.hideRecords(rollups)
	firstPoints, err := rows.AddFirstPoints(ctx, timeline, rollups)
	if err != nil {
		return nil, err
	}
	owners, err := rows.PairLimits(ctx, timeline, rollups, first)
	if err != nil {
		return nil, err
	}
	findings := r.findDetails(timeline, task, rollups)
	for index := range findings.Mechanisms {
		owners.SetFullestInstance(&findings.Mechanisms[index])
	}
	for index, symptom := range findings.Symptoms {
		owners.SetFullestInstance(&findings.Symptoms[index])
		if symptom.Signal == model.Metrics && (symptom.Kind == detect.Failures || symptom.Kind == detect.Rejections) {
			findings.Symptoms[index].FirstPoints = firstPoints
		}
	}
	return findings, nil
}
