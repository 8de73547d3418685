package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
)

const (
	listingMarkerPrefix = "restores/"
	defaultEpochTimeout = 20 * time.Second
)

// getListingMarkerPrefix returns an argument for WaitForCurrentListings. A repeat with the same name continues the wait.
func getListingMarkerPrefix(clusterID uint64, name string) string {
	return fmt.Sprintf("%s%016x/%s-", listingMarkerPrefix, clusterID, name)
}

// source is a cluster with backups.
type source struct {
	files        []file   // From the oldest to the newest.
	markerKeys   []string // Those of all clusters.
	fileContents          // Of the newest file.
}

func (s *source) getNewest() file { return s.files[len(s.files)-1] }

func (s *source) getUsage() (usage client.TierUsage) {
	for index := range s.parts {
		usage.Files += 1 + s.parts[index].Listed.Files
		usage.Bytes += s.parts[index].SizeBytes + s.parts[index].Listed.Bytes
	}
	return usage
}

// describe lets an operator tell the newest backup from that of an abandoned attempt at a cluster, which can be later.
func (s *source) describe() string {
	if s.damage != nil {
		return "damaged"
	}
	usage, pointTime := s.getUsage(), "none"
	if s.point != nil {
		pointTime = time.Unix(0, s.point.Metadata.Sharding.EndTime).UTC().Format(time.RFC3339)
	}
	return fmt.Sprintf("restore_point=%s files=%d bytes=%d", pointTime, usage.Files, usage.Bytes)
}

// isRestoredInto reports whether the cluster successorID has imported the newest backup, and still owns its objects.
// Otherwise this cluster has resumed, and its backups can be the only record of some objects.
func (s *source) isRestoredInto(successorID uint64) bool {
	return s != nil && slices.Contains(s.markerKeys, s.getNewest().getMarkerKey(successorID))
}

// Restore adds the parts in the newest backup of an earlier cluster, which must never run again. An empty clusterID
// selects the only other cluster that has a backup and no successor. A repeat finishes an interrupted restore.
func (s *Service) Restore(ctx context.Context, clusterID string) (client.RestoreResult, error) {
	if err := s.waitForNextEpoch(ctx); err != nil {
		return client.RestoreResult{}, err
	}
	sources, err := s.listSources(ctx)
	if err != nil {
		return client.RestoreResult{}, err
	}
	selected, err := selectSource(sources, clusterID)
	if importedIDs := s.catalog.State().ListImportedClusters(); model.HasCode(err, model.CodeNotFound) && len(importedIDs) > 0 {
		err = model.Errorf(model.CodeNotFound, "%v; this cluster has already restored %016x", err, importedIDs)
	}
	if err != nil {
		return client.RestoreResult{}, err
	}
	if err := s.importSource(ctx, selected); err != nil {
		return client.RestoreResult{}, err
	}
	if err := s.recordPredecessors(ctx, selected); err != nil {
		return client.RestoreResult{}, err
	}
	if err := s.finishRestore(ctx); err != nil {
		return client.RestoreResult{}, err
	}
	// This cluster now expires and deletes the objects, so the backups of its predecessors become invalid.
	if err := s.writeCurrent(ctx, pointRequest{isUrgent: true}); err != nil {
		return client.RestoreResult{}, err
	}
	if err := s.deleteSource(ctx, sources, selected.getNewest().clusterID); err != nil {
		return client.RestoreResult{}, err
	}
	summary := client.RestoreResult{ClusterID: formatClusterID(selected.getNewest().clusterID)}
	if selected.point != nil {
		summary.RestorePoint = time.Unix(0, selected.point.Metadata.Sharding.EndTime).UTC()
		for _, loss := range slices.Concat(selected.point.Metadata.Losses, selected.listAbandonedTimes()) {
			summary.EarlierGaps = append(summary.EarlierGaps, client.RecoveryGap{
				Tenant: loss.Tenant, Start: time.Unix(0, loss.Times.Start).UTC(), End: time.Unix(0, loss.Times.End).UTC(),
			})
		}
	}
	summary.TierUsage = selected.getUsage()
	return summary, nil
}

// listAbandonedTimes returns, for each tenant, the times of the parts that `declare-lost --abandon-data` has left
// without a copy.
func (s *source) listAbandonedTimes() (losses []catalog.Loss) {
	timesByTenant := map[string]model.TimeRange{}
	for index := range s.parts {
		if entry := &s.parts[index]; len(entry.Locations) == 0 {
			for _, segment := range entry.Segments {
				timesByTenant[segment.Tenant] = timesByTenant[segment.Tenant].Union(segment.Times)
			}
		}
	}
	for _, tenant := range slices.Sorted(maps.Keys(timesByTenant)) {
		losses = append(losses, catalog.Loss{Tenant: tenant, Times: timesByTenant[tenant]})
	}
	return losses
}

