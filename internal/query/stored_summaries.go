package query

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/summary"
)

// A shard has about one host of each service, so the summaries of unmerged flushes are far larger than their sum. A
// summary is additive, so a minute's summary under a new epoch is an earlier one plus the flushes in between. Each flush
// then reaches a home node once, and a rewrite costs nothing.

const (
	maxMinuteVersions = 4
	// versionLifetime is how long a superseded version serves the requests with a slightly older epoch.
	versionLifetime = 10 * time.Second
)

type minuteVersionsKey struct {
	tenant  string
	service string
	start   int64
}

// minuteVersion is the summary of the stored rows of a service in one minute, under one epoch.
type minuteVersion struct {
	summary   *summary.Summary
	sizeBytes int64 // Of summary.
	parts     unitsHash
	boundary  *catalog.FlushBoundary
	addedAt   time.Time
}

func (k *serviceMinute) getVersionsKey() minuteVersionsKey {
	return minuteVersionsKey{k.tenant, k.service, k.start}
}

// planStoredUnits returns the parts that hold the selected rows before the flush boundary.
func (c *coordinator) planStoredUnits(ctx context.Context, selector catalog.Selector) ([]unit, error) {
	units, layout, err := c.planLayout(ctx, selector)
	if layout.Epoch > c.epoch.Number {
		return nil, model.Errorf(model.CodeGone, "epoch=%d no longer reads its own layout", c.epoch.Number)
	}
	state := c.engine.options.Catalog.State()
	return slices.DeleteFunc(units, func(u unit) bool {
		entry := u.findEntry(state)
		return !u.isWholePart() || (entry != nil && entry.Kind == catalog.Flushed && entry.BeginEpoch > c.epoch.Number)
	}), err
}

// findVersion returns the version that has the rows of key, if there is one.
func (e *Engine) findVersion(key *serviceMinute) (version minuteVersion, found bool) {
	versions, _ := e.minuteVersions.Get(key.getVersionsKey())
	for index := range versions {
		if versions[index].parts == key.stored {
			return versions[index], true
		}
	}
	return minuteVersion{}, false
}

// addVersion stores added as the first version of key. A concurrent call can drop it, which only costs a fetch.
func (e *Engine) addVersion(key *serviceMinute, added minuteVersion) {
	const versionBytes = 80
	previous, _ := e.minuteVersions.Get(key.getVersionsKey())
	versions, sizeBytes := []minuteVersion{added}, versionBytes+added.sizeBytes
	for index, version := range previous {
		// The newest epoch's version stays, so that a request with an old snapshot does not displace it.
		isNewest := version.boundary.Epoch > added.boundary.Epoch &&
			!slices.ContainsFunc(previous, func(other minuteVersion) bool { return other.boundary.Epoch > version.boundary.Epoch })
		// The previous first version was current until now.
		isRecent := index == 0 || added.addedAt.Sub(previous[index-1].addedAt) < versionLifetime
		if !isNewest && (!isRecent || len(versions) >= maxMinuteVersions) {
			continue
		}
		if sizeBytes += versionBytes; !slices.ContainsFunc(versions, func(other minuteVersion) bool { return other.summary == version.summary }) {
			sizeBytes += version.sizeBytes
		}
		versions = append(versions, version)
	}
	e.minuteVersions.Put(key.getVersionsKey(), versions, sizeBytes)
}

// readStoredSummaries returns the summary of the stored rows of each key.
func (c *coordinator) readStoredSummaries(ctx context.Context, keys []serviceMinute) ([]*summary.Summary, error) {
	summaries := make([]*summary.Summary, len(keys))
	var missing []serviceMinute
	var missingIndexes []int
	for index, key := range keys {
		if version, found := c.engine.findVersion(&key); found {
			summaries[index] = version.summary
		} else {
			key.tail = unitsHash{}
			missing, missingIndexes = append(missing, key), append(missingIndexes, index)
		}
	}
	if len(missing) == 0 {
		return summaries, nil
	}
	fetched, err := c.engine.storedFetches.GetOrComputeBatch(ctx, missing, func(ctx context.Context, indexes []int) ([]cache.Sized[*summary.Summary], error) {
		return c.updateVersions(ctx, pickElements(missing, indexes))
	})
	for position, stored := range fetched {
		summaries[missingIndexes[position]] = stored
	}
	return summaries, err
}

// versionUpdate is the keys whose summaries are those of one earlier boundary plus the same flushes.
type versionUpdate struct {
	flushes []*catalog.Part
	indexes []int // Into the keys.
}

