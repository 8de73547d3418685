package control

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
)

func TestReadWithoutACatalogFailsBeforeTheTimeoutOfAClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, startTime := &Client{state: catalog.NewState()}, time.Now()
		_, err := client.ResolveSnapshot(t.Context(), "tenant", "")
		if elapsed := time.Since(startTime); err == nil || elapsed > 9*time.Second {
			t.Errorf("err=%v after elapsed=%s of simulated time, expected an error within 9s", err, elapsed)
		}
	})
}
