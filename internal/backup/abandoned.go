package backup

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/tier/bucket"
)

const (
	// abandonedKeyPrefix precedes the key of a backup that a rollback of the data directories has abandoned.
	abandonedKeyPrefix = "abandoned-"
	// listingTimeoutFactor multiplies the retry timeout, because listings can lag behind reads.
	listingTimeoutFactor = 4
	// confirmationDelay precedes the repeat of a request whose stale answer would lose data.
	confirmationDelay = 200 * time.Millisecond
)

// objectOwners has, for each object of a backup, the entry with which it expires: its own or its manifest file's.
type objectOwners map[model.CopyID]*catalog.Part

func (s *Service) getExpiry() catalog.Expiry {
	return s.catalog.State().GetExpiry(time.Now().UnixNano())
}

// hasAnyObject reports whether the bucket has the object of one of ids. It takes two 404s of each for their absence.
func (s *Service) hasAnyObject(ctx context.Context, ids map[model.CopyID]bool) (bool, error) {
	for _, delay := range []time.Duration{0, confirmationDelay} {
		if err := admission.Sleep(ctx, delay); err != nil {
			return false, err
		}
		for id := range ids {
			if exists, err := s.objects.HasObject(ctx, bucket.GetObjectKey(id), 0); err != nil || exists {
				return exists, err
			}
		}
	}
	return false, nil
}

// readListedBackup is readFile for a backup that a listing has shown. If that is missing, either answer can be the
// stale one, so it fails instead of taking the backup for one that needs no object.
func (s *Service) readListedBackup(ctx context.Context, prefix string, backupFile file) (fileContents, error) {
	key := prefix + backupFile.getKey()
	contents, err := s.readFile(ctx, key, backupFile.sizeBytes, backupFile.checksum)
	if errors.Is(contents.damage, objstore.ErrMissing) {
		err = model.Errorf(model.CodeUnavailable, "the object store lists key=%s, but does not return it", key)
	}
	return contents, err
}

// readManifest returns the parts in a manifest file, or nil if that is corrupt, or still missing at the retry timeout.
func (s *Service) readManifest(ctx context.Context, entry *catalog.Part) ([]catalog.Part, error) {
	contents, err := s.readFile(ctx, bucket.GetObjectKey(bucket.GetObjectID(entry)), entry.SizeBytes, entry.Checksum)
	return contents.parts, err
}

// hasForeignObject reports whether a backup lists an existing object that this catalog has never had. A catalog
// forgets an object only when it has deleted it, or has moved its entry into a manifest file.
func (s *Service) hasForeignObject(ctx context.Context, backupFile file) (bool, error) {
	contents, err := s.readListedBackup(ctx, "", backupFile)
	parts, state, expiry := contents.parts, s.catalog.State(), s.getExpiry()
	isUnknown, isListed := map[model.CopyID]bool{}, map[model.CopyID]bool{}
	for index := range parts {
		entry := &parts[index]
		if id := bucket.GetObjectID(entry); entry.Kind == catalog.Manifest && state.GetPart(entry.ID) != nil {
			isListed[id] = true
		} else if (!state.IsCopyIssued(id) || !state.IsCopyKnown(id)) && !expiry.Includes(entry) {
			isUnknown[id] = true
		}
	}
	if len(isUnknown) == 0 {
		return false, err
	}
	for _, manifest := range state.ListParts(func(entry *catalog.Part) bool {
		return entry.Kind == catalog.Manifest && !isListed[bucket.GetObjectID(entry)]
	}) {
		archivedParts, err := s.readManifest(ctx, manifest)
		if err != nil {
			return false, err
		}
		if archivedParts == nil {
			archivedParts = selectListableParts(state, manifest, parts)
		}
		for index := range archivedParts {
			delete(isUnknown, bucket.GetObjectID(&archivedParts[index]))
		}
	}
	if exists, err := s.hasAnyObject(ctx, isUnknown); err != nil || !exists {
		return false, err
	}
	// The listing can have omitted a later backup, and the deletions after that can still be invisible.
	if err := admission.Sleep(ctx, s.objects.GetRetryTimeout()); err != nil {
		return false, err
	}
	return s.hasAnyObject(ctx, isUnknown)
}

// selectListableParts returns those of parts that an unreadable manifest file of this catalog can list. It is reserved
// after their objects.
func selectListableParts(state *catalog.State, manifest *catalog.Part, parts []catalog.Part) []catalog.Part {
	return slices.DeleteFunc(slices.Clone(parts), func(entry catalog.Part) bool {
		id := bucket.GetObjectID(&entry)
		return id >= bucket.GetObjectID(manifest) || !state.IsCopyIssued(id) ||
			!slices.ContainsFunc(manifest.Segments, func(segment model.Segment) bool {
				rows := catalog.Selector{Tenant: segment.Tenant, Signals: []model.Signal{segment.Signal}, Times: segment.Times}
				return rows.Matches(&entry)
			})
	})
}

