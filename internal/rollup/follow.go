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
	// maxSeparateEpochs is the number of epochs for which one advance creates views.
	maxSeparateEpochs = 60
	// maxFollowLag is the lag above which a replica is attached again, because it would fetch too much at once.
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
	ctx, request := admission.Start(ctx, admission.Flush, "")
	defer request.Finish()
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
		step := advance{Store: s, group: group, cuts: previous.Cuts, importCount: importCount, isShared: true}
		epochCount := min(newest.Number-previous.Epoch, maxSeparateEpochs)
		for number := newest.Number + 1 - epochCount; number < newest.Number; number++ {
			if epoch := s.options.Catalog.State().GetEpoch(number); epoch != nil {
				step.epochs = append(step.epochs, epoch)
			}
		}
		step.epochs = append(step.epochs, newest)
		if err := step.run(ctx); !model.HasCode(err, model.CodeGone) {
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
