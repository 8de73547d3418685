package mover

import (
	"context"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// maxRewriteInputs bounds the usual memory of a merge, which holds one decoded block per input.
	maxRewriteInputs = 128
	maxTasksPerJob   = 16
	// mergeFanIn is the number of small parts of one level that are merged while their window is still growing.
	mergeFanIn      = 16
	maxExpiredBatch = 4096
	// A flushed part is overdue after this multiple of MergeDelay.
	overdueMergeDelays = 2
	// Without a bucket, flushed parts are due once the free space is below their size divided by this.
	earlyMergeSpaceDivisor = 3
)

// getTaskBytes returns the input size of one merge task. A larger rewrite is split over several nodes.
func (m *Mover) getTaskBytes() int64 { return 2 * m.options.TargetPartBytes }

// isSmall reports whether a rewritten part is worth merging again. Only a series merge rewrites another.
// Any two small parts must fit the limits of takeInputs, because a compaction waits for their merge.
func (m *Mover) isSmall(entry *catalog.Part) bool {
	return entry.Kind == catalog.Rewritten && len(entry.Segments) == 1 &&
		entry.SizeBytes < min(m.options.TargetPartBytes/4, catalog.MaxSmallPartBytes) &&
		entry.TailBytes <= m.getMaxTailBytes()/2 && entry.Level < catalog.HourLevel
}

// mergeGroup identifies the rewritten parts that can become one part.
type mergeGroup struct {
	tenant string
	signal model.Signal
	window model.TimeRange
	tier   model.Tier // Rows of a lower tier would return to a higher one, or take the others with them.
	// isInRestorePoint keeps later rows out of the parts that the next backup lists.
	isInRestorePoint bool
	// absenceEpochIndex keeps resent rows out of the parts that can have other rows of the batches of an absent part.
	absenceEpochIndex int
}

func (p *pass) groupSmallParts() map[mergeGroup][]*catalog.Part {
	return p.groupMergeableParts(p.selectLiveParts(p.isSmall), func(entry *catalog.Part) model.TimeRange {
		return p.policy.getWindow(p.policy.getShortestAge(entry.Segments[0].Tenant), entry.Times.Start)
	})
}

// groupMergeableParts omits those of the rewritten parts that no merge may take.
func (p *pass) groupMergeableParts(
	parts []*catalog.Part, getWindow func(*catalog.Part) model.TimeRange,
) map[mergeGroup][]*catalog.Part {
	groups, state := map[mergeGroup][]*catalog.Part{}, p.Catalog.State()
	point, absenceEpochs := state.GetRestorePoint(), p.listAbsenceEpochs()
	for _, entry := range parts {
		segment := &entry.Segments[0]
		// A resend needs the first epoch of such a part to tell resent rows from those that had not expired.
		hasExpiredTimes := entry.Times.Start < state.GetExpiredTimes(segment.Tenant)[segment.Signal]
		if hasExpiredTimes || !state.IsMergeable(entry) || p.bucket.IsKnownLost(entry) {
			continue
		}
		group := mergeGroup{
			segment.Tenant, segment.Signal, getWindow(entry),
			p.getRequiredTier(entry, p.policy),
			point.Includes(entry),
			sort.Search(len(absenceEpochs), func(index int) bool { return absenceEpochs[index] > entry.AllRowsEpoch }),
		}
		groups[group] = append(groups[group], entry)
	}
	return groups
}

func (p *pass) selectLiveParts(isSelected func(*catalog.Part) bool) (selectedParts []*catalog.Part) {
	for _, entry := range p.parts {
		if entry.IsLive() && isSelected(entry) {
			selectedParts = append(selectedParts, entry)
		}
	}
	return selectedParts
}

func (p *pass) awaitsFirstMerge(entry *catalog.Part) bool {
	return entry.Kind == catalog.Flushed && !p.bucket.IsKnownLost(entry) &&
		(entry.IsOwnFlush() || p.Catalog.State().IsMergeable(entry))
}

func (p *pass) planMerges() {
	flushedParts := p.selectLiveParts(p.awaitsFirstMerge)
	p.backlogBytes[reasonFlushed] = sumSizes(flushedParts)
	p.maxFlushAge = p.computeMaxFlushAge(flushedParts)
	p.plannedLimits.Store(new(p.computeLimits(flushedParts)))
	point, partsBySide := p.Catalog.State().GetRestorePoint(), map[bool][]*catalog.Part{}
	for _, entry := range p.selectRewritable(flushedParts) {
		partsBySide[point.Includes(entry)] = append(partsBySide[point.Includes(entry)], entry)
	}
	p.planFlushedMerges(partsBySide[true])
	p.planFlushedMerges(partsBySide[false])
	for group, parts := range p.groupSmallParts() {
		if len(parts) > 1 && (len(p.compactions) > 0 || !p.Catalog.State().IsInOverduePoint(parts[0])) {
			p.planSmallMerges(group.window, p.selectMergeable(parts))
		}
	}
}