// finishRestore follows an import. The cluster takes writes once all its shards can recognize a resend.
func (s *Service) finishRestore(ctx context.Context) error {
	if err := s.waitForNextEpoch(ctx); err != nil { // Imported parts begin in the next epoch.
		return err
	}
	s.catalog.Propagate(ctx, s.catalog.State().GetIndex())
	if err := s.waitForShardLeaders(ctx); err != nil {
		return err
	}
	if err := s.finishImport(ctx); err != nil {
		return err
	}
	return AcceptWrites(ctx, s.catalog)
}

func (s *Service) waitForNextEpoch(ctx context.Context) error {
	waitContext, cancel := context.WithTimeout(ctx, s.epochTimeout)
	defer cancel()
	state := s.catalog.State()
	for previous := state.GetNewestEpoch(); state.GetNewestEpoch() == previous; {
		if err := s.catalog.WaitForIndex(waitContext, state.GetIndex()+1); err != nil {
			return model.Errorf(model.CodeUnavailable, "the cluster has sealed no epoch within timeout=%s; "+
				"check with `epochstore admin status` that all its nodes have joined, and restore again", s.epochTimeout)
		}
	}
	return nil
}

// waitForShardLeaders keeps a restore from succeeding while a leader that lacks the import would store resends again.
func (s *Service) waitForShardLeaders(ctx context.Context) error {
	err := admission.Retry(ctx, s.epochTimeout, func() (bool, error) { return true, s.shards.SyncLeaders(ctx) })
	if err != nil {
		return model.Errorf(model.CodeUnavailable, "the backup is imported, but a shard's leader has not confirmed that "+
			"within timeout=%s; resend no batch until `epochstore admin restore` has succeeded: %v", s.epochTimeout, err)
	}
	return nil
}

// listSources returns the other clusters with backups, by ID.
func (s *Service) listSources(ctx context.Context) (map[uint64]*source, error) {
	if err := s.checkBucket(ctx); err != nil {
		return nil, err
	}
	files, markerKeys, err := s.listCurrentFiles(ctx)
	if err != nil {
		return nil, err
	}
	sources := map[uint64]*source{}
	for _, backupFile := range files {
		if sources[backupFile.clusterID] == nil {
			sources[backupFile.clusterID] = &source{markerKeys: markerKeys}
		}
		sources[backupFile.clusterID].files = append(sources[backupFile.clusterID].files, backupFile)
	}
	delete(sources, s.catalog.State().GetCluster().ID)
	for _, cluster := range sources {
		if err := s.readSource(ctx, cluster); err != nil {
			return nil, err
		}
	}
	return sources, nil
}

// listCurrentFiles returns the union of two current listings of all backups, because a restore cannot be repeated with
// a newer one.
func (s *Service) listCurrentFiles(ctx context.Context) (files []file, markerKeys []string, err error) {
	// After an import, the listings must also show which backups that restore has deleted.
	state := s.catalog.State()
	markerPrefix := getListingMarkerPrefix(state.GetCluster().ID, fmt.Sprint(state.CountImports()))
	if err := s.objects.WaitForCurrentListings(ctx, markerPrefix); err != nil {
		return nil, nil, err
	}
	if files, markerKeys, err = s.listFiles(ctx, keyPrefix); err != nil {
		return nil, nil, err
	}
	if err := admission.Sleep(ctx, confirmationDelay); err != nil {
		return nil, nil, err
	}
	laterFiles, laterMarkerKeys, err := s.listFiles(ctx, keyPrefix)
	files = append(files, laterFiles...)
	slices.SortFunc(files, compareFiles)
	return slices.Compact(files), append(markerKeys, laterMarkerKeys...), err
}

// readSource succeeds for a damaged backup, so that it does not prevent the restore of another cluster.
func (s *Service) readSource(ctx context.Context, cluster *source) (err error) {
	newest := cluster.getNewest()
	cluster.fileContents, err = s.readFile(ctx, newest.getKey(), newest.sizeBytes, newest.checksum)
	return err
}

func (s *Service) readFile(
	ctx context.Context, key string, sizeBytes int64, expectedChecksum uint64,
) (contents fileContents, _ error) {
	data, err := s.objects.ReadRange(ctx, key, 0, sizeBytes)
	switch checksum := xxh3.Hash(data); {
	case errors.Is(err, objstore.ErrMissing):
		contents.damage = err
	case err != nil:
		return contents, err
	case checksum != expectedChecksum:
		contents.damage = model.Errorf(model.CodeCorrupt, "backup key=%s has checksum=%016x", key, checksum)
	default:
		contents = decodeFile(data)
	}
	return contents, nil
}

