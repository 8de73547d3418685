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

	"github.com/epochstore/epochstore/internal/avoidance"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/tier/bucket"
	"github.com/epochstore/epochstore/internal/tier/disk"
	"github.com/epochstore/epochstore/internal/tier/member"
	"github.com/epochstore/epochstore/internal/tier/placer"
)

const (
	abandonTimeout = 2 * time.Second
	// failedNodeExpiry is how long a node is avoided after a write to it has timed out.
	failedNodeExpiry = 30 * time.Second
)

// errReservationFailed is a failure of the catalog, which no other disk or tier avoids.
var errReservationFailed = errors.New("reserve copies")

// Put reserves and writes durable, verified copies of data: one object for the cold tier, and otherwise files on
// different nodes and, if possible, in different zones. There are two files, and a third as bucket.ThirdFilePolicy
// says. If two disks cannot take the data, it becomes an object.
// The caller must commit the locations within catalog.ReservationLifetime, or should Abandon them.
func (s *Store) Put(ctx context.Context, data []byte, tier model.Tier) ([]catalog.Location, error) {
	return s.put(ctx, part.File{Data: data, Checksum: xxh3.Hash(data)}, s.newRequestWithoutObject(tier, nil))
}

// PutBatchIndex is Put for a hot file whose third copy needs no spare capacity. The file is small, and its keys must
// survive each loss that their rows survive.
func (s *Store) PutBatchIndex(ctx context.Context, data []byte) ([]catalog.Location, error) {
	request := s.newRequestWithoutObject(model.Hot, nil)
	request.IsSmall = true
	return s.put(ctx, part.File{Data: data, Checksum: xxh3.Hash(data)}, request)
}

// PutPart stores an encoded part like Put, and returns its manifest entry.
func (s *Store) PutPart(ctx context.Context, file part.File, tier model.Tier) (catalog.Part, error) {
	locations, err := s.put(ctx, file, s.newRequestWithoutObject(tier, nil))
	return describeFile(file, locations), err
}

// PutLoggedFlush is PutPart for a hot part whose entries its shard can keep in the log. If a third file is required, the
// log takes its place, and the result has catalog.Part.IsInLog.
func (s *Store) PutLoggedFlush(ctx context.Context, file part.File) (catalog.Part, error) {
	if s.Bucket.GetThirdFilePolicy() != bucket.RequiredThirdFile {
		return s.PutPart(ctx, file, model.Hot)
	}
	locations, err := s.put(ctx, file,
		placer.Request{Tier: model.Hot, Count: placer.MinFileCount, MaxLoad: disk.FullFraction})
	entry := describeFile(file, locations)
	entry.IsInLog = !entry.HasObject()
	return entry, err
}

// PutMergeOutput is PutPart, but also writes the object of a hot or warm part. If the upload fails or exceeds
// uploadTimeout, which can be zero, it writes only files, at most in the warm tier. Without an object store, it can use the
// reserve of the disks.
func (s *Store) PutMergeOutput(
	ctx context.Context, file part.File, tier model.Tier, uploadTimeout time.Duration,
) (catalog.Part, error) {
	var locations []catalog.Location
	var err error
	if uploadTimeout > 0 && !s.Bucket.IsSlowOrFailing() && (tier == model.Cold || s.Bucket.IsWriteThrough()) {
		locations, err = s.putThrough(ctx, file, tier, uploadTimeout)
	} else {
		locations, err = s.put(ctx, file, s.newRequestWithoutObject(min(tier, model.Warm), nil))
	}
	if err != nil && s.Bucket.Client == nil && ctx.Err() == nil {
		locations, err = s.putFiles(ctx, file,
			placer.Request{Tier: tier, Count: placer.MinFileCount, MaxLoad: disk.ReserveFraction})
	}
	return describeFile(file, locations), err
}

func (s *Store) put(ctx context.Context, file part.File, request placer.Request) ([]catalog.Location, error) {
	if tier := request.Tier; tier != model.Cold {
		locations, err := s.putFiles(ctx, file, request)
		if err == nil || s.Bucket.Client == nil || ctx.Err() != nil || errors.Is(err, errReservationFailed) {
			return locations, err
		}
		s.Logger.Warn("storing a part in the cold tier instead", "tier", tier, "error", err)
	}
	return s.putObject(ctx, file)
}

// putThrough writes the object and the files of a merge output concurrently.
func (s *Store) putThrough(
	ctx context.Context, file part.File, tier model.Tier, uploadTimeout time.Duration,
) ([]catalog.Location, error) {
	var objects, files []catalog.Location
	var uploadError, err error
	var upload sync.WaitGroup
	upload.Go(func() {
		uploadContext, cancel := context.WithTimeout(ctx, uploadTimeout)
		defer cancel()
		objects, uploadError = s.putObject(uploadContext, file)
		if uploadContext.Err() != nil && ctx.Err() == nil {
			s.Bucket.RecordSlowUpload()
		}
	})
	if tier != model.Cold {
		files, err = s.putFiles(ctx, file, placer.Request{
			Tier: tier, OptionalCount: placer.GetFileCountWithObject(catalog.Rewritten, tier), MaxLoad: disk.FullFraction,
		})
	}
	upload.Wait()
	if err = cmp.Or(err, ctx.Err()); err != nil {
		s.Abandon(ctx, append(files, objects...))
		return nil, err
	}
	if uploadError != nil {
		s.Logger.Warn("storing a part only on disks until its upload succeeds", "error", uploadError)
		return s.putFiles(ctx, file, s.newRequestWithoutObject(min(tier, model.Warm), files))
	}
	return append(files, objects...), nil
}

