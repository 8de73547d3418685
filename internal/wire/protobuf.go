package wire

import "encoding/binary"

// The protobuf wire types. A tag is field number<<3 | wire type.
const (
	Varint    = 0
	Fixed64   = 1
	Delimited = 2
	Fixed32   = 5
)

// Message iterates over the fields of a protobuf message without allocating.
type Message struct {
	Tag    uint64 // Of the current field.
	Scalar uint64 // The value of a Varint, Fixed64 or Fixed32 field, or the length of a Delimited field.

	data       []byte
	start, end int // The current field, with its tag. After a malformed field, end is -1.
}

// NewMessage returns a Message positioned before the first field of data.
func NewMessage(data []byte) Message { return Message{data: data} }

// Next advances to the next field. It returns false at the end of the message and at a malformed field.
func (m *Message) Next() bool {
	return uint(m.end) < uint(len(m.data)) && m.readField()
}

// readField handles the common encodings: a one-byte tag, and a length or value of at most two bytes.
func (m *Message) readField() bool {
	m.start = m.end
	rest := m.data[m.end:]
	if len(rest) < 2 || rest[0]-8 >= 0x80-8 {
		return m.readAnyField(rest)
	}
	value, size := uint64(rest[1]), 2
	switch wireType := rest[0] & 7; {
	case wireType == Fixed64 && len(rest) >= 9:
		value, size = binary.LittleEndian.Uint64(rest[1:]), 9
	case wireType == Delimited && value < 0x80:
		size += int(value)
	case wireType == Delimited && len(rest) > 2 && rest[2] < 0x80:
		value = value&0x7f | uint64(rest[2])<<7
		size = 3 + int(value)
	case wireType != Varint || value >= 0x80:
		return m.readAnyField(rest)
	}
	if size > len(rest) {
		return m.readAnyField(rest)
	}
	m.Tag, m.Scalar, m.end = uint64(rest[0]), value, m.end+size
	return true
}

func (m *Message) readAnyField(rest []byte) bool {
	tag, tagSize := binary.Uvarint(rest)
	if tagSize <= 0 || tag < 8 || tag >= 1<<32 {
		m.end = -1
		return false
	}
	m.Tag, rest = tag, rest[tagSize:]
	size := 0
	switch wireType := tag & 7; {
	case wireType == Fixed64 && len(rest) >= 8:
		m.Scalar, size = binary.LittleEndian.Uint64(rest), 8
	case wireType == Varint:
		m.Scalar, size = binary.Uvarint(rest)
	case wireType == Delimited:
		m.Scalar, size = binary.Uvarint(rest)
		if size > 0 && m.Scalar <= uint64(len(rest)-size) {
			size += int(m.Scalar)
		} else {
			size = 0
		}
	case wireType == Fixed32 && len(rest) >= 4:
		m.Scalar, size = uint64(binary.LittleEndian.Uint32(rest)), 4
	}
	if size <= 0 {
		m.end = -1
		return false
	}
	m.end += tagSize + size
	return true
}

// Bytes returns the contents of the current field, which must be Delimited. The result aliases the input.
func (m *Message) Bytes() []byte { return m.data[m.end-int(m.Scalar) : m.end : m.end] }

// Raw returns the complete encoding of the current field, with its tag. The result aliases the input.
func (m *Message) Raw() []byte { return m.data[m.start:m.end:m.end] }

// IsMalformed reports whether Next stopped at a malformed field.
func (m *Message) IsMalformed() bool { return m.end < 0 }

// AppendVarintField appends a protobuf Varint field.
func AppendVarintField(buffer []byte, number int, value uint64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(number)<<3|Varint), value)
}

// AppendFixed64Field appends a protobuf Fixed64 field.
func AppendFixed64Field(buffer []byte, number int, value uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.AppendUvarint(buffer, uint64(number)<<3|Fixed64), value)
}

// AppendFixed32Field appends a protobuf Fixed32 field.
func AppendFixed32Field(buffer []byte, number int, value uint32) []byte {
	return binary.LittleEndian.AppendUint32(binary.AppendUvarint(buffer, uint64(number)<<3|Fixed32), value)
}

// AppendDelimitedField appends a protobuf Delimited field.
func AppendDelimitedField[Bytes ~string | ~[]byte](buffer []byte, number int, value Bytes) []byte {
	return AppendBytes(binary.AppendUvarint(buffer, uint64(number)<<3|Delimited), value)
}

// BeginDelimitedField appends the tag of a Delimited field. The caller appends the contents and then passes
// contentStart to EndDelimitedField.
func BeginDelimitedField(buffer []byte, number int) (extendedBuffer []byte, contentStart int) {
	buffer = append(binary.AppendUvarint(buffer, uint64(number)<<3|Delimited), 0)
	return buffer, len(buffer)
}

// EndDelimitedField writes the length of the field that BeginDelimitedField started.
func EndDelimitedField(buffer []byte, contentStart int) []byte {
	length := len(buffer) - contentStart
	if length < 0x80 {
		buffer[contentStart-1] = byte(length)
		return buffer
	}
	var prefix [binary.MaxVarintLen64]byte
	prefixSize := binary.PutUvarint(prefix[:], uint64(length))
	buffer = append(buffer, prefix[1:prefixSize]...)
	copy(buffer[contentStart+prefixSize-1:], buffer[contentStart:contentStart+length])
	copy(buffer[contentStart-1:], prefix[:prefixSize])
	return buffer
}
