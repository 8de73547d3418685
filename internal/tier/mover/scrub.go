package mover

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/tier/disk"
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
		if !m.hasFoundDamage && m.waitWhileBehind(ctx) != nil {
			return
		}
		if damage := m.scrubCopy(local); damage != nil {
			if err := m.removeDamagedCopy(ctx, local, damage); err != nil && ctx.Err() == nil {
				m.Logger.Warn("a damaged copy stays in the catalog until it is restored", "error", err)
			}
		}
		m.addUnverifiedBytes(-local.entry.SizeBytes)
		if ctx.Err() != nil ||
			(!m.hasFoundDamage &&
				waitForTransfer(ctx, local.entry.SizeBytes, startScrubFactor*m.options.ScrubBytesPerSecond) != nil) {
			return
		}
	}
}

// scrubCopy returns the damage of a local copy, for which it also queues a restoration.
func (m *Mover) scrubCopy(local localCopy) error {
	if !m.Catalog.State().IsCopyKnown(local.location.Copy) {
		return nil
	}
	m.metrics.scrubbedBytes.Add(float64(local.entry.SizeBytes))
	return m.disk.VerifyCopy(disk.IdentifyCopy(local.entry, local.location))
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
		if err := m.waitWhileBehind(ctx); err != nil {
			return err
		}
		duration := time.Duration(float64(copies[index].entry.SizeBytes) / bytesPerSecond * float64(time.Second))
		deadline := time.Now().Add(duration)
		_ = m.scrubCopy(copies[index])
		if err := admission.Sleep(ctx, time.Until(deadline)); err != nil {
			return err
		}
	}
	return nil
}

func (m *Mover) addUnverifiedBytes(sizeBytes int64) {
	m.metrics.unverifiedBytes.Set(float64(m.unverifiedBytes.Add(sizeBytes)))
}
