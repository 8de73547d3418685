package auth

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
)

// KeyID identifies an API key without revealing its secret. Zero is no key.
type KeyID uint64

type (
	secretContextKey struct{}
	keyIDContextKey  struct{}
)

// WithSecret returns the context of a request that secret has authenticated.
func WithSecret(ctx context.Context, secret string) context.Context {
	return context.WithValue(ctx, secretContextKey{}, secret)
}

// WithKeyID returns the context of a request that another node has authenticated.
func WithKeyID(ctx context.Context, id KeyID) context.Context {
	return context.WithValue(ctx, keyIDContextKey{}, id)
}

// GetKeyID returns the ID of the key that WithSecret or WithKeyID has put into ctx, or zero.
func GetKeyID(ctx context.Context) KeyID {
	secret, exists := ctx.Value(secretContextKey{}).(string)
	if !exists {
		id, _ := ctx.Value(keyIDContextKey{}).(KeyID)
		return id
	}
	digest := sha256.Sum256([]byte(secret))
	return KeyID(binary.BigEndian.Uint64(digest[:]) | 1)
}
