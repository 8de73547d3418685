package placement

// The numbers of shards for each hot node.
const (
	MinShardsPerNode = 2 // With fewer, some nodes lead twice as many as others, or none.
	// MaxShardsPerNode limits the shards that can be added, because none can be removed.
	MaxShardsPerNode            = 64
	maxRecommendedShardsPerNode = 8
)

// RecommendShardCount returns the multiple of shardCount, up to maxCount, that is nearest to one shard for each core of
// the hot nodes.
func RecommendShardCount(shardCount, nodeCount, coreCount, maxCount int) int {
	nearestFactor := (min(coreCount, maxRecommendedShardsPerNode*nodeCount) + shardCount/2) / shardCount
	minFactor := (MinShardsPerNode*nodeCount + shardCount - 1) / shardCount
	return shardCount * min(max(nearestFactor, minFactor, 1), maxCount/shardCount)
}
