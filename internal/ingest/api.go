// Package ingest admits batches and routes them to the leader of their shard.
package ingest

import (
	"context"

	"github.com/epochstore/epochstore/internal/model"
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
}
