package logbody

import (
	"encoding/binary"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part/pack"
	"github.com/epochstore/epochstore/internal/wire"
)

// The streams of an encoding, in stored order. Each holds data of similar statistics.
const (
	streamLiterals  = iota // The text of the templates.
	streamTemplates        // The template index of each body.
	streamControl          // The kind and sizes of each slot.
	streamCodes
	streamText
	streamHex
	streamBits // Never compressed.
	streamCount
)

// The kinds of slot. A slot's values share a prefix, and the kind describes the remainders.
const (
	kindText       = iota // Each followed by a zero byte.
	kindDecimal           // Integers, zero-padded to the least length.
	kindLowerHex          // Of equal length; two digits per byte.
	kindUpperHex          // As kindLowerHex.
	kindDictionary        // Codes, and the distinct values as a slot of another kind.
)

const (
	maxDecimalDigits = 18
	// sampleSize is the number of values from which the encoder estimates whether a slot has repeated values.
	sampleSize = 32
	// A parsed slot takes slotBytes, however short its words are. Templates of fewer than minSharedBodyCount bodies
	// therefore have at most maxSlotCount slots in one encoding. The bodies of further ones are stored as literals.
	maxSlotCount       = 1 << 16
	minSharedBodyCount = 128
)

// Encoder encodes log bodies. The zero value is ready, and reuses its buffers.
type Encoder struct {
	Tokens Tokens // Of the bodies of the last Append.
	// SkipsHexCompression stores streamHex as it is. Most of its bytes are random identifiers.
	SkipsHexCompression bool

	miner         miner
	merger        merger
	textBytes     int
	order         hintOrder
	values        block.Dictionary // Of the current slot.
	templateCount int
	slotCount     int      // Toward maxSlotCount.
	templateOf    []uint32 // By body.
	storedIndexes []int    // By template of the miner: its stored template, or -1 if its bodies are literals.
	streams       [streamCount][]byte
	prefix        []byte
	integers      []int64
	interner      pack.Interner
	frames        pack.FrameWriter
}

// Append appends the encoding of the values of a String column. Bodies from different log statements should have
// different hints, each below hintCount; hints affect only size and speed.
func (e *Encoder) Append(buffer []byte, column *block.Column, hints []uint32, hintCount int) []byte {
	e.reset(len(column.Codes))
	for bodyIndexes := range e.order.listGroups(hints[:len(column.Codes)], hintCount) {
		m := &e.miner
		m.loadBodies(column, bodyIndexes)
		for position, body := range m.bodies {
			e.templateOf[bodyIndexes[position]] = uint32(m.addBody(body))
		}
		e.storedIndexes = block.Resize(e.storedIndexes, len(m.templates))
		for index := range m.templates {
			minedTemplate := &m.templates[index]
			if !e.reserveSlots(len(minedTemplate.slots), minedTemplate.bodyCount) {
				e.storedIndexes[index] = -1
				continue
			}
			e.storedIndexes[index] = e.templateCount
			e.appendLiterals(minedTemplate, minedTemplate.bodyCount)
			for slotIndex := range minedTemplate.slots {
				e.appendSlot(m.text, minedTemplate.words[slotIndex:], len(minedTemplate.slots), minedTemplate.bodyCount)
			}
		}
		for position, bodyIndex := range bodyIndexes {
			if storedIndex := e.storedIndexes[e.templateOf[bodyIndex]]; storedIndex >= 0 {
				e.templateOf[bodyIndex] = uint32(storedIndex)
			} else {
				e.appendLiteralBody(bodyIndex, m.getText(m.bodies[position]))
			}
		}
	}
	return e.appendStreams(buffer)
}

// reserveSlots reports whether a template with the given counts may be stored.
func (e *Encoder) reserveSlots(slotCount, bodyCount int) bool {
	if bodyCount >= minSharedBodyCount {
		return true
	}
	if e.slotCount+slotCount > maxSlotCount {
		return false
	}
	e.slotCount += slotCount
	return true
}

// appendLiteralBody stores a body as a template without slots.
func (e *Encoder) appendLiteralBody(bodyIndex uint32, text []byte) {
	e.templateOf[bodyIndex] = uint32(e.templateCount)
	e.templateCount++
	e.appendNumber(streamLiterals, 0)
	e.appendLiteral(text, 1)
}

// appendSlot stores count words of text, which are every stride-th of words.
func (e *Encoder) appendSlot(text []byte, words []span, stride, count int) {
	data, ends := e.values.Data[:0], block.Resize(e.values.Ends, count)
	for index := range ends {
		word := words[index*stride]
		data = appendShort(data, text[word.start:word.end])
		ends[index] = uint32(len(data))
	}
	e.values, e.textBytes = block.Dictionary{Data: data, Ends: ends}, e.textBytes+len(data)
	if hasRepeats(&e.values) {
		e.appendDictionary(&e.values)
	} else {
		e.appendValues(&e.values)
	}
}

