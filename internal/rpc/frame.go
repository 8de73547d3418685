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

func validateFrame(header frameHeader, segments [][]byte) (payloadBytes int, err error) {
	for _, segment := range segments {
		payloadBytes += len(segment)
	}
	if payloadBytes > MaxPayloadBytes || len(header.method) > math.MaxUint8 {
		return 0, model.Errorf(model.CodeTooLarge, "method=%q with payload_bytes=%d exceeds %d name bytes or %d payload bytes",
			header.method, payloadBytes, math.MaxUint8, MaxPayloadBytes)
	}
	return payloadBytes, nil
}

func appendFrame(buffer []byte, header frameHeader, segments ...[]byte) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint64(buffer, 0) // Checksum and payload length.
	buffer = append(buffer, byte(header.kind), byte(len(header.method)))
	buffer = binary.LittleEndian.AppendUint64(buffer, header.callID)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(header.timeout))
	buffer = append(buffer, header.method...)
	payloadStart := len(buffer)
	for _, segment := range segments {
		buffer = append(buffer, segment...)
	}
	binary.LittleEndian.PutUint32(buffer[start+4:], uint32(len(buffer)-payloadStart))
	binary.LittleEndian.PutUint32(buffer[start:], crc32.Checksum(buffer[start+4:], castagnoliTable))
	return buffer
}

// readFrame returns the next frame. The payload is newly allocated.
func readFrame(reader io.Reader, maxPayloadBytes int) (frameHeader, []byte, error) {
	var fixed [frameHeaderBytes]byte
	if _, err := io.ReadFull(reader, fixed[:]); err != nil {
		return frameHeader{}, nil, err
	}
	payloadBytes, methodBytes := int(binary.LittleEndian.Uint32(fixed[4:])), int(fixed[9])
	if payloadBytes > maxPayloadBytes {
		return frameHeader{}, nil, model.Errorf(model.CodeCorrupt, "frame payload_bytes=%d exceeds %d", payloadBytes, maxPayloadBytes)
	}
	body := make([]byte, methodBytes+payloadBytes)
	if _, err := io.ReadFull(reader, body); err != nil {
		return frameHeader{}, nil, err
	}
	checksum := crc32.Update(crc32.Checksum(fixed[4:], castagnoliTable), castagnoliTable, body)
	if expected := binary.LittleEndian.Uint32(fixed[:]); checksum != expected {
		return frameHeader{}, nil, model.Errorf(model.CodeCorrupt, "frame checksum=%08x, expected %08x", checksum, expected)
	}
	return frameHeader{
		kind:    frameKind(fixed[8]),
		callID:  binary.LittleEndian.Uint64(fixed[10:]),
		timeout: time.Duration(binary.LittleEndian.Uint64(fixed[18:])),
		method:  string(body[:methodBytes]),
	}, body[methodBytes:], nil
}

func encodeError(err error) []byte { return wire.Marshal(model.AsError(err)) }

func decodeError(payload []byte) error {
	var decoded model.Error
	if err := wire.Unmarshal(payload, &decoded); err != nil {
		return err
	}
	return &decoded
}
