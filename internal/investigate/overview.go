package investigate

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

const (
	defaultOverviewSteps = 120
	maxOverviewSteps     = 1500
	// maxNewServiceNanos is the age up to which the healthy start of a service can be shorter than two cells.
	maxNewServiceNanos = 3 * hour
)

// OverviewRequest selects a page of an Overview.
type OverviewRequest struct {
	Services []string // Empty selects all that have records.
	Search   string   // Selects the services whose name contains it, in any case.
	Times    model.TimeRange
	// StepNanos is rounded up to a multiple of 10 s. Zero selects about 120 steps.
	StepNanos int64
	// Offset is the number of services before the page. A Limit of zero selects all the others.
	Offset, Limit int
}

// Overview is the requests and logs of services over time, the most degraded service first and then by name.
type Overview struct {
	Snapshot    string            `json:"snapshot"`
	SealedAt    model.Time        `json:"sealed_at"` // Of the snapshot. Later steps have no data yet.
	Start       model.Time        `json:"start"`     // Of the first step.
	StepSeconds int64             `json:"step_seconds"`
	Services    []ServiceOverview `json:"services"`
	// ServiceCount and UnhealthyCount include the services on other pages.
	ServiceCount   int `json:"service_count"`
	UnhealthyCount int `json:"unhealthy_count"`
	// Expired, if set, names the signals that have expired in the range. Their steps are too low, and can hide symptoms.
	Expired string `json:"expired,omitempty"`
}

// ServiceOverview has one element for each step in each list of numbers.
type ServiceOverview struct {
	Service string `json:"service"`
	// Severity, in [0, 1), is that of the worst of Symptoms, which are going on at the end of the range.
	Severity          float64           `json:"severity"`
	Symptoms          []OverviewSymptom `json:"symptoms"`
	Requests          []int64           `json:"requests"`
	Errors            []int64           `json:"errors"`
	MeanLatencyMillis []float64         `json:"mean_latency_ms"` // 0 for a step without requests.
	Logs              []int64           `json:"logs"`
	ErrorLogs         []int64           `json:"error_logs"`
	// LateSince, if set, is the time from which the steps lack records that running senders have not delivered.
	LateSince model.Time `json:"late_since,omitzero"`
}

// OverviewSymptom is one kind of degradation in the totals of a service.
type OverviewSymptom struct {
	Kind  detect.Kind `json:"kind"`
	Onset model.Time  `json:"onset"`
}

// GetOverview returns the whole steps that overlap request.Times. It reads only health rollups.
func (e *Engine) GetOverview(
	ctx context.Context, snapshot catalog.Snapshot, request OverviewRequest,
) (*Overview, error) {
	grid, err := request.selectGrid()
	if err != nil {
		return nil, err
	}
	r := reader{e, snapshot}
	services, err := r.rankServices(ctx, slices.Compact(slices.Sorted(slices.Values(request.Services))), request.Times)
	if err != nil {
		return nil, err
	}
	services = slices.DeleteFunc(services, func(service ServiceOverview) bool {
		return !strings.Contains(strings.ToLower(service.Service), strings.ToLower(request.Search))
	})
	overview := &Overview{
		Snapshot: snapshot.ID, Start: model.Time(grid.StartNanos), StepSeconds: grid.StepNanos / second,
		Services: services[min(request.Offset, len(services)):], ServiceCount: len(services),
		SealedAt: model.Time(snapshot.Epoch.SealedAt),
	}
	overview.Expired = r.describeExpiry(grid.StartNanos)
	for _, service := range services {
		overview.UnhealthyCount += min(len(service.Symptoms), 1)
	}
	if request.Limit > 0 {
		overview.Services = overview.Services[:min(request.Limit, len(overview.Services))]
	}
	if len(overview.Services) == 0 {
		return overview, nil
	}
	task, entries := servicesTask{Layout: cellLayout{Grids: summary.Grids{grid}}}, map[string]*ServiceOverview{}
	for index, service := range overview.Services {
		task.Services, entries[service.Service] = append(task.Services, service.Service), &overview.Services[index]
	}
	series, err := overviewStep.runOnOwners(ctx, r, task)
	for _, computedOverview := range series {
		entry := entries[computedOverview.Service]
		computedOverview.Severity, computedOverview.Symptoms = entry.Severity, entry.Symptoms
		*entry = computedOverview
	}
	if err != nil {
		return nil, err
	}
	end := min(request.Times.End, snapshot.Epoch.SealedAt)
	window := model.TimeRange{Start: end - defaultCurrentNanos, End: end}
	coverages, err := r.GetCoverage(ctx, snapshot, slices.Sorted(maps.Keys(entries)), window)
	if err == nil {
		_, err = r.boundStops(ctx, coverages, window)
	}
	for _, entry := range coverages {
		if service := entries[entry.Service]; service != nil && report.IsLate(&entry, end) {
			service.LateSince = min(cmp.Or(service.LateSince, math.MaxInt64), model.Time(entry.DeliveredWithoutStops))
		}
	}
	return overview, err
}

