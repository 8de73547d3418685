package tier

import (
	"cmp"
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// maxAbsenceCount keeps the losses of one command from being stated for all tenants.
	maxAbsenceCount          = 256
	absenceLookupConcurrency = 16
)

// lostParts are parts with lost objects.
type lostParts struct {
	parts     []*catalog.Part
	unarchive *catalog.ArchiveCommand // Set if a manifest file lists parts.
}

// selectLostParts returns those of parts that are known to be lost. manifest is nil unless it lists exactly parts.
func (s *Store) selectLostParts(parts []*catalog.Part, manifest *catalog.Part) (lost lostParts) {
	lost.parts = slices.DeleteFunc(slices.Clone(parts), func(entry *catalog.Part) bool {
		return !s.Bucket.IsKnownLost(entry)
	})
	if manifest != nil && len(lost.parts) > 0 {
		lost.unarchive = newUnarchiveCommand(manifest, parts)
	}
	return lost
}

func newUnarchiveCommand(manifest *catalog.Part, listedParts []*catalog.Part) *catalog.ArchiveCommand {
	command := &catalog.ArchiveCommand{Manifest: *manifest}
	for _, entry := range listedParts {
		command.Inputs = append(command.Inputs, *entry)
	}
	return command
}

// UpdateAbsences removes the parts with lost objects from later plans, and brings back those whose objects have returned.
// It returns the number of objects that it has considered.
func (s *Store) UpdateAbsences(ctx context.Context, isLossAccepted bool) (objectCount int, err error) {
	entries := s.Catalog.State().ListParts(func(entry *catalog.Part) bool {
		return entry.IsLive() && len(entry.Segments) > 0 &&
			(entry.IsAbsent() || isLossAccepted && entry.GetTier() == model.Cold)
	})
	objectCount = len(entries)
	if entries, err = s.findAndCommitLosses(ctx, entries, nil); err != nil {
		return objectCount, err
	}
	for _, manifest := range entries {
		if manifest.Kind != catalog.Manifest {
			continue
		}
		listedParts, listError := s.ListManifestParts(ctx, manifest)
		if objectCount += len(listedParts); listError == nil {
			_, listError = s.findAndCommitLosses(ctx, s.adoptListedParts(manifest, listedParts), manifest)
		}
		err = cmp.Or(err, listError) // A corrupt file must not keep the others.
	}
	return objectCount, err
}

// findAndCommitLosses returns the surviving parts. For those of a manifest file, it fails instead of awaiting a retry
// timeout, so that the timeouts of all files overlap.
func (s *Store) findAndCommitLosses(
	ctx context.Context, parts []*catalog.Part, manifest *catalog.Part,
) ([]*catalog.Part, error) {
	maxWait := catalog.ReservationLifetime
	if manifest != nil {
		maxWait = 0
	}
	survivingParts, err := s.Bucket.RemoveLostParts(ctx, parts, maxWait)
	if err == nil {
		_, err = s.commitAbsences(ctx, s.selectLostParts(parts, manifest), false)
	}
	return survivingParts, err
}

// commitAbsences looks up each object once more, since a node remembers a loss. It reports whether one has returned.
// isFinal is that of catalog.Absence.
func (s *Store) commitAbsences(ctx context.Context, lost lostParts, isFinal bool) (hasReturned bool, err error) {
	parts := slices.DeleteFunc(slices.Clone(lost.parts), func(entry *catalog.Part) bool {
		return entry.GetAbsence().IsFinal
	})
	chunkSize := maxAbsenceCount
	if lost.unarchive != nil { // The file has one tenant, and its parts get other IDs.
		chunkSize = len(lost.unarchive.Inputs)
	}
	for chunk := range slices.Chunk(parts, chunkSize) {
		exists, err := s.checkObjects(ctx, chunk)
		command := catalog.AbsenceCommand{Unarchive: lost.unarchive, IsFinal: isFinal}
		for index, entry := range chunk {
			hasReturned = hasReturned || exists[index]
			isReturning := entry.GetAbsence().ReturnIndex != 0
			if exists[index] && entry.IsAbsent() && !isReturning {
				command.Returned = append(command.Returned, entry.ID)
			} else if !exists[index] && (!entry.IsAbsent() || isReturning || isFinal) {
				command.Lost = append(command.Lost, entry.ID)
			}
		}
		if err == nil && len(command.Lost)+len(command.Returned) > 0 {
			err = s.Catalog.UpdateAbsences(ctx, command)
		}
		if err != nil {
			return false, err
		}
	}
	return hasReturned, nil
}

// FinalizeAbsences must precede the storing of rows that the absent parts can have. It fails if one has returned.
func (s *Store) FinalizeAbsences(ctx context.Context, parts []*catalog.Part) error {
	hasReturned, err := s.commitAbsences(ctx, lostParts{parts: parts}, true)
	if err == nil && hasReturned {
		return model.Errorf(model.CodeUnavailable, "its rows can be in an object that has just returned")
	}
	return err
}

// checkObjects reports for each of parts whether its object exists. A node without a bucket finds none.
func (s *Store) checkObjects(ctx context.Context, parts []*catalog.Part) (exists []bool, err error) {
	exists = make([]bool, len(parts))
	if s.Bucket.Client != nil {
		err = admission.ForEach(ctx, len(parts), absenceLookupConcurrency, func(ctx context.Context, index int) (err error) {
			exists[index], err = s.Bucket.CheckObject(ctx, parts[index])
			return err
		})
	}
	return exists, err
}

// ListOmittedParts returns the parts with a final absence whose objects exist.
func (s *Store) ListOmittedParts(ctx context.Context) (omittedParts []*catalog.Part, _ error) {
	parts := s.Catalog.State().ListParts(func(entry *catalog.Part) bool {
		return entry.IsLive() && entry.GetAbsence().IsFinal
	})
	exists, err := s.checkObjects(ctx, parts)
	for index, entry := range parts {
		if exists[index] {
			omittedParts = append(omittedParts, entry)
		}
	}
	return omittedParts, err
}
