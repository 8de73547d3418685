package tier

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/rpc"
)

// copyCount is the number of files that a part without an object needs.
const copyCount = 2

// getFileCountWithObject returns the number of files that a part keeps beside its object in a disk tier. A batch index
// keeps two, so that ingest survives a node's failure during a bucket outage.
func getFileCountWithObject(kind catalog.PartKind, tier model.Tier) int {
	if tier == model.Warm && kind != catalog.BatchIndex {
		return 1
	}
	return copyCount
}

// Catalog is the subset of *control.Client that this package uses. Commands return once they are applied to State.
type Catalog interface {
	State() *catalog.State
	Sync(ctx context.Context) error
	ReserveCopies(ctx context.Context, locations []catalog.Location) ([]catalog.Location, error)
	AbandonCopies(ctx context.Context, copies []model.CopyID) error
	CommitMerge(ctx context.Context, command catalog.RewriteCommand) error
	CommitRewrite(ctx context.Context, inputs []model.PartID, outputs []catalog.Part) error
	Relocate(ctx context.Context, part model.PartID, add []catalog.Location, remove []model.CopyID) error
	ConfirmDeleted(ctx context.Context, copies []model.CopyID) error
}

// Options configures a Store.
type Options struct {
	Directory string // Holds this node's copies and nothing else.
	Catalog   Catalog
	Transport *rpc.Transport
	Objects   *objstore.Client // Nil disables the cold tier.
	// CapacityBytes limits the size of Directory. The free space of the file system always limits it too.
	CapacityBytes int64
	// CacheBytes limits the caches of part indexes and of cold byte ranges, together. The default is 512 MiB.
	CacheBytes int64
	// DiskTimeout, plus the transfer time at 2 MiB/s, limits each read and write of a file. The default is 10 s.
	DiskTimeout time.Duration
	Registerer  prometheus.Registerer // Nil disables self-metrics.
	Logger      *slog.Logger
}
