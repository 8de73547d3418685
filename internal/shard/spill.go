package shard

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
)

const (
	// spillInterval divides the times of all spills. A spill makes readers load all tables again, so the shards spill
	// together.
	spillInterval = 5 * time.Minute

	// A stream or an origin leaves the table after an idle time that depends on the number of both that its tenant has.
	longIdleTime   = 24 * time.Hour
	mediumIdleTime = time.Hour        // If more than largeEntryCount have been idle for that long.
	shortIdleTime  = 20 * time.Minute // Above half of Options.MaxStreamsPerTenant.
	minIdleTime    = 2 * time.Minute  // Above Options.MaxStreamsPerTenant, or the limit of tableUsage.

	largeEntryCount = 8000
	// maxTransferredBytes is the size of Table.Transferred above which a spill follows each transfer.
	maxTransferredBytes = 32 << 20
)

// Spill removes the streams and the origins that are idle by both the wall clock and the lease clock.
type Spill struct {
	Tenant     string        `cbor:"1,keyasint,omitempty"` // Empty selects all.
	BeforeTime int64         `cbor:"2,keyasint"`
	BeforeTick progress.Tick `cbor:"3,keyasint"`
	// IncludesDeclared also selects the open streams with declared watermarks that no session has superseded.
	IncludesDeclared bool `cbor:"4,keyasint,omitempty"`
	// IsPerSignal lets only a declaring stream of the same signal supersede one. Before cluster version 4, the newest
	// stream of a source supersedes all.
	IsPerSignal bool `cbor:"5,keyasint,omitempty"`
	// FutureTime is the record time above which an origin is judged by the lease clock alone, because a clock was ahead.
	// It is zero before cluster version 4.
	FutureTime int64 `cbor:"6,keyasint,omitempty"`
}

func (s Spill) selects(tenant string, wallTime int64, tick progress.Tick) bool {
	return wallTime < s.BeforeTime && tick < s.BeforeTick && (s.Tenant == "" || s.Tenant == tenant)
}

// Supersedes reports whether s continues other, a stream of its source, in a later session. Only a stream that declares
// watermarks can continue one that does. A session of an anonymous stream says nothing about the other processes of its
// host, so among two of those the reader decides.
func (s *Stream) Supersedes(other *Stream) bool {
	switch {
	case !s.followsSession(other) || s.Key.Signal != other.Key.Signal:
		return false
	case !other.IsDeclared || !s.IsAnonymous && !other.IsAnonymous:
		return s.IsDeclared || !other.IsDeclared
	}
	lacksService := func(service ServiceProgress) bool { return s.FindService(service.Name) == nil }
	return s.IsDeclared && s.IsAnonymous != other.IsAnonymous && len(other.Services) > 0 &&
		!slices.ContainsFunc(other.Services, lacksService)
}

func (s *Stream) followsSession(other *Stream) bool {
	return !s.IsShared && !other.IsShared && s.FirstIndex > other.FirstIndex && s.Key.Session != other.Key.Session
}

// findAwaitedStreams returns the open streams with declared watermarks that no session has superseded, without the
// anonymous ones, which are forgotten like origins.
func (t *Table) findAwaitedStreams(isPerSignal bool) map[*Stream]bool {
	getGroup := func(key model.StreamKey) model.StreamKey {
		if !isPerSignal {
			key.Signal = 0
		}
		return getSourceKey(key)
	}
	newestStreams, anonymousStreams := map[model.StreamKey]*Stream{}, map[model.StreamKey][]*Stream{}
	for key, stream := range t.Streams {
		newest := newestStreams[getGroup(key)]
		if stream.IsAnonymous {
			anonymousStreams[getGroup(key)] = append(anonymousStreams[getGroup(key)], stream)
		} else if (stream.IsDeclared || !isPerSignal) && (newest == nil || stream.FirstIndex > newest.FirstIndex) {
			newestStreams[getGroup(key)] = stream
		}
	}
	isAwaited := map[*Stream]bool{}
	for key, stream := range t.Streams {
		if stream.IsDeclared && !stream.IsClosed && stream.EndTime == 0 && !stream.IsAnonymous &&
			!newestStreams[getGroup(key)].followsSession(stream) &&
			!slices.ContainsFunc(anonymousStreams[getGroup(key)], func(other *Stream) bool { return other.Supersedes(stream) }) {
			isAwaited[stream] = true
		}
	}
	return isAwaited
}

// spillStreams removes and returns the streams that one of spills selects. All spills have the same IsPerSignal.
func (t *Table) spillStreams(spills []Spill) (spilledStreams []*Stream) {
	isAwaited := t.findAwaitedStreams(spills[0].IsPerSignal)
	for key, stream := range t.Streams {
		if selectsStream(spills, stream, isAwaited[stream]) {
			spilledStreams = append(spilledStreams, stream)
			t.spilledIndexTime = max(t.spilledIndexTime, stream.maxIndexTime)
			delete(t.Streams, key)
		}
	}
	return spilledStreams
}

