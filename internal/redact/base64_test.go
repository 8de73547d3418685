package redact_test

import (
	"encoding/base64"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/redact"
)

func TestCardAcrossALineBreakOfBase64IsMasked(t *testing.T) {
	const lineLength = 76 // Of MIME.
	masker := compileRules(t, cardRule)
	for _, lineBreak := range []string{"\r\n", "\n", `\r\n`, `\n`} {
		for offset := 40; offset < 60; offset++ {
			for number, isCard := range map[string]bool{card: true, "4111 1111 1111 1111": true, "1799553600123456789": false} {
				word := base64.StdEncoding.EncodeToString([]byte(strings.Repeat(" ", offset) + number + " was declined twice today"))
				text := word[:lineLength] + lineBreak + word[lineLength:]
				actual := masker.MaskString(text)
				first, second, hasBreak := strings.Cut(actual, lineBreak)
				isFirstMasked, isSecondMasked := isCard && offset < 57, isCard && offset+len(number) > 57
				if !hasBreak || strings.Contains(first, redact.Mask) != isFirstMasked || strings.Contains(second, redact.Mask) != isSecondMasked {
					t.Errorf("number=%s at offset=%d gives %q", number, offset, actual)
				}
			}
		}
	}
}
