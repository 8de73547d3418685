package investigate

import (
	"context"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/summary"
)

const (
	defaultOverviewSteps = 120
	maxOverviewSteps     = 1500
	// overviewBatchSize bounds the services whose summaries are in use at once.
	overviewBatchSize = 32
)

// Overview is the requests and logs of services over time.
type Overview struct {
	Snapshot    string            `json:"snapshot"`
	Start       model.Time        `json:"start"` // Of the first step.
	StepSeconds int64             `json:"step_seconds"`
	Services    []ServiceOverview `json:"services"`
}

// ServiceOverview has one element for each step in each list.
type ServiceOverview struct {
	Service           string    `json:"service"`
	Requests          []int64   `json:"requests"`
	Errors            []int64   `json:"errors"`
	MeanLatencyMillis []float64 `json:"mean_latency_ms"` // 0 for a step without requests.
	Logs              []int64   `json:"logs"`
	ErrorLogs         []int64   `json:"error_logs"`
}

// GetOverview returns the whole steps that overlap times, for the given services or else for all that have records.
// stepNanos is rounded up to a multiple of 10 s, and zero selects about 120 steps.
func (e *Engine) GetOverview(ctx context.Context, snapshot catalog.Snapshot, services []string, times model.TimeRange, stepNanos int64) (*Overview, error) {
	window := toWindow(times)
	if err := window.validate("range"); err != nil {
		return nil, err
	}
	if stepNanos == 0 {
		stepNanos = getLength(times) / defaultOverviewSteps
	}
	if getLength(times) > maxWindowNanos || stepNanos < 0 || stepNanos > maxWindowNanos {
		return nil, model.Errorf(model.CodeInvalidArgument, "start=%s and end=%s must be at most 24h apart, and step_ns=%d must be in [0, 24h]", window.Start, window.End, stepNanos)
	}
	stepNanos = ceilTime(max(stepNanos, getLength(times)/maxOverviewSteps, 1), summary.BucketNanos)
	times = model.TimeRange{Start: model.FloorTime(times.Start, stepNanos), End: ceilTime(times.End, stepNanos)}
	var err error
	if len(services) == 0 {
		if services, err = e.queries.ListServices(ctx, snapshot, times); err != nil {
			return nil, err
		}
	}
	overview := &Overview{Snapshot: snapshot.ID, Start: model.Time(times.Start), StepSeconds: stepNanos / second}
	task := servicesTask{Services: services, Windows: windows{Current: times}, StepNanos: stepNanos}
	overview.Services, err = runOnHomeNodes(ctx, reader{e, snapshot}, overviewStep, task)
	return overview, err
}

func (r reader) computeOverviews(ctx context.Context, task servicesTask) (overviews []ServiceOverview, err error) {
	t := timeline{ranges: task.Windows.list(), stepNanos: task.StepNanos, cellCount: int(getLength(task.Windows.Current) / task.StepNanos)}
	for first := 0; first < len(task.Services); first += overviewBatchSize {
		services := task.Services[first:min(first+overviewBatchSize, len(task.Services))]
		summaries, err := r.queries.ReadSummaries(ctx, r.snapshot, services, task.Windows.Current)
		if err != nil {
			return nil, err
		}
		for index, name := range services {
			t.workspace = acquireWorkspace()
			overviews = append(overviews, computeOverview(&t, name, [2][]*summary.Summary{current: summaries[index]}))
			t.workspace.release()
		}
	}
	return overviews, nil
}

func computeOverview(t *timeline, name string, minutes [2][]*summary.Summary) ServiceOverview {
	overview := ServiceOverview{
		Service: name, Requests: make([]int64, t.cellCount), Errors: make([]int64, t.cellCount),
		MeanLatencyMillis: make([]float64, t.cellCount), Logs: make([]int64, t.cellCount), ErrorLogs: make([]int64, t.cellCount),
	}
	for _, instance := range collectInstances(t, minutes) {
		for index, bucket := range instance.cells {
			overview.Requests[index] += int64(bucket.RequestCount)
			overview.Errors[index] += int64(bucket.RequestErrorCount)
			overview.Logs[index] += int64(bucket.LogCount)
			overview.ErrorLogs[index] += int64(bucket.ErrorLogCount)
		}
	}
	for _, operation := range collectOperations(t, minutes, false) {
		for index := 0; operation.Role == summary.RoleEntry && index < t.cellCount; index++ {
			overview.MeanLatencyMillis[index] += float64(operation.cells[index].DurationMicros)
		}
	}
	for index, totalMicros := range overview.MeanLatencyMillis {
		overview.MeanLatencyMillis[index] = roundFigure(totalMicros / 1000 / float64(max(overview.Requests[index], 1)))
	}
	return overview
}
