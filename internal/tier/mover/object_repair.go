package mover

import (
	"context"
	"errors"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/tier/bucket"
	"github.com/epochstore/epochstore/internal/tier/disk"
)

func isObjectDamage(err error) bool {
	return model.HasCode(err, model.CodeCorrupt) || errors.Is(err, objstore.ErrMissing)
}

// verifyOrRestoreObject returns nil once it has read all of the object of entry with the right checksum. With
// keepsFile, it is enough that the object has its size.
func (m *Mover) verifyOrRestoreObject(ctx context.Context, entry *catalog.Part, keepsFile bool) error {
	// An object at another location than the cluster's is no substitute for a file.
	if err := m.bucket.ConfirmLocation(ctx, true); err != nil {
		return err
	}
	key := bucket.GetObjectKey(bucket.GetObjectID(entry))
	if keepsFile {
		if exists, err := m.bucket.Client.HasObject(ctx, key, entry.SizeBytes); exists || err != nil {
			return err
		}
	}
	err := m.bucket.Client.Verify(ctx, key, entry.SizeBytes, entry.Checksum)
	if isObjectDamage(err) {
		return m.restoreObject(ctx, entry, err)
	}
	return err
}

// restoreFromVersion reports whether an earlier version in the bucket has replaced a damaged object. It restores none
// once the operator has accepted missing objects, because resends can have replaced their rows.
func (m *Mover) restoreFromVersion(ctx context.Context, object disk.Identity) (isRestored bool) {
	ctx, request := admission.Start(ctx, admission.ColdMove, "")
	defer request.Finish()
	key := bucket.GetObjectKey(object.Copy)
	err := admission.UseMemory(ctx, object.SizeBytes, func(ctx context.Context) error {
		data, err := m.bucket.Client.ReadIntactVersion(ctx, key, object.SizeBytes, object.Checksum)
		if data == nil {
			return err
		}
		if isAccepted, err := m.bucket.IsLossAccepted(ctx); isAccepted || err != nil {
			return err
		}
		err = m.bucket.WriteObject(ctx, key, data)
		isRestored = err == nil
		return err
	})
	if isRestored {
		m.metrics.restoredObjects.Inc()
		m.Logger.Warn("restored a damaged object from an earlier version", "key", key)
	} else if err != nil && ctx.Err() == nil {
		m.Logger.Info("cannot restore an object from the bucket's versions", "key", key, "error", err)
	}
	return isRestored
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