func selectsStream(spills []Spill, stream *Stream, isAwaited bool) bool {
	return slices.ContainsFunc(spills, func(spill Spill) bool {
		return spill.selects(stream.Key.Tenant, stream.ReceiveTime, stream.Delivery) && (spill.IncludesDeclared || !isAwaited)
	})
}

func selectsOrigin(spills []Spill, tenant string, origin *progress.Origin) bool {
	return slices.ContainsFunc(spills, func(spill Spill) bool {
		if spill.FutureTime != 0 && origin.NewestTime > spill.FutureTime && origin.LastDelivery != 0 {
			return spill.selects(tenant, math.MinInt64, origin.LastDelivery)
		}
		return spill.selects(tenant, origin.NewestTime, origin.LastDelivery)
	})
}

func (t *Table) spillOrigins(spills []Spill) {
	t.replaceOrigins(func(tenant string, _ *Stream, origins *RunList) *RunList {
		return newRunList(origins.index, origins.filter(func(origin *progress.Origin) bool {
			return !selectsOrigin(spills, tenant, origin)
		}))
	})
}

// countEntries returns the number of streams and origins of each tenant, and of all. The stream of one origin counts
// once.
func (t *Table) countEntries() (counts map[string]int, totalCount int) {
	counts = map[string]int{}
	addList := func(tenant string, origins *RunList) {
		count := 0
		for run := range origins.merge().RunsAfter(0) {
			for range run.Origins() {
				count++
			}
		}
		counts[tenant] += max(count, 1)
		totalCount += max(count, 1)
	}
	for key, stream := range t.Streams {
		addList(key.Tenant, stream.Origins)
	}
	for key, origins := range t.Transferred {
		addList(key.Tenant, origins)
	}
	return counts, totalCount
}

// spill commits the removal of the idle streams and origins, if there are any.
func (r *replica) spill(ctx context.Context) error {
	options, tick := &r.manager.options, r.manager.clock.getTick()
	// The replicated clock keeps a jump of this node's clock from removing streams that have no delivery time.
	currentTime := min(time.Now().UnixNano(), options.Catalog.State().GetRetentionTime())
	r.mutex.Lock()
	base, headers, index := r.base, slices.Clone(r.headers), r.table.Index
	r.mutex.Unlock()
	if err := r.manager.tableSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	table := base.Advance(headers, index) // The spill also applies to the entries that are not flushed.
	command := planSpill(table, currentTime, tick, options.MaxStreamsPerTenant, r.listTenantsOverTableLimit()...)
	r.manager.tableSlots.Release(1)
	if command == nil {
		return nil
	}
	if len(command.Transfers) > 0 {
		movedOrigins, err := r.manager.findMovedOrigins(ctx, table, command.Spills)
		isNearLimit := func(spill Spill) bool { return currentTime-spill.BeforeTime <= int64(shortIdleTime) }
		if err != nil && !slices.ContainsFunc(command.Spills, isNearLimit) {
			return err // A wrong marker would last for maxForgottenAge, and the next spill follows after spillInterval.
		}
		if len(movedOrigins) > 0 {
			command.Transfers = table.markForgottenOrigins(command.Spills, movedOrigins, currentTime, tick)
		}
	}
	_, err := r.commitCommand(ctx, command)
	return err
}

// planSpill returns nil if base has nothing to remove. Its markers assume that no origin has moved.
func planSpill(
	base *Table, currentTime int64, tick progress.Tick, maxEntryCount int, tenantsOverLimit ...string,
) *Command {
	command := &Command{}
	addSpill := func(tenant string, idleTime time.Duration, includesDeclared bool) {
		command.Spills = append(command.Spills, Spill{
			tenant, currentTime - int64(idleTime), tick - progress.ToTick(idleTime), includesDeclared, true,
			currentTime,
		})
	}
	counts, totalCount := base.countEntries()
	countRemaining := func() (map[string]int, int) {
		header := &Header{Index: base.Index + 1, Command: command}
		return base.Advance([]*Header{header}, header.Index).countEntries()
	}
	addSpill("", mediumIdleTime, false)
	activeCounts, _ := countRemaining()
	command.Spills = nil
	addSpill("", longIdleTime, false)
	for tenant, count := range counts {
		if count-activeCounts[tenant] > largeEntryCount {
			addSpill(tenant, mediumIdleTime, false)
		}
		if count > maxEntryCount/2 || slices.Contains(tenantsOverLimit, tenant) {
			addSpill(tenant, shortIdleTime, false)
			addSpill(tenant, longIdleTime, true)
		}
		if count > maxEntryCount || slices.Contains(tenantsOverLimit, tenant) {
			addSpill(tenant, minIdleTime, false)
		}
	}
	if _, count := countRemaining(); count == totalCount {
		return nil
	}
	command.Transfers = base.markForgottenOrigins(command.Spills, nil, currentTime, tick)
	return command
}
