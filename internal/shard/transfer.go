package shard

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
)

const (
	transferInterval = 10 * time.Second
	// maxTransferBytes is the size of the origins at which a command is complete.
	maxTransferBytes    = 1 << 20
	transferConcurrency = 8
)

// Transfer adds progress to Table.Transferred. Without transfers, every shard would come to hold every origin whose
// batches are spread.
type Transfer struct {
	Tenant  string       `cbor:"1,keyasint"`
	Signal  model.Signal `cbor:"2,keyasint"`
	Origins progress.Run `cbor:"3,keyasint"`
}

// ListTransfers returns, by destination, the origins that the shared streams have at the end of the history.
func (h History) ListTransfers(shardCount int) map[model.ShardID][]Transfer {
	transferredIndex := h.Base.transferredIndex
	for _, header := range h.Headers {
		if header.Command != nil {
			transferredIndex = max(transferredIndex, header.Command.TransferredIndex)
		}
	}
	builders := originBuilders{}
	for key, stream := range h.Base.Streams {
		if stream.IsShared {
			for run := range stream.Origins.RunsAfter(transferredIndex) {
				builders.addRun(key, run)
			}
		}
	}
	for _, header := range h.Headers {
		if header.IsShared && header.Index > transferredIndex {
			builders.addRun(header.Stream, header.Origins)
		}
	}
	return builders.finishTransfers(shardCount)
}

// originBuilders joins origins by tenant and signal.
type originBuilders map[builderKey]*progress.Builder

func (b originBuilders) addRun(stream model.StreamKey, run progress.Run) {
	key := builderKey{stream.Tenant, stream.Signal}
	if b[key] == nil {
		b[key] = progress.NewBuilder()
	}
	b[key].AddRun(run)
}

// finishTransfers divides the origins by the shards of their partitions. b cannot be used afterwards.
func (b originBuilders) finishTransfers(shardCount int) map[model.ShardID][]Transfer {
	transfers := map[model.ShardID][]Transfer{}
	for key, builder := range b {
		var runs [PartitionCount]progress.Run
		for service, group := range builder.Finish().Groups() {
			partition := GetPartition(string(service))
			runs[partition] = append(runs[partition], group...)
		}
		for partition, run := range runs {
			if shard := LocatePartition(key.tenant, partition, shardCount); len(run) > 0 {
				transfers[shard] = append(transfers[shard], Transfer{key.tenant, key.signal, run})
			}
		}
	}
	return transfers
}

// transferOrigins moves the origins of the shared streams to the shards of their partitions. It copies only what an
// epoch contains, and removes the originals once an epoch contains the copies. No epoch therefore gains or loses
// progress.
func (r *replica) transferOrigins(ctx context.Context, cut uint64) error {
	if err := r.waitForApply(ctx, cut); err != nil {
		return err
	}
	history, err := r.getHistory(cut)
	if err != nil {
		return err
	}
	transfers := history.ListTransfers(r.manager.options.Catalog.State().GetInitialShardCount())
	if len(transfers) == 0 {
		return nil
	}
	destinations := slices.Collect(maps.Keys(transfers))
	positions := make([]model.LogPosition, len(destinations))
	err = admission.ForEach(
		ctx,
		len(destinations),
		transferConcurrency,
		func(ctx context.Context, index int) (err error) {
			positions[index], err = r.manager.commitTransfers(ctx, destinations[index], transfers[destinations[index]])
			return err
		},
	)
	for _, position := range positions {
		if err == nil {
			err = r.manager.waitForCut(ctx, position)
		}
	}
	if err == nil {
		_, err = r.commitCommand(ctx, &Command{TransferredIndex: cut})
	}
	return err
}

func (m *Manager) commitTransfers(
	ctx context.Context, shard model.ShardID, transfers []Transfer,
) (position model.LogPosition, err error) {
	for len(transfers) > 0 && err == nil {
		count := 0
		for sizeBytes := 0; count < len(transfers) && sizeBytes < maxTransferBytes; count++ {
			sizeBytes += len(transfers[count].Origins)
		}
		position, err = m.Commit(ctx, shard, Command{Transfers: transfers[:count]})
		transfers = transfers[count:]
	}
	return position, err
}
