package tier

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
)

const (
	bucketAddressMethod = "tier.bucket_address"
	markBucketMethod    = "tier.mark_bucket"
	surveyTimeout       = 3 * time.Second
	sampledObjectCount  = 16
	// acceptLossKeyFormat holds the cluster ID. The operator creates this object, with any contents.
	acceptLossKeyFormat = "clusters/%016x/accept-missing-objects"
	backupPrefixFormat  = "backups/%016x/"
)

var errOldReleaseMajority = model.Errorf(model.CodeUnavailable,
	"at least half of the nodes run 0.3.0 and cannot confirm the bucket and prefix for the cluster's first object")

// bucketGuard keeps a node from changing objects until it knows that its object_store.url is the cluster's.
type bucketGuard struct {
	isConfirmed atomic.Bool
	slot        *semaphore.Weighted // Held during a check. It guards the fields below.
	failure     error
	failureTime time.Time
}

// bucketSurvey has the addresses of the nodes that are up, except those without an object store and those of 0.3.0.
type bucketSurvey struct {
	addresses       map[model.NodeID]objstore.Address
	unansweredCount int
	oldReleaseCount int // The nodes of 0.3.0 that are up. They cannot report their address.
}

// CheckBucket returns nil if this node's object store holds the cluster's objects, or if there are none and no other
// location has more nodes.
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
	if s.bucket.failureTime.After(start) {
		return s.bucket.failure
	}
	// A new marker or object can be invisible, and a node that has not answered can still do so.
	err := admission.Retry(ctx, s.objects.GetRetryTimeout(), func() (bool, error) {
		return s.tryConfirmBucket(ctx, mustMark)
	})
	if err != nil && ctx.Err() == nil {
		s.bucket.failure, s.bucket.failureTime = err, time.Now()
	}
	return err
}

func (s *Store) tryConfirmBucket(ctx context.Context, mustMark bool) (canRetry bool, err error) {
	address, survey := s.objects.GetAddress(), s.surveyBuckets(ctx)
	agreeingNodes := survey.listNodesWithPaths(address.Paths)
	for _, other := range survey.addresses {
		if count := len(survey.listNodesWithPaths(other.Paths)); count > len(agreeingNodes) {
			return false, model.Errorf(model.CodeMisconfigured, "object_store.url has the bucket and prefix %q here, "+
				"but %q on node_count=%d; this node changes no object", address.Paths, other.Paths, count)
		}
	}
	markerKeys := s.listMarkerKeys()
	isMarked, err := s.objects.HasKeyPerURL(ctx, markerKeys)
	if err != nil || isMarked {
		s.bucket.isConfirmed.Store(isMarked)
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
		s.bucket.isConfirmed.Store(err == nil)
		return false, err
	}
	if !mustMark {
		return false, nil
	}
	nodeCount := len(survey.addresses) + survey.unansweredCount + survey.oldReleaseCount
	if 2*survey.oldReleaseCount >= nodeCount {
		return false, errOldReleaseMajority
	}
	if 2*len(agreeingNodes) <= nodeCount {
		return true, model.Errorf(model.CodeUnavailable, "only %d of node_count=%d confirm the bucket and prefix %q "+
			"for the cluster's first object", len(agreeingNodes), nodeCount, address.Paths)
	}
	markingNode := survey.chooseMarkingNode(agreeingNodes)
	if _, err := invokeNode[struct{}, struct{}](ctx, s, markingNode, markBucketMethod, struct{}{}); err != nil {
		return true, err
	}
	if survey.addresses[markingNode] != address {
		return true, model.Errorf(model.CodeMisconfigured, "the object store at host=%q lacks the marker that other "+
			"nodes have written at host=%q", address.Hosts, survey.addresses[markingNode].Hosts)
	}
	s.bucket.isConfirmed.Store(true)
	return false, nil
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

// markBucket makes this node's location that of a cluster without objects.
func (s *Store) markBucket(ctx context.Context, _ struct{}) (struct{}, error) {
	if s.objects == nil {
		return struct{}{}, errNoObjectStore
	}
	if len(s.sampleObjectKeys()) > 0 {
		return struct{}{}, model.Errorf(model.CodeUnavailable, "the cluster has stored its first object meanwhile")
	}
	return struct{}{}, s.objects.PutMarkers(ctx, s.listMarkerKeys())
}

func (s *Store) sampleObjectKeys() (keys []string) {
	parts := s.catalog.State().ListParts(func(entry *catalog.Part) bool { return entry.GetTier() == model.Cold })
	for _, index := range rand.Perm(len(parts))[:min(len(parts), sampledObjectCount)] {
		keys = append(keys, GetObjectKey(parts[index].Locations[0].Copy))
	}
	return keys
}

// getBucketAddress returns the zero address on a node without an object store.
func (s *Store) getBucketAddress(context.Context, struct{}) (address objstore.Address, _ error) {
	if s.objects != nil {
		address = s.objects.GetAddress()
	}
	return address, nil
}

func (s *Store) surveyBuckets(ctx context.Context) bucketSurvey {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	survey := bucketSurvey{addresses: map[model.NodeID]objstore.Address{s.nodeID: s.objects.GetAddress()}}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, node := range s.catalog.State().ListNodes() {
		if !node.Up || node.ID == s.nodeID {
			continue
		}
		if node.MaxVersion < model.Version040 {
			survey.oldReleaseCount++
			continue
		}
		group.Go(func() {
			address, err := invokeNode[struct{}, objstore.Address](ctx, s, node.ID, bucketAddressMethod, struct{}{})
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				survey.unansweredCount++
			} else if address != (objstore.Address{}) {
				survey.addresses[node.ID] = address
			}
		})
	}
	group.Wait()
	return survey
}

// listNodesWithPaths returns ascending IDs.
func (s bucketSurvey) listNodesWithPaths(paths string) []model.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.addresses)), func(id model.NodeID) bool {
		return s.addresses[id].Paths != paths
	})
}

// chooseMarkingNode returns the first of nodes with their most common address.
func (s bucketSurvey) chooseMarkingNode(nodes []model.NodeID) model.NodeID {
	counts := map[objstore.Address]int{}
	for _, id := range nodes {
		counts[s.addresses[id]]++
	}
	return slices.MaxFunc(nodes, func(left, right model.NodeID) int {
		return cmp.Compare(counts[s.addresses[left]], counts[s.addresses[right]])
	})
}
