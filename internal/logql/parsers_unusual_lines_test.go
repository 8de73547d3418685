package logql

import "testing"

func TestLogfmtValueIsUnescapedBesideAControlCharacter(t *testing.T) {
	for quoted, expected := range map[string]string{
		"\"C:\\\\data\nretrying\"": "C:\\data\nretrying", "\"\\\"a\\\"\r\n\tb \\/ \\'\"": "\"a\"\r\n\tb / '",
	} {
		if actual := unquoteValue(quoted, false); actual != expected {
			t.Errorf("quoted=%q has value=%q, expected %q", quoted, actual, expected)
		}
	}
}
