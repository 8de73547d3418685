package kernel

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/wire"
)

// member maps a field of an OTLP message to a member of a JSON object. A member without occurrences is omitted.
type member struct {
	name        string
	fieldNumber uint64
	// appendValue appends the JSON of one occurrence. With a container, that is a comma-separated list of elements.
	appendValue func(buffer []byte, occurrence *wire.Message) []byte
	container   string // "[]" or "{}" for a repeated field.
}

var (
	eventMembers = []member{{"time", 1, appendTimeField, ""}, {"name", 2, appendStringField, ""},
		{"attributes", 3, appendKeyValueField, "{}"}}
	linkMembers = []member{
		{"trace_id", 1, appendIDField, ""},
		{"span_id", 2, appendIDField, ""},
		{"trace_state", 3, appendStringField, ""},
		{"attributes", 4, appendKeyValueField, "{}"},
	}
	exemplarMembers = []member{
		{"time", 2, appendTimeField, ""},
		{"value", 3, appendDoubleField, ""},
		{"value", 6, appendIntField, ""},
		{"trace_id", 5, appendIDField, ""},
		{"span_id", 4, appendIDField, ""},
		{"attributes", 7, appendKeyValueField, "{}"},
	}
	bucketMembers   = []member{{"offset", 1, appendZigzagField, ""}, {"counts", 2, appendUnsignedField, "[]"}}
	quantileMembers = []member{{"q", 1, appendDoubleField, ""}, {"value", 2, appendDoubleField, ""}}

	logMembers  = []member{{"event_name", 12, appendStringField, ""}}
	spanMembers = []member{
		{"trace_state", 3, appendStringField, ""},
		{"events", 11, newMessageAppender(eventMembers), "[]"},
		{"links", 13, newMessageAppender(linkMembers), "[]"},
	}
	pointMembers = [...][]member{
		block.Gauge:     {{"exemplars", 5, newMessageAppender(exemplarMembers), "[]"}},
		block.Sum:       {{"exemplars", 5, newMessageAppender(exemplarMembers), "[]"}},
		block.Histogram: {{"exemplars", 8, newMessageAppender(exemplarMembers), "[]"}},
		block.ExponentialHistogram: {
			{"scale", 6, appendZigzagField, ""},
			{"zero_count", 7, appendUnsignedField, ""},
			{"zero_threshold", 14, appendDoubleField, ""},
			{"positive_buckets", 8, newMessageAppender(bucketMembers), ""},
			{"negative_buckets", 9, newMessageAppender(bucketMembers), ""},
			{"native_buckets", otlp.NativeHistogramField, appendNativeBuckets, "[]"},
			{"exemplars", 11, newMessageAppender(exemplarMembers), "[]"},
		},
		block.Summary: {{"quantiles", 6, newMessageAppender(quantileMembers), "[]"}},
	}
)

// appendDetails appends the members of a record that are not fields: buckets, events, links, exemplars, etc.
func appendDetails(buffer []byte, source *block.Block, row int) []byte {
	members := logMembers
	switch source.Signal {
	case model.Traces:
		members = spanMembers
	case model.Metrics:
		series := source.GetSeries(row)
		members = pointMembers[series.Kind]
		if series.Kind == block.Histogram {
			buffer = append(buffer, `"bounds":[`...)
			for _, bound := range series.Bounds {
				buffer = append(appendJSON(buffer, block.NewFloat(bound)), ',')
			}
			buckets, _ := source.FindValue(block.ColumnBuckets, row)
			buffer = append(block.CloseJSONContainer(buffer, ']'), `,"buckets":`...)
			buffer = append(appendJSON(buffer, block.Value{Type: block.IntList, List: buckets.List}), ',')
		}
		if source.FindColumn(block.ColumnFlags, block.Int).GetRowInt(row)&block.FlagNoRecordedValue != 0 {
			buffer = append(buffer, `"stale":true,`...)
		}
	default:
	}
	return appendMessageMembers(buffer, members, source.FindColumn(block.ColumnExtra, block.Bytes).GetRowBytes(row))
}

