package tier

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/tier/bucket"
	"github.com/epochstore/epochstore/internal/tier/disk"
	"github.com/epochstore/epochstore/internal/tier/member"
	"github.com/epochstore/epochstore/internal/tier/placer"
)

// Store writes and reads the copies of parts anywhere in the cluster, and serves this node's copies to other nodes.
// It is safe for concurrent use.
type Store struct {
	*member.Node
	Bucket *bucket.Bucket
	Disk   *disk.Directory

	readBytes  [model.TierCount]prometheus.Counter
	readers    *cache.Cache[model.PartID, *part.Reader]
	coldRanges *RangeCache

	blockCheckSlots *admission.Semaphore
	intactChecks    *cache.Cache[intactCheck, struct{}]
	rewrites        sync.Map // The keys are the inputs of TrackRewrite, as *[]*catalog.Part.
	// ListManifestParts is that of the Options.
	ListManifestParts func(context.Context, *catalog.Part) ([]catalog.Part, error)
}

// OpenStore scans options.Directory and registers the Store's RPC methods. It does not call options.Catalog.
func OpenStore(options Options) (*Store, error) {
	directory, err := disk.Open(options.Directory, options.CapacityBytes, options.DiskTimeout)
	if err != nil {
		return nil, fmt.Errorf("open part directory=%s: %w", options.Directory, err)
	}
	directory.OnRead = options.OnDiskRead
	node := &member.Node{
		NodeID: options.Transport.Self().ID, Catalog: options.Catalog, Transport: options.Transport,
		Logger: cmp.Or(options.Logger, slog.Default()), Registerer: options.Registerer,
	}
	cacheBytes := cmp.Or(options.CacheBytes, 512<<20)
	store := &Store{
		Node: node, Bucket: bucket.New(node, options.Objects), Disk: directory,
		readers: cache.New[model.PartID, *part.Reader](cacheBytes / 2), coldRanges: NewRangeCache(cacheBytes / 2),
		blockCheckSlots: newBlockCheckSlots(), ListManifestParts: options.ListManifestParts,
		intactChecks: cache.New[intactCheck, struct{}](intactCheckCacheBytes),
	}
	store.registerMetrics()
	store.registerHandlers()
	return store, nil
}

func (s *Store) registerMetrics() {
	factory := promauto.With(s.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "epochstore_tier_disk_used_bytes", Help: "Size of the copies on this node.",
	}, func() float64 { return float64(s.GetDiskUsage().UsedBytes) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "epochstore_tier_disk_capacity_bytes", Help: "Size that the copies on this node can reach.",
	}, func() float64 { return float64(s.GetDiskUsage().CapacityBytes) })
	readBytes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "epochstore_tier_read_bytes_total",
		Help: "Bytes of parts that this node has fetched from disks and objects.",
	}, []string{"tier"})
	for tier := range s.readBytes {
		s.readBytes[tier] = readBytes.WithLabelValues(model.Tier(tier).String())
	}
}

// CheckBucket returns nil if this node's object store is the cluster's, as far as that is decided.
func (s *Store) CheckBucket(ctx context.Context) error { return s.Bucket.ConfirmLocation(ctx, false) }

// DeleteObject deletes a cold copy that the catalog has marked obsolete. Deleting an absent object succeeds.
func (s *Store) DeleteObject(ctx context.Context, id model.CopyID) error {
	if err := s.Bucket.ConfirmLocation(ctx, true); err != nil {
		return err
	}
	return s.Bucket.Client.Delete(ctx, bucket.GetObjectKey(id))
}

// GetDiskUsage returns the size of this node's copies, and the size that they can reach.
func (s *Store) GetDiskUsage() catalog.DiskUsage {
	usedBytes, capacityBytes := s.Disk.GetUsage()
	hasPressure := float64(usedBytes) > placer.PressureFraction*float64(capacityBytes)
	return catalog.DiskUsage{CapacityBytes: capacityBytes, UsedBytes: usedBytes, Pressure: hasPressure}
}

// ClearCaches empties the caches of part indexes and cold byte ranges.
func (s *Store) ClearCaches() {
	s.readers.Clear()
	s.coldRanges.Clear()
	s.intactChecks.Clear()
}

// SetSpareLogBytes states the size of the files that the write-ahead log overwrites before it grows.
func (s *Store) SetSpareLogBytes(sizeBytes int64) { s.Disk.SetSpareLogBytes(sizeBytes) }
