package tier

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
)

const (
	bucketAddressMethod = "tier.bucket_address"
	findMarkersMethod   = "tier.find_markers"
	surveyTimeout       = 3 * time.Second
)

// bucketReport is a node's answer to bucketAddressMethod. The Address is zero without an object store.
type bucketReport struct {
	objstore.Address
	IsConfirmed bool
}

// bucketSurvey counts the nodes by whether they use this node's location.
type bucketSurvey struct {
	agreeingCount     int                // Includes this node.
	otherAddresses    []objstore.Address // One for each node with another location.
	unansweredCount   int
	lastError         error // Of an unanswered node.
	downCount         int
	unconfiguredCount int  // The hot and warm nodes without an object store.
	hasConfirmedPeer  bool // An agreeing node has confirmed the location since its start.
}

// checkMajority fails unless the agreeing nodes outnumber those that may use another location. Nodes that are down
// are among those only if some node does.
func (s bucketSurvey) checkMajority(address objstore.Address) error {
	otherCount := len(s.otherAddresses)
	if otherCount > 0 && s.agreeingCount <= otherCount+s.unansweredCount+s.downCount {
		return model.Errorf(model.CodeMisconfigured, "object_store.url with host=%q and path=%q is the location of "+
			"only node_count=%d, and another has host=%q and path=%q; this node changes no object", address.Hosts,
			address.Paths, s.agreeingCount, s.otherAddresses[0].Hosts, s.otherAddresses[0].Paths)
	}
	if s.agreeingCount <= s.unansweredCount {
		return model.Errorf(model.CodeUnavailable, "node_count=%d have not confirmed the location of the objects: %v",
			s.unansweredCount, s.lastError)
	}
	return nil
}

// checkDownNodes fails if the nodes that are down could have moved the cold tier without the running ones. A move
// stops all nodes, so there has been none since the start of a confirmed peer.
func (s bucketSurvey) checkDownNodes() error {
	if !s.hasConfirmedPeer && s.agreeingCount <= s.unansweredCount+s.downCount {
		return model.Errorf(model.CodeUnavailable, "a node's first object needs a majority that confirms the bucket, "+
			"but node_count=%d are down; start or remove them", s.downCount)
	}
	return nil
}

// surveyBuckets needs s.bucket.slot.
func (s *Store) surveyBuckets(ctx context.Context) bucketSurvey {
	survey := bucketSurvey{agreeingCount: 1}
	writeNodeMarkers := sync.OnceValue(func() error { return s.writeNodeMarkers(ctx) })
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, node := range s.catalog.State().ListNodes() {
		switch {
		case node.ID == s.nodeID:
		case !node.Up:
			survey.downCount++
		default:
			group.Go(func() {
				report, isShared, err := s.compareLocation(ctx, node.ID, writeNodeMarkers)
				mutex.Lock()
				defer mutex.Unlock()
				switch {
				case err != nil:
					survey.unansweredCount, survey.lastError = survey.unansweredCount+1, err
				case isShared:
					survey.agreeingCount++
					survey.hasConfirmedPeer = survey.hasConfirmedPeer || report.IsConfirmed
				case report.Address != objstore.Address{}:
					survey.otherAddresses = append(survey.otherAddresses, report.Address)
				case node.Roles&(catalog.RoleHot|catalog.RoleWarm) != 0:
					survey.unconfiguredCount++
				}
			})
		}
	}
	group.Wait()
	return survey
}

// compareLocation returns the report of another node, and whether its address leads to this node's objects.
func (s *Store) compareLocation(
	ctx context.Context, id model.NodeID, writeNodeMarkers func() error,
) (report bucketReport, isShared bool, err error) {
	callContext, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	report, err = invokeNode[struct{}, bucketReport](callContext, s, id, bucketAddressMethod, struct{}{})
	ownAddress := s.objects.GetAddress()
	if err != nil || report.Address == ownAddress || report.Paths != ownAddress.Paths {
		return report, report.Address == ownAddress, err
	}
	if err := writeNodeMarkers(); err != nil {
		return report, false, err
	}
	callContext, cancel = context.WithTimeout(ctx, s.objects.GetRetryTimeout())
	defer cancel()
	isShared, err = invokeNode[[]string, bool](callContext, s, id, findMarkersMethod, s.bucket.nodeMarkerKeys)
	return report, isShared, err
}

func (s *Store) writeNodeMarkers(ctx context.Context) error {
	if s.bucket.hasNodeMarkers {
		return nil
	}
	if s.bucket.nodeMarkerKeys == nil {
		prefix := s.formatClusterKey("clusters/%016x/nodes/") + rand.Text() + "-"
		s.bucket.nodeMarkerKeys = s.objects.ListMarkerKeys(prefix)
	}
	err := s.objects.PutMarkers(ctx, s.bucket.nodeMarkerKeys)
	s.bucket.hasNodeMarkers = err == nil
	return err
}

func (s *Store) getBucketAddress(context.Context, struct{}) (report bucketReport, _ error) {
	if s.objects != nil {
		report = bucketReport{s.objects.GetAddress(), s.bucket.isConfirmed.Load()}
	}
	return report, nil
}

func (s *Store) findMarkers(ctx context.Context, keys []string) (bool, error) {
	if s.objects == nil {
		return false, errNoObjectStore
	}
	return s.objects.HasKeyPerURL(ctx, keys)
}
