package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/derived"
	"github.com/epochstore/epochstore/internal/erasure"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/tier/disk"
)

const erasureKeysDirectoryName = "erasure-keys"

// createErasures must follow the creation of n.store and n.shards.
func (n *node) createErasures() (err error) {
	n.erasures, err = erasure.New(erasure.Options{
		Directory: n.directory.getPath(erasureKeysDirectoryName), Catalog: erasureCatalog{n.control, n.backups},
		Shards: n.shards, Store: n.store,
		PurgeNode: n.purgeDirectory, PurgeBucket: n.purgeBucket, Logger: n.options.Logger,
		EraseDerived: n.eraseDerivedData, MaskInternalRows: derived.MaskRows,
		ListCopyingRules: func(selector *catalog.Selector) []string {
			return derived.ListCopyingRules(n.control.State().ListRuleFiles(), selector, n.promQL.GetParser())
		},
	})
	return err
}

// writeDerived is ingest.Service.Write for the store's own records. It must follow createErasures.
func (n *node) writeDerived(ctx context.Context, request ingest.Request) (ingest.Result, error) {
	return derived.Writer{
		Ingest: n.ingest.Write, AcquireMaskers: n.erasures.AcquireMaskers, GetRules: n.control.State().GetMaskers,
	}.Write(ctx, request)
}

// eraseDerivedData is erasure.Options.EraseDerived.
func (n *node) eraseDerivedData(ctx context.Context, running catalog.Erasure, masker *redact.Masker) (err error) {
	if running.Phase == catalog.DeletingCopies { // The records of the groups are masked by now.
		err = n.ruler.ReloadMaskedGroups(running.Selector.Tenant, masker)
	}
	// Each evaluation copies the value from the file or from an unmasked row again, so a wait would not end.
	if running.HasRuleFileMatches || running.IsCanceled {
		err = nil
	}
	return cmp.Or(n.rollups.PurgeErasure(running), n.lookups.CheckErasure(ctx, &running), n.analyses.PurgeErasure(running),
		n.incidents.MaskIncidents(ctx, running.Selector.Tenant, masker), err)
}

// purgeDirectory is erasure.Options.PurgeNode.
func (n *node) purgeDirectory(ctx context.Context, cuts model.Cuts, catalogIndex uint64) error {
	if !n.isReconciled.Load() {
		return errors.New("it has not compared its files with the catalog since its start")
	}
	if err := errors.Join(n.mover.DeleteOrphanFiles(ctx), n.checkUnlistedFiles()); err != nil {
		return err
	}
	for shard, cut := range cuts {
		if group := n.host.GetGroup(control.GetShardGroup(model.ShardID(shard))); group != nil && group.Status().SnapshotIndex < cut {
			return fmt.Errorf("its replica of shard=%d has not truncated its log", shard)
		}
	}
	if group := n.host.GetGroup(control.CatalogGroup); group != nil && group.Status().SnapshotIndex < catalogIndex {
		return errors.New("its replica of the catalog has not truncated its log")
	}
	if n.auditLog != nil { // Its spool can have the value, which the Store masks only during the erasure.
		if err := n.auditLog.Flush(ctx); err != nil {
			return fmt.Errorf("it has not stored its audit records: %w", err)
		}
		n.auditLog.Sync()
	}
	n.clearCaches()
	return n.host.PurgeLog(ctx)
}

// checkUnlistedFiles fails for files that can have the only copy of some rows, so that no erasure may delete them.
func (n *node) checkUnlistedFiles() error {
	retiredPath := n.directory.getPath(retiredDirectoryName)
	if n.directory.hasRetiredState() {
		return fmt.Errorf("it deletes directory=%s once nothing is under-replicated", retiredPath)
	}
	if entries, _ := os.ReadDir(retiredPath); len(entries) > 0 { // The directory is usually absent.
		return fmt.Errorf("directory=%s has the log of a disk that was declared lost; delete it", retiredPath)
	}
	for _, id := range n.store.Disk.ListCopies() {
		if path := n.store.Disk.GetPath(id, disk.CopySuffix); n.control.State().IsCopyOfLostCommand(id) {
			if _, err := os.Stat(path); err == nil {
				return fmt.Errorf("file=%s is one of those whose commit a recovery has lost; delete it", path)
			}
		}
	}
	return nil
}

// purgeBucket is erasure.Options.PurgeBucket.
func (n *node) purgeBucket(ctx context.Context, catalogIndex uint64) error {
	if n.backups == nil {
		return nil
	}
	if err := errors.Join(n.backups.RecordErasures(ctx), n.lookups.DeleteUnreferencedObjects(ctx)); err != nil {
		return err
	}
	keys, err := n.backups.DeleteUnlistedObjects(ctx, true)
	if len(keys) > 0 {
		return fmt.Errorf("the abandoned backups with keys=%v, which keep objects that were not scanned; delete them", keys)
	}
	if err != nil {
		return err
	}
	return n.backups.DeleteOlderBackups(ctx, catalogIndex)
}
