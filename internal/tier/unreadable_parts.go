package tier

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier/bucket"
)

// An unreadable part can return: an abandoned node gives back its files, and an object is restored from a version or a
// replica. Its rows therefore count as neither stored nor missing until the operator accepts its loss.

// unreadablePart is a part or a manifest file that a search has skipped.
type unreadablePart struct {
	entry  *catalog.Part
	reason string // It ends with the operator's remedy.
}

// readIfReadable calls read, and adds entry to search.unreadableParts if it has no intact copy. It spares a batch the
// retries of the read of a missing object.
func (s *Store) readIfReadable(ctx context.Context, search *rowSearch, entry *catalog.Part, read func() error) error {
	reason := "has copies only on abandoned nodes; start one, or run `epochstore admin recover --accept-loss`"
	if len(entry.Locations) > 0 {
		exists, err := s.lookUpSearchedObject(ctx, entry)
		if exists {
			if err = read(); !model.HasCode(err, model.CodeCorrupt) {
				return err
			}
		} else if err != nil {
			return err
		}
		reason = "has only corrupt copies; restore one"
		if entry.GetTier() == model.Cold {
			reason = fmt.Sprintf("has a missing or damaged object with key=%s; restore it, or delete it and create key=%s",
				bucket.GetObjectKey(entry.Locations[0].Copy), s.Bucket.FormatClusterKey(bucket.AcceptLossKeyFormat))
		}
	}
	search.unreadableParts = append(search.unreadableParts, unreadablePart{entry, reason})
	return nil
}

// lookUpSearchedObject returns false for a missing or truncated object, with an error if its location is not the
// cluster's.
func (s *Store) lookUpSearchedObject(ctx context.Context, entry *catalog.Part) (exists bool, err error) {
	if s.Bucket.Client == nil || entry.GetTier() != model.Cold {
		return true, nil
	}
	key := bucket.GetObjectKey(entry.Locations[0].Copy)
	if exists, err = s.Bucket.Client.HasObject(ctx, key, entry.SizeBytes); exists || err != nil {
		return exists, err
	}
	if isMarked, err := s.Bucket.Client.HasKeyPerURL(ctx, s.Bucket.ListMarkerKeys()); err != nil || !isMarked {
		return false, cmp.Or(err, model.Errorf(model.CodeUnavailable, "the object with key=%s is missing, and "+
			"so is the cluster's marker; correct object_store.url, or accept the loss by creating key=%s",
			key, s.Bucket.FormatClusterKey(bucket.AcceptLossKeyFormat)))
	}
	s.Bucket.QueueObjectVerification(entry)
	return false, nil
}

// checkMissingRows returns nil once only an accepted loss can have a row that the ascending storedRows lacks.
func (s *Store) checkMissingRows(ctx context.Context, search *rowSearch, storedRows []uint32) error {
	if len(search.unreadableParts) == 0 && !search.hasAcceptedLoss() {
		return nil
	}
	missingRows := search.listMissingRows(storedRows)
	for _, unreadable := range search.unreadableParts {
		if canHaveRows(unreadable.entry, missingRows) {
			return model.Errorf(model.CodeUnavailable, "an earlier attempt can be in part=%d, which %s",
				unreadable.entry.ID, unreadable.reason)
		}
	}
	for _, lost := range search.losses {
		lost.parts = slices.DeleteFunc(lost.parts, func(entry *catalog.Part) bool { return !canHaveRows(entry, missingRows) })
		var err error
		if search.returnedPart != nil {
			err = s.recordReturningRows(ctx, lost, search.returnedPart)
		} else {
			err = s.recordResend(ctx, lost, false)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *rowSearch) hasAcceptedLoss() bool {
	return slices.ContainsFunc(r.losses, func(lost lostParts) bool { return len(lost.parts) > 0 })
}

// listMissingRows returns a selector for each row that the ascending storedRows lacks.
func (r *rowSearch) listMissingRows(storedRows []uint32) (selectors []catalog.Selector) {
	selector := r.selector
	for row, services := range mapOrigins(r.rows, selectUnmaskedService) {
		if _, isStored := slices.BinarySearch(storedRows, uint32(row)); !isStored {
			rowTime := r.rows.GetTimes()[row]
			selector.Services, selector.Times = services, model.TimeRange{Start: rowTime, End: rowTime + 1}
			if r.returnedPart != nil && slices.ContainsFunc(services, isUnknownService) {
				selector.Services = nil
			}
			selectors = append(selectors, selector)
		}
	}
	return selectors
}

// selectUnmaskedService returns the catalog.Selector.Services for the rows of origin.
func selectUnmaskedService(origin []byte) []string {
	if service := block.GetOriginService(origin); !hasMask(service) {
		return []string{string(service)}
	}
	return nil
}

// allowMaskedServices returns rows without its services if one has a mask, which can stand for any.
func allowMaskedServices(rows catalog.Selector) catalog.Selector {
	if slices.ContainsFunc(rows.Services, func(service string) bool { return hasMask([]byte(service)) }) {
		rows.Services = nil
	}
	return rows
}

func canHaveRows(entry *catalog.Part, rows []catalog.Selector) bool {
	hasMaskedService := slices.ContainsFunc(entry.Segments, func(segment model.Segment) bool {
		return hasMask([]byte(segment.FirstService + segment.LastService))
	})
	return slices.ContainsFunc(rows, func(row catalog.Selector) bool {
		if hasMaskedService {
			row.Services = nil
		}
		return row.Matches(entry)
	})
}
