package shard

import (
	"fmt"
	"math/bits"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
)

// selectShard maps a hash to the shard whose range contains it.
func selectShard(hash uint64, shardCount int) model.ShardID {
	index, _ := bits.Mul64(hash, uint64(shardCount))
	return model.ShardID(index)
}

// SelectSharedSource returns the shared source for the hash of a batch ID.
func SelectSharedSource(hash uint64, shardCount int) string {
	return fmt.Sprint(model.SharedSourcePrefix, selectShard(hash, shardCount))
}

// LocateSource returns the shard that has every stream of a source.
func LocateSource(tenant, source string, shardCount int) model.ShardID {
	if suffix, isShared := strings.CutPrefix(source, model.SharedSourcePrefix); isShared {
		if number, err := strconv.ParseUint(suffix, 10, 32); err == nil && number < uint64(shardCount) {
			return model.ShardID(number)
		}
	}
	return selectShard(xxh3.HashStringSeed(source, xxh3.HashString(tenant)), shardCount)
}

// IsSharedSource reports whether source is a result of SelectSharedSource. Such sources hold arbitrary batches of the
// same senders, so they do not identify a time series.
func IsSharedSource(source string) bool { return strings.HasPrefix(source, model.SharedSourcePrefix) }

// SpreadStream returns the shard for the hash of a batch of a named source, and the session of its stream there.
func SpreadStream(session string, hash uint64, shardCount int) (shard model.ShardID, spreadSession string) {
	shard = selectShard(hash, shardCount)
	return shard, fmt.Sprint(session, model.SharedSourcePrefix, shard)
}

// GetSender returns the identifier of the source and the signal of stream.
func GetSender(stream model.StreamKey) progress.Sender {
	return progress.Sender(xxh3.HashStringSeed(stream.Source, uint64(stream.Signal)) | 1)
}

// PartitionCount is the number of partitions of a tenant's services. One node evaluates the coverage of each.
const PartitionCount = 8

// GetPartition returns the partition of a service.
func GetPartition(service string) int { return int(xxh3.HashString(service) % PartitionCount) }

// LocatePartition returns the shard that receives the transfers of a partition.
func LocatePartition(tenant string, partition, shardCount int) model.ShardID {
	return model.ShardID((int(selectShard(xxh3.HashString(tenant), shardCount)) + partition) % shardCount)
}
