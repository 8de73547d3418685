// Package coverage reports the progress of sources, and the completeness of time windows, under a snapshot.
// Every result is a function of the snapshot's epoch: of the stream table at each shard's cut, and of the times of
// the seal and of the shards' last reports. docs/ingest.md states the rules.
package coverage

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	historyMethod = "coverage.history"
	// maxReadAttempts bounds the reads of one table, whose log range can become a part while it is read.
	maxReadAttempts = 3
	maxRecentCuts   = 8
	// viewBytesPerStream is the memory of a stream, its table entry and its index entries.
	viewBytesPerStream = 512
)

// PartOpener is the part of tier.Store that the Service uses.
type PartOpener interface {
	OpenPart(ctx context.Context, entry *catalog.Part) (*part.Reader, error)
}

// HistoryReader is the part of shard.Manager that the Service uses.
type HistoryReader interface {
	ReadHistory(ctx context.Context, position model.LogPosition) (shard.History, error)
}

// Catalog is the part of control.Client that the Service uses.
type Catalog interface {
	State() *catalog.State
	Sync(ctx context.Context) error
}

// Options configures a Service.
type Options struct {
	Transport  *rpc.Transport
	Catalog    Catalog
	Shards     HistoryReader
	Store      PartOpener
	CacheBytes int64 // Limit on cached stream tables. Default 256 MiB, which holds three epochs of 180,000 streams.
}

// Service answers coverage requests on any node. It is safe for concurrent use.
type Service struct {
	options Options
	views   *cache.Cache[model.LogPosition, *shardView]

	mutex sync.Mutex
	// recentCuts has the highest indexes, in ascending order, at which each shard was read. A view is derived from
	// the nearest earlier one in the cache and the batch headers in between, which are far fewer than the streams.
	recentCuts map[model.ShardID][]uint64
}

// NewService registers the RPC handlers.
func NewService(options Options) *Service {
	s := &Service{
		options: options, views: cache.New[model.LogPosition, *shardView](cmp.Or(options.CacheBytes, 256<<20)),
		recentCuts: map[model.ShardID][]uint64{},
	}
	options.Transport.Handle(historyMethod, s.handleHistory)
	options.Transport.Handle(checkMethod, s.handleCheck)
	return s
}

// getViews returns the streams of tenant at each of positions, which are cuts of epoch.
func (s *Service) getViews(ctx context.Context, tenant string, epoch model.EpochNumber, positions []model.LogPosition) ([]tenantView, error) {
	views := make([]tenantView, len(positions))
	var group errgroup.Group
	for index, position := range positions {
		if view, found := s.views.Get(position); found {
			views[index] = view.tenants[tenant]
			continue
		}
		group.Go(func() error {
			view, err := s.views.GetOrCompute(ctx, position, func(ctx context.Context) (*shardView, int64, error) {
				return s.readView(ctx, epoch, position)
			})
			if err == nil {
				views[index] = view.tenants[tenant]
			}
			return err
		})
	}
	return views, group.Wait()
}