// selectRewritable filters parts in place.
func (p *pass) selectRewritable(parts []*catalog.Part) []*catalog.Part {
	return slices.DeleteFunc(parts, func(entry *catalog.Part) bool {
		return !p.isAvailable(partKey{id: entry.ID}) || !p.isReadable(entry)
	})
}

// isReadable is false for a small part whose nodes are down, unless a compaction waits. Its merge is not urgent, and
// would hold a merge slot while it waits for the bucket.
func (p *pass) isReadable(entry *catalog.Part) bool {
	mayReadObject := entry.GetTier() == model.Cold || entry.Kind == catalog.Flushed || len(p.compactions) > 0
	return (mayReadObject && entry.HasObject()) || p.findReadableNode(entry) != nil
}

// listExpiredParts keeps a batch index while a part can have its rows. Rows expire with the newest of their part, and
// once the retention is raised, their batch can be retried again.
func (p *pass) listExpiredParts(nowNanos int64) []*catalog.Part {
	expiry := p.Catalog.State().GetExpiry(nowNanos)
	expiredParts, endTime := p.selectLiveParts(expiry.Includes), int64(math.MinInt64)
	for _, entry := range expiredParts {
		if entry.Kind == catalog.BatchIndex {
			endTime = max(endTime, entry.Times.End)
		}
	}
	oldParts := p.selectLiveParts(func(entry *catalog.Part) bool {
		return entry.Times.Start < endTime && len(entry.Segments) > 0 && !expiry.Includes(entry)
	})
	return slices.DeleteFunc(expiredParts, func(entry *catalog.Part) bool {
		return entry.Kind == catalog.BatchIndex && slices.ContainsFunc(oldParts, entry.CanIndex)
	})
}

func (p *pass) planRetention() {
	expiredParts := p.listExpiredParts(p.options.GetTime().UnixNano())
	p.backlogBytes[reasonRetention] = sumSizes(expiredParts)
	expiredParts = slices.DeleteFunc(expiredParts, func(entry *catalog.Part) bool {
		return !p.isAvailable(partKey{id: entry.ID})
	})
	for inputs := range slices.Chunk(expiredParts, maxExpiredBatch) {
		client := p.Catalog
		p.startJob(&job{jobClass: jobClass{reason: reasonRetention}, inputs: inputs}, func(ctx context.Context) error {
			return client.CommitRewrite(ctx, listPartIDs(inputs), nil)
		})
	}
}

// takeInputs returns the longest prefix of parts within the limits of one rewrite. Each failure of the first part
// halves the count, so an unreadable part ends up alone and does not block the others.
func (p *pass) takeInputs(parts []*catalog.Part, maxBytes int64) []*catalog.Part {
	maxCount := max(maxRewriteInputs>>p.failures[partKey{id: parts[0].ID}].count, 1)
	count, sizeBytes, tailBytes := 1, parts[0].SizeBytes, parts[0].TailBytes
	for ; count < min(maxCount, len(parts)); count++ {
		sizeBytes, tailBytes = sizeBytes+parts[count].SizeBytes, tailBytes+parts[count].TailBytes
		if sizeBytes > maxBytes || tailBytes > p.getMaxTailBytes() {
			break
		}
	}
	return parts[:count:count]
}

// planFlushedMerges gives recent and overdue parts separate capacities, so that a backlog, as after a backfill, delays
// the merge of current data by only the tasks that it has already started.
func (p *pass) planFlushedMerges(flushedParts []*catalog.Part) {
	overdueCount := sort.Search(len(flushedParts), func(index int) bool {
		return p.leaseTime-flushedParts[index].CreatedAt < overdueMergeDelays*p.options.MergeDelay
	})
	p.startFlushedMerges(jobClass{reason: reasonFlushed}, flushedParts[overdueCount:])
	p.startFlushedMerges(jobClass{reason: reasonFlushed, isOverdue: true}, flushedParts[:overdueCount])
}

// startFlushedMerges merges the parts of all shards once the oldest has waited for MergeDelay or a job is full. A job
// has at most one task per node, because nothing commits before its last task ends.
func (p *pass) startFlushedMerges(class jobClass, flushedParts []*catalog.Part) {
	for len(flushedParts) > 0 && p.hasCapacity(class) {
		freeBytes := p.getMergeableBytes()
		if flushedParts[0].SizeBytes > freeBytes {
			p.startPartialExpiry(class, flushedParts[0], freeBytes)
			flushedParts = flushedParts[1:]
			continue
		}
		inputs := p.takeInputs(flushedParts, int64(min(maxTasksPerJob, len(p.placement.Nodes)))*p.getTaskBytes())
		isDue := len(inputs) < len(flushedParts) || p.leaseTime-inputs[0].CreatedAt >= p.options.MergeDelay
		isDue = isDue || p.isAwaitedByBackup(inputs[0]) || slices.ContainsFunc(inputs, p.Catalog.State().IsAwaitedByErasure)
		// A merge takes space from flushes until its inputs are deleted, so it starts early only before the space is gone.
		isDue = isDue || freeBytes < sumSizes(flushedParts)/earlyMergeSpaceDivisor
		// The outputs of small inputs can be larger than those.
		inputs = p.takeInputs(inputs, freeBytes/2)
		if !isDue && !p.isForced(inputs, phaseFlushed) {
			return
		}
		p.startRewrite(class, inputs)
		flushedParts = flushedParts[len(inputs):]
	}
}

