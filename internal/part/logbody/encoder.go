package logbody

import (
	"encoding/binary"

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
	kindDecimal           // Integers, zero-padded to a width.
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

	miner    miner
	streams  [streamCount][]byte
	values   []span
	distinct []span
	integers []int64
	interner pack.Interner
	frames   pack.FrameWriter
}

// Append appends the encoding of the values of a String column. Bodies from different log statements should have
// different hints, each below hintCount; hints affect only size and speed.
func (e *Encoder) Append(buffer []byte, column *block.Column, hints []uint32, hintCount int) []byte {
	e.Tokens = Tokens{Keys: e.Tokens.Keys[:0]}
	for index := range e.streams {
		e.streams[index] = e.streams[index][:0]
	}
	e.miner.reset(column.Dictionary.Data, hintCount)
	textBytes := 0
	for index, code := range column.Codes {
		length, end := len(column.Dictionary.Get(code)), column.Dictionary.Ends[code]
		textBytes += length
		e.appendNumber(streamTemplates, int(e.miner.addBody(span{end - uint32(length), end}, hints[index])))
	}
	e.appendNumber(streamControl, len(e.miner.templates))
	e.appendNumber(streamControl, textBytes)
	for index := range e.miner.templates {
		e.appendTemplate(&e.miner.templates[index])
	}
	e.miner.text = nil
	for _, stream := range e.streams[:streamBits] {
		buffer = pack.AppendCompressed(buffer, stream)
	}
	return wire.AppendBytes(buffer, e.streams[streamBits])
}

func (e *Encoder) appendNumber(stream, number int) {
	e.streams[stream] = binary.AppendUvarint(e.streams[stream], uint64(number))
}

// appendPiece appends a slot's share of a stream.
func (e *Encoder) appendPiece(stream int, piece []byte) {
	e.appendNumber(streamControl, len(piece))
	e.streams[stream] = append(e.streams[stream], piece...)
}

func (e *Encoder) appendLiteral(literal span) {
	text := e.miner.getText(literal)
	e.Tokens.addText(text)
	e.streams[streamLiterals] = wire.AppendBytes(e.streams[streamLiterals], text)
}

func (e *Encoder) appendTemplate(t *template) {
	e.appendNumber(streamLiterals, len(t.slots))
	literalStart := t.first.start
	e.values = pack.Resize(e.values, t.bodyCount)
	for slotIndex, slot := range t.slots {
		e.appendLiteral(span{literalStart, slot.start})
		literalStart = slot.end
		for index := range e.values {
			e.values[index] = t.values[index*len(t.slots)+slotIndex]
		}
		if e.hasRepeats(e.values) {
			e.appendDictionary(e.values)
		} else {
			e.appendValues(e.values)
		}
	}
	e.appendLiteral(span{literalStart, t.first.end})
}

// hasRepeats reports whether a dictionary is likely to be the smallest form of values.
func (e *Encoder) hasRepeats(values []span) bool {
	const maxShortDecimal = 4 // Such numbers are about as short as their codes.
	sample := values[:min(len(values), sampleSize)]
	isShortDecimal := true
	for index := 0; index < len(sample) && isShortDecimal; index++ {
		text := e.miner.getText(sample[index])
		isShortDecimal = len(text) <= maxShortDecimal && getClasses(text)&classDigit != 0
	}
	if isShortDecimal {
		return false
	}
	e.interner.Reset()
	for _, value := range sample {
		e.interner.Intern(e.miner.getText(value))
	}
	return e.interner.Dictionary.Len() < len(sample)-len(sample)/16
}

// appendDictionary stores 0 for a value's first appearance, and its code plus 1 afterwards.
func (e *Encoder) appendDictionary(values []span) {
	e.interner.Reset()
	e.distinct = e.distinct[:0]
	start := len(e.streams[streamCodes])
	for _, value := range values {
		code := int(e.interner.Intern(e.miner.getText(value)))
		if code == len(e.distinct) {
			e.distinct, code = append(e.distinct, value), -1
		}
		e.appendNumber(streamCodes, code+1)
	}
	e.appendNumber(streamControl, kindDictionary)
	e.appendNumber(streamControl, len(e.streams[streamCodes])-start)
	e.appendNumber(streamControl, len(e.distinct))
	e.appendValues(e.distinct)
}

