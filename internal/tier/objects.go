package tier

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
)

// objectTargets requests the reservation of one object.
var objectTargets = []catalog.Location{{Tier: model.Cold}}

func (s *Store) writeObject(ctx context.Context, key string, data []byte) error {
	err := s.confirmBucket(ctx, true)
	if err == nil {
		err = s.objects.Put(ctx, key, data)
	}
	if err == nil {
		s.uploadRetryTime.Store(nil)
	} else if ctx.Err() == nil {
		s.uploadRetryTime.Store(new(time.Now().Add(uploadRetryDelay)))
	}
	return err
}

// getObjectID returns zero for a part without an object.
func getObjectID(entry *catalog.Part) model.CopyID {
	object, _ := entry.GetObject()
	return object.Copy
}

func isObjectDamage(err error) bool {
	return model.HasCode(err, model.CodeCorrupt) || errors.Is(err, objstore.ErrMissing)
}

// verifyOrRestoreObject returns nil once it has read all of the object of entry with the right checksum.
func (s *Store) verifyOrRestoreObject(ctx context.Context, entry *catalog.Part) error {
	// An object at another location than the cluster's is no substitute for a file.
	if err := s.confirmBucket(ctx, true); err != nil {
		return err
	}
	err := s.objects.Verify(ctx, GetObjectKey(getObjectID(entry)), entry.SizeBytes, entry.Checksum)
	if isObjectDamage(err) {
		return s.restoreObject(ctx, entry, err)
	}
	return err
}

// restoreObject writes a file of entry over its damaged object. The key stays, which also repairs the backups that
// list it.
func (s *Store) restoreObject(ctx context.Context, entry *catalog.Part, damage error) error {
	data, err := s.readFileDirectly(ctx, entry)
	if err == nil {
		err = s.writeObject(ctx, GetObjectKey(getObjectID(entry)), data)
	}
	if err != nil {
		return errors.Join(err, damage)
	}
	s.metrics.restoredObjects.Inc()
	s.logger.Warn("restored a damaged object", "part", entry.ID, "damage", damage)
	return nil
}

// DeleteObject deletes a cold copy that the catalog has marked obsolete. Deleting an absent object succeeds.
func (s *Store) DeleteObject(ctx context.Context, id model.CopyID) error {
	if err := s.confirmBucket(ctx, true); err != nil {
		return err
	}
	return s.objects.Delete(ctx, GetObjectKey(id))
}

// GetObjectKey returns the key of a cold copy. The hash spreads consecutive IDs over 256 prefixes, because S3 limits
// the request rate per prefix.
func GetObjectKey(id model.CopyID) string {
	name := fmt.Sprintf("%016x", uint64(id))
	return fmt.Sprintf("parts/%02x/%s%s", byte(xxh3.HashString(name)), name, copySuffix)
}
