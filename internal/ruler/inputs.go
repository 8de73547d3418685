package ruler

import (
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/logql"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/promquery"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
)

const minPollInterval, maxPollInterval = 100 * time.Millisecond, 10 * time.Second

// inputs is the data of one evaluation, and what it lacks.
type inputs struct {
	snapshot  catalog.Snapshot
	isCovered bool
	// coverageLead is the time by which coverage is ahead of the query time.
	coverageLead time.Duration
	// lateOrigins has ownOriginCount that coverage shows, and then those of the upstream groups.
	lateOrigins    []lateOrigin
	ownOriginCount int
}

// serviceScope is the services, for each signal, whose records some selectors can read.
type serviceScope [model.SignalCount]struct {
	isAll    bool
	services []string
}

// add takes nil services as all.
func (s *serviceScope) add(signal model.Signal, services []string) {
	s[signal].isAll, s[signal].services = s[signal].isAll || services == nil, append(s[signal].services, services...)
}

func (s *serviceScope) contains(signal model.Signal, service string) bool {
	return s[signal].isAll || slices.Contains(s[signal].services, service)
}

func (s *serviceScope) isEmpty() bool {
	return !slices.ContainsFunc(model.Signals[:], func(signal model.Signal) bool { return s[signal].isAll || len(s[signal].services) > 0 })
}

// listServices returns the sorted services of all signals, or nil for all services.
func (s *serviceScope) listServices() (services []string) {
	for _, entry := range s {
		if services = append(services, entry.services...); entry.isAll {
			return nil
		}
	}
	slices.Sort(services)
	return slices.Compact(services)
}

// listSelectedServices returns the services that the matchers of selector name, or nil if they accept any.
func listSelectedServices(selector rulefile.Selector) []string {
	if selector.Signal == model.Metrics {
		return promquery.ListJobServices(selector.GetRequiredValue(jobLabel))
	}
	if service := selector.GetRequiredValue(serviceLabel); service != "" && !slices.ContainsFunc(selector.Matchers, logql.NamesUnknownService) {
		return []string{service}
	}
	return nil
}

// inputWait decides when a group can be evaluated at one time.
type inputWait struct {
	*Service
	group    *group
	time     time.Time
	deadline time.Time // Of the wait for coverage.
	own      *progress
}

// poll returns the inputs under the newest epoch, or a positive delay before the next call.
func (w *inputWait) poll(ctx context.Context) (result inputs, delay time.Duration, err error) {
	// Only the epochs after a restore have its origins.
	if err := w.options.Control.State().CheckRestore(); err != nil {
		return result, 0, err
	}
	if result.snapshot, err = w.options.Control.ResolveSnapshot(ctx, w.group.tenant, ""); err != nil {
		return result, 0, err
	}
	shortfall := w.checkCoverage(ctx, &result)
	if remaining := w.deadline.Sub(w.getTime()); shortfall > 0 && remaining > 0 {
		return result, min(max(shortfall, minPollInterval), maxPollInterval, remaining), nil
	}
	result.isCovered, result.coverageLead, result.ownOriginCount = shortfall <= 0, -shortfall, len(result.lateOrigins)
	now := w.getTime()
	if w.group.canReadOwnResults() && !w.checkResults(&result, w.group, w.own, now) {
		return result, minPollInterval, nil
	}
	for source := range w.group.iterateUpstream {
		if !w.checkResults(&result, source, w.getProgress(source.tenant, source.key), now) {
			return result, minPollInterval, nil
		}
	}
	return result, 0, nil
}

// hasExpiredInputs reports whether retention can have removed records that a rule of g reads at queryTime.
func (g *group) hasExpiredInputs(snapshot catalog.Snapshot, queryTime time.Time) bool {
	return slices.ContainsFunc(g.Rules, func(rule *rulefile.Rule) bool { return readsExpiredTimes(rule, snapshot, queryTime) })
}

func readsExpiredTimes(rule *rulefile.Rule, snapshot catalog.Snapshot, queryTime time.Time) bool {
	return slices.ContainsFunc(rule.Selectors, func(selector rulefile.Selector) bool {
		return snapshot.HasExpired(selector.Signal, queryTime.Add(-selector.Window).UnixNano())
	})
}

