package rpc

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"math"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// MaxPayloadBytes is the size limit of one request, response or message.
const MaxPayloadBytes = 1 << 30

const frameHeaderBytes = 26

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

type frameKind uint8

const (
	frameHello frameKind = iota + 1
	frameRequest
	frameResponse
	frameError
	frameCancel
	frameMessage
	frameKeepalive
)

type frameHeader struct {
	kind    frameKind
	callID  uint64
	timeout time.Duration // Zero means no deadline.
	method  string
}

func sumLengths(segments [][]byte) (sizeBytes int) {
	for _, segment := range segments {
		sizeBytes += len(segment)
	}
	return sizeBytes
}

func validateFrame(header frameHeader, segments [][]byte) (payloadBytes int, err error) {
	payloadBytes = sumLengths(segments)
	if payloadBytes > MaxPayloadBytes || len(header.method) > math.MaxUint8 {
		return 0, model.Errorf(model.CodeTooLarge,
			"method=%q with payload_bytes=%d exceeds %d name bytes or %d payload bytes",
			header.method, payloadBytes, math.MaxUint8, MaxPayloadBytes)
	}
	return payloadBytes, nil
}

func appendFrame(buffer []byte, header frameHeader, segments ...[]byte) []byte {
	buffer = appendFramePrefix(buffer, header, segments)
	for _, segment := range segments {
		buffer = append(buffer, segment...)
	}
	return buffer
}

// appendFramePrefix appends all of a frame but its payload, which is the concatenation of segments.
func appendFramePrefix(buffer []byte, header frameHeader, segments [][]byte) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(buffer, 0) // The checksum.
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(sumLengths(segments)))
	buffer = append(buffer, byte(header.kind), byte(len(header.method)))
	buffer = binary.LittleEndian.AppendUint64(buffer, header.callID)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(header.timeout))
	buffer = append(buffer, header.method...)
	checksum := crc32.Checksum(buffer[start+4:], castagnoliTable)
	for _, segment := range segments {
		checksum = crc32.Update(checksum, castagnoliTable, segment)
	}
	binary.LittleEndian.PutUint32(buffer[start:], checksum)
	return buffer
}

// readFrame returns the next frame. The payload is newly allocated.
func readFrame(reader io.Reader, maxPayloadBytes int) (frameHeader, []byte, error) {
	return readFrameInto(reader, maxPayloadBytes, func(_ frameHeader, sizeBytes int) []byte {
		return make([]byte, sizeBytes)
	})
}

// readFrameInto is readFrame with the payload in the result of allocate, whose header is not yet verified.
func readFrameInto(
	reader io.Reader, maxPayloadBytes int, allocate func(header frameHeader, sizeBytes int) []byte,
) (frameHeader, []byte, error) {
	const usualMethodBytes = 22
	prefix := make([]byte, frameHeaderBytes, frameHeaderBytes+usualMethodBytes)
	if _, err := io.ReadFull(reader, prefix); err != nil {
		return frameHeader{}, nil, err
	}
	payloadBytes := int(binary.LittleEndian.Uint32(prefix[4:]))
	if payloadBytes > maxPayloadBytes {
		return frameHeader{}, nil, model.Errorf(model.CodeCorrupt,
			"frame payload_bytes=%d exceeds %d", payloadBytes, maxPayloadBytes)
	}
	prefix = append(prefix, make([]byte, prefix[9])...)
	if _, err := io.ReadFull(reader, prefix[frameHeaderBytes:]); err != nil {
		return frameHeader{}, nil, err
	}
	header := frameHeader{
		kind:    frameKind(prefix[8]),
		callID:  binary.LittleEndian.Uint64(prefix[10:]),
		timeout: time.Duration(binary.LittleEndian.Uint64(prefix[18:])),
		method:  string(prefix[frameHeaderBytes:]),
	}
	payload := allocate(header, payloadBytes)
	if _, err := io.ReadFull(reader, payload); err != nil {
		return frameHeader{}, nil, err
	}
	checksum := crc32.Update(crc32.Checksum(prefix[4:], castagnoliTable), castagnoliTable, payload)
	if expected := binary.LittleEndian.Uint32(prefix); checksum != expected {
		return frameHeader{}, nil, model.Errorf(model.CodeCorrupt,
			"frame checksum=%08x, expected %08x", checksum, expected)
	}
	return header, payload, nil
}

func encodeError(err error) []byte { return wire.Marshal(model.AsError(err)) }

func decodeError(payload []byte) error {
	var decodedError model.Error
	if err := wire.Unmarshal(payload, &decodedError); err != nil {
		return err
	}
	return &decodedError
}
