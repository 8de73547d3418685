package agent

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
)

type quarantinedFile struct {
	path      string
	sizeBytes int64 // Rounded up to fileBlockBytes.
}

// quarantine lists the files with records that the agent has acknowledged but cannot deliver. They count against the
// limit of the spool until an operator removes them.
type quarantine struct {
	files        []quarantinedFile
	sizeBytes    int64
	missingCount int // Pending files that something else has deleted.
}

func (q *quarantine) addFile(path string, sizeBytes int64) {
	q.files, q.sizeBytes = append(q.files, quarantinedFile{path, sizeBytes}), q.sizeBytes+sizeBytes
}

// forgetRemovedFiles frees the bytes of the files that an operator has removed.
func (q *quarantine) forgetRemovedFiles() {
	q.files = slices.DeleteFunc(q.files, func(file quarantinedFile) bool {
		if _, err := os.Lstat(file.path); !errors.Is(err, fs.ErrNotExist) {
			return false
		}
		q.sizeBytes -= file.sizeBytes
		return true
	})
}

// quarantineOldest renames the oldest pending file and returns its new path. Like deleteOldest, it does not sync, and
// it dequeues the file also after an error, which leaves the file for the next start.
func (s *spool) quarantineOldest() (string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.dequeueOldestLocked()
	pendingPath := s.getPath(entry.index)
	path := strings.TrimSuffix(pendingPath, pendingSuffix) + rejectedSuffix
	err := os.Rename(pendingPath, path)
	if errors.Is(err, fs.ErrNotExist) {
		s.quarantine.missingCount++
		return pendingPath, nil
	} else if err != nil {
		path = pendingPath
	}
	s.quarantine.addFile(path, entry.sizeBytes)
	return path, err
}

// hasQuarantineSpace reports whether the quarantine stays within an eighth of the spool with the oldest pending file.
func (s *spool) hasQuarantineSpace() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.quarantine.sizeBytes+s.pending[0].sizeBytes <= s.limitBytes/8
}

func (s *spool) getMissingCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.quarantine.missingCount
}
