package tier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
)

// After a restore, every part has only an object, and all senders resend at once. Their retries share the checks of
// those objects, and need no search unless one fails.

const (
	// intactCheckInterval is the time for which a check of an object or a block holds.
	intactCheckInterval   = 2 * time.Second
	intactCheckCacheBytes = 1 << 20
	intactCheckEntryBytes = 128
	// A request that exceeds its timeout counts as an outage of the bucket.
	intactLookupTimeout, intactReadTimeout = 2 * time.Second, 4 * time.Second
	// maxVisibilityWait is how long one request waits for an object that gets a 404.
	maxVisibilityWait      = 15 * time.Second
	visibilityPollInterval = 250 * time.Millisecond
)

var (
	errObjectIsAbsent      = errors.New("the object is missing or truncated")
	errBucketIsUnreachable = errors.New("the bucket has not answered")
)

// intactCheck identifies a successful check.
type intactCheck struct {
	part       model.PartID
	blockIndex int // Negative for the existence of the object.
	startTime  int64
}

// verifyObjects returns nil unless a block that search would read from an object is known to be damaged. A bucket that
// does not answer shows no damage, so its outage refuses no retry.
func (s *Store) verifyObjects(ctx context.Context, search *rowSearch) error {
	entries, isUnreachable := s.Catalog.State().ListLiveParts(search.selector), false
	for index := 0; index < len(entries); index++ {
		entry := entries[index]
		if entry.GetTier() != model.Cold || !search.selectsPart(entry) {
			continue
		}
		var listedParts []catalog.Part
		var err error
		if !isUnreachable {
			listedParts, err = s.verifyObject(ctx, search, entry)
		}
		switch {
		case errors.Is(err, errBucketIsUnreachable) && ctx.Err() == nil:
			isUnreachable = true
		case err != nil:
			return err
		}
		if isUnreachable && s.Bucket.IsKnownMissing(entry) {
			return errObjectIsAbsent
		}
		entries = append(entries, s.adoptListedParts(entry, listedParts)...)
	}
	return nil
}

// verifyObject returns the parts that entry lists, if it is a manifest file.
func (s *Store) verifyObject(
	ctx context.Context, search *rowSearch, entry *catalog.Part,
) (listedParts []catalog.Part, err error) {
	err = s.checkOnce(ctx, entry, -1, func(ctx context.Context) error { return s.waitForObject(ctx, entry) })
	if err != nil {
		return nil, err
	}
	if entry.Kind == catalog.Manifest {
		err = callBucket(ctx, intactReadTimeout, func(ctx context.Context) (err error) {
			listedParts, err = s.ListManifestParts(ctx, entry)
			return err
		})
	} else {
		err = s.verifyBlocks(ctx, search, entry)
	}
	if errors.Is(err, errBucketIsUnreachable) { // The object can have been deleted since the shared lookup.
		err = cmp.Or(s.waitForObject(ctx, entry), err)
	}
	return listedParts, err
}

// waitForObject repeats the lookup of a missing object, because a new one can get a 404 after it has been read back.
func (s *Store) waitForObject(ctx context.Context, entry *catalog.Part) error {
	if s.Bucket.Client == nil {
		return nil
	}
	defer admission.Suspend(ctx).Resume()
	for deadline := time.Now().Add(maxVisibilityWait); ; {
		var exists bool
		err := callBucket(ctx, intactLookupTimeout, func(ctx context.Context) (err error) {
			exists, err = s.Bucket.CheckObject(ctx, entry)
			return err
		})
		if err != nil || exists {
			return err
		}
		if s.Bucket.IsKnownMissing(entry) || time.Now().After(deadline) {
			return errObjectIsAbsent
		}
		if err := admission.Sleep(ctx, visibilityPollInterval); err != nil {
			return err
		}
	}
}

func (s *Store) verifyBlocks(ctx context.Context, search *rowSearch, entry *catalog.Part) error {
	var reader *part.Reader
	if err := callBucket(ctx, intactReadTimeout, func(ctx context.Context) (err error) {
		reader, err = s.OpenPart(ctx, entry)
		return err
	}); err != nil {
		return err
	}
	for _, index := range search.selectBlocks(reader) {
		if err := s.checkOnce(ctx, entry, index, func(ctx context.Context) error {
			if err := s.rowSearchSlots.Acquire(ctx, search.selector.Tenant, 1); err != nil {
				return err
			}
			defer s.rowSearchSlots.Release(search.selector.Tenant, 1)
			return callBucket(ctx, intactReadTimeout, func(ctx context.Context) error {
				_, err := reader.ReadBlock(ctx, index, nil)
				return err
			})
		}); err != nil {
			return err
		}
	}
	return nil
}

// callBucket returns errBucketIsUnreachable if call exceeds timeout, or fails for another reason than corruption.
func callBucket(ctx context.Context, timeout time.Duration, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := call(ctx)
	if err == nil || model.HasCode(err, model.CodeCorrupt) {
		return err
	}
	return fmt.Errorf("%w: %w", errBucketIsUnreachable, err)
}

// checkOnce calls check unless it has succeeded in the current intactCheckInterval.
func (s *Store) checkOnce(ctx context.Context, entry *catalog.Part, blockIndex int, check func(context.Context) error) error {
	key := intactCheck{entry.ID, blockIndex, time.Now().Truncate(intactCheckInterval).UnixNano()}
	_, err := s.intactChecks.GetOrCompute(ctx, key, func(ctx context.Context) (struct{}, int64, error) {
		return struct{}{}, intactCheckEntryBytes, check(ctx)
	})
	return err
}
