package rollup

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	journalPrefix        = "journal-"
	maxRecordHeaderBytes = 9
	// The journal may take 1/journalLimitDivisor of the disk limit. At half of that, it requests a checkpoint.
	journalLimitDivisor = 4
	journalSyncTimeout  = 30 * time.Second
)

// journal stores each advance since the last checkpoint, so that a restart repeats it without reading rows. A lost
// record only causes a catch-up or a gap. It is safe for concurrent use.
type journal struct {
	directory string
	sizeBytes atomic.Int64 // Of the newest file.

	mutex sync.Mutex
	file  *os.File // Nil before the first rotateFile, and from a failed write until the next.
}

// listFiles returns the paths of the files, from the oldest to the newest.
func (j *journal) listFiles() (paths []string) {
	entries, _ := os.ReadDir(j.directory) // A missing directory has no files.
	for _, entry := range entries {
		if isMatch, _ := filepath.Match(journalPrefix+"*", entry.Name()); isMatch {
			paths = append(paths, filepath.Join(j.directory, entry.Name()))
		}
	}
	return paths
}

// rotateFile starts a new file, and returns the paths of the older ones.
func (j *journal) rotateFile() (olderPaths []string, err error) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.closeLocked()
	j.sizeBytes.Store(0)
	var number uint64
	olderPaths = j.listFiles()
	for _, path := range olderPaths {
		_, _ = fmt.Sscanf(filepath.Base(path), journalPrefix+"%x", &number) // A foreign name leaves number unchanged.
	}
	if err := os.MkdirAll(j.directory, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(j.directory, fmt.Sprintf("%s%016x", journalPrefix, number+1))
	j.file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	return olderPaths, err
}

// appendRecord must follow the application of record, so that a checkpoint includes all records of the files that it
// deletes. A record that would take the file beyond limitBytes ends it.
func (j *journal) appendRecord(record *advance, limitBytes int64) (err error) {
	pooledBuffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(pooledBuffer)
	buffer := bytes.NewBuffer((*pooledBuffer)[:0])
	if err := cbor.MarshalToBuffer(record, buffer); err != nil {
		return err
	}
	*pooledBuffer = appendChecksum(buffer.Bytes())
	j.mutex.Lock()
	defer j.mutex.Unlock()
	switch sizeBytes := j.sizeBytes.Load() + int64(len(*pooledBuffer)) + maxRecordHeaderBytes; {
	case j.file == nil:
	case sizeBytes > limitBytes:
		err = fmt.Errorf("size_bytes=%d would exceed limit_bytes=%d", sizeBytes, limitBytes)
	default:
		j.sizeBytes.Store(sizeBytes)
		err = cbor.NewEncoder(j.file).Encode(*pooledBuffer)
	}
	if err != nil {
		j.closeLocked()
	}
	return err
}

// appendToJournal never fails an advance. It waits for a stalled disk only until segment.IOTimeout.
func (c *checkpointer) appendToJournal(record *advance) {
	limitBytes := c.options.GetDiskBytes() / journalLimitDivisor
	err := c.directory.RunIO(segment.IOTimeout, func() error { return c.journal.appendRecord(record, limitBytes) })
	if err != nil {
		c.options.Logger.Warn("the rollup journal is incomplete until the next checkpoint", "error", err)
	}
	if err != nil || c.journal.sizeBytes.Load() > limitBytes/2 {
		c.isCheckpointRequested.Store(true)
	}
}

func (c *checkpointer) syncJournal(ctx context.Context) error {
	return c.directory.RunIO(journalSyncTimeout, func() error { return syncPaths(ctx, c.journal.listFiles()) })
}

func (j *journal) close() {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.closeLocked()
}

func (j *journal) closeLocked() {
	_ = j.file.Close() // A replay detects an incomplete file.
	j.file = nil
}

func appendChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint64(data, xxh3.Hash(data))
}

// decodeChecksummed decodes the CBOR value in a result of appendChecksum.
func decodeChecksummed(data []byte, destination any) error {
	length := len(data) - 8
	if length < 0 || xxh3.Hash(data[:length]) != binary.LittleEndian.Uint64(data[length:]) {
		return errors.New("checksum mismatch")
	}
	return wire.Unmarshal(data[:length], destination)
}
