package logbody

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"sync"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part/pack"
	"github.com/epochstore/epochstore/internal/wire"
)

// piece is a slot's range of a stream.
type piece struct {
	stream     *pack.Compressed
	start, end uint32
}

func (p *piece) load() ([]byte, error) {
	data, err := p.stream.Load()
	if err != nil {
		return nil, err
	}
	return data[p.start:p.end], nil
}

// slot describes the stored values of one slot of a template.
type slot struct {
	valueCount    int
	hasDictionary bool
	codes         piece

	// The entries are the distinct values if there is a dictionary, and otherwise all values.
	entryCount           int
	kind                 int
	prefix               []byte
	minLength, maxLength int // Without the prefix.
	frameControl         []byte
	data                 piece
}

// getMeanBytes returns about the mean length of the entries.
func (s *slot) getMeanBytes() int {
	if s.kind == kindText {
		return len(s.prefix) + int(s.data.end-s.data.start)/max(s.entryCount, 1) - 1
	}
	return len(s.prefix) + (s.minLength+s.maxLength)/2
}

// slotParser reads consecutive slots.
type slotParser struct {
	control *wire.Reader
	streams *[streamCount]pack.Compressed
	offsets [streamCount]int
}

func (p *slotParser) readNumber() int { return int(min(p.control.ReadUvarint(), math.MaxUint32)) }

func (p *slotParser) takePiece(stream, sizeBytes int) piece {
	start := p.offsets[stream]
	if sizeBytes > min(p.streams[stream].SizeBytes, math.MaxUint32)-start {
		p.control.Fail()
		return piece{}
	}
	p.offsets[stream] += sizeBytes
	return piece{&p.streams[stream], uint32(start), uint32(start + sizeBytes)}
}

func (p *slotParser) readSlot(s *slot, valueCount int) {
	s.valueCount, s.entryCount, s.kind = valueCount, valueCount, p.readNumber()
	s.hasDictionary = s.kind == kindDictionary
	if s.hasDictionary {
		s.codes = p.takePiece(streamCodes, p.readNumber())
		s.entryCount, s.kind = min(p.readNumber(), valueCount), p.readNumber()
	}
	s.prefix, s.minLength, s.maxLength = p.control.ReadBytes(), p.readNumber(), p.readNumber()
	switch {
	case s.kind == kindText:
		s.data = p.takePiece(streamText, p.readNumber())
	case s.kind == kindDecimal && s.minLength > 0 && s.minLength <= maxDecimalDigits:
		s.frameControl = p.control.ReadBytes()
		s.data = p.takePiece(streamBits, p.readNumber())
	case s.kind == kindLowerHex || s.kind == kindUpperHex:
		s.data = p.takePiece(streamHex, (s.maxLength*s.entryCount+1)/2)
	default:
		p.control.Fail()
	}
}

// words is decoded values of a slot.
type words struct {
	text   []byte
	bounds [][2]uint32
}

// get returns a word with the capacity of text, for appendShort.
func (w *words) get(position int) []byte { return w.text[w.bounds[position][0]:w.bounds[position][1]] }

// scratch is the buffers of one Rebuild or Search.
type scratch struct {
	words    []words
	ordinals []uint32
	codes    []uint32
	bounds   [][2]uint32
	integers []int64
}

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

// decodeWords appends to result.text, and sets result.bounds to the words of the bodies with the given ascending
// ordinals.
func (s *slot) decodeWords(result *words, ordinals []uint32, buffers *scratch) error {
	if !s.hasDictionary {
		return s.decodeEntries(result, ordinals, buffers)
	}
	if err := s.decodeCodes(buffers); err != nil {
		return err
	}
	if s.kind != kindText && len(ordinals) < s.entryCount { // Only text has to be read in ascending order.
		for position, ordinal := range ordinals {
			buffers.codes[position] = buffers.codes[ordinal]
		}
		return s.decodeEntries(result, buffers.codes[:len(ordinals)], buffers)
	}
	if err := s.decodeEntries(result, block.GetRowSequence(s.entryCount), buffers); err != nil {
		return err
	}
	bounds := block.Resize(buffers.bounds, len(ordinals))
	for position, ordinal := range ordinals {
		bounds[position] = result.bounds[buffers.codes[ordinal]]
	}
	result.bounds, buffers.bounds = bounds, result.bounds
	return nil
}

