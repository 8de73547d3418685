package auth

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
)

// KeyID identifies an API key without revealing its secret. Zero is no key.
type KeyID uint64

type secretContextKey struct{}

// WithSecret returns the context of a request that secret has authenticated.
func WithSecret(ctx context.Context, secret string) context.Context {
	return context.WithValue(ctx, secretContextKey{}, secret)
}

// GetKeyID returns the ID of the key that WithSecret has put into ctx, or zero.
func GetKeyID(ctx context.Context) KeyID {
	secret, exists := ctx.Value(secretContextKey{}).(string)
	if !exists {
		return 0
	}
	digest := sha256.Sum256([]byte(secret))
	return KeyID(binary.BigEndian.Uint64(digest[:]) | 1)
}
