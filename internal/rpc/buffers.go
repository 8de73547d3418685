package rpc

import (
	"math/bits"
	"sync"
)

const maxPooledBufferBytes = 8 << 20

// bufferPool holds write buffers, so that an idle connection has none.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

func releaseBuffer(buffer *[]byte) {
	if cap(*buffer) <= maxPooledBufferBytes {
		*buffer = (*buffer)[:0]
		bufferPool.Put(buffer)
	}
}

// payloadPools is indexed by the bit length of the size, so that a small payload does not hold a large buffer.
var payloadPools [24]sync.Pool

// getPayloadBuffer returns a buffer of sizeBytes, whose contents are unspecified.
func getPayloadBuffer(sizeBytes int) []byte {
	sizeClass := bits.Len(uint(sizeBytes))
	if sizeClass >= len(payloadPools) {
		return make([]byte, sizeBytes)
	}
	if buffer, isPooled := payloadPools[sizeClass].Get().(*[]byte); isPooled {
		return (*buffer)[:sizeBytes]
	}
	return make([]byte, sizeBytes, 1<<sizeClass-1)
}

// releasePayloadBuffer takes back a result of getPayloadBuffer.
func releasePayloadBuffer(buffer []byte) {
	if sizeClass := bits.Len(uint(cap(buffer))); sizeClass < len(payloadPools) {
		payloadPools[sizeClass].Put(&buffer)
	}
}