func (s *Store) putObject(ctx context.Context, file part.File) ([]catalog.Location, error) {
	locations, _, err := s.CreateCopies(ctx, bucket.ObjectTargets, func(location catalog.Location) error {
		return s.WriteCopy(ctx, location, file.Data, file.Checksum)
	})
	return locations, err
}

// newRequestWithoutObject returns the request that completes keptFiles.
func (s *Store) newRequestWithoutObject(tier model.Tier, keptFiles []catalog.Location) placer.Request {
	request := placer.Request{Tier: tier, Kept: keptFiles, Count: placer.MinFileCount, MaxLoad: disk.FullFraction}
	request.OptionalCount, request.IsOptionalSpare = 1, s.Bucket.GetThirdFilePolicy() == bucket.SpareThirdFile
	return request
}

// putFiles replaces each node that fails by another one. It returns request.kept and the new files, or abandons both.
func (s *Store) putFiles(ctx context.Context, file part.File, request placer.Request) ([]catalog.Location, error) {
	placement := placer.New(ctx, s.Catalog.State().ListNodes())
	request.SizeBytes, request.Preferred = int64(len(file.Data)), []model.NodeID{s.NodeID}
	request.FailureCounts = s.listAvoidedNodes()
	var failures error
	for {
		targets := placement.ChooseLocations(request)
		if len(targets) == 0 && len(request.Kept) >= request.Count {
			return request.Kept, nil
		}
		if len(targets) == 0 {
			s.Abandon(ctx, request.Kept)
			return nil, errors.Join(model.Errorf(model.CodeUnavailable, "fewer than %d nodes can store size_bytes=%d",
				request.Count, request.SizeBytes), failures)
		}
		writtenCopies, failedCopies, err := s.CreateCopies(ctx, targets, func(location catalog.Location) error {
			return s.writeNewFile(ctx, location, file, request.MaxLoad)
		})
		if errors.Is(err, errReservationFailed) {
			s.Abandon(ctx, request.Kept)
			return nil, err
		}
		request.Kept, failures = append(request.Kept, writtenCopies...), errors.Join(failures, err)
		for _, location := range failedCopies {
			request.Excluded = append(request.Excluded, location.Node)
		}
	}
}

// listAvoidedNodes returns Request.FailureCounts for a new part. A failed read says nothing about writes.
func (s *Store) listAvoidedNodes() map[model.NodeID]int {
	counts := map[model.NodeID]int{}
	for _, node := range s.Catalog.State().ListNodes() {
		if penalty := node.GetPenalty(s.Transport.GetAvoidanceList()); penalty > avoidance.Failing {
			counts[node.ID] = int(penalty - avoidance.Failing)
		}
	}
	return counts
}

func (s *Store) writeNewFile(ctx context.Context, location catalog.Location, file part.File, maxLoad float64) error {
	start := time.Now()
	if maxLoad > disk.FullFraction {
		// After a failure, the write has the usual limit.
		_, _ = member.Invoke[disk.Identity, struct{}](ctx, s.Node, location.Node, reserveMethod,
			disk.Identity{Copy: location.Copy, SizeBytes: int64(len(file.Data))})
	}
	err := s.WriteCopy(ctx, location, file.Data, file.Checksum)
	if err != nil && ctx.Err() == nil && time.Since(start) >= disk.DefaultTimeout {
		s.Transport.GetAvoidanceList().Avoid(location.Node, avoidance.Degraded, failedNodeExpiry)
	}
	return err
}

func describeFile(file part.File, locations []catalog.Location) catalog.Part {
	return catalog.Part{
		Times: file.Times, Segments: file.Segments, SizeBytes: int64(len(file.Data)), TailBytes: file.TailBytes,
		Checksum: file.Checksum, Locations: locations,
	}
}

// CreateCopies reserves the targets and calls write for each, concurrently. It abandons those that fail.
func (s *Store) CreateCopies(
	ctx context.Context, targets []catalog.Location, write func(catalog.Location) error,
) (writtenCopies, failedCopies []catalog.Location, err error) {
	if len(targets) == 0 {
		return nil, nil, nil
	}
	reservedCopies, err := s.Catalog.ReserveCopies(ctx, slices.Clone(targets))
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
	if err := s.Catalog.AbandonCopies(ctx, placer.ListCopyIDs(locations)); err != nil {
		s.Logger.Debug("cannot abandon copies", "error", err)
	}
}
