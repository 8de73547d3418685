package ingest

import (
	"context"

	"github.com/zeebo/xxh3"
)

// FingerprintBytes is the length of the prefix of a body by which the retries of a refused batch are recognized.
const FingerprintBytes = 4 << 10

type prefixReaderKey struct{}

// WithPrefixReader returns a context for Admit, which calls readPrefix only if it refuses the request. readPrefix
// returns the first FingerprintBytes of the body, all of a shorter one, or nil if they are unavailable.
func WithPrefixReader(ctx context.Context, readPrefix func() []byte) context.Context {
	return context.WithValue(ctx, prefixReaderKey{}, readPrefix)
}

func readBodyPrefix(ctx context.Context) []byte {
	if readPrefix, exists := ctx.Value(prefixReaderKey{}).(func() []byte); exists {
		return readPrefix()
	}
	return nil
}

// getFingerprint returns a value that every exact retry of body has, or zero if body is nil.
func getFingerprint(body []byte) uint64 {
	if body == nil {
		return 0
	}
	return xxh3.Hash(body[:min(len(body), FingerprintBytes)])
}
