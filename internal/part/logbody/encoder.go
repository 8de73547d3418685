package logbody

import (
	"bytes"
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
)

// Encoder encodes log bodies. The zero value is ready, and reuses its buffers.
type Encoder struct {
	Tokens Tokens // Of the bodies of the last Append.

	miner     miner
	merger    merger
	textBytes int
	slotWords []block.Dictionary
	streams   [streamCount][]byte
	prefix    []byte
	integers  []int64
	interner  pack.Interner
	frames    pack.FrameWriter
}

// Append appends the encoding of the values of a String column. Bodies from different log statements should have
// different hints, each below hintCount; hints affect only size and speed.
func (e *Encoder) Append(buffer []byte, column *block.Column, hints []uint32, hintCount int) []byte {
	e.reset()
	e.miner.start(column.Dictionary.Data, hintCount)
	defer e.miner.finish()
	for index, code := range column.Codes {
		end := int(column.Dictionary.Ends[code])
		e.appendNumber(streamTemplates, int(e.miner.addBody(newSpan(end-len(column.Dictionary.Get(code)), end), hints[index])))
	}
	for index := range e.miner.templates {
		mined := &e.miner.templates[index]
		e.collectWords(mined)
		e.appendTemplate(mined, mined.bodyCount, func(slotIndex int) *block.Dictionary { return &e.slotWords[slotIndex] })
	}
	return e.appendStreams(buffer)
}

// collectWords sets e.slotWords to the words of t. It reads each body once, and writes buffers that every template
// reuses: both a pass per slot and a buffer per template and slot would miss the CPU cache.
func (e *Encoder) collectWords(t *template) {
	e.slotWords = slices.Grow(e.slotWords[:0], len(t.slots))[:len(t.slots)]
	for index := range e.slotWords {
		values := &e.slotWords[index]
		values.Data, values.Ends = values.Data[:0], pack.Resize(values.Ends, t.bodyCount)
	}
	for bodyIndex := range t.bodyCount {
		for index, word := range t.words[bodyIndex*len(t.slots):][:len(t.slots)] {
			values := &e.slotWords[index]
			values.Data = appendShort(values.Data, e.miner.getText(word))
			values.Ends[bodyIndex] = uint32(len(values.Data))
		}
	}
}

func (e *Encoder) reset() {
	e.Tokens, e.textBytes = Tokens{Keys: e.Tokens.Keys[:0]}, 0
	for index := range e.streams {
		e.streams[index] = e.streams[index][:0]
	}
}

func (e *Encoder) appendStreams(buffer []byte) []byte {
	const maxRetainedSlots = 256
	if max(cap(e.slotWords), cap(e.merger.slots)) > maxRetainedSlots {
		e.slotWords, e.merger.slots = nil, nil
	}
	var totals []byte
	totals = binary.AppendUvarint(binary.AppendUvarint(totals, uint64(len(e.miner.templates))), uint64(e.textBytes))
	e.streams[streamControl] = slices.Insert(e.streams[streamControl], 0, totals...)
	for _, stream := range e.streams[:streamBits] {
		buffer = pack.AppendCompressed(buffer, stream)
	}
	return pack.AppendUncompressed(buffer, e.streams[streamBits])
}

func (e *Encoder) appendNumber(stream, number int) {
	e.streams[stream] = binary.AppendUvarint(e.streams[stream], uint64(number))
}

func (e *Encoder) appendTemplate(t *template, bodyCount int, getValues func(slotIndex int) *block.Dictionary) {
	appendLiteral := func(literal span) {
		text := e.miner.getText(literal)
		e.Tokens.addText(text)
		e.streams[streamLiterals], e.textBytes = wire.AppendBytes(e.streams[streamLiterals], text), e.textBytes+bodyCount*len(text)
	}
	e.appendNumber(streamLiterals, len(t.slots))
	literalStart := t.first.start
	for index, slot := range t.slots {
		appendLiteral(span{literalStart, slot.start})
		values := getValues(index)
		if literalStart, e.textBytes = slot.end, e.textBytes+len(values.Data); e.hasRepeats(values) {
			e.appendDictionary(values)
		} else {
			e.appendValues(values)
		}
	}
	appendLiteral(span{literalStart, t.first.end})
}

