package block

import (
	"fmt"
	"testing"
)

func BenchmarkParseCacheHit(b *testing.B) {
	lengths, keys := NewParseCache(64<<20, func(data []byte) int { return len(data) }), make([][]byte, 100_000)
	for index := range keys {
		keys[index] = fmt.Appendf(nil, "http.server.request.duration route=/orders/%d", index)
		lengths.Get(keys[index])
	}
	for index := 0; b.Loop(); index++ {
		lengths.Get(keys[index%len(keys)])
	}
}
