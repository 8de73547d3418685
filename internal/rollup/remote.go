package rollup

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/avoidance"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/wire"
)

const piecesMethod = "rollup.pieces.v1"

// piecesRequest asks a node for a pieceRead. The response is length-prefixed CBOR values: a servicePieces for each
// service, an empty value, and the scopes that the node has not read.
type piecesRequest struct {
	Tenant          string            `cbor:"1,keyasint"`
	Epoch           model.EpochNumber `cbor:"2,keyasint"`
	CatalogIndex    uint64            `cbor:"3,keyasint"` // Of Epoch.
	Scopes          []scope           `cbor:"4,keyasint"`
	Ranges          []layerRange      `cbor:"5,keyasint"`
	UsesRows        bool              `cbor:"6,keyasint"` // Otherwise the node skips the scopes with a gap.
	MetricName      string            `cbor:"7,keyasint"`
	IsRetry         bool              `cbor:"8,keyasint,omitempty"`
	CopiesUnchecked bool              `cbor:"9,keyasint,omitempty"`
	OmittedSignals  signalSet         `cbor:"10,keyasint,omitempty"`
}

func newPiecesRequest(snapshot catalog.Snapshot, scopes []scope, ranges []layerRange) piecesRequest {
	return piecesRequest{
		Tenant: snapshot.Tenant, Epoch: snapshot.Epoch.Number, CatalogIndex: snapshot.Epoch.CatalogIndex,
		Scopes: scopes, Ranges: ranges,
	}
}

// standbyTimeout is what retryOnStandbys adds to a read whose rows no node can reach. A standby that needs longer
// continues its rebuild, so a repeated read succeeds.
const standbyTimeout = time.Second

// retryOnStandbys handles the error of reading scopes with rows, before any visit. After an asymmetric partition, their
// other replicas can reach rows that this node cannot. It returns cause unless those read all scopes.
func (p *pieceRead) retryOnStandbys(ctx context.Context, scopes []scope, cause error) error {
	if p.store == nil || p.isRebuild || p.isRetry || !query.IsUnreadable(cause) {
		return cause
	}
	ctx, cancel := context.WithTimeout(ctx, standbyTimeout)
	defer cancel()
	retry := *p
	retry.isRetry = true
	if unread, err := retry.readFromRank(ctx, scopes, 0, true); err != nil || len(unread) > 0 {
		return cause
	}
	return nil
}

// readFromRank asks the healthy node of the given rank for each scope, unless that is this node, and returns the scopes
// that remain.
func (p *pieceRead) readFromRank(ctx context.Context, scopes []scope, rank int, usesRows bool) ([]scope, error) {
	if len(scopes) == 0 {
		return nil, nil
	}
	var remaining []scope
	current, byNode := p.store.placement.getAssignment(), map[model.Peer][]scope{}
	for _, selectedScope := range scopes {
		nodes := current.listHealthyNodes(selectedScope.Partition)
		if p.isRetry {
			nodes = slices.DeleteFunc(nodes, func(node model.Peer) bool { return node.ID == p.store.self.ID })
		}
		if rank < len(nodes) && nodes[rank].ID != p.store.self.ID {
			byNode[nodes[rank]] = append(byNode[nodes[rank]], selectedScope)
		} else {
			remaining = append(remaining, selectedScope)
		}
	}
	var mutex sync.Mutex
	nodes := slices.Collect(maps.Keys(byNode))
	err := admission.ForEach(ctx, len(nodes), len(nodes), func(ctx context.Context, index int) error {
		unread, err := p.readFromNode(ctx, nodes[index], byNode[nodes[index]], usesRows)
		mutex.Lock()
		defer mutex.Unlock()
		remaining = append(remaining, unread...)
		return err
	})
	return remaining, err
}

// readFromNode returns the scopes that node has not read, which are all if it is unavailable. It halves scopes
// whose response exceeds the memory of a request.
func (p *pieceRead) readFromNode(ctx context.Context, node model.Peer, scopes []scope, usesRows bool) ([]scope, error) {
	request := newPiecesRequest(p.snapshot, scopes, p.ranges)
	request.UsesRows, request.MetricName, request.IsRetry = usesRows, p.metricName, p.isRetry
	request.CopiesUnchecked, request.OmittedSignals = p.copiesUnchecked, p.omittedSignals
	response, err := p.store.options.Transport.Call(ctx, node, rpc.Bulk, piecesMethod, wire.Marshal(request))
	if model.HasCode(err, model.CodeUnavailable) && ctx.Err() == nil && !query.IsUnreadable(err) {
		if !usesRows { // Otherwise the object store can be the cause.
			p.store.placement.avoided.Avoid(node.ID, avoidance.Unreachable, avoidance.DefaultDuration)
		}
		return scopes, nil
	}
	memory := admission.NewWorkingAccount(ctx)
	defer memory.Close()
	if err == nil {
		err = memory.Reserve(int64(len(response)))
	}
	if half := len(scopes) / 2; half > 0 && admission.IsOverRequestLimit(err) {
		firstUnread, err := p.readFromNode(ctx, node, scopes[:half], usesRows)
		if err != nil {
			return nil, err
		}
		secondUnread, err := p.readFromNode(ctx, node, scopes[half:], usesRows)
		return slices.Concat(firstUnread, secondUnread), err
	} else if err != nil {
		return nil, err
	}
	var services [][]byte
	reader := wire.NewReader(response)
	for data := reader.ReadBytes(); len(data) > 0; data = reader.ReadBytes() {
		services = append(services, data)
	}
	var unread []scope
	if err := wire.Unmarshal(reader.ReadBytes(), &unread); err != nil {
		return nil, err
	}
	return unread, computeEach(ctx, len(services), func(_ context.Context, tools *workspace, index int) error {
		var foundPieces servicePieces
		if err := wire.Unmarshal(services[index], &foundPieces); err != nil {
			return err
		}
		return p.visit(tools, foundPieces)
	})
}

func (s *Store) newRemoteRead(ctx context.Context, request *piecesRequest) (*pieceRead, error) {
	if err := s.options.Catalog.WaitForIndex(ctx, request.CatalogIndex); err != nil {
		return nil, err
	}
	snapshot := catalog.Snapshot{Tenant: request.Tenant, Epoch: s.options.Catalog.State().GetEpoch(request.Epoch)}
	if snapshot.Epoch == nil {
		return nil, model.Errorf(model.CodeGone, "epoch=%d is not readable", request.Epoch)
	}
	return &pieceRead{
		Reader: s.Reader, snapshot: snapshot, ranges: request.Ranges, metricName: request.MetricName,
		isRetry: request.IsRetry, copiesUnchecked: request.CopiesUnchecked, omittedSignals: request.OmittedSignals,
	}, nil
}

func (s *Store) handlePieces(ctx context.Context, _ model.Peer, encodedRequest []byte) (response []byte, err error) {
	var request piecesRequest
	if err := wire.Unmarshal(encodedRequest, &request); err != nil {
		return nil, err
	}
	read, err := s.newRemoteRead(ctx, &request)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	memory := admission.NewAccount(ctx)
	defer memory.Close()
	read.visit = func(_ *workspace, foundPieces servicePieces) error {
		data := wire.Marshal(foundPieces)
		mutex.Lock()
		defer mutex.Unlock()
		response = wire.AppendBytes(response, data)
		return memory.Reserve(int64(len(data)))
	}
	var unread []scope
	if request.UsesRows {
		err = read.readWithRows(ctx, request.Scopes)
	} else {
		unread, err = read.readStored(ctx, request.Scopes)
	}
	return wire.AppendBytes(append(response, 0), wire.Marshal(unread)), err
}
