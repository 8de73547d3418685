package coverage

import (
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/wire"
)

const checkMethod = "coverage.check"

var bodyBuffers = sync.Pool{New: func() any { return new([]byte) }}

// checkRequest asks a node for the findings of some shards.
type checkRequest struct {
	Tenant   string
	Epoch    model.EpochNumber
	Window   model.TimeRange
	Services []byte // From encodeServices.
	Shards   []shardCut
}

// shardCut is the state of one shard in an epoch.
type shardCut struct {
	Position   model.LogPosition
	ReportedAt int64
}

// GetWindowCoverage returns the coverage of window for each signal that each of services has ever sent, sorted by
// service and signal. Empty services selects every service of the tenant.
//
// Each shard is checked on a node that has its stream table, so only findings cross the network.
func (s *Service) GetWindowCoverage(
	ctx context.Context, snapshot catalog.Snapshot, services []string, window model.TimeRange,
) ([]Coverage, error) {
	epoch := snapshot.Epoch
	request := checkRequest{Tenant: snapshot.Tenant, Epoch: epoch.Number, Window: window, Services: encodeServices(services)}
	for index, cut := range epoch.Cuts {
		request.Shards = append(request.Shards, shardCut{model.LogPosition{Shard: model.ShardID(index), Index: cut}, epoch.ReportedAt[index]})
	}
	responses, err := s.collectFindings(ctx, request, nil)
	if err != nil {
		return nil, err
	}
	return mergeFindings(responses, window, slices.Min(epoch.ReportedAt))
}

// collectFindings returns results of handleCheck that together have each shard of request once. A shard goes to its
// first replica that is not in failedPeers, so that all coordinators select the same node and each table is indexed
// once. Without such a replica, this node checks the shard.
func (s *Service) collectFindings(ctx context.Context, request checkRequest, failedPeers []model.Peer) ([][]byte, error) {
	self := s.options.Transport.Self()
	shardsByPeer := map[model.Peer][]shardCut{}
	for _, cut := range request.Shards {
		candidates := append(s.listReplicas(cut.Position.Shard), self)
		peer := candidates[slices.IndexFunc(candidates, func(peer model.Peer) bool { return !slices.Contains(failedPeers, peer) })]
		shardsByPeer[peer] = append(shardsByPeer[peer], cut)
	}
	responses := make([][][]byte, len(shardsByPeer))
	group, ctx := errgroup.WithContext(ctx)
	for index, peer := range slices.Collect(maps.Keys(shardsByPeer)) {
		peerRequest := request
		peerRequest.Shards = shardsByPeer[peer]
		group.Go(func() error {
			response, err := s.options.Transport.Call(ctx, peer, rpc.Bulk, checkMethod, wire.Marshal(peerRequest))
			responses[index] = [][]byte{response}
			// This node has already tried every copy of the table.
			if err != nil && ctx.Err() == nil && peer.ID != self.ID {
				responses[index], err = s.collectFindings(ctx, peerRequest, append(slices.Clip(failedPeers), peer))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(responses...), nil
}

// handleCheck returns the encoded findings of the shards of a checkRequest.
func (s *Service) handleCheck(ctx context.Context, _ model.Peer, encoded []byte) ([]byte, error) {
	var request checkRequest
	if err := wire.Unmarshal(encoded, &request); err != nil {
		return nil, err
	}
	services, err := decodeServices(request.Services)
	if err != nil {
		return nil, err
	}
	positions := make([]model.LogPosition, len(request.Shards))
	for index, cut := range request.Shards {
		positions[index] = cut.Position
	}
	views, err := s.getViews(ctx, request.Tenant, request.Epoch, positions)
	if err != nil {
		return nil, err
	}
	buffer := bodyBuffers.Get().(*[]byte)
	defer bodyBuffers.Put(buffer)
	body := (*buffer)[:0]
	check := serviceCheck{window: request.Window}
	for viewIndex := range views {
		view := &views[viewIndex]
		for service := range view.selectServices(services) {
			check.service = service.name
			check.addSources(view, service, request.Shards[viewIndex].ReportedAt)
			body = appendFindings(wire.AppendBytes(body, service.name), &check.findings, request.Window.End)
			check.reset()
		}
	}
	*buffer = body
	return compressMessage(body), nil
}

// mergeFindings returns the coverage from the responses of handleCheck, in any order.
func mergeFindings(responses [][]byte, window model.TimeRange, oldestReport int64) ([]Coverage, error) {
	checks := map[string]*serviceCheck{}
	for _, response := range responses {
		reader, err := newMessageReader(response)
		if err != nil {
			return nil, err
		}
		for reader.hasMore() {
			service := reader.readSubstring()
			check := checks[service]
			if check == nil {
				check = &serviceCheck{service: service, window: window}
				checks[service] = check
			}
			reader.addFindings(&check.findings, window.End)
		}
		if err := reader.Err(); err != nil {
			return nil, err
		}
	}
	result := make([]Coverage, 0, len(checks)*model.SignalCount)
	for _, service := range slices.Sorted(maps.Keys(checks)) {
		result = checks[service].appendCoverage(result, oldestReport)
	}
	return result, nil
}
