// Package backup copies the catalog's entries of cold parts to the object store, and restores them into a new cluster
// on the same bucket. The restored cluster adopts the objects in place.
//
// Invariant: every object that the newest backup lists exists, because the mover deletes an object only after a
// backup that no longer lists it.
package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/archive"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
)

const (
	keyPrefix       = "backups/"
	markerKeyPrefix = "restores/"
	// keyFormat holds the cluster ID, the catalog index and the checksum of the file.
	keyFormat = keyPrefix + "%016x/%016x-%016x"
)

// Catalog is the subset of *control.Client that a Service uses.
type Catalog interface {
	State() *catalog.State
	Sync(ctx context.Context) error
	WaitForIndex(ctx context.Context, index uint64) error
	Propagate(ctx context.Context, index uint64)
	ImportParts(ctx context.Context, sourceCluster uint64, parts []catalog.Part) error
}

// Service writes and restores backups. It is safe for concurrent use.
type Service struct {
	catalog Catalog
	objects *objstore.Client

	mutex sync.Mutex // Serializes Write.
	// lastWritten is the last backup that this node wrote, or zero.
	lastWritten file
}

// file is one backup in the object store.
type file struct {
	clusterID, catalogIndex, checksum uint64
	sizeBytes                         int64
}

func (f file) getKey() string { return fmt.Sprintf(keyFormat, f.clusterID, f.catalogIndex, f.checksum) }

// New returns a Service.
func New(catalog Catalog, objects *objstore.Client) *Service {
	return &Service{catalog: catalog, objects: objects}
}

// listFiles returns the backups with the given key prefix, from the oldest to the newest of each cluster.
func (s *Service) listFiles(ctx context.Context, prefix string) (files []file, err error) {
	err = s.objects.List(ctx, prefix, func(object objstore.Object) {
		backupFile := file{sizeBytes: object.SizeBytes}
		_, err := fmt.Sscanf(object.Key, keyFormat, &backupFile.clusterID, &backupFile.catalogIndex,
			&backupFile.checksum)
		if err == nil {
			files = append(files, backupFile)
		}
	})
	slices.SortFunc(files, func(left, right file) int {
		return cmp.Or(cmp.Compare(left.clusterID, right.clusterID), cmp.Compare(left.catalogIndex, right.catalogIndex))
	})
	return files, err
}

func (s *Service) deleteFiles(ctx context.Context, files []file) error {
	for _, outdatedFile := range files {
		if err := s.objects.Delete(ctx, outdatedFile.getKey()); err != nil {
			return err
		}
	}
	return nil
}

// Write returns once the newest backup lists the cold parts that were live at some time during the call.
func (s *Service) Write(ctx context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.catalog.Sync(ctx); err != nil {
		return err
	}
	state := s.catalog.State()
	current := file{clusterID: state.GetCluster().ID, catalogIndex: state.GetIndex()}
	parts := state.ListParts(isRestorable)
	data := archive.EncodeManifest(parts)
	current.checksum = xxh3.Hash(data)

	ownFiles, err := s.listFiles(ctx, fmt.Sprintf("%s%016x/", keyPrefix, current.clusterID))
	if err != nil {
		return err
	}
	// A listing can omit the newest backup, and s.lastWritten is not the newest if another node wrote one
	// since.
	newest := s.lastWritten
	if len(ownFiles) > 0 && ownFiles[len(ownFiles)-1].catalogIndex > newest.catalogIndex {
		newest = ownFiles[len(ownFiles)-1]
	}
	if newest.checksum != current.checksum && (len(parts) > 0 || newest != file{}) {
		if err := s.objects.Put(ctx, current.getKey(), data); err != nil {
			return err
		}
		s.lastWritten = current
	}
	// The last of ownFiles stays, so that a restore finds one while the listing omits the new one.
	return s.deleteFiles(ctx, ownFiles[:max(len(ownFiles)-1, 0)])
}

func isRestorable(entry *catalog.Part) bool {
	return entry.IsLive() && entry.GetTier() == model.Cold &&
		(entry.Kind == catalog.Rewritten || entry.Kind == catalog.Manifest)
}

