package tier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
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

const (
	abandonTimeout = 2 * time.Second
	// failedNodeExpiry is how long new parts avoid a node after a write to it has timed out.
	failedNodeExpiry = 30 * time.Second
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

	verifications   singleflight.Group
	copiesToVerify  sync.Map           // The CopyIDs of local copies that the Mover must verify and, if necessary, restore.
	damagedCopies   sync.Map           // The CopyIDs of local copies that failed verification.
	objectsToVerify chan *catalog.Part // Cold parts whose read has found them missing or corrupt.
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

// PutPart stores an encoded part like Put, and returns its manifest entry.
func (s *Store) PutPart(ctx context.Context, file part.File, tier model.Tier) (catalog.Part, error) {
	locations, err := s.put(ctx, file.Data, file.Checksum, tier)
	return describeFile(file, locations), err
}

// putMergeOutput is PutPart for a disk tier. Without an object store, it can use the reserve of the disks.
func (s *Store) putMergeOutput(ctx context.Context, file part.File, tier model.Tier) (catalog.Part, error) {
	locations, err := s.put(ctx, file.Data, file.Checksum, tier)
	if err != nil && s.objects == nil && ctx.Err() == nil {
		locations, err = s.putOnDisks(ctx, file.Data, file.Checksum, tier, reserveFraction)
	}
	return describeFile(file, locations), err
}

func describeFile(file part.File, locations []catalog.Location) catalog.Part {
	return catalog.Part{
		Times: file.Times, Segments: file.Segments, SizeBytes: int64(len(file.Data)), TailBytes: file.TailBytes,
		Checksum: file.Checksum, Locations: locations,
	}
}

// Put reserves and writes durable, verified copies of data: one object for the cold tier, and otherwise two files on
// different nodes and, if possible, in different zones. If two disks cannot take the data, it becomes an object.
// The caller must commit the locations within catalog.ReservationLifetime, or should Abandon them.
func (s *Store) Put(ctx context.Context, data []byte, tier model.Tier) ([]catalog.Location, error) {
	return s.put(ctx, data, xxh3.Hash(data), tier)
}

func (s *Store) put(ctx context.Context, data []byte, checksum uint64, tier model.Tier) ([]catalog.Location, error) {
	if tier != model.Cold {
		locations, err := s.putOnDisks(ctx, data, checksum, tier, fullFraction)
		if err == nil || s.objects == nil || ctx.Err() != nil || errors.Is(err, errReservationFailed) {
			return locations, err
		}
		s.logger.Warn("storing a part in the cold tier instead", "tier", tier, "error", err)
	}
	writtenCopies, _, err := s.createCopies(ctx, []catalog.Location{{Tier: model.Cold}},
		func(location catalog.Location) error {
			return s.writeCopy(ctx, location, data, checksum)
		})
	return writtenCopies, err
}

// errReservationFailed is a failure of the catalog, which no other disk or tier avoids.
var errReservationFailed = errors.New("reserve copies")

// putOnDisks replaces each node that fails by another one.
func (s *Store) putOnDisks(
	ctx context.Context, data []byte, checksum uint64, tier model.Tier, maxLoad float64,
) ([]catalog.Location, error) {
	placement := newPlacement(s.catalog.State().ListNodes())
	request := placementRequest{
		tier: tier, sizeBytes: int64(len(data)), preferred: []model.NodeID{s.nodeID}, maxLoad: maxLoad,
		failureCounts: map[model.NodeID]int{},
	}
	for id, failureTime := range s.writeFailures.Range {
		if time.Since(failureTime.(time.Time)) < failedNodeExpiry {
			request.failureCounts[id.(model.NodeID)] = 1
		} else {
			s.writeFailures.Delete(id)
		}
	}
	var failures error
	for len(request.kept) < copyCount {
		targets := placement.chooseLocations(request)
		if targets == nil {
			s.Abandon(ctx, request.kept)
			return nil, errors.Join(model.Errorf(model.CodeUnavailable, "fewer than %d nodes can store size_bytes=%d",
				copyCount, len(data)), failures)
		}
		writtenCopies, failedCopies, err := s.createCopies(ctx, targets, func(location catalog.Location) error {
			start := time.Now()
			if maxLoad > fullFraction {
				// After a failure, the write has the usual limit.
				_, _ = invokeNode[copyIdentity, struct{}](ctx, s, location.Node, reserveMethod,
					copyIdentity{Copy: location.Copy, SizeBytes: int64(len(data))})
			}
			err := s.writeCopy(ctx, location, data, checksum)
			if err != nil && ctx.Err() == nil && time.Since(start) >= defaultDiskTimeout {
				s.writeFailures.Store(location.Node, time.Now())
			}
			return err
		})
		if errors.Is(err, errReservationFailed) {
			s.Abandon(ctx, request.kept)
			return nil, err
		}
		request.kept, failures = append(request.kept, writtenCopies...), errors.Join(failures, err)
		for _, location := range failedCopies {
			request.excluded = append(request.excluded, location.Node)
		}
	}
	return request.kept, nil
}

// createCopies reserves the targets and calls write for each, concurrently. It abandons those that fail.
func (s *Store) createCopies(
	ctx context.Context, targets []catalog.Location, write func(catalog.Location) error,
) (writtenCopies, failedCopies []catalog.Location, err error) {
	reservedCopies, err := s.catalog.ReserveCopies(ctx, slices.Clone(targets))
	if err != nil {
		return nil, targets, fmt.Errorf("%w: %w", errReservationFailed, err)
	}
	failures := make([]error, len(reservedCopies))
	var group sync.WaitGroup
	for index, location := range reservedCopies {
		group.Go(func() { failures[index] = write(location) })
	}
	group.Wait()
	for index, location := range reservedCopies {
		if failures[index] == nil {
			writtenCopies = append(writtenCopies, location)
		} else {
			failedCopies = append(failedCopies, location)
		}
	}
	s.Abandon(ctx, failedCopies)
	return writtenCopies, failedCopies, errors.Join(failures...)
}

// Abandon frees those of the locations that are not committed, so it is safe after a commit with an unknown outcome.
// If it fails, the reservations expire.
func (s *Store) Abandon(ctx context.Context, locations []catalog.Location) {
	if len(locations) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abandonTimeout)
	defer cancel()
	if err := s.catalog.AbandonCopies(ctx, listCopyIDs(locations)); err != nil {
		s.logger.Debug("cannot abandon copies", "error", err)
	}
}

// DeleteObject deletes a cold copy that the catalog has marked obsolete. Deleting an absent object succeeds.
func (s *Store) DeleteObject(ctx context.Context, id model.CopyID) error {
	if err := s.confirmBucket(ctx, true); err != nil {
		return err
	}
	return s.objects.Delete(ctx, GetObjectKey(id))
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
