package tier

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
	// acceptLossKeyFormat holds the cluster ID. The operator creates this object, with any contents.
	acceptLossKeyFormat = "clusters/%016x/accept-missing-objects"
	backupPrefixFormat  = "backups/%016x/"
)

// bucketGuard keeps a node from changing objects until it knows that its object_store.url is the cluster's.
type bucketGuard struct {
	isConfirmed   atomic.Bool
	lacksMajority atomic.Bool         // The last survey has failed checkDownNodes.
	slot          *semaphore.Weighted // Held during a check. It guards the fields below.
	failure       error
	failureTime   time.Time
	wasMarking    bool // The check that failed had mustMark, so one without it can pass.
	// nodeMarkerKeys are random, so a node that finds their objects uses the same location under another host name.
	nodeMarkerKeys []string
	hasNodeMarkers bool
}

// CheckBucket returns nil if this node's object store is that of most nodes, and holds the cluster's objects if there
// are any.
func (s *Store) CheckBucket(ctx context.Context) error { return s.confirmBucket(ctx, false) }

// confirmBucket is CheckBucket. With mustMark, it also decides the location of a cluster without objects.
func (s *Store) confirmBucket(ctx context.Context, mustMark bool) error {
	if s.objects == nil {
		return errNoObjectStore
	}
	if s.bucket.isConfirmed.Load() {
		return nil
	}
	defer admission.Suspend(ctx).Resume()
	start := time.Now()
	if err := s.bucket.slot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.bucket.slot.Release(1)
	if s.bucket.isConfirmed.Load() {
		return nil
	}
	if s.bucket.failureTime.After(start) && (mustMark || !s.bucket.wasMarking) {
		return s.bucket.failure
	}
	// A new marker or object can be invisible, and a node that has not answered can still do so.
	err := admission.Retry(ctx, s.objects.GetRetryTimeout(), func() (bool, error) {
		return s.tryConfirmBucket(ctx, mustMark)
	})
	if err != nil && ctx.Err() == nil {
		s.bucket.failure, s.bucket.failureTime, s.bucket.wasMarking = err, time.Now(), mustMark
		s.bucket.hasNodeMarkers = false // The bucket can have been emptied.
	}
	return err
}

func (s *Store) tryConfirmBucket(ctx context.Context, mustMark bool) (canRetry bool, err error) {
	address, survey := s.objects.GetAddress(), s.surveyBuckets(ctx)
	// A moved cold tier has its marker and objects in both locations, so only the other nodes can tell which is current.
	if err := survey.checkMajority(address); err != nil {
		// A marker of this node can be invisible to one with another host name.
		hasSamePaths := func(other objstore.Address) bool { return other.Paths == address.Paths }
		return survey.unansweredCount > 0 || slices.ContainsFunc(survey.otherAddresses, hasSamePaths), err
	}
	// Without a majority, probes and backups go on, but their check does not count for a later object.
	canConfirm := survey.checkDownNodes() == nil
	s.bucket.lacksMajority.Store(!canConfirm)
	if mustMark && !canConfirm {
		return false, survey.checkDownNodes()
	}
	markerKeys := s.listMarkerKeys()
	isMarked, err := s.objects.HasKeyPerURL(ctx, markerKeys)
	if err != nil || isMarked {
		s.bucket.isConfirmed.Store(isMarked && canConfirm)
		return false, err
	}
	// An upgraded or restored cluster has objects but no marker.
	if objectKeys := s.sampleObjectKeys(); len(objectKeys) > 0 {
		isOwnLocation, err := s.objects.HasKeyPerURL(ctx, objectKeys)
		if err == nil && !isOwnLocation {
			isOwnLocation, err = s.hasLocationEvidence(ctx)
		}
		if err == nil && !isOwnLocation {
			return true, model.Errorf(model.CodeMisconfigured, "object_store.url with host=%q and path=%q lacks the "+
				"cluster's objects, such as key=%s; this node changes no object; correct the URL or, if the objects "+
				"are lost, create an empty object with key=%s under that path",
				address.Hosts, address.Paths, objectKeys[0], s.formatClusterKey(acceptLossKeyFormat))
		}
		if err == nil {
			err = s.objects.PutMarkers(ctx, markerKeys)
		}
		s.bucket.isConfirmed.Store(err == nil && canConfirm)
		return false, err
	}
	if !mustMark {
		return false, nil
	}
	nodeCount := survey.agreeingCount + len(survey.otherAddresses) + survey.unansweredCount + survey.unconfiguredCount
	if 2*survey.agreeingCount <= nodeCount {
		return true, model.Errorf(model.CodeUnavailable, "only %d of node_count=%d confirm the bucket and prefix %q "+
			"for the cluster's first object", survey.agreeingCount, nodeCount, address.Paths)
	}
	err = s.objects.PutMarkers(ctx, markerKeys)
	s.bucket.isConfirmed.Store(err == nil)
	return false, err
}

// hasLocationEvidence reports whether a location without the cluster's objects has the operator's acceptance of their
// loss, or a backup of the cluster. A backup proves nothing about the other URLs of a list.
func (s *Store) hasLocationEvidence(ctx context.Context) (isFound bool, err error) {
	recordMatch := func(objstore.Object) { isFound = true }
	err = s.objects.List(ctx, s.formatClusterKey(acceptLossKeyFormat), recordMatch)
	if err == nil && !isFound && len(s.listMarkerKeys()) == 1 {
		err = s.objects.List(ctx, s.formatClusterKey(backupPrefixFormat), recordMatch)
	}
	return isFound, err
}

func (s *Store) formatClusterKey(format string) string {
	return fmt.Sprintf(format, s.catalog.State().GetCluster().ID)
}

func (s *Store) listMarkerKeys() []string {
	return s.objects.ListMarkerKeys(s.formatClusterKey("clusters/%016x/"))
}

func (s *Store) sampleObjectKeys() (keys []string) {
	parts := s.catalog.State().ListParts((*catalog.Part).HasObject)
	for _, index := range rand.Perm(len(parts))[:min(len(parts), sampledObjectCount)] {
		keys = append(keys, GetObjectKey(getObjectID(parts[index])))
	}
	return keys
}
