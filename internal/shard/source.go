package shard

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
)

// SelectSharedSource returns the shared source for the hash of a batch ID, in a cluster that was created with
// initialShardCount shards.
func SelectSharedSource(hash uint64, initialShardCount int) string {
	return fmt.Sprint(model.SharedSourcePrefix, model.FindHashRange(hash, initialShardCount).Index)
}

// HashSource returns the routing hash of the batches of a source that are not spread.
func HashSource(tenant, source string, initialShardCount int) uint64 {
	if suffix, isShared := strings.CutPrefix(source, model.SharedSourcePrefix); isShared {
		if number, err := strconv.ParseUint(suffix, 10, 32); err == nil && number < uint64(initialShardCount) {
			return model.HashRange{Index: int(number), Count: initialShardCount}.GetFirstHash()
		}
	}
	return xxh3.HashStringSeed(source, xxh3.HashString(tenant))
}

// LocateSource returns the route of the batches of a source that are not spread.
func LocateSource(state *catalog.State, tenant, source string) Route {
	return NewRoute(state, source, HashSource(tenant, source, state.GetInitialShardCount()))
}

// NewRoute returns the route of a batch of source that has a routing hash.
func NewRoute(state *catalog.State, source string, hash uint64) Route {
	return Route{Shard: state.LocateHash(hash), Source: source, Hash: hash}
}

// IsSharedSource reports whether source is a result of SelectSharedSource. Such sources hold arbitrary batches of the
// same senders, so they do not identify a time series.
func IsSharedSource(source string) bool { return strings.HasPrefix(source, model.SharedSourcePrefix) }

// GetSpreadSession returns the session that the spread batches of session have in shard.
func GetSpreadSession(session string, shard model.ShardID) string {
	return fmt.Sprint(session, model.SharedSourcePrefix, shard)
}

// GetSender returns the identifier of the source and the signal of stream.
func GetSender(stream model.StreamKey) progress.Sender {
	return progress.Sender(xxh3.HashStringSeed(stream.Source, uint64(stream.Signal)) | 1)
}

// PartitionCount is the number of partitions of a tenant's services. Two nodes evaluate the coverage of each.
const PartitionCount = 8

// GetPartition returns the partition of a service.
func GetPartition(service string) int { return int(xxh3.HashString(service) % PartitionCount) }

// LocatePartition returns the shard that receives the transfers of a partition. shardCount is the initial one, so that no
// shard keeps origins that have moved on.
func LocatePartition(tenant string, partition, shardCount int) model.ShardID {
	return model.ShardID((model.FindHashRange(xxh3.HashString(tenant), shardCount).Index + partition) % shardCount)
}
