package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/tier/bucket"
)

// An object is unlisted if a restored cluster had it but its backup did not, or if its upload ended after the catalog
// had deleted its reservation. Its key does not name its cluster, so only its ID or the absence of other clusters shows
// that it has no other owner. See journal/unlisted-objects.md.

const (
	// The period of the sweeps is the retention's grace period divided by sweepsPerGracePeriod, within these bounds.
	minSweepInterval, maxSweepInterval = 30 * time.Second, 24 * time.Hour
	sweepsPerGracePeriod               = 7
	deleteConcurrency                  = 16
)

// objectSet has the IDs of objects.
type objectSet map[model.CopyID]bool

// RunSweeps calls DeleteUnlistedObjects periodically while isLeader is true, until ctx ends.
func (s *Service) RunSweeps(ctx context.Context, isLeader func() bool, logger *slog.Logger) {
	var dueAt time.Time
	for admission.Sleep(ctx, minSweepInterval) == nil {
		retention := s.catalog.State().GetRetention()
		// A restore starts a grace period, in which the earlier cluster can still resume.
		if !isLeader() || time.Now().Before(dueAt) || len(retention.Replaced) > 0 || retention.Current.Equal(catalog.RetentionPolicy{}) {
			continue
		}
		startTime := time.Now()
		if _, err := s.DeleteUnlistedObjects(ctx, false); err != nil && ctx.Err() == nil {
			logger.Warn("cannot delete the unlisted objects", "error", err)
		}
		dueAt = startTime.Add(min(retention.Current.Grace/sweepsPerGracePeriod, maxSweepInterval))
	}
}

// DeleteUnlistedObjects deletes the objects of parts that neither the catalog, one of its manifest files nor the copy
// of an abandoned backup lists. Unless ignoresGracePeriod is set, it keeps those that are younger than the retention's
// grace period. It returns the keys of the copies that have kept an object. It fails after its deletions if it has kept
// objects that can belong to another cluster (CodeConflict) or to a damaged manifest file.
func (s *Service) DeleteUnlistedObjects(ctx context.Context, ignoresGracePeriod bool) (retainedBackupKeys []string, _ error) {
	state := s.catalog.State()
	// A later import would not be in the catalog that listUnknownObjects sees.
	importedIDs, issued := state.ListImportedClusters(), state.GetBackupState().IssuedCopies
	unlisted, damaged, err := s.listUnknownObjects(ctx, ignoresGracePeriod)
	if err != nil {
		return nil, err
	}
	remainderError := damaged.removeCandidates(unlisted)
	if len(unlisted) == 0 {
		return nil, remainderError
	}
	// Whoever wrote those objects has written its markers earlier.
	if err := s.waitForCurrentListings(ctx); err != nil {
		return nil, err
	}
	otherID, isRelated, err := s.findOtherCluster(ctx, importedIDs)
	if err != nil {
		return nil, err
	}
	count := len(unlisted)
	maps.DeleteFunc(unlisted, func(id model.CopyID, _ bool) bool {
		return isRelated || otherID != 0 && !issued.Includes(id)
	})
	if len(unlisted) < count {
		remainderError = model.Errorf(model.CodeConflict, "object_count=%d are unlisted: they can belong to cluster "+
			"id=%016x; if that will never run or be restored again, delete the keys under clusters/%016[2]x/ and %s",
			count-len(unlisted), otherID, getClusterPrefix(otherID))
	}
	if len(unlisted) == 0 {
		return nil, remainderError
	}
	// A backup fails while a related cluster uses the objects, and copies one that a rollback has abandoned.
	if err := cmp.Or(s.Write(ctx), s.checkProtectingKeys()); err != nil {
		return nil, err
	}
	if retainedBackupKeys, err = s.removeRetainedObjects(ctx, unlisted); err != nil {
		return nil, err
	}
	ids := slices.Collect(maps.Keys(unlisted))
	err = admission.ForEach(ctx, len(ids), deleteConcurrency, func(ctx context.Context, index int) error {
		return s.objects.Delete(ctx, bucket.GetObjectKey(ids[index]))
	})
	return retainedBackupKeys, cmp.Or(err, remainderError)
}

// damagedManifests describes the manifest files that are missing or corrupt.
type damagedManifests struct {
	lastID      model.CopyID // A manifest file is reserved after the objects that it lists.
	listedCount int
}

// removeCandidates removes the objects that the files can list. It fails unless those are as many as the files do list.
func (d damagedManifests) removeCandidates(objects objectSet) error {
	count := len(objects)
	maps.DeleteFunc(objects, func(id model.CopyID, _ bool) bool { return id < d.lastID })
	if count -= len(objects); count > 0 && count != d.listedCount {
		return model.Errorf(model.CodeCorrupt, "object_count=%d can be unlisted or among the listed_count=%d of "+
			"damaged manifest files; restore those, such as key=%s",
			count, d.listedCount, bucket.GetObjectKey(d.lastID))
	}
	return nil
}

