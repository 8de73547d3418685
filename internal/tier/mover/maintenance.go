package mover

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier/disk"
)

// localCopy is a copy that the catalog places on this node.
type localCopy struct {
	entry    *catalog.Part
	location catalog.Location
}

func (m *Mover) listLocalCopies() (copies []localCopy) {
	for _, entry := range m.Catalog.State().ListPartsOnNode(m.NodeID) {
		for _, location := range entry.Locations {
			if m.IsLocal(location) {
				copies = append(copies, localCopy{entry, location})
			}
		}
	}
	return copies
}

// Reconcile makes the catalog agree with this node's disk, which may be an old image: it removes the locations whose
// files are missing or corrupt, so that the planner replaces them, and deletes the files that the catalog does not
// know. It leaves the checksums that exceed StartVerificationTimeout to Run. Call it before the node reports that it is
// ready.
func (m *Mover) Reconcile(ctx context.Context) error {
	if err := m.Catalog.Sync(ctx); err != nil {
		return err
	}
	if err := m.DeleteOrphanFiles(ctx); err != nil {
		return err
	}
	expectedCopies := m.listLocalCopies()
	m.unverifiedCopies = nil
	m.addUnverifiedBytes(-m.unverifiedBytes.Load())
	var verificationTime time.Duration
	for _, index := range rand.Perm(len(expectedCopies)) {
		expected := expectedCopies[index]
		// A missing or truncated file is found without a read.
		if verificationTime >= m.options.StartVerificationTimeout &&
			m.disk.GetSize(expected.location.Copy) == expected.entry.SizeBytes {
			m.unverifiedCopies = append(m.unverifiedCopies, expected)
			m.addUnverifiedBytes(expected.entry.SizeBytes)
			continue
		}
		start := time.Now()
		damage := m.disk.VerifyCopy(disk.IdentifyCopy(expected.entry, expected.location))
		verificationTime += time.Since(start)
		if damage != nil {
			if err := m.removeDamagedCopy(ctx, expected, damage); err != nil {
				return err
			}
		}
	}
	return nil
}

// removeDamagedCopy takes a copy out of the catalog, so that under_replicated counts its part and the planner repairs
// that. It keeps the copy unless another file is intact, because nothing else could replace the ranges that are.
func (m *Mover) removeDamagedCopy(ctx context.Context, damagedCopy localCopy, damage error) error {
	state := m.Catalog.State()
	entry := state.GetPart(damagedCopy.entry.ID)
	if entry == nil || !slices.Contains(entry.Locations, damagedCopy.location) {
		return nil // The copy has been deleted since it was listed.
	}
	if !model.HasCode(damage, model.CodeCorrupt) && !errors.Is(damage, fs.ErrNotExist) &&
		!errors.Is(damage, syscall.EIO) {
		return nil // The file can be intact, as after EMFILE. restoreDamagedCopies verifies it again.
	}
	m.Logger.Warn("a copy is missing or corrupt",
		"part", entry.ID, "copy", damagedCopy.location.Copy, "damage", damage)
	m.metrics.damagedCopies.Inc()
	m.hasFoundDamage = true
	isIncomplete := m.disk.GetSize(damagedCopy.location.Copy) != entry.SizeBytes // It cannot be combined with another.
	hasOtherFile := slices.ContainsFunc(entry.Locations, func(other catalog.Location) bool {
		node := state.GetNode(other.Node)
		return node != nil && !node.Lost && !m.IsLocal(other) &&
			(isIncomplete || node.Up && m.store.VerifyCopy(ctx, entry, other) == nil)
	})
	// A missing file has no intact bytes, and a refill replaces it at a limited rate.
	if isRefilled := entry.HasObject() && errors.Is(damage, fs.ErrNotExist); !hasOtherFile && !isRefilled {
		return nil
	}
	// CodeConflict means that entry has changed since it was read.
	err := m.Catalog.Relocate(ctx, entry.ID, nil, []model.CopyID{damagedCopy.location.Copy})
	if err != nil && !model.HasCode(err, model.CodeConflict) {
		return fmt.Errorf("remove damaged copy=%d of part=%d: %w", damagedCopy.location.Copy, entry.ID, err)
	}
	return nil
}

// restoreDamagedCopies overwrites each damaged local copy with the verified contents of other copies.
func (m *Mover) restoreDamagedCopies(ctx context.Context) error {
	copyIDs := map[model.CopyID]bool{}
	for _, id := range m.disk.ListCopiesToVerify() {
		copyIDs[id] = true
	}
	if len(copyIDs) == 0 {
		return nil
	}
	// A copy in copyIDs that the current catalog does not place here was read by a node with an outdated catalog.
	if err := m.Catalog.Sync(ctx); err != nil {
		return err
	}
	var failures error
	for _, storedCopy := range m.listLocalCopies() {
		if copyIDs[storedCopy.location.Copy] {
			if err := m.restoreCopy(ctx, storedCopy); err != nil {
				delete(copyIDs, storedCopy.location.Copy)
				failures = errors.Join(failures, fmt.Errorf("part=%d: %w", storedCopy.entry.ID, err))
			}
		}
	}
	for id := range copyIDs {
		m.disk.ClearDamage(id)
	}
	return failures
}

func (m *Mover) restoreCopy(ctx context.Context, storedCopy localCopy) error {
	identity := disk.IdentifyCopy(storedCopy.entry, storedCopy.location)
	damage := m.disk.VerifyCopy(identity)
	if damage == nil || errors.Is(damage, disk.ErrStalled) {
		return damage
	}
	m.metrics.damagedCopies.Inc()
	data, err := m.store.ReadFile(ctx, storedCopy.entry)
	if err != nil {
		if data = m.store.CombineDamagedCopies(ctx, storedCopy.entry); data == nil {
			return errors.Join(damage, err)
		}
	}
	if err := m.store.WriteCopy(ctx, storedCopy.location, data, identity.Checksum); err != nil {
		// This disk cannot hold the copy. Once identity.Copy is out of the catalog, the planner replaces it.
		return m.Catalog.Relocate(ctx, storedCopy.entry.ID, nil, []model.CopyID{identity.Copy})
	}
	m.metrics.restoredCopies.Inc()
	m.Logger.Warn("restored a damaged copy", "part", storedCopy.entry.ID, "damage", damage)
	return nil
}