// separateForeignFile moves the newest of ownFiles that hasForeignObject to the end of abandonedFiles, if it follows
// those. It need not be the last, because a listing can have omitted it while this cluster wrote another. The ownFiles
// that remain after the last of abandonedFiles are all of this catalog's history.
func (s *Service) separateForeignFile(
	ctx context.Context, ownFiles, abandonedFiles []file, current file,
) (_, _ []file, err error) {
	isOwnKey := map[string]bool{s.lastWritten.getKey(): true}
	for index, lastIndex := len(ownFiles)-1, len(ownFiles)-1; index >= 0; index-- {
		listedFile, key := ownFiles[index], ownFiles[index].getKey()
		if len(abandonedFiles) > 0 && listedFile.catalogIndex <= abandonedFiles[len(abandonedFiles)-1].catalogIndex {
			break
		}
		exists, isForeign := true, false
		if !s.isOwnKey[key] && listedFile.checksum != current.checksum {
			if index < lastIndex || listedFile.catalogIndex <= s.lastWritten.catalogIndex {
				// Listings keep a deleted file for a while, and its read would take the retry timeout.
				exists, err = s.objects.HasObject(ctx, key, 0)
			}
			if exists {
				isForeign, err = s.hasForeignObject(ctx, listedFile)
			}
		}
		if err != nil {
			return nil, nil, err
		}
		if isOwnKey[key] = exists && !isForeign; !isOwnKey[key] {
			ownFiles = slices.Delete(ownFiles, index, index+1)
		}
		if isForeign {
			abandonedFiles = append(abandonedFiles, listedFile)
		}
	}
	s.isOwnKey = isOwnKey
	return ownFiles, abandonedFiles, nil
}

// deleteFilesAfter lets a restore take an abandoned backup that has all existing objects of ownFiles.
func (s *Service) deleteFilesAfter(ctx context.Context, abandoned file, ownFiles []file) error {
	return s.deleteFiles(ctx, slices.DeleteFunc(ownFiles, func(ownFile file) bool {
		return ownFile.catalogIndex <= abandoned.catalogIndex
	}))
}

// retainAbandonedBackup copies the newest of abandonedFiles, which can be the only list of some objects, and returns
// retainedFiles with that copy. It fails while that backup is the better one to restore: it has other unexpired objects
// than own, and lacks none that still exist.
func (s *Service) retainAbandonedBackup(
	ctx context.Context, abandonedFiles, retainedFiles []file, own *draft,
) ([]file, error) {
	if len(abandonedFiles) == 0 {
		return retainedFiles, nil
	}
	abandoned := &source{files: abandonedFiles}
	var err error
	abandoned.fileContents, err = s.readListedBackup(ctx, "", abandoned.getNewest())
	if err != nil || abandoned.damage != nil {
		return retainedFiles, err
	}
	isOnlyOwn, expiry := map[model.CopyID]bool{}, s.getExpiry()
	for _, entry := range own.parts {
		isOnlyOwn[bucket.GetObjectID(entry)] = true
	}
	isUnlisted := func(entry catalog.Part) bool {
		return !isOnlyOwn[bucket.GetObjectID(&entry)] && !expiry.Includes(&entry)
	}
	if !slices.ContainsFunc(abandoned.parts, isUnlisted) {
		return retainedFiles, nil
	}
	if !slices.Contains(retainedFiles, abandoned.getNewest()) {
		if err := s.recordRollback(ctx, abandoned, own.point); err != nil {
			return nil, err
		}
		if err := s.copyAbandonedBackup(ctx, abandoned); err != nil {
			return nil, err
		}
		retainedFiles = append(retainedFiles, abandoned.getNewest())
		if err := s.recordRetainedFiles(ctx, retainedFiles); err != nil {
			return nil, err
		}
	}
	if own.data == nil && s.isAbandonedByRecovery(abandoned) { // The pending restore point can have the first new object.
		return retainedFiles, nil
	}
	for index := range abandoned.parts {
		delete(isOnlyOwn, bucket.GetObjectID(&abandoned.parts[index]))
	}
	if exists, err := s.hasAnyObject(ctx, isOnlyOwn); err != nil || exists {
		return retainedFiles, err
	}
	key := abandoned.getNewest().getKey()
	return nil, model.Errorf(model.CodeConflict, "the data directories are older than the backup with key=%s, which "+
		"has more cold data; to recover that, stop this cluster and run `epochstore admin restore` in a new one; "+
		"after this cluster's first new object, only its copy with key=%s remains", key, abandonedKeyPrefix+key)
}