func (s *Service) readView(ctx context.Context, epoch model.EpochNumber, position model.LogPosition) (*shardView, int64, error) {
	previous, known := s.findPrecedingView(position), shard.NewTable()
	if previous != nil {
		known = previous.table
	}
	table, err := s.readTable(ctx, epoch, position, known)
	if err != nil {
		return nil, 0, err
	}
	view := newShardView(table, previous)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cuts := s.recentCuts[position.Shard]
	if index, found := slices.BinarySearch(cuts, position.Index); !found {
		cuts = slices.Insert(cuts, index, position.Index)
		s.recentCuts[position.Shard] = cuts[max(len(cuts)-maxRecentCuts, 0):]
	}
	return view, int64(len(table.Streams)+1) * viewBytesPerStream, nil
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

// readTable returns the stream table at position, from the flushed part that contains it or else from a replica.
// known is the table at the same or an earlier index.
func (s *Service) readTable(ctx context.Context, epoch model.EpochNumber, position model.LogPosition, known *shard.Table) (table *shard.Table, err error) {
	if position.Index == known.Index {
		return known, nil
	}
	state := s.options.Catalog.State()
	for range maxReadAttempts {
		if entry := state.FindCoveragePart(position.Shard, position.Index); entry != nil {
			table, err = s.readFlushedTable(ctx, entry, position.Index)
		} else {
			table, err = s.readReplicatedTable(ctx, position, known)
		}
		if !model.HasCode(err, model.CodeMoved) {
			break
		}
		if err := s.options.Catalog.Sync(ctx); err != nil {
			return nil, err
		}
	}
	switch {
	case err == nil:
		return table, nil
	case state.GetEpoch(epoch) == nil:
		return nil, model.Errorf(model.CodeGone, "epoch=%d is no longer readable", epoch)
	default:
		return nil, model.Errorf(model.CodeUnavailable, "read the streams of shard=%d at index=%d: %v", position.Shard, position.Index, err)
	}
}

func (s *Service) readFlushedTable(ctx context.Context, entry *catalog.Part, index uint64) (*shard.Table, error) {
	reader, err := s.options.Store.OpenPart(ctx, entry)
	if err != nil {
		return nil, err
	}
	section, err := reader.ReadSection(ctx, shard.CoverageSection)
	if err != nil {
		return nil, err
	}
	history, err := shard.DecodeHistory(section)
	if err != nil {
		return nil, err
	}
	if history.Base == nil {
		return nil, model.Errorf(model.CodeCorrupt, "the stream history of part=%v has no base table", entry.ID)
	}
	return history.Base.Advance(history.Headers, index), nil
}

type historyRequest struct {
	Position   model.LogPosition
	KnownIndex uint64 // The caller has the table at this index.
}

func (s *Service) readReplicatedTable(ctx context.Context, position model.LogPosition, known *shard.Table) (*shard.Table, error) {
	err := model.Errorf(model.CodeUnavailable, "no replica is known")
	for _, peer := range s.listReplicas(position.Shard) {
		var history shard.History
		if history, err = s.readHistory(ctx, peer, historyRequest{Position: position, KnownIndex: known.Index}); err == nil {
			return cmp.Or(history.Base, known).Advance(history.Headers, position.Index), nil
		} else if model.HasCode(err, model.CodeMoved) {
			break
		}
	}
	return nil, err
}

func (s *Service) readHistory(ctx context.Context, peer model.Peer, request historyRequest) (shard.History, error) {
	if peer.ID == s.options.Transport.Self().ID {
		return s.readLocalHistory(ctx, request)
	}
	response, err := s.options.Transport.Call(ctx, peer, rpc.Bulk, historyMethod, wire.Marshal(request))
	if err != nil {
		return shard.History{}, err
	}
	return shard.DecodeHistory(response)
}

func (s *Service) readLocalHistory(ctx context.Context, request historyRequest) (shard.History, error) {
	history, err := s.options.Shards.ReadHistory(ctx, request.Position)
	if err != nil {
		return shard.History{}, err
	}
	return history.TrimThrough(request.KnownIndex), nil
}

// listReplicas returns the nodes that can have a replica of a shard: those that are up first, and the leader first among them.
func (s *Service) listReplicas(id model.ShardID) []model.Peer {
	state := s.options.Catalog.State()
	entry := state.GetShard(id)
	if entry == nil {
		return nil
	}
	var up, down []model.Peer
	for _, nodeID := range slices.Concat([]model.NodeID{entry.Leader}, entry.Voters, entry.DesiredNodes) {
		switch node := state.GetNode(nodeID); {
		case node == nil || slices.Contains(up, node.Peer) || slices.Contains(down, node.Peer):
		case node.Up:
			up = append(up, node.Peer)
		default:
			down = append(down, node.Peer)
		}
	}
	return append(up, down...)
}

func (s *Service) handleHistory(ctx context.Context, _ model.Peer, encoded []byte) ([]byte, error) {
	var request historyRequest
	if err := wire.Unmarshal(encoded, &request); err != nil {
		return nil, err
	}
	history, err := s.readLocalHistory(ctx, request)
	if err != nil {
		return nil, err
	}
	return history.Encode(), nil
}

// ClearCaches drops the cached stream tables.
func (s *Service) ClearCaches() { s.views.Clear() }
