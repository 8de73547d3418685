// Package logtemplate computes the template of a log body.
package logtemplate

import "bytes"

// Append appends the template of body.
func Append(buffer, body []byte) []byte {
	words := bytes.Fields(body)
	for index, word := range words[:min(len(words), 12)] {
		if index > 0 {
			buffer = append(buffer, ' ')
		}
		if bytes.ContainsAny(word, "0123456789") {
			word = []byte("<*>")
		}
		buffer = append(buffer, word...)
	}
	return buffer
}
