package tier

import (
	"context"
	"encoding/binary"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// RestoredRows finds rows among those of restored backups, which have no batch index. It is safe for concurrent use.
type RestoredRows struct {
	Store *Store

	mutex       sync.Mutex
	importCount int
	times       model.TimeRange // Includes the rows of importCount imports.
}

// CanInclude reports whether the restored rows span times. It is false in a cluster without a restore.
func (r *RestoredRows) CanInclude(times model.TimeRange) bool {
	state := r.Store.catalog.State()
	importCount := state.CountImports()
	if importCount == 0 || times.IsEmpty() {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if importCount > r.importCount {
		r.importCount = importCount
		for _, entry := range state.ListParts(func(entry *catalog.Part) bool { return entry.GetTier() == model.Cold }) {
			r.times = r.times.Union(entry.Times)
		}
	}
	return r.times.Intersect(times) == times
}

// Includes reports whether each of rows equals a cold row of its own.
func (r *RestoredRows) Includes(ctx context.Context, rows *block.Block) (bool, error) {
	storedCount, err := r.Store.countStoredRows(ctx, rows, true)
	return err == nil && storedCount == rows.RowCount, err
}

// hashWholeRows covers every value of each row, except for its position in a log or a batch.
func hashWholeRows(rows *block.Block) []xxh3.Uint128 {
	hashes := make([]xxh3.Uint128, rows.RowCount)
	var buffer []byte
	for index := range rows.Columns {
		column := &rows.Columns[index]
		if name := column.Name; name == block.ColumnLogIndex || name == block.ColumnCommitEpoch ||
			name == block.ColumnOrdinal {
			continue
		}
		for valueIndex := range column.Len() {
			value := column.GetValue(valueIndex)
			buffer = binary.AppendVarint(append(wire.AppendBytes(buffer[:0], column.Name), byte(column.Type)), value.Int)
			for _, element := range value.List {
				buffer = binary.AppendVarint(buffer, element)
			}
			buffer = append(buffer, value.Bytes...)
			valueHash, rowHash := xxh3.Hash128(buffer), &hashes[column.GetRow(valueIndex)]
			rowHash.Hi, rowHash.Lo = rowHash.Hi+valueHash.Hi, rowHash.Lo+valueHash.Lo
		}
	}
	return hashes
}
