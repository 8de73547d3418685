package mover

import (
	"context"
	"errors"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/tier/bucket"
)

func isObjectDamage(err error) bool {
	return model.HasCode(err, model.CodeCorrupt) || errors.Is(err, objstore.ErrMissing)
}

// verifyOrRestoreObject returns nil once it has read all of the object of entry with the right checksum.
func (m *Mover) verifyOrRestoreObject(ctx context.Context, entry *catalog.Part) error {
	// An object at another location than the cluster's is no substitute for a file.
	if err := m.bucket.ConfirmLocation(ctx, true); err != nil {
		return err
	}
	err := m.bucket.Client.Verify(ctx, bucket.GetObjectKey(bucket.GetObjectID(entry)), entry.SizeBytes, entry.Checksum)
	if isObjectDamage(err) {
		return m.restoreObject(ctx, entry, err)
	}
	return err
}

// restoreObject writes a file of entry over its damaged object. The key stays, which also repairs the backups that
// list it.
func (m *Mover) restoreObject(ctx context.Context, entry *catalog.Part, damage error) error {
	data, err := m.store.ReadFile(ctx, entry)
	if err == nil {
		err = m.bucket.WriteObject(ctx, bucket.GetObjectKey(bucket.GetObjectID(entry)), data)
	}
	if err != nil {
		return errors.Join(err, damage)
	}
	m.metrics.restoredObjects.Inc()
	m.Logger.Warn("restored a damaged object", "part", entry.ID, "damage", damage)
	return nil
}
