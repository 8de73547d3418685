package textform

import "testing"

func TestTextCannotReverseItsLine(t *testing.T) {
	if actual, expected := EscapeControlCharacters("a\u202eb \u05d0"), "a\\u202eb \u05d0"; actual != expected {
		t.Errorf("text=%q, expected %q", actual, expected)
	}
}
