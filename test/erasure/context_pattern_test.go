package erasure_test

import (
	"net/http"
	"testing"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/simtest"
)

func TestRepeatOfACanceledErasureReportsTheValuesOfAPatternWithAContext(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startCluster(t, startBucket(t))
		c.sendTokens("secret", "secret", 1)
		c.sendAlert("ret0")
		_, err := c.Call(t.Context(), http.MethodPost, "/api/v1/snapshots", map[string]any{}, nil) // The first erasure waits for it.
		requireSuccess(t, err)
		startErasure := func(pattern string, revokesSnapshots bool) string {
			erasure, err := c.StartErasure(t.Context(), client.ErasureRequest{
				ErasureFilter: client.ErasureFilter{Tenant: "default"},
				Rules:         []client.ErasureRule{{Pattern: pattern}}, RevokeSnapshots: revokesSnapshots,
			})
			requireSuccess(t, err)
			return erasure.ID
		}
		const contextPattern = `sec(?P<value>ret\d)`
		id := startErasure(contextPattern, false)
		c.waitForErasure(id, "masked rows", func(erasure client.Erasure) bool { return erasure.MaskedRows == 1 })
		_, err = c.CancelErasure(t.Context(), id)
		requireSuccess(t, err)
		contextID, plainID := startErasure(contextPattern, true), startErasure(`secret\d`, true)
		c.waitForState(contextID, client.ErasureIncomplete)
		c.waitForState(plainID, client.ErasureComplete)
	})
}
