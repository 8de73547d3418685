package outlier

import (
	"sync"
	"time"
)

// stallHistory has the recent gaps between the probes of a cpuProbe. It is safe for concurrent use.
type stallHistory struct {
	mutex                      sync.Mutex
	lastProbeTime, periodStart time.Time
	current, previous          time.Duration // The longest stalls of two periods of maxRoundTrip.
}

func (h *stallHistory) addProbe(now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if now.Sub(h.periodStart) >= maxRoundTrip {
		h.periodStart, h.current, h.previous = now, 0, h.current
	}
	h.current, h.lastProbeTime = max(h.current, h.getOngoingLocked(now)), now
}

func (h *stallHistory) getOngoingLocked(now time.Time) time.Duration {
	if h.lastProbeTime.IsZero() {
		return 0
	}
	return now.Sub(h.lastProbeTime) - probeInterval
}

func (h *stallHistory) getRecent(now time.Time) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return max(h.current, h.previous, h.getOngoingLocked(now))
}

// GetRecentStall returns the longest wait for a processor that a request which this node answers now can have had.
func (r *Recorder) GetRecentStall() time.Duration { return r.stalls.getRecent(time.Now()) }
