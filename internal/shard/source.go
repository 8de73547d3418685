package shard

import (
	"fmt"
	"math/bits"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/model"
)

// sharedSourcePrefix precedes the shard number in the name of a fixed source for batches that mix hosts.
const sharedSourcePrefix = "@shared-"

// selectShard maps a hash to the shard whose range contains it.
func selectShard(hash uint64, shardCount int) model.ShardID {
	index, _ := bits.Mul64(hash, uint64(shardCount))
	return model.ShardID(index)
}

// SelectSharedSource returns the shared source for the hash of a batch ID.
func SelectSharedSource(hash uint64, shardCount int) string {
	return fmt.Sprint(sharedSourcePrefix, selectShard(hash, shardCount))
}

// LocateSource returns the shard that has every stream of a source.
func LocateSource(tenant, source string, shardCount int) model.ShardID {
	if suffix, isShared := strings.CutPrefix(source, sharedSourcePrefix); isShared {
		if number, err := strconv.ParseUint(suffix, 10, 32); err == nil && number < uint64(shardCount) {
			return model.ShardID(number)
		}
	}
	return selectShard(xxh3.HashStringSeed(source, xxh3.HashString(tenant)), shardCount)
}

// IsSharedSource reports whether source is a result of SelectSharedSource. Such sources hold arbitrary batches of the
// same senders, so they do not identify a time series.
func IsSharedSource(source string) bool { return strings.HasPrefix(source, sharedSourcePrefix) }
