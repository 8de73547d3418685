package backup

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier"
)

// abandonedKeyPrefix precedes the key of a backup that a rollback of the data directories has abandoned.
const abandonedKeyPrefix = "abandoned-"

// retainAbandonedBackup copies the newest of abandonedFiles, which can be the only list of some objects. It fails while
// that backup is the better one to restore: it has other objects than ownParts, and lacks none that still exist.
func (s *Service) retainAbandonedBackup(
	ctx context.Context, abandonedFiles, retainedFiles []file, ownParts []*catalog.Part,
) error {
	if len(abandonedFiles) == 0 {
		return nil
	}
	abandoned := &source{files: abandonedFiles}
	if err := s.readSource(ctx, abandoned); err != nil || abandoned.damage != nil {
		return err
	}
	isOnlyOwn := map[model.CopyID]bool{}
	for _, entry := range ownParts {
		isOnlyOwn[entry.Locations[0].Copy] = true
	}
	isUnlisted := func(entry catalog.Part) bool { return !isOnlyOwn[entry.Locations[0].Copy] }
	if !slices.ContainsFunc(abandoned.parts, isUnlisted) {
		return nil
	}
	key := abandoned.getNewest().getKey()
	if !slices.Contains(retainedFiles, abandoned.getNewest()) {
		if err := s.objects.Put(ctx, abandonedKeyPrefix+key, abandoned.data); err != nil {
			return err
		}
	}
	for _, entry := range abandoned.parts {
		delete(isOnlyOwn, entry.Locations[0].Copy)
	}
	for id := range isOnlyOwn {
		if exists, err := s.objects.HasKeyPerURL(ctx, []string{tier.GetObjectKey(id)}); err != nil || exists {
			return err
		}
	}
	return model.Errorf(model.CodeConflict, "the data directories are older than the backup with key=%s, which has "+
		"more cold data; to recover that, stop this cluster and run `epochstore admin restore` in a new one; this "+
		"cluster's first new object abandons the backup, and its merges then delete objects that the backup's copy "+
		"with key=%s lists", key, abandonedKeyPrefix+key)
}
