package coverage

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

func TestSpillListsNoTenantWhoseInstancesExceedTheMemory(t *testing.T) {
	const instanceCount = 20
	var senders []sender
	for number := range instanceCount / 2 {
		senders = append(senders, newRelayed(fmt.Sprint("relayed-", number), model.Traces, 0, 100),
			newDeclaring(fmt.Sprint("declaring-", number), model.Logs, 0, 100))
	}
	for _, state := range []string{"unflushed", "transferred", "flushed", "transferred and flushed"} {
		t.Run(state, func(t *testing.T) {
			cluster := newSenderCluster(t, senders)
			if state == "transferred" || state == "transferred and flushed" {
				cluster.transferOrigins(getTime(200))
			}
			if state == "flushed" || state == "transferred and flushed" {
				for index, log := range cluster.logs {
					table := log.Base.Advance(log.Headers, log.Base.Index+uint64(len(log.Headers)))
					cluster.logs[index] = shard.History{Base: table}
				}
			}
			snapshot, service := cluster.sealEpoch(getTime(endOfTests)), cluster.services[0]
			service.options.CacheBytes = (instanceCount - 1) * bytesPerListedInstance / listingCacheFactor
			if _, err := service.findAwaitedOrigins(t.Context(), snapshot, getTime(1500)); !model.HasCode(
				err, model.CodeTooLarge) {
				t.Errorf("above the limit, error=%v, expected code=%s", err, model.CodeTooLarge)
			}
			key := partitionKey{snapshot.Tenant, shard.GetPartition("ledger"), snapshot.Epoch.Number}
			for index, peer := range cluster.services {
				if _, exists := peer.partitions.Get(key); exists {
					t.Errorf("above the limit, node_index=%d has built the partition", index)
				}
			}
			service.options.CacheBytes = instanceCount * bytesPerListedInstance / listingCacheFactor
			if origins, err := service.findAwaitedOrigins(t.Context(), snapshot, getTime(1500)); err != nil ||
				len(origins) != instanceCount {
				t.Errorf("at the limit, origin_count=%d error=%v, expected %d", len(origins), err, instanceCount)
			}
		})
	}
}

func TestListingsForSpillsRunOneAtATime(t *testing.T) {
	service := newSenderCluster(t, []sender{newRelayed("a", model.Logs, 0, 100)}).services[0]
	if !service.spillListing.TryAcquire(1) {
		t.Fatal("spillListing is held without a listing")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	request := partitionRequest[OriginFilter]{Parameters: OriginFilter{BeforeTime: getTime(1500)}}
	if _, err := service.handleOrigins(ctx, request); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a second listing for a spill has error=%v, expected a timeout", err)
	}
	if _, err := service.handleOrigins(t.Context(), partitionRequest[OriginFilter]{}); err != nil {
		t.Errorf("a user's listing has error=%v", err)
	}
}
