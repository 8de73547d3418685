package control

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/waittest"
)

// The view has no lease, and its State does not advance, so that no Sync succeeds.
func TestNodeWithoutTheCatalogConfirmsTokensUnlessItLacksASignOut(t *testing.T) {
	t.Parallel()
	nodes := startFencedCatalog(t)
	view := &membership{catalogAccess: newCatalogAccess(nodes[2].options)}
	view.registration.Store(1)
	copyState := func() {
		waittest.WaitForSuccess(t, time.Minute, func() error { return nodes[2].Sync(t.Context()) })
		requireSuccess(t, view.state.Restore(nodes[2].state.CreateCheckpoint().Encode()))
		waitUntil(t, "the view is stale", func() bool { return nodes[2].state.GetIndex() > view.state.GetIndex() })
	}
	confirmTokens := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		return view.WaitForRevokedTokens(ctx)
	}
	copyState()
	waittest.WaitForSuccess(t, time.Minute, confirmTokens)
	waittest.WaitForSuccess(t, time.Minute, func() error {
		return nodes[0].RevokeToken(t.Context(), catalog.RevokedToken{ExpiresAt: math.MaxInt64})
	})
	if confirmTokens() == nil {
		t.Error("a node has confirmed its tokens without an acknowledged sign-out")
	}
	copyState()
	waittest.WaitForSuccess(t, time.Minute, confirmTokens)
	nodes[0].stop()
	nodes[1].stop()
	if time.Sleep(fenceLifetime); confirmTokens() == nil {
		t.Error("a node has confirmed its tokens without the catalog and without a majority of any shard")
	}
}
