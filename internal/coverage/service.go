// Package coverage reports the progress of origins, and the completeness of time windows, under a snapshot.
// docs/ingest.md states the rules.
//
// Invariants:
//   - Every result is a function of the snapshot's epoch: of the stream table at each shard's cut, and of the times of
//     the seal and of the shards' last reports.
//   - A service is judged on one node, from the join of what all shards have about it.
package coverage

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/shard"
)

const maxRecentCuts = 8

// PartOpener is the part of tier.Store that the Service uses.
type PartOpener interface {
	OpenPart(ctx context.Context, entry *catalog.Part) (*part.Reader, error)
}

// Shards is the part of shard.Manager that the Service uses.
type Shards interface {
	Commit(ctx context.Context, id model.ShardID, command shard.Command) (model.LogPosition, error)
	ReadHistory(ctx context.Context, position model.LogPosition) (shard.History, error)
}

// Catalog is the part of control.Client that the Service uses.
type Catalog interface {
	State() *catalog.State
	Sync(ctx context.Context) error
	ResolveSnapshot(ctx context.Context, tenant, id string) (catalog.Snapshot, error)
	WaitForCommits(ctx context.Context, positions []model.LogPosition) error
}

// Options configures a Service.
type Options struct {
	Transport  *rpc.Transport
	Catalog    Catalog
	Shards     Shards
	Store      PartOpener
	CacheBytes int64 // Limit on cached stream tables and partitions. Default 256 MiB.
}

// Service answers coverage requests on any node. It is safe for concurrent use.
type Service struct {
	options    Options
	views      *cache.Cache[model.LogPosition, *shardView]
	changes    *cache.Cache[changesKey, *partitionChanges]
	partitions *cache.Cache[partitionKey, *partitionView]

	mutex sync.Mutex
	// recentCuts has the highest indexes, in ascending order, at which each shard was read. A view is derived from
	// the nearest earlier one in the cache and the batch headers in between, which are far fewer than the streams.
	recentCuts map[model.ShardID][]uint64
}

// NewService registers the RPC handlers.
func NewService(options Options) *Service {
	cacheBytes := cmp.Or(options.CacheBytes, 256<<20)
	s := &Service{
		options:    options,
		views:      cache.New[model.LogPosition, *shardView](cacheBytes * 3 / 8),
		changes:    cache.New[changesKey, *partitionChanges](cacheBytes / 8),
		partitions: cache.New[partitionKey, *partitionView](cacheBytes / 2),
		recentCuts: map[model.ShardID][]uint64{},
	}
	options.Transport.Handle(historyMethod, s.handleHistory)
	options.Transport.Handle(checkMethod, s.handleCheck)
	rpc.Register(options.Transport, changesMethod, s.handleChanges)
	rpc.Register(options.Transport, originsMethod, s.handleOrigins)
	return s
}

// getView returns the streams at position, which is a cut of epoch.
func (s *Service) getView(
	ctx context.Context,
	epoch model.EpochNumber,
	position model.LogPosition,
) (*shardView, error) {
	return s.views.GetOrCompute(ctx, position, func(ctx context.Context) (*shardView, int64, error) {
		return s.readView(ctx, epoch, position)
	})
}

func (s *Service) readView(
	ctx context.Context,
	epoch model.EpochNumber,
	position model.LogPosition,
) (*shardView, int64, error) {
	previous, known := s.findPrecedingView(position), shard.NewTable()
	if previous != nil {
		known = previous.table
	}
	history, err := s.readHistory(ctx, epoch, position, known)
	if err != nil {
		return nil, 0, err
	}
	view := newShardView(history.Base.Advance(history.Headers, position.Index), previous)
	s.addRecentCut(position.Shard, position.Index)
	return view, view.getSizeBytes(), nil
}

func (s *Service) addRecentCut(id model.ShardID, cut uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cuts := s.recentCuts[id]
	if index, found := slices.BinarySearch(cuts, cut); !found {
		cuts = slices.Insert(cuts, index, cut)
		s.recentCuts[id] = cuts[max(len(cuts)-maxRecentCuts, 0):]
	}
}

// findPrecedingView returns the cached view of the shard with the highest recent cut up to position, or nil.
func (s *Service) findPrecedingView(position model.LogPosition) *shardView {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, cut := range slices.Backward(s.recentCuts[position.Shard]) {
		if cut > position.Index {
			continue
		}
		if view, found := s.views.Get(model.LogPosition{Shard: position.Shard, Index: cut}); found {
			return view
		}
	}
	return nil
}

// ClearCaches drops the cached stream tables.
func (s *Service) ClearCaches() {
	s.views.Clear()
	s.changes.Clear()
	s.partitions.Clear()
}
