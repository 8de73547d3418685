package investigate

import (
	"errors"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	// An analysis halves the limit of its tenant if it times out or, once there is a limit, takes maxAnalysisDelay.
	maxAnalysisDelay = analysisTimeout / 3
	minAnalysisLimit = 3
	// The limit rises by one in each limitGrowthInterval, and for each analysis that takes less than that.
	limitGrowthInterval = 3 * time.Second
)

// concurrencyLimits adapts the number of analyses that a node coordinates for each tenant to what the cluster finishes in
// time. A refusal costs nothing, whereas a timeout wastes the work before it. The zero value limits no tenant.
type concurrencyLimits struct {
	mutex   sync.Mutex
	tenants map[string]*concurrencyLimit // Only those that have analyses or a limit.
}

type concurrencyLimit struct {
	runningCount int
	limit        int       // As of reducedAt, plus one for each fast analysis since.
	reducedAt    time.Time // Zero without a limit.
}

// getLimit returns false once the limit has grown to maxActiveCount.
func (l *concurrencyLimit) getLimit() (limit int, exists bool) {
	if l == nil || l.reducedAt.IsZero() {
		return 0, false
	}
	limit = l.limit + int(time.Since(l.reducedAt)/limitGrowthInterval)
	return limit, limit < maxActiveCount
}

// checkTenant returns CodeRateLimited if tenant is at its limit.
func (c *concurrencyLimits) checkTenant(tenant string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.tenants[tenant]
	if limit, exists := state.getLimit(); exists && state.runningCount >= limit {
		return model.Errorf(model.CodeRateLimited,
			"the investigations of tenant=%q have taken over %s, so this node runs at most limit=%d", tenant, maxAnalysisDelay, limit)
	}
	return nil
}

// startAnalysis counts an analysis of tenant until finish, which gets its error.
func (c *concurrencyLimits) startAnalysis(tenant string) (finish func(error)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.tenants == nil {
		c.tenants = map[string]*concurrencyLimit{}
	}
	if c.tenants[tenant] == nil {
		c.tenants[tenant] = &concurrencyLimit{}
	}
	state, startTime := c.tenants[tenant], time.Now()
	state.runningCount++
	timer := time.AfterFunc(maxAnalysisDelay, func() { c.reduceLimit(state, false) })
	return func(err error) {
		if timer.Stop(); errors.Is(err, errAnalysisTimeout) {
			c.reduceLimit(state, true)
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if state.runningCount--; time.Since(startTime) < limitGrowthInterval {
			state.limit++
		}
		if _, hasLimit := state.getLimit(); state.runningCount == 0 && !hasLimit {
			delete(c.tenants, tenant)
		}
	}
}

// reduceLimit has no effect on a few analyses, which are not slow because of their number.
func (c *concurrencyLimits) reduceLimit(state *concurrencyLimit, hasTimedOut bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	limit, hasLimit := state.getLimit()
	if !hasLimit {
		limit = maxActiveCount
	}
	if state.runningCount > minAnalysisLimit && (hasLimit || hasTimedOut) {
		state.limit, state.reducedAt = max(min(state.runningCount, limit)/2, minAnalysisLimit), time.Now()
	}
}
