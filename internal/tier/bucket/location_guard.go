package bucket

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
)

const (
	sampledObjectCount = 16
	// AcceptLossKeyFormat holds the cluster ID. The operator creates this object, with any contents.
	AcceptLossKeyFormat = "clusters/%016x/accept-missing-objects"
	// AcceptDuplicatesKeyFormat is like AcceptLossKeyFormat. While it exists, a final absence ends when its object returns.
	AcceptDuplicatesKeyFormat = "clusters/%016x/accept-duplicate-records"
	backupPrefixFormat        = "backups/%016x/"
)

// locationGuard keeps a node from changing objects until it knows that its object_store.url is the cluster's.
type locationGuard struct {
	isConfirmed   atomic.Bool
	lacksMajority atomic.Bool         // The last poll has failed checkDownNodes.
	lacksObjects  atomic.Bool         // See Bucket.LacksObjects.
	slot          *semaphore.Weighted // Held during a check. It guards the fields below.
	failure       error
	failureTime   time.Time
	wasMarking    bool // The check that failed had mustMark, so one without it can pass.
	// nodeMarkerKeys are random, so a node that finds their objects uses the same location under another host name.
	nodeMarkerKeys   []string
	hasNodeMarkers   bool
	hasMissedObjects bool // The last attempt has found none of the sampled objects.
}

// ConfirmLocation returns nil if this node's object store is that of most nodes, and holds the cluster's objects if there
// are any. With mustMark, it also decides the location of a cluster without objects.
func (b *Bucket) ConfirmLocation(ctx context.Context, mustMark bool) error {
	if b.Client == nil {
		return ErrNoObjectStore
	}
	if b.guard.isConfirmed.Load() {
		return nil
	}
	defer admission.Suspend(ctx).Resume()
	start := time.Now()
	if err := b.guard.slot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer b.guard.slot.Release(1)
	if b.guard.isConfirmed.Load() {
		return nil
	}
	if b.guard.failureTime.After(start) && (mustMark || !b.guard.wasMarking) {
		return b.guard.failure
	}
	// A new marker or object can be invisible, and a node that has not answered can still do so.
	err := admission.Retry(ctx, b.Client.GetRetryTimeout(), func() (bool, error) {
		return b.tryConfirmBucket(ctx, mustMark)
	})
	if err == nil {
		b.guard.lacksObjects.Store(false)
	} else if ctx.Err() == nil {
		b.guard.lacksObjects.Store(b.guard.lacksObjects.Load() || b.guard.hasMissedObjects)
		b.guard.failure, b.guard.failureTime, b.guard.wasMarking = err, time.Now(), mustMark
		b.guard.hasNodeMarkers = false // The bucket can have been emptied.
	}
	return err
}

func (b *Bucket) tryConfirmBucket(ctx context.Context, mustMark bool) (canRetry bool, err error) {
	address, poll := b.Client.GetAddress(), b.pollLocations(ctx)
	b.guard.hasMissedObjects = false
	// A moved cold tier has its marker and objects in both locations, so only the other nodes can tell which is current.
	if err := poll.checkMajority(address); err != nil {
		// A marker of this node can be invisible to one with another host name.
		hasSamePaths := func(other objstore.Address) bool { return other.Paths == address.Paths }
		return poll.unansweredCount > 0 || slices.ContainsFunc(poll.otherAddresses, hasSamePaths), err
	}
	// Without a majority, probes and backups go on, but their check does not count for a later object.
	canConfirm := poll.checkDownNodes() == nil
	b.guard.lacksMajority.Store(!canConfirm)
	if mustMark && !canConfirm {
		return false, poll.checkDownNodes()
	}
	markerKeys := b.ListMarkerKeys()
	isMarked, err := b.Client.HasKeyPerURL(ctx, markerKeys)
	if err != nil || isMarked {
		b.guard.isConfirmed.Store(isMarked && canConfirm)
		return false, err
	}
	// An upgraded or restored cluster has objects but no marker.
	if objectKeys := b.sampleObjectKeys(); len(objectKeys) > 0 {
		isOwnLocation, err := b.Client.HasKeyPerURL(ctx, objectKeys)
		if err == nil && !isOwnLocation {
			isOwnLocation, err = b.hasLocationEvidence(ctx)
		}
		if err == nil && !isOwnLocation {
			b.guard.hasMissedObjects = true
			return true, model.Errorf(model.CodeMisconfigured, "object_store.url with host=%q and path=%q lacks the "+
				"cluster's objects, such as key=%s; this node changes no object; correct the URL or, if the objects "+
				"are lost, create an empty object with key=%s under that path",
				address.Hosts, address.Paths, objectKeys[0], b.FormatClusterKey(AcceptLossKeyFormat))
		}
		if err == nil {
			err = b.Client.PutMarkers(ctx, markerKeys)
		}
		b.guard.isConfirmed.Store(err == nil && canConfirm)
		return false, err
	}
	if !mustMark {
		return false, nil
	}
	nodeCount := poll.agreeingCount + len(poll.otherAddresses) + poll.unansweredCount + poll.unconfiguredCount
	if 2*poll.agreeingCount <= nodeCount {
		return true, model.Errorf(model.CodeUnavailable, "only %d of node_count=%d confirm the bucket and prefix %q "+
			"for the cluster's first object", poll.agreeingCount, nodeCount, address.Paths)
	}
	err = b.Client.PutMarkers(ctx, markerKeys)
	b.guard.isConfirmed.Store(err == nil)
	return false, err
}

// hasLocationEvidence reports whether a location without the cluster's objects has the operator's acceptance of their
// loss, or a backup of the cluster. A backup proves nothing about the other URLs of a list.
func (b *Bucket) hasLocationEvidence(ctx context.Context) (isFound bool, err error) {
	recordMatch := func(objstore.Object) { isFound = true }
	err = b.Client.List(ctx, b.FormatClusterKey(AcceptLossKeyFormat), recordMatch)
	if err == nil && !isFound && len(b.ListMarkerKeys()) == 1 {
		err = b.Client.List(ctx, b.FormatClusterKey(backupPrefixFormat), recordMatch)
	}
	return isFound, err
}

func (b *Bucket) FormatClusterKey(format string) string {
	return fmt.Sprintf(format, b.Catalog.State().GetCluster().ID)
}

func (b *Bucket) ListMarkerKeys() []string {
	return b.Client.ListMarkerKeys(b.FormatClusterKey(clusterKeyPrefix + "%016x/"))
}

func (b *Bucket) sampleObjectKeys() (keys []string) {
	parts := b.Catalog.State().ListParts((*catalog.Part).HasObject)
	for _, index := range rand.Perm(len(parts))[:min(len(parts), sampledObjectCount)] {
		keys = append(keys, GetObjectKey(GetObjectID(parts[index])))
	}
	return keys
}

// LacksObjects reports whether the location of most nodes has lacked the cluster's objects for the retry timeout, and
// has not been confirmed since.
func (b *Bucket) LacksObjects() bool { return b.guard.lacksObjects.Load() }

// LacksMajority reports whether too few nodes were up at the last check of the location.
func (b *Bucket) LacksMajority() bool { return b.guard.lacksMajority.Load() }
