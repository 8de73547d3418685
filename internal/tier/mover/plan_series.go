package mover

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// A series merge rewrites the metrics of an hour, and later those of a day, as parts of few services and long series.
// journal/series-merges.md has the measurements behind these limits.
const (
	// minSeriesDepth is the number of large parts with a common service from which a window is merged.
	minSeriesDepth = 4
	// minSeriesAge is the lease of a snapshot. Reads of recent minutes keep their short parts, and few outputs need
	// commit epochs.
	minSeriesAge = 2 * time.Hour
	// A window waits until it has had no new large part for seriesSettleDelays times MergeDelay.
	seriesSettleDelays = 5
	// A job runs one task at a time for every nodesPerSeriesTask nodes. Its maxSeriesTaskRounds take about a third of
	// catalog.ReservationLifetime.
	nodesPerSeriesTask, maxSeriesTaskRounds = 4, 12
	maxSeriesJobInputs, maxSeriesJobCount   = 4096, 16
	// All series merges together process seriesRateFactor times the rate at which metrics are stored, and at least
	// minSeriesBytesPerSecond. Current data needs at most twice that rate, and older data gets the rest.
	seriesRateFactor, minSeriesBytesPerSecond = 2.2, 8 << 20
	// rawBytesPerCostByte bounds the rows of a task whose inputs compress well.
	rawBytesPerCostByte = 32
	maxSeriesBackoff    = 8
)

// seriesStage is one of the two series merges.
type seriesStage struct {
	reason   reason
	level    uint8 // Of the outputs. The inputs have lower ones, so a row passes each stage once.
	duration time.Duration
}

var (
	hourStage = seriesStage{reasonMetricHour, catalog.HourLevel, time.Hour}
	dayStage  = seriesStage{reasonMetricDay, catalog.DayLevel, 24 * time.Hour}
)

// findSeriesStage returns the stage of a job with cause, if that is a series merge.
func findSeriesStage(cause reason) (_ seriesStage, exists bool) {
	if cause == reasonMetricHour {
		return hourStage, true
	}
	return dayStage, cause == reasonMetricDay
}

func (s seriesStage) getWindow(timeNanos int64) model.TimeRange {
	start := model.FloorTime(timeNanos, int64(s.duration))
	return model.TimeRange{Start: start, End: start + int64(s.duration)}
}

// acceptsPart reports whether entry can be an input of s.
func (s seriesStage) acceptsPart(entry *catalog.Part) bool {
	return entry.Level < s.level && entry.HasOnlyMergedMetrics() &&
		entry.Times.End <= s.getWindow(entry.Times.Start).End
}

// tenantDay identifies the metrics of a tenant in the day that begins at start.
type tenantDay struct {
	tenant string
	start  int64
}

// seriesGroup is the inputs of one stage and window.
type seriesGroup struct {
	mergeGroup
	stage seriesStage
	parts []*catalog.Part
}

func (g *seriesGroup) getDay() tenantDay {
	return tenantDay{g.tenant, dayStage.getWindow(g.window.Start).Start}
}

// computeCost returns the work of a series merge of parts, in stored bytes of ordinary compression.
func computeCost(parts ...*catalog.Part) (costBytes int64) {
	for _, entry := range parts {
		var rawBytes int64
		for index := range entry.Segments {
			rawBytes += entry.Segments[index].RawBytes
		}
		costBytes += max(entry.SizeBytes, rawBytes/rawBytesPerCostByte)
	}
	return costBytes
}

// computeDepth returns the greatest number of parts whose ranges of services have a common one.
func computeDepth(parts []*catalog.Part) (depth int) {
	firstServices, lastServices := make([]string, len(parts)), make([]string, len(parts))
	for index, entry := range parts {
		firstServices[index], lastServices[index] = entry.Segments[0].FirstService, entry.Segments[0].LastService
	}
	slices.Sort(firstServices)
	slices.Sort(lastServices)
	for index, service := range firstServices {
		endedCount, _ := slices.BinarySearch(lastServices, service)
		depth = max(depth, index+1-endedCount)
	}
	return depth
}

// needsSeriesMerge disregards small parts, whose own merges cost less.
func (m *Mover) needsSeriesMerge(parts []*catalog.Part) bool {
	return len(parts) >= minSeriesDepth &&
		computeDepth(slices.DeleteFunc(slices.Clone(parts), m.isSmall)) >= minSeriesDepth
}

