package tier

import "testing"

func TestTextsAreEqualApartFromMasks(t *testing.T) {
	const hashA, hashB = "[REDACTED:aaaaaaaaaaaaaaaa]", "[REDACTED:bbbbbbbbbbbbbbbb]"
	for _, testCase := range []struct {
		left, right string
		expected    bool
	}{
		{"paid 4111 ok", "paid [REDACTED] ok", true},
		{"paid 4111 ok", "refunded [REDACTED] ok", false},
		{"paid 4111 ok", "paid [REDACTED] failed", false},
		{"paid 4111", "paid 4111 twice", false},
		{`{"card":4111,"a":1}`, `{"card":"[REDACTED]","a":1}`, true},
		{"ann paid [REDACTED]", "[REDACTED] paid 4111", true},
		{"ann paid [REDACTED]", "[REDACTED] paid [REDACTED]", true},
		{"[REDACTED] order 1 [REDACTED]", "[REDACTED] order 2 [REDACTED]", false},
		{"ann", hashA, true},
		{hashA, hashB, false},
	} {
		if canTextsEqual(testCase.left, testCase.right) != testCase.expected ||
			canTextsEqual(testCase.right, testCase.left) != testCase.expected {
			t.Errorf("texts %q and %q: expected can_equal=%t", testCase.left, testCase.right, testCase.expected)
		}
	}
}
