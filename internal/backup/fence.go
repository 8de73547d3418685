package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier/bucket"
)

// Nodes that a recovery gives up can run on behind a partition, with a catalog that merges parts and deletes their
// objects. The bucket is all that they share with the survivors, so it has a marker for each. A node with a marker
// exits. Until then it writes no backup, and so releases no further object for deletion.

const (
	fencedKeyInfix = "/fenced-"
	// FencePollInterval is the period of CheckFence on a node that does not reach all members.
	FencePollInterval = 5 * time.Second
	// fenceDelay lets a marker become visible, and a node poll it and exit.
	fenceDelay        = 3 * FencePollInterval
	lookupConcurrency = 128
)

func getClusterPrefix(clusterID uint64) string { return keyPrefix + formatClusterID(clusterID) + "/" }

func getFenceKey(clusterID uint64, node model.NodeID) string {
	return keyPrefix + formatClusterID(clusterID) + fencedKeyInfix + node.String()
}

func isFenceKey(key string) bool { return strings.Contains(key, fencedKeyInfix) }

// CheckFence returns consensus.ErrFenced if the bucket has the marker of this node.
func (s *Service) CheckFence(ctx context.Context, clusterID uint64) error {
	key := getFenceKey(clusterID, s.catalog.Self().ID)
	exists, err := s.objects.HasObject(ctx, key, 0)
	if exists {
		return fmt.Errorf("the bucket has key=%s, which you may delete only if that recovery has not finished and "+
			"never will: %w", key, consensus.ErrFenced)
	}
	return err
}

// FenceNodes implements control.RecoveryBucket.
func (s *Service) FenceNodes(ctx context.Context, clusterID uint64, nodes []model.NodeID, hasLaterBackup bool) error {
	err := admission.ForEach(ctx, len(nodes), len(nodes), func(ctx context.Context, index int) error {
		return s.objects.EnsureMarker(ctx, getFenceKey(clusterID, nodes[index]))
	})
	if err != nil {
		return err
	}
	if err := admission.Sleep(ctx, fenceDelay); err != nil || !hasLaterBackup {
		return err
	}
	return s.objects.WaitForCurrentListings(ctx, getListingMarkerPrefix(clusterID, rand.Text()))
}

// checkFenceMarkers fails if markerKeys fence one of nodes.
func checkFenceMarkers(clusterID uint64, markerKeys []string, nodes ...model.NodeID) error {
	for _, node := range nodes {
		if key := getFenceKey(clusterID, node); slices.Contains(markerKeys, key) {
			return model.Errorf(model.CodeConflict, "`epochstore admin recover` has given up node id=%s, and other nodes "+
				"continue this cluster; only if that recovery has not finished and never will, delete key=%s", node, key)
		}
	}
	return nil
}

// reconcileFence fails if this node is fenced, and writes the markers that a recovery could not. It returns the other
// markerKeys.
func (s *Service) reconcileFence(ctx context.Context, markerKeys []string) (otherKeys []string, err error) {
	state := s.catalog.State()
	clusterID := state.GetCluster().ID
	if markerKeys, err = s.deleteVoidFences(ctx, markerKeys); err != nil {
		return nil, err
	}
	if err := checkFenceMarkers(clusterID, markerKeys, s.catalog.Self().ID); err != nil {
		return nil, err
	}
	var missingKeys []string
	for _, node := range state.ListFencedNodes() {
		key := getFenceKey(clusterID, node)
		if slices.Contains(markerKeys, key) {
			continue
		}
		if exists, _ := s.objects.HasObject(ctx, key, 0); !exists { // A second write could delay its listing.
			missingKeys = append(missingKeys, key)
		}
	}
	return slices.DeleteFunc(markerKeys, isFenceKey), s.objects.PutMarkers(ctx, missingKeys)
}

// deleteVoidFences deletes the markers of a recovery that was refused or interrupted, and returns the other markerKeys.
// The survivors of a recovery are down in the catalog of the fenced nodes, so there has been none if a marker outlasts
// fenceDelay while all members are up.
func (s *Service) deleteVoidFences(ctx context.Context, markerKeys []string) ([]string, error) {
	state, previous := s.catalog.State(), s.voidFences
	nodes, leaseTime := state.ListNodes(), state.GetLeaseTime()
	s.voidFences = map[string]time.Duration{}
	if slices.ContainsFunc(nodes, func(node *catalog.Node) bool { return !node.Up }) {
		return markerKeys, nil
	}
	for _, node := range nodes {
		key := getFenceKey(state.GetCluster().ID, node.ID)
		if !slices.Contains(markerKeys, key) {
			continue
		}
		firstSeenAt, wasSeen := previous[key]
		if !wasSeen {
			firstSeenAt = leaseTime
		}
		if s.voidFences[key] = firstSeenAt; leaseTime-firstSeenAt > fenceDelay {
			if err := s.objects.Delete(ctx, key); err != nil {
				return nil, err
			}
			markerKeys = slices.DeleteFunc(markerKeys, func(markerKey string) bool { return markerKey == key })
		}
	}
	return markerKeys, nil
}

// FindLaterBackup implements control.RecoveryBucket.
func (s *Service) FindLaterBackup(
	ctx context.Context, state *catalog.State, survivors []model.NodeID,
) (*control.LaterBackup, error) {
	clusterID := state.GetCluster().ID
	files, markerKeys, err := s.listFiles(ctx, getClusterPrefix(clusterID))
	if err == nil {
		err = checkFenceMarkers(clusterID, markerKeys, survivors...)
	}
	if err != nil || len(files) == 0 || files[len(files)-1].catalogIndex <= state.GetIndex() {
		return nil, err
	}
	newest, later := &source{files: files}, &control.LaterBackup{}
	if err := s.readSource(ctx, newest); err != nil {
		return later, err
	}
	if newest.point != nil {
		later.PointTime = model.Time(newest.point.Metadata.Sharding.EndTime)
		later.Rules = state.FindLaterRules(&newest.point.Metadata)
	}
	later.DeletedObjects, err = s.listDeletedObjects(ctx, state, newest.parts)
	return later, err
}

// listDeletedObjects returns the objects of state that the bucket lacks. Those of laterParts are known to exist.
func (s *Service) listDeletedObjects(
	ctx context.Context, state *catalog.State, laterParts []catalog.Part,
) ([]model.CopyID, error) {
	isListed := map[model.CopyID]bool{}
	for index := range laterParts {
		isListed[bucket.GetObjectID(&laterParts[index])] = true
	}
	parts := state.ListParts(func(entry *catalog.Part) bool {
		return entry.HasObject() && !isListed[bucket.GetObjectID(entry)]
	})
	missing, err := s.listMissingObjects(ctx, parts)
	var deletedIDs []model.CopyID
	for _, entry := range missing {
		deletedIDs = append(deletedIDs, bucket.GetObjectID(entry))
	}
	return deletedIDs, err
}
