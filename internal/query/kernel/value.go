// Package kernel evaluates fields, filters and aggregates over blocks, one column at a time. It performs no I/O.
//
// A value is a block.Value of type Int, Float, Bool, String or Nested. Bytes become base64 strings, and IDs become
// hexadecimal strings. A missing value and OTLP's empty value are both null.
package kernel

import (
	"cmp"
	"encoding/base64"
	"math"
	"math/bits"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/epochstore/epochstore/internal/block"
)

// MaxSafeInteger is the largest magnitude that JSON shows as a number. Greater integers are decimal strings.
const MaxSafeInteger = 1 << 53

var null = block.Value{Type: block.Nested}

func isNull(value *block.Value) bool { return value.Type == block.Nested && len(value.Bytes) == 0 }

func isNumber(valueType block.Type) bool { return valueType == block.Int || valueType == block.Float }

func newString(text []byte) block.Value { return block.Value{Type: block.String, Bytes: text} }

// number is an Int or Float value without the slices of a block.Value.
type number struct {
	bits    int64
	isFloat bool
}

func getNumber(value *block.Value) number { return number{value.Int, value.Type == block.Float} }

func (n number) toFloat() float64 {
	if n.isFloat {
		return math.Float64frombits(uint64(n.bits))
	}
	return float64(n.bits)
}

func (n number) toValue() block.Value {
	if n.isFloat {
		return block.Value{Type: block.Float, Int: n.bits}
	}
	return block.NewInt(n.bits)
}

func (n number) isNaN() bool { return n.isFloat && math.IsNaN(n.toFloat()) }

// normalize gives equal numbers one representation: a safe integer is an Int, and all NaNs are the same.
func (n number) normalize() number {
	switch value := n.toFloat(); {
	case !n.isFloat:
		return n
	case math.Abs(value) <= MaxSafeInteger && value == math.Trunc(value):
		return number{bits: int64(value)}
	case math.IsNaN(value):
		return number{int64(math.Float64bits(math.NaN())), true}
	default:
		return n
	}
}

// getRoundingError returns the exact difference between n and n.toFloat().
func (n number) getRoundingError() int64 {
	if n.isFloat {
		return 0
	}
	if roundedValue := float64(n.bits); roundedValue < 1<<63 {
		return n.bits - int64(roundedValue)
	}
	return n.bits - math.MaxInt64 - 1
}

// compareNumbers compares exactly, also an integer beyond 2^53 with a float. NaN is below every other number.
func compareNumbers(a, b number) int {
	if !a.isFloat && !b.isFloat {
		return cmp.Compare(a.bits, b.bits)
	}
	if order := cmp.Compare(a.toFloat(), b.toFloat()); order != 0 {
		return order
	}
	return cmp.Compare(a.getRoundingError(), b.getRoundingError())
}

// appendJSON appends the API's JSON form of value.
func appendJSON(buffer []byte, value block.Value) []byte {
	switch value.Type {
	case block.String:
		return AppendJSONString(buffer, value.Bytes)
	case block.Bytes:
		return append(base64.StdEncoding.AppendEncode(append(buffer, '"'), value.Bytes), '"')
	case block.Int, block.Float:
		isUnsafeInteger := value.Type == block.Int && (value.Int > MaxSafeInteger || value.Int < -MaxSafeInteger)
		if isUnsafeInteger || math.IsNaN(value.Float()) || math.IsInf(value.Float(), 0) {
			return append(value.AppendText(append(buffer, '"')), '"')
		}
		return value.AppendText(buffer)
	case block.Bool:
		return value.AppendText(buffer)
	case block.IntList:
		buffer = append(buffer, '[')
		for _, element := range value.List {
			buffer = append(appendUnsignedJSON(buffer, uint64(element)), ',')
		}
		return block.CloseJSONContainer(buffer, ']')
	default:
		return appendNestedJSON(buffer, value)
	}
}

func appendNestedJSON(buffer []byte, value block.Value) []byte {
	switch {
	case value.IsArray():
		buffer = append(buffer, '[')
		for element := range value.Elements() {
			buffer = append(appendJSON(buffer, element), ',')
		}
		return block.CloseJSONContainer(buffer, ']')
	case value.IsMap():
		buffer = append(buffer, '{')
		for key, element := range value.Fields() {
			buffer = append(appendJSON(append(AppendJSONString(buffer, key), ':'), element), ',')
		}
		return block.CloseJSONContainer(buffer, '}')
	default:
		return append(buffer, "null"...)
	}
}

func appendUnsignedJSON(buffer []byte, value uint64) []byte {
	if value > MaxSafeInteger {
		return append(strconv.AppendUint(append(buffer, '"'), value, 10), '"')
	}
	return strconv.AppendUint(buffer, value, 10)
}

func appendTimeJSON(buffer []byte, timeNanos int64) []byte {
	return append(time.Unix(0, timeNanos).UTC().AppendFormat(append(buffer, '"'), time.RFC3339Nano), '"')
}

// skipPlainBytes returns the first index from index on whose byte is not ASCII that JSON leaves unescaped, or
// len(text).
func skipPlainBytes[Text string | []byte](text Text, index int) int {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	for ; index+8 <= len(text); index += 8 {
		chunk := text[index : index+8]
		word := uint64(chunk[0]) | uint64(chunk[1])<<8 | uint64(chunk[2])<<16 | uint64(chunk[3])<<24 |
			uint64(chunk[4])<<32 | uint64(chunk[5])<<40 | uint64(chunk[6])<<48 | uint64(chunk[7])<<56
		// A subtraction sets the high bit of each byte that is below its operand. Borrows affect only later bytes.
		special := (word | (word - ones*' ') | (word ^ ones*'"' - ones) | (word ^ ones*'\\' - ones)) & highBits
		if special != 0 {
			return index + bits.TrailingZeros64(special)/8
		}
	}
	for index < len(text) && text[index] >= ' ' && text[index] < utf8.RuneSelf && text[index] != '"' &&
		text[index] != '\\' {
		index++
	}
	return index
}

// AppendJSONString appends text as a JSON string, with U+FFFD for each byte that is not valid UTF-8.
func AppendJSONString[Text string | []byte](buffer []byte, text Text) []byte {
	const hexDigits = "0123456789abcdef"
	buffer = append(buffer, '"')
	copiedEnd := 0
	for index := skipPlainBytes(text, 0); index < len(text); index = skipPlainBytes(text, index+1) {
		character := text[index]
		if character >= utf8.RuneSelf {
			if _, size := utf8.DecodeRuneInString(string(text[index:min(index+utf8.UTFMax, len(text))])); size > 1 {
				index += size - 1
				continue
			}
		}
		buffer, copiedEnd = append(buffer, text[copiedEnd:index]...), index+1
		switch {
		case character >= utf8.RuneSelf:
			buffer = utf8.AppendRune(buffer, utf8.RuneError)
		case character == '\n':
			buffer = append(buffer, `\n`...)
		case character < ' ':
			buffer = append(buffer, '\\', 'u', '0', '0', hexDigits[character>>4], hexDigits[character&0xf])
		default:
			buffer = append(buffer, '\\', character)
		}
	}
	return append(append(buffer, text[copiedEnd:]...), '"')
}