// Restore adds the parts in the newest backup of an earlier cluster, which must never run again. An empty clusterID
// selects the only other cluster that has a backup. Restoring the same cluster twice fails with CodeConflict.
func (s *Service) Restore(ctx context.Context, clusterID string) (client.RestoreResult, error) {
	markerPrefix := markerKeyPrefix + formatClusterID(s.catalog.State().GetCluster().ID) + "/"
	if err := s.objects.WaitForCurrentListings(ctx, markerPrefix); err != nil {
		return client.RestoreResult{}, err
	}
	files, err := s.selectFiles(ctx, clusterID)
	if err != nil {
		return client.RestoreResult{}, err
	}
	newest := files[len(files)-1]
	data, err := s.objects.ReadRange(ctx, newest.getKey(), 0, newest.sizeBytes)
	if err != nil {
		return client.RestoreResult{}, err
	}
	if checksum := xxh3.Hash(data); checksum != newest.checksum {
		return client.RestoreResult{}, model.Errorf(model.CodeCorrupt, "backup key=%s has checksum=%016x",
			newest.getKey(), checksum)
	}
	parts, _, err := archive.DecodeManifest(data)
	if err != nil {
		return client.RestoreResult{}, err
	}
	// If importErr is a conflict, the steps below finish an interrupted restore.
	importErr := s.catalog.ImportParts(ctx, newest.clusterID, parts)
	if importErr != nil && !model.HasCode(importErr, model.CodeConflict) {
		return client.RestoreResult{}, importErr
	}
	if err := s.publishNextEpoch(ctx); err != nil {
		return client.RestoreResult{}, err
	}
	// This cluster now merges and deletes the objects, so the earlier cluster's backups become invalid.
	if err := s.Write(ctx); err != nil {
		return client.RestoreResult{}, err
	}
	// The earlier import may have used an older backup than newest, which is then the only record of some objects.
	if importErr != nil {
		return client.RestoreResult{}, importErr
	}
	if err := s.deleteFiles(ctx, files); err != nil {
		return client.RestoreResult{}, err
	}
	summary := client.RestoreResult{ClusterID: formatClusterID(newest.clusterID)}
	for _, entry := range parts {
		summary.Files += 1 + entry.Listed.Files
		summary.Bytes += entry.SizeBytes + entry.Listed.Bytes
	}
	return summary, nil
}

// publishNextEpoch waits for the epoch in which imported parts begin, and until the other nodes have it too.
func (s *Service) publishNextEpoch(ctx context.Context) error {
	state := s.catalog.State()
	for previous := state.GetNewestEpoch(); state.GetNewestEpoch() == previous; {
		if err := s.catalog.WaitForIndex(ctx, state.GetIndex()+1); err != nil {
			return err
		}
	}
	s.catalog.Propagate(ctx, state.GetIndex())
	return nil
}

func formatClusterID(id uint64) string { return fmt.Sprintf("%016x", id) }

// selectFiles returns the backups of the cluster to restore, from the oldest to the newest.
func (s *Service) selectFiles(ctx context.Context, clusterID string) ([]file, error) {
	files, err := s.listFiles(ctx, keyPrefix)
	if err != nil {
		return nil, err
	}
	ownID := s.catalog.State().GetCluster().ID
	files = slices.DeleteFunc(files, func(backupFile file) bool { return backupFile.clusterID == ownID })
	var availableIDs []string
	for _, backupFile := range files {
		availableIDs = append(availableIDs, formatClusterID(backupFile.clusterID))
	}
	availableIDs = slices.Compact(availableIDs)
	if clusterID == "" && len(availableIDs) > 1 {
		return nil, model.Errorf(model.CodeInvalidArgument, "cluster_id is required; the bucket has backups of %s",
			strings.Join(availableIDs, ", "))
	}
	files = slices.DeleteFunc(files, func(backupFile file) bool {
		return clusterID != "" && formatClusterID(backupFile.clusterID) != clusterID
	})
	if len(files) == 0 {
		return nil, model.Errorf(model.CodeNotFound,
			"no backup matches cluster_id=%q; other clusters with backups: [%s]",
			clusterID, strings.Join(availableIDs, ", "))
	}
	return files, nil
}
