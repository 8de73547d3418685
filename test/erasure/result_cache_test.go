package erasure_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/simtest"
	"github.com/epochstore/epochstore/internal/waittest"
)

func TestCachedPromQLResultsLoseAnErasedLabel(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startCluster(t, startBucket(t))
		c.sendGauge(map[string]any{"user.email": address})
		requireSuccess(t, c.Compact(t.Context()))
		const stepSeconds = 15
		endSeconds := time.Now().Unix()
		queryGraph := func(shiftSeconds int64) string {
			response, err := c.Call(t.Context(), http.MethodGet, "/prometheus/api/v1/query_range?"+url.Values{
				"query": {"sum by (user_email) (depth)"}, "step": {fmt.Sprint(stepSeconds)},
				"start": {fmt.Sprint(endSeconds + shiftSeconds - 240)}, "end": {fmt.Sprint(endSeconds + shiftSeconds)},
			}.Encode(), nil, nil)
			requireSuccess(t, err)
			return string(response.Body)
		}
		waittest.WaitUntil(t, waitTimeout, "the graph has the label", func() bool {
			return strings.Contains(queryGraph(0), address)
		})
		erasure, err := c.StartErasure(t.Context(), client.ErasureRequest{
			ErasureFilter: client.ErasureFilter{Tenant: "default"}, Rules: []client.ErasureRule{{Value: address}},
		})
		requireSuccess(t, err)
		// The nodes clear their caches only between these two states.
		for _, state := range []string{client.ErasureAwaitingSnapshots, client.ErasureComplete} {
			c.waitForState(erasure.ID, state)
			time.Sleep(2 * time.Second)                            // The next epoch has the masked part.
			for _, shiftSeconds := range []int64{stepSeconds, 0} { // A refresh, and the cached request.
				body := queryGraph(shiftSeconds)
				if strings.Contains(body, address) || !strings.Contains(body, "REDACTED") {
					t.Errorf("state=%s, shift_seconds=%d: response=%s, expected a mask", state, shiftSeconds, body)
				}
			}
		}
	})
}
