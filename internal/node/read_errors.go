package node

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/wal"
)

const (
	readAttemptCount = 15
	readRetryDelay   = time.Second
)

// retryRead repeats read while it returns an I/O error. Such an error does not prove that data is damaged, and can hit
// several nodes at once. It becomes consensus.ErrStaleDisk only if it persists while probeDevice succeeds.
func retryRead(ctx context.Context, read, probeDevice func() error) error {
	for attemptCount := 1; ; attemptCount++ {
		err := read()
		if !errors.Is(err, wal.ErrUnreadable) && !errors.Is(err, syscall.EIO) {
			return err
		}
		if attemptCount == readAttemptCount {
			return fmt.Errorf("%w: %w", consensus.ErrStaleDisk, err)
		}
		if probeErr := probeDevice(); probeErr != nil {
			return fmt.Errorf("%w; the device fails for a new file too: %w", err, probeErr)
		}
		if err := admission.Sleep(ctx, readRetryDelay); err != nil {
			return err
		}
	}
}

// probeDevice writes a file, and reads it back from the device.
func (d *dataDirectory) probeDevice() error {
	files, err := wal.OpenDirectory(d.path)
	if err != nil {
		return err
	}
	file, err := files.OpenFile(probeFileName)
	if err != nil {
		return err
	}
	defer os.Remove(d.getPath(probeFileName))
	defer file.Close()
	expected := []byte(rand.Text())
	_, err = file.WriteAt(expected, 0)
	if err := errors.Join(err, file.Sync()); err != nil {
		return err
	}
	file.DropCache()
	actual := make([]byte, len(expected))
	if _, err := file.ReadAt(actual, 0); err != nil || bytes.Equal(actual, expected) {
		return err
	}
	return fmt.Errorf("file=%s has other bytes than were written", probeFileName)
}
