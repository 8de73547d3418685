package control

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

// creationLifetime outlasts the creation of a cluster.
const creationLifetime = 3 * operationTimeout

// creationReservation lets one node at a time create a cluster with this node among its seeds. Two that both created a
// catalog group would never form one cluster.
type creationReservation struct {
	mutex     sync.Mutex
	creator   model.Peer
	expiresAt time.Time
}

type creationRequest struct {
	Creator    model.Peer
	IsCanceled bool
}

// reserve returns the node that holds the reservation.
func (r *creationReservation) reserve(_ context.Context, request creationRequest) (model.Peer, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.creator == request.Creator || time.Now().After(r.expiresAt) {
		r.creator, r.expiresAt = request.Creator, time.Now().Add(creationLifetime)
		if request.IsCanceled {
			r.expiresAt = time.Time{}
		}
	}
	return r.creator, nil
}

// reserveCreation returns CodeConflict if this node or a reachable seed belongs to a cluster, or another node is
// creating one. The addresses are reserved in order, so that one of several concurrent calls succeeds.
func (c *membership) reserveCreation(ctx context.Context) (err error) {
	addresses := slices.Sorted(slices.Values(append([]string{c.Self().Address}, c.listSeedAddresses()...)))
	reserve := func(address string, isCanceled bool) (model.Peer, error) {
		return rpc.Invoke[creationRequest, model.Peer](ctx, c.options.Transport, model.Peer{Address: address},
			rpc.Control, methodReserveCreation, creationRequest{Creator: c.Self(), IsCanceled: isCanceled})
	}
	var reservedAddresses []string
	defer func() {
		for _, address := range reservedAddresses {
			if err != nil {
				_, _ = reserve(address, true) // The reservation also expires.
			}
		}
	}()
	for _, address := range slices.Compact(addresses) {
		id, err := rpc.Invoke[struct{}, uint64](ctx, c.options.Transport, model.Peer{Address: address}, rpc.Control,
			methodGetClusterID, struct{}{})
		if err != nil {
			continue
		}
		if id != 0 {
			return model.Errorf(model.CodeConflict, "the node at address=%s already belongs to cluster id=%016x",
				address, id)
		}
		if creator, err := reserve(address, false); err == nil && creator != c.Self() {
			return model.Errorf(model.CodeConflict, "the node at address=%s is creating the cluster", creator.Address)
		}
		reservedAddresses = append(reservedAddresses, address)
	}
	return nil
}
