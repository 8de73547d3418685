package otlp

import (
	"bytes"
	"testing"
)

func FuzzApplyEdits(f *testing.F) {
	f.Add([]byte("a short text"), []byte("a longer text"), []byte{2, 5, 1, 'x'})
	f.Add([]byte("aaa"), []byte("aaaa"), []byte{2, 2, 0})
	f.Add([]byte("aa"), []byte{}, []byte("\x01\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01\x00"))
	f.Fuzz(func(t *testing.T, source, target, arbitraryEdits []byte) {
		var encoder editEncoder
		if encoder.addBytes(source, target); !bytes.Equal(applyEdits(source, encoder.edits), target) {
			t.Errorf("edits=%q do not turn source=%q into target=%q", encoder.edits, source, target)
		}
		if result := applyEdits(source, arbitraryEdits); len(result) > len(source)+len(arbitraryEdits) {
			t.Errorf("edits=%q expand source=%q to %q", arbitraryEdits, source, result)
		}
	})
}
