package logtemplate

import "bytes"

// SpanNameSeparators divide the words of a span name.
const SpanNameSeparators = "/ ?=&,():"

// AppendSpanName appends name with Placeholder in place of each number, and of each word with at least 4 digits.
func AppendSpanName(buffer, name []byte) []byte {
	for len(name) > 0 {
		length := bytes.IndexAny(name, SpanNameSeparators)
		if length < 0 {
			length = len(name)
		}
		digitCount := 0
		for _, character := range name[:length] {
			if '0' <= character && character <= '9' {
				digitCount++
			}
		}
		if digitCount >= 4 || (digitCount > 0 && digitCount == length) {
			buffer = append(buffer, Placeholder...)
		} else {
			buffer = append(buffer, name[:length]...)
		}
		end := min(length+1, len(name))
		buffer, name = append(buffer, name[length:end]...), name[end:]
	}
	return buffer
}
