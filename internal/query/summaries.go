package query

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/summary"
	"github.com/epochstore/epochstore/internal/wire"
)

// maxSummaryMinutes is the longest window of ReadSummaries: 32 days.
const maxSummaryMinutes = 32 * 24 * 60

// minuteKey identifies the rows of one minute under an epoch.
type minuteKey struct {
	tenant string
	epoch  model.EpochNumber
	start  int64
}

// minuteSummaryKey identifies the summary of a service in one minute. Epochs share it until the minute's units change.
type minuteSummaryKey struct {
	tenant  string
	service string
	start   int64
	units   unitsHash
}

// serviceTimes selects the summary rows of a service in whole minutes.
type serviceTimes struct {
	_       struct{} `cbor:",toarray"`
	Service string
	Times   model.TimeRange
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
// The summary of a minute without records is empty, not nil. This node caches the summaries, so the callers for a
// service should run on its node of FindHomeNodes.
func (e *Engine) ReadSummaries(ctx context.Context, snapshot catalog.Snapshot, services []string, times model.TimeRange) ([][]*summary.Summary, error) {
	times = alignToMinutes(times)
	if minuteCount := uint64(times.End-times.Start) / uint64(summary.MinuteNanos); minuteCount > maxSummaryMinutes {
		return nil, model.Errorf(model.CodeInvalidArgument, "the window has minute_count=%d; the limit is %d", minuteCount, maxSummaryMinutes)
	}
	c := e.newCoordinator(snapshot, nil)
	defer c.memory.releaseAll()
	minutes := splitByMinute(times)
	const keyBytes = 96
	if err := c.memory.reserve(keyBytes * int64(len(services)*len(minutes))); err != nil {
		return nil, err
	}
	hashes, err := c.hashMinutes(ctx, minutes)
	if err != nil {
		return nil, err
	}
	keys := make([]minuteSummaryKey, 0, len(services)*len(minutes))
	for _, service := range services {
		for index, minute := range minutes {
			keys = append(keys, minuteSummaryKey{c.tenant, service, minute.Start, hashes[index]})
		}
	}
	summaries, err := e.minuteSummaries.GetOrComputeBatch(ctx, keys, func(ctx context.Context, indexes []int) ([]cache.Sized[*summary.Summary], error) {
		return c.fetchSummaries(ctx, pickElements(keys, indexes))
	})
	if err != nil {
		return nil, err
	}
	byService := make([][]*summary.Summary, len(services))
	for index := range byService {
		byService[index], summaries = summaries[:len(minutes):len(minutes)], summaries[len(minutes):]
	}
	return byService, nil
}

// hashMinutes returns the hash of the units of each minute, for all services and signals. It plans once per epoch.
func (c *coordinator) hashMinutes(ctx context.Context, minutes []model.TimeRange) ([]unitsHash, error) {
	keys := make([]minuteKey, len(minutes))
	for index, minute := range minutes {
		keys[index] = minuteKey{c.tenant, c.epoch.Number, minute.Start}
	}
	return c.engine.minuteHashes.GetOrComputeBatch(ctx, keys, func(ctx context.Context, indexes []int) ([]cache.Sized[unitsHash], error) {
		missing := pickElements(minutes, indexes)
		units, err := c.planUnits(ctx, catalog.Selector{Tenant: c.tenant, Times: missing[0].Union(missing[len(missing)-1])})
		results := make([]cache.Sized[unitsHash], len(missing))
		for index, hash := range hashUnits(units, missing) {
			results[index].Value = hash
		}
		return results, err
	})
}

// fetchSummaries returns the summary of each key, with one task per node.
func (c *coordinator) fetchSummaries(ctx context.Context, keys []minuteSummaryKey) ([]cache.Sized[*summary.Summary], error) {
	keyIndexes := map[string][]int{}
	for index, key := range keys {
		keyIndexes[key.service] = append(keyIndexes[key.service], index)
	}
	selector := catalog.Selector{Tenant: c.tenant, Services: slices.Sorted(maps.Keys(keyIndexes))}
	requests := make([]serviceTimes, len(selector.Services))
	for requestIndex, service := range selector.Services {
		requests[requestIndex].Service = service
		for _, index := range keyIndexes[service] {
			requests[requestIndex].Times = requests[requestIndex].Times.Union(keys[index].getTimes())
		}
		selector.Times = selector.Times.Union(requests[requestIndex].Times)
	}
	units, err := c.planUnits(ctx, selector)
	if err != nil {
		return nil, err
	}
	responses, err := c.dispatch(ctx, task{Kind: taskReadSummaries, Units: units, Services: requests})
	if err != nil {
		return nil, err
	}
	pieces := make([][][]byte, len(requests))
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
	results := make([]cache.Sized[*summary.Summary], len(keys))
	return results, c.engine.runEachScheduled(ctx, c.tenant, len(requests), func(requestIndex int) error {
		indexes := keyIndexes[requests[requestIndex].Service]
		minutes := make([]int32, len(indexes))
		for position, index := range indexes {
			minutes[position] = summary.GetMinute(keys[index].start)
		}
		decoded, err := summary.DecodeMinutes(pieces[requestIndex], minutes)
		for position, index := range indexes {
			results[index] = cache.Sized[*summary.Summary]{Value: decoded[position], SizeBytes: decoded[position].SizeBytes()}
		}
		return err
	})
}

func (k *minuteSummaryKey) getTimes() model.TimeRange {
	return model.TimeRange{Start: k.start, End: k.start + summary.MinuteNanos}
}

// RunScheduled calls work while it holds one of the slots that limit the CPU use of queries on this node.
// work must not call the Engine.
func (e *Engine) RunScheduled(ctx context.Context, tenant string, work func()) error {
	return e.scheduler.run(ctx, tenant, func() error {
		work()
		return nil
	})
}

// runEachScheduled calls work with each index in [0, count), in parallel, each time in a scheduler slot.
func (e *Engine) runEachScheduled(ctx context.Context, tenant string, count int, work func(index int) error) error {
	return runInParallel(ctx, count, e.scheduler.slotCount, func(ctx context.Context, index int) error {
		return e.scheduler.run(ctx, tenant, func() error { return work(index) })
	})
}
