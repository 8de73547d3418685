package logbody

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part/pack"
	"github.com/epochstore/epochstore/internal/wire"
)

// slot is the stored values of one slot of a template. Only load decodes them.
type slot struct {
	valueCount   int
	encodedCodes []byte // Nil unless the slot has a dictionary.

	// The entries are the distinct values if there is a dictionary, and otherwise all values.
	entryCount   int
	kind         int
	prefix       []byte
	width        int // The padded length of a decimal, or the length of a hex value.
	frameControl []byte
	data         []byte

	isLoaded bool
	codes    []uint32
	integers []int64
	entries  block.Dictionary // Filled for kindText and for a dictionary.
}

func readSlot(streams *[streamCount]wire.Reader, valueCount int) slot {
	control := &streams[streamControl]
	readPiece := func(stream int) []byte { return streams[stream].ReadFixed(int(control.ReadUvarint())) }
	result := slot{valueCount: valueCount, entryCount: valueCount, kind: int(control.ReadUvarint())}
	if result.kind == kindDictionary {
		result.encodedCodes = readPiece(streamCodes)
		result.entryCount = int(min(control.ReadUvarint(), uint64(valueCount)))
		result.kind = int(control.ReadUvarint())
	}
	result.prefix = control.ReadBytes()
	switch result.kind {
	case kindText:
		result.data = readPiece(streamText)
	case kindDecimal:
		result.width = int(min(control.ReadUvarint(), maxDecimalDigits))
		result.frameControl = control.ReadBytes()
		result.data = readPiece(streamBits)
	case kindLowerHex, kindUpperHex:
		result.width = int(min(control.ReadUvarint(), 1<<32))
		result.data = streams[streamHex].ReadFixed((result.width + 1) / 2 * result.entryCount)
	default:
		control.Fail()
	}
	return result
}

// load prepares the slot for appendValue.
func (s *slot) load() error {
	if s.isLoaded {
		return nil
	}
	if s.kind == kindDecimal {
		s.integers = make([]int64, s.entryCount)
		frames := pack.FrameReader{Control: wire.NewReader(s.frameControl), Bits: wire.NewReader(s.data)}
		if frames.Read(s.integers); frames.Err() != nil {
			return frames.Err()
		}
	}
	if s.kind == kindText || s.encodedCodes != nil {
		if err := s.loadEntries(); err != nil {
			return err
		}
	}
	if s.encodedCodes != nil {
		if err := s.loadCodes(); err != nil {
			return err
		}
	}
	s.isLoaded = true
	return nil
}

func (s *slot) loadEntries() error {
	text := make([]byte, 0, 2*len(s.data)+len(s.prefix)*s.entryCount)
	ends := make([]uint32, s.entryCount)
	remaining := s.data
	for index := range ends {
		if s.kind == kindText {
			length := bytes.IndexByte(remaining, 0)
			if length < 0 {
				return model.Errorf(model.CodeCorrupt, "text slot has %d of entry_count=%d values", index, s.entryCount)
			}
			text, remaining = append(append(text, s.prefix...), remaining[:length]...), remaining[length+1:]
		} else {
			text = s.appendNumber(text, index)
		}
		ends[index] = uint32(len(text))
	}
	s.entries = block.Dictionary{Data: text, Ends: ends}
	return nil
}

func (s *slot) loadCodes() error {
	reader := wire.NewReader(s.encodedCodes)
	s.codes = make([]uint32, s.valueCount)
	var seenCount uint64
	for index := range s.codes {
		code := reader.ReadUvarint()
		if code == 0 {
			seenCount++
			code = seenCount
		}
		if code > uint64(s.entryCount) {
			return model.Errorf(model.CodeCorrupt, "slot code=%d exceeds entry_count=%d", code, s.entryCount)
		}
		s.codes[index] = uint32(code - 1)
	}
	return reader.Err()
}

// appendValue appends the word that the slot has in the body with the given index among those of its template.
func (s *slot) appendValue(buffer []byte, index int) []byte {
	switch {
	case s.codes != nil:
		return append(buffer, s.entries.Get(s.codes[index])...)
	case s.kind == kindText:
		return append(buffer, s.entries.Get(uint32(index))...)
	default:
		return s.appendNumber(buffer, index)
	}
}

func (s *slot) appendNumber(buffer []byte, index int) []byte {
	if len(s.prefix) > 0 {
		buffer = append(buffer, s.prefix...)
	}
	if s.kind == kindDecimal {
		integer := s.integers[index]
		for digitCount, limit := 1, int64(10); digitCount < s.width; digitCount, limit = digitCount+1, limit*10 {
			if integer < limit {
				buffer = append(buffer, '0')
			}
		}
		return strconv.AppendInt(buffer, integer, 10)
	}
	digits := "0123456789abcdef"
	if s.kind == kindUpperHex {
		digits = "0123456789ABCDEF"
	}
	size, start := (s.width+1)/2, len(buffer)
	text := slices.Grow(buffer, 2*size)[:start+2*size]
	for offset, value := range s.data[index*size:][:size] {
		text[start+2*offset], text[start+2*offset+1] = digits[value>>4&15], digits[value&15]
	}
	return text[:start+s.width]
}
