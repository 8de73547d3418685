package investigate

import (
	"context"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/detect/metrics"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// mapRollups returns the result of convert for the rollups of each service of task, in no particular order.
func mapRollups[Element any](
	ctx context.Context, r reader, task servicesTask, tables summary.Tables, convert func(*summary.Summary) Element,
) (elements []Element, err error) {
	var mutex sync.Mutex
	request := rollup.Request{
		Services: task.Services, Partitions: task.Partitions, Grids: task.Layout.Grids, Tables: tables, IsCached: true,
	}
	if task.Metric != "" {
		request.Tables, request.MetricName = tables|summary.Metrics, task.Metric
	}
	err = r.Rollups.Visit(ctx, r.snapshot, request, func(rollups *summary.Summary) error {
		element := convert(rollups)
		mutex.Lock()
		defer mutex.Unlock()
		elements = append(elements, element)
		return nil
	})
	return elements, err
}

func findSymptoms(timeline *changepoint.Timeline, task servicesTask, rollups *summary.Summary) *detect.Findings {
	findMetricSymptoms := metrics.FindSymptoms
	if detect.HasRequests(timeline, rollups) {
		findMetricSymptoms = metrics.FindSymptomsBesideSpans
	}
	input := detect.Input{
		Timeline: timeline, Summary: rollups, Progress: task.Progress[rollups.Service],
		MetricSymptoms: findMetricSymptoms(timeline, rollups.Service, rollups.HealthMetrics),
		GetMetricTraffic: func() changepoint.Series {
			return metrics.FindTraffic(timeline, rollups.Service, rollups.HealthMetrics)
		},
	}
	findings := detect.FindSymptoms(input)
	for _, name := range metrics.ListPeers(rollups.HealthMetrics) {
		if !slices.ContainsFunc(findings.Peers, func(peer summary.Peer) bool { return peer.Name == name }) {
			findings.Peers = append(findings.Peers, summary.Peer{Name: name, Kind: semconv.PeerAddress})
		}
	}
	return findings
}

func (r reader) examineHealth(ctx context.Context, task servicesTask) ([]*detect.Findings, error) {
	timeline := task.Layout.buildTimeline()
	return mapRollups(ctx, r, task, summary.Health, func(rollups *summary.Summary) *detect.Findings {
		return findSymptoms(timeline, task, rollups)
	})
}

func (r reader) examineDetails(ctx context.Context, task servicesTask) ([]*detect.Findings, error) {
	const allTables = summary.Health | summary.Operations | summary.Templates | summary.Instances
	servicesByTables := map[summary.Tables][]string{}
	for _, service := range task.Services {
		tables := allTables &^ task.Omitted[service]
		servicesByTables[tables] = append(servicesByTables[tables], service)
	}
	var services []*detect.Findings
	timeline := task.Layout.buildTimeline()
	for tables := range servicesByTables {
		task.Services = servicesByTables[tables]
		examinedFindings, err := mapRollups(ctx, r, task, tables, func(rollups *summary.Summary) *detect.Findings {
			findings := findSymptoms(timeline, task, rollups)
			findings.HasDetails = true
			localize.RemoveUntracedSymptoms(findings, task.MinDeviance)
			if harm := findings.FindWorstHarm(); harm != nil {
				findings.Mechanisms = metrics.FindMechanisms(timeline, rollups.Service, rollups.HealthMetrics, harm)
			}
			return findings
		})
		if err != nil {
			return nil, err
		}
		services = append(services, examinedFindings...)
	}
	return services, nil
}
