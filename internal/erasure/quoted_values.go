package erasure

import (
	"crypto/hmac"
	"crypto/sha256"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/redact"
)

// sealValues encrypts values, and gives equal ones the same ID, so that the catalog keeps each once.
func sealValues(values []redact.AttributeValue, key []byte) (sealedValues []catalog.SealedValue) {
	const idBytes = 8
	aead, hash := newRuleCipher(key), hmac.New(sha256.New, deriveKey(key, "values"))
	for _, value := range values {
		hash.Reset()
		hash.Write([]byte(value.Text))
		sealedValues = append(sealedValues, catalog.SealedValue{
			RuleIndex: value.RuleIndex, ID: [idBytes]byte(hash.Sum(nil)), Text: aead.Seal(nil, nil, []byte(value.Text), nil),
		})
	}
	return sealedValues
}

// openValues needs a key that has opened the rules.
func openValues(sealedValues []catalog.SealedValue, key []byte) (values []string) {
	aead := newRuleCipher(key)
	for _, value := range sealedValues {
		if text, err := aead.Open(nil, nil, value.Text, nil); err == nil {
			values = append(values, string(text))
		}
	}
	return values
}