func (e *Encoder) reset(bodyCount int) {
	e.Tokens, e.textBytes = Tokens{Keys: e.Tokens.Keys[:0]}, 0
	e.templateCount, e.slotCount, e.templateOf = 0, 0, block.Resize(e.templateOf, bodyCount)
	for index := range e.streams {
		e.streams[index] = e.streams[index][:0]
	}
}

func (e *Encoder) appendStreams(buffer []byte) []byte {
	e.miner.trimBuffers()
	for _, index := range e.templateOf {
		e.appendNumber(streamTemplates, int(index))
	}
	var totals []byte
	totals = binary.AppendUvarint(binary.AppendUvarint(totals, uint64(e.templateCount)), uint64(e.textBytes))
	e.streams[streamControl] = slices.Insert(e.streams[streamControl], 0, totals...)
	for index, stream := range e.streams[:streamBits] {
		if e.SkipsHexCompression && index == streamHex {
			buffer = pack.AppendUncompressed(buffer, stream)
			continue
		}
		buffer = pack.AppendCompressed(buffer, stream)
	}
	return pack.AppendUncompressed(buffer, e.streams[streamBits])
}

func (e *Encoder) appendNumber(stream, number int) {
	e.streams[stream] = binary.AppendUvarint(e.streams[stream], uint64(number))
}

// appendLiterals starts the template t. The caller then stores each of its slots.
func (e *Encoder) appendLiterals(t *template, bodyCount int) {
	e.templateCount++
	e.appendNumber(streamLiterals, len(t.slots))
	literalStart := t.first.start
	for _, slot := range t.slots {
		e.appendLiteral(e.miner.text[literalStart:slot.start], bodyCount)
		literalStart = slot.end
	}
	e.appendLiteral(e.miner.text[literalStart:t.first.end], bodyCount)
}

func (e *Encoder) appendLiteral(text []byte, bodyCount int) {
	e.Tokens.addText(text)
	e.streams[streamLiterals] = wire.AppendBytes(e.streams[streamLiterals], text)
	e.textBytes += bodyCount * len(text)
}

// hasRepeats reports whether a dictionary is likely to be the smallest form of values.
func hasRepeats(values *block.Dictionary) bool {
	const maxShortDecimal = 4 // Such numbers are about as short as their codes.
	count := min(values.Len(), sampleSize)
	sample := values.Data[:values.Ends[count-1]]
	if len(sample) <= maxShortDecimal*count && getWordClasses(sample)&classDigit != 0 {
		return false
	}
	// Values that set the same bit of seenValues count as equal.
	var seenValues [64]uint64
	var start uint32
	repeatCount := 0
	for _, end := range values.Ends[:count] {
		value := values.Data[start:end]
		hash := uint64(len(value))
		start = end
		if len(value) >= 8 {
			hash += load64(value, 0) + load64(value, len(value)-8)<<1
		} else {
			for _, character := range value {
				hash = hash<<8 | uint64(character)
			}
		}
		bit := (hash ^ hash>>29) * 0x9e3779b97f4a7c15 >> 52
		repeatCount += int(seenValues[bit/64] >> (bit % 64) & 1)
		seenValues[bit/64] |= 1 << (bit % 64)
	}
	return repeatCount > count/16
}

// appendDictionary stores 0 for a value's first appearance, and its code plus 1 afterwards.
func (e *Encoder) appendDictionary(values *block.Dictionary) {
	e.interner.Reset()
	stream := e.streams[streamCodes]
	var start, entryCount uint32
	for _, end := range values.Ends {
		code := e.interner.Intern(values.Data[start:end]) + 1
		start = end
		if code > entryCount {
			entryCount, code = code, 0
		}
		stream = binary.AppendUvarint(stream, uint64(code))
	}
	e.appendNumber(streamControl, kindDictionary)
	e.setStream(streamCodes, stream)
	e.appendNumber(streamControl, int(entryCount))
	e.appendValues(&e.interner.Dictionary)
}

// setStream replaces a stream with an extension of it, and stores the size of that piece.
func (e *Encoder) setStream(stream int, extendedData []byte) {
	e.appendNumber(streamControl, len(extendedData)-len(e.streams[stream]))
	e.streams[stream] = extendedData
}

// removePrefix removes the longest common prefix of values that does not end in a hex digit, since those can belong to
// a number. It returns the prefix, which is valid until the next call.
func (e *Encoder) removePrefix(values *block.Dictionary) []byte {
	prefix := values.Get(0)
	for index := uint32(0); int(index) < values.Len() && len(prefix) > 0; index++ {
		text, length := values.Get(index), 0
		for length < min(len(prefix), len(text)) && text[length] == prefix[length] {
			length++
		}
		for length > 0 && byteClasses[prefix[length-1]]&(classLowerHex|classUpperHex) != 0 {
			length--
		}
		prefix = prefix[:length]
	}
	e.prefix = append(e.prefix[:0], prefix...)
	if len(prefix) > 0 {
		start, length := 0, 0
		for index, end := range values.Ends {
			length += copy(values.Data[length:], values.Data[start+len(prefix):end])
			start, values.Ends[index] = int(end), uint32(length)
		}
		values.Data = values.Data[:length]
	}
	return e.prefix
}

