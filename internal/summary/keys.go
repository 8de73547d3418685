package summary

import (
	"bytes"
	"strings"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/wire"
)

// separator ends each field of a key but the last.
const separator = "\x00"

// appendField appends a field of a key, and a separator. The field ends at its first separator, if it has one.
func appendField(key, field []byte) []byte {
	field, _, _ = bytes.Cut(field, []byte(separator))
	return append(append(key, field...), separator...)
}

// splitKey returns the first byte of key, which is an enumeration, and the text after it.
func splitKey(key string) (byte, string) {
	if key == "" {
		return 0, ""
	}
	return key[0], key[1:]
}

// Role is the position of a span in the handling of a request by its service.
type Role uint8

// The roles. The values are stored on disk.
const (
	RoleEntry    Role = iota // A request that the service handles.
	RoleOutbound             // A call that the service makes.
	RoleInternal
)

// The OTLP values of SpanKind and StatusCode.
const (
	spanKindInternal = 1
	spanKindServer   = 2
	spanKindClient   = 3
	spanKindProducer = 4
	spanKindConsumer = 5
	statusCodeError  = 2
)

// PeerKeys lists the span attributes that name the target of a call, in order of precedence.
var PeerKeys = [...]string{"peer.service", "server.address", "db.system", "db.system.name", "net.peer.name", "messaging.system"}

// Operation identifies a group of spans.
type Operation struct {
	Role    Role
	PeerKey string // The element of PeerKeys that Peer is the value of. Empty unless Role is RoleOutbound.
	Peer    string
	Name    string // The span name, with NameMask in place of each identifier.
}

// NameMask replaces identifiers in span names, so that a name such as "GET /orders/8731" is not a group of its own.
const NameMask = "<*>"

// ParseOperation parses a key of Summary.Operations.
func ParseOperation(key string) Operation {
	tag, rest := splitKey(key)
	operation := Operation{Role: Role(tag & 3)}
	if peerNumber := int(tag >> 2); peerNumber > 0 && peerNumber <= len(PeerKeys) {
		operation.PeerKey = PeerKeys[peerNumber-1]
	}
	operation.Peer, operation.Name, _ = strings.Cut(rest, separator)
	return operation
}

// appendMaskedName appends name with NameMask in place of each number, and of each word with at least 4 digits.
func appendMaskedName(key, name []byte) []byte {
	for len(name) > 0 {
		length := bytes.IndexAny(name, "/ ?=&,():")
		if length < 0 {
			length = len(name)
		}
		digitCount := 0
		for _, character := range name[:length] {
			if '0' <= character && character <= '9' {
				digitCount++
			}
		}
		if digitCount >= 4 || (digitCount > 0 && digitCount == length) {
			key = append(key, NameMask...)
		} else {
			key = append(key, name[:length]...)
		}
		end := min(length+1, len(name))
		key, name = append(key, name[length:end]...), name[end:]
	}
	return key
}

// Severity is the class of a log record's severity.
type Severity uint8

// The severities. The values are stored on disk.
const (
	SeverityInfo Severity = iota // Also trace, debug and unspecified.
	SeverityWarning
	SeverityError // Also fatal.
)

// GetSeverity classifies an OTLP severity number or, if that is 0, the severity text.
func GetSeverity(number int64, text []byte) Severity {
	const firstWarningNumber, firstErrorNumber = 13, 17
	switch {
	case number >= firstErrorNumber:
		return SeverityError
	case number >= firstWarningNumber:
		return SeverityWarning
	case number > 0 || len(text) < 3:
		return SeverityInfo
	}
	const lowercaseBit = 0x20
	switch string([]byte{text[0] | lowercaseBit, text[1] | lowercaseBit, text[2] | lowercaseBit}) {
	case "err", "fat", "cri", "sev", "pan", "eme", "ale":
		return SeverityError
	case "war", "wrn":
		return SeverityWarning
	default:
		return SeverityInfo
	}
}

// Template identifies a group of log records.
type Template struct {
	Severity Severity
	Text     string
}

// ParseTemplate parses a key of Summary.Templates.
func ParseTemplate(key string) Template {
	tag, text := splitKey(key)
	return Template{Severity(tag), text}
}

// MetricType tells how the points of a metric combine. The values are stored on disk.
type MetricType uint8

// The metric types. A distribution is a histogram or summary, of which only the count and sum are used.
const (
	Gauge MetricType = iota
	DeltaCounter
	DeltaDistribution
	CumulativeCounter
	CumulativeDistribution
)

// IsCumulative reports whether each point includes the preceding points of its series.
func (t MetricType) IsCumulative() bool { return t >= CumulativeCounter }

// IsDistribution reports whether points have a count and a sum instead of a value.
func (t MetricType) IsDistribution() bool {
	return t == DeltaDistribution || t == CumulativeDistribution
}

func getMetricType(series *block.Descriptor) MetricType {
	isDelta := series.Temporality == block.Delta
	switch {
	case series.Kind >= block.Histogram && isDelta:
		return DeltaDistribution
	case series.Kind >= block.Histogram:
		return CumulativeDistribution
	case series.Kind == block.Sum && isDelta:
		return DeltaCounter
	case series.Kind == block.Sum && series.Monotonic:
		return CumulativeCounter
	case series.RemoteWrite:
		for _, suffix := range [...]string{"_total", "_count", "_sum", "_bucket"} {
			if bytes.HasSuffix(series.Name, []byte(suffix)) {
				return CumulativeCounter
			}
		}
	}
	return Gauge
}

// Label is a point attribute in text form.
type Label struct {
	Key   string
	Value string
}

// Metric identifies the series of one metric that have the same point attributes.
type Metric struct {
	Type   MetricType
	Name   string
	Unit   string
	Labels []Label // Sorted by key.
}

// GetMetricKey returns the key in Summary.Metrics of an encoded block.Series. It has no cache, because a fleet can have
// millions of distinct keys.
func GetMetricKey(encodedSeries []byte) string {
	descriptor, _, attributes := block.ParseDescriptor(encodedSeries)
	var storage [256]byte
	key := appendField(appendField(append(storage[:0], byte(getMetricType(&descriptor))), descriptor.Name), descriptor.Unit)
	for message := wire.NewMessage(attributes); message.Next(); {
		if message.Tag != block.SeriesAttributeField<<3|wire.Delimited {
			continue
		}
		name, value := block.ParseKeyValue(message.Bytes())
		text := value.Bytes
		if value.Type != block.String {
			text = value.AppendText(nil)
		}
		key = appendField(appendField(key, name), text)
	}
	return string(key)
}

// ParseMetric parses a key of Summary.Metrics.
func ParseMetric(key string) Metric {
	tag, rest := splitKey(key)
	metric := Metric{Type: MetricType(tag)}
	metric.Name, rest, _ = strings.Cut(rest, separator)
	metric.Unit, rest, _ = strings.Cut(rest, separator)
	for rest != "" {
		var label Label
		label.Key, rest, _ = strings.Cut(rest, separator)
		label.Value, rest, _ = strings.Cut(rest, separator)
		metric.Labels = append(metric.Labels, label)
	}
	return metric
}

// Instance identifies the processes of one version on one host.
type Instance struct {
	Version string
	Host    string
}

// ParseInstance parses a key of Summary.Instances.
func ParseInstance(key string) Instance {
	version, host, _ := strings.Cut(key, separator)
	return Instance{version, host}
}
