// Package coverage reports the progress of origins, and the completeness of time windows, under a snapshot.
// docs/coverage.md states the rules.
//
// Invariants:
//   - Every result is a function of the snapshot's epoch: of the stream table at each shard's cut, and of the times of
//     the seal and of the shards' last reports.
//   - A service is classified on an evaluator of its partition, from the join of what all shards have about it.
//   - The state of an origin follows from its own instance and host, and only a fact ends it.
//   - A stream with watermarks can carry any service next, so its pendingTimes limit all services.
//   - Only a closing batch proves that no record is outstanding. Every other end passes through originStatus.applyEnd.
package coverage

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/shard"
)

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
	WaitForIndex(ctx context.Context, index uint64) error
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
	options        Options
	tables         *cache.Cache[model.LogPosition, *shard.Table]
	changeLogs     *cache.Cache[changeLogKey, *changeLog]
	partitions     *cache.Cache[partitionKey, *partitionView]
	reads          *cache.Cache[readKey, ReadCoverage]
	readFailures   *cache.Cache[string, time.Time]         // By tenant, the last failure of GetReadCoverage.
	fullBuildLocks [fullBuildLockCount]*semaphore.Weighted // By the hash of a tenant.
	latencies      admission.UsualLatencies
	prefetches     prefetchTable

	mutex sync.Mutex
	// recentCuts has the highest indexes, in ascending order, at which each shard was read. A table is derived from
	// the nearest earlier one in the cache and the batch headers in between, which are far fewer than the streams.
	recentCuts map[model.ShardID][]uint64
	locks      map[lockKey]*semaphore.Weighted
}

// NewService registers the RPC handlers.
func NewService(options Options) *Service {
	options.CacheBytes = cmp.Or(options.CacheBytes, 256<<20)
	const readCacheBytes = 256 << 10
	cacheBytes := options.CacheBytes
	s := &Service{
		options:    options,
		tables:     cache.New[model.LogPosition, *shard.Table](cacheBytes / 8),
		changeLogs: cache.New[changeLogKey, *changeLog](cacheBytes * 3 / 8),
		partitions: cache.New[partitionKey, *partitionView](cacheBytes / partitionCacheDivisor),
		reads:      cache.New[readKey, ReadCoverage](readCacheBytes), readFailures: cache.New[string, time.Time](readCacheBytes),
		recentCuts: map[model.ShardID][]uint64{},
		locks:      map[lockKey]*semaphore.Weighted{},

		fullBuildLocks: newFullBuildLocks(),
	}
	options.Transport.Handle(historyMethod, s.handleHistory)
	options.Transport.Handle(checkMethod, s.handleCheck)
	options.Transport.Handle(changesMethod, s.handleChanges)
	options.Transport.HandleMessage(prefetchMethod, s.handlePrefetch)
	rpc.Register(options.Transport, originsMethod, s.handleOrigins)
	rpc.Register(options.Transport, readCoverageMethod, s.handleReadCoverage)
	return s
}

// getLock returns the lock that guards the change logs of a shard.
func (s *Service) getLock(key lockKey) *semaphore.Weighted {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.locks[key] == nil {
		s.locks[key] = semaphore.NewWeighted(1)
	}
	return s.locks[key]
}

// ClearCaches drops the cached stream tables.
func (s *Service) ClearCaches() {
	s.tables.Clear()
	s.changeLogs.Clear()
	s.partitions.Clear()
	s.reads.Clear()
}
