package rollup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
)

const (
	clusterPrefixFormat = "rollups/%016x/"
	// A node that returns within maxNodeAbsence need not upload its files again.
	maxNodeAbsence = 24 * time.Hour
	// maxManifestAge bounds the time for which a manifest that nobody downloads keeps expired cells.
	maxManifestAge = 7 * 24 * time.Hour
	// maxListingDelay is the age from which a pack that a listing omits is uploaded again.
	maxListingDelay      = 10 * time.Minute
	foreignSweepInterval = time.Hour
)

func (s *replicaSet) getNodePrefix(node model.NodeID) string {
	return fmt.Sprintf(clusterPrefixFormat+"%016x/", s.options.Catalog.State().GetCluster().ID, uint64(node))
}

// listSupersededManifests returns the keys of the manifests that, after added, are neither the newest of a member nor
// the best of a partition. A node that has lost its files thus keeps their objects until a replica has the cells again.
func listSupersededManifests(state *catalog.State, added catalog.RollupManifest) (keys []string) {
	bestScores, hasNewerManifest := maps.Clone(added.Scores), map[model.NodeID]bool{added.Node: true}
	for _, entry := range state.ListRollupManifests() {
		age := added.LeaseTime - entry.LeaseTime
		isNeeded := !hasNewerManifest[entry.Node] && state.GetNode(entry.Node) != nil && age < maxNodeAbsence
		hasNewerManifest[entry.Node] = true
		for partition, score := range entry.Scores {
			if bestScore, exists := bestScores[partition]; (!exists || score > bestScore) && age < maxManifestAge {
				bestScores[partition], isNeeded = score, true
			}
		}
		if !isNeeded {
			keys = append(keys, entry.Key)
		}
	}
	return keys
}

// listOwnManifests returns those of this node, from the newest to the oldest.
func (u *uploader) listOwnManifests() []catalog.RollupManifest {
	isForeign := func(entry catalog.RollupManifest) bool { return entry.Node != u.self.ID }
	return slices.DeleteFunc(slices.Clone(u.options.Catalog.State().ListRollupManifests()), isForeign)
}

// sweepOwnObjects deletes the objects of this node to which no committed manifest refers, including those of failed
// uploads. The next call finds those that the listing omits.
func (u *uploader) sweepOwnObjects(ctx context.Context) error {
	isReferenced, isListed := map[string]bool{u.lastEntry.Key: true}, map[string]bool{}
	packs := slices.Clone(u.packs)
	for _, entry := range u.listOwnManifests() {
		if entry.Key != u.lastEntry.Key {
			older, err := u.fetchManifest(ctx, entry)
			if err != nil {
				return err
			}
			isReferenced[entry.Key], packs = true, append(packs, older.Packs...)
		}
	}
	for _, referencedPack := range packs {
		isReferenced[referencedPack.Key] = true
	}
	err := u.deleteObjects(ctx, u.getNodePrefix(u.self.ID), func(key string) bool {
		isListed[key] = true
		return !isReferenced[key]
	})
	isLost := func(candidate pack) bool {
		return !isListed[candidate.Key] && u.options.Catalog.State().GetLeaseTime()-candidate.LeaseTime > maxListingDelay
	}
	if err == nil && slices.ContainsFunc(u.packs, isLost) {
		u.packs, u.lastContent = slices.DeleteFunc(u.packs, isLost), nil
	}
	return err
}

// foreignSweep is a successful call of sweepForeignObjects.
type foreignSweep struct {
	keptPrefixes []string
	importCount  int
	leaseTime    time.Duration
}

// sweepForeignObjects deletes the objects of restored clusters, and of nodes that neither run nor have a manifest. The
// owner of partition 0 does so after a change of those, and each foreignSweepInterval.
func (u *uploader) sweepForeignObjects(ctx context.Context) error {
	state := u.options.Catalog.State()
	next := foreignSweep{importCount: state.CountImports(), leaseTime: state.GetLeaseTime()}
	isKept := map[string]bool{}
	for _, node := range state.ListNodes() {
		if node.Up {
			isKept[u.getNodePrefix(node.ID)] = true
		}
	}
	for _, entry := range state.ListRollupManifests() {
		isKept[u.getNodePrefix(entry.Node)] = true
	}
	next.keptPrefixes = slices.Sorted(maps.Keys(isKept))
	isDue := !slices.Equal(next.keptPrefixes, u.lastSweep.keptPrefixes) || next.importCount != u.lastSweep.importCount ||
		next.leaseTime-u.lastSweep.leaseTime > foreignSweepInterval
	if !isDue || u.placement.getAssignment().findOwner(0).ID != u.self.ID {
		return nil
	}
	err := u.deleteObjects(ctx, fmt.Sprintf(clusterPrefixFormat, state.GetCluster().ID), func(key string) bool {
		return !isKept[path.Dir(key)+"/"]
	})
	for _, clusterID := range state.ListImportedClusters() {
		prefix := fmt.Sprintf(clusterPrefixFormat, clusterID)
		if clusterID != state.GetCluster().ID {
			err = errors.Join(err, u.deleteObjects(ctx, prefix, func(string) bool { return true }))
		}
	}
	if err == nil {
		u.lastSweep = next
	}
	return err
}

func (u *uploader) deleteObjects(ctx context.Context, prefix string, isObsolete func(key string) bool) error {
	const concurrency = 8
	var keys []string
	err := u.options.Bucket.List(ctx, prefix, func(object objstore.Object) {
		if isObsolete(object.Key) {
			keys = append(keys, object.Key)
		}
	})
	if err != nil {
		return err
	}
	return admission.ForEach(ctx, len(keys), concurrency, func(ctx context.Context, index int) error {
		return u.options.Bucket.Delete(ctx, keys[index])
	})
}
