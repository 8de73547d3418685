package rollup

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// maxEpochWait is how long a read waits for a replica before it uses another one or the rows.
	maxEpochWait = 10 * time.Second
	// A replica that is more than twice catchUpStride epochs behind advances only to its multiples, which all replicas
	// share. The rows are then in flushed parts, which cost as much to read for one epoch as for many.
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
	state := s.options.Catalog.State()
	groups := groupByEpoch(s.listCurrentReplicas())
	newest := state.GetNewestEpoch()
	importCount := state.CountImports() // It includes each import that newest includes.
	for _, group := range groups {
		err = errors.Join(err, s.followGroup(ctx, group, newest, importCount))
	}
	if err == nil {
		s.failingSince.Store(nil)
	} else {
		s.failingSince.CompareAndSwap(nil, new(time.Now()))
	}
	return err
}

func (s *Store) followGroup(ctx context.Context, group []*replica, newest *catalog.Epoch, importCount int) error {
	previous, _ := group[0].getPosition()
	if previous.Epoch >= newest.Number {
		return nil
	}
	if previous.ImportCount == importCount && newest.LeaseTime-previous.LeaseTime <= maxFollowLag {
		var err error
		for cuts, number := previous.Cuts, previous.Epoch; number < newest.Number && err == nil; {
			epochs := s.selectNextEpochs(number, newest)
			err = (&advance{Store: s, group: group, cuts: cuts, epochs: epochs, importCount: importCount}).run(ctx)
			cuts, number = epochs[len(epochs)-1].Cuts, epochs[len(epochs)-1].Number
		}
		if !model.HasCode(err, model.CodeGone) {
			return err
		}
	}
	for _, r := range group {
		r.mutex.Lock()
		r.isCurrent = false
		r.mutex.Unlock()
	}
	return nil
}

// selectNextEpochs returns the epochs of the next advance from the epoch previous toward newest.
func (s *Store) selectNextEpochs(previous model.EpochNumber, newest *catalog.Epoch) (epochs []*catalog.Epoch) {
	isCatchingUp := newest.Number-previous > 2*catchUpStride
	for number := previous + 1; number < newest.Number; number++ {
		switch epoch := s.options.Catalog.State().GetEpoch(number); {
		case epoch == nil:
		case number%catchUpStride == 0:
			return append(epochs, epoch)
		case !isCatchingUp:
			epochs = append(epochs, epoch)
		}
	}
	return append(epochs, newest)
}

// waitForEpoch waits until the current replicas of scopes have reached epoch, or gives up after maxEpochWait.
func (s *Store) waitForEpoch(ctx context.Context, scopes []scope, epoch model.EpochNumber) error {
	isBehind := func(selected scope) bool {
		r := s.replicas[selected.Partition].Load()
		if r == nil {
			return false
		}
		current, isCurrent := r.getPosition()
		return isCurrent && current.Epoch < epoch
	}
	progress := s.progress.Load()
	if !slices.ContainsFunc(scopes, isBehind) {
		return nil
	}
	start := time.Now()
	if failingSince := s.failingSince.Load(); failingSince != nil {
		start = *failingSince
	}
	waitContext, cancel := context.WithDeadline(ctx, start.Add(maxEpochWait))
	defer cancel()
	for ; slices.ContainsFunc(scopes, isBehind); progress = s.progress.Load() {
		select {
		case s.followRequests <- struct{}{}:
		default:
		}
		if admission.WaitForClose(waitContext, *progress) != nil {
			break
		}
	}
	return ctx.Err()
}