// isAwaitedByBackup reports whether a flushed part is of a restore point that has all its flushes, so that no later
// one can join its merge. With a long MergeDelay, the backup takes the flushed part itself.
func (p *pass) isAwaitedByBackup(entry *catalog.Part) bool {
	state := p.Catalog.State()
	point := state.GetRestorePoint()
	return p.options.MergeDelay < catalog.FlushUploadDelay && point.Includes(entry) && point.IsFlushed(state.ListShards())
}

// startPartialExpiry rewrites a flushed part without its expired tenants, if the other rows fit in freeBytes. Otherwise
// the part could neither merge nor expire.
func (p *pass) startPartialExpiry(class jobClass, entry *catalog.Part, freeBytes int64) {
	state := p.Catalog.State()
	tenants := state.GetExpiry(p.options.GetTime().UnixNano()).ListExpiredTenants(entry)
	var totalBytes, retainedBytes float64
	for _, segment := range entry.Segments {
		totalBytes += float64(segment.RawBytes)
		if !slices.Contains(tenants, segment.Tenant) {
			retainedBytes += float64(segment.RawBytes)
		}
	}
	if len(tenants) == 0 || retainedBytes == 0 ||
		float64(entry.SizeBytes)*retainedBytes/totalBytes > float64(freeBytes) {
		return
	}
	owner, inputs := p.planner, []*catalog.Part{entry}
	// Pins retain the input, so the outputs need no commit epochs.
	task := mergeTask{Inputs: inputs, Policy: p.policy, Horizon: math.MaxUint64, ExpiredTenants: tenants}
	p.startJob(&job{jobClass: class, inputs: inputs}, func(ctx context.Context) error {
		return owner.expireTenants(ctx, task)
	})
}

// getMergeableBytes returns the size of the flushed parts whose merge can start. Without an object store, merges that
// together exceed the free space would all fail.
func (p *pass) getMergeableBytes() int64 {
	if p.policy.LastTier == model.Cold {
		return math.MaxInt64
	}
	runningBytes := p.runningBytes[jobClass{reason: reasonFlushed}] +
		p.runningBytes[jobClass{reason: reasonFlushed, isOverdue: true}]
	return p.placement.ComputeFreeBytes() - 2*runningBytes
}

// planSmallMerges merges small parts of one window when that yields a large part, when the window has stopped growing,
// or when mergeFanIn parts have the same level. A row is thus rewritten again only for a large gain in part size.
func (p *pass) planSmallMerges(window model.TimeRange, parts []*catalog.Part) {
	if len(parts) < 2 {
		return
	}
	minIdleTime := max(p.options.MergeDelay*2, time.Duration(window.End-window.Start)/windowsPerAge)
	isIdle := window.End <= p.policy.NowNanos && p.leaseTime-parts[len(parts)-1].CreatedAt >= minIdleTime
	isDue := func(parts []*catalog.Part) bool {
		return len(parts) > 1 &&
			(isIdle || p.isForced(parts, phaseSmall) || sumSizes(parts) >= p.options.TargetPartBytes/2)
	}
	for isDue(parts) {
		inputs := p.takeInputs(parts, p.options.TargetPartBytes*3/4)
		p.mergeSmallParts(inputs)
		parts = parts[len(inputs):]
	}
	partsByLevel := map[uint8][]*catalog.Part{}
	for _, entry := range parts {
		partsByLevel[entry.Level] = append(partsByLevel[entry.Level], entry)
	}
	for _, levelParts := range partsByLevel {
		if len(levelParts) >= mergeFanIn {
			p.mergeSmallParts(p.takeInputs(levelParts, p.options.TargetPartBytes))
		}
	}
}

func (p *pass) mergeSmallParts(inputs []*catalog.Part) {
	if len(inputs) == 1 {
		// Repeated failures have isolated inputs[0]. Without its entry in p.failures, the next pass retries a merge.
		delete(p.failures, partKey{id: inputs[0].ID})
		return
	}
	p.backlogBytes[reasonSmall] += sumSizes(inputs)
	if class := (jobClass{reason: reasonSmall}); p.hasCapacity(class) {
		p.startRewrite(class, inputs)
	}
}

// startRewrite starts no merge that can wait while the cluster catches up.
func (p *pass) startRewrite(class jobClass, inputs []*catalog.Part) {
	allowedDelay := p.computeAllowedDelay(class, inputs)
	if allowedDelay > 0 && p.isCatchingUp() {
		return
	}
	owner, policy, pauseDeadline := p.planner, p.policy, p.startTime.Add(min(allowedDelay, maxJobPause))
	p.startJob(&job{jobClass: class, inputs: inputs}, func(ctx context.Context) error {
		return owner.rewriteParts(ctx, class, inputs, policy, pauseDeadline)
	})
}
