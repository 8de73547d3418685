package tier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
)

const (
	abandonTimeout = 2 * time.Second
	// failedNodeExpiry is how long new parts avoid a node after a write to it has timed out.
	failedNodeExpiry = 30 * time.Second
	// uploadRetryDelay is how long new parts wait for no upload after one has failed, unless another succeeds.
	uploadRetryDelay = time.Minute
)

// errReservationFailed is a failure of the catalog, which no other disk or tier avoids.
var errReservationFailed = errors.New("reserve copies")

// isWriteThrough reports whether hot and warm parts get an object too.
func (s *Store) isWriteThrough() bool {
	return s.objects != nil && s.catalog.State().GetClusterVersion() >= model.Version050
}

func (s *Store) hasUploadFailed() bool {
	retryTime := s.uploadRetryTime.Load()
	return retryTime != nil && time.Now().Before(*retryTime)
}

// Put reserves and writes durable, verified copies of data: one object for the cold tier, and otherwise files on
// different nodes and, if possible, in different zones. There are two files, or three if shards have five voters and
// the cluster has a bucket. If two disks cannot take the data, it becomes an object.
// The caller must commit the locations within catalog.ReservationLifetime, or should Abandon them.
func (s *Store) Put(ctx context.Context, data []byte, tier model.Tier) ([]catalog.Location, error) {
	return s.put(ctx, part.File{Data: data, Checksum: xxh3.Hash(data)}, tier)
}

// PutThrough is Put, but writes an object beside two files. If the bucket fails, the result is that of Put.
func (s *Store) PutThrough(ctx context.Context, data []byte, tier model.Tier) ([]catalog.Location, error) {
	return s.putThrough(ctx, part.File{Data: data, Checksum: xxh3.Hash(data)}, tier, copyCount)
}

// PutPart stores an encoded part like Put, and returns its manifest entry.
func (s *Store) PutPart(ctx context.Context, file part.File, tier model.Tier) (catalog.Part, error) {
	locations, err := s.put(ctx, file, tier)
	return describeFile(file, locations), err
}

// putMergeOutput is PutPart for a disk tier. With mayUpload, it also writes the object. Without an object store, it can
// use the reserve of the disks.
func (s *Store) putMergeOutput(
	ctx context.Context, file part.File, tier model.Tier, mayUpload bool,
) (catalog.Part, error) {
	var locations []catalog.Location
	var err error
	if mayUpload {
		locations, err = s.putThrough(ctx, file, tier, getFileCountWithObject(catalog.Rewritten, tier))
	} else {
		locations, err = s.put(ctx, file, tier)
	}
	if err != nil && s.objects == nil && ctx.Err() == nil {
		locations, err = s.putFiles(ctx, file, placementRequest{tier: tier, count: copyCount, maxLoad: reserveFraction})
	}
	return describeFile(file, locations), err
}

func (s *Store) put(ctx context.Context, file part.File, tier model.Tier) ([]catalog.Location, error) {
	if tier != model.Cold {
		locations, err := s.putFilesWithoutObject(ctx, file, tier, nil)
		if err == nil || s.objects == nil || ctx.Err() != nil || errors.Is(err, errReservationFailed) {
			return locations, err
		}
		s.logger.Warn("storing a part in the cold tier instead", "tier", tier, "error", err)
	}
	return s.putObject(ctx, file)
}

// putThrough writes the object and up to fileCount files concurrently.
func (s *Store) putThrough(
	ctx context.Context, file part.File, tier model.Tier, fileCount int,
) ([]catalog.Location, error) {
	if tier == model.Cold || !s.isWriteThrough() || s.hasUploadFailed() {
		return s.put(ctx, file, tier)
	}
	var objects []catalog.Location
	var uploadError error
	var upload sync.WaitGroup
	upload.Go(func() { objects, uploadError = s.putObject(ctx, file) })
	files, err := s.putFiles(ctx, file, placementRequest{tier: tier, optionalCount: fileCount, maxLoad: fullFraction})
	upload.Wait()
	if err = cmp.Or(err, ctx.Err()); err != nil {
		s.Abandon(ctx, append(files, objects...))
		return nil, err
	}
	if uploadError != nil {
		s.logger.Warn("storing a part only on disks until its upload succeeds", "error", uploadError)
		return s.putFilesWithoutObject(ctx, file, tier, files)
	}
	return append(files, objects...), nil
}

