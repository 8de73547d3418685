package model

// Cuts has a log index for each shard that existed at some moment.
type Cuts []uint64

// GetIndex returns the cut of shard, which is zero if that was added later.
func (c Cuts) GetIndex(shard ShardID) uint64 {
	if int(shard) >= len(c) {
		return 0
	}
	return c[shard]
}
