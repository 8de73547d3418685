package rollup

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// maxEpochWait is how long a read waits for a replica before it uses another one or the rows.
	maxEpochWait = 10 * time.Second
	// catchUpStride limits the epochs of one advance.
	catchUpStride = 16
	// maxFollowLag is the lag above which a replica is attached again, because its epochs and flushes expire.
	maxFollowLag = time.Minute
)

// followState coordinates the advance of the current replicas with the reads that wait for it.
type followState struct {
	followMutex    sync.Mutex // Guards the positions of the current replicas.
	followRequests chan struct{}
	progress       atomic.Pointer[chan struct{}] // Closed and replaced after each attempt to advance.
	failingSince   atomic.Pointer[time.Time]     // Nil if the last attempt succeeded.
}

func (s *followState) notifyProgress() { close(*s.progress.Swap(new(make(chan struct{})))) }

func (s *Store) listCurrentReplicas() []*replica {
	return slices.DeleteFunc(s.listReplicas(), func(r *replica) bool {
		_, isCurrent := r.getPosition()
		return !isCurrent
	})
}

// followEpochs advances the current replicas to the newest epoch.
func (s *Store) followEpochs(ctx context.Context) (err error) {
	s.followMutex.Lock()
	defer s.followMutex.Unlock()
	defer s.notifyProgress()
	groups := groupByEpoch(s.listCurrentReplicas())
	newest := s.getNewestPosition()
	for _, group := range groups {
		err = errors.Join(err, s.followGroup(ctx, group, newest))
	}
	if err == nil {
		s.failingSince.Store(nil)
	} else {
		s.failingSince.CompareAndSwap(nil, new(time.Now()))
	}
	return err
}

func (s *Store) followGroup(ctx context.Context, group []*replica, newest *position) error {
	previous, _ := group[0].getPosition()
	if previous.Epoch >= newest.Epoch {
		return nil
	}
	if previous.canReach(newest, maxFollowLag) {
		if err := s.catchUp(ctx, group, newest); !model.HasCode(err, model.CodeGone) {
			return err
		}
	}
	for _, r := range group {
		r.setCurrent(false)
	}
	return nil
}

// getNewestPosition returns the position of the newest epoch, or nil before the first.
func (s *Store) getNewestPosition() *position {
	state := s.options.Catalog.State()
	epoch := state.GetNewestEpoch()
	if epoch == nil {
		return nil
	}
	return newPosition(epoch, state.CountImports()) // The count includes each import that epoch includes.
}

// catchUp advances replicas with one position to newest. The error is CodeGone if a flush that they need is deleted.
func (s *Store) catchUp(ctx context.Context, group []*replica, newest *position) error {
	for previous, _ := group[0].getPosition(); previous.Epoch < newest.Epoch; {
		positions := s.selectNextPositions(previous.Epoch, newest)
		if err := s.advanceGroup(ctx, group, previous, positions); err != nil {
			return err
		}
		s.notifyProgress()
		previous = positions[len(positions)-1]
	}
	return nil
}

// selectNextPositions returns the positions of the next advance from the epoch previous toward newest.
func (s *Store) selectNextPositions(previous model.EpochNumber, newest *position) (positions []*position) {
	for number := previous + 1; number < newest.Epoch; number++ {
		switch epoch := s.options.Catalog.State().GetEpoch(number); {
		case epoch == nil:
		case number%catchUpStride == 0:
			return append(positions, newPosition(epoch, newest.ImportCount))
		default:
			positions = append(positions, newPosition(epoch, newest.ImportCount))
		}
	}
	return append(positions, newest)
}

func (s *Store) requestAdvance() {
	select {
	case s.followRequests <- struct{}{}:
	default:
	}
}

// anticipateReads requests an advance to each epoch while snapshots are being pinned, until ctx ends. An investigation
// would otherwise wait for one advance after another, on each node that it reaches.
func (s *Store) anticipateReads(ctx context.Context) {
	const idleTimeout = 30 * time.Second
	var pinnedAt time.Time
	var requestedEpoch model.EpochNumber
	for ctx.Err() == nil {
		state := s.options.Catalog.State()
		index, newest := state.GetIndex(), state.GetNewestEpoch()
		if newest != nil && state.HasPins(newest.Number) {
			pinnedAt = time.Now()
		}
		if time.Since(pinnedAt) < idleTimeout && newest.Number != requestedEpoch {
			requestedEpoch = newest.Number
			s.requestAdvance()
		}
		if s.options.Catalog.WaitForIndex(ctx, index+1) != nil || state.GetIndex() == index {
			_ = admission.Sleep(ctx, followInterval)
		}
	}
}

// waitForEpoch waits until the current replicas of scopes have reached epoch, or gives up after maxEpochWait.
func (s *Store) waitForEpoch(ctx context.Context, scopes []scope, epoch model.EpochNumber) error {
	return s.waitWhileBehind(ctx, scopes, func(selectedScope scope) bool {
		r := s.replicas[selectedScope.Partition].Load()
		if r == nil {
			return false
		}
		current, isCurrent := r.getPosition()
		return isCurrent && current.Epoch < epoch
	})
}

// waitForAttachment waits until the replicas of scopes are loaded and current, or gives up after maxEpochWait.
func (s *Store) waitForAttachment(ctx context.Context, scopes []scope) error {
	return s.waitWhileBehind(ctx, scopes, func(selectedScope scope) bool {
		r := s.replicas[selectedScope.Partition].Load()
		return s.isRunning.Load() && (!s.isLoaded.Load() || r != nil && r.isAttaching())
	})
}

func (s *Store) waitWhileBehind(ctx context.Context, scopes []scope, isBehind func(scope) bool) error {
	progress := s.progress.Load()
	if s.directory.IsStalled() || !slices.ContainsFunc(scopes, isBehind) {
		return nil
	}
	start := time.Now()
	if failingSince := s.failingSince.Load(); failingSince != nil {
		start = *failingSince
	}
	waitContext, cancel := context.WithDeadline(ctx, start.Add(maxEpochWait))
	defer cancel()
	for ; !s.directory.IsStalled() && slices.ContainsFunc(scopes, isBehind); progress = s.progress.Load() {
		s.requestAdvance()
		if admission.WaitForClose(waitContext, *progress) != nil {
			break
		}
	}
	return ctx.Err()
}
