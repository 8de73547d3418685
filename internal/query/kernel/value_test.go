package kernel

import (
	"encoding/json"
	"strings"
	"testing"
	"unicode/utf8"

	"pgregory.net/rapid"
)

func TestAppendJSONStringRoundTrips(t *testing.T) {
	pieces := rapid.SampledFrom([]string{"a", "1234567", " ", "!", "#", "[", "]", `"`, `\`, "\n", "\x00", "\x1f",
		"\x7f", "é", "€", "\xff", "\xa2", "\xe2\x82"})
	rapid.Check(t, func(t *rapid.T) {
		text := strings.Join(rapid.SliceOf(pieces).Draw(t, "pieces"), "")
		data := AppendJSONString(nil, text)
		var actual string
		if err := json.Unmarshal(data, &actual); err != nil || !utf8.Valid(data) ||
			actual != string([]rune(text)) {
			t.Fatalf("text=%q is encoded as %q: err=%v", text, data, err)
		}
	})
}
