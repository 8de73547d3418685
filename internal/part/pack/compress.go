package pack

import (
	"encoding/binary"
	"math"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	// minCompressedBytes is the size below which the frame overhead of zstd exceeds its likely gain.
	minCompressedBytes = 48
	// windowBytes is small because each new encoder allocates it, and the hash table reaches no further.
	windowBytes = 256 << 10
	// maxCompressionRatio is that of a zstd block of 128 KiB of one repeated byte, stored in 4 bytes.
	maxCompressionRatio = 1 << 15
)

var (
	zstdEncoders = sync.Pool{New: func() any {
		return mustCreate(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(windowBytes), zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true),
			zstd.WithZeroFrames(true)))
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

// AppendRawFrame appends a zstd frame that holds data without compression. See RFC 8878, section 3.1.1.
func AppendRawFrame(buffer, data []byte) []byte {
	// The magic number, no optional fields, and a window of maxBlockBytes.
	const header, maxBlockBytes = "\x28\xb5\x2f\xfd\x00\x38", 128 << 10
	buffer = append(buffer, header...)
	for {
		size := min(len(data), maxBlockBytes)
		blockHeader := size << 3
		if size == len(data) {
			blockHeader |= 1
		}
		buffer = append(append(buffer, byte(blockHeader), byte(blockHeader>>8), byte(blockHeader>>16)), data[:size]...)
		if data = data[size:]; len(data) == 0 {
			return buffer
		}
	}
}

// Decompress returns the sizeBytes bytes of a zstd frame, reusing the capacity of buffer.
func Decompress(buffer, frame []byte, sizeBytes int) ([]byte, error) {
	if sizeBytes < 0 || sizeBytes > len(frame)*maxCompressionRatio {
		return nil, model.Errorf(model.CodeCorrupt, "size_bytes=%d is impossible for frame_bytes=%d",
			sizeBytes, len(frame))
	}
	decoder := zstdDecoders.Get().(*zstd.Decoder)
	defer zstdDecoders.Put(decoder)
	const overwriteBytes = 32 // With this spare capacity, the decoder can copy whole vectors.
	data, err := decoder.DecodeAll(frame, block.Resize(buffer, sizeBytes+overwriteBytes)[:0])
	if err != nil || len(data) != sizeBytes {
		return nil, model.Errorf(model.CodeCorrupt, "decompressed %d of size_bytes=%d: error=%v",
			len(data), sizeBytes, err)
	}
	return data, nil
}

// AppendCompressed appends data with its length, compressed if that is worthwhile.
func AppendCompressed(buffer, data []byte) []byte {
	if len(data) < minCompressedBytes {
		return AppendUncompressed(buffer, data)
	}
	extendedData := append(binary.AppendUvarint(buffer, uint64(len(data))), 1, 0, 0, 0, 0)
	start := len(extendedData)
	// A gain below 2% does not pay for decompression.
	extendedData = Compress(extendedData, data)
	if len(extendedData)-start+4 >= len(data)-len(data)/50 {
		return AppendUncompressed(extendedData[:len(buffer)], data)
	}
	binary.LittleEndian.PutUint32(extendedData[start-4:], uint32(len(extendedData)-start))
	return extendedData
}

// AppendUncompressed is AppendCompressed for data that is known not to compress.
func AppendUncompressed(buffer, data []byte) []byte {
	return append(append(binary.AppendUvarint(buffer, uint64(len(data))), 0), data...)
}

// Compressed is the output of AppendCompressed.
type Compressed struct {
	SizeBytes int // Of the data.
	stored    []byte
	isFrame   bool
	buffer    []byte // For the decompressed data.
}

// ParseCompressed reads the output of AppendCompressed without decompressing it.
func ParseCompressed(reader *wire.Reader) Compressed {
	result := Compressed{SizeBytes: int(min(reader.ReadUvarint(), math.MaxInt64)), isFrame: reader.ReadUvarint() != 0}
	storedBytes := result.SizeBytes
	if result.isFrame {
		var prefix [4]byte
		copy(prefix[:], reader.ReadFixed(4))
		storedBytes = int(binary.LittleEndian.Uint32(prefix[:]))
	}
	result.stored = reader.ReadFixed(storedBytes)
	if reader.Err() != nil {
		return Compressed{}
	}
	return result
}

// Reset is ParseCompressed into the memory of c. It invalidates the result of Load.
func (c *Compressed) Reset(reader *wire.Reader) {
	buffer := c.buffer
	*c = ParseCompressed(reader)
	c.buffer = buffer
}

// Load returns the data, which can alias the input. It decompresses only once.
func (c *Compressed) Load() ([]byte, error) {
	if c.isFrame {
		data, err := Decompress(c.buffer, c.stored, c.SizeBytes)
		if err != nil {
			return nil, err
		}
		c.stored, c.buffer, c.isFrame = data, data, false
	}
	return c.stored, nil
}

// ReadCompressed reverses AppendCompressed. The result can alias the input.
func ReadCompressed(reader *wire.Reader) []byte {
	section := ParseCompressed(reader)
	data, err := section.Load()
	if err != nil {
		reader.Fail()
	}
	return data
}
