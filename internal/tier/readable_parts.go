package tier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/tier/bucket"
)

// A duplicate states that its rows are there, so a retry of rows that have only an object checks that object. After a
// restore that is every retry, and all senders resend at once, so they share the checks.
//
// An unreadable part can return: an abandoned node gives back its files, and an object is restored from a version or a
// replica. Its rows therefore count as neither stored nor missing until the operator accepts its loss.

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
	// A check holds one block outside the memory pool, so a node runs few, and refuses a long queue.
	maxBlockCheckCount     = 4
	blockCheckQueueTimeout = 2 * time.Second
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

func newBlockCheckSlots() *admission.Semaphore {
	limits := admission.QueueLimits{
		Resource: "checks of cold blocks", MaxStandingDelay: blockCheckQueueTimeout / 2,
		Timeout: blockCheckQueueTimeout,
	}
	return admission.NewSemaphore(admission.SemaphoreOptions{Capacity: maxBlockCheckCount, QueueLimits: limits})
}

// PartQuery selects the parts that can have the rows of a batch.
type PartQuery struct {
	Rows      catalog.Selector  // It has one signal, and no services.
	Times     []int64           // Of the rows, sorted.
	LastEpoch model.EpochNumber // It excludes the parts that have only rows of later epochs.
	Services  []string          // Sorted. Unless it is empty, the blocks of other services are not read.
}

func (q *PartQuery) hasTimeIn(times model.TimeRange) bool {
	index, _ := slices.BinarySearch(q.Times, times.Start)
	return index < len(q.Times) && q.Times[index] < times.End
}

func (q *PartQuery) selectsPart(entry *catalog.Part) bool {
	return q.Rows.Matches(entry) && q.hasTimeIn(entry.Times) && entry.CanHaveRowsThrough(q.LastEpoch)
}

func (q *PartQuery) selectsBlock(info *part.BlockInfo) bool {
	return info.Tenant == q.Rows.Tenant && info.Signal == q.Rows.Signals[0] && q.hasTimeIn(info.Times) &&
		(len(q.Services) == 0 || slices.ContainsFunc(info.Services, func(rows part.ServiceRows) bool {
			_, exists := slices.BinarySearch(q.Services, rows.Service)
			return exists || hasMask(rows.Service)
		}))
}

// CheckParts returns nil unless a selected part that is not absent is known to be unreadable. A bucket that does not
// answer shows no damage, so its outage refuses no retry.
func (s *Store) CheckParts(ctx context.Context, query PartQuery) error {
	entry, err := s.findUnreadablePart(ctx, &query)
	switch {
	case entry == nil:
		return err
	case len(entry.Locations) == 0:
		return model.Errorf(model.CodeUnavailable, "its rows can be in part=%d, which has copies only on "+
			"abandoned nodes; start one, or run `epochstore admin recover --accept-loss`", entry.ID)
	}
	// The operator can have accepted the loss since the planner's last pass.
	_, losses, err := s.listSurvivingParts(ctx, query.selectsPart)
	for index := 0; index < len(losses) && err == nil; index++ {
		_, err = s.commitAbsences(ctx, losses[index], false)
	}
	if err == nil {
		if entry, err = s.findUnreadablePart(ctx, &query); entry == nil {
			return err
		}
	}
	s.Bucket.QueueObjectVerification(entry)
	return model.Errorf(model.CodeUnavailable, "its rows can be in part=%d, which has a missing or damaged "+
		"object with key=%s; correct object_store.url, restore the object, or delete it and create key=%s", entry.ID,
		bucket.GetObjectKey(bucket.GetObjectID(entry)), s.Bucket.FormatClusterKey(bucket.AcceptLossKeyFormat))
}

// findUnreadablePart returns the first selected part without a copy or with a damaged object, or nil.
func (s *Store) findUnreadablePart(ctx context.Context, query *PartQuery) (*catalog.Part, error) {
	entries, isUnreachable := s.Catalog.State().ListLiveParts(query.Rows), false
	for index := 0; index < len(entries); index++ {
		entry := entries[index]
		switch {
		case entry.IsAbsent() || !query.selectsPart(entry):
			continue
		case len(entry.Locations) == 0:
			return entry, nil
		case entry.GetTier() != model.Cold:
			continue
		}
		var listedParts []catalog.Part
		var err error
		if !isUnreachable {
			listedParts, err = s.verifyObject(ctx, query, entry)
		}
		switch {
		case errors.Is(err, errBucketIsUnreachable) && ctx.Err() == nil:
			isUnreachable = true
		case errors.Is(err, errObjectIsAbsent) || model.HasCode(err, model.CodeCorrupt):
			return entry, nil
		case err != nil:
			return nil, err
		}
		if isUnreachable && s.Bucket.IsKnownMissing(entry) {
			return entry, nil
		}
		entries = append(entries, s.adoptListedParts(entry, listedParts)...)
	}
	return nil, nil //nolint:nilnil // No part is the usual result.
}

// verifyObject returns the parts that entry lists, if it is a manifest file.
func (s *Store) verifyObject(
	ctx context.Context, query *PartQuery, entry *catalog.Part,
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
		err = s.verifyBlocks(ctx, query, entry)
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

func (s *Store) verifyBlocks(ctx context.Context, query *PartQuery, entry *catalog.Part) error {
	var reader *part.Reader
	if err := callBucket(ctx, intactReadTimeout, func(ctx context.Context) (err error) {
		reader, err = s.OpenPart(ctx, entry)
		return err
	}); err != nil {
		return err
	}
	for index, info := range reader.ListBlocks() {
		if !query.selectsBlock(&info) {
			continue
		}
		if err := s.checkOnce(ctx, entry, index, func(ctx context.Context) error {
			if err := s.blockCheckSlots.Acquire(ctx, query.Rows.Tenant, 1); err != nil {
				return err
			}
			defer s.blockCheckSlots.Release(query.Rows.Tenant, 1)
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
func (s *Store) checkOnce(
	ctx context.Context, entry *catalog.Part, blockIndex int, check func(context.Context) error,
) error {
	key := intactCheck{entry.ID, blockIndex, time.Now().Truncate(intactCheckInterval).UnixNano()}
	_, err := s.intactChecks.GetOrCompute(ctx, key, func(ctx context.Context) (struct{}, int64, error) {
		return struct{}{}, intactCheckEntryBytes, check(ctx)
	})
	return err
}
