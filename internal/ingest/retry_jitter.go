package ingest

import (
	"maps"
	"sync"
	"time"
)

const (
	baseRetryJitter = 1500 * time.Millisecond
	// A tenant's jitter doubles with each second of at least stormRefusalCount refusals on this node, and halves with
	// each other second. The first seconds do not count, so that senders return quickly after an election.
	stormRefusalCount              = 100
	graceSeconds, maxDoublingCount = 2, 3
)

// retryJitters spreads retries further the longer an overload lasts, because each refused batch is still uploaded.
// It is for the refusals that agePriority does not time.
type retryJitters struct {
	mutex       sync.Mutex
	secondStart time.Time
	tenants     map[string]*refusalHistory
}

type refusalHistory struct{ refusalCount, stormSeconds int }

// addRefusal returns the upper bound of the jitter for a refusal of tenant.
func (j *retryJitters) addRefusal(tenant string) time.Duration {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.tenants == nil {
		j.tenants, j.secondStart = map[string]*refusalHistory{}, time.Now()
	}
	if elapsedSeconds := int(time.Since(j.secondStart) / time.Second); elapsedSeconds > 0 {
		j.secondStart = time.Now()
		maps.DeleteFunc(j.tenants, func(_ string, history *refusalHistory) bool {
			stormSeconds := history.stormSeconds - elapsedSeconds
			if history.refusalCount >= stormRefusalCount {
				stormSeconds += 2 // One of those seconds adds instead.
			}
			*history = refusalHistory{stormSeconds: min(stormSeconds, graceSeconds+maxDoublingCount)}
			return stormSeconds <= 0
		})
	}
	history := j.tenants[tenant]
	if history == nil {
		history = &refusalHistory{}
		j.tenants[tenant] = history
	}
	history.refusalCount++
	return baseRetryJitter << max(history.stormSeconds-graceSeconds, 0)
}
