package erasure

import (
	"crypto/hmac"
	"crypto/sha256"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/redact"
)

// sealValues encrypts those of values that knownValues lacks. Equal ones get the same ID.
func sealValues(
	values []redact.AttributeValue, knownValues []catalog.SealedValue, key []byte,
) (sealedValues []catalog.SealedValue) {
	const idBytes = 8
	isKnown := make(map[[idBytes]byte]bool, len(knownValues))
	for _, value := range knownValues {
		isKnown[value.ID] = true
	}
	aead, hash := newRuleCipher(key), hmac.New(sha256.New, deriveKey(key, "values"))
	for _, value := range values {
		hash.Reset()
		hash.Write([]byte(value.Text))
		if id := [idBytes]byte(hash.Sum(nil)); !isKnown[id] {
			sealedValues = append(sealedValues, catalog.SealedValue{
				RuleIndex: value.RuleIndex, ID: id, Text: aead.Seal(nil, nil, []byte(value.Text), nil),
			})
		}
	}
	return sealedValues
}

func openValues(sealedValues []catalog.SealedValue, key []byte) (values []string, _ error) {
	aead := newRuleCipher(key)
	for _, value := range sealedValues {
		text, err := aead.Open(nil, nil, value.Text, nil)
		if err != nil {
			return nil, err
		}
		values = append(values, string(text))
	}
	return values, nil
}
