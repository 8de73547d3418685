package part

import (
	"context"
	"strings"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
)

// In a merged part, a value of block.ColumnLogIndex has the shard above this many bits of log index.
const logIndexBits = 44

// SplitPosition returns the shard and the log index of a value of block.ColumnLogIndex in a merged part.
func SplitPosition(position int64) model.LogPosition {
	return model.LogPosition{Shard: model.ShardID(position >> logIndexBits), Index: uint64(position) % (1 << logIndexBits)}
}

// MergeInput is a part to merge.
type MergeInput struct {
	*Reader
	// KeepsPositions is false if the outputs have no block.ColumnLogIndex for the rows of this part.
	KeepsPositions bool
	// Shard is that of a flushed part. It is zero for a merged part, whose positions include their shards.
	Shard model.ShardID
}

// addShard converts the log indexes of decoded rows of the input to positions.
func (input *MergeInput) addShard(decoded *block.Block) {
	if column := decoded.FindColumn(block.ColumnLogIndex, block.Int); column != nil {
		for index := range column.Ints {
			column.Ints[index] |= int64(input.Shard) << logIndexBits
		}
	}
}

// ExtractSections returns a part without rows that has the Options.Sections of r.
func (r *Reader) ExtractSections(ctx context.Context) (File, error) {
	sections := map[string][]byte{}
	for _, info := range r.sections {
		if strings.HasPrefix(info.name, seriesIndexPrefix) {
			continue
		}
		value, err := r.ReadSection(ctx, info.name)
		if err != nil {
			return File{}, err
		}
		sections[info.name] = value
	}
	return Encode(nil, Options{Sections: sections})
}
