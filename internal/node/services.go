package node

import (
	"context"

	"google.golang.org/grpc"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/shard"
)

type pendingStore struct{}

func (pendingStore) GetDiskUsage() catalog.DiskUsage { return catalog.DiskUsage{} }

// services are the data plane of a node.
type services struct {
	store  pendingStore
	shards *shard.Manager
}

func (n *node) createServices() error { return nil }

func (n *node) runServices(context.Context) error { return nil }

func (n *node) isReconciled() bool { return true }

func (n *node) compact(ctx context.Context) error { return n.shards.FlushAll(ctx) }

func (n *node) registerInterfaces(_ *api.Router, options []grpc.ServerOption) *grpc.Server {
	return grpc.NewServer(options...)
}
