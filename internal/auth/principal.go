package auth

import (
	"context"
	"encoding/binary"
)

// KeyID identifies an API key or a user without revealing a secret. Zero is neither.
type KeyID uint64

// The kinds of principals.
const (
	KindKey  = "key"
	KindUser = "user"
)

// Principal is the sender of a request. An authorization error comes with as much of it as is known.
type Principal struct {
	Kind    string // Empty without valid credentials.
	Name    string // Of the key, which can lack one, or the user.
	Subject string // The first digits of a key's sha256, or a user's claim sub.
	KeyID   KeyID
	Tenant  string // For which the request is authorized.
}

func newKeyID(digest []byte) KeyID { return KeyID(binary.BigEndian.Uint64(digest) | 1) }

type principalContextKey struct{}

// WithPrincipal returns the context of a request of principal.
func WithPrincipal(ctx context.Context, principal Principal) context.Context {
	return context.WithValue(ctx, principalContextKey{}, principal)
}

// WithKeyID returns the context of a request that another node has authenticated.
func WithKeyID(ctx context.Context, id KeyID) context.Context {
	return WithPrincipal(ctx, Principal{KeyID: id})
}

// GetPrincipal returns what WithPrincipal or WithKeyID has put into ctx, or the zero value.
func GetPrincipal(ctx context.Context) Principal {
	principal, _ := ctx.Value(principalContextKey{}).(Principal)
	return principal
}

// GetKeyID returns the KeyID of the principal of ctx.
func GetKeyID(ctx context.Context) KeyID { return GetPrincipal(ctx).KeyID }
