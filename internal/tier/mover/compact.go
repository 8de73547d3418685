package mover

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier/member"
)

const (
	compactMethod = "tier.compact"
	// By default, a compaction fails when it has not progressed for compactStallPolls poll intervals.
	compactStallPolls = 90
)

// compactionPhase is what a compaction waits for.
type compactionPhase int

const (
	phaseNew     compactionPhase = iota
	phaseFlushed                 // The merge of the flushed parts.
	phaseSmall                   // The merge of the small parts in each window.
	phaseMoves                   // Retention, and the moves to the tier for each part's age.
	phaseDone
)

// compaction is a Compact call in progress. Each phase covers only the data that existed at its start, up to lastPart
// and lastEpoch, so that it ends under continuous ingest.
type compaction struct {
	phase     compactionPhase
	lastPart  model.PartID
	lastEpoch model.EpochNumber
	policy    agePolicy // As of the call.
	done      chan struct{}

	pendingCount int
	progressTime time.Time // When pendingCount last changed or a merge of pending parts was running.
}

// coversPart reports whether the current phase includes entry. A merged part counts by its rows, because a merge that
// was running at the start of the phase moves them to a part after lastPart.
func (c *compaction) coversPart(entry *catalog.Part) bool {
	return entry.ID <= c.lastPart || (c.phase >= phaseSmall && entry.FirstRowEpoch <= c.lastEpoch)
}

// Compact returns once the parts that were committed before the call are merged and in the tier for their age, and
// this node's newest epoch shows that. It fails with CodeUnavailable if the work cannot progress.
func (m *Mover) Compact(ctx context.Context) error {
	if _, err := member.Invoke[struct{}, struct{}](ctx, m.Node, m.getPlannerID(), compactMethod, struct{}{}); err != nil {
		return err
	}
	if err := m.Catalog.Sync(ctx); err != nil {
		return err
	}
	// A rewrite takes effect at the next epoch.
	state := m.Catalog.State()
	for epoch := state.GetNewestEpoch(); epoch != nil && state.GetNewestEpoch().Number == epoch.Number; {
		if err := admission.Sleep(ctx, m.options.PollInterval/20); err != nil {
			return err
		}
	}
	return nil
}

func (p *planner) compact(ctx context.Context, _ struct{}) (struct{}, error) {
	if err := p.Catalog.Sync(ctx); err != nil {
		return struct{}{}, err
	}
	if err := p.fetchTierAges(ctx); err != nil {
		return struct{}{}, err
	}
	if _, isKnown := p.getClusterAges(); !isKnown {
		return struct{}{}, model.Errorf(model.CodeUnavailable, "the planner cannot fetch the tier ages of most nodes")
	}
	newCompaction := &compaction{policy: p.getAgePolicy(), done: make(chan struct{}), progressTime: time.Now()}
	p.mutex.Lock()
	p.compactions[newCompaction] = struct{}{}
	p.mutex.Unlock()
	defer func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.compactions, newCompaction)
	}()
	for {
		p.wakeUp()
		select {
		case <-newCompaction.done:
			return struct{}{}, nil
		case <-ctx.Done():
			return struct{}{}, ctx.Err()
		case <-time.After(p.options.PollInterval):
		}
		if err := p.checkProgress(newCompaction); err != nil {
			return struct{}{}, err
		}
	}
}

func (p *planner) checkProgress(current *compaction) error {
	if !p.isPlanner() {
		return model.Errorf(model.CodeUnavailable, "the planner node changed during the compaction")
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	timeout := p.options.CompactStallTimeout
	if time.Since(current.progressTime) > timeout {
		return model.Errorf(model.CodeUnavailable,
			"the compaction has not progressed for timeout=%s, with pending_parts=%d; last job error: %v",
			timeout, current.pendingCount, p.lastError)
	}
	return nil
}

func (c *compaction) countCoveredParts(parts []*catalog.Part) (count int) {
	for _, entry := range parts {
		if c.coversPart(entry) {
			count++
		}
	}
	return count
}

// isForced reports whether the merge of parts advances a compaction in the given phase.
func (p *pass) isForced(parts []*catalog.Part, phase compactionPhase) bool {
	minCount := 1
	if phase == phaseSmall {
		minCount = 2
	}
	for current := range p.compactions {
		if current.phase == phase && current.countCoveredParts(parts) >= minCount {
			return true
		}
	}
	return false
}

// selectMergeable returns the small parts of one group whose merge can start. It omits a part that a compaction waits
// for if that merge would not advance the compaction: under continuous ingest, the part could always be in a merge with
// newer ones, and never free for the job that is awaited.
func (p *pass) selectMergeable(groupParts []*catalog.Part) []*catalog.Part {
	parts := p.selectRewritable(slices.Clone(groupParts))
	for current := range p.compactions {
		switch {
		case current.phase == phaseSmall && current.countCoveredParts(groupParts) > 1 &&
			current.countCoveredParts(parts) == 1:
			parts = slices.DeleteFunc(parts, current.coversPart)
		case current.phase == phaseMoves:
			parts = slices.DeleteFunc(parts, func(entry *catalog.Part) bool {
				return current.coversPart(entry) && p.getRequiredTier(entry, current.policy) != entry.GetTier()
			})
		}
	}
	return parts
}

func (p *pass) advanceCompactions() {
	for current := range p.compactions {
		for current.phase != phaseDone {
			pending := p.listPendingParts(current)
			isMerging := slices.ContainsFunc(pending, func(entry *catalog.Part) bool {
				key := partKey{id: entry.ID}
				return p.running[key] != nil && p.failures[key].count == 0
			})
			if len(pending) != current.pendingCount || isMerging {
				current.pendingCount, current.progressTime = len(pending), p.startTime
			}
			if len(pending) > 0 {
				break
			}
			for _, entry := range p.parts {
				current.lastPart, current.lastEpoch = entry.ID, max(current.lastEpoch, entry.FirstRowEpoch)
			}
			current.phase++
			if current.phase == phaseDone {
				close(current.done)
			}
			p.wakeUp()
		}
	}
}

// listPendingParts returns the parts that keep a compaction in its phase.
func (p *pass) listPendingParts(current *compaction) (pending []*catalog.Part) {
	if current.phase == phaseSmall {
		for _, parts := range p.groupSmallParts() {
			parts = slices.DeleteFunc(parts, func(entry *catalog.Part) bool { return !current.coversPart(entry) })
			if len(parts) > 1 {
				pending = append(pending, parts...)
			}
		}
		return pending
	}
	isExpired := map[model.PartID]bool{}
	for _, entry := range p.listExpiredParts(current.policy.NowNanos) {
		isExpired[entry.ID] = true
	}
	return p.selectLiveParts(func(entry *catalog.Part) bool {
		switch {
		case !current.coversPart(entry):
			return false
		case current.phase == phaseFlushed:
			return p.awaitsFirstMerge(entry)
		default:
			return isExpired[entry.ID] || p.getRequiredTier(entry, current.policy) != entry.GetTier()
		}
	})
}
