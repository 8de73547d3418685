package tier

import (
	"context"
	"errors"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
)

var errObjectExists = errors.New("the object exists")

// IsLostWithRows reports whether the operator has accepted missing objects, and the bucket has neither the batch index
// file nor any part that can have rows of its batches. No retry of those batches can then duplicate a row. The result
// is false if the bucket does not answer.
func (s *Store) IsLostWithRows(ctx context.Context, index *catalog.Part) bool {
	if index.GetTier() != model.Cold || s.objects == nil {
		return false
	}
	isAccepted := false
	err := s.objects.List(ctx, s.formatClusterKey(acceptLossKeyFormat), func(objstore.Object) { isAccepted = true })
	if err != nil || !isAccepted || s.CheckBucket(ctx) != nil || s.confirmMissingObject(ctx, index) != nil {
		return false
	}
	// No row of a batch is newer than the file's range or was committed after the file, but it can be of any age.
	parts := s.catalog.State().ListParts(func(entry *catalog.Part) bool {
		return entry.IsLive() && len(entry.Segments) > 0 && entry.FirstRowEpoch <= index.BeginEpoch &&
			entry.Times.Start < index.Times.End
	})
	if slices.ContainsFunc(parts, func(entry *catalog.Part) bool { return entry.GetTier() != model.Cold }) {
		return false
	}
	return admission.ForEach(ctx, len(parts), openConcurrency, func(ctx context.Context, partIndex int) error {
		id := parts[partIndex].Locations[0].Copy
		if _, isKnown := s.lostObjects.Load(id); isKnown {
			return nil
		}
		err := s.confirmMissingObject(ctx, parts[partIndex])
		if err == nil {
			s.lostObjects.Store(id, struct{}{})
		}
		return err
	}) == nil
}

// confirmMissingObject returns nil if the bucket answers that it lacks the object of a cold part.
func (s *Store) confirmMissingObject(ctx context.Context, entry *catalog.Part) error {
	exists, err := s.objects.HasKeyPerURL(ctx, []string{GetObjectKey(entry.Locations[0].Copy)})
	if exists {
		return errObjectExists
	}
	return err
}