// selectSource refuses a backup that another cluster has restored, because that one can have deleted its objects.
func selectSource(sources map[uint64]*source, clusterID string) (*source, error) {
	candidates := map[string]*source{}
	for id, cluster := range sources {
		candidates[formatClusterID(id)] = cluster
	}
	var divergenceNotes []string
	for successorID, successor := range sources {
		for _, id := range successor.importedClusters {
			if sources[id] == nil {
				continue
			}
			if !sources[id].isRestoredInto(successorID) {
				divergenceNotes = append(divergenceNotes, fmt.Sprintf("; %016x has data of %016x, but maybe not "+
					"its newest backup, so choose the one that ran last", successorID, id))
				continue
			}
			if formatClusterID(id) == clusterID {
				return nil, model.Errorf(model.CodeConflict, "cluster_id=%s was restored into cluster_id=%s; "+
					"restore that one", clusterID, formatClusterID(successorID))
			}
			delete(candidates, formatClusterID(id))
		}
	}
	availableIDs := slices.Sorted(maps.Keys(candidates))
	if clusterID == "" && len(availableIDs) > 1 {
		slices.Sort(divergenceNotes)
		var descriptions []string
		for _, id := range availableIDs {
			descriptions = append(descriptions, fmt.Sprintf("%s (%s)", id, candidates[id].describe()))
		}
		return nil, model.Errorf(model.CodeInvalidArgument, "cluster_id is required; the bucket has backups of %s%s",
			strings.Join(descriptions, ", "), strings.Join(divergenceNotes, ""))
	}
	if clusterID == "" && len(availableIDs) == 1 {
		clusterID = availableIDs[0]
	}
	if candidates[clusterID] == nil {
		return nil, model.Errorf(model.CodeNotFound, "no backup matches cluster_id=%q; other clusters with backups: [%s]",
			clusterID, strings.Join(availableIDs, ", "))
	}
	return candidates[clusterID], candidates[clusterID].damage
}

// importSource returns nil once the catalog has the newest backup of cluster.
func (s *Service) importSource(ctx context.Context, cluster *source) error {
	state, newest := s.catalog.State(), cluster.getNewest()
	ownID, importedIDs := state.GetCluster().ID, state.ListImportedClusters()
	markerKey := newest.getMarkerKey(ownID)
	if slices.Contains(importedIDs, newest.clusterID) {
		// Without its marker, newest is later than the imported backup, and the only record of some objects.
		if isImported, err := s.objects.HasKeyPerURL(ctx, []string{markerKey}); err != nil || isImported {
			return err
		}
		return model.Errorf(model.CodeConflict, "this cluster already has the data of cluster id=%016x",
			newest.clusterID)
	}
	for _, id := range cluster.importedClusters {
		if id == ownID || slices.Contains(importedIDs, id) {
			return model.Errorf(model.CodeConflict,
				"this cluster and cluster id=%016x both have the data of cluster id=%016x", newest.clusterID, id)
		}
	}
	// The marker stops the backups of cluster, so a refusal should precede it.
	if err := cmp.Or(cluster.checkRetention(state), s.checkOverlap(ctx, cluster)); err != nil {
		return err
	}
	if err := s.checkSourceObjects(ctx, cluster); err != nil {
		return err
	}
	if err := s.markSource(ctx, cluster); err != nil {
		return err
	}
	command := cluster.newImportCommand()
	var err error
	if cluster.point == nil {
		if command.LostSince, err = s.findColdHorizon(ctx, cluster); err != nil {
			return err
		}
	}
	if command.Erasures, err = s.listLaterErasures(ctx, cluster); err != nil {
		return err
	}
	if cluster.point != nil {
		command.IssuedCopies = cluster.point.IssuedCopies
	}
	if err := s.checkOverlap(ctx, cluster); err != nil {
		return err
	}
	return s.catalog.ImportParts(ctx, command)
}

// checkOverlap is catalog.State.CheckImportOverlap with all acknowledged records of this cluster.
func (s *Service) checkOverlap(ctx context.Context, cluster *source) error {
	state := s.catalog.State()
	if !state.GetBackupState().AwaitsRestore {
		if err := s.shards.FlushAll(ctx); err != nil {
			return err
		}
	}
	return state.CheckImportOverlap(new(cluster.newImportCommand()))
}

// findColdHorizon returns the record time from which a backup without a restore point can lack rows, because they were
// not cold when it was written. Its newest row alone does not tell: eviction makes single parts cold early.
func (s *Service) findColdHorizon(ctx context.Context, cluster *source) (int64, error) {
	writtenAt, times := time.Now(), model.TimeRange{}
	err := s.objects.List(ctx, cluster.getNewest().getKey(), func(object objstore.Object) { writtenAt = object.ModifiedAt })
	for index := range cluster.parts {
		times = times.Union(cluster.parts[index].Times)
	}
	return max(min(writtenAt.Add(-s.WarmAge).UnixNano(), times.End), 1), err
}

