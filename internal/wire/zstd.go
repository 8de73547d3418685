package wire

import "github.com/klauspost/compress/zstd"

const maxDecompressedBytes = 1 << 30

// The options are valid, and a decoder without a stream starts no goroutine.
var decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxDecompressedBytes))

// Decompress returns the content of zstd frames. Unlike zstd.DecodeTo, it keeps its decoder: the finalizer of that one
// closes a channel, which is fatal for a channel of a testing/synctest bubble.
func Decompress(frames []byte) ([]byte, error) { return decoder.DecodeAll(frames, nil) }
