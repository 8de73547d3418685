package promquery

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
)

func TestRequestOfABurstWaitsForASlotOnlyUntilItsTimeout(t *testing.T) {
	source := query.NewEngine(query.Options{Transport: rpctest.NewTransport(t, 1)})
	synctest.Test(t, func(t *testing.T) {
		engine, startTime := NewEngine(source, Options{}), time.Now()
		for grantedCount := 0; ; grantedCount++ {
			if _, err := engine.acquireSlot(t.Context(), "tenant"); err != nil {
				if !model.HasCode(err, model.CodeRateLimited) || grantedCount < 8 || time.Since(startTime) != queueTimeout {
					t.Errorf("error=%v after granted_count=%d and elapsed=%s", err, grantedCount, time.Since(startTime))
				}
				return
			}
		}
	})
}
