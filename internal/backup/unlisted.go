package backup

import (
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

// An object is unlisted if a restored cluster had it but its backup did not, or if its upload ended after the catalog had
// deleted its reservation. Its key does not name its cluster, so only the absence of other clusters shows that it has no
// owner. See journal/unlisted-objects.md.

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

// DeleteUnlistedObjects deletes the objects of parts that neither the catalog, one of its manifest files nor the copy of an
// abandoned backup lists. Unless ignoresGracePeriod is set, it keeps those that are younger than the retention's grace
// period. It returns the keys of the copies that have kept an object, and CodeConflict if the bucket has another cluster.
func (s *Service) DeleteUnlistedObjects(ctx context.Context, ignoresGracePeriod bool) (retainedBackupKeys []string, _ error) {
	if s.catalog.State().GetClusterVersion() < model.Version050 {
		return nil, nil
	}
	// A later import would not be in the catalog that listUnknownObjects sees.
	importedIDs := s.catalog.State().ListImportedClusters()
	unlisted, err := s.listUnknownObjects(ctx, ignoresGracePeriod)
	if err != nil || len(unlisted) == 0 {
		return nil, err
	}
	// Whoever wrote those objects has written its markers earlier.
	if err := s.waitForCurrentListings(ctx); err != nil {
		return nil, err
	}
	if err := s.checkExclusiveUse(ctx, importedIDs); err != nil {
		return nil, fmt.Errorf("object_count=%d are unlisted: %w", len(unlisted), err)
	}
	// A backup fails while a related cluster uses the objects, and copies one that a rollback has abandoned.
	if err := s.Write(ctx); err != nil {
		return nil, err
	}
	if retainedBackupKeys, err = s.removeRetainedObjects(ctx, unlisted); err != nil {
		return nil, err
	}
	ids := slices.Collect(maps.Keys(unlisted))
	return retainedBackupKeys, admission.ForEach(ctx, len(ids), deleteConcurrency, func(ctx context.Context, index int) error {
		return s.objects.Delete(ctx, bucket.GetObjectKey(ids[index]))
	})
}

// listUnknownObjects returns the objects that neither the catalog nor its manifest files have. Only an import can add one.
func (s *Service) listUnknownObjects(ctx context.Context, includesRecent bool) (objectSet, error) {
	if err := s.checkBucket(ctx); err != nil {
		return nil, err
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
		return nil, err
	}
	if err := s.catalog.Sync(ctx); err != nil { // An object is reserved before it is written.
		return nil, err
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
		if err := s.removeArchivedObjects(ctx, unknown, manifests[index]); err != nil {
			return nil, err
		}
	}
	return unknown, nil
}

// removeArchivedObjects removes the objects that manifest lists from objects. It fails for a missing or corrupt file.
func (s *Service) removeArchivedObjects(ctx context.Context, objects objectSet, manifest *catalog.Part) error {
	contents, err := s.readFile(ctx, bucket.GetObjectKey(bucket.GetObjectID(manifest)), manifest.SizeBytes, manifest.Checksum)
	for index := range contents.parts {
		delete(objects, bucket.GetObjectID(&contents.parts[index]))
	}
	return errors.Join(err, contents.damage)
}

func (s *Service) waitForCurrentListings(ctx context.Context) error {
	prefix := getListingMarkerPrefix(s.catalog.State().GetCluster().ID, rand.Text())
	if err := s.objects.WaitForCurrentListings(ctx, prefix); err != nil {
		return err
	}
	return s.objects.DeleteListingMarkers(ctx, prefix)
}

// checkExclusiveUse returns CodeConflict if the bucket has a backup of another cluster, or the marker that precedes the
// first object of one that is not in importedIDs.
func (s *Service) checkExclusiveUse(ctx context.Context, importedIDs []uint64) error {
	ownID := s.catalog.State().GetCluster().ID
	files, _, filesErr := s.listFiles(ctx, keyPrefix)
	otherIDs, err := bucket.ListClusterIDs(ctx, s.objects)
	otherIDs = slices.DeleteFunc(otherIDs, func(id uint64) bool { return slices.Contains(importedIDs, id) })
	for _, backupFile := range files {
		otherIDs = append(otherIDs, backupFile.clusterID)
	}
	if index := slices.IndexFunc(otherIDs, func(id uint64) bool { return id != ownID }); index >= 0 {
		return model.Errorf(model.CodeConflict, "they can belong to cluster id=%016x; if that will never run or be restored again, "+
			"delete the keys under clusters/%016[1]x/ and %s", otherIDs[index], getClusterPrefix(otherIDs[index]))
	}
	return errors.Join(filesErr, err)
}

// removeRetainedObjects removes the unexpired objects of abandoned backups from objects, and returns the keys of the backups
// that had some.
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
				errs = append(errs, s.removeArchivedObjects(ctx, objects, &entry))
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