// ListServiceNames returns the sorted names of the services that have records in times.
func (e *Engine) ListServiceNames(
	ctx context.Context, snapshot catalog.Snapshot, times model.TimeRange,
) ([]string, error) {
	if _, err := (OverviewRequest{Times: times}).selectGrid(); err != nil {
		return nil, err
	}
	return e.Rollups.ListServices(ctx, snapshot, times)
}

func (r OverviewRequest) selectGrid() (summary.Grid, error) {
	window, length := report.NewWindow(r.Times), r.Times.End-r.Times.Start
	if err := validateWindow("range", window); err != nil {
		return summary.Grid{}, err
	}
	if length > maxWindowNanos || r.StepNanos < 0 || r.StepNanos > day {
		return summary.Grid{}, model.Errorf(model.CodeInvalidArgument,
			"start=%s and end=%s must be at most 7 days apart, and step_ns=%d must be in [0, 24h]",
			model.Time(r.Times.Start), model.Time(r.Times.End), r.StepNanos)
	}
	if r.Offset < 0 || r.Limit < 0 {
		return summary.Grid{}, model.Errorf(model.CodeInvalidArgument, "offset=%d and limit=%d must not be negative",
			r.Offset, r.Limit)
	}
	step, unit := max(cmp.Or(r.StepNanos, length/defaultOverviewSteps), length/maxOverviewSteps, 1), summary.BucketNanos
	for _, storedStep := range cellSteps {
		if r.StepNanos == 0 && storedStep <= step {
			unit = storedStep
		}
	}
	return summary.NewGrid(r.Times, model.FloorTime(step+unit-1, unit)), nil
}

// rankServices returns the sorted names, or all services with symptoms or with records in times, without series.
func (r reader) rankServices(ctx context.Context, names []string, times model.TimeRange) ([]ServiceOverview, error) {
	end := model.FloorTime(min(times.End, r.snapshot.Epoch.SealedAt-exportDelayNanos), summary.BucketNanos)
	windows := windowPair{current: model.TimeRange{Start: end - defaultCurrentNanos, End: end}}
	var layout cellLayout
	var health []*detect.Findings
	listedServices := names
	err := admission.CallAll(ctx, func(ctx context.Context) (err error) {
		if times.Start < r.snapshot.Epoch.SealedAt { // Otherwise windows is before times.
			health, layout, err = r.readOngoingHealth(ctx, names, windows)
		}
		return err
	}, func(ctx context.Context) (err error) {
		if len(names) == 0 {
			listedServices, err = r.Rollups.ListServices(ctx, r.snapshot, times)
		}
		return err
	})
	symptoms, services := map[string][]detect.Symptom{}, make([]ServiceOverview, 0, len(listedServices))
	for _, name := range listedServices {
		symptoms[name] = nil
	}
	slices.SortFunc(health, func(left, right *detect.Findings) int { return cmp.Compare(left.Service, right.Service) })
	detect.SelectSymptoms(health, max(len(listedServices), len(health)))
	for _, findings := range health {
		symptoms[findings.Service] = findings.Symptoms
	}
	if len(names) == 0 {
		delete(symptoms, semconv.ChangeService)
	}
	rankOutagesFirst(health)
	timeline := layout.buildTimeline()
	for _, name := range slices.Sorted(maps.Keys(symptoms)) {
		service := ServiceOverview{Service: name, Symptoms: []OverviewSymptom{}}
		slices.SortStableFunc(symptoms[name], func(left, right detect.Symptom) int {
			return cmp.Compare(right.Severity, left.Severity)
		})
		for _, symptom := range symptoms[name] {
			isListed := slices.ContainsFunc(service.Symptoms, func(other OverviewSymptom) bool {
				return other.Kind == symptom.Kind
			})
			// A silent service is unhealthy, whether it or only its telemetry has stopped.
			isDegraded := (!symptom.IsProvisional || symptom.IsSilence()) && !symptom.NeedsOnset
			// The total of error logs mixes bursty templates, and a shorter baseline can fall between their bursts.
			canBeUsual := symptom.Kind == detect.ErrorLogs && symptom.Evidence < detect.ClearEvidence &&
				timeline.GetDuration(symptom.BaselineCells) < timeline.GetDuration(symptom.Cells)
			if symptom.IsOngoing && isDegraded && !isListed && !canBeUsual {
				onset := model.Time(layout.Grids.GetCellTimes(symptom.Cells.First).Start)
				service.Symptoms = append(service.Symptoms, OverviewSymptom{symptom.Kind, onset})
				service.Severity = max(service.Severity, report.RoundFigure(symptom.Severity))
			}
		}
		if _, isListed := slices.BinarySearch(listedServices, name); isListed || len(service.Symptoms) > 0 {
			services = append(services, service)
		}
	}
	slices.SortStableFunc(services, func(left, right ServiceOverview) int {
		return cmp.Compare(right.Severity, left.Severity)
	})
	return services, err
}

