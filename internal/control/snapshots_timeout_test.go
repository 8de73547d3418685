package control

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/rpc"
)

func TestReadWithoutACatalogFailsBeforeTheTimeoutOfAClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newSnapshotService(&membership{catalogAccess: newCatalogAccess(Options{Transport: &rpc.Transport{}})})
		startTime := time.Now()
		_, err := client.ResolveSnapshot(t.Context(), "tenant", "")
		if elapsed := time.Since(startTime); err == nil || elapsed > 9*time.Second {
			t.Errorf("err=%v after elapsed=%s of simulated time, expected an error within 9s", err, elapsed)
		}
	})
}
