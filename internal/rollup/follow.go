package rollup

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// maxEpochWait is how long a copy waits for a replica, and a read for one that fails to advance.
	maxEpochWait = 10 * time.Second
	// maxQueryEpochWait is how long a query waits for a replica before it tries the other one.
	maxQueryEpochWait = 100 * time.Millisecond
	// catchUpStride limits the epochs of one advance.
	catchUpStride = 16
	// maxFollowLag is the lag above which a replica is attached again, because its epochs and flushes expire.
	maxFollowLag = time.Minute
)

// follower creates and drops the replicas of a node, and advances them to each epoch.
type follower struct {
	*replicaSet
	checkpoints         *checkpointer
	inbox               *cache.Cache[deliveryKey, deliveredRange]
	isRunning, isLoaded atomic.Bool

	attachMutex     sync.Mutex // Guards tenures, and the positions of the replicas that are not current.
	tenures         [PartitionCount]tenure
	hasAttachFailed atomic.Bool // In the last updateReplicas.

	followMutex    sync.Mutex // Guards the positions of the current replicas.
	followRequests chan struct{}
	progress       atomic.Pointer[chan struct{}] // Closed and replaced after each attempt to advance.
	failingSince   atomic.Pointer[time.Time]     // Nil if the last attempt succeeded.
}

func (f *follower) notifyProgress() { close(*f.progress.Swap(new(make(chan struct{})))) }

// followEpochs advances the current replicas to the newest epoch.
func (f *follower) followEpochs(ctx context.Context) (err error) {
	f.followMutex.Lock()
	defer f.followMutex.Unlock()
	defer f.notifyProgress()
	groups := groupByEpoch(f.listCurrentReplicas())
	newest := f.getNewestPosition()
	for _, group := range groups {
		err = errors.Join(err, f.followGroup(ctx, group, newest))
	}
	if err == nil {
		f.failingSince.Store(nil)
	} else {
		f.failingSince.CompareAndSwap(nil, new(time.Now()))
	}
	return err
}

func (f *follower) followGroup(ctx context.Context, group []*replica, newest *position) error {
	previous, _ := group[0].getPosition()
	if previous.Epoch >= newest.Epoch {
		return nil
	}
	isCopied := f.needsFlushes(group, previous, newest) && f.shouldCopy(ctx, group, previous, newest)
	if previous.canReach(newest, maxFollowLag) && !isCopied {
		defer prometheus.NewTimer(f.metrics.advanceSeconds).ObserveDuration()
		if err := f.catchUp(ctx, group, newest); !model.HasCode(err, model.CodeGone) {
			return err
		}
	}
	for _, r := range group {
		r.setCurrent(false)
	}
	return nil
}

// needsFlushes reports whether group, which is at previous, lacks the delivery of an entry that has been flushed.
func (f *follower) needsFlushes(group []*replica, previous, newest *position) bool {
	record := &advance{Positions: []*position{newest}}
	missingRanges := f.addDeliveredPartials(record, group, listEpochRanges(previous, record.Positions))
	return slices.ContainsFunc(missingRanges, func(missing epochRange) bool {
		return missing.entries.After < f.options.Catalog.State().GetShard(missing.entries.Shard).FlushedIndex
	})
}

// catchUp advances replicas with one position to newest. The error is CodeGone if a flush that they need is deleted.
func (f *follower) catchUp(ctx context.Context, group []*replica, newest *position) error {
	for previous, _ := group[0].getPosition(); previous.Epoch < newest.Epoch; {
		positions := f.selectNextPositions(previous.Epoch, newest)
		if err := f.advanceGroup(ctx, group, previous, positions); err != nil {
			return err
		}
		previous = positions[len(positions)-1]
	}
	return nil
}

// selectNextPositions returns the positions of the next advance from the epoch previous toward newest.
func (f *follower) selectNextPositions(previous model.EpochNumber, newest *position) (positions []*position) {
	for number := previous + 1; number < newest.Epoch; number++ {
		switch epoch := f.options.Catalog.State().GetEpoch(number); {
		case epoch == nil:
		case number%catchUpStride == 0:
			return append(positions, newPosition(epoch, newest.ImportCount))
		default:
			positions = append(positions, newPosition(epoch, newest.ImportCount))
		}
	}
	return append(positions, newest)
}

// watchEpochs requests an advance to each epoch as soon as it is sealed, until ctx ends.
func (f *follower) watchEpochs(ctx context.Context) {
	var requestedEpoch model.EpochNumber
	for ctx.Err() == nil {
		state := f.options.Catalog.State()
		index, newest := state.GetIndex(), state.GetNewestEpoch()
		if newest != nil && newest.Number != requestedEpoch {
			requestedEpoch = newest.Number
			wakeTask(f.followRequests)
		}
		if f.options.Catalog.WaitForIndex(ctx, index+1) != nil || state.GetIndex() == index {
			_ = admission.Sleep(ctx, followInterval)
		}
	}
}

// selectEpochTimeout returns the timeout of waitForEpoch for the request of ctx, if that has an alternative.
func selectEpochTimeout(ctx context.Context) time.Duration {
	if admission.IsQuery(ctx) {
		return maxQueryEpochWait
	}
	return maxEpochWait
}

// waitForEpoch waits until the current replicas of scopes have reached epoch, or gives up after timeout.
func (f *follower) waitForEpoch(ctx context.Context, scopes []scope, epoch model.EpochNumber, timeout time.Duration) error {
	return f.waitWhileBehind(ctx, scopes, timeout, func(selectedScope scope) bool {
		r := f.replicas[selectedScope.Partition].Load()
		if r == nil {
			return false
		}
		current, isCurrent := r.getPosition()
		if !isCurrent || current.Epoch >= epoch {
			return false
		}
		// An attempt without a new epoch would wake this waiter at once, and both would spin.
		if current.Epoch < f.options.Catalog.State().GetNewestEpoch().Number {
			wakeTask(f.followRequests)
		}
		return true
	})
}

// waitForAttachment waits until the replicas of scopes are loaded and current, or gives up after timeout.
func (f *follower) waitForAttachment(ctx context.Context, scopes []scope, timeout time.Duration) error {
	return f.waitWhileBehind(ctx, scopes, timeout, func(selectedScope scope) bool {
		r := f.replicas[selectedScope.Partition].Load()
		return f.isRunning.Load() && (!f.isLoaded.Load() || r != nil && r.isAttaching())
	})
}

func (f *follower) waitWhileBehind(
	ctx context.Context, scopes []scope, timeout time.Duration, isBehind func(scope) bool,
) error {
	startTime := time.Now()
	for progress := f.progress.Load(); !f.directory.IsStalled() && slices.ContainsFunc(scopes, isBehind); {
		deadline := startTime.Add(timeout)
		if failingSince := f.failingSince.Load(); failingSince != nil {
			deadline = failingSince.Add(maxEpochWait)
		} else if f.hasAttachFailed.Load() {
			deadline = startTime.Add(maxEpochWait)
		}
		waitContext, cancel := context.WithDeadline(ctx, deadline)
		err := admission.WaitForClose(waitContext, *progress)
		if cancel(); err != nil {
			return ctx.Err()
		}
		progress = f.progress.Load()
	}
	return nil
}

// GetFollowLag returns how far the slowest current replica is behind the newest epoch. Gaps do not count.
func (f *follower) GetFollowLag() (lag time.Duration) {
	replicas := f.listCurrentReplicas()
	newest := f.options.Catalog.State().GetNewestEpoch() // Not nil once a replica is current.
	for _, r := range replicas {
		lag = max(lag, r.getLag(newest))
	}
	return lag
}
