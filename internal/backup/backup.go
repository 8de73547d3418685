// Package backup writes the parts and streams of a restore point to the object store, and restores them into a new
// cluster on the same bucket. The restored cluster adopts the objects in place.
//
// Invariants:
//   - Every object that the newest backup lists exists, because the mover deletes an object only after a backup that no
//     longer lists it.
//   - The backup of a restore point has the rows, batch identities and sequences of one epoch, without expired ones.
//   - Once a cluster has written such a backup, it writes no other kind.
package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
)

const (
	keyPrefix        = "backups/"
	restoredKeyInfix = "/restored-"
	runningKeyInfix  = "/running-"
	// keyFormat holds the cluster ID, the catalog index and the checksum of the file.
	keyFormat = keyPrefix + "%016x/%016x-%016x"
)

// Catalog is the subset of *control.Client that a Service uses.
type Catalog interface {
	Self() model.Peer
	State() *catalog.State
	Sync(ctx context.Context) error
	WaitForIndex(ctx context.Context, index uint64) error
	Propagate(ctx context.Context, index uint64)
	ImportParts(ctx context.Context, command catalog.ImportCommand) error
	UpdateRestorePoint(ctx context.Context, command catalog.RestorePointCommand) error
}

// Service writes and restores backups. It is safe for concurrent use.
type Service struct {
	// WarmAge is the age at which parts become cold. It must not change after the first call.
	WarmAge time.Duration
	// OnMissingObjects, if set before the first call, is called when a backup lacks objects of parts with files.
	OnMissingObjects func()

	catalog      Catalog
	shards       Shards
	objects      *objstore.Client
	checkBucket  func(context.Context) error
	epochTimeout time.Duration
	lookupLimit  int // Of the objects that a restore looks up.

	streams      atomic.Pointer[pointStreams] // Of the restore point that this node has last prepared.
	writtenPoint atomic.Pointer[writtenPoint]

	mutex sync.Mutex // Serializes writeFile.
	// lastWritten is the last backup that this node wrote, or zero.
	lastWritten file
	// isOwnKey has the keys of the listed backups that this node has written, or found to be of this catalog's history.
	isOwnKey map[string]bool
	// voidFences has the lease time since which each fence marker has been that of a member of an undivided cluster.
	voidFences map[string]time.Duration
	// lastRetainedFiles is the last argument of loadRetainedObjects.
	lastRetainedFiles []file
	// retainedObjects has the objects that each copy of an abandoned backup lists. Write replaces the map.
	retainedObjects atomic.Pointer[map[file]objectOwners]
}

// file is one backup in the object store.
type file struct {
	clusterID, catalogIndex, checksum uint64
	sizeBytes                         int64
}

func (f file) getKey() string { return fmt.Sprintf(keyFormat, f.clusterID, f.catalogIndex, f.checksum) }

// getMarkerKey returns the key of the object that records the restore of f into the cluster successorID.
func (f file) getMarkerKey(successorID uint64) string {
	return fmt.Sprintf("%s%016x%s%016x-%016x-%016x",
		keyPrefix, f.clusterID, restoredKeyInfix, successorID, f.catalogIndex, f.checksum)
}

// listSuccessors returns the clusters that markerKeys show to have restored clusterID.
func listSuccessors(markerKeys []string, clusterID uint64) (successorIDs []uint64) {
	for _, key := range markerKeys {
		var id uint64
		if _, err := fmt.Sscanf(key, keyPrefix+formatClusterID(clusterID)+restoredKeyInfix+"%016x", &id); err == nil {
			successorIDs = append(successorIDs, id)
		}
	}
	return successorIDs
}

// New returns a Service. checkBucket fails unless objects has the location of the cluster's objects.
func New(catalog Catalog, objects *objstore.Client, checkBucket func(context.Context) error) *Service {
	return &Service{
		catalog: catalog, objects: objects, checkBucket: checkBucket, epochTimeout: defaultEpochTimeout,
		lookupLimit: defaultLookupLimit, isOwnKey: map[string]bool{},
	}
}

// SetShards must be called before any other method. The shards need the part store, whose mover needs the Service.
func (s *Service) SetShards(shards Shards) { s.shards = shards }

