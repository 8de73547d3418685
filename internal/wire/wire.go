// Package wire has the two encodings of internal messages and files: CBOR for structures, and varints with
// length prefixes for hot paths.
package wire

import (
	"bytes"
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"

	"github.com/epochstore/epochstore/internal/model"
)

var (
	encodeMode = mustCreateMode(
		cbor.EncOptions{Sort: cbor.SortBytewiseLexical, NaNConvert: cbor.NaNConvertNone}.UserBufferEncMode())
	decodeMode = createDecodeMode(cbor.ExtraDecErrorNone)
	strictMode = createDecodeMode(cbor.ExtraDecErrorUnknownField)
)

func createDecodeMode(extraErrors cbor.ExtraDecErrorCond) cbor.DecMode {
	return mustCreateMode(cbor.DecOptions{
		UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32, MaxNestedLevels: 256,
		ExtraReturnErrors: extraErrors, IntDec: cbor.IntDecConvertSignedOrBigInt,
	}.DecMode())
}

func mustCreateMode[Mode any](mode Mode, err error) Mode {
	if err != nil {
		panic(err)
	}
	return mode
}

// Marshal returns the deterministic CBOR encoding of value. It panics if the type has no CBOR encoding.
func Marshal(value any) []byte {
	data, err := encodeMode.Marshal(value)
	if err != nil {
		panic(fmt.Errorf("encode %T: %w", value, err))
	}
	return data
}

// MarshalWithCapacity is Marshal into a new buffer of capacityBytes, for a value that can be large. Marshal would leave
// a copy of that size in the library's buffer pool, which small messages then keep alive.
func MarshalWithCapacity(value any, capacityBytes int) []byte {
	buffer := bytes.NewBuffer(make([]byte, 0, capacityBytes))
	if err := encodeMode.MarshalToBuffer(value, buffer); err != nil {
		panic(fmt.Errorf("encode %T: %w", value, err))
	}
	return buffer.Bytes()
}

// Unmarshal decodes CBOR into destination, ignoring unknown fields. It does not retain encoded.
func Unmarshal(data []byte, destination any) error {
	return decode(decodeMode, data, destination)
}

// UnmarshalStrictly is Unmarshal, except that an unknown field is an error.
func UnmarshalStrictly(data []byte, destination any) error {
	return decode(strictMode, data, destination)
}

func decode(mode cbor.DecMode, data []byte, destination any) error {
	if err := mode.Unmarshal(data, destination); err != nil {
		return model.Errorf(model.CodeCorrupt, "decode %T: %v", destination, err)
	}
	return nil
}
