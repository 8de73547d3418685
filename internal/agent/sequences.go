package agent

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	sequenceDirectoryName = "sequences"
	// maxEarlySequenceCount is the number of batches after which a missing one no longer holds the watermark.
	maxEarlySequenceCount = 1024
)

// sequenceSet is the sequence numbers 1 to Last, and Early.
type sequenceSet struct {
	Last  uint64   `json:"last"`
	Early []uint64 `json:"early,omitempty"` // Sorted, and above Last+1.
	// IsPartial means that the set began without a file, so that a predecessor can have acknowledged what it lacks.
	IsPartial bool `json:"is_partial,omitempty"`
	// FirstNew is the lowest number of a batch that was created after the set began, or zero.
	FirstNew uint64 `json:"first_new,omitempty"`
}

func (s *sequenceSet) addSequence(sequence uint64) {
	if len(s.Early) >= maxEarlySequenceCount {
		s.addPrefix(sequence)
	} else if position, exists := slices.BinarySearch(s.Early, sequence); !exists {
		s.Early = slices.Insert(s.Early, position, sequence)
		s.addPrefix(s.Last)
	}
}

// hasUncertainGap reports whether the lowest missing number can be that of a batch that a predecessor has acknowledged.
func (s *sequenceSet) hasUncertainGap() bool {
	return s.IsPartial && len(s.Early) > 0 && (s.FirstNew == 0 || s.Last+1 < s.FirstNew)
}

// addPrefix adds the numbers 1 to last.
func (s *sequenceSet) addPrefix(last uint64) {
	for s.Last = max(s.Last, last); len(s.Early) > 0 && s.Early[0] <= s.Last+1; s.Early = s.Early[1:] {
		s.Last = max(s.Last, s.Early[0])
	}
}

// sequenceFiles keeps the sequenceSet of each application's stream across restarts. It syncs nothing and ignores
// errors, because a missing or old file only delays the stream's watermark.
type sequenceFiles struct{ directory string }

func (f sequenceFiles) getPath(key model.StreamKey) string {
	name := sha256.Sum256(fmt.Appendf(nil, "%q %q %d", key.Source, key.Session, key.Signal))
	return filepath.Join(f.directory, fmt.Sprintf("%x.json", name))
}

func (f sequenceFiles) loadSequences(key model.StreamKey) (sequences sequenceSet) {
	if data, err := os.ReadFile(f.getPath(key)); err != nil || json.Unmarshal(data, &sequences) != nil {
		return sequenceSet{IsPartial: true}
	}
	return sequences
}

func (f sequenceFiles) saveSequences(key model.StreamKey, sequences sequenceSet) {
	data, _ := json.Marshal(sequences) // It has only numbers and a boolean.
	_ = os.MkdirAll(f.directory, 0o700)
	_ = os.WriteFile(f.getPath(key), data, 0o600)
}

// deleteOldFiles keeps the maxDeclaredStreamCount files that were written last.
func (f sequenceFiles) deleteOldFiles() {
	entries, _ := os.ReadDir(f.directory)
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(left, right fs.FileInfo) int { return right.ModTime().Compare(left.ModTime()) })
	for _, file := range files[min(len(files), maxDeclaredStreamCount):] {
		_ = os.Remove(filepath.Join(f.directory, file.Name()))
	}
}
