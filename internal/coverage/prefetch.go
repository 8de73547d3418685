package coverage

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/wire"
)

// A view needs the changes of every shard, so its derivation waits for the slowest node. Both evaluators of a partition in
// use therefore derive it when an epoch is sealed, and a request finds it. No result depends on that.

const (
	prefetchMethod = "coverage.prefetch.v1"
	// minPrefetchedEntryCount limits prefetching, which calls every node twice a second, to tenants of about 500 instances.
	minPrefetchedEntryCount = 64
	// An evaluator announces the requests for a partition once per demandInterval, which both then prefetch for demandLifetime.
	demandInterval, demandLifetime = 10 * time.Second, time.Minute
	// prefetchedViewCount is the number of views of a partition that stay cached without a request.
	prefetchedViewCount = 4
	// prefetchTimeout lets a partition continue with a later epoch.
	prefetchTimeout = 10 * time.Second
)

// prefetchKey is the payload of prefetchMethod.
type prefetchKey struct {
	Tenant    string `cbor:"1,keyasint"`
	Partition int    `cbor:"2,keyasint"`
}

type prefetchState struct {
	demandedAt time.Time
	// canBuild permits one build from whole tables for each announcement, so that views that exceed the cache are not built
	// for every epoch.
	canBuild  bool
	isRunning bool
	viewKeys  []partitionKey // Of the last prefetched views, the oldest first. The running prefetch owns it.
}

// prefetchTable has the partitions that this node prefetches. The zero value is empty.
type prefetchTable struct {
	mutex  sync.Mutex
	states map[prefetchKey]*prefetchState
}

// addDemand reports whether the last demand for key is older than minAge, and then renews it.
func (t *prefetchTable) addDemand(key prefetchKey, minAge time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.states == nil {
		t.states = map[prefetchKey]*prefetchState{}
	}
	state := t.states[key]
	if state == nil {
		state = &prefetchState{}
		t.states[key] = state
	} else if time.Since(state.demandedAt) < minAge {
		return false
	}
	state.demandedAt, state.canBuild = time.Now(), true
	return true
}

// recordDemand notes that a request has used view.
func (s *Service) recordDemand(tenant string, partition int, view *partitionView) {
	view.isRequested.Store(true)
	key := prefetchKey{tenant, partition}
	if view.entryCount < minPrefetchedEntryCount || !s.prefetches.addDemand(key, demandInterval) {
		return
	}
	for _, peer := range s.listEvaluators(tenant, partition) {
		_ = s.options.Transport.Send(peer, rpc.Control, prefetchMethod, wire.Marshal(key)) // The next one repeats it.
	}
}

func (s *Service) handlePrefetch(_ model.Peer, message []byte) {
	var key prefetchKey
	if wire.Unmarshal(message, &key) == nil && key.Partition >= 0 && key.Partition < shard.PartitionCount {
		s.prefetches.addDemand(key, 0)
	}
}

// RunPrefetch derives the views of the partitions in use for each new epoch, until ctx ends.
func (s *Service) RunPrefetch(ctx context.Context) {
	var prefetches sync.WaitGroup
	defer prefetches.Wait()
	var lastEpoch *catalog.Epoch
	for ctx.Err() == nil {
		state := s.options.Catalog.State()
		index := state.GetIndex()
		if epoch := state.GetNewestEpoch(); epoch != nil && (lastEpoch == nil || epoch.Number != lastEpoch.Number) {
			lastEpoch = epoch
			s.startPrefetches(ctx, &prefetches)
		}
		if s.options.Catalog.WaitForIndex(ctx, index+1) != nil {
			_ = admission.Sleep(ctx, time.Second) // The loop checks ctx.
		}
	}
}

// startPrefetches skips a partition whose previous prefetch still runs.
func (s *Service) startPrefetches(ctx context.Context, prefetches *sync.WaitGroup) {
	table := &s.prefetches
	table.mutex.Lock()
	defer table.mutex.Unlock()
	maps.DeleteFunc(table.states, func(_ prefetchKey, state *prefetchState) bool {
		return time.Since(state.demandedAt) > demandLifetime
	})
	for key, state := range table.states {
		if state.isRunning {
			continue
		}
		canBuild := state.canBuild
		state.isRunning, state.canBuild = true, false
		prefetches.Go(func() {
			_ = s.prefetchView(ctx, key, state, canBuild) // A request derives a missing view, and reports the error.
			table.mutex.Lock()
			defer table.mutex.Unlock()
			state.isRunning = false
		})
	}
}

func (s *Service) prefetchView(ctx context.Context, key prefetchKey, state *prefetchState, canBuild bool) (err error) {
	defer admission.RecoverPanic(&err)
	visibleEpoch := s.options.Catalog.State().GetVisibleEpoch(key.Tenant)
	if visibleEpoch == nil || !slices.Contains(s.listEvaluators(key.Tenant, key.Partition), s.options.Transport.Self()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, prefetchTimeout)
	defer cancel()
	ctx, request := admission.Start(ctx, admission.Investigation, key.Tenant)
	defer request.Finish()
	epoch := newEpochState(catalog.Snapshot{Tenant: key.Tenant, Epoch: visibleEpoch})
	viewKey := epoch.getPartitionKey(key.Partition)
	if slices.Contains(state.viewKeys, viewKey) || !canBuild && s.findPrecedingPartition(viewKey).cuts == nil {
		return nil
	}
	if _, err := s.getPartition(ctx, &epoch, key.Partition); err != nil {
		return err
	}
	if state.viewKeys = append(state.viewKeys, viewKey); len(state.viewKeys) > prefetchedViewCount {
		if view, exists := s.partitions.Get(state.viewKeys[0]); exists && !view.isRequested.Load() {
			s.partitions.Remove(state.viewKeys[0])
		}
		state.viewKeys = slices.Delete(state.viewKeys, 0, 1)
	}
	return nil
}