func (s *Store) putObject(ctx context.Context, file part.File) ([]catalog.Location, error) {
	locations, _, err := s.createCopies(ctx, objectTargets, func(location catalog.Location) error {
		return s.writeCopy(ctx, location, file.Data, file.Checksum)
	})
	return locations, err
}

// putFilesWithoutObject completes keptFiles. With write-through, a part that has no object yet gets as many files as a
// quorum of a shard has logs, so that it survives the same losses.
func (s *Store) putFilesWithoutObject(
	ctx context.Context, file part.File, tier model.Tier, keptFiles []catalog.Location,
) ([]catalog.Location, error) {
	request := placementRequest{tier: tier, kept: keptFiles, count: copyCount, maxLoad: fullFraction}
	if s.isWriteThrough() {
		request.optionalCount = max(s.catalog.State().GetQuorumSize()-copyCount, 0)
	}
	return s.putFiles(ctx, file, request)
}

// putFiles replaces each node that fails by another one. It returns request.kept and the new files, or abandons both.
func (s *Store) putFiles(ctx context.Context, file part.File, request placementRequest) ([]catalog.Location, error) {
	placement := newPlacement(s.catalog.State().ListNodes())
	request.sizeBytes, request.preferred = int64(len(file.Data)), []model.NodeID{s.nodeID}
	request.failureCounts = s.countWriteFailures()
	var failures error
	for {
		targets := placement.chooseLocations(request)
		if len(targets) == 0 && len(request.kept) >= request.count {
			return request.kept, nil
		}
		if len(targets) == 0 {
			s.Abandon(ctx, request.kept)
			return nil, errors.Join(model.Errorf(model.CodeUnavailable, "fewer than %d nodes can store size_bytes=%d",
				request.count, request.sizeBytes), failures)
		}
		writtenCopies, failedCopies, err := s.createCopies(ctx, targets, func(location catalog.Location) error {
			return s.writeNewFile(ctx, location, file, request.maxLoad)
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
}

// countWriteFailures returns placementRequest.failureCounts for a new part.
func (s *Store) countWriteFailures() map[model.NodeID]int {
	counts := map[model.NodeID]int{}
	for id, failureTime := range s.writeFailures.Range {
		if time.Since(failureTime.(time.Time)) < failedNodeExpiry {
			counts[id.(model.NodeID)] = 1
		} else {
			s.writeFailures.Delete(id)
		}
	}
	return counts
}

func (s *Store) writeNewFile(ctx context.Context, location catalog.Location, file part.File, maxLoad float64) error {
	start := time.Now()
	if maxLoad > fullFraction {
		// After a failure, the write has the usual limit.
		_, _ = invokeNode[copyIdentity, struct{}](ctx, s, location.Node, reserveMethod,
			copyIdentity{Copy: location.Copy, SizeBytes: int64(len(file.Data))})
	}
	err := s.writeCopy(ctx, location, file.Data, file.Checksum)
	if err != nil && ctx.Err() == nil && time.Since(start) >= defaultDiskTimeout {
		s.writeFailures.Store(location.Node, time.Now())
	}
	return err
}

func describeFile(file part.File, locations []catalog.Location) catalog.Part {
	return catalog.Part{
		Times: file.Times, Segments: file.Segments, SizeBytes: int64(len(file.Data)), TailBytes: file.TailBytes,
		Checksum: file.Checksum, Locations: locations,
	}
}

// createCopies reserves the targets and calls write for each, concurrently. It abandons those that fail.
func (s *Store) createCopies(
	ctx context.Context, targets []catalog.Location, write func(catalog.Location) error,
) (writtenCopies, failedCopies []catalog.Location, err error) {
	if len(targets) == 0 {
		return nil, nil, nil
	}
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
