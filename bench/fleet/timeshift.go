package main

import (
	"bytes"
	"encoding/binary"
	"io"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"google.golang.org/protobuf/encoding/protowire"
)

const remoteWritePath = "/prometheus/api/v1/write"

// timeFields selects protobuf fields by number. A nil value is a timestamp; any other is a message that has some.
type timeFields map[protowire.Number]timeFields

// selectPointTimes selects the start, end and exemplar times of a metric's data points.
func selectPointTimes(exemplarField protowire.Number) timeFields {
	return timeFields{1: {2: nil, 3: nil, exemplarField: {2: nil}}}
}

// In OTLP, the fields 1, 2 and 2 lead from a request through resources and scopes to the records.
var timeFieldsByPath = map[string]timeFields{
	"/v1/traces": {1: {2: {2: {7: nil, 8: nil, 11: {1: nil}}}}},
	"/v1/logs":   {1: {2: {2: {1: nil, 11: nil}}}},
	"/v1/metrics": {1: {2: {2: {
		5: selectPointTimes(5), 7: selectPointTimes(5), 9: selectPointTimes(8), 10: selectPointTimes(11),
	}}}},
	remoteWritePath: {1: {2: {2: nil}}},
}

// shiftRequest returns a request of the Collector (gzip) or Prometheus (Snappy) with offset added to its timestamps.
func shiftRequest(request event, offset time.Duration) (event, error) {
	message, err := decompressBody(request)
	if err != nil {
		return request, err
	}
	err = shiftTimestamps(message, timeFieldsByPath[request.Path], offset)
	if request.Path == remoteWritePath {
		request.Body = snappy.Encode(nil, message)
	} else {
		request.Body, request.Header = message, request.Header.Clone()
		request.Header.Del("Content-Encoding")
	}
	return request, err
}

func decompressBody(request event) ([]byte, error) {
	if request.Path == remoteWritePath {
		return snappy.Decode(nil, request.Body)
	}
	reader, err := gzip.NewReader(bytes.NewReader(request.Body))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}

// shiftTimestamps modifies message in place. A fixed64 is in nanoseconds. A varint is in milliseconds, and has six
// bytes from 1971 to 2109.
func shiftTimestamps(message []byte, fields timeFields, offset time.Duration) error {
	for len(message) > 0 {
		number, wireType, fieldLength := protowire.ConsumeField(message)
		if fieldLength < 0 {
			return protowire.ParseError(fieldLength)
		}
		value := message[protowire.SizeTag(number):fieldLength]
		message = message[fieldLength:]
		nestedFields, isSelected := fields[number]
		switch {
		case !isSelected:
		case nestedFields != nil:
			nestedMessage, _ := protowire.ConsumeBytes(value)
			if err := shiftTimestamps(nestedMessage, nestedFields, offset); err != nil {
				return err
			}
		case wireType == protowire.VarintType:
			millis, _ := binary.Uvarint(value)
			binary.PutUvarint(value, millis+uint64(offset.Milliseconds()))
		default:
			binary.LittleEndian.PutUint64(value, binary.LittleEndian.Uint64(value)+uint64(offset))
		}
	}
	return nil
}
