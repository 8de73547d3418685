package model

import (
	"encoding/hex"
	"strings"
)

// NormalizeID returns a trace or span ID in lowercase, without surrounding spaces, a 0x prefix or the dashes of a UUID.
func NormalizeID(text string) string {
	return strings.ReplaceAll(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(text)), "0x"), "-", "")
}

// ParseID parses a trace ID (sizeBytes=16) or a span ID (8) in a query. It accepts the forms of NormalizeID, omitted
// leading zeros, and a W3C traceparent, which has both IDs.
func ParseID(text string, sizeBytes int) ([]byte, error) {
	digits, digitCount := NormalizeID(text), 2*sizeBytes
	if fields := strings.Split(text, "-"); len(fields) == 4 && len(fields[1]) == 32 && len(fields[2]) == 16 {
		digits = fields[1]
		if digitCount == 16 {
			digits = fields[2]
		}
	}
	id, err := hex.DecodeString(strings.Repeat("0", max(digitCount-len(digits), 0)) + digits)
	if err != nil || digits == "" || len(id) != sizeBytes || strings.HasPrefix(text, "-") {
		return nil, Errorf(CodeInvalidArgument, "id=%.80q is not 1 to %d hexadecimal digits", text, digitCount)
	}
	return id, nil
}
