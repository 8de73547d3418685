package query

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part/pack"
	"github.com/epochstore/epochstore/internal/summary"
	"github.com/epochstore/epochstore/internal/wire"
)

// The summary of a service in one minute has two parts, divided by the epoch's catalog.FlushBoundary. That of the stored
// rows is kept up to date by adding flushes (stored_summaries.go). That of the tail, the rest of each log up to the
// cut, is fetched for each epoch.

// maxSummaryMinutes is the longest window of ReadSummaries: 32 days.
const maxSummaryMinutes = 32 * 24 * 60

// minuteKey identifies the rows of one minute under an epoch.
type minuteKey struct {
	tenant string
	epoch  model.EpochNumber
	start  int64
}

// minutePlan identifies the rows of one minute, for all services and signals. Epochs share it until they differ there.
type minutePlan struct {
	start  int64
	stored unitsHash
	tail   unitsHash // Zero if no log range can have a row of the minute.
}

// serviceMinute identifies the rows of a service in one minute.
type serviceMinute struct {
	tenant  string
	service string
	minutePlan
}

// mergedSummaryKey identifies the summary of the stored rows and the tail.
type mergedSummaryKey struct {
	serviceMinute
	hasMetrics bool
}

// serviceTimes selects the summary rows of a service in whole minutes.
type serviceTimes struct {
	Service string          `cbor:"1,keyasint"`
	Times   model.TimeRange `cbor:"2,keyasint"`
}

func (p *minutePlan) getTimes() model.TimeRange {
	return model.TimeRange{Start: p.start, End: p.start + summary.MinuteNanos}
}

// alignToMinutes returns the minutes that overlap times.
func alignToMinutes(times model.TimeRange) model.TimeRange {
	if times.IsEmpty() {
		return model.TimeRange{}
	}
	return model.TimeRange{
		Start: model.FloorTime(max(times.Start, math.MinInt64+summary.MinuteNanos), summary.MinuteNanos),
		End:   model.FloorTime(min(times.End-1, math.MaxInt64-summary.MinuteNanos), summary.MinuteNanos) + summary.MinuteNanos,
	}
}

// ReadSummaries returns, for each of services, one summary for each minute that overlaps times, in time order.
// The summary of a minute without records is empty, not nil. If times ends inside a minute, that one has no Metrics table.
// This node caches the summaries, so the callers for a service should run on its node of FindHomeNodes.
func (e *Engine) ReadSummaries(ctx context.Context, snapshot catalog.Snapshot, services []string, times model.TimeRange) ([][]*summary.Summary, error) {
	aligned := alignToMinutes(times)
	minuteCount := uint64(aligned.End-aligned.Start) / uint64(summary.MinuteNanos)
	if minuteCount > maxSummaryMinutes {
		return nil, model.Errorf(model.CodeInvalidArgument, "the window has minute_count=%d; the limit is %d", minuteCount, maxSummaryMinutes)
	}
	c := e.newCoordinator(ctx, snapshot, nil)
	defer c.memory.Close()
	const keyBytes = 96
	if err := c.memory.Reserve(keyBytes * int64(len(services)) * int64(minuteCount)); err != nil {
		return nil, err
	}
	byService, err := c.readCachedSummaries(ctx, services, times)
	if model.HasCode(err, model.CodeGone) {
		return c.readUncachedSummaries(ctx, services, times)
	}
	return byService, err
}

// readUncachedSummaries is ReadSummaries for an old pinned epoch, whose flush boundary no longer divides its parts.
func (c *coordinator) readUncachedSummaries(
	ctx context.Context, services []string, times model.TimeRange,
) ([][]*summary.Summary, error) {
	distinct := slices.Compact(slices.Sorted(slices.Values(services)))
	selector := catalog.Selector{Tenant: c.tenant, Times: alignToMinutes(times), Services: distinct}
	units, release, err := c.planHeldUnits(ctx, selector)
	defer release()
	if err != nil {
		return nil, err
	}
	var plans []minutePlan
	for _, minute := range splitByMinute(selector.Times) {
		plans = append(plans, minutePlan{start: minute.Start})
	}
	work := task{Units: units, MetricsEnd: selector.Times.End}
	fetched, err := c.fetchSummaries(ctx, work, c.listServiceMinutes(distinct, plans), nil)
	if err != nil {
		return nil, err
	}
	byService := make([][]*summary.Summary, len(services))
	for index, service := range services {
		position, _ := slices.BinarySearch(distinct, service)
		byService[index] = fetched[position*len(plans):][:len(plans)]
		if last := len(plans) - 1; last >= 0 && times.End < selector.Times.End {
			byService[index][last] = byService[index][last].WithoutMetrics()
		}
	}
	return byService, nil
}

