package semconv

import "bytes"

// escapeSpellings are the escape character, and its forms in JSON, in other quoted strings and in rsyslog's output.
var escapeSpellings = [][]byte{
	{0x1b}, []byte(`\u001b`), []byte(`\u001B`), []byte(`\x1b`), []byte(`\x1B`), []byte(`\033`), []byte(`\e`),
	[]byte("#033"),
}

// RemoveColors returns the part of text that FindBodyLevel searches, without ANSI control sequences such as colors.
// The result aliases text if that has none, and otherwise *buffer, which it overwrites.
func RemoveColors(text []byte, buffer *[]byte) []byte {
	text = text[:min(len(text), maxSearchedBytes)]
	result, copiedEnd := (*buffer)[:0], 0
	for end := 0; ; {
		offset := bytes.IndexByte(text[end:], '[')
		if offset < 0 {
			break
		}
		prefix := text[copiedEnd : end+offset]
		for end += offset + 1; end < len(text) && '0' <= text[end] && text[end] <= '?'; { // The parameter bytes.
			end++
		}
		if end == len(text) || text[end] != 'm' && text[end] != 'K' { // Graphic rendition, or erase in line.
			continue
		}
		for _, spelling := range escapeSpellings {
			if plainText, isEscape := bytes.CutSuffix(prefix, spelling); isEscape {
				end++
				result, copiedEnd = append(result, plainText...), end
				break
			}
		}
	}
	if copiedEnd == 0 {
		return text
	}
	*buffer = append(result, text[copiedEnd:]...) //nolint:gocritic // result is a prefix of *buffer.
	return *buffer
}
