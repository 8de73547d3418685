package tier

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/tier/member"
)

// Options configures a Store.
type Options struct {
	Directory string // Holds this node's copies and nothing else.
	Catalog   member.Catalog
	Transport *rpc.Transport
	Objects   *objstore.Client // Nil disables write-through and the cold tier.
	// CapacityBytes limits the size of Directory. The free space of the file system always limits it too.
	CapacityBytes int64
	// CacheBytes limits the caches of part indexes and of cold byte ranges, together. The default is 512 MiB.
	CacheBytes int64
	// DiskTimeout, plus the transfer time at 2 MiB/s, limits each read and write of a file. The default is 10 s.
	DiskTimeout time.Duration
	OnDiskRead  func(sizeBytes int, latency time.Duration) // See disk.Directory.OnRead.
	// ListManifestParts returns the parts that a manifest file lists. It is optional without such files.
	ListManifestParts func(ctx context.Context, manifest *catalog.Part) ([]catalog.Part, error)
	Registerer        prometheus.Registerer // Nil disables self-metrics.
	Logger            *slog.Logger
}
