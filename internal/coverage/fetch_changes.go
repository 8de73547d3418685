package coverage

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	changesMethod = "coverage.changes.v8"
	// maxChangeLogGrowth is the multiple of its initial size at which a changeLog is built again.
	maxChangeLogGrowth = 3
	// maxRecentEpochAge is the number of epochs after which a cut can need the read of a part.
	maxRecentEpochAge = 20
)

type changesRequest struct {
	Partition partitionKey     `cbor:"1,keyasint"`
	Ranges    []model.LogRange `cbor:"2,keyasint"`
}

// changeLogKey has the index zero for the changeLog that follows the newest epochs. The others are immutable.
type changeLogKey struct {
	tenant        string
	position      model.LogPosition
	recoveryEpoch model.EpochNumber
}

// lockKey keeps the slow reads of old epochs from blocking those of recent ones.
type lockKey struct {
	shard model.ShardID
	isOld bool
}

// fetchChanges returns the encoded changes between the cuts of two epochs. Nil knownCuts selects whole tables.
func (s *Service) fetchChanges(ctx context.Context, key partitionKey, knownCuts, cuts []uint64) ([][]byte, error) {
	var ranges []model.LogRange
	for index, cut := range cuts {
		logRange := model.LogRange{Shard: model.ShardID(index), Through: cut}
		if index < len(knownCuts) {
			logRange.After = knownCuts[index]
		}
		if logRange.After < cut {
			ranges = append(ranges, logRange)
		}
	}
	return replicatedCall[model.LogRange]{
		Service: s, method: changesMethod,
		listNodes:     func(logRange model.LogRange) []model.Peer { return s.listReplicas(logRange.Shard) },
		encodeRequest: func(ranges []model.LogRange) []byte { return wire.Marshal(changesRequest{key, ranges}) },
	}.callNodes(ctx, ranges)
}

// handleChanges returns the concatenated changes of the ranges.
func (s *Service) handleChanges(ctx context.Context, _ model.Peer, data []byte) ([]byte, error) {
	var request changesRequest
	if err := wire.Unmarshal(data, &request); err != nil {
		return nil, err
	}
	key, changes := request.Partition, make([][]byte, len(request.Ranges))
	newest := s.options.Catalog.State().GetNewestEpoch()
	isOldEpoch := newest != nil && newest.Number > key.Epoch+maxRecentEpochAge
	err := admission.ForEach(ctx, len(changes), len(changes), func(ctx context.Context, index int) error {
		logRange := request.Ranges[index]
		isOld := isOldEpoch && s.options.Catalog.State().FindHistoryPart(logRange.Shard, logRange.Through) != nil
		lock := s.getLock(lockKey{logRange.Shard, isOld})
		if err := lock.Acquire(ctx, 1); err != nil {
			return err
		}
		defer lock.Release(1)
		position := model.LogPosition{Shard: logRange.Shard, Index: logRange.Through}
		log, err := s.getChangeLogLocked(ctx, key, position, isOld)
		if err == nil {
			changes[index] = log.getChanges(key, logRange)
		}
		return err
	})
	return slices.Concat(changes...), err
}

// getChangeLogLocked returns a changeLog in which a range can end at position.
func (s *Service) getChangeLogLocked(
	ctx context.Context, partition partitionKey, position model.LogPosition, isOld bool,
) (*changeLog, error) {
	key := changeLogKey{partition.Tenant, model.LogPosition{Shard: position.Shard}, partition.RecoveryEpoch}
	if log, exists := s.changeLogs.Get(key); !isOld && (!exists || log.tableIndex <= position.Index) {
		return s.extendChangeLog(ctx, partition, key, position)
	}
	// All epochs within a flush share a changeLog. One for each would cost more CPU time than the reads that are late.
	if flush := s.options.Catalog.State().FindHistoryPart(position.Shard, position.Index); flush != nil {
		key.position.Index = flush.Log.Through - 1
		if log, err := s.extendChangeLog(ctx, partition, key, key.position); err != nil || log.tableIndex <= position.Index {
			return log, err
		}
	}
	key.position = position
	return s.extendChangeLog(ctx, partition, key, position)
}

// extendChangeLog returns the changeLog of key, after adding the entries through position.
func (s *Service) extendChangeLog(
	ctx context.Context, partition partitionKey, key changeLogKey, position model.LogPosition,
) (*changeLog, error) {
	log, exists := s.changeLogs.Get(key)
	if exists && position.Index <= log.lastIndex {
		return log, nil
	}
	if exists && log.getSizeBytes() <= maxChangeLogGrowth*log.tableBytes {
		history, err := s.readHistory(ctx, partition.Epoch, position, &shard.Table{Index: log.lastIndex})
		if err != nil {
			return nil, err
		}
		s.changeLogs.Remove(key) // A panic in appendHeaders must not leave a partly updated log in the cache.
		if history.Base.Index == log.lastIndex && log.appendHeaders(history, position.Index) {
			s.changeLogs.Put(key, log, log.getSizeBytes())
			return log, nil
		}
	}
	history, err := s.readHistory(ctx, partition.Epoch, position, shard.NewTable())
	if err != nil {
		return nil, err
	}
	err = useMemoryIfLarge(ctx, estimateChangeLogBytes(partition.Tenant, history), func(context.Context) error {
		log = newChangeLog(partition.Tenant, history.Base)
		if !log.appendHeaders(history, position.Index) {
			log = newChangeLog(partition.Tenant, history.Base.Advance(history.Headers, position.Index))
		}
		s.changeLogs.Put(key, log, log.getSizeBytes())
		return nil
	})
	return log, err
}

// estimateChangeLogBytes returns the memory that the origins of tenant take while their changeLog grows.
func estimateChangeLogBytes(tenant string, history shard.History) int64 {
	const growthFactor = 3
	sizeBytes := 0
	for _, partitionBytes := range measureLargeRuns(tenant, history.Base) {
		sizeBytes += partitionBytes
	}
	for _, header := range history.Headers {
		if header.Stream.Tenant == tenant {
			sizeBytes += len(header.Origins)
		}
	}
	return growthFactor * int64(sizeBytes)
}
