package dfa

import (
	"strings"
	"testing"
)

func TestBudget(t *testing.T) {
	testCases := []struct {
		name, pattern   string
		patternCount    int
		expectedMessage string
	}{
		{"list of services", strings.Repeat(`payments-gateway\.v2|`, 4000), 1, ""},
		{"list of accented names", strings.Repeat(`saint-étienne\.v2|`, 4000), 1, ""},
		{"UUIDs", `[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}`, 64, ""},
		{"syntax error", `a{2}(`, 1, ""},
		{"long repetitions", strings.Repeat(`.{0,1000}`, 200), 1, "counted repetitions"},
		{"many patterns", `\w{1000}`, 11, "counted repetitions"},
		{"Unicode classes", strings.Repeat(`\pL`, 101), 1, "Unicode"},
		{"Unicode ranges", strings.Repeat(`(?i)[B-\x{1e900}]`, 101), 1, "Unicode"},
		{"long text", strings.Repeat("a", 100_000), 3, "limit_bytes"},
	}
	for _, testCase := range testCases {
		var budget Budget
		var err error
		for range testCase.patternCount {
			err = budget.Add(testCase.pattern)
		}
		if expected := testCase.expectedMessage; (err == nil) != (expected == "") ||
			(err != nil && !strings.Contains(err.Error(), expected)) {
			t.Errorf("%s: err=%v, expected message=%q", testCase.name, err, expected)
		}
	}
}
