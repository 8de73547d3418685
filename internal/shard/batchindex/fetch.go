package batchindex

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	readIndexCopyMethod = "shard.read_index_copy"
	indexHedgeDelay     = 250 * time.Millisecond
	peerReadTimeout     = 5 * time.Second
	// The searches of one lossCheckInterval share the lookup of a lost object.
	lossCheckInterval                        = time.Second
	lossCheckCacheBytes, lossCheckEntryBytes = 1 << 20, 128
)

var errIndexIsNeeded = errors.New("the file can still exist")

// fetchFile reads a file from the store or from another replica's copy. It returns a file without records, and thus
// with another checksum, for one that is lost.
func (b *Index) fetchFile(ctx context.Context, entry *catalog.Part) ([]byte, error) {
	type source = func(context.Context) ([]byte, error)
	var storeError atomic.Pointer[error]
	readStore := func(ctx context.Context) ([]byte, error) {
		data, err := b.store.ReadFile(ctx, entry)
		storeError.Store(&err)
		return data, err
	}
	var sources []source
	for _, peer := range b.listPeers(entry.Log.Shard) {
		sources = append(sources, func(ctx context.Context) ([]byte, error) { return b.readPeerCopy(ctx, peer, entry) })
	}
	substituteIfLost := func(ctx context.Context) ([]byte, error) {
		if !isAbandoned(entry) && !b.store.IsLost(ctx, entry) {
			return nil, errIndexIsNeeded
		}
		return []byte(indexFileMagic), nil
	}
	switch {
	case isAbandoned(entry):
		sources = append(sources, substituteIfLost)
	case entry.GetTier() == model.Cold:
		sources = append(sources, readStore, substituteIfLost)
	default:
		sources = slices.Insert(sources, 0, readStore)
	}
	data, err := admission.Hedge(ctx, admission.HedgeOptions{AttemptCount: len(sources), Delay: indexHedgeDelay},
		func(ctx context.Context, attempt admission.Attempt) ([]byte, error) {
			return sources[attempt.Index](ctx)
		})
	if err != nil && ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if cause := storeError.Load(); err != nil && cause != nil && *cause != nil {
		return nil, *cause
	}
	return data, err
}

// isAbandoned reports whether the operator has given up the last copy of a file. Unlike an object, it cannot return.
func isAbandoned(entry *catalog.Part) bool { return len(entry.Locations) == 0 }

// isSubstitute reports whether file is what fetchFile returns for a lost entry.
func isSubstitute(file indexFile, entry *catalog.Part) bool {
	return int64(len(file)) != entry.SizeBytes
}

// lossCheck identifies a lookup. None outlasts the return of a part, whose rows a retry could otherwise double.
type lossCheck struct {
	file         model.PartID
	startTime    int64
	absenceEpoch model.EpochNumber
}

// isStillLost reports whether the substitute of entry is current.
func (b *Index) isStillLost(ctx context.Context, entry *catalog.Part) bool {
	if isAbandoned(entry) {
		return true
	}
	key := lossCheck{entry.ID, time.Now().Truncate(lossCheckInterval).UnixNano(), b.catalog.State().GetLastAbsenceEpoch()}
	isLost, err := b.lossChecks.GetOrCompute(ctx, key, func(ctx context.Context) (bool, int64, error) {
		return b.store.IsLost(ctx, entry), lossCheckEntryBytes, nil
	})
	return isLost || err != nil
}

// skipLostFile fails unless search can do without a lost file.
func (b *Index) skipLostFile(ctx context.Context, entry *catalog.Part, search *Search) error {
	search.LostEpoch, search.HasLostObject = max(search.LostEpoch, entry.BeginEpoch), search.HasLostObject || !isAbandoned(entry)
	if search.CanSkipLostObjects || isAbandoned(entry) || b.store.IsLostWithRows(ctx, entry, search.Rows) {
		return nil
	}
	return model.Errorf(model.CodeUnavailable, "batch index part=%d is lost, and stored records can be an earlier attempt of "+
		"this batch; restore its object, or send the records with timestamps or without an ID or a sequence", entry.ID)
}

// listPeers returns the other nodes that can have a copy of the files of shard.
func (b *Index) listPeers(shard model.ShardID) (peers []model.Peer) {
	state := b.catalog.State()
	entry := state.GetShard(shard)
	if entry == nil || b.mirrorDirectory == "" {
		return nil
	}
	for _, id := range slices.Concat(entry.Voters, entry.DesiredNodes) {
		node := state.GetNode(id)
		if node != nil && node.Up && id != b.transport.Self().ID &&
			!slices.Contains(peers, node.Peer) {
			peers = append(peers, node.Peer)
		}
	}
	return peers
}

func (b *Index) readPeerCopy(ctx context.Context, peer model.Peer, entry *catalog.Part) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, peerReadTimeout)
	defer cancel()
	data, err := rpc.Invoke[uint64, []byte](ctx, b.transport, peer, rpc.Bulk, readIndexCopyMethod, entry.Checksum)
	if err == nil && xxh3.Hash(data) != entry.Checksum {
		return nil, model.Errorf(model.CodeNotFound, "node=%s has no copy of part=%d", peer.ID, entry.ID)
	}
	return data, err
}

// handleReadCopy returns this node's copy of the file with checksum, or nil.
func (b *Index) handleReadCopy(_ context.Context, checksum uint64) ([]byte, error) {
	if file, isCached := b.files.Get(checksum); isCached {
		return file, nil
	}
	return b.readMirror(&catalog.Part{Checksum: checksum}), nil
}
