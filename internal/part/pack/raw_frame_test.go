package pack

import (
	"bytes"
	"testing"
)

func TestRawFrameDecompresses(t *testing.T) {
	for _, sizeBytes := range []int{0, 1, 128 << 10, 128<<10 + 1, 300_000} {
		expected := bytes.Repeat([]byte("abcdefg"), sizeBytes)[:sizeBytes]
		actual, err := Decompress(nil, AppendRawFrame(nil, expected), sizeBytes)
		if err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("size_bytes=%d: decompressed %d other bytes, error=%v", sizeBytes, len(actual), err)
		}
	}
}