// appendValues stores values in the most specific kind that fits all of them. It modifies values.
func (e *Encoder) appendValues(values *block.Dictionary) {
	minLength, maxLength, start := len(values.Data), 0, 0
	for _, end := range values.Ends {
		minLength, maxLength, start = min(minLength, int(end)-start), max(maxLength, int(end)-start), int(end)
	}
	if maxLength >= ShortKeyBytes {
		e.Tokens.addWords(values)
	}
	prefix := e.removePrefix(values)
	minLength, maxLength = minLength-len(prefix), maxLength-len(prefix)
	switch classes := getWordClasses(values.Data); {
	case classes&classDigit != 0 && minLength > 0 && maxLength <= maxDecimalDigits &&
		e.parseDecimals(values, minLength):
		e.appendSlotHeader(kindDecimal, prefix, minLength, maxLength)
		e.appendIntegers()
	case classes&(classLowerHex|classUpperHex) != 0 && minLength == maxLength:
		if classes&classLowerHex != 0 {
			e.appendSlotHeader(kindLowerHex, prefix, minLength, maxLength)
		} else {
			e.appendSlotHeader(kindUpperHex, prefix, minLength, maxLength)
		}
		e.streams[streamHex] = appendNibbles(e.streams[streamHex], values.Data)
	default:
		e.appendSlotHeader(kindText, prefix, minLength, maxLength)
		stream := e.streams[streamText]
		for index := range uint32(values.Len()) {
			stream = append(append(stream, values.Get(index)...), 0)
		}
		e.setStream(streamText, stream)
	}
}

func (e *Encoder) appendSlotHeader(kind int, prefix []byte, minLength, maxLength int) {
	e.appendNumber(streamControl, kind)
	e.streams[streamControl] = wire.AppendBytes(e.streams[streamControl], prefix)
	e.appendNumber(streamControl, minLength)
	e.appendNumber(streamControl, maxLength)
}

// appendIntegers stores e.integers, after the header of kindDecimal.
func (e *Encoder) appendIntegers() {
	e.frames.Reset()
	e.frames.AppendInts(e.integers)
	e.streams[streamControl] = wire.AppendBytes(e.streams[streamControl], e.frames.Control)
	e.setStream(streamBits, append(e.streams[streamBits], e.frames.Bits...))
}

// parseDecimals sets e.integers to values, and reports whether padding them with zeros to minLength restores values.
func (e *Encoder) parseDecimals(values *block.Dictionary, minLength int) bool {
	e.integers = block.Resize(e.integers, values.Len())
	var start uint32
	for index, end := range values.Ends {
		text := values.Data[start:end]
		start = end
		if text[0] == '0' && len(text) > minLength {
			return false
		}
		e.integers[index] = parseDigits(text)
	}
	return true
}

func parseDigits(text []byte) int64 {
	// Pairs of digits, then of pairs, then of quadruples are combined in parallel.
	if len(text) <= 8 && cap(text) >= 8 {
		chunk := binary.LittleEndian.Uint64(text[:8]) << uint(64-8*len(text)) & 0x0f0f0f0f0f0f0f0f
		chunk = chunk * (10<<8 + 1) >> 8 & 0x00ff00ff00ff00ff
		chunk = chunk * (100<<16 + 1) >> 16 & 0x0000ffff0000ffff
		return int64(chunk * (10000<<32 + 1) >> 32)
	}
	var integer int64
	for _, digit := range text {
		integer = integer*10 + int64(digit-'0')
	}
	return integer
}

// appendNibbles appends two hex digits per byte, the first in the high half.
func appendNibbles(buffer, digits []byte) []byte {
	for len(digits) > 0 {
		var chunk uint64
		count := min(len(digits), 8)
		if count == 8 {
			chunk = binary.LittleEndian.Uint64(digits)
		} else {
			var paddedData [8]byte
			copy(paddedData[:], digits)
			chunk = binary.LittleEndian.Uint64(paddedData[:])
		}
		chunk = chunk&0x0f0f0f0f0f0f0f0f + 9*(chunk>>6&0x0101010101010101) // Letters have bit 6.
		chunk = (chunk<<4 | chunk>>8) & 0x00ff00ff00ff00ff
		chunk = (chunk | chunk>>8) & 0x0000ffff0000ffff
		buffer, digits = binary.LittleEndian.AppendUint32(buffer, uint32(chunk|chunk>>16))[:len(buffer)+(count+1)/2],
			digits[count:]
	}
	return buffer
}
