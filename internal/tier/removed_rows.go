package tier

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/tier/bucket"
)

// One resent row replaces only one lost row, although several blocks and parts can have its equal. A comparison therefore
// skips the resent rows that earlier ones have used. The object of a catalog.RemovedRows has their hashes, as ascending
// little-endian uint64.

// ErrRemovedRowsLost means that the object of a catalog.RemovedRows is missing or corrupt.
var ErrRemovedRowsLost = errors.New("the object with the hashes of used resent rows is missing or corrupt; restore it before you accept duplicates")

// usedRows is the state of one comparison. A nil value skips and records nothing.
type usedRows struct {
	earlierHashes [][]uint64     // Each list ascends.
	skippedCounts map[uint64]int // Of the current search, by hash.
	erasedCounts  map[uint64]int // Of the used rows that the current search has not found, by hash.
	newHashes     []uint64       // Of the current search.
}

// hashUsedRow includes the tenant and signal of rows, because the hashes are compared across blocks.
func hashUsedRow(rows *block.Block, rowHash xxh3.Uint128) uint64 {
	return rowHash.Lo ^ xxh3.HashStringSeed(rows.Tenant, uint64(rows.Signal))
}

func hashUsedRows(rows *block.Block, rowHashes []xxh3.Uint128) []uint64 {
	hashes := make([]uint64, len(rowHashes))
	for row, rowHash := range rowHashes {
		hashes[row] = hashUsedRow(rows, rowHash)
	}
	return hashes
}

// countErasedRows sets erasedCounts for the rowHashes of searched rows. It must follow all calls of removeUsedRows.
func (u *usedRows) countErasedRows(rows *block.Block, rowHashes []xxh3.Uint128) {
	if u == nil {
		return
	}
	u.erasedCounts = countRemovedRows(hashUsedRows(rows, rowHashes), u.earlierHashes)
	for hash := range u.erasedCounts {
		u.erasedCounts[hash] -= u.skippedCounts[hash]
	}
}

// takeErasedRow reports whether another used row with rowHash is missing, because a mask has changed it since.
func (u *usedRows) takeErasedRow(rows *block.Block, rowHash xxh3.Uint128) bool {
	if u == nil || u.erasedCounts[hashUsedRow(rows, rowHash)] == 0 {
		return false
	}
	u.erasedCounts[hashUsedRow(rows, rowHash)]--
	return true
}

// removeUsedRows returns the other stored rows, and their rowHashes.
func (u *usedRows) removeUsedRows(rows *block.Block, rowHashes []xxh3.Uint128) (*block.Block, []xxh3.Uint128) {
	if u == nil || len(u.earlierHashes) == 0 {
		return rows, rowHashes
	}
	hashes := hashUsedRows(rows, rowHashes)
	usedCounts := countRemovedRows(hashes, u.earlierHashes)
	var unusedRows []uint32
	for row, hash := range hashes {
		if u.skippedCounts[hash] < usedCounts[hash] {
			u.skippedCounts[hash]++
		} else {
			unusedRows = append(unusedRows, uint32(row))
		}
	}
	return rows.Take(unusedRows), gatherHashes(rowHashes, unusedRows)
}

// addRow records a stored row that replaces one of rows.
func (u *usedRows) addRow(rows *block.Block, rowHash xxh3.Uint128) {
	if u != nil {
		u.newHashes = append(u.newHashes, hashUsedRow(rows, rowHash))
	}
}

// finishSearch makes the next search skip the rows that the current one has used.
func (u *usedRows) finishSearch() {
	if slices.Sort(u.newHashes); len(u.newHashes) > 0 {
		u.earlierHashes = append(u.earlierHashes, u.newHashes)
	}
}

// countRemovedRows returns how often each of hashes is in blockHashes. It omits those that are not.
func countRemovedRows(hashes []uint64, blockHashes [][]uint64) map[uint64]int {
	hashes = slices.Compact(slices.Sorted(slices.Values(hashes)))
	counts := map[uint64]int{}
	for _, removedHashes := range blockHashes {
		index := 0
		for _, hash := range removedHashes {
			for index < len(hashes) && hashes[index] < hash {
				index++
			}
			if index < len(hashes) && hashes[index] == hash {
				counts[hash]++
			}
		}
	}
	return counts
}

// ListSharingRemovals returns the catalog.RemovedRows that the comparison of an absent part needs.
func (s *Store) ListSharingRemovals(entry *catalog.Part) []catalog.RemovedRows {
	return slices.DeleteFunc(slices.Clone(s.Catalog.State().ListRemovedRows()), func(removed catalog.RemovedRows) bool {
		return !removed.CanShareResends(entry)
	})
}

// ListAbsentParts returns the live parts that the plans of the next epoch omit.
func (s *Store) ListAbsentParts() []*catalog.Part {
	return s.Catalog.State().ListParts(func(entry *catalog.Part) bool { return entry.IsLive() && entry.IsAbsent() })
}

// WriteRemovedRows returns nil if no other part needs the used rows of resent. The caller must commit or Abandon the object.
func (s *Store) WriteRemovedRows(ctx context.Context, entry *catalog.Part, resent ResentRows) (*catalog.RemovedRows, error) {
	removed := &catalog.RemovedRows{Segments: entry.Segments, AllRowsEpoch: entry.AllRowsEpoch, ResendEpoch: entry.Absence.ResendEpoch}
	isSharing := func(other *catalog.Part) bool { return other.ID != entry.ID && removed.CanShareResends(other) }
	if !slices.ContainsFunc(s.ListAbsentParts(), isSharing) {
		return nil, nil //nolint:nilnil // No object is needed.
	}
	hashes := slices.Concat(resent.usedHashes...)
	slices.Sort(hashes)
	data, err := binary.Append(nil, binary.LittleEndian, hashes)
	if err != nil {
		return nil, err
	}
	locations, err := s.Put(ctx, data, model.Cold)
	if err != nil {
		return nil, err
	}
	removed.Object, removed.SizeBytes, removed.Checksum = locations[0], int64(len(data)), xxh3.Hash(data)
	return removed, nil
}

func (s *Store) readRemovedRows(ctx context.Context, removed catalog.RemovedRows) ([]uint64, error) {
	data, err := s.Bucket.Client.ReadRange(ctx, bucket.GetObjectKey(removed.Object.Copy), 0, removed.SizeBytes)
	if errors.Is(err, objstore.ErrMissing) || model.HasCode(err, model.CodeCorrupt) ||
		err == nil && xxh3.Hash(data) != removed.Checksum {
		s.Logger.Error(ErrRemovedRowsLost.Error(), "key", bucket.GetObjectKey(removed.Object.Copy))
		return nil, ErrRemovedRowsLost
	} else if err != nil {
		return nil, err
	}
	hashes := make([]uint64, len(data)/8)
	_, err = binary.Decode(data, binary.LittleEndian, hashes)
	return hashes, err
}