// listUnknownObjects returns the objects that neither the catalog nor its manifest files have. Only an import can add
// one.
func (s *Service) listUnknownObjects(
	ctx context.Context, includesRecent bool,
) (_ objectSet, damaged damagedManifests, _ error) {
	if err := s.checkBucket(ctx); err != nil {
		return nil, damaged, err
	}
	state, unknown := s.catalog.State(), objectSet{}
	maxModifiedAt := time.Unix(0, state.GetRetentionTime()).Add(-state.GetRetention().Current.Grace)
	err := s.objects.List(ctx, bucket.ObjectKeyPrefix, func(object objstore.Object) {
		id, isPart := bucket.ParseObjectKey(object.Key)
		if isPart && (includesRecent || object.ModifiedAt.Before(maxModifiedAt)) && !state.HasCopy(id) {
			unknown[id] = true
		}
	})
	if err != nil || len(unknown) == 0 {
		return nil, damaged, err
	}
	if err := s.catalog.Sync(ctx); err != nil { // An object is reserved before it is written.
		return nil, damaged, err
	}
	// An entry moves from the catalog into a manifest file, and that into the garbage, so they are read in this order.
	isInCatalog := func(id model.CopyID, _ bool) bool { return state.HasCopy(id) }
	maps.DeleteFunc(unknown, isInCatalog)
	manifests := state.ListParts(func(entry *catalog.Part) bool { return entry.Kind == catalog.Manifest })
	for _, garbage := range state.ListGarbage() {
		if garbage.Manifest != nil {
			manifests = append(manifests, garbage.Manifest)
		}
	}
	maps.DeleteFunc(unknown, isInCatalog) // An entry can have returned from a manifest file.
	for index := 0; index < len(manifests) && len(unknown) > 0; index++ {
		isDamaged, err := s.removeArchivedObjects(ctx, unknown, manifests[index])
		if isDamaged {
			damaged.lastID = max(damaged.lastID, bucket.GetObjectID(manifests[index]))
			damaged.listedCount += manifests[index].Listed.Files
		} else if err != nil {
			return nil, damaged, err
		}
	}
	return unknown, damaged, nil
}

// removeArchivedObjects removes the objects that manifest lists from objects. It fails for a missing or corrupt file.
func (s *Service) removeArchivedObjects(
	ctx context.Context, objects objectSet, manifest *catalog.Part,
) (isDamaged bool, _ error) {
	contents, err := s.readFile(ctx, bucket.GetObjectKey(bucket.GetObjectID(manifest)), manifest.SizeBytes, manifest.Checksum)
	for index := range contents.parts {
		delete(objects, bucket.GetObjectID(&contents.parts[index]))
	}
	return contents.damage != nil, errors.Join(err, contents.damage)
}

func (s *Service) waitForCurrentListings(ctx context.Context) error {
	prefix := getListingMarkerPrefix(s.catalog.State().GetCluster().ID, rand.Text())
	if err := s.objects.WaitForCurrentListings(ctx, prefix); err != nil {
		return err
	}
	return s.objects.DeleteListingMarkers(ctx, prefix)
}

// findOtherCluster returns a cluster that has a backup, or is not in importedIDs and has the marker that precedes its
// first object, or zero. It prefers a related one, which can list objects that this cluster or its predecessors have
// written.
func (s *Service) findOtherCluster(
	ctx context.Context, importedIDs []uint64,
) (otherID uint64, isRelated bool, _ error) {
	ownID := s.catalog.State().GetCluster().ID
	files, markerKeys, filesErr := s.listFiles(ctx, keyPrefix)
	otherIDs, err := bucket.ListClusterIDs(ctx, s.objects)
	otherIDs = slices.DeleteFunc(otherIDs, func(id uint64) bool { return slices.Contains(importedIDs, id) })
	for _, backupFile := range files {
		otherIDs = append(otherIDs, backupFile.clusterID)
	}
	relatedIDs := map[uint64]bool{}
	for pendingIDs := append(slices.Clip(importedIDs), ownID); len(pendingIDs) > 0; pendingIDs = pendingIDs[1:] {
		if id := pendingIDs[0]; !relatedIDs[id] {
			relatedIDs[id] = true
			pendingIDs = append(pendingIDs, listSuccessors(markerKeys, id)...)
		}
	}
	for _, id := range otherIDs {
		if id != ownID && !isRelated {
			otherID, isRelated = id, relatedIDs[id]
		}
	}
	return otherID, isRelated, errors.Join(filesErr, err)
}

// removeRetainedObjects removes the unexpired objects of abandoned backups from objects, and returns the keys of the
// backups that had some.
func (s *Service) removeRetainedObjects(ctx context.Context, objects objectSet) (keys []string, _ error) {
	files, _, err := s.listFiles(ctx, abandonedKeyPrefix+keyPrefix)
	if err != nil {
		return nil, err
	}
	for _, retainedFile := range files {
		key, countBefore, expiry := abandonedKeyPrefix+retainedFile.getKey(), len(objects), s.getExpiry()
		contents, err := s.readFile(ctx, key, retainedFile.sizeBytes, retainedFile.checksum)
		errs := []error{err, contents.damage}
		for _, entry := range contents.parts {
			if expiry.Includes(&entry) {
				continue
			}
			if delete(objects, bucket.GetObjectID(&entry)); entry.Kind == catalog.Manifest {
				_, err := s.removeArchivedObjects(ctx, objects, &entry)
				errs = append(errs, err)
			}
		}
		if err := errors.Join(errs...); err != nil {
			return nil, fmt.Errorf("read the objects of key=%s: %w", key, err)
		}
		if len(objects) < countBefore {
			keys = append(keys, key)
		}
	}
	return keys, nil
}
