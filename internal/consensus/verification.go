package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/wal"
)

const (
	verificationBytesPerSecond = 8 << 20
	// minVerificationPause combines the pauses for small batches.
	minVerificationPause = 50 * time.Millisecond
)

// CheckFiles returns ErrStaleDisk if a file that Open needs has been deleted. It reads only the directory. Any other
// error is no finding. The host keeps running.
func (h *Host) CheckFiles(ctx context.Context) error {
	err := h.log.CheckSegmentFiles()
	if err == nil {
		err = h.checkSnapshotFiles(ctx, func(snapshotMetadata) error { return nil })
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", wal.ErrCorrupt, err)
	}
	return classifyDiskError(err)
}

// VerifyFiles returns ErrStaleDisk if a file that Open needs is corrupt on the device. Any other error is no finding.
// The host keeps running.
func (h *Host) VerifyFiles(ctx context.Context) error {
	var pause time.Duration
	throttle := func(sizeBytes int) error {
		if pause += time.Duration(sizeBytes) * time.Second / verificationBytesPerSecond; pause < minVerificationPause {
			return nil
		}
		defer func() { pause = 0 }()
		return admission.Sleep(ctx, pause)
	}
	err := h.log.Verify(throttle)
	if err == nil {
		err = h.checkSnapshotFiles(ctx, func(snapshot snapshotMetadata) error {
			sizeBytes, err := h.verifySnapshotFile(snapshot)
			return errors.Join(err, throttle(int(sizeBytes)))
		})
	}
	return classifyDiskError(err)
}

func (h *Host) listSnapshots(ctx context.Context) ([]snapshotMetadata, error) {
	return callOnLoop(ctx, h, func() (snapshots []snapshotMetadata) {
		for _, store := range h.stores {
			if store.state.Snapshot.FileID != 0 {
				snapshots = append(snapshots, store.state.Snapshot)
			}
		}
		return snapshots
	})
}

// checkSnapshotFiles returns the first error of a missing file or of check, unless a compaction has replaced that file.
func (h *Host) checkSnapshotFiles(ctx context.Context, check func(snapshotMetadata) error) error {
	snapshots, err := h.listSnapshots(ctx)
	if err != nil {
		return err
	}
	names, err := h.options.FileSystem.ListFiles()
	if err != nil {
		return err
	}
	for _, snapshot := range snapshots {
		name := formatSnapshotName(snapshot.FileID)
		damage := fmt.Errorf("%w: file=%s is missing", wal.ErrCorrupt, name)
		if slices.Contains(names, name) {
			damage = check(snapshot)
		}
		if damage == nil {
			continue
		}
		current, err := h.listSnapshots(ctx)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(current, func(other snapshotMetadata) bool { return other.FileID == snapshot.FileID }) {
			return damage
		}
		h.inbox.post(func() { // OpenFile has created the file if it was already removed.
			h.runWhenDurable(func() { h.removeSnapshotFile(snapshot.FileID) })
		})
	}
	return nil
}

func (h *Host) verifySnapshotFile(snapshot snapshotMetadata) (sizeBytes int64, _ error) {
	name := formatSnapshotName(snapshot.FileID)
	file, err := h.options.FileSystem.OpenFile(name)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	file.DropCache()
	hasher := xxh3.New()
	sizeBytes, err = io.Copy(hasher, io.NewSectionReader(file, 0, 1<<62))
	if err == nil && hasher.Sum64() != snapshot.Checksum {
		err = fmt.Errorf("%w: invalid checksum of file=%s", wal.ErrCorrupt, name)
	}
	return sizeBytes, err
}
