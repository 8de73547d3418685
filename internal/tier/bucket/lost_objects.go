package bucket

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/tier/member"
)

// An object is lost if the operator has accepted missing objects, and the bucket has lacked it for the retry timeout.
// It then stays lost until a lookup finds it, and while its part is absent.

const (
	findLostObjectsMethod = "tier.find_lost_objects"
	lookupConcurrency     = 16
	// returnLookupTimeout bounds the delay that an outage of the bucket adds to a call for objects that are known to be lost.
	returnLookupTimeout = 2 * time.Second
)

type lossRequest struct {
	Copies  []model.CopyID
	MaxWait time.Duration // The request fails if the retry timeout of a missing object ends later.
}

// IsKnownLost reports whether entry is absent, or the last RemoveLostParts with it has found its object lost.
func (b *Bucket) IsKnownLost(entry *catalog.Part) bool {
	if entry.IsAbsent() || entry.GetTier() != model.Cold {
		return entry.IsAbsent()
	}
	return b.isObjectLost(entry.Locations[0].Copy)
}

func (b *Bucket) isObjectLost(id model.CopyID) bool {
	_, isLost := b.lostObjects.Load(id)
	return isLost
}

func (b *Bucket) areObjectsLost(ids []model.CopyID) bool {
	return !slices.ContainsFunc(ids, func(id model.CopyID) bool { return !b.isObjectLost(id) })
}

// CheckObject reports whether one lookup finds the object of a cold part with its size.
func (b *Bucket) CheckObject(ctx context.Context, entry *catalog.Part) (exists bool, err error) {
	id := GetObjectID(entry)
	if exists, err = b.Client.HasObject(ctx, GetObjectKey(id), entry.SizeBytes); exists {
		b.missingObjects.Delete(id)
		b.lostObjects.Delete(id)
	} else if err == nil {
		b.missingObjects.LoadOrStore(id, time.Now())
	}
	return exists, err
}

// IsKnownMissing reports whether IsKnownLost, or this node has missed the object of entry for the retry timeout.
func (b *Bucket) IsKnownMissing(entry *catalog.Part) bool {
	firstTime, isMissing := b.missingObjects.Load(GetObjectID(entry))
	return b.IsKnownLost(entry) || isMissing && time.Since(firstTime.(time.Time)) >= b.Client.GetRetryTimeout()
}

// RemoveLostParts returns the parts whose object is not lost. A call after a failure continues its work.
func (b *Bucket) RemoveLostParts(
	ctx context.Context, parts []*catalog.Part, maxWait time.Duration,
) ([]*catalog.Part, error) {
	var ids []model.CopyID
	for _, entry := range parts {
		if entry.GetTier() == model.Cold && !entry.IsAbsent() {
			ids = append(ids, entry.Locations[0].Copy)
		}
	}
	var err error
	if len(ids) > 0 && b.Client != nil {
		_, err = b.findLostObjects(ctx, lossRequest{ids, maxWait})
	} else if len(ids) > 0 {
		err = b.relayLossRequest(ctx, lossRequest{ids, maxWait})
	}
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(parts), b.IsKnownLost), nil
}

// relayLossRequest adopts the findings of a node with a bucket.
func (b *Bucket) relayLossRequest(ctx context.Context, request lossRequest) error {
	lostIDs, err := member.Relay[[]model.CopyID](ctx, b.Node, catalog.ReservationLifetime, findLostObjectsMethod, request)
	if err != nil {
		return err
	}
	slices.Sort(lostIDs)
	for _, id := range request.Copies {
		if _, isLost := slices.BinarySearch(lostIDs, id); isLost {
			b.lostObjects.Store(id, struct{}{})
		} else {
			b.lostObjects.Delete(id)
		}
	}
	return nil
}

// IsLossAccepted reports whether the operator has created the object of AcceptLossKeyFormat.
func (b *Bucket) IsLossAccepted(ctx context.Context) (isAccepted bool, err error) {
	return b.HasClusterKey(ctx, AcceptLossKeyFormat)
}

// HasClusterKey reports whether the bucket lists the key that FormatClusterKey returns for keyFormat.
func (b *Bucket) HasClusterKey(ctx context.Context, keyFormat string) (exists bool, err error) {
	err = b.Client.List(ctx, b.FormatClusterKey(keyFormat), func(objstore.Object) { exists = true })
	return exists, err
}

func (b *Bucket) findLostObjects(ctx context.Context, request lossRequest) (lostIDs []model.CopyID, err error) {
	if b.Client == nil {
		return nil, ErrNoObjectStore
	}
	if b.forgetReturnedObjects(ctx, request.Copies); !b.areObjectsLost(request.Copies) {
		if err := b.findNewLosses(ctx, request); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(slices.Clone(request.Copies), func(id model.CopyID) bool { return !b.isObjectLost(id) }), nil
}

// forgetReturnedObjects looks up those of ids that are known to be lost. They stay so if the bucket does not answer.
func (b *Bucket) forgetReturnedObjects(ctx context.Context, ids []model.CopyID) {
	ids = slices.DeleteFunc(slices.Clone(ids), func(id model.CopyID) bool { return !b.isObjectLost(id) })
	_ = admission.ForEach(ctx, len(ids), lookupConcurrency, func(ctx context.Context, index int) error {
		ctx, cancel := context.WithTimeout(ctx, returnLookupTimeout)
		defer cancel()
		exists, err := b.Client.HasKeyPerURL(ctx, []string{GetObjectKey(ids[index])})
		if err == nil && exists {
			b.lostObjects.Delete(ids[index])
		}
		return err
	})
}

func (b *Bucket) findNewLosses(ctx context.Context, request lossRequest) error {
	ids := request.Copies
	if isAccepted, err := b.IsLossAccepted(ctx); err != nil || !isAccepted {
		return err
	}
	if err := b.ConfirmLocation(ctx, true); err != nil {
		return err
	}
	// The first pass starts the retry timeouts of all missing objects, and the second waits for them.
	for _, mustWait := range []bool{false, true} {
		err := admission.ForEach(ctx, len(ids), lookupConcurrency, func(ctx context.Context, index int) error {
			if _, isMissing := b.missingObjects.Load(ids[index]); isMissing != mustWait || b.isObjectLost(ids[index]) {
				return nil
			}
			return b.lookUpObject(ctx, ids[index], request.MaxWait)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// lookUpObject records an object as missing or, if it was before and still is after the retry timeout, as lost. Until
// then, it can be a new one that some requests do not see yet.
func (b *Bucket) lookUpObject(ctx context.Context, id model.CopyID, maxWait time.Duration) error {
	firstTime, wasMissing := b.missingObjects.Load(id)
	if wasMissing {
		wait := b.Client.GetRetryTimeout() - time.Since(firstTime.(time.Time))
		if wait > maxWait {
			return model.Errorf(model.CodeUnavailable, "the missing object with key=%s counts as lost after wait=%s",
				GetObjectKey(id), wait.Round(time.Second))
		}
		if err := admission.Sleep(ctx, wait); err != nil {
			return err
		}
	}
	switch exists, err := b.Client.HasKeyPerURL(ctx, []string{GetObjectKey(id)}); {
	case err != nil:
		return err
	case exists:
		b.missingObjects.Delete(id)
	case wasMissing:
		b.lostObjects.Store(id, struct{}{})
		b.missingObjects.Delete(id)
	default:
		b.missingObjects.LoadOrStore(id, time.Now())
	}
	return nil
}