// decodeCodes sets buffers.codes to the entry of each value.
func (s *slot) decodeCodes(buffers *scratch) error {
	data, err := s.codes.load()
	if err != nil {
		return err
	}
	buffers.codes = block.Resize(buffers.codes, s.valueCount)
	var seenCount uint64
	for index := range buffers.codes {
		code, size := binary.Uvarint(data)
		if code == 0 {
			seenCount++
			code = seenCount
		}
		if size <= 0 || code > uint64(s.entryCount) {
			return model.Errorf(model.CodeCorrupt, "slot code=%d is truncated or exceeds entry_count=%d",
				code, s.entryCount)
		}
		buffers.codes[index], data = uint32(code-1), data[size:]
	}
	return nil
}

// decodeIntegers sets buffers.integers to the entries of a slot of kindDecimal.
func (s *slot) decodeIntegers(buffers *scratch) error {
	data, err := s.data.load()
	if err != nil {
		return err
	}
	buffers.integers = block.Resize(buffers.integers, s.entryCount)
	frames := pack.FrameReader{Control: wire.NewReader(s.frameControl), Bits: wire.NewReader(data)}
	frames.Read(buffers.integers)
	return frames.Err()
}

// decodeEntries is decodeWords for indexes of entries.
func (s *slot) decodeEntries(result *words, indexes []uint32, buffers *scratch) error {
	data, err := s.data.load()
	if err != nil {
		return err
	}
	if s.kind == kindDecimal {
		if err := s.decodeIntegers(buffers); err != nil {
			return err
		}
	}
	text, bounds := result.text, block.Resize(result.bounds, len(indexes))
	var skippedCount uint32
	for position, index := range indexes {
		start := len(text)
		if len(s.prefix) > 0 {
			text = appendShort(text, s.prefix)
		}
		switch s.kind {
		case kindDecimal:
			text = appendDecimal(text, uint64(buffers.integers[index]), s.minLength)
		case kindText:
			var value []byte
			for ; skippedCount <= index; skippedCount++ {
				value, data, _ = bytes.Cut(data, []byte{0})
			}
			text = append(text, value...)
		default:
			text = appendHexDigits(text, data, int(index)*s.maxLength, s.maxLength, s.kind == kindUpperHex)
		}
		bounds[position] = [2]uint32{uint32(start), uint32(len(text))}
	}
	if cap(text)-len(text) < vectorBytes {
		text = slices.Grow(text, len(text)+vectorBytes)
	}
	result.text, result.bounds = text, bounds
	return nil
}

// appendDecimal appends integer, padded with zeros to minLength digits.
func appendDecimal(buffer []byte, integer uint64, minLength int) []byte {
	if integer >= 1e8 || minLength > 8 {
		var storage [20]byte
		digits := strconv.AppendUint(storage[:0], integer, 10)
		for range minLength - len(digits) {
			buffer = append(buffer, '0')
		}
		return append(buffer, digits...)
	}
	// Divide into two numbers of 4 digits, then four of 2 digits, then eight digits, in parallel.
	chunk := integer/10000 | integer%10000<<32
	quotients := chunk * 10486 >> 20 & 0x0000007f0000007f
	chunk = quotients | (chunk-100*quotients)<<16
	quotients = chunk * 103 >> 10 & 0x000f000f000f000f
	chunk = quotients | (chunk-10*quotients)<<8
	zeroCount := min(bits.TrailingZeros64(chunk)/8, 8-minLength)
	return binary.LittleEndian.AppendUint64(buffer,
		(chunk|0x3030303030303030)>>(8*zeroCount&63))[:len(buffer)+8-zeroCount]
}

// appendHexDigits appends count of the digits that appendNibbles stored in data, from the one at index first.
func appendHexDigits(buffer, data []byte, first, count int, isUpper bool) []byte {
	letterOffset := uint64('a' - '0' - 10)
	if isUpper {
		letterOffset = 'A' - '0' - 10
	}
	end := len(buffer) + count
	for ; len(buffer) < end; first += 8 {
		var chunk uint64
		if remaining := data[first/2:]; cap(remaining) >= 8 {
			chunk = binary.BigEndian.Uint64(remaining[:8])
		} else {
			var paddedData [8]byte
			copy(paddedData[:], remaining)
			chunk = binary.BigEndian.Uint64(paddedData[:])
		}
		chunk = chunk << (first & 1 * 4) >> 32
		chunk = (chunk | chunk<<16) & 0x0000ffff0000ffff
		chunk = (chunk | chunk<<8) & 0x00ff00ff00ff00ff
		chunk = (chunk | chunk<<4) & 0x0f0f0f0f0f0f0f0f
		letters := (chunk + 0x0606060606060606) >> 4 & 0x0101010101010101
		buffer = binary.BigEndian.AppendUint64(buffer, chunk+0x3030303030303030+letters*letterOffset)
	}
	return buffer[:end]
}
