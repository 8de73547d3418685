package redact

import "strings"

// IsMaskedIdentifier reports whether some rules with key turn text into maskedText, which must have a mask with a hash.
func IsMaskedIdentifier(key []byte, maskedText, text string) bool {
	const hashedPrefix, maskLength = maskPrefix + ":", len(maskPrefix+":]") + hashLetterCount
	start := strings.Index(maskedText, hashedPrefix)
	if start < 0 || start+maskLength > len(maskedText) || !strings.HasPrefix(text, maskedText[:start]) {
		return false
	}
	mask, rest := maskedText[start:start+maskLength], maskedText[start+maskLength:]
	suffix, _, hasLaterMask := strings.Cut(rest, hashedPrefix)
	for end := start + 1; end <= len(text); end++ {
		if (text[end:] == suffix || hasLaterMask && strings.HasPrefix(text[end:], suffix)) &&
			string((&Masker{key: key}).appendMask(nil, []byte(text[start:end]), true)) == mask {
			return !hasLaterMask || IsMaskedIdentifier(key, rest, text[end:])
		}
	}
	return false
}