// hasRepeats reports whether a dictionary is likely to be the smallest form of values.
func (e *Encoder) hasRepeats(values *block.Dictionary) bool {
	const maxShortDecimal = 4 // Such numbers are about as short as their codes.
	count := min(values.Len(), sampleSize)
	if sample := values.Data[:values.Ends[count-1]]; len(sample) <= maxShortDecimal*count && getClasses(sample)&classDigit != 0 {
		return false
	}
	e.interner.Reset()
	for index := range uint32(count) {
		e.interner.Intern(values.Get(index))
	}
	return e.interner.Dictionary.Len() < count-count/16
}

// appendDictionary stores 0 for a value's first appearance, and its code plus 1 afterwards.
func (e *Encoder) appendDictionary(values *block.Dictionary) {
	e.interner.Reset()
	stream := e.streams[streamCodes]
	var start, entryCount uint32
	for _, end := range values.Ends {
		code := e.interner.Intern(values.Data[start:end]) + 1
		if start = end; code > entryCount {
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
func (e *Encoder) setStream(stream int, extended []byte) {
	e.appendNumber(streamControl, len(extended)-len(e.streams[stream]))
	e.streams[stream] = extended
}

// removePrefix removes the longest common prefix of values that does not end in a hex digit, since those can belong to
// a number. It returns the prefix, which is valid until the next call.
func (e *Encoder) removePrefix(values *block.Dictionary) []byte {
	prefix := values.Get(0)
	for index := uint32(0); int(index) < values.Len() && len(prefix) > 0; index++ {
		text := values.Get(index)
		for len(prefix) > 0 && (byteClasses[prefix[len(prefix)-1]]&(classLowerHex|classUpperHex) != 0 || !bytes.HasPrefix(text, prefix)) {
			prefix = prefix[:len(prefix)-1]
		}
	}
	if e.prefix = append(e.prefix[:0], prefix...); len(prefix) > 0 {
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
	if maxLength >= keyBytes {
		e.Tokens.addWords(values)
	}
	prefix := e.removePrefix(values)
	minLength, maxLength = minLength-len(prefix), maxLength-len(prefix)
	appendHeader := func(kind int) {
		e.appendNumber(streamControl, kind)
		e.streams[streamControl] = wire.AppendBytes(e.streams[streamControl], prefix)
		e.appendNumber(streamControl, minLength)
		e.appendNumber(streamControl, maxLength)
	}
	switch classes := getClasses(values.Data); {
	case classes&classDigit != 0 && minLength > 0 && maxLength <= maxDecimalDigits && e.parseDecimals(values, minLength):
		appendHeader(kindDecimal)
		e.frames.Reset()
		e.frames.AppendInts(e.integers)
		e.streams[streamControl] = wire.AppendBytes(e.streams[streamControl], e.frames.Control)
		e.setStream(streamBits, append(e.streams[streamBits], e.frames.Bits...))
	case classes&(classLowerHex|classUpperHex) != 0 && minLength == maxLength:
		if classes&classLowerHex != 0 {
			appendHeader(kindLowerHex)
		} else {
			appendHeader(kindUpperHex)
		}
		e.streams[streamHex] = appendNibbles(e.streams[streamHex], values.Data)
	default:
		appendHeader(kindText)
		stream := e.streams[streamText]
		for index := range uint32(values.Len()) {
			stream = append(append(stream, values.Get(index)...), 0)
		}
		e.setStream(streamText, stream)
	}
}

// parseDecimals sets e.integers to values, and reports whether padding them with zeros to minLength restores values.
func (e *Encoder) parseDecimals(values *block.Dictionary, minLength int) bool {
	e.integers = pack.Resize(e.integers, values.Len())
	var start uint32
	for index, end := range values.Ends {
		text := values.Data[start:end]
		if start = end; text[0] == '0' && len(text) > minLength {
			return false
		}
		e.integers[index] = parseDigits(text)
	}
	return true
}

func parseDigits(text []byte) int64 {
	if len(text) <= 8 && cap(text) >= 8 { // Pairs of digits, then of pairs, then of quadruples are combined in parallel.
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
			var padded [8]byte
			copy(padded[:], digits)
			chunk = binary.LittleEndian.Uint64(padded[:])
		}
		chunk = chunk&0x0f0f0f0f0f0f0f0f + 9*(chunk>>6&0x0101010101010101) // Letters have bit 6.
		chunk = (chunk<<4 | chunk>>8) & 0x00ff00ff00ff00ff
		chunk = (chunk | chunk>>8) & 0x0000ffff0000ffff
		buffer, digits = binary.LittleEndian.AppendUint32(buffer, uint32(chunk|chunk>>16))[:len(buffer)+(count+1)/2], digits[count:]
	}
	return buffer
}
