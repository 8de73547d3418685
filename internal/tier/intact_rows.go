package tier

import (
	"context"
	"errors"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier/bucket"
)

// After a restore, every part has only an object, and all senders resend at once. Their retries share the checks of
// those objects, and need no search unless one fails.

const (
	// intactCheckInterval is the time for which a check of an object or a block holds.
	intactCheckInterval   = 2 * time.Second
	intactCheckCacheBytes = 1 << 20
	intactCheckEntryBytes = 128
)

var errObjectIsAbsent = errors.New("the object is missing or truncated")

// intactCheck identifies a successful check.
type intactCheck struct {
	part       model.PartID
	blockIndex int // Negative for the existence of the object.
	startTime  int64
}

// verifyObjects returns nil if the blocks that search would read from objects are intact.
func (s *Store) verifyObjects(ctx context.Context, search *rowSearch) error {
	entries := s.Catalog.State().ListLiveParts(search.selector)
	for index := 0; index < len(entries); index++ {
		entry := entries[index]
		if entry.GetTier() != model.Cold || !search.selectsPart(entry) {
			continue
		}
		err := s.checkOnce(ctx, entry, -1, func(ctx context.Context) error {
			if s.Bucket.Client == nil {
				return nil
			}
			exists, err := s.Bucket.Client.HasObject(ctx, bucket.GetObjectKey(entry.Locations[0].Copy), entry.SizeBytes)
			if err == nil && !exists {
				return errObjectIsAbsent
			}
			return err
		})
		var listedParts []catalog.Part
		if err == nil && entry.Kind == catalog.Manifest {
			listedParts, err = s.ListManifestParts(ctx, entry)
		} else if err == nil {
			err = s.verifyBlocks(ctx, search, entry)
		}
		if err != nil {
			return err
		}
		entries = append(entries, s.adoptListedParts(entry, listedParts)...)
	}
	return nil
}

func (s *Store) verifyBlocks(ctx context.Context, search *rowSearch, entry *catalog.Part) error {
	reader, err := s.OpenPart(ctx, entry)
	if err != nil {
		return err
	}
	for _, index := range search.selectBlocks(reader) {
		if err := s.checkOnce(ctx, entry, index, func(ctx context.Context) error {
			if err := s.rowSearchSlots.Acquire(ctx, search.selector.Tenant, 1); err != nil {
				return err
			}
			defer s.rowSearchSlots.Release(search.selector.Tenant, 1)
			_, err := reader.ReadBlock(ctx, index, nil)
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// checkOnce calls check unless it has succeeded in the current intactCheckInterval.
func (s *Store) checkOnce(ctx context.Context, entry *catalog.Part, blockIndex int, check func(context.Context) error) error {
	key := intactCheck{entry.ID, blockIndex, time.Now().Truncate(intactCheckInterval).UnixNano()}
	_, err := s.intactChecks.GetOrCompute(ctx, key, func(ctx context.Context) (struct{}, int64, error) {
		return struct{}{}, intactCheckEntryBytes, check(ctx)
	})
	return err
}
