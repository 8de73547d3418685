// Package member gives the tier packages the catalog, and calls to other nodes that end when those are lost.
package member

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

const maxRelayNodes = 3

// Catalog is the subset of *control.Client that the tier packages use. Commands return once they are applied to State.
type Catalog interface {
	State() *catalog.State
	Sync(ctx context.Context) error
	ReserveCopies(ctx context.Context, locations []catalog.Location) ([]catalog.Location, error)
	AbandonCopies(ctx context.Context, copies []model.CopyID) error
	CommitMerge(ctx context.Context, command catalog.RewriteCommand) error
	CommitRewrite(ctx context.Context, inputs []model.PartID, outputs []catalog.Part) error
	Relocate(ctx context.Context, part model.PartID, add []catalog.Location, remove []model.CopyID) error
	UpdateAbsences(ctx context.Context, command catalog.AbsenceCommand) error
	Unarchive(ctx context.Context, command catalog.ArchiveCommand) error
	ConfirmDeleted(ctx context.Context, copies []model.CopyID) error
}

// Node is this node as a member of the cluster.
type Node struct {
	NodeID     model.NodeID
	Catalog    Catalog
	Transport  *rpc.Transport
	Logger     *slog.Logger
	Registerer prometheus.Registerer // Nil disables self-metrics.
}

// IsLocal reports whether location is a file on this node.
func (n *Node) IsLocal(location catalog.Location) bool { return location.Node == n.NodeID }

// Call resolves a member of the cluster for call, and adds its name to the error. It cancels call if the node
// becomes lost, because a node with a hung disk keeps its connections.
func Call[Response any](
	ctx context.Context, n *Node, id model.NodeID, method string,
	call func(context.Context, model.Peer) (Response, error),
) (response Response, err error) {
	node := n.Catalog.State().GetNode(id)
	if node == nil {
		return response, model.Errorf(model.CodeUnavailable, "node id=%s is not a member", id)
	}
	callContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if !node.Lost {
		n.watchNode(callContext, id, cancel)
	}
	response, err = call(callContext, node.Peer)
	if err != nil {
		if ctx.Err() == nil {
			err = cmp.Or(context.Cause(callContext), err)
		}
		err = fmt.Errorf("%s on node=%s: %w", method, node.Name, err)
	}
	return response, err
}

// watchNode calls cancel if a node becomes lost before ctx ends.
func (n *Node) watchNode(ctx context.Context, id model.NodeID, cancel context.CancelCauseFunc) {
	time.AfterFunc(time.Second, func() {
		if ctx.Err() != nil {
			return
		}
		if node := n.Catalog.State().GetNode(id); node == nil || node.Lost {
			cancel(model.Errorf(model.CodeUnavailable, "the node is lost"))
		} else {
			n.watchNode(ctx, id, cancel)
		}
	})
}

// Invoke calls a CBOR method on a member of the cluster.
func Invoke[Request, Response any](
	ctx context.Context, n *Node, id model.NodeID, method string, request Request,
) (Response, error) {
	return Call(ctx, n, id, method, func(ctx context.Context, peer model.Peer) (Response, error) {
		return rpc.Invoke[Request, Response](ctx, n.Transport, peer, rpc.Bulk, method, request)
	})
}

// Relay has another node execute a method that needs the object store.
func Relay[Response, Request any](
	ctx context.Context, n *Node, timeout time.Duration, method string, request Request,
) (response Response, err error) {
	err = model.Errorf(model.CodeUnavailable, "no other node is up to execute method=%s", method)
	nodes := slices.DeleteFunc(slices.Clone(n.Catalog.State().ListNodes()), func(node *catalog.Node) bool {
		return node.ID == n.NodeID || !node.Up
	})
	for _, index := range rand.Perm(len(nodes))[:min(len(nodes), maxRelayNodes)] {
		callContext, cancel := context.WithTimeout(ctx, timeout)
		response, err = Invoke[Request, Response](callContext, n, nodes[index].ID, method, request)
		cancel()
		if err == nil {
			break
		}
	}
	return response, err
}
