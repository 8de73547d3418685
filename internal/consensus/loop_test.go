package consensus

import (
	"strings"
	"testing"
	"time"
)

// A proposer can be an HTTP handler, whose panics are recovered. The host must not continue after half an iteration.
func TestPanicInIterationStopsHost(t *testing.T) {
	host := startCluster(t, 3, time.Minute).nodes[0].host.Load()
	func() {
		defer func() { _ = recover() }()
		host.loopMutex.Lock()
		defer host.loopMutex.Unlock()
		host.runIterationLocked(func() { panic("violated invariant") })
	}()
	select {
	case err := <-host.Fatal():
		if !strings.Contains(err.Error(), "violated invariant") {
			t.Errorf("the host stopped with error=%v, expected the value of the panic", err)
		}
	default:
		t.Error("the host continues after a panic")
	}
}
