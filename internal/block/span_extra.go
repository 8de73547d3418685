package block

import (
	"cmp"
	"encoding/binary"

	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// The tags of the fields of OTLP's Span, Span.Event, Span.Link and LogRecord that are read from ColumnExtra.
const (
	tagTraceState   = 3<<3 | wire.Delimited
	tagEvent        = 11<<3 | wire.Delimited
	tagLink         = 13<<3 | wire.Delimited
	tagEventName    = 2<<3 | wire.Delimited
	tagLogEventName = 12<<3 | wire.Delimited
	tagLinkTraceID  = 1<<3 | wire.Delimited
	tagLinkSpanID   = 2<<3 | wire.Delimited
)

// GetTraceState returns the W3C trace state in the ColumnExtra value of a span, which it aliases.
func GetTraceState(extra []byte) []byte { return findField(extra, tagTraceState) }

// VisitLinks calls visit for each valid link in the ColumnExtra value of a span. spanID is as in ColumnSpanID.
func VisitLinks(extra []byte, visit func(traceID []byte, spanID int64)) {
	for message := wire.NewMessage(extra); message.Next(); {
		if message.Tag != tagLink {
			continue
		}
		traceID, spanID := findField(message.Bytes(), tagLinkTraceID), findField(message.Bytes(), tagLinkSpanID)
		if len(traceID) == 16 && len(spanID) == 8 {
			visit(traceID, int64(binary.BigEndian.Uint64(spanID)))
		}
	}
}

// VisitEvents calls visit with the attributes of each event in the ColumnExtra value of a span.
func VisitEvents(extra []byte, visit func(attributes []Attribute)) {
	const eventAttributesField = 3
	for message := wire.NewMessage(extra); message.Next(); {
		if message.Tag == tagEvent {
			visit(ParseAttributes(message.Bytes(), eventAttributesField))
		}
	}
}

// VisitEventNames calls visit with the name of each named event in the ColumnExtra value of a span.
func VisitEventNames(extra []byte, visit func(name []byte)) {
	for message := wire.NewMessage(extra); message.Next(); {
		if message.Tag != tagEvent {
			continue
		}
		if name := findField(message.Bytes(), tagEventName); len(name) > 0 {
			visit(name)
		}
	}
}

// GetEventName returns the event name in the ColumnExtra value of a log record, which it aliases.
func GetEventName(extra []byte) []byte { return findField(extra, tagLogEventName) }

// GetExceptionMessage returns the message, or else the type, of the last exception event of a span, or "".
func GetExceptionMessage(extra []byte) (message string) {
	VisitEvents(extra, func(attributes []Attribute) {
		message = cmp.Or(findFirstText(attributes, semconv.ExceptionKeys), message)
	})
	return message
}

// VisitFeatureFlags calls visit for each evaluation of a feature flag among the events of a span.
func VisitFeatureFlags(extra []byte, visit func(key, variant string)) {
	VisitEvents(extra, func(attributes []Attribute) {
		if key := findFirstText(attributes, semconv.FlagKeyKeys); key != "" {
			visit(key, findFirstText(attributes, semconv.FlagVariantKeys))
		}
	})
}

// findFirstText returns the first nonempty text of the attributes with keys.
func findFirstText(attributes []Attribute, keys []string) string {
	for _, key := range keys {
		if value, exists := FindAttribute(attributes, key); exists && value.String() != "" {
			return value.String()
		}
	}
	return ""
}

// findField returns the first length-delimited field of data with the given tag, or nil.
func findField(data []byte, tag uint64) []byte {
	for message := wire.NewMessage(data); message.Next(); {
		if message.Tag == tag {
			return message.Bytes()
		}
	}
	return nil
}
