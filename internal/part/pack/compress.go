package pack

import (
	"encoding/binary"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	// minCompressedBytes is the size below which the frame overhead of zstd exceeds its likely gain.
	minCompressedBytes = 48
	// maxCompressionRatio is that of a zstd block of 128 KiB of one repeated byte, stored in 4 bytes.
	maxCompressionRatio = 1 << 15
)

var (
	zstdEncoders = sync.Pool{New: func() any {
		return mustCreate(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true), zstd.WithZeroFrames(true)))
	}}
	zstdDecoders = sync.Pool{New: func() any {
		return mustCreate(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true)))
	}}
)

func mustCreate[Codec any](codec Codec, err error) Codec {
	if err != nil {
		panic(err)
	}
	return codec
}

// Compress appends a zstd frame of data.
func Compress(buffer, data []byte) []byte {
	encoder := zstdEncoders.Get().(*zstd.Encoder)
	defer zstdEncoders.Put(encoder)
	return encoder.EncodeAll(data, buffer)
}

// IsWorthCompressing reports whether data of the given size can gain from Compress.
func IsWorthCompressing(sizeBytes int) bool { return sizeBytes >= minCompressedBytes }

// Decompress returns the sizeBytes bytes of a zstd frame, reusing the capacity of buffer.
func Decompress(buffer, frame []byte, sizeBytes int) ([]byte, error) {
	if sizeBytes < 0 || sizeBytes > len(frame)*maxCompressionRatio {
		return nil, model.Errorf(model.CodeCorrupt, "size_bytes=%d is impossible for frame_bytes=%d", sizeBytes, len(frame))
	}
	decoder := zstdDecoders.Get().(*zstd.Decoder)
	defer zstdDecoders.Put(decoder)
	const overwriteBytes = 32 // With this spare capacity, the decoder can copy whole vectors.
	data, err := decoder.DecodeAll(frame, Resize(buffer, sizeBytes+overwriteBytes)[:0])
	if err != nil || len(data) != sizeBytes {
		return nil, model.Errorf(model.CodeCorrupt, "decompressed %d of size_bytes=%d: error=%v", len(data), sizeBytes, err)
	}
	return data, nil
}

// AppendCompressed appends data with its length, compressed if that is smaller.
func AppendCompressed(buffer, data []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(data)))
	start := len(buffer)
	if IsWorthCompressing(len(data)) {
		buffer = Compress(append(buffer, 1, 0, 0, 0, 0), data)
		if len(buffer)-start < len(data) {
			binary.LittleEndian.PutUint32(buffer[start+1:], uint32(len(buffer)-start-5))
			return buffer
		}
	}
	return append(append(buffer[:start], 0), data...)
}

// ReadCompressed reverses AppendCompressed. The result can alias the input.
func ReadCompressed(reader *wire.Reader) []byte {
	sizeBytes := int(reader.ReadUvarint())
	if reader.ReadUvarint() == 0 {
		return reader.ReadFixed(sizeBytes)
	}
	if prefix := reader.ReadFixed(4); prefix != nil {
		if data, err := Decompress(nil, reader.ReadFixed(int(binary.LittleEndian.Uint32(prefix))), sizeBytes); err == nil {
			return data
		}
	}
	reader.Fail()
	return nil
}
