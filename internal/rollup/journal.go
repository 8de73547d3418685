package rollup

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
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
func (s *Store) appendToJournal(record *advance) {
	limitBytes := s.options.GetDiskBytes() / journalLimitDivisor
	err := s.directory.RunIO(segment.IOTimeout, func() error { return s.journal.appendRecord(record, limitBytes) })
	if err != nil {
		s.options.Logger.Warn("the rollup journal is incomplete until the next checkpoint", "error", err)
	}
	if err != nil || s.journal.sizeBytes.Load() > limitBytes/2 {
		s.isCheckpointRequested.Store(true)
	}
}

func (s *Store) syncJournal(ctx context.Context) error {
	return s.directory.RunIO(journalSyncTimeout, func() error { return syncPaths(ctx, s.journal.listFiles()) })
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

// replayJournal applies each intact record to the replicas that are at its PreviousEpoch.
func (s *Store) replayJournal(ctx context.Context) error {
	ctx, request := admission.Start(ctx, admission.Flush, "")
	defer request.Finish()
	for _, path := range s.journal.listFiles() {
		if err := s.replayFile(ctx, path); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) replayFile(ctx context.Context, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for decoder := cbor.NewDecoder(file); ; {
		var data []byte
		var record advance
		if decoder.Decode(&data) != nil || decodeChecksummed(data, &record) != nil {
			return nil // The end of the file, or an incomplete record.
		}
		if err := s.replayRecord(ctx, &record); err != nil {
			return err
		}
	}
}

func (s *Store) replayRecord(ctx context.Context, record *advance) error {
	group := slices.DeleteFunc(s.listReplicas(), func(r *replica) bool {
		current, _ := r.getPosition()
		_, isIncluded := slices.BinarySearch(record.Partitions, r.partition)
		return !isIncluded || current.Epoch != record.PreviousEpoch ||
			current.ImportCount != record.Positions[0].ImportCount
	})
	if len(group) == 0 {
		return nil
	}
	if err := s.applyAdvance(ctx, record, group); err != nil {
		return err
	}
	for _, r := range group {
		r.forgetViews(time.Now())
	}
	return s.mergeDeltas(ctx)
}