// updateVersions computes and caches the summary of each key, from an earlier version where that is possible.
func (c *coordinator) updateVersions(ctx context.Context, keys []serviceMinute) ([]cache.Sized[*summary.Summary], error) {
	boundary, err := c.engine.options.Catalog.GetFlushBoundary(c.epoch)
	if err != nil {
		return nil, err
	}
	results, bases := make([]cache.Sized[*summary.Summary], len(keys)), make([]minuteVersion, len(keys))
	setResult := func(index int, stored *summary.Summary) {
		added := minuteVersion{stored, bases[index].sizeBytes, keys[index].stored, boundary, time.Now()}
		if results[index].Value = stored; stored != bases[index].summary {
			added.sizeBytes = stored.SizeBytes()
		}
		c.engine.addVersion(&keys[index], added)
	}
	// The update of epoch 0 reads all stored parts.
	updates, planner := map[model.EpochNumber]*versionUpdate{}, flushPlanner{coordinator: c, boundary: boundary, plans: map[flushPlanKey]flushPlan{}}
	for index := range keys {
		// Another fetch can have ended since the caller's lookup.
		if version, found := c.engine.findVersion(&keys[index]); found {
			results[index].Value = version.summary
			continue
		}
		var baseEpoch model.EpochNumber
		base, plan := planner.findBase(&keys[index])
		if bases[index] = base; plan.isComplete {
			baseEpoch = base.boundary.Epoch
		}
		if plan.isComplete && len(plan.flushes) == 0 {
			setResult(index, base.summary)
			continue
		}
		if updates[baseEpoch] == nil {
			updates[baseEpoch] = &versionUpdate{}
		}
		update := updates[baseEpoch]
		update.indexes = append(update.indexes, index)
		for _, flush := range plan.flushes {
			if !slices.Contains(update.flushes, flush) {
				update.flushes = append(update.flushes, flush)
			}
		}
	}
	pending := slices.Collect(maps.Values(updates))
	return results, admission.ForEach(ctx, len(pending), maxOpenUnits, func(ctx context.Context, position int) error {
		update := pending[position]
		updatedKeys, baseSummaries := pickElements(keys, update.indexes), make([]*summary.Summary, len(update.indexes))
		for offset, index := range update.indexes {
			baseSummaries[offset] = bases[index].summary
		}
		units, err := c.planUpdate(ctx, update, updatedKeys)
		if err != nil {
			return err
		}
		summaries, err := c.fetchSummaries(ctx, task{Units: units}, updatedKeys, baseSummaries)
		for offset := 0; err == nil && offset < len(summaries); offset++ {
			setResult(update.indexes[offset], summaries[offset])
		}
		return err
	})
}

func (c *coordinator) planUpdate(ctx context.Context, update *versionUpdate, keys []serviceMinute) (units []unit, err error) {
	if len(update.flushes) == 0 {
		selector := catalog.Selector{Tenant: c.tenant, Times: getTotalTimes(keys)}
		for index := range keys {
			selector.Services = append(selector.Services, keys[index].service)
		}
		slices.Sort(selector.Services)
		selector.Services = slices.Compact(selector.Services)
		return c.planStoredUnits(ctx, selector)
	}
	// The catalog replaces the entry of a part that moves, so two entries can be of the same part.
	for _, flush := range update.flushes {
		if !slices.ContainsFunc(units, func(u unit) bool { return u.Part == flush.ID }) {
			units = append(units, unit{Part: flush.ID, Times: flush.Times})
		}
	}
	return units, nil
}

// flushPlanner finds the flushes that separate cached versions from the coordinator's epoch.
type flushPlanner struct {
	*coordinator
	boundary *catalog.FlushBoundary
	plans    map[flushPlanKey]flushPlan
}

type flushPlanKey struct {
	baseEpoch model.EpochNumber
	start     int64
}

// flushPlan is the flushes that can have added rows to a minute.
type flushPlan struct {
	flushes    []*catalog.Part
	isComplete bool // Nothing else has changed the rows, and the epoch keeps the flushes readable.
}

// findBase returns the newest version of key before the epoch, and its plan. Both are zero unless the plan is complete.
func (p *flushPlanner) findBase(key *serviceMinute) (base minuteVersion, plan flushPlan) {
	versions, _ := p.engine.minuteVersions.Get(key.getVersionsKey())
	for _, version := range versions {
		if version.boundary.Epoch <= p.epoch.Number && (base.boundary == nil || version.boundary.Epoch > base.boundary.Epoch) {
			base = version
		}
	}
	if base.boundary == nil {
		return minuteVersion{}, flushPlan{}
	}
	plan, found := p.plans[flushPlanKey{base.boundary.Epoch, key.start}]
	if !found {
		selector := catalog.Selector{Tenant: p.tenant, Times: key.getTimes()}
		plan.flushes, plan.isComplete = p.engine.options.Catalog.State().ListAddedFlushes(base.boundary, p.boundary, p.tenant, key.start)
		plan.flushes = slices.DeleteFunc(plan.flushes, func(flush *catalog.Part) bool { return !selector.Matches(flush) })
		if slices.ContainsFunc(plan.flushes, func(flush *catalog.Part) bool { return !flush.IsLive() && flush.EndEpoch <= p.epoch.Number }) {
			plan = flushPlan{}
		}
		p.plans[flushPlanKey{base.boundary.Epoch, key.start}] = plan
	}
	if !plan.isComplete {
		return minuteVersion{}, flushPlan{}
	}
	return base, plan
}
