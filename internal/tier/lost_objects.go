package tier

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
)

// An object is lost if the operator has accepted missing objects, and the bucket has lacked it for the retry timeout.
// It then stays lost until the node restarts.

const (
	findLostObjectsMethod = "tier.find_lost_objects"
	// maxBatchWait is the lossRequest.MaxWait of a request for a batch, whose sender retries.
	maxBatchWait = 5 * time.Second
)

type lossRequest struct {
	Copies  []model.CopyID
	MaxWait time.Duration // The request fails if the retry timeout of a missing object ends later.
}

// isKnownLost reports whether removeLostParts has found the object of entry lost.
func (s *Store) isKnownLost(entry *catalog.Part) bool {
	if entry.GetTier() != model.Cold {
		return false
	}
	_, isLost := s.lostObjects.Load(entry.Locations[0].Copy)
	return isLost
}

// removeLostParts returns the parts whose object is not lost. A call after a failure continues its work.
func (s *Store) removeLostParts(
	ctx context.Context, parts []*catalog.Part, maxWait time.Duration,
) ([]*catalog.Part, error) {
	var ids []model.CopyID
	for _, entry := range parts {
		if entry.GetTier() == model.Cold && !s.isKnownLost(entry) {
			ids = append(ids, entry.Locations[0].Copy)
		}
	}
	var err error
	if len(ids) > 0 && s.objects != nil {
		ids, err = s.findLostObjects(ctx, lossRequest{ids, maxWait})
	} else if len(ids) > 0 {
		ids, err = relayCall[[]model.CopyID](ctx, s, catalog.ReservationLifetime, findLostObjectsMethod,
			lossRequest{ids, maxWait})
	}
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		s.lostObjects.Store(id, struct{}{})
	}
	return slices.DeleteFunc(slices.Clone(parts), s.isKnownLost), nil
}

func (s *Store) findLostObjects(ctx context.Context, request lossRequest) (lostIDs []model.CopyID, err error) {
	if s.objects == nil {
		return nil, errNoObjectStore
	}
	ids, isAccepted := request.Copies, false
	err = s.objects.List(ctx, s.formatClusterKey(acceptLossKeyFormat), func(objstore.Object) { isAccepted = true })
	if err != nil || !isAccepted {
		return nil, err
	}
	if err := s.confirmBucket(ctx, true); err != nil {
		return nil, err
	}
	// The first pass starts the retry timeouts of all missing objects, and the second waits for them.
	for _, mustWait := range []bool{false, true} {
		err := admission.ForEach(ctx, len(ids), openConcurrency, func(ctx context.Context, index int) error {
			if _, isLost := s.lostObjects.Load(ids[index]); isLost {
				return nil
			}
			if _, isMissing := s.missingObjects.Load(ids[index]); isMissing != mustWait {
				return nil
			}
			return s.lookUpObject(ctx, ids[index], request.MaxWait)
		})
		if err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(ids, func(id model.CopyID) bool {
		_, isLost := s.lostObjects.Load(id)
		return !isLost
	}), nil
}

// lookUpObject records an object as missing or, if it was before and still is after the retry timeout, as lost. Until
// then, it can be a new one that some requests do not see yet.
func (s *Store) lookUpObject(ctx context.Context, id model.CopyID, maxWait time.Duration) error {
	firstTime, wasMissing := s.missingObjects.Load(id)
	if wasMissing {
		wait := s.objects.GetRetryTimeout() - time.Since(firstTime.(time.Time))
		if wait > maxWait {
			return model.Errorf(model.CodeUnavailable, "the missing object with key=%s counts as lost after wait=%s",
				GetObjectKey(id), wait.Round(time.Second))
		}
		if err := admission.Sleep(ctx, wait); err != nil {
			return err
		}
	}
	switch exists, err := s.objects.HasKeyPerURL(ctx, []string{GetObjectKey(id)}); {
	case err != nil:
		return err
	case exists:
		s.missingObjects.Delete(id)
	case wasMissing:
		s.lostObjects.Store(id, struct{}{})
		s.missingObjects.Delete(id)
	default:
		s.missingObjects.LoadOrStore(id, time.Now())
	}
	return nil
}

// listSurvivingParts returns the selected live parts, also those in manifest files, that are not lost. isSelected must
// select a manifest file if it selects one of its parts.
func (s *Store) listSurvivingParts(
	ctx context.Context, isSelected func(*catalog.Part) bool,
	listManifestParts func(context.Context, *catalog.Part) ([]catalog.Part, error),
) ([]*catalog.Part, error) {
	entries, err := s.removeLostParts(ctx, s.catalog.State().ListParts(func(entry *catalog.Part) bool {
		return entry.IsLive() && isSelected(entry)
	}), maxBatchWait)
	if err != nil {
		return nil, err
	}
	var parts, archivedParts []*catalog.Part
	for _, entry := range entries {
		if entry.Kind != catalog.Manifest {
			parts = append(parts, entry)
			continue
		}
		listedParts, err := listManifestParts(ctx, entry)
		if err != nil {
			return nil, err
		}
		for _, listedPart := range listedParts {
			if entry.Level == catalog.FinalLevel { // A restore marks only the manifest file.
				listedPart.Level = catalog.FinalLevel
			}
			if isSelected(&listedPart) {
				archivedParts = append(archivedParts, new(listedPart))
			}
		}
	}
	archivedParts, err = s.removeLostParts(ctx, archivedParts, maxBatchWait)
	return append(parts, archivedParts...), err
}

// IsLost reports whether the object of entry is lost. The result is false if the bucket does not answer.
func (s *Store) IsLost(ctx context.Context, entry *catalog.Part) bool {
	parts, err := s.removeLostParts(ctx, []*catalog.Part{entry}, maxBatchWait)
	return err == nil && len(parts) == 0
}

// IsLostWithRows reports whether a batch index file is lost, and so is each part that can have rows of its batches. No
// retry of those batches can then duplicate a row.
func (s *Store) IsLostWithRows(ctx context.Context, index *catalog.Part) bool {
	if !s.IsLost(ctx, index) {
		return false
	}
	parts, err := s.listSurvivingParts(ctx, index.CanIndex, s.listManifestParts)
	return err == nil && len(parts) == 0
}
