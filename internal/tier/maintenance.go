package tier

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// pressureDelayPolls is the number of poll intervals that eviction gets to relieve a disk before pins are refused.
const pressureDelayPolls = 16

// startVerificationTimeout bounds the delay of readiness by checksums. The scrubber verifies the remaining files.
const startVerificationTimeout = 2 * time.Second

// localCopy is a copy that the catalog places on this node.
type localCopy struct {
	entry    *catalog.Part
	location catalog.Location
}

func (m *Mover) listLocalCopies() (copies []localCopy) {
	for _, entry := range m.store.catalog.State().ListPartsOnNode(m.store.nodeID) {
		location, _ := findLocation(entry.Locations, m.store.nodeID)
		copies = append(copies, localCopy{entry, location})
	}
	return copies
}

// Reconcile makes the catalog agree with this node's disk, which may be an old image: it removes the locations whose
// files are missing or corrupt, so that the planner replaces them, and deletes the files that the catalog does not know.
// Call it before the node reports that it is ready.
func (m *Mover) Reconcile(ctx context.Context) error {
	if err := m.store.catalog.Sync(ctx); err != nil {
		return err
	}
	if err := m.deleteOrphanFiles(ctx); err != nil {
		return err
	}
	// A copy is written before it is committed, so this order cannot mistake a new copy for a missing one.
	expectedCopies := m.listLocalCopies()
	presentIDs := m.store.disk.listCopies()
	slices.Sort(presentIDs)
	var verificationTime time.Duration
	for _, index := range rand.Perm(len(expectedCopies)) {
		expected := expectedCopies[index]
		_, isIntact := slices.BinarySearch(presentIDs, expected.location.Copy)
		if isIntact && verificationTime < startVerificationTimeout {
			start := time.Now()
			isIntact = !model.HasCode(m.store.verifyLocalCopy(identifyCopy(expected.entry, expected.location)), model.CodeCorrupt)
			verificationTime += time.Since(start)
		}
		if isIntact {
			continue
		}
		m.store.logger.Warn("a copy is missing or corrupt", "part", expected.entry.ID, "copy", expected.location.Copy)
		m.store.metrics.damagedCopies.Inc()
		// A conflict means that the part has changed meanwhile, or that this was its last copy.
		err := m.store.catalog.Relocate(ctx, expected.entry.ID, nil, []model.CopyID{expected.location.Copy})
		if err != nil && !model.HasCode(err, model.CodeConflict) {
			return fmt.Errorf("remove damaged copy=%d of part=%d: %w", expected.location.Copy, expected.entry.ID, err)
		}
	}
	return nil
}

// scrubCopies verifies each local copy, at a limited rate and in random order, so that restarts do not starve any.
func (m *Mover) scrubCopies(ctx context.Context) error {
	copies := m.listLocalCopies()
	for _, index := range rand.Perm(len(copies)) {
		entry := copies[index].entry
		if m.store.catalog.State().IsCopyKnown(copies[index].location.Copy) {
			_ = m.store.verifyLocalCopy(identifyCopy(entry, copies[index].location)) // A failure queues the repair.
			m.store.metrics.scrubbedBytes.Add(float64(entry.SizeBytes))
		}
		if err := sleep(ctx, time.Duration(float64(entry.SizeBytes)/float64(m.options.ScrubBytesPerSecond)*float64(time.Second))); err != nil {
			return err
		}
	}
	return nil
}

// restoreSuspectCopies overwrites each damaged local copy with the verified contents of another copy.
func (m *Mover) restoreSuspectCopies(ctx context.Context) error {
	suspects := map[model.CopyID]bool{}
	for id := range m.store.suspectCopies.Range {
		suspects[id.(model.CopyID)] = true
	}
	if len(suspects) == 0 {
		return nil
	}
	// A suspect that the current catalog does not place here was read by a node with an outdated catalog.
	if err := m.store.catalog.Sync(ctx); err != nil {
		return err
	}
	var failures error
	for _, suspect := range m.listLocalCopies() {
		if suspects[suspect.location.Copy] {
			if err := m.restoreCopy(ctx, suspect); err != nil {
				delete(suspects, suspect.location.Copy)
				failures = errors.Join(failures, fmt.Errorf("part=%d: %w", suspect.entry.ID, err))
			}
		}
	}
	for id := range suspects {
		m.store.damagedCopies.Delete(id)
		m.store.suspectCopies.Delete(id)
	}
	return failures
}

func (m *Mover) restoreCopy(ctx context.Context, suspect localCopy) error {
	identity := identifyCopy(suspect.entry, suspect.location)
	damage := m.store.verifyLocalCopy(identity)
	if damage == nil {
		return nil
	}
	m.store.metrics.damagedCopies.Inc()
	data, err := m.store.ReadFile(ctx, suspect.entry)
	if err != nil {
		return errors.Join(damage, err)
	}
	if err := m.store.disk.writeChunk(identity, 0, data); err != nil {
		// This disk cannot hold the copy. Once the damaged one is out of the catalog, the planner replaces it.
		return m.store.catalog.Relocate(ctx, suspect.entry.ID, nil, []model.CopyID{identity.Copy})
	}
	m.store.metrics.restoredCopies.Inc()
	m.store.logger.Warn("restored a damaged copy", "part", suspect.entry.ID, "damage", damage)
	return nil
}

// updatePressure reports pin pressure while superseded parts keep the disk nearly full despite eviction.
func (m *Mover) updatePressure(context.Context) error {
	usedBytes, capacityBytes := m.store.disk.getUsage()
	var supersededBytes int64
	switch {
	case float64(usedBytes) < pressureFraction*float64(capacityBytes):
		m.overloadedSince = time.Time{}
	case m.overloadedSince.IsZero():
		m.overloadedSince = time.Now()
	case time.Since(m.overloadedSince) >= pressureDelayPolls*m.options.PollInterval:
		for _, local := range m.listLocalCopies() {
			if !local.entry.IsLive() {
				supersededBytes += local.entry.SizeBytes
			}
		}
	}
	hasPressure := float64(supersededBytes) > minSupersededPortion*float64(capacityBytes)
	if m.store.hasPressure.Swap(hasPressure) != hasPressure {
		m.store.logger.Warn("pin pressure changed", "pressure", hasPressure, "used_bytes", usedBytes, "capacity_bytes", capacityBytes)
	}
	return nil
}
