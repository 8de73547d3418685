package catalog

import (
	"crypto/sha256"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

const maxRevokedTokenCount = 10000

// RevokedToken is the token of a user who has signed out. As a command, it needs model.Version060.
type RevokedToken struct {
	Digest    [sha256.Size]byte
	ExpiresAt int64 // The Unix nanoseconds from which no node accepts the token anyway.
}

func (c *contents) revokeToken(token RevokedToken) error {
	tokens := slices.DeleteFunc(slices.Clone(c.RevokedTokens), func(other RevokedToken) bool {
		// Unlike getImportTime, the retention clock does not follow a wall clock that jumps ahead.
		return other.Digest == token.Digest || other.ExpiresAt < c.RetentionTime
	})
	if len(tokens) >= maxRevokedTokenCount {
		return model.Errorf(model.CodeConflict, "token_count=%d are revoked and unexpired, which is the limit", len(tokens))
	}
	index, _ := findRevokedToken(tokens, token.Digest)
	c.RevokedTokens, c.RevocationIndex = slices.Insert(tokens, index, token), c.Index
	return nil
}

// importRevokedTokens adds those of a backup. The next revokeToken drops the expired ones.
func (c *contents) importRevokedTokens(tokens []RevokedToken) {
	if len(tokens) > 0 {
		c.RevokedTokens = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(c.RevokedTokens, tokens)),
			func(a, b RevokedToken) int { return slices.Compare(a.Digest[:], b.Digest[:]) }))
	}
}

func findRevokedToken(tokens []RevokedToken, digest [sha256.Size]byte) (index int, exists bool) {
	return slices.BinarySearchFunc(tokens, digest, func(token RevokedToken, digest [sha256.Size]byte) int {
		return slices.Compare(token.Digest[:], digest[:])
	})
}

// IsTokenRevoked reports whether an unexpired RevokedToken has digest. For an expired one, the result is unspecified.
func (s *State) IsTokenRevoked(digest [sha256.Size]byte) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	_, exists := findRevokedToken(s.RevokedTokens, digest)
	return exists
}

// GetRevocationIndex returns the catalog index of the last sign-out, or zero.
func (s *State) GetRevocationIndex() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.RevocationIndex
}