func appendMessageMembers(buffer []byte, members []member, data []byte) []byte {
	if len(data) == 0 {
		return buffer
	}
	for _, m := range members {
		start := len(buffer)
		buffer = append(append(AppendJSONString(buffer, m.name), ':'), m.container[:len(m.container)/2]...)
		valueStart := len(buffer)
		for message := wire.NewMessage(data); message.Next(); {
			if message.Tag>>3 != m.fieldNumber {
				continue
			}
			if m.container == "" {
				buffer = buffer[:valueStart] // The last occurrence wins, as in protobuf.
			}
			previousLength := len(buffer)
			buffer = m.appendValue(buffer, &message)
			if len(buffer) > previousLength {
				buffer = append(buffer, ',')
			}
		}
		if len(buffer) == valueStart {
			buffer = buffer[:start]
		} else if m.container != "" {
			buffer = append(block.CloseJSONContainer(buffer, m.container[1]), ',')
		}
	}
	return buffer
}

func newMessageAppender(members []member) func([]byte, *wire.Message) []byte {
	return func(buffer []byte, occurrence *wire.Message) []byte {
		return block.CloseJSONContainer(appendMessageMembers(append(buffer, '{'), members, getDelimited(occurrence)),
			'}')
	}
}

// getDelimited returns nil for a field of another wire type.
func getDelimited(occurrence *wire.Message) []byte {
	if occurrence.Tag&7 != wire.Delimited {
		return nil
	}
	return occurrence.Bytes()
}

func appendStringField(buffer []byte, occurrence *wire.Message) []byte {
	return AppendJSONString(buffer, getDelimited(occurrence))
}

func appendIDField(buffer []byte, occurrence *wire.Message) []byte {
	return append(hex.AppendEncode(append(buffer, '"'), getDelimited(occurrence)), '"')
}

func appendKeyValueField(buffer []byte, occurrence *wire.Message) []byte {
	key, value := block.ParseKeyValue(getDelimited(occurrence))
	return appendJSON(append(AppendJSONString(buffer, key), ':'), value)
}

func appendTimeField(buffer []byte, occurrence *wire.Message) []byte {
	return appendTimeJSON(buffer, int64(occurrence.Scalar))
}

func appendDoubleField(buffer []byte, occurrence *wire.Message) []byte {
	return appendJSON(buffer, block.Value{Type: block.Float, Int: int64(occurrence.Scalar)})
}

func appendIntField(buffer []byte, occurrence *wire.Message) []byte {
	return appendJSON(buffer, block.NewInt(int64(occurrence.Scalar)))
}

func appendZigzagField(buffer []byte, occurrence *wire.Message) []byte {
	return strconv.AppendInt(buffer, int64(occurrence.Scalar>>1)^-int64(occurrence.Scalar&1), 10)
}

// appendUnsignedField appends one number, or the numbers of a packed field.
func appendUnsignedField(buffer []byte, occurrence *wire.Message) []byte {
	if occurrence.Tag&7 != wire.Delimited {
		return appendUnsignedJSON(buffer, occurrence.Scalar)
	}
	start := len(buffer)
	for packedBytes := occurrence.Bytes(); len(packedBytes) > 0; {
		value, size := binary.Uvarint(packedBytes)
		if size <= 0 {
			break
		}
		if len(buffer) > start {
			buffer = append(buffer, ',')
		}
		buffer, packedBytes = appendUnsignedJSON(buffer, value), packedBytes[size:]
	}
	return buffer
}

// appendNativeBuckets appends the buckets of a remote write histogram, which ingest has validated.
func appendNativeBuckets(buffer []byte, occurrence *wire.Message) []byte {
	parsedValue, err := otlp.ParseNativeHistogram(getDelimited(occurrence))
	if err != nil || parsedValue.Validate() != nil {
		return buffer
	}
	start := len(buffer)
	for iterator := parsedValue.AllBucketIterator(); iterator.Next(); {
		if len(buffer) > start {
			buffer = append(buffer, ',')
		}
		bucket := iterator.At()
		buffer = appendJSON(append(buffer, `{"lower":`...), block.NewFloat(bucket.Lower))
		buffer = appendJSON(append(buffer, `,"upper":`...), block.NewFloat(bucket.Upper))
		buffer = append(appendJSON(append(buffer, `,"count":`...), block.NewFloat(bucket.Count)), '}')
	}
	return buffer
}
