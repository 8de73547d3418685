package agent

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"strings"
)

type quarantinedFile struct {
	path      string
	sizeBytes int64 // Rounded up to fileBlockBytes.
}

// quarantine lists the files with records that the agent has acknowledged but cannot deliver. They use only the bytes
// of the spool that pending batches do not need, so that a permanent rejection never blocks valid records.
type quarantine struct {
	logger        *slog.Logger
	files         []quarantinedFile // Oldest first.
	sizeBytes     int64
	evictionCount int
}

func (q *quarantine) addFile(path string, sizeBytes int64) {
	q.files, q.sizeBytes = append(q.files, quarantinedFile{path, sizeBytes}), q.sizeBytes+sizeBytes
}

// evictFiles deletes the oldest files until the rest fit in limitBytes.
func (q *quarantine) evictFiles(limitBytes int64) error {
	for q.sizeBytes > limitBytes {
		file := q.files[0]
		if err := os.Remove(file.path); err == nil {
			q.evictionCount++
			q.logger.Error("the spool is full, so a quarantined batch is dropped", "path", file.path)
		} else if !errors.Is(err, fs.ErrNotExist) { // An operator may have removed it.
			return err
		}
		q.files, q.sizeBytes = q.files[1:], q.sizeBytes-file.sizeBytes
	}
	return nil
}

// quarantineOldest renames the oldest pending file and returns its new path. Like deleteOldest, it does not sync.
func (s *spool) quarantineOldest() (string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.pending[0]
	path := strings.TrimSuffix(s.getPath(entry.index), pendingSuffix) + rejectedSuffix
	switch err := os.Rename(s.getPath(entry.index), path); {
	case err == nil:
		s.quarantine.addFile(path, entry.sizeBytes)
	case errors.Is(err, fs.ErrNotExist):
		s.quarantine.evictionCount++
	default:
		return "", err
	}
	s.pending, s.sizeBytes = s.pending[1:], s.sizeBytes-entry.sizeBytes
	return path, nil
}

func (s *spool) getEvictionCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.quarantine.evictionCount
}