// markSource writes the marker that stops the backups and deletions of cluster if that still runs. Until listings show
// the marker, it can write a later backup and delete objects of the earlier one, so cluster then gets the later one.
func (s *Service) markSource(ctx context.Context, cluster *source) error {
	ownID := s.catalog.State().GetCluster().ID
	for previousKey := ""; ; {
		marked := cluster.getNewest()
		markerKey := marked.getMarkerKey(ownID)
		err := s.objects.EnsureMarker(ctx, markerKey)
		if err == nil {
			err = s.objects.WaitForCurrentListings(ctx, getListingMarkerPrefix(ownID, fmt.Sprintf("%016x", xxh3.HashString(markerKey))))
		}
		if err == nil && previousKey != "" {
			err = s.objects.Delete(ctx, previousKey)
		}
		if err != nil {
			return err
		}
		files, _, err := s.listFiles(ctx, getClusterPrefix(marked.clusterID))
		files = slices.DeleteFunc(files, func(listed file) bool { return listed.catalogIndex <= marked.catalogIndex })
		if err != nil || len(files) == 0 {
			return err
		}
		cluster.files, previousKey = append(cluster.files, files...), markerKey
		if err := s.readSource(ctx, cluster); err != nil || cluster.damage != nil {
			return cmp.Or(err, cluster.damage)
		}
	}
}

// newImportCommand modifies s.parts.
func (s *source) newImportCommand() catalog.ImportCommand {
	newest := s.getNewest()
	command := catalog.ImportCommand{SourceCluster: newest.clusterID, Parts: s.parts}
	if s.point != nil {
		command.Metadata = &s.point.Metadata
		command.File = &catalog.BackupFile{Key: newest.getKey(), SizeBytes: newest.sizeBytes, Checksum: newest.checksum}
	}
	for index := range s.parts {
		entry := &s.parts[index]
		entry.Locations = slices.DeleteFunc(entry.Locations, func(location catalog.Location) bool {
			return !location.IsObject()
		})
		// Nothing proves that the earlier cluster has ended, so its objects are deleted only when they expire there too.
		// A flush must be merged, because it has several tenants.
		if entry.Kind != catalog.Flushed {
			entry.Level = catalog.FinalLevel
		}
		if entry.Kind == catalog.BatchIndex {
			entry.ShardCount = cmp.Or(entry.ShardCount, command.Metadata.Sharding.ShardCount)
		}
	}
	return command
}

// finishImport gives the shards the streams of the imported backup, if they can lack them. Any Write calls it, so that
// an interrupted restore leaves no batch identities without their sequences.
func (s *Service) finishImport(ctx context.Context) error {
	imported := s.catalog.State().GetBackupState().UnfinishedImport
	if imported == nil {
		return nil
	}
	contents, err := s.readFile(ctx, imported.Key, imported.SizeBytes, imported.Checksum)
	if err == nil && contents.damage == nil { // If the file has been deleted since, this cluster's backups must go on.
		restoreContext, cancel := context.WithTimeout(ctx, s.epochTimeout)
		defer cancel()
		err = s.shards.RestoreStreams(restoreContext, contents.point.StreamTables)
	}
	if err != nil {
		return model.Errorf(model.CodeUnavailable, "the backup is imported, but not all shards have its streams; "+
			"resend no batch until `epochstore admin restore` has succeeded: %v", err)
	}
	return s.catalog.UpdateRestorePoint(ctx, catalog.RestorePointCommand{FinishedImportKey: imported.Key})
}

// recordPredecessors marks the clusters that cluster has imported as imported here too. The backups of one that has
// resumed stay in the bucket, and their import would duplicate rows.
func (s *Service) recordPredecessors(ctx context.Context, cluster *source) error {
	for _, id := range cluster.importedClusters {
		if !slices.Contains(s.catalog.State().ListImportedClusters(), id) {
			if err := s.catalog.ImportParts(ctx, catalog.ImportCommand{SourceCluster: id}); err != nil {
				return err
			}
		}
	}
	return nil
}

// deleteSource deletes the backups of a cluster after those of the predecessors whose newest backup it has imported.
func (s *Service) deleteSource(ctx context.Context, sources map[uint64]*source, id uint64) error {
	cluster := sources[id]
	delete(sources, id)
	for _, predecessorID := range cluster.importedClusters {
		if !sources[predecessorID].isRestoredInto(id) {
			continue
		}
		if err := s.deleteSource(ctx, sources, predecessorID); err != nil {
			return err
		}
	}
	return s.deleteFiles(ctx, cluster.files)
}