// isAbandonedByRecovery reports whether abandoned lists an object of the commands that a recovery has given up.
func (s *Service) isAbandonedByRecovery(abandoned *source) bool {
	state := s.catalog.State()
	return slices.ContainsFunc(abandoned.parts, func(entry catalog.Part) bool {
		return state.IsCopyOfLostCommand(bucket.GetObjectID(&entry))
	})
}

// recordRollback states the time since ownPoint as a loss, unless a recovery, which states its own, has abandoned the
// backup. ownPoint can be nil.
func (s *Service) recordRollback(ctx context.Context, abandoned *source, ownPoint *catalog.RestorePoint) error {
	state := s.catalog.State()
	if s.isAbandonedByRecovery(abandoned) {
		return nil
	}
	rollback := catalog.Rollback{Key: abandonedKeyPrefix + abandoned.getNewest().getKey(), LostSince: math.MaxInt64}
	for index := range abandoned.parts {
		entry := &abandoned.parts[index]
		if entry.HasObject() && !state.HasCopy(bucket.GetObjectID(entry)) && !entry.Times.IsEmpty() {
			rollback.LostSince = min(rollback.LostSince, entry.Times.Start)
		}
	}
	if rollback.LostSince == math.MaxInt64 {
		return nil
	}
	// A later point has begun after the rollback.
	if ownPoint != nil && abandoned.point != nil && ownPoint.Time <= abandoned.point.Metadata.Sharding.EndTime {
		rollback.LostSince = ownPoint.Time
	}
	return s.catalog.UpdateRestorePoint(ctx, catalog.RestorePointCommand{Rollback: &rollback})
}

// copyAbandonedBackup returns once listings have the copy, because they tell every node which objects to retain.
func (s *Service) copyAbandonedBackup(ctx context.Context, abandoned *source) error {
	key := abandonedKeyPrefix + abandoned.getNewest().getKey()
	if err := s.objects.Put(ctx, key, abandoned.data); err != nil {
		return err
	}
	return admission.Retry(ctx, listingTimeoutFactor*s.objects.GetRetryTimeout(), func() (bool, error) {
		files, _, err := s.listFiles(ctx, key)
		if err == nil && len(files) == 0 {
			return true, model.Errorf(model.CodeUnavailable, "the object store's listings lack key=%s", key)
		}
		return false, err
	})
}

// loadRetainedObjects sets s.retainedObjects. It reads each of retainedFiles once. One listing can be stale, so the
// files of the previous call count too.
func (s *Service) loadRetainedObjects(ctx context.Context, retainedFiles []file) (err error) {
	previous, ownersByFile := s.getRetainedObjects(), map[file]objectOwners{}
	for _, retainedFile := range retainedFiles {
		if ownersByFile[retainedFile] = previous[retainedFile]; ownersByFile[retainedFile] == nil {
			if ownersByFile[retainedFile], err = s.readObjectOwners(ctx, retainedFile); err != nil {
				return err
			}
		}
	}
	for _, retainedFile := range s.lastRetainedFiles {
		ownersByFile[retainedFile] = previous[retainedFile]
	}
	s.lastRetainedFiles = retainedFiles
	s.retainedObjects.Store(&ownersByFile)
	return nil
}

// readObjectOwners omits the objects that this catalog deletes only at their expiry, or never.
func (s *Service) readObjectOwners(ctx context.Context, retainedFile file) (objectOwners, error) {
	contents, err := s.readListedBackup(ctx, abandonedKeyPrefix, retainedFile)
	state, owners := s.catalog.State(), objectOwners{}
	addObject := func(entry, owner *catalog.Part) {
		if id := bucket.GetObjectID(entry); state.IsCopyKnown(id) {
			owners[id] = owner
		}
	}
	for _, owner := range contents.parts {
		addObject(&owner, &owner)
		if ownEntry := state.GetPart(owner.ID); owner.Kind != catalog.Manifest ||
			(ownEntry != nil && ownEntry.Checksum == owner.Checksum) {
			continue
		}
		archivedParts, err := s.readManifest(ctx, &owner)
		if err != nil {
			return nil, err
		}
		for index := range archivedParts {
			addObject(&archivedParts[index], &owner)
		}
	}
	return owners, err
}

func (s *Service) getRetainedObjects() map[file]objectOwners {
	if ownersByFile := s.retainedObjects.Load(); ownersByFile != nil {
		return *ownersByFile
	}
	return nil
}

// IsObjectRetained reports whether, as of the last two successful Writes, the copy of an abandoned backup needs an
// object. It does so until the object's rows are past retention. It is true for all while checkProtectingKeys fails.
func (s *Service) IsObjectRetained(id model.CopyID) bool {
	if s.checkProtectingKeys() != nil {
		return true
	}
	for _, owners := range s.getRetainedObjects() {
		if owner := owners[id]; owner != nil && !s.getExpiry().Includes(owner) {
			return true
		}
	}
	return false
}