// getPrefixLength returns the length of the longest common prefix of values that does not end in a hex digit, since
// those can belong to a number.
func (e *Encoder) getPrefixLength(values []span) int {
	prefix := e.miner.getText(values[0])
	for _, value := range values {
		text := e.miner.getText(value)
		for len(prefix) > 0 && (byteClasses[prefix[len(prefix)-1]]&(classLowerHex|classUpperHex) != 0 ||
			len(text) < len(prefix) || string(text[:len(prefix)]) != string(prefix)) {
			prefix = prefix[:len(prefix)-1]
		}
		if len(prefix) == 0 {
			break
		}
	}
	return len(prefix)
}

// appendValues stores values in the most specific kind that fits all of them. It modifies values.
func (e *Encoder) appendValues(values []span) {
	prefix := e.miner.getText(values[0])[:e.getPrefixLength(values)]
	classes, minLength, maxLength, maxPaddedLength := ^uint8(0), len(e.miner.text), 0, 0
	for index := range values {
		text := e.miner.getText(values[index])
		if len(text) >= keyBytes {
			e.Tokens.addText(text)
		}
		values[index].start += uint32(len(prefix))
		text = text[len(prefix):]
		classes &= getClasses(text)
		minLength, maxLength = min(minLength, len(text)), max(maxLength, len(text))
		if len(text) > 0 && text[0] == '0' {
			maxPaddedLength = max(maxPaddedLength, len(text))
		}
	}
	kind := kindText
	switch {
	case minLength == 0:
	case classes&classDigit != 0 && maxLength <= maxDecimalDigits && maxPaddedLength <= minLength:
		kind = kindDecimal
	case classes&classLowerHex != 0 && minLength == maxLength:
		kind = kindLowerHex
	case classes&classUpperHex != 0 && minLength == maxLength:
		kind = kindUpperHex
	}
	e.appendNumber(streamControl, kind)
	e.streams[streamControl] = wire.AppendBytes(e.streams[streamControl], prefix)
	switch kind {
	case kindText:
		e.appendText(values)
	case kindDecimal:
		e.appendDecimals(values, maxPaddedLength)
	default:
		e.appendHex(values, minLength)
	}
}

func (e *Encoder) appendText(values []span) {
	stream := e.streams[streamText]
	for _, value := range values {
		stream = append(append(stream, e.miner.getText(value)...), 0)
	}
	e.appendNumber(streamControl, len(stream)-len(e.streams[streamText]))
	e.streams[streamText] = stream
}

func (e *Encoder) appendDecimals(values []span, width int) {
	e.integers = pack.Resize(e.integers, len(values))
	for index, value := range values {
		var integer int64
		for _, digit := range e.miner.getText(value) {
			integer = integer*10 + int64(digit-'0')
		}
		e.integers[index] = integer
	}
	e.frames.Reset()
	e.frames.AppendInts(e.integers)
	e.appendNumber(streamControl, width)
	e.streams[streamControl] = wire.AppendBytes(e.streams[streamControl], e.frames.Control)
	e.appendPiece(streamBits, e.frames.Bits)
}

func (e *Encoder) appendHex(values []span, length int) {
	getNibble := func(digit byte) byte { return digit&15 + 9*(digit>>6) }
	stream := e.streams[streamHex]
	for _, value := range values {
		text := e.miner.getText(value)
		for ; len(text) >= 2; text = text[2:] {
			stream = append(stream, getNibble(text[0])<<4|getNibble(text[1]))
		}
		if len(text) == 1 {
			stream = append(stream, getNibble(text[0])<<4)
		}
	}
	e.appendNumber(streamControl, length)
	e.streams[streamHex] = stream
}
