package redact_test

import (
	"testing"

	"github.com/epochstore/epochstore/internal/redact"
)

func TestOnlyItsOwnTextHasTheMasksOfAnIdentifier(t *testing.T) {
	const host = "ip-10-0-1-1.corp.example"
	key := redact.NewKey()
	for _, pattern := range []string{`.+`, `ip-[\d-]+`, `corp`, `example`, `\d+`, `ip-[\d-]+|example`} {
		masker, err := redact.Compile([]redact.Rule{{Pattern: pattern}}, key)
		if err != nil {
			t.Fatal(err)
		}
		maskedHost := masker.MaskIdentifier(host)
		for _, text := range []string{host, "ip-10-0-1-2.corp.example", "ip-10-0-1-1.test.example", host + "s", host[1:], ""} {
			if isMasked := redact.IsMaskedIdentifier(key, maskedHost, text); isMasked != (text == host) {
				t.Errorf("is_masked=%t for masked_text=%q and text=%q, expected the opposite", isMasked, maskedHost, text)
			}
		}
		if redact.IsMaskedIdentifier(redact.NewKey(), maskedHost, host) {
			t.Errorf("masked_text=%q matches under another key", maskedHost)
		}
	}
}
