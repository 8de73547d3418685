package derived

import (
	"testing"

	"github.com/epochstore/epochstore/internal/redact"
)

func TestLimitedErasureReportsNoPlaceholderAsACopy(t *testing.T) {
	for value, expected := range map[string]bool{"-": false, "null": false, "zq": true} {
		masker := prepareResultMasker(t, redact.Rule{Attribute: "user"}, []string{"checkout"}, "user="+value+" n=1",
			newRecordingRule("r", `sum by (user) (count_over_time({service_name=~".+"} | logfmt [1m]))`))
		if _, isReported := eraseRecordedLabel(t, masker, "user", value); isReported != expected {
			t.Errorf("value=%s has is_reported=%v, expected %v", value, isReported, expected)
		}
	}
}
