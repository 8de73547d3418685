package erasure

import (
	"crypto/hmac"
	"crypto/sha256"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/redact"
)

// sealValues encrypts those of values that knownValues lacks. Equal ones get the same ID. Of a kind that has reached
// its limit, one shows that this is exceeded.
func sealValues(
	values []redact.AttributeValue, knownValues []catalog.SealedValue, key []byte,
) (sealedValues []catalog.SealedValue) {
	const idBytes = 8
	isKnown := make(map[[idBytes]byte]bool, len(knownValues))
	var counts [redact.ValueKindCount]int
	for _, value := range knownValues {
		isKnown[value.ID] = true
		counts[value.Kind]++
	}
	aead, hash := newRuleCipher(key), hmac.New(sha256.New, deriveKey(key, "values"))
	for _, value := range values {
		hash.Reset()
		if value.Kind != redact.KindValue { // Release 0.5.0 has hashed only the text.
			hash.Write([]byte{0xff, byte(value.Kind)})
		}
		hash.Write([]byte(value.Text))
		if id := [idBytes]byte(hash.Sum(nil)); !isKnown[id] && counts[value.Kind] <= redact.MaxQuotedValueCount {
			if counts[value.Kind] == redact.MaxQuotedValueCount {
				counts[value.Kind]++
			}
			sealedValues = append(sealedValues, catalog.SealedValue{
				Kind: value.Kind, RuleIndex: value.RuleIndex, ID: id, Text: aead.Seal(nil, nil, []byte(value.Text), nil),
			})
		}
	}
	return sealedValues
}

func openValues(sealedValues []catalog.SealedValue, key []byte) (values []redact.AttributeValue, _ error) {
	aead := newRuleCipher(key)
	for _, value := range sealedValues {
		text, err := aead.Open(nil, nil, value.Text, nil)
		if err != nil {
			return nil, err
		}
		values = append(values, redact.AttributeValue{Kind: value.Kind, Text: string(text)})
	}
	return values, nil
}
