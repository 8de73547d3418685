package coverage

import (
	"context"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/shard"
)

const instancesMethod = "coverage.instances"

type instancesRequest struct {
	Tenant    string              `cbor:"1,keyasint"`
	Epoch     model.EpochNumber   `cbor:"2,keyasint"`
	Positions []model.LogPosition `cbor:"3,keyasint"`
	Limit     int                 `cbor:"4,keyasint"`
}

// countInstances returns the number of instances of the snapshot's tenant, or limit if that is lower. It builds no
// partitionView, and can include instances that an unflushed spill has removed.
func (s *Service) countInstances(ctx context.Context, snapshot catalog.Snapshot, limit int) (int, error) {
	var positions []model.LogPosition
	for index, cut := range snapshot.Epoch.Cuts {
		positions = append(positions, model.LogPosition{Shard: model.ShardID(index), Index: cut})
	}
	getShard := func(position model.LogPosition) model.ShardID { return position.Shard }
	responses, err := callReplicas(ctx, s, positions, getShard, nil,
		func(ctx context.Context, peer model.Peer, positions []model.LogPosition) ([]uint64, error) {
			return rpc.Invoke[instancesRequest, []uint64](ctx, s.options.Transport, peer, rpc.Bulk, instancesMethod,
				instancesRequest{snapshot.Tenant, snapshot.Epoch.Number, positions, limit})
		})
	hashes := slices.Concat(responses...)
	slices.Sort(hashes)
	return min(len(slices.Compact(hashes)), limit), err
}

// handleInstances returns the hashes of up to request.Limit different instances.
func (s *Service) handleInstances(ctx context.Context, request instancesRequest) ([]uint64, error) {
	set := instanceSet{hashes: map[uint64]struct{}{}, limit: request.Limit}
	for _, position := range request.Positions {
		history, err := s.readHistory(ctx, request.Epoch, position, shard.NewTable())
		if err != nil {
			return nil, err
		}
		set.addTable(request.Tenant, history.Base)
		set.addHeaders(request.Tenant, history.ListHeaders(history.Base.Index, position.Index))
	}
	return slices.Collect(maps.Keys(set.hashes)), nil
}

// instanceSet has the hashes of up to limit pairs of a service and an instance.
type instanceSet struct {
	hashes map[uint64]struct{}
	limit  int
}

func (s instanceSet) addInstance(service, name []byte) {
	if len(s.hashes) < s.limit {
		s.hashes[xxh3.HashSeed(name, xxh3.Hash(service))] = struct{}{}
	}
}

func (s instanceSet) addRun(run progress.Run) {
	for origin := range run.Origins() {
		s.addInstance(origin.Service, origin.Instance)
	}
}

func (s instanceSet) addTable(tenant string, table *shard.Table) {
	addList := func(key model.StreamKey, origins *shard.RunList) {
		if key.Tenant == tenant {
			for run := range origins.RunsAfter(0) {
				s.addRun(run)
			}
		}
	}
	for key, stream := range table.Streams {
		addList(key, stream.Origins)
		if key.Tenant == tenant && stream.IsDeclared {
			for _, service := range stream.Services {
				s.addInstance([]byte(service.Name), []byte(key.Source))
			}
		}
	}
	for key, origins := range table.Transferred {
		addList(key, origins)
	}
}

func (s instanceSet) addHeaders(tenant string, headers []*shard.Header) {
	for _, header := range headers {
		if header.Command != nil {
			for _, transfer := range header.Command.Transfers {
				if transfer.Tenant == tenant {
					s.addRun(transfer.Origins)
				}
			}
		} else if header.Stream.Tenant == tenant {
			s.addRun(header.Origins)
			for _, service := range header.Services {
				s.addInstance([]byte(service), []byte(header.Stream.Source))
			}
		}
	}
}
