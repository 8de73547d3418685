package rollup

import (
	"testing"
	"time"
)

// Each attempt to advance wakes all waiters, so a waiter that requests a useless one spins until its timeout.
func TestWaitThatNoAdvanceCanEndRequestsNone(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1)
	c.ingestInOrder(2)
	c.completeAll()
	store, timeout := c.stores[0], 100*time.Millisecond
	scopes := (&Request{Services: testServices[:1]}).listScopes(testTenants[0])
	countAttempts := func(wait func() error) (attemptCount int) {
		ended := make(chan error, 1)
		go func() { ended <- wait() }()
		for ; ; attemptCount++ {
			select {
			case <-*store.progress.Load():
			case err := <-ended:
				c.requireSuccess(err)
				return attemptCount
			}
		}
	}
	futureEpoch := c.state.GetNewestEpoch().Number + 1
	count := countAttempts(func() error { return store.waitForEpoch(t.Context(), scopes, futureEpoch, timeout) })
	if count > 1 { // An earlier request can be pending.
		t.Errorf("the wait for an unsealed epoch has caused attempt_count=%d", count)
	}
	store.isRunning.Store(true)
	store.replicas[scopes[0].Partition].Load().setCurrent(false)
	if count := countAttempts(func() error { return store.waitForAttachment(t.Context(), scopes, timeout) }); count > 1 {
		t.Errorf("the wait for an attachment has caused attempt_count=%d", count)
	}
}
