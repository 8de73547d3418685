package tier

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	compactMethod = "tier.compact"
	// A compaction fails when it has not progressed for compactStallPolls poll intervals.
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
	if _, err := invokeNode[struct{}, struct{}](ctx, m.store, m.getPlannerID(), compactMethod, struct{}{}); err != nil {
		return err
	}
	if err := m.store.catalog.Sync(ctx); err != nil {
		return err
	}
	// A rewrite takes effect at the next epoch.
	state := m.store.catalog.State()
	for epoch := state.GetNewestEpoch(); epoch != nil && state.GetNewestEpoch().Number == epoch.Number; {
		if err := admission.Sleep(ctx, m.options.PollInterval/20); err != nil {
			return err
		}
	}
	return nil
}

func (p *planner) compact(ctx context.Context, _ struct{}) (struct{}, error) {
	if err := p.store.catalog.Sync(ctx); err != nil {
		return struct{}{}, err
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
	timeout := compactStallPolls * p.options.PollInterval
	if time.Since(current.progressTime) > timeout {
		return model.Errorf(model.CodeUnavailable,
			"the compaction has not progressed for timeout=%s, with pending_parts=%d; last job error: %v",
			timeout, current.pendingCount, p.lastError)
	}
	return nil
}

// isForced reports whether a compaction in the given phase waits for the rewrite of one of parts.
func (p *pass) isForced(parts []*catalog.Part, phase compactionPhase) bool {
	for current := range p.compactions {
		if current.phase == phase && slices.ContainsFunc(parts, current.coversPart) {
			return true
		}
	}
	return false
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
	expiry := p.store.catalog.State().GetExpiry(current.policy.NowNanos)
	return p.selectLiveParts(func(entry *catalog.Part) bool {
		switch {
		case !current.coversPart(entry):
			return false
		case current.phase == phaseFlushed:
			return entry.Kind == catalog.Flushed
		default:
			return expiry.Includes(entry) || p.getRequiredTier(entry, current.policy) != entry.GetTier()
		}
	})
}