func (c *coordinator) readCachedSummaries(
	ctx context.Context, services []string, times model.TimeRange,
) ([][]*summary.Summary, error) {
	aligned := alignToMinutes(times)
	plans, err := c.planMinutes(ctx, aligned)
	if err != nil {
		return nil, err
	}
	// A tail has no upper bound, so the minutes that it overlaps come last.
	storedCount := len(plans)
	for storedCount > 0 && plans[storedCount-1].tail != (unitsHash{}) {
		storedCount--
	}
	var stored, merged []*summary.Summary
	group, groupContext := errgroup.WithContext(ctx)
	if storedCount < len(plans) {
		group.Go(func() (err error) {
			defer admission.RecoverPanic(&err)
			merged, err = c.readMergedSummaries(groupContext, services, plans[storedCount:], model.FloorTime(times.End, summary.MinuteNanos))
			return err
		})
	}
	group.Go(func() (err error) {
		defer admission.RecoverPanic(&err)
		stored, err = c.readStoredSummaries(groupContext, c.listServiceMinutes(services, plans[:storedCount]))
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	byService, mergedCount := make([][]*summary.Summary, len(services)), len(plans)-storedCount
	for index := range byService {
		minutes := slices.Concat(stored[index*storedCount:][:storedCount], merged[index*mergedCount:][:mergedCount])
		if last := len(minutes) - 1; last >= 0 && times.End < aligned.End {
			minutes[last] = minutes[last].WithoutMetrics()
		}
		byService[index] = minutes
	}
	return byService, nil
}

// listServiceMinutes returns the minutes of the first service, then those of the second, and so on.
func (c *coordinator) listServiceMinutes(services []string, plans []minutePlan) []serviceMinute {
	keys := make([]serviceMinute, 0, len(services)*len(plans))
	for _, service := range services {
		for _, plan := range plans {
			keys = append(keys, serviceMinute{c.tenant, service, plan})
		}
	}
	return keys
}

// planMinutes returns the plan of each of the whole minutes of times. It plans once per epoch.
func (c *coordinator) planMinutes(ctx context.Context, times model.TimeRange) ([]minutePlan, error) {
	minutes := splitByMinute(times)
	keys := make([]minuteKey, len(minutes))
	for index, minute := range minutes {
		keys[index] = minuteKey{c.tenant, c.epoch.Number, minute.Start}
	}
	return c.engine.minutePlans.GetOrComputeBatch(ctx, keys, func(ctx context.Context, indexes []int) ([]cache.Sized[minutePlan], error) {
		missing := pickElements(minutes, indexes)
		selector := catalog.Selector{Tenant: c.tenant, Times: missing[0].Union(missing[len(missing)-1])}
		storedUnits, err := c.planStoredUnits(ctx, selector)
		if err != nil {
			return nil, err
		}
		tailUnits, err := c.planTailUnits(selector.Times)
		plans, tailHashes := make([]cache.Sized[minutePlan], len(missing)), hashUnits(tailUnits, missing)
		for index, storedHash := range hashUnits(storedUnits, missing) {
			plans[index].Value = minutePlan{missing[index].Start, storedHash, tailHashes[index]}
		}
		return plans, err
	})
}

// planTailUnits returns the log ranges after the flush boundary that can have rows in times.
func (c *coordinator) planTailUnits(times model.TimeRange) (units []unit, err error) {
	boundary, err := c.engine.options.Catalog.GetFlushBoundary(c.epoch)
	if err != nil {
		return nil, err
	}
	for shard, after := range boundary.Indexes {
		if cut, oldest := c.epoch.Cuts[shard], c.epoch.OldestUnflushed[shard]; after < cut && oldest < times.End {
			units = append(units, unit{
				Log: model.LogRange{Shard: model.ShardID(shard), After: after, Through: cut}, Times: model.TimeRange{Start: oldest, End: math.MaxInt64},
			})
		}
	}
	return units, nil
}

// readMergedSummaries returns the summaries of listServiceMinutes, with Metrics only in the minutes before metricsEndNanos.
func (c *coordinator) readMergedSummaries(ctx context.Context, services []string, plans []minutePlan, metricsEndNanos int64) ([]*summary.Summary, error) {
	listKeys := func(services []string) (keys []mergedSummaryKey) {
		for _, key := range c.listServiceMinutes(services, plans) {
			keys = append(keys, mergedSummaryKey{key, key.start < metricsEndNanos})
		}
		return keys
	}
	keys := listKeys(services)
	requestedCount := len(keys)
	// A fetch asks every shard. One for all services of this node replaces hundreds by concurrent investigations.
	if slices.ContainsFunc(keys, func(key mergedSummaryKey) bool { return !c.engine.mergedSummaries.Contains(key) }) {
		keys = append(keys, listKeys(c.engine.follower.listServices(c.tenant, plans[0].start))...)
	}
	summaries, err := c.engine.mergedSummaries.GetOrComputeBatch(ctx, keys, func(ctx context.Context, indexes []int) ([]cache.Sized[*summary.Summary], error) {
		missing := make([]serviceMinute, len(indexes))
		for position, index := range indexes {
			missing[position] = keys[index].serviceMinute
		}
		return c.mergeWithTails(ctx, missing, metricsEndNanos)
	})
	if err != nil {
		return nil, err
	}
	return summaries[:requestedCount], nil
}

func (c *coordinator) mergeWithTails(ctx context.Context, keys []serviceMinute, metricsEndNanos int64) ([]cache.Sized[*summary.Summary], error) {
	var stored, tails []*summary.Summary
	err := admission.ForEach(ctx, 2, 2, func(ctx context.Context, index int) (err error) {
		if index == 0 {
			stored, err = c.readStoredSummaries(ctx, keys)
			return err
		}
		units, err := c.planTailUnits(getTotalTimes(keys))
		if err == nil {
			tails, err = c.fetchSummaries(ctx, task{Units: units, MetricsEnd: metricsEndNanos}, keys, nil)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	results := make([]cache.Sized[*summary.Summary], len(keys))
	return results, admission.RunEach(ctx, len(keys), func(_ context.Context, index int) error {
		if keys[index].start >= metricsEndNanos {
			stored[index] = stored[index].WithoutMetrics()
		}
		merged := summary.Merge(stored[index], tails[index])
		results[index] = cache.Sized[*summary.Summary]{Value: merged, SizeBytes: merged.SizeBytes()}
		return nil
	})
}

func getTotalTimes(keys []serviceMinute) (times model.TimeRange) {
	for index := range keys {
		times = times.Union(keys[index].getTimes())
	}
	return times
}

// fetchSummaries returns the summary of each key in the units of work, with one task per node. Each is merged into its element
// of bases, unless that is nil. The minutes of a service must ascend.
func (c *coordinator) fetchSummaries(ctx context.Context, work task, keys []serviceMinute, bases []*summary.Summary) ([]*summary.Summary, error) {
	keyIndexes := map[string][]int{}
	for index, key := range keys {
		keyIndexes[key.service] = append(keyIndexes[key.service], index)
	}
	work.Kind = taskReadSummaries
	for _, service := range slices.Sorted(maps.Keys(keyIndexes)) {
		work.Services = append(work.Services, serviceTimes{Service: service, Times: getTotalTimes(pickElements(keys, keyIndexes[service]))})
	}
	responses, err := c.dispatch(ctx, work)
	if err != nil {
		return nil, err
	}
	pieces := make([][][]byte, len(work.Services))
	for _, received := range responses {
		reader := wire.NewReader(received.payload)
		for len(reader.Remaining()) > 0 {
			if index, piece := reader.ReadUvarint(), reader.ReadBytes(); index < uint64(len(pieces)) {
				pieces[index] = append(pieces[index], piece)
			} else {
				reader.Fail()
			}
		}
		if err := reader.Err(); err != nil {
			return nil, err
		}
	}
	results := make([]*summary.Summary, len(keys))
	return results, admission.RunEach(ctx, len(work.Services), func(_ context.Context, serviceIndex int) error {
		indexes := keyIndexes[work.Services[serviceIndex].Service]
		minutes := make([]int32, len(indexes))
		for position, index := range indexes {
			minutes[position] = summary.GetMinute(keys[index].start)
		}
		decoded, err := decodeMinutes(pieces[serviceIndex], minutes)
		if err != nil {
			return err
		}
		for position, index := range indexes {
			if results[index] = decoded[position]; bases != nil {
				results[index] = summary.Merge(bases[index], decoded[position])
			}
		}
		return nil
	})
}

var decompressorsPool = sync.Pool{New: func() any { return new([]pack.Compressed) }}

// decodeMinutes is summary.DecodeMinutes for pieces that pack.AppendCompressed wrote. It overwrites pieces.
func decodeMinutes(pieces [][]byte, minutes []int32) (_ []*summary.Summary, err error) {
	decompressors := decompressorsPool.Get().(*[]pack.Compressed)
	defer decompressorsPool.Put(decompressors)
	*decompressors = append(*decompressors, make([]pack.Compressed, max(len(pieces)-len(*decompressors), 0))...)
	for index, piece := range pieces {
		reader := wire.NewReader(piece)
		(*decompressors)[index].Reset(&reader)
		if pieces[index], err = (*decompressors)[index].Load(); err != nil || reader.Err() != nil {
			return nil, cmp.Or(err, reader.Err())
		}
	}
	return summary.DecodeMinutes(pieces, minutes)
}
