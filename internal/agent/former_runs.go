package agent

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	runDirectoryName = "runs"
	maxRunCount      = 16
	maxDigestsPerRun = 1 << 14
	// unrecordedSourceFileName has runHistory.unrecordedSource, which counts for unrecordedSourceLifetime after its write.
	unrecordedSourceFileName = "unrecorded-source"
	unrecordedSourceLifetime = time.Hour
)

// runStreams is the first line of the file of a run.
type runStreams struct {
	Source   string                    `json:"source"`
	Sessions [model.SignalCount]string `json:"sessions"`
}

// runHistory has the digests of the last requests of each run. A batch ID belongs to a source, so the retry of a request
// must keep the source of the run that had it. It syncs nothing and ignores errors, which would refuse new requests for
// the sake of retries. It is safe for concurrent use.
type runHistory struct {
	path    string // Of the file of this run.
	streams runStreams
	// formerStreams is read-only. It has the requests of the runs with another source.
	formerStreams map[digest]*runStreams
	// unrecordedSource is read-only. It is the other source of an agent of release 0.3.0, which recorded no requests.
	unrecordedSource       string
	unrecordedSourceExpiry time.Time

	mutex       sync.Mutex
	headerBytes int64 // Zero until the file exists.
	digestCount int64
}

func loadRunHistory(directory string, spools [model.SignalCount]*spool) *runHistory {
	h := &runHistory{formerStreams: map[digest]*runStreams{}}
	for signal, queue := range spools {
		h.streams.Source, h.streams.Sessions[signal] = queue.stream.Source, queue.stream.Name
	}
	entries, _ := os.ReadDir(directory)
	h.loadUnrecordedSource(filepath.Join(directory, unrecordedSourceFileName), spools[0].savedSource, len(entries) > 0)
	var lastNumber uint64
	for position, entry := range slices.Backward(entries) {
		number, err := strconv.ParseUint(entry.Name(), 10, 64)
		if err != nil {
			continue
		}
		lastNumber = max(lastNumber, number)
		if path := filepath.Join(directory, entry.Name()); position < len(entries)-maxRunCount {
			_ = os.Remove(path)
		} else {
			h.loadRun(path)
		}
	}
	h.path = filepath.Join(directory, fmt.Sprintf("%020d", lastNumber+1))
	return h
}

// loadUnrecordedSource first writes savedSource to path if the source has changed and the directory has no history.
func (h *runHistory) loadUnrecordedSource(path, savedSource string, hasHistory bool) {
	if !hasHistory && savedSource != "" && savedSource != h.streams.Source && os.MkdirAll(filepath.Dir(path), 0o700) == nil {
		_ = os.WriteFile(path, []byte(savedSource), 0o600)
	}
	data, _ := os.ReadFile(path)
	if info, err := os.Stat(path); err == nil && isValidSource(string(data)) {
		h.unrecordedSource, h.unrecordedSourceExpiry = string(data), info.ModTime().Add(unrecordedSourceLifetime)
	}
}

// getUnrecordedSource returns the other source that the store can have a request under, or "". An empty batchSource is
// that of this run.
func (h *runHistory) getUnrecordedSource(batchSource string) string {
	if time.Now().After(h.unrecordedSourceExpiry) || h.unrecordedSource == cmp.Or(batchSource, h.streams.Source) {
		return ""
	}
	return h.unrecordedSource
}

func (h *runHistory) loadRun(path string) {
	data, _ := os.ReadFile(path)
	line, digests, _ := bytes.Cut(data, []byte("\n"))
	streams := &runStreams{}
	if json.Unmarshal(line, streams) != nil || streams.Source == "" || streams.Source == h.streams.Source {
		return
	}
	for ; len(digests) >= len(digest{}); digests = digests[len(digest{}):] {
		h.formerStreams[digest(digests)] = streams
	}
}

// selectStream gives header the stream that its request had in an earlier run, or else records the request. The
// caller undoes that if it refuses the request, whose retry would reopen the stream of this run.
func (h *runHistory) selectStream(header *batchHeader, key model.StreamKey, hasRecordTime bool) (undo func()) {
	switch streams := h.formerStreams[header.digest]; {
	case header.digest == digest{}:
	case streams == nil:
		if offset := h.allocateSlot(); offset != 0 {
			h.writeSlot(offset, header.digest)
			return func() { h.writeSlot(offset, digest{}) }
		}
	case header.Source != "":
		header.Source = formatDeclaredSource(streams.Source, key.Source)
	default:
		header.Source, header.Session = streams.Source, streams.Sessions[key.Signal]
		if hasRecordTime { // See spool.append.
			header.watermark = earliestWatermark
		}
	}
	return func() {}
}

// allocateSlot returns the offset of the next digest, or zero if the file cannot be created.
func (h *runHistory) allocateSlot() int64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.headerBytes == 0 {
		line, _ := json.Marshal(h.streams) // It has only strings.
		if os.MkdirAll(filepath.Dir(h.path), 0o700) != nil || os.WriteFile(h.path, append(line, '\n'), 0o600) != nil {
			return 0
		}
		h.headerBytes = int64(len(line) + 1)
	}
	h.digestCount++
	return h.headerBytes + (h.digestCount-1)%maxDigestsPerRun*int64(len(digest{}))
}

func (h *runHistory) writeSlot(offset int64, requestDigest digest) {
	if file, err := os.OpenFile(h.path, os.O_WRONLY, 0); err == nil {
		defer file.Close()
		_, _ = file.WriteAt(requestDigest[:], offset)
	}
}
