// Package otlptest generates OTLP requests that use the whole data model, and compares their records.
package otlptest

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	metricspb "go.opentelemetry.io/proto/otlp/metrics/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/model"
)

// NewRequest returns an empty request message of signal.
func NewRequest(signal model.Signal) proto.Message {
	return [model.SignalCount]proto.Message{
		model.Metrics: &metricspb.MetricsData{}, model.Traces: &tracepb.TracesData{}, model.Logs: &logspb.LogsData{},
	}[signal]
}

// Marshal returns the protobuf encoding of message, whose strings must be valid UTF-8.
func Marshal(message proto.Message) []byte {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		panic(err)
	}
	return data
}

// GenerateRequest returns a generator of valid requests with record times in times. It draws fields from the protobuf
// descriptors, so it covers every field that OTLP has.
func GenerateRequest(signal model.Signal, times model.TimeRange) *rapid.Generator[proto.Message] {
	return rapid.Custom(func(t *rapid.T) proto.Message {
		request := NewRequest(signal)
		generator{t, times}.fillMessage(request.ProtoReflect(), 0)
		return request
	})
}

type generator struct {
	t     *rapid.T
	times model.TimeRange
}

var (
	// Few keys, so that records share and repeat them with different types.
	keyGenerator = rapid.SampledFrom([]string{
		"service.name", "host.name", "a", "a.b", "A", "", "ключ", strings.Repeat("k", 130),
	})
	textGenerator = rapid.OneOf(rapid.SampledFrom(
		[]string{"", "x", "paid 007 of 1.50 to 0xFF", strings.Repeat("long ", 40)}), rapid.StringN(0, 20, -1))
	floatGenerator = rapid.OneOf(rapid.Float64(), rapid.SampledFrom([]float64{
		math.Copysign(0, -1), 0.1, 12.5, math.Inf(1), math.Inf(-1), math.NaN(),
		math.Float64frombits(0x7ff0000000000002),
	}))
)

func (g generator) fillMessage(message protoreflect.Message, depth int) {
	const maxDepth = 10
	fields := message.Descriptor().Fields()
	for _, index := range rapid.Permutation(makeIndexes(fields.Len())).Draw(g.t, "field order") {
		field := fields.Get(index)
		name := string(field.Name())
		isGroup := strings.HasPrefix(name, "resource_") || strings.HasPrefix(name, "scope_")
		switch {
		// Only profiles use the fields with the suffix _strindex.
		case strings.HasSuffix(name, "_strindex"), field.Message() != nil && depth >= maxDepth:
		case field.IsList():
			list := message.Mutable(field).List()
			count := rapid.IntRange(0, 3).Draw(g.t, name)
			if isGroup {
				count = 1 + count/2
			}
			for range count {
				list.Append(g.drawValue(field, list.NewElement(), depth))
			}
		case rapid.IntRange(0, 3).Draw(g.t, name) != 1:
			message.Set(field, g.drawValue(field, message.NewField(field), depth))
		}
	}
	g.makeValid(message.Interface())
}

func makeIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

func (g generator) drawValue(
	field protoreflect.FieldDescriptor, empty protoreflect.Value, depth int,
) protoreflect.Value {
	name := string(field.Name())
	switch field.Kind() {
	case protoreflect.MessageKind:
		g.fillMessage(empty.Message(), depth+1)
		return empty
	case protoreflect.StringKind:
		if name == "key" {
			return protoreflect.ValueOf(keyGenerator.Draw(g.t, name))
		}
		return protoreflect.ValueOf(textGenerator.Draw(g.t, name))
	case protoreflect.BytesKind:
		size := map[string]int{"trace_id": 16, "span_id": 8, "parent_span_id": 8}[name]
		if size == 0 {
			return protoreflect.ValueOf(rapid.SliceOfN(rapid.Byte(), 0, 5).Draw(g.t, name))
		}
		id := rapid.SliceOfN(rapid.Byte(), size, size).Draw(g.t, name)
		id[size-1] |= 1
		return protoreflect.ValueOf(id)
	case protoreflect.EnumKind:
		return protoreflect.ValueOf(
			protoreflect.EnumNumber(rapid.IntRange(0, field.Enum().Values().Len()-1).Draw(g.t, name)))
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(rapid.Bool().Draw(g.t, name))
	case protoreflect.DoubleKind:
		return protoreflect.ValueOf(floatGenerator.Draw(g.t, name))
	case protoreflect.Int32Kind, protoreflect.Sint32Kind:
		return protoreflect.ValueOf(rapid.Int32().Draw(g.t, name))
	case protoreflect.Int64Kind, protoreflect.Sfixed64Kind:
		return protoreflect.ValueOf(rapid.Int64().Draw(g.t, name))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return protoreflect.ValueOf(rapid.Uint32().Draw(g.t, name))
	default:
		return protoreflect.ValueOf(rapid.Uint64().Draw(g.t, name))
	}
}

