package analysisstore

import (
	"cmp"
	"context"
	"slices"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	// MaxRecordBytes is the size limit of a record before its compression.
	MaxRecordBytes = 16 << 20
	// maxRequiredCopyCount survives the loss of two machines.
	maxRequiredCopyCount = 3
	// spareHolderCount further nodes get the file at once, so that the slowest ones delay no publication.
	spareHolderCount = 2
)

type storeRequest struct {
	ID           catalog.AnalysisID `cbor:"1,keyasint"`
	CatalogIndex uint64             `cbor:"2,keyasint"` // Of the seal of ID.Epoch.
	File         []byte             `cbor:"3,keyasint"`
}

type prefetchRequest struct {
	ID      catalog.AnalysisID `cbor:"1,keyasint"`
	Version uint32             `cbor:"2,keyasint"`
	Holders []model.NodeID     `cbor:"3,keyasint"`
}

// Publish makes data, the analysis of snapshot, the tenant's record from the next epoch on. tick is in Unix nanoseconds.
// It returns CodeConflict if that tick or a later one is published, or if snapshot is outdated.
func (s *Store[Record]) Publish(ctx context.Context, snapshot catalog.Snapshot, tick int64, data []byte) error {
	if len(data) > MaxRecordBytes {
		return model.Errorf(model.CodeTooLarge, "the analysis has size_bytes=%d, above limit_bytes=%d",
			len(data), MaxRecordBytes)
	}
	if s.state.HasAnalysisTick(snapshot.Tenant, tick) {
		return model.Errorf(model.CodeConflict, "the analysis of tick=%d or a later one is already published", tick)
	}
	file := zstd.EncodeTo(nil, data)
	id := catalog.AnalysisID{Epoch: snapshot.Epoch.Number, Checksum: xxh3.Hash(file)}
	request := storeRequest{ID: id, CatalogIndex: snapshot.Epoch.CatalogIndex, File: file}
	err := admission.CallAll(ctx, func(ctx context.Context) error { return s.storeCopies(ctx, request) },
		func(ctx context.Context) error { return s.distributeRecord(ctx, id, file) })
	if err != nil {
		s.records.Remove(id)
		return err
	}
	return s.options.Catalog.PublishAnalysis(ctx, catalog.PublishAnalysisCommand{
		Tenant: snapshot.Tenant, ID: id, Tick: tick, Version: s.options.Version, Publisher: s.options.Transport.Self().ID,
	})
}

// getRequiredCopyCount returns a majority of a small cluster, which can lose no more nodes than the catalog can.
func getRequiredCopyCount(memberCount int) int { return min(memberCount/2+1, maxRequiredCopyCount) }

func countZones(nodes []*catalog.Node) int {
	zones := map[string]bool{}
	for _, node := range nodes {
		zones[node.Zone] = true
	}
	return len(zones)
}

// interleaveZones returns the first node of each zone, then the second of each, and so on.
func interleaveZones(nodes []*catalog.Node) []*catalog.Node {
	countByZone, rankByNode := map[string]int{}, map[model.NodeID]int{}
	for _, node := range nodes {
		rankByNode[node.ID] = countByZone[node.Zone]
		countByZone[node.Zone]++
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b *catalog.Node) int {
		return cmp.Compare(rankByNode[a.ID], rankByNode[b.ID])
	})
}

// storeCopies returns once enough nodes have fsynced the file. They are in two zones, unless only one is up.
func (s *Store[Record]) storeCopies(ctx context.Context, request storeRequest) (err error) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	type outcome struct {
		node *catalog.Node
		err  error
	}
	candidates := interleaveZones(s.listNodes())
	requiredCount, requiredZoneCount := getRequiredCopyCount(len(s.state.ListNodes())), min(countZones(candidates), 2)
	outcomes, pendingCount := make(chan outcome, len(candidates)), 0
	var holders []*catalog.Node
	for len(holders) < requiredCount || countZones(holders) < requiredZoneCount {
		for ; len(candidates) > 0 && pendingCount < max(requiredCount+spareHolderCount-len(holders), 1); pendingCount++ {
			node := candidates[0]
			candidates = candidates[1:]
			go func() {
				_, err := rpc.Invoke[storeRequest, struct{}](ctx, s.options.Transport, node.Peer, rpc.Bulk, methodStore, request)
				outcomes <- outcome{node, err}
			}()
		}
		if pendingCount == 0 {
			return model.Errorf(model.CodeUnavailable,
				"the analysis has copy_count=%d in zone_count=%d, and needs %d in %d; last error: %v",
				len(holders), countZones(holders), requiredCount, requiredZoneCount, err)
		}
		result := <-outcomes
		pendingCount--
		switch {
		case result.err == nil:
			holders = append(holders, result.node)
		case model.HasCode(result.err, model.CodeConflict):
			return result.err
		default:
			err = result.err
		}
	}
	return nil
}

func (s *Store[Record]) handleStore(ctx context.Context, request storeRequest) (struct{}, error) {
	err := cmp.Or(verifyFile(request.ID, request.File), s.options.Catalog.WaitForIndex(ctx, request.CatalogIndex))
	if err == nil {
		err = s.files.writeFile(request.ID, request.File)
	}
	return struct{}{}, err
}

// distributeRecord decodes file, and tells the other nodes to fetch it from this one and do the same. They have the time
// of the commit and of the next seal for that, so it does not wait for them.
func (s *Store[Record]) distributeRecord(ctx context.Context, id catalog.AnalysisID, file []byte) error {
	cached, sizeBytes, err := s.decodeFile(file) // A record that cannot be decoded would fail every request.
	if err != nil {
		return err
	} else if err := s.files.checkNotObsolete(id); err != nil { // An erasure may already have cleared the caches.
		return err
	}
	s.records.Put(id, cached, sizeBytes)
	request := prefetchRequest{ID: id, Version: s.options.Version, Holders: []model.NodeID{s.options.Transport.Self().ID}}
	callContext := admission.DetachSlot(context.WithoutCancel(ctx))
	for _, node := range s.listSources(nil) {
		go func() {
			ctx, cancel := context.WithTimeout(callContext, transferTimeout)
			defer cancel()
			// After a failure, Run or the first request fetches the record.
			_, _ = rpc.Invoke[prefetchRequest, struct{}](ctx, s.options.Transport, node.Peer, rpc.Control, methodPrefetch, request)
		}()
	}
	return nil
}

func (s *Store[Record]) handlePrefetch(ctx context.Context, request prefetchRequest) (_ struct{}, err error) {
	if request.Version == s.options.Version {
		_, err = s.loadRecord(context.WithoutCancel(ctx), request.ID, request.Holders)
	}
	return struct{}{}, err
}
