package callgraph

import (
	"cmp"
	"encoding/hex"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Span is a request, a call or a wait for a pool. Other spans count as the own time of the nearest such ancestor.
type Span struct {
	*Operation
	EndNanos, Duration int64
	// OwnNanos is the part of Duration during which none of Children ran.
	OwnNanos int64
	Outcome  semconv.Outcome
	IsEntry  bool
	// IsComplete is false if the span started before its sample, which can then lack some of its children. A
	// failed span that is too long for the sample counts as complete, because the call that it waited for ends with it.
	IsComplete bool
	Parent     *Span
	// Children are sorted by start time. They exclude consumers, for which a producer does not wait.
	Children []*Span
	// InnerSpans are the internal spans that OwnNanos includes.
	InnerSpans []*Span

	Block *block.Block
	Row   int

	origin         *atomic.Pointer[block.Origin] // Shared by the spans of Block with the same origin.
	traceHash      uint64
	id, parentID   int64
	hasRemoteChild bool
}

// GetStart returns the start time in Unix nanoseconds.
func (s *Span) GetStart() int64 { return s.EndNanos - s.Duration }

// GetHandler returns the request that a service recorded for the call s, or nil.
func (s *Span) GetHandler() *Span {
	for index := len(s.Children) - 1; index >= 0 && !s.IsEntry; index-- {
		if s.Children[index].IsEntry {
			return s.Children[index]
		}
	}
	return nil
}

// GetEntry returns s if it is a request, and otherwise the request during which it ran, or nil.
func (s *Span) GetEntry() *Span {
	for s != nil && !s.IsEntry {
		s = s.Parent
	}
	return s
}

// GetTraceID returns the trace ID in hexadecimal.
func (s *Span) GetTraceID() string {
	return hex.EncodeToString(s.Block.FindColumn(block.ColumnTraceID, block.Bytes).GetRowBytes(s.Row))
}

// GetTraceHash is equal for the spans of one trace, and far cheaper than GetTraceID.
func (s *Span) GetTraceHash() uint64 { return s.traceHash }

// HasTraceID reports whether GetTraceID is not empty.
func (s *Span) HasTraceID() bool { return s.traceHash != emptyTraceHash }

var emptyTraceHash = xxh3.Hash(nil)

// GetOrigin is Block.GetOrigin, but parses each origin once. The caller must not modify the result.
func (s *Span) GetOrigin() *block.Origin {
	if s.origin.Load() == nil {
		s.origin.Store(s.Block.GetOrigin(s.Row))
	}
	return s.origin.Load()
}

// GetExtra returns the block.ColumnExtra of s.
func (s *Span) GetExtra() []byte {
	return s.Block.FindColumn(block.ColumnExtra, block.Bytes).GetRowBytes(s.Row)
}

// FindField returns the key and the text of the first attribute that holds field, or two empty strings.
func (s *Span) FindField(field semconv.SpanField) (key, text string) {
	for _, key := range semconv.SpanKeys[field] {
		if value, isFound := s.Block.FindValue(block.AttributePrefix+key, s.Row); isFound {
			return key, value.String()
		}
	}
	return "", ""
}

// FindHost returns the first of semconv.AddressKeys that names a host, and that host, or two empty strings.
func (s *Span) FindHost() (key, host string) {
	for _, key := range semconv.AddressKeys {
		value := s.Block.FindColumn(block.AttributePrefix+key, block.String).GetRowBytes(s.Row)
		if len(value) == 0 {
			continue
		} else if host := semconv.ParseHost(string(value)); host != "" {
			return key, host
		}
	}
	return "", ""
}

// GetStatusCodes returns the HTTP status and the gRPC code, each 0 if absent.
func (s *Span) GetStatusCodes() (httpStatus, grpcCode int64) {
	_, httpText := s.FindField(semconv.FieldHTTPStatus)
	_, grpcText := s.FindField(semconv.FieldRPCStatus)
	return semconv.ParseHTTPStatus([]byte(httpText)), semconv.ParseGRPCCode([]byte(grpcText))
}

// GetErrorMessage returns the exception or status message of s or of one of its InnerSpans, or else its error type.
func (s *Span) GetErrorMessage() string {
	for _, span := range append([]*Span{s}, s.InnerSpans...) {
		if message := span.getOwnMessage(); message != "" {
			return message
		}
	}
	_, errorType := s.FindField(semconv.FieldErrorType)
	return errorType
}

func (s *Span) getOwnMessage() string {
	status := s.Block.FindColumn(block.ColumnStatusMessage, block.String).GetRowBytes(s.Row)
	return cmp.Or(block.GetExceptionMessage(s.GetExtra()), string(status))
}

// Reference identifies a span.
type Reference struct {
	TraceID string // In hexadecimal.
	SpanID  int64
}

// GetTraceHash returns the Span.GetTraceHash of the spans of the trace of r.
func (r Reference) GetTraceHash() uint64 {
	traceID, _ := hex.DecodeString(r.TraceID) // This package has encoded it.
	return xxh3.Hash(traceID)
}

// GetReference returns the Reference of s.
func (s *Span) GetReference() Reference { return Reference{s.GetTraceID(), s.id} }

// GetProducer returns the first link of the consumer span s, or else its parent. SpanID is 0 if it has neither.
func (s *Span) GetProducer() (producer Reference) {
	block.VisitLinks(s.GetExtra(), func(traceID []byte, spanID int64) {
		producer = cmp.Or(producer, Reference{hex.EncodeToString(traceID), spanID})
	})
	return cmp.Or(producer, Reference{s.GetTraceID(), s.parentID})
}