func (g generator) drawTime() uint64 {
	return uint64(g.times.Start + rapid.Int64Range(0, g.times.End-g.times.Start-1).Draw(g.t, "time"))
}

func (g generator) makeValid(message proto.Message) {
	switch typedValue := message.(type) {
	case *tracepb.Span:
		typedValue.StartTimeUnixNano, typedValue.EndTimeUnixNano = g.drawTime(), g.drawTime()
	case *logspb.LogRecord:
		if typedValue.TimeUnixNano != 0 {
			typedValue.TimeUnixNano = g.drawTime()
		} else {
			typedValue.ObservedTimeUnixNano = g.drawTime()
		}
	case *metricspb.Metric:
		typedValue.Name += "m"
	case *metricspb.NumberDataPoint:
		typedValue.TimeUnixNano = g.drawTime()
		if typedValue.Value == nil {
			typedValue.Flags |= uint32(metricspb.DataPointFlags_DATA_POINT_FLAGS_NO_RECORDED_VALUE_MASK)
		}
	case *metricspb.HistogramDataPoint:
		typedValue.TimeUnixNano = g.drawTime()
		typedValue.ExplicitBounds = slices.Compact(
			slices.Sorted(slices.Values(slices.DeleteFunc(typedValue.ExplicitBounds, math.IsNaN))))
		if len(typedValue.BucketCounts) > 0 {
			typedValue.BucketCounts = append(typedValue.BucketCounts, 1, 0, 2)[:len(typedValue.ExplicitBounds)+1]
		}
	case *metricspb.ExponentialHistogramDataPoint:
		typedValue.TimeUnixNano, typedValue.Scale = g.drawTime(), rapid.Int32Range(-10, 20).Draw(g.t, "scale")
	case *metricspb.SummaryDataPoint:
		typedValue.TimeUnixNano = g.drawTime()
	}
}

// ListRecords returns one sorted line per record of the requests, with its resource, scope and metric.
// Lines are equal if and only if the records are equal bit for bit, apart from the order of attributes and the
// difference between an absent and an empty message.
func ListRecords(signal model.Signal, payloads ...[]byte) ([]string, error) {
	request := NewRequest(signal)
	if err := proto.Unmarshal(bytes.Join(payloads, nil), request); err != nil {
		return nil, err
	}
	normalize(request.ProtoReflect())
	records := appendRecords(nil, "", request.ProtoReflect())
	slices.Sort(records)
	return records, nil
}

// childFields are the fields that lead from a request to its records.
var childFields = []protoreflect.Name{
	"resource_metrics", "resource_spans", "resource_logs", "scope_metrics", "scope_spans", "scope_logs",
	"metrics", "spans", "log_records", "gauge", "sum", "histogram", "exponential_histogram", "summary", "data_points",
}

// appendRecords removes the children of message as it visits them.
func appendRecords(records []string, parents string, message protoreflect.Message) []string {
	var children []protoreflect.Message
	isRecord := true
	for _, name := range childFields {
		field := message.Descriptor().Fields().ByName(name)
		if field == nil || field.Message() == nil {
			continue
		}
		isRecord = false
		if field.IsList() {
			for index := range message.Get(field).List().Len() {
				children = append(children, message.Get(field).List().Get(index).Message())
			}
		} else if message.Has(field) {
			children = append(children, message.Get(field).Message())
		}
		message.Clear(field)
	}
	parents += fmt.Sprintf("%s{%s}%x ", message.Descriptor().Name(),
		prototext.MarshalOptions{}.Format(message.Interface()), Marshal(message.Interface()))
	if isRecord {
		return append(records, parents)
	}
	for _, child := range children {
		records = appendRecords(records, parents, child)
	}
	return records
}

func normalize(message protoreflect.Message) {
	if record, hasAttributes := message.Interface().(interface{ GetAttributes() []*commonpb.KeyValue }); hasAttributes {
		slices.SortStableFunc(record.GetAttributes(), func(a, b *commonpb.KeyValue) int {
			return strings.Compare(a.GetKey(), b.GetKey())
		})
	}
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil:
		case field.IsList():
			for index := range value.List().Len() {
				normalize(value.List().Get(index).Message())
			}
		default:
			if normalize(value.Message()); field.ContainingOneof() == nil &&
				proto.Size(value.Message().Interface()) == 0 {
				message.Clear(field)
			}
		}
		return true
	})
}