// isSeriesWindowDue reports whether window is old enough to be one part, and lies in one tier.
func (p agePolicy) isSeriesWindowDue(tenant string, window model.TimeRange) bool {
	return window.End <= p.NowNanos-int64(minSeriesAge) &&
		p.getWindow(p.getShortestAge(tenant), window.Start).Intersect(window) == window &&
		p.getTier(model.TimeRange{Start: window.Start, End: window.Start + 1}) == p.getTier(window)
}

// listSeriesGroups returns the groups of inputs that need a merge, newest first. A day follows those of its hours.
func (p *pass) listSeriesGroups(inputs []*catalog.Part) (groups []seriesGroup) {
	hasPendingHour := map[tenantDay]bool{}
	for _, stage := range []seriesStage{hourStage, dayStage} {
		candidates := slices.DeleteFunc(slices.Clone(inputs), func(entry *catalog.Part) bool {
			return !stage.acceptsPart(entry) ||
				!p.policy.isSeriesWindowDue(entry.Segments[0].Tenant, stage.getWindow(entry.Times.Start))
		})
		getWindow := func(entry *catalog.Part) model.TimeRange { return stage.getWindow(entry.Times.Start) }
		for key, parts := range p.groupMergeableParts(candidates, getWindow) {
			group := seriesGroup{key, stage, parts}
			if (stage == hourStage || !hasPendingHour[group.getDay()]) && p.needsSeriesMerge(parts) {
				groups = append(groups, group)
				p.backlogBytes[stage.reason] += sumSizes(parts)
				hasPendingHour[group.getDay()] = hasPendingHour[group.getDay()] || stage == hourStage
			}
		}
	}
	slices.SortFunc(groups, func(left, right seriesGroup) int { return cmp.Compare(right.window.End, left.window.End) })
	return groups
}

// computeSeriesRate returns the cost per second that all series merges may have.
func (p *pass) computeSeriesRate(inputs []*catalog.Part) int64 {
	var lastHourBytes int64
	for _, entry := range inputs {
		if entry.Times.End > p.policy.NowNanos-int64(time.Hour) {
			lastHourBytes += computeCost(entry)
		}
	}
	return max(int64(seriesRateFactor*float64(lastHourBytes)/time.Hour.Seconds()), minSeriesBytesPerSecond)
}

// canStartSeriesJob permits one large job at a time, or several small ones, which mostly wait for round trips.
func (p *pass) canStartSeriesJob() bool {
	hours, days := jobClass{reason: reasonMetricHour}, jobClass{reason: reasonMetricDay}
	return !p.seriesBudget.isExhausted() && p.runningJobs[hours]+p.runningJobs[days] < maxSeriesJobCount &&
		p.runningBytes[hours]+p.runningBytes[days] < p.options.TargetPartBytes/4
}

// planSeriesMerges needs model.Version070, because a node of release 0.6.0 would ignore mergeTask.SeriesLevel.
func (p *pass) planSeriesMerges() {
	if p.Catalog.State().GetClusterVersion() < model.Version070 {
		return
	}
	inputs := p.selectLiveParts(dayStage.acceptsPart)
	p.seriesBudget.replenish(p.startTime, p.computeSeriesRate(inputs))
	groups, manifests := p.listSeriesGroups(inputs), p.listUnexaminedManifests()
	if p.isCatchingUp() || len(p.compactions) > 0 || len(groups)+len(manifests) == 0 || p.isBucketBehind() {
		return
	}
	hasPendingGroup := false
	for _, group := range groups {
		failureCount, isBackingOff := p.getSeriesFailures(group.parts)
		if isBackingOff || manifests[group.getDay()] != nil {
			continue
		}
		if hasPendingGroup = true; !p.canStartSeriesJob() {
			break
		}
		if !slices.ContainsFunc(group.parts, p.delaysSeriesMerge) {
			p.startSeriesMerge(&group, failureCount)
		}
	}
	if !hasPendingGroup && len(manifests) > 0 && p.canStartSeriesJob() {
		days := slices.SortedFunc(maps.Keys(manifests), func(left, right tenantDay) int {
			return cmp.Compare(right.start, left.start)
		})
		for index := 0; index < len(days) && !p.startUnarchiving(manifests[days[index]]); index++ {
		}
	}
}

// isBucketBehind reports whether a merge would probably replace parts with objects by parts without.
func (p *pass) isBucketBehind() bool {
	lacksObject := func(entry *catalog.Part) bool {
		return entry.Kind == catalog.Rewritten && entry.AwaitsUpload() && p.leaseTime-entry.CreatedAt < time.Hour
	}
	return p.policy.LastTier == model.Cold && (p.isBucketMissing || slices.ContainsFunc(p.parts, lacksObject))
}

