package incident

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/ruler"
)

func TestWebhookKeepsTheResolutionOfAnySeverity(t *testing.T) {
	for _, testCase := range []struct {
		label, value       string
		isResolved, isKept bool
	}{
		{"severity", "page", false, true}, {"severity", "info", false, false}, {"severity", "info", true, true},
		{ruler.TenantLabel, "other", true, false},
	} {
		alert := ruler.Notification{Labels: map[string]string{testCase.label: testCase.value}}
		if testCase.isResolved {
			alert.EndsAt = time.Now()
		}
		if isKept := len(filterWebhookAlerts([]ruler.Notification{alert}, "shop")) > 0; isKept != testCase.isKept {
			t.Errorf("case=%+v has is_kept=%v", testCase, isKept)
		}
	}
}