// listFiles returns the backups with the given key prefix, from the oldest to the newest of each cluster, and the
// markers among them.
func (s *Service) listFiles(ctx context.Context, prefix string) (files []file, markerKeys []string, err error) {
	err = s.objects.List(ctx, prefix, func(object objstore.Object) {
		backupFile := file{sizeBytes: object.SizeBytes}
		_, err := fmt.Sscanf(strings.TrimPrefix(object.Key, abandonedKeyPrefix), keyFormat, &backupFile.clusterID,
			&backupFile.catalogIndex, &backupFile.checksum)
		if err == nil {
			files = append(files, backupFile)
		} else if strings.Contains(object.Key, restoredKeyInfix) || strings.Contains(object.Key, runningKeyInfix) ||
			isFenceKey(object.Key) {
			markerKeys = append(markerKeys, object.Key)
		}
	})
	slices.SortFunc(files, compareFiles)
	return files, markerKeys, err
}

func compareFiles(left, right file) int {
	return cmp.Or(cmp.Compare(left.clusterID, right.clusterID), cmp.Compare(left.catalogIndex, right.catalogIndex))
}

func (s *Service) deleteFiles(ctx context.Context, files []file) error {
	for _, outdatedFile := range files {
		if err := s.objects.Delete(ctx, outdatedFile.getKey()); err != nil {
			return err
		}
	}
	return nil
}

// writeFile is Write without its waits. If the restore point is not ready, it returns errPointPending once it has
// checked the bucket for other clusters' markers and for abandoned backups.
func (s *Service) writeFile(ctx context.Context, request pointRequest) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := s.catalog.State()
	if state.GetCluster().ID == 0 {
		return model.Errorf(model.CodeUnavailable, "this node has not joined a cluster")
	}
	if err := s.checkBucket(ctx); err != nil {
		return err
	}
	ownPrefix := getClusterPrefix(state.GetCluster().ID)
	ownFiles, markerKeys, err := s.listFiles(ctx, ownPrefix)
	if err == nil {
		markerKeys, err = s.reconcileFence(ctx, markerKeys)
	}
	if err == nil {
		markerKeys, err = s.addPredecessorMarkers(ctx, markerKeys)
	}
	if err == nil {
		err = s.recordProtectingKeys(ctx, keyPrefix, markerKeys)
	}
	if err != nil {
		return err
	}
	if err := s.checkSuccessors(ctx, markerKeys); err != nil {
		return err
	}
	if err := s.catalog.Sync(ctx); err != nil {
		return err
	}
	next := s.createDraft(request)
	current := file{clusterID: state.GetCluster().ID, catalogIndex: next.catalogIndex, checksum: xxh3.Hash(next.data)}

	// ownFiles predate Sync, so one beyond this catalog's index belongs to a history that a rollback of the data
	// directories has abandoned. Its copy marks it after the index has passed it.
	retainedFiles, _, err := s.listFiles(ctx, abandonedKeyPrefix+ownPrefix)
	if err == nil {
		err = s.recordRetainedFiles(ctx, retainedFiles)
	}
	if err != nil {
		return err
	}
	var abandonedFiles []file
	ownFiles = slices.DeleteFunc(ownFiles, func(listedFile file) bool {
		isAbandoned := listedFile.catalogIndex >= current.catalogIndex && listedFile.getKey() != current.getKey() ||
			slices.Contains(retainedFiles, listedFile)
		if isAbandoned {
			abandonedFiles = append(abandonedFiles, listedFile)
		}
		return isAbandoned
	})
	if ownFiles, abandonedFiles, err = s.separateForeignFile(ctx, ownFiles, abandonedFiles, current); err != nil {
		return err
	}
	retainedFiles, err = s.retainAbandonedBackup(ctx, abandonedFiles, retainedFiles, &next)
	if model.HasCode(err, model.CodeConflict) {
		err = cmp.Or(s.deleteFilesAfter(ctx, abandonedFiles[len(abandonedFiles)-1], ownFiles), err)
	}
	if err != nil {
		return err
	}
	if next.data == nil {
		return errPointPending
	}
	if len(abandonedFiles) > 0 || !s.isCurrent(ctx, &next, current, ownFiles) {
		if err := s.putFile(ctx, &next, current); err != nil {
			return err
		}
	}
	if next.point != nil {
		s.writtenPoint.Store(&writtenPoint{next.point, len(next.parts), next.isOfPoint})
	}
	if next.point != nil && !next.point.IsBackedUp {
		if err := s.catalog.UpdateRestorePoint(ctx, catalog.RestorePointCommand{BackedUpEpoch: next.point.Epoch}); err != nil {
			return err
		}
	}
	// The last of ownFiles stays, so that a restore finds one while the listing omits the new one.
	err = s.deleteFiles(ctx, slices.Concat(abandonedFiles, ownFiles[:max(len(ownFiles)-1, 0)]))
	if err == nil {
		err = s.loadRetainedObjects(ctx, retainedFiles)
	}
	if err == nil && len(markerKeys) > 0 {
		return model.Errorf(model.CodeConflict, "the backup is written, but this cluster deletes no object, because "+
			"the cluster that it was restored from has run since and uses the same objects; "+
			"stop one of them, and if this one is to stay, delete key=%s", markerKeys[0])
	}
	return err
}

