package agent

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	sequenceDirectoryName = "sequences"
	// maxSequenceGapCount bounds a sequenceSet. A batch that needs another gap counts as missing.
	maxSequenceGapCount = 1024
)

// sequenceRange is consecutive batches that have overtaken a missing one.
type sequenceRange struct {
	first, last uint64
	watermark   int64     // The highest that was withheld.
	gapDeadline time.Time // When an uncertain gap before it closes.
}

// sequenceSet is the sequence numbers 1 to last, and early.
type sequenceSet struct {
	last  uint64
	early []sequenceRange // Sorted. A number is missing before each.
	// watermark is the highest that was withheld, and no longer passes a missing batch.
	watermark int64
	// isPartial means that the set began without a file, so that a predecessor can have acknowledged what it lacks.
	isPartial bool
	// firstNew is the lowest number of a batch that was created after the set began, or zero.
	firstNew uint64
	// highestLoaded is the highest number in the file, which can be outdated. firstNewOfRun is firstNew for this run.
	highestLoaded, firstNewOfRun uint64
}

// addSequence adds a batch whose withheldWatermark can be zero.
func (s *sequenceSet) addSequence(sequence uint64, withheldWatermark int64) {
	index, _ := slices.BinarySearchFunc(s.early, sequence,
		func(other sequenceRange, sequence uint64) int { return cmp.Compare(other.last, sequence-1) })
	if index == len(s.early) || s.early[index].first-1 > sequence {
		if len(s.early) >= maxSequenceGapCount && sequence > s.last+1 {
			return
		}
		s.early = slices.Insert(s.early, index,
			sequenceRange{first: sequence, last: sequence, gapDeadline: time.Now().Add(uncertainGapTimeout)})
	}
	current := &s.early[index]
	current.first, current.last = min(current.first, sequence), max(current.last, sequence)
	current.watermark = max(current.watermark, withheldWatermark)
	if next := index + 1; next < len(s.early) && s.early[next].first-1 <= current.last {
		current.last, current.watermark = s.early[next].last, max(current.watermark, s.early[next].watermark)
		s.early = slices.Delete(s.early, next, next+1)
	}
	s.addPrefix(s.last)
}

// hasUncertainGap reports whether the lowest missing number can be that of a batch that a predecessor has acknowledged.
func (s *sequenceSet) hasUncertainGap() bool {
	precedes := func(firstNew uint64) bool { return firstNew == 0 || s.last+1 < firstNew }
	return len(s.early) > 0 && (s.isPartial && precedes(s.firstNew) ||
		s.highestLoaded != 0 && s.last >= s.highestLoaded && precedes(s.firstNewOfRun))
}

// addPrefix adds the numbers 1 to last.
func (s *sequenceSet) addPrefix(last uint64) {
	for s.last = max(s.last, last); len(s.early) > 0 && s.early[0].first-1 <= s.last; s.early = s.early[1:] {
		s.last, s.watermark = max(s.last, s.early[0].last), max(s.watermark, s.early[0].watermark)
	}
}

// discardWatermarks forgets the withheld watermarks that do not exceed limit.
func (s *sequenceSet) discardWatermarks(limit int64) {
	if s.watermark <= limit {
		s.watermark = 0
	}
	for index := range s.early {
		if s.early[index].watermark <= limit {
			s.early[index].watermark = 0
		}
	}
}

// savedSequences is the file of a sequenceSet.
type savedSequences struct {
	Last      uint64   `json:"last"`
	Early     []uint64 `json:"early,omitempty"`      // The first number of each range.
	EarlyEnds []uint64 `json:"early_ends,omitempty"` // The last one. Release 0.5.0 has only ranges of one number.
	IsPartial bool     `json:"is_partial,omitempty"`
	FirstNew  uint64   `json:"first_new,omitempty"`
}

// sequenceFiles keeps the sequenceSet of each application's stream across restarts. It syncs nothing and ignores
// errors, because a missing or old file only delays the stream's watermark, by at most uncertainGapTimeout.
type sequenceFiles struct{ directory string }

func (f sequenceFiles) getPath(key model.StreamKey) string {
	name := sha256.Sum256(fmt.Appendf(nil, "%q %q %d", key.Source, key.Session, key.Signal))
	return filepath.Join(f.directory, fmt.Sprintf("%x.json", name))
}

func (f sequenceFiles) loadSequences(key model.StreamKey) sequenceSet {
	var saved savedSequences
	if data, err := os.ReadFile(f.getPath(key)); err != nil || wire.UnmarshalCheckedJSON(data, &saved) != nil {
		return sequenceSet{isPartial: true}
	}
	s := sequenceSet{last: saved.Last, isPartial: saved.IsPartial, firstNew: saved.FirstNew, highestLoaded: saved.Last}
	for index, first := range saved.Early {
		if s.highestLoaded = first; index < len(saved.EarlyEnds) {
			s.highestLoaded = saved.EarlyEnds[index]
		}
		s.early = append(s.early,
			sequenceRange{first: first, last: s.highestLoaded, gapDeadline: time.Now().Add(uncertainGapTimeout)})
	}
	return s
}

// saveSequences deletes a file that it cannot update, since a gap in that can have been filled.
func (f sequenceFiles) saveSequences(key model.StreamKey, sequences *sequenceSet) {
	saved := savedSequences{Last: sequences.last, IsPartial: sequences.isPartial, FirstNew: sequences.firstNew}
	for _, early := range sequences.early {
		saved.Early, saved.EarlyEnds = append(saved.Early, early.first), append(saved.EarlyEnds, early.last)
	}
	data, _ := wire.MarshalCheckedJSON(saved) // It has only numbers and a boolean.
	_ = os.MkdirAll(f.directory, 0o700)
	if os.WriteFile(f.getPath(key), data, 0o600) != nil {
		_ = os.Remove(f.getPath(key))
	}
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
