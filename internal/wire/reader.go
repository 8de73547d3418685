package wire

import (
	"encoding/binary"

	"github.com/epochstore/epochstore/internal/model"
)

// AppendUvarints appends each of values.
func AppendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// AppendBytes appends value with a uvarint length prefix.
func AppendBytes[Bytes ~string | ~[]byte](buffer []byte, value Bytes) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// Reader decodes values written by AppendBytes and encoding/binary (little-endian).
// After the first malformed value, every read returns zero and Err returns an error.
type Reader struct {
	remaining []byte
	failed    bool
}

// NewReader returns a Reader of encoded.
func NewReader(data []byte) Reader { return Reader{remaining: data} }

// Err returns a CodeCorrupt error if any read failed.
func (r *Reader) Err() error {
	if r.failed {
		return model.Errorf(model.CodeCorrupt, "truncated or malformed binary encoding")
	}
	return nil
}

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.remaining, r.failed = nil, true }

// Remaining returns the unread input.
func (r *Reader) Remaining() []byte { return r.remaining }

// ReadUvarint reads an unsigned varint.
func (r *Reader) ReadUvarint() uint64 {
	value, size := binary.Uvarint(r.remaining)
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.remaining = r.remaining[size:]
	return value
}

// ReadVarint reads a zigzag varint.
func (r *Reader) ReadVarint() int64 {
	value := r.ReadUvarint()
	return int64(value>>1) ^ -int64(value&1)
}

// ReadCount reads the number of following elements, each of which occupies at least one byte.
func (r *Reader) ReadCount() int {
	count := r.ReadUvarint()
	if count > uint64(len(r.remaining)) {
		r.Fail()
		return 0
	}
	return int(count)
}

// ReadFixed reads size bytes. The result aliases the input and is nil on failure.
func (r *Reader) ReadFixed(size int) []byte {
	if size < 0 || size > len(r.remaining) {
		r.Fail()
		return nil
	}
	value := r.remaining[:size:size]
	r.remaining = r.remaining[size:]
	return value
}

// ReadUint64 reads 8 little-endian bytes.
func (r *Reader) ReadUint64() uint64 {
	if value := r.ReadFixed(8); value != nil {
		return binary.LittleEndian.Uint64(value)
	}
	return 0
}

// ReadBytes reads a length-prefixed value. The result aliases the input.
func (r *Reader) ReadBytes() []byte {
	if data := r.remaining; len(data) > 0 && int(data[0]) < min(len(data), 0x80) {
		end := 1 + int(data[0])
		r.remaining = data[end:]
		return data[1:end:end]
	}
	return r.ReadFixed(r.ReadCount())
}

// ReadString reads a copy of a length-prefixed value.
func (r *Reader) ReadString() string { return string(r.ReadBytes()) }
