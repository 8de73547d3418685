package ingest

import (
	"context"
	"fmt"

	"github.com/zeebo/xxh3"
)

// FingerprintBytes is the length of the prefix of a body by which the retries of a refused batch are recognized.
const FingerprintBytes = 4 << 10

type fingerprintReaderKey struct{}

// WithPrefixReader returns a context for the Admit of request, whose body is not yet read. Admit calls readPrefix only
// if it refuses the request. readPrefix returns the first FingerprintBytes of the body, all of a shorter one, or nil if
// they are unavailable.
func WithPrefixReader(ctx context.Context, request *Request, readPrefix func() []byte) context.Context {
	return context.WithValue(ctx, fingerprintReaderKey{}, func() uint64 {
		if prefix := readPrefix(); prefix != nil {
			return getFingerprint(request, prefix)
		}
		return 0
	})
}

// readFingerprint returns zero if the prefix of the body is unavailable.
func readFingerprint(ctx context.Context) uint64 {
	if read, exists := ctx.Value(fingerprintReaderKey{}).(func() uint64); exists {
		return read()
	}
	return 0
}

// getFingerprint returns a value that every exact retry of request with body has. It includes the headers that identify
// a batch, because all heartbeats have the same body.
func getFingerprint(request *Request, body []byte) uint64 {
	identity := fmt.Sprintf("%q %q %d %q", request.Source, request.Session, request.Sequence, request.BatchID)
	return xxh3.HashSeed(body[:min(len(body), FingerprintBytes)], xxh3.HashString(identity))
}
