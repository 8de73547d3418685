package investigate

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestFleetBackoffLastsOneAnalysisAndAffectsOneTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var backoff fleetBackoff
		backoff.recordAnalysis("busy", 2*time.Second, nil)
		backoff.recordAnalysis("busy", 0, model.Errorf(model.CodeRateLimited, "overloaded"))
		backoff.recordAnalysis("quiet", 0, model.Errorf(model.CodeUnavailable, "unreachable"))
		for second, expected := range []bool{true, true, false} {
			if err := backoff.checkTenant("busy"); model.HasCode(err, model.CodeRateLimited) != expected {
				t.Errorf("error=%v after %d s, expected is_refused=%t", err, second, expected)
			}
			if err := backoff.checkTenant("quiet"); err != nil {
				t.Errorf("another tenant has error=%v", err)
			}
			time.Sleep(time.Second)
		}
	})
}
