package erasure_test

import (
	"fmt"
	"net/http"
	"strings"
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
		for range 2 { // The second also ends the later phases.
			_, err = c.CancelErasure(t.Context(), id)
			requireSuccess(t, err)
		}
		contextID, plainID := startErasure(contextPattern, true), startErasure(`secret\d`, true)
		c.waitForState(contextID, client.ErasureIncomplete)
		c.waitForState(plainID, client.ErasureComplete)
	})
}

func TestCanceledErasureMasksTheQuotesOfItsRowsAndNoLaterBatch(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startCluster(t, startBucket(t))
		c.sendTokens("user", "asha", 1)
		incidentID := c.sendAlert("declines of asha0")
		_, err := c.CreateSnapshot(t.Context()) // The first erasure waits for it.
		requireSuccess(t, err)
		request := client.ErasureRequest{
			ErasureFilter: client.ErasureFilter{Tenant: "default"}, Rules: []client.ErasureRule{{Pattern: `asha\d|ravi\d`}},
		}
		first, err := c.StartErasure(t.Context(), request)
		requireSuccess(t, err)
		c.waitForErasure(first.ID, "masked rows", func(erasure client.Erasure) bool { return erasure.MaskedRows == 1 })
		if first, err = c.CancelErasure(t.Context(), first.ID); err != nil || !first.Canceled || !first.IsRunning() {
			t.Fatalf("erasure=%+v and error=%v, expected a canceled one that runs", first, err)
		}
		c.sendTokens("later", "ravi", 1)
		request.Rules, request.RevokeSnapshots = []client.ErasureRule{{Attribute: "user"}, {Attribute: "later"}}, true
		second, err := c.StartErasure(t.Context(), request)
		requireSuccess(t, err)
		if second = c.waitForState(second.ID, client.ErasureComplete); second.MaskedRows != 1 {
			t.Errorf("erasure=%+v, expected that it masks the later row", second)
		}
		c.waitForState(first.ID, client.ErasureCanceled)
		response, err := c.Call(t.Context(), http.MethodGet, fmt.Sprint("/api/v1/incidents/", incidentID), nil, nil)
		if requireSuccess(t, err); strings.Contains(string(response.Body), "asha0") {
			t.Errorf("incident=%s has the value", response.Body)
		}
	})
}
