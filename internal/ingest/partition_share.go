package ingest

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	pingMethod   = "ingest.ping"
	pingInterval = time.Second
	pingTimeout  = 5 * time.Second
)

// partitionShare is the part of each tenant's rate that this node and those that it reaches may admit. They leave a share
// to each shard that can commit without them, because its usage reports do not arrive. It is safe for concurrent use.
type partitionShare struct {
	listShards func() []*catalog.Shard
	// listUnreachable can block.
	listUnreachable func() []model.NodeID

	foreignShare atomic.Pointer[float64] // Nil before the first update.
	isRecent     atomic.Bool             // An update is running, or has ended within pingInterval.
}

// getShare returns a number in (0, 1]. It updates it in the background, so only tenants with a rate cause pings.
func (p *partitionShare) getShare() float64 {
	if !p.isRecent.Load() && p.isRecent.CompareAndSwap(false, true) {
		go func() {
			p.foreignShare.Store(new(computeForeignShare(p.listShards(), p.listUnreachable())))
			time.AfterFunc(pingInterval, func() { p.isRecent.Store(false) })
		}()
	}
	if foreignShare := p.foreignShare.Load(); foreignShare != nil {
		return 1 - *foreignShare
	}
	return 1
}

// computeForeignShare returns the fraction of shards that have a majority among unreachableNodes. It is below 1.
func computeForeignShare(shards []*catalog.Shard, unreachableNodes []model.NodeID) float64 {
	foreignCount := 0
	for _, shard := range shards {
		unreachableCount := 0
		for _, id := range shard.Voters {
			if slices.Contains(unreachableNodes, id) {
				unreachableCount++
			}
		}
		if unreachableCount > len(shard.Voters)/2 {
			foreignCount++
		}
	}
	if foreignCount == len(shards) { // This side commits nothing, so a 429 would only hide its 503.
		return 0
	}
	return float64(foreignCount) / float64(len(shards))
}

// listUnreachableNodes asks the nodes themselves, because the catalog is out of date on the side without its majority.
func (s *Service) listUnreachableNodes() (ids []model.NodeID) {
	ctx, cancel := context.WithTimeout(context.Background(), pingTimeout)
	defer cancel()
	var mutex sync.Mutex
	var pings sync.WaitGroup
	for _, node := range s.options.Catalog.ListNodes() {
		pings.Go(func() {
			_, err := s.options.Transport.Call(ctx, node.Peer, rpc.Control, pingMethod, nil)
			if mutex.Lock(); err != nil {
				ids = append(ids, node.ID)
			}
			mutex.Unlock()
		})
	}
	pings.Wait()
	return ids
}

func handlePing(context.Context, model.Peer, []byte) ([]byte, error) { return nil, nil }
