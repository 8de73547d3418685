package tier

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
)

const (
	// startScrubFactor multiplies ScrubBytesPerSecond for the files that a restarted node has not verified yet.
	startScrubFactor = 32
	// defaultMaxScrubDuration reads a disk of 20 TB at 77 MB/s.
	defaultMaxScrubDuration = 72 * time.Hour
)

func waitForTransfer(ctx context.Context, sizeBytes, bytesPerSecond int64) error {
	return admission.Sleep(ctx, time.Duration(float64(sizeBytes)/float64(bytesPerSecond)*float64(time.Second)))
}

// verifyRemainingCopies verifies the files that Reconcile has left, hot ones first. One damaged file makes others
// likely, so it lifts the limit on the rate.
func (m *Mover) verifyRemainingCopies(ctx context.Context) {
	copies := m.unverifiedCopies
	m.unverifiedCopies = nil
	slices.SortStableFunc(copies, func(left, right localCopy) int {
		return cmp.Compare(left.location.Tier, right.location.Tier)
	})
	for _, local := range copies {
		if damage := m.scrubCopy(local); damage != nil {
			if err := m.removeDamagedCopy(ctx, local, damage); err != nil && ctx.Err() == nil {
				m.store.logger.Warn("a damaged copy stays in the catalog until it is restored", "error", err)
			}
		}
		m.store.metrics.unverifiedBytes.Sub(float64(local.entry.SizeBytes))
		if ctx.Err() != nil ||
			(!m.hasFoundDamage &&
				waitForTransfer(ctx, local.entry.SizeBytes, startScrubFactor*m.options.ScrubBytesPerSecond) != nil) {
			return
		}
	}
}

// scrubCopy returns the damage of a local copy, for which it also queues a restoration.
func (m *Mover) scrubCopy(local localCopy) error {
	if !m.store.catalog.State().IsCopyKnown(local.location.Copy) {
		return nil
	}
	m.store.metrics.scrubbedBytes.Add(float64(local.entry.SizeBytes))
	return m.store.verifyLocalCopy(identifyCopy(local.entry, local.location))
}

// scrubCopies verifies each local copy in random order, so that restarts do not starve any. It exceeds
// ScrubBytesPerSecond if the pass would otherwise take longer than MaxScrubDuration.
func (m *Mover) scrubCopies(ctx context.Context) error {
	copies, totalBytes := m.listLocalCopies(), int64(0)
	for _, local := range copies {
		totalBytes += local.entry.SizeBytes
	}
	bytesPerSecond := max(float64(m.options.ScrubBytesPerSecond),
		float64(totalBytes)/m.options.MaxScrubDuration.Seconds())
	for _, index := range rand.Perm(len(copies)) {
		duration := time.Duration(float64(copies[index].entry.SizeBytes) / bytesPerSecond * float64(time.Second))
		deadline := time.Now().Add(duration)
		_ = m.scrubCopy(copies[index])
		if err := admission.Sleep(ctx, time.Until(deadline)); err != nil {
			return err
		}
	}
	return nil
}

// scrubObjects makes the planner verify each object once per ObjectScrubInterval. A hash gives each its time on the
// lease clock, so the schedule has no state that a restart could reset, and no object is read again for a restart.
func (m *Mover) scrubObjects(ctx context.Context) {
	if m.store.objects == nil {
		return
	}
	state, interval := m.store.catalog.State(), m.options.ObjectScrubInterval
	start := state.GetLeaseTime()
	m.repeat(ctx, min(m.options.ScrubInterval, max(interval, m.options.PollInterval)),
		"scrub objects", func(ctx context.Context) error {
			end := state.GetLeaseTime()
			var due []*catalog.Part
			if m.isPlanner() {
				due = state.ListParts(func(entry *catalog.Part) bool {
					if entry.GetTier() != model.Cold {
						return false
					}
					offset := time.Duration(xxh3.HashString(GetObjectKey(entry.Locations[0].Copy)) % uint64(interval))
					return (start+offset)/interval != (end+offset)/interval
				})
			}
			start = end
			var lastErr error
			for _, index := range rand.Perm(len(due)) {
				if ctx.Err() == nil && m.isPlanner() {
					lastErr = cmp.Or(m.scrubColdPart(ctx, due[index]), lastErr)
				}
			}
			return lastErr
		})
}

// scrubColdPart verifies the object of a catalog entry and, for a manifest file, those of the parts that it lists.
func (m *Mover) scrubColdPart(ctx context.Context, entry *catalog.Part) error {
	if err := m.scrubObject(ctx, entry, entry); err != nil || entry.Kind != catalog.Manifest {
		return err
	}
	listedParts, err := m.options.ListManifestParts(ctx, entry)
	for _, index := range rand.Perm(len(listedParts)) {
		if ctx.Err() == nil {
			err = cmp.Or(m.scrubObject(ctx, &listedParts[index], entry), err)
		}
	}
	return err
}

// scrubObject reports a missing or corrupt object, unless owner, the entry that keeps it alive, has left the catalog.
func (m *Mover) scrubObject(ctx context.Context, entry, owner *catalog.Part) error {
	isReferenced := func() bool { return m.store.catalog.State().GetPart(owner.ID) != nil }
	if !isReferenced() {
		return nil
	}
	key := GetObjectKey(entry.Locations[0].Copy)
	err := m.store.objects.Verify(ctx, key, entry.SizeBytes, entry.Checksum)
	switch {
	case err == nil:
		m.store.metrics.scrubbedBytes.Add(float64(entry.SizeBytes))
	case !model.HasCode(err, model.CodeCorrupt) && !errors.Is(err, objstore.ErrMissing):
		return err
	case isReferenced():
		m.store.metrics.damagedObjects.Inc()
		m.store.logger.Error("an object is missing or corrupt, and has no other copy; restore it in the bucket",
			"key", key, "part", entry.ID,
			"start", model.Time(entry.Times.Start), "end", model.Time(entry.Times.End), "damage", err)
	}
	return waitForTransfer(ctx, entry.SizeBytes, m.options.ScrubBytesPerSecond)
}