// checkCoverage adds the late origins to result, and returns the time by which coverage is behind the query time.
func (w *inputWait) checkCoverage(ctx context.Context, result *inputs) (shortfall time.Duration) {
	selectors, queryTime := w.group.set.listInputs(w.group.Rules...), w.time.Add(-w.group.QueryOffset).UnixNano()
	if len(selectors) == 0 {
		return min(w.time.Sub(w.getTime()), 0) // It needs no data.
	}
	var scope serviceScope
	for _, selector := range selectors {
		scope.add(selector.Signal, listSelectedServices(selector))
	}
	services := scope.listServices()
	coverages, err := w.getCoverage(ctx, result.snapshot, services, queryTime)
	if err != nil {
		w.options.Logger.Debug("the coverage of a rule group is unknown", "tenant", w.group.tenant, "error", err)
		result.lateOrigins = []lateOrigin{newUnscopedOrigin("coverage, which is unknown")}
		return time.Second
	}
	coveredTime := min(result.snapshot.Epoch.SealedAt, w.checkLosses(result, queryTime))
	for index := range coverages {
		if entry := &coverages[index]; scope.contains(entry.Signal, entry.Service) {
			// An instance that has been unaccounted for minutes keeps its alerts, but delays no evaluation.
			if services == nil {
				coveredTime = min(coveredTime, entry.CoveredWithoutStops)
			} else {
				coveredTime = min(coveredTime, entry.CoveredByOwnOrigins)
			}
			result.lateOrigins = appendLateOrigins(result.lateOrigins, coverages, entry, queryTime)
		}
	}
	if slices.ContainsFunc(selectors, func(selector rulefile.Selector) bool { return lacksFirstMetrics(selector, coverages) }) {
		coveredTime = min(coveredTime, coverage.ComputeFirstRecordsTime(result.snapshot, model.Metrics))
	}
	return time.Duration(queryTime + 1 - coveredTime) // A query includes its own time.
}

// scrapeMetrics has the names of the series that Prometheus generates for each target.
var scrapeMetrics = map[string]bool{
	"up": true, "scrape_duration_seconds": true, "scrape_samples_scraped": true, "scrape_samples_post_metric_relabeling": true,
	"scrape_series_added": true, "scrape_timeout_seconds": true, "scrape_sample_limit": true, "scrape_body_size_bytes": true,
}

// lacksFirstMetrics reports whether selector reads the metrics of a job that runs, and has sent only other signals. coverages
// have no entry for those, unlike for its first logs. The job does not send the series of alerts, or those by which a scraper
// reports on it.
func lacksFirstMetrics(selector rulefile.Selector, coverages []coverage.Coverage) (isRunning bool) {
	if name := selector.GetRequiredValue(nameLabel); selector.Signal != model.Metrics || name == alertsMetric || name == activeTimeMetric ||
		scrapeMetrics[name] {
		return false
	}
	services := listSelectedServices(selector)
	for index := range coverages {
		if entry := &coverages[index]; entry.Service != block.UnknownService && slices.Contains(services, entry.Service) {
			if entry.Signal == model.Metrics {
				return false
			}
			isRunning = isRunning || entry.TimelyCount+entry.LaggingCount > 0
		}
	}
	return isRunning
}

// checkLosses adds the recent restores and recoveries to result, and returns the time up to which they permit coverage.
func (w *inputWait) checkLosses(result *inputs, queryTime int64) (coveredTime int64) {
	state, coveredTime := w.options.Control.State(), int64(math.MaxInt64)
	for _, loss := range state.ListLosses(result.snapshot.Epoch, w.group.tenant) {
		if queryTime < loss.End {
			coveredTime = min(coveredTime, loss.Start)
		}
		origin := lateOrigin{name: "the records that a restore or recovery has lost", stop: model.TimeRange{End: loss.End}, loss: loss}
		if loss.Start != state.GetRestoredThrough() { // Unlike a backup, a recovered shard can lack its origins too.
			origin.loss.End = math.MaxInt64
		}
		if queryTime-int64(coverage.StopHorizon) < loss.End {
			result.lateOrigins = append(result.lateOrigins, origin)
		}
	}
	return coveredTime
}

type coverageKey struct {
	tenant, services string
	epoch            model.EpochNumber
	startTime        int64
}

// getCoverage returns the coverage from shortly before timeNanos until the seal. Groups share the result.
func (s *Service) getCoverage(
	ctx context.Context, snapshot catalog.Snapshot, services []string, timeNanos int64,
) ([]coverage.Coverage, error) {
	const timeout, entryBytes = 5 * time.Second, 1 << 10
	sealTime := snapshot.Epoch.SealedAt
	window := model.TimeRange{Start: model.FloorTime(min(timeNanos, sealTime)-int64(time.Minute), int64(time.Minute)), End: sealTime}
	key := coverageKey{snapshot.Tenant, strings.Join(services, "\x00"), snapshot.Epoch.Number, window.Start}
	return s.coverages.GetOrCompute(ctx, key, func(ctx context.Context) ([]coverage.Coverage, int64, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		ctx, request := admission.Start(ctx, evaluationClass, snapshot.Tenant)
		defer request.Finish()
		coverages, err := s.options.Coverage.GetWindowCoverage(ctx, snapshot, services, window)
		return coverages, int64(len(key.services) + (len(coverages)+1)*entryBytes), err
	})
}