// readOngoingHealth returns the findings of those of names, or of all services, that can have a symptom, and their
// cells. It reads them twice, because the long cells of the first read can hide or misdate an onset.
func (r reader) readOngoingHealth(
	ctx context.Context, names []string, windows windowPair,
) ([]*detect.Findings, cellLayout, error) {
	windows, found, err := r.excludeExpiredTimes(ctx, windows)
	if err != nil || found.hasNoWindow {
		return nil, cellLayout{}, err
	}
	layout := healthPrecision.layOutCells(windows)
	services, err := healthStep.runOnOwners(ctx, r, servicesTask{Services: names, Layout: layout})
	task, timeline, lookbackNanos := servicesTask{}, layout.buildTimeline(), int64(0)
	for _, service := range services {
		ageNanos := windows.current.End - service.Extent.Start
		if ageNanos <= maxNewServiceNanos || len(service.Symptoms) > 0 {
			task.Services = append(task.Services, service.Service)
		}
		if ageNanos <= maxNewServiceNanos {
			lookbackNanos = max(lookbackNanos, ageNanos)
		}
		for _, symptom := range service.Symptoms {
			lookbackNanos = max(lookbackNanos, 2*(windows.current.End-timeline.GetTimes(symptom.BaselineCells).End))
		}
	}
	if err != nil || len(task.Services) == 0 {
		return nil, layout, err
	}
	coverages, err := r.GetCoverage(ctx, r.snapshot, task.Services, windows.current)
	if err != nil {
		return nil, layout, err
	}
	task.Progress = convertCoverage(coverages, task.Services)
	task.Layout = detailPrecision.extendTo(lookbackNanos).layOutCells(windows)
	task.HasOperations = true
	services, err = healthStep.runOnOwners(ctx, r, task)
	isServiceLate := map[string]bool{}
	for _, entry := range coverages {
		isServiceLate[entry.Service] = isServiceLate[entry.Service] || report.IsLate(&entry, windows.current.End)
	}
	for _, service := range services {
		if isServiceLate[service.Service] { // Its senders run, so it is not silent.
			service.Symptoms = slices.DeleteFunc(slices.Clone(service.Symptoms), func(symptom detect.Symptom) bool {
				return symptom.IsSilence()
			})
		}
	}
	return services, task.Layout, err
}

// rankOutagesFirst raises the severity of a service that has stopped above that of the degradation that began with it. Its
// callers record their failures, but it records nothing.
func rankOutagesFirst(services []*detect.Findings) {
	const margin, maxSeverity = 0.01, 0.99
	worstByOnset := map[int]float64{}
	for _, service := range services {
		for _, symptom := range service.Symptoms {
			worstByOnset[symptom.Cells.First] = max(worstByOnset[symptom.Cells.First], symptom.Severity)
		}
	}
	for _, service := range services {
		for index, symptom := range service.Symptoms {
			if onset := symptom.Cells.First; symptom.IsSilence() || symptom.Kind == detect.Unavailable {
				worst := max(worstByOnset[onset-1], worstByOnset[onset], worstByOnset[onset+1])
				service.Symptoms[index].Severity = min(worst+margin, maxSeverity)
			}
		}
	}
}

// computeOverviews reads each signal by itself, so that the expiry of one causes no scan of the others.
func (r reader) computeOverviews(ctx context.Context, task servicesTask) ([]ServiceOverview, error) {
	spanRequest, logRequest := task.buildRequest(summary.Spans), task.buildRequest(summary.Activity)
	spanRequest.Signals, logRequest.Signals = []model.Signal{model.Traces}, []model.Signal{model.Logs}
	overviews, stepCount := make([]ServiceOverview, len(task.Services)), task.Layout.Grids.CountCells()
	byService := map[string]*ServiceOverview{}
	for index, service := range task.Services {
		overviews[index], byService[service] = ServiceOverview{
			Service: service, Requests: make([]int64, stepCount), Errors: make([]int64, stepCount),
			MeanLatencyMillis: make([]float64, stepCount), Logs: make([]int64, stepCount),
			ErrorLogs: make([]int64, stepCount),
		}, &overviews[index]
	}
	return overviews, admission.CallAll(ctx, func(ctx context.Context) error {
		return r.Rollups.Visit(ctx, r.snapshot, spanRequest, func(rollups *summary.Summary) error {
			overview := byService[rollups.Service]
			for step, requests := range rollups.Requests {
				overview.Requests[step], overview.Errors[step] = requests.Count, requests.FailureCount
				overview.MeanLatencyMillis[step] = report.RoundFigure(float64(requests.DurationMicros) / 1000 / float64(requests.Count))
			}
			return nil
		})
	}, func(ctx context.Context) error {
		return r.Rollups.Visit(ctx, r.snapshot, logRequest, func(rollups *summary.Summary) error {
			overview := byService[rollups.Service]
			for step, activity := range rollups.Activity {
				overview.Logs[step], overview.ErrorLogs[step] = activity.LogCount, activity.ErrorLogCount
			}
			return nil
		})
	})
}
