package tier

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/rpc"
)

var errNoObjectStore = model.Errorf(model.CodeUnavailable, "this node has no object store configured")

// Store writes and reads the copies of parts anywhere in the cluster, and serves this node's copies to other nodes.
// It is safe for concurrent use.
type Store struct {
	nodeID    model.NodeID
	catalog   Catalog
	transport *rpc.Transport
	objects   *objstore.Client
	bucket    bucketGuard
	disk      *disk
	logger    *slog.Logger
	metrics   *metrics

	readers    *cache.Cache[model.PartID, *part.Reader]
	coldRanges *rangeCache

	rowSearchSlots *admission.Semaphore

	uploadRetryTime atomic.Pointer[time.Time] // Until then, new parts do not wait for an upload.

	verifications   singleflight.Group
	copiesToVerify  sync.Map           // The CopyIDs of local copies that the Mover must verify and, if necessary, restore.
	damagedCopies   sync.Map           // The CopyIDs of local copies that failed verification.
	objectsToVerify chan *catalog.Part // Parts whose read has found an object missing or corrupt.
	writeFailures   sync.Map           // By NodeID, the time.Time at which the write of a new part has last timed out.
	missingObjects  sync.Map           // By CopyID, the time.Time at which lookUpObject has first missed an object.
	absentObjects   sync.Map           // Like missingObjects, for lookUpSearchedObject.
	lostObjects     sync.Map           // The CopyIDs of the objects that are known to be lost.

	listManifestParts func(context.Context, *catalog.Part) ([]catalog.Part, error) // NewMover sets it.
}

// OpenStore scans options.Directory and registers the Store's RPC methods. It does not call options.Catalog.
func OpenStore(options Options) (*Store, error) {
	directory, err := openDisk(options.Directory, options.CapacityBytes)
	if err != nil {
		return nil, fmt.Errorf("open part directory=%s: %w", options.Directory, err)
	}
	directory.reads.baseTimeout = cmp.Or(options.DiskTimeout, defaultDiskTimeout)
	directory.writes.baseTimeout = directory.reads.baseTimeout
	cacheBytes := cmp.Or(options.CacheBytes, 512<<20)
	store := &Store{
		nodeID:          options.Transport.Self().ID,
		catalog:         options.Catalog,
		transport:       options.Transport,
		objects:         options.Objects,
		bucket:          bucketGuard{slot: semaphore.NewWeighted(1)},
		disk:            directory,
		rowSearchSlots:  newRowSearchSlots(),
		logger:          cmp.Or(options.Logger, slog.Default()),
		readers:         cache.New[model.PartID, *part.Reader](cacheBytes / 2),
		objectsToVerify: make(chan *catalog.Part, maxQueuedObjects),
		coldRanges:      cache.New[byteRange, []byte](cacheBytes / 2),
	}
	store.metrics = newMetrics(options.Registerer, store)
	store.registerHandlers()
	return store, nil
}

// GetDiskUsage returns the size of this node's copies, and the size that they can reach.
func (s *Store) GetDiskUsage() catalog.DiskUsage {
	usedBytes, capacityBytes := s.disk.getUsage()
	hasPressure := float64(usedBytes) > pressureFraction*float64(capacityBytes)
	return catalog.DiskUsage{CapacityBytes: capacityBytes, UsedBytes: usedBytes, Pressure: hasPressure}
}

// ClearCaches empties the caches of part indexes and cold byte ranges.
func (s *Store) ClearCaches() {
	s.readers.Clear()
	s.coldRanges.Clear()
}

func listCopyIDs(locations []catalog.Location) []model.CopyID {
	ids := make([]model.CopyID, len(locations))
	for index, location := range locations {
		ids[index] = location.Copy
	}
	return ids
}

// findLocation returns the first of the locations that is on a node.
func findLocation(locations []catalog.Location, node model.NodeID) (catalog.Location, bool) {
	for _, location := range locations {
		if location.Node == node {
			return location, true
		}
	}
	return catalog.Location{}, false
}