// getSeriesFailures returns the most consecutive failures of a rewrite of one of parts, and whether the last is too
// recent for another attempt. A failed job can have wasted minutes of several processors.
func (p *pass) getSeriesFailures(parts []*catalog.Part) (count int, isBackingOff bool) {
	for _, entry := range parts {
		if last, exists := p.failures[partKey{id: entry.ID}]; exists {
			count = max(count, last.count)
			isBackingOff = isBackingOff ||
				last.retryTime.Add(p.options.MergeDelay<<min(last.count, maxSeriesBackoff)).After(p.startTime)
		}
	}
	return count, isBackingOff
}

// delaysSeriesMerge reports whether the group of entry must wait. A merge without entry would leave gaps in its series.
func (p *pass) delaysSeriesMerge(entry *catalog.Part) bool {
	state := p.Catalog.State()
	isNew := entry.Level < catalog.HourLevel && !p.isSmall(entry) &&
		p.leaseTime-entry.CreatedAt < seriesSettleDelays*p.options.MergeDelay
	return isNew || !p.isAvailable(partKey{id: entry.ID}) || !p.isReadable(entry) || state.IsAwaitedByErasure(entry) ||
		state.IsInOverduePoint(entry)
}

func (p *planner) getSeriesTaskConcurrency() int {
	return max((len(p.listWorkers(0))+nodesPerSeriesTask-1)/nodesPerSeriesTask, 1)
}

// startSeriesMerge halves the job for each failure after the first, in case it has exceeded its reservations.
func (p *pass) startSeriesMerge(group *seriesGroup, failureCount int) {
	const maxHalvingCount, spaceDivisor = 3, 8
	maxCostBytes := int64(p.getSeriesTaskConcurrency()) * maxSeriesTaskRounds * p.getTaskBytes()
	if p.getMergeableBytes()/spaceDivisor < min(sumSizes(group.parts), maxCostBytes) {
		return
	}
	inputs := group.selectInputs(maxCostBytes >> min(max(failureCount-1, 0), maxHalvingCount))
	p.seriesBudget.consume(computeCost(inputs...))
	owner, policy, class := p.planner, p.policy, jobClass{reason: group.stage.reason}
	pauseDeadline := p.startTime.Add(catalog.ReservationLifetime)
	p.startJob(&job{jobClass: class, inputs: inputs}, func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() { // Paused tasks would keep the memory that the merges of flushes need.
			for admission.Sleep(ctx, owner.options.PollInterval) == nil && !owner.isCatchingUp() {
			}
			cancel()
		}()
		return owner.rewriteParts(ctx, class, inputs, policy, pauseDeadline)
	})
}

// selectInputs returns the parts of the next job. The ranges of services differ from part to part, so a job of some
// services leaves a few of them with alternating times in two outputs. Queries tolerate that for the long series of a
// day's inputs. An hour, or a day whose job would have too few services, is halved by time instead.
func (g *seriesGroup) selectInputs(maxCostBytes int64) []*catalog.Part {
	parts := slices.SortedFunc(slices.Values(g.parts), func(left, right *catalog.Part) int {
		return cmp.Or(cmp.Compare(left.Segments[0].FirstService, right.Segments[0].FirstService),
			cmp.Compare(left.ID, right.ID))
	})
	for times := g.window; ; {
		costBytes := computeCost(parts...)
		jobCount := max((costBytes+maxCostBytes-1)/maxCostBytes,
			int64(len(parts)+maxSeriesJobInputs-1)/maxSeriesJobInputs)
		if jobCount == 1 {
			return parts
		}
		count := 0
		for share := int64(0); share < costBytes/jobCount && count < min(len(parts), maxSeriesJobInputs); count++ {
			share += computeCost(parts[count])
		}
		if g.stage == dayStage && count >= 2*computeDepth(parts) || times.End-times.Start < int64(time.Minute) {
			return parts[:count]
		}
		middle := times.Start + (times.End-times.Start)/2
		earlierParts := slices.DeleteFunc(slices.Clone(parts), func(entry *catalog.Part) bool {
			return entry.Times.End > middle
		})
		if len(earlierParts) > 0 {
			parts, times.End = earlierParts, middle
		} else {
			times.Start = middle
		}
	}
}
