package investigate

import (
	"fmt"
	"strings"
	"testing"
)

func TestACountOfDeclinesClaimsNothingAboutFailures(t *testing.T) {
	t.Parallel()
	result := newDeclines(3).analyze(t, Request{})
	if len(result.Causes) == 0 {
		t.Fatalf("summary=%q, expected a cause", result.Summary)
	}
	if chain := fmt.Sprint(result.Causes[0].Chain); strings.Contains(chain, "failed 0") || !strings.Contains(chain, "requests that state an outcome") {
		t.Errorf("chain=%q, expected a count of the outcomes alone", chain)
	}
}
