// Package ingest admits batches and routes them to the leader of their shard.
package ingest

import (
	"context"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

// InternalTenantPrefix starts the names of the tenants that the store writes itself. They have no tenant limits.
const InternalTenantPrefix = "\x00"

var errNotImplemented = model.Errorf(model.CodeUnavailable, "package ingest is not implemented")

// Service is the ingest path of one node.
type Service struct{}

// Ticket is the memory reserved for one request.
type Ticket struct{}

// Admit reserves memory for a request body of contentLength bytes, or 0 if the length is unknown.
// The error is CodeRateLimited or CodeUnavailable. The caller releases the ticket after Write.
func (s *Service) Admit(ctx context.Context, tenant string, signal model.Signal, contentLength int64) (*Ticket, error) {
	return nil, errNotImplemented
}

// Grow reserves byteCount more bytes, while a body of unknown length is read.
func (t *Ticket) Grow(byteCount int64) error { return errNotImplemented }

// Release returns the reserved memory.
func (t *Ticket) Release() {}

// Result describes an acknowledged batch.
type Result struct {
	Duplicate       bool
	Sequence        uint64
	Position        model.LogPosition // The commit token.
	RejectedCount   int64
	RejectedMessage string
	// The numbers of stored remote write float samples, native histograms and exemplars.
	SampleCount, HistogramCount, ExemplarCount int64
}

// Request is one batch as its sender submitted it.
type Request struct {
	Tenant   string
	Signal   model.Signal
	Format   otlp.Format
	IsJSON   bool // Body is OTLP JSON.
	Encoding otlp.Encoding
	Body     []byte // Not retained after Write returns.

	Source       string // Empty derives it from the payload.
	Session      string
	Sequence     uint64 // Zero if the sender has no counter.
	BatchID      string
	Watermark    int64 // Unix nanoseconds. Valid if HasWatermark.
	HasWatermark bool
	Closed       bool
}

// Write stores a batch and returns once it is durable on two nodes.
func (s *Service) Write(ctx context.Context, request Request) (Result, error) {
	return Result{}, errNotImplemented
}
