package otlp

import (
	"fmt"
	"math"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// The tags of Loki's PushRequest, of its streams and entries, and of google.protobuf.Timestamp.
const (
	tagLokiStream       = 1<<3 | wire.Delimited
	tagLokiLabels       = 1<<3 | wire.Delimited
	tagLokiEntry        = 2<<3 | wire.Delimited
	tagLokiTimestamp    = 1<<3 | wire.Delimited
	tagLokiLine         = 2<<3 | wire.Delimited
	tagLokiMetadata     = 3<<3 | wire.Delimited
	tagLokiName         = 1<<3 | wire.Delimited
	tagLokiValue        = 2<<3 | wire.Delimited
	tagTimestampSeconds = 1<<3 | wire.Varint
	tagTimestampNanos   = 2<<3 | wire.Varint
)

// The limits of a stream's labels and an entry's structured metadata, which bound the memory of a conversion.
const (
	maxLokiLabelBytes = 1 << 20
	maxLokiPairCount  = 16 << 10
)

var lokiLabelParser = parser.NewParser(parser.Options{})

var errMalformedLokiRequest = model.Errorf(model.CodeInvalidArgument,
	"the body is not a Loki PushRequest in protobuf; JSON needs Content-Type: application/json")

func convertLokiProtobuf(body []byte, encoder *lokiEncoder) ([]byte, error) {
	if encoder.reserve != nil {
		sizeBytes := min(EstimateDecompressedSize(EncodingSnappy, body), maxPreallocationRatio*len(body))
		if err := encoder.reserve(int64(sizeBytes)); err != nil {
			return nil, err
		}
	}
	payload, err := Decompressor{LimitBytes: MaxPayloadBytes, Reserve: encoder.reserve}.Decompress(nil, EncodingSnappy, body)
	if model.HasCode(err, model.CodeInvalidArgument) {
		return nil, model.Errorf(model.CodeInvalidArgument, "%v; JSON needs Content-Type: application/json", err)
	} else if err != nil {
		return nil, err
	}
	encoder.grow(len(payload) + len(payload)/8)
	request := wire.NewMessage(payload)
	for request.Next() && encoder.err == nil {
		if request.Tag == tagLokiStream && !convertLokiStream(request.Bytes(), encoder) {
			return nil, errMalformedLokiRequest
		}
	}
	if request.IsMalformed() {
		return nil, errMalformedLokiRequest
	}
	return encoder.finishRequest()
}

func convertLokiStream(data []byte, encoder *lokiEncoder) (isWellFormed bool) {
	var labelText []byte
	for stream := wire.NewMessage(data); stream.Next(); {
		if stream.Tag == tagLokiLabels {
			labelText = stream.Bytes()
		}
	}
	encoder.beginStream(parseLokiLabels(labelText))
	var entry lokiEntry
	stream := wire.NewMessage(data)
	for stream.Next() {
		if stream.Tag == tagLokiEntry {
			if !parseLokiEntry(stream.Bytes(), &entry) {
				return false
			}
			encoder.addEntry(&entry)
		}
	}
	return !stream.IsMalformed()
}

func parseLokiLabels(text []byte) (_ map[string]string, rejection string) {
	if len(text) > maxLokiLabelBytes {
		return nil, fmt.Sprintf("labels of size_bytes=%d exceed limit_bytes=%d", len(text), maxLokiLabelBytes)
	}
	labels, err := lokiLabelParser.ParseMetric(string(text))
	if err != nil {
		return nil, fmt.Sprintf(`labels=%.200q are not of the form {name="value"}`, text)
	}
	return labels.Map(), ""
}

func parseLokiEntry(data []byte, entry *lokiEntry) (isWellFormed bool) {
	*entry = lokiEntry{metadata: entry.metadata[:0]}
	message := wire.NewMessage(data)
	for message.Next() {
		switch message.Tag {
		case tagLokiTimestamp:
			if !entry.parseTimestamp(message.Bytes()) {
				return false
			}
		case tagLokiLine:
			entry.line = message.Bytes()
		case tagLokiMetadata:
			var pair lokiPair
			field := wire.NewMessage(message.Bytes())
			for field.Next() {
				switch field.Tag {
				case tagLokiName:
					pair.name = field.Bytes()
				case tagLokiValue:
					pair.value = field.Bytes()
				}
			}
			if field.IsMalformed() {
				return false
			}
			entry.addMetadata(pair)
		}
	}
	return !message.IsMalformed()
}

func (e *lokiEntry) parseTimestamp(data []byte) (isWellFormed bool) {
	var seconds, nanos int64
	timestamp := wire.NewMessage(data)
	for timestamp.Next() {
		switch timestamp.Tag {
		case tagTimestampSeconds:
			seconds = int64(timestamp.Scalar)
		case tagTimestampNanos:
			nanos = int64(int32(timestamp.Scalar))
		}
	}
	if e.timeNanos = seconds*int64(time.Second) + nanos; seconds < 0 || seconds > math.MaxInt64/int64(time.Second)-3 {
		e.timeNanos, e.rejection = 0, fmt.Sprintf("timestamp seconds=%d is outside the years 1970 to 2262", seconds)
	}
	return !timestamp.IsMalformed()
}

func (e *lokiEntry) addMetadata(pair lokiPair) {
	if len(e.metadata) < maxLokiPairCount {
		e.metadata = append(e.metadata, pair)
	} else if e.rejection == "" {
		e.rejection = fmt.Sprintf("the structured metadata exceeds limit_count=%d", maxLokiPairCount)
	}
}