// isCurrent reports whether the newest backup has the contents of next, whose file is nextFile.
func (s *Service) isCurrent(ctx context.Context, next *draft, nextFile file, ownFiles []file) bool {
	// A listing can omit the newest backup, and s.lastWritten is not the newest if another node wrote one since.
	newest := s.lastWritten
	if len(ownFiles) > 0 && ownFiles[len(ownFiles)-1].catalogIndex > newest.catalogIndex {
		newest = ownFiles[len(ownFiles)-1]
	}
	if newest.checksum == nextFile.checksum {
		return s.isIntact(ctx, newest, int64(len(next.data)))
	}
	return next.isEmpty && newest == file{}
}

func (s *Service) putFile(ctx context.Context, next *draft, nextFile file) error {
	// The first check may predate the cluster's first object, and a backup confirms its location to all nodes.
	if err := s.checkBucket(ctx); err != nil {
		return err
	}
	if next.isOfPoint && !s.catalog.State().GetBackupState().RequiresPoint {
		if err := s.catalog.UpdateRestorePoint(ctx, catalog.RestorePointCommand{ConfirmsBackup: true}); err != nil {
			return err
		}
	}
	writes, writeContext := admission.NewGroup(ctx)
	writes.Go(func() error { return s.objects.Put(writeContext, nextFile.getKey(), next.data) })
	if s.lastWritten == (file{}) {
		writes.Go(func() error { return s.objects.EnsureMarker(writeContext, usedBucketKey) })
	}
	if err := writes.Wait(); err != nil {
		return err
	}
	s.lastWritten, s.isOwnKey[nextFile.getKey()] = nextFile, true
	return nil
}

// addPredecessorMarkers adds the markers by which a running cluster has answered its restore into one that this cluster
// has restored in turn. It knows only that one.
func (s *Service) addPredecessorMarkers(ctx context.Context, markerKeys []string) ([]string, error) {
	importedIDs := s.catalog.State().ListImportedClusters()
	if len(importedIDs) == 0 {
		return markerKeys, nil
	}
	_, allKeys, err := s.listFiles(ctx, keyPrefix)
	for _, id := range importedIDs {
		for _, key := range allKeys {
			if strings.HasPrefix(key, keyPrefix+formatClusterID(id)+runningKeyInfix) {
				markerKeys = append(markerKeys, key)
			}
		}
	}
	return markerKeys, err
}

// checkSuccessors fails if markerKeys record a restore of this cluster. It first writes a marker for each successor,
// which stops the deletions there.
func (s *Service) checkSuccessors(ctx context.Context, markerKeys []string) (conflict error) {
	ownID := formatClusterID(s.catalog.State().GetCluster().ID)
	for _, markerKey := range markerKeys {
		_, suffix, isRestoreMarker := strings.Cut(markerKey, restoredKeyInfix)
		if !isRestoreMarker {
			continue
		}
		successorID, _, _ := strings.Cut(suffix, "-")
		runningKeys := []string{keyPrefix + successorID + runningKeyInfix + ownID}
		exists, err := s.objects.HasKeyPerURL(ctx, runningKeys)
		if err == nil && !exists {
			err = s.objects.PutMarkers(ctx, runningKeys)
		}
		if err != nil {
			return err
		}
		conflict = model.Errorf(model.CodeConflict, "another cluster has restored this one and now owns its objects; "+
			"stop one of them, and if this one is to stay, delete key=%s", markerKey)
	}
	return conflict
}

// isIntact reports whether the object of a backup exists and has its checksum.
func (s *Service) isIntact(ctx context.Context, backupFile file, sizeBytes int64) bool {
	exists, err := s.objects.HasKeyPerURL(ctx, []string{backupFile.getKey()}) // Verify would wait for a missing key.
	return err == nil && exists && s.objects.Verify(ctx, backupFile.getKey(), sizeBytes, backupFile.checksum) == nil
}

func formatClusterID(id uint64) string { return fmt.Sprintf("%016x", id) }
