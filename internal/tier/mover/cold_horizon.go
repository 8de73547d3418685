package mover

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/google/renameio/v2"
)

const horizonSaveInterval = time.Minute

// coldHorizon is the newest event time that has ever reached the warm age. Older cold parts were not evicted, so a raise
// of that age does not refill them. The planner advances it, and all nodes exchange it with their tierAges. Its loss
// only causes refills.
type coldHorizon struct {
	path       string // Optional.
	savedNanos int64  // Only saveFile uses it.

	mutex     sync.Mutex
	timeNanos int64
}

// loadColdHorizon starts at zero if the file at path is missing or invalid.
func loadColdHorizon(path string) *coldHorizon {
	data, _ := os.ReadFile(path)
	timeNanos, _ := strconv.ParseInt(string(data), 10, 64)
	return &coldHorizon{path: path, savedNanos: timeNanos, timeNanos: timeNanos}
}

func (h *coldHorizon) getTime() int64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.timeNanos
}

func (h *coldHorizon) advanceTo(timeNanos int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.timeNanos = max(h.timeNanos, timeNanos)
}

func (h *coldHorizon) saveFile(context.Context) error {
	timeNanos := h.getTime()
	if h.path == "" || timeNanos-h.savedNanos < int64(horizonSaveInterval) {
		return nil
	}
	h.savedNanos = timeNanos
	return renameio.WriteFile(h.path, strconv.AppendInt(nil, timeNanos, 10), 0o600,
		renameio.WithTempDir(filepath.Dir(h.path)))
}
