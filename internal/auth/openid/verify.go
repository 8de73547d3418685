package openid

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/tidwall/gjson"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	// MaxTokenBytes leaves room for several hundred groups.
	MaxTokenBytes = 24 << 10
	// maxClockSkew is the tolerated difference between the clocks of the provider and the cluster.
	maxClockSkew = time.Minute
)

// signatureAlgorithms lacks "none" and the HMACs, whose key a client knows.
var signatureAlgorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// User is the subject of a token. It is immutable.
type User struct {
	Issuer, Subject string
	Name            string // The email address unless it is unverified, else the user name, else Subject.
	Groups          []string
	// TokenDigest identifies the claims of the token, whose signature can have several encodings. No node accepts it
	// from TokenEndsAt on.
	TokenDigest [sha256.Size]byte
	TokenEndsAt time.Time
}

type claims struct {
	jwt.Claims
	AuthorizedParty string `json:"azp"`
	Nonce           string `json:"nonce"`
}

type tokenDigest [sha256.Size]byte

// verifiedToken has passed every check that does not depend on the time.
type verifiedToken struct {
	user     User
	claims   claims
	metadata *metadata // Has the key that signed it.
}

// IsToken reports whether secret has the form of a signed JSON Web Token.
func IsToken(secret string) bool {
	return strings.HasPrefix(secret, "e") && strings.Count(secret, ".") == 2
}

// ReadUnverifiedToken returns the user's name and the lifetime of a token that came directly from the provider.
func ReadUnverifiedToken(token string) (name string, lifetime time.Duration, err error) {
	signature, err := jose.ParseSignedCompact(token, signatureAlgorithms)
	if err != nil {
		return "", 0, err
	}
	document := gjson.ParseBytes(signature.UnsafePayloadWithoutVerification())
	return getUserName(document), time.Duration(document.Get("exp").Int()-document.Get("iat").Int()) * time.Second, nil
}

func getUserName(document gjson.Result) string {
	var email string
	if isVerified := document.Get("email_verified"); !isVerified.Exists() || isVerified.Bool() {
		email = document.Get("email").Str
	}
	return cmp.Or(email, document.Get("preferred_username").Str, document.Get("sub").Str)
}

func newTokenError(format string, arguments ...any) error {
	return model.Errorf(model.CodeUnauthenticated, "the token "+format, arguments...)
}

// Verify returns the user of an ID token or a JWT access token. The error is CodeUnauthenticated, or CodeUnavailable if
// the provider's keys are needed and cannot be read. An error about the validity period comes with the user.
func (p *Provider) Verify(ctx context.Context, token string) (User, error) {
	verified, err := p.verifyToken(ctx, token)
	if verified == nil {
		return User{}, err
	}
	return verified.user, err
}

func (p *Provider) verifyToken(ctx context.Context, token string) (*verifiedToken, error) {
	if len(token) > MaxTokenBytes {
		return nil, newTokenError("has size_bytes=%d, above the limit %d", len(token), MaxTokenBytes)
	}
	digest := tokenDigest(sha256.Sum256([]byte(token)))
	verified, isFound := p.tokens.Get(digest)
	if !isFound || verified.metadata != p.metadata.Load() {
		payload, signerMetadata, err := p.verifySignature(ctx, token)
		if err != nil {
			return nil, err
		}
		if verified, err = p.parsePayload(payload); err != nil {
			return nil, err
		}
		verified.metadata = signerMetadata
		p.tokens.Put(digest, verified, 2*int64(len(token)))
	}
	now, times := p.getTime(), &verified.claims
	switch {
	case now.Sub(times.Expiry.Time()) >= maxClockSkew:
		return verified, newTokenError("has expired at exp=%s; sign in again", times.Expiry.Time().UTC().Format(time.RFC3339))
	case times.NotBefore.Time().Sub(now) > maxClockSkew, times.IssuedAt.Time().Sub(now) > maxClockSkew:
		return verified, newTokenError("has an nbf or iat after the cluster's time=%s", now.UTC().Format(time.RFC3339))
	}
	return verified, nil
}

// verifySignature reads the keys again if none verifies token, since the provider can have rotated them.
func (p *Provider) verifySignature(ctx context.Context, token string) ([]byte, *metadata, error) {
	signature, err := jose.ParseSignedCompact(token, signatureAlgorithms)
	if err != nil {
		return nil, nil, newTokenError("is not a JWT with one of the algorithms=%v", signatureAlgorithms)
	}
	header, current := signature.Signatures[0].Header, p.metadata.Load()
	isCandidate := func(key jose.JSONWebKey) bool { return header.KeyID == "" || header.KeyID == key.KeyID }
	for isRefreshed := false; ; isRefreshed = true {
		var keys []jose.JSONWebKey
		if current != nil {
			keys = current.keys
		}
		for _, key := range keys {
			if isCandidate(key) && (key.Algorithm == "" || key.Algorithm == header.Algorithm) {
				if payload, err := signature.Verify(key); err == nil {
					return payload, current, nil
				}
			}
		}
		if isRefreshed {
			return nil, nil, newTokenError("is not signed by a key of issuer=%s", p.options.Issuer)
		}
		if current, err = p.refreshMetadata(ctx); err != nil && !slices.ContainsFunc(keys, isCandidate) {
			return nil, nil, err
		}
	}
}

func (p *Provider) isTrustedClient(id string) bool {
	return id == p.options.ClientID || id == p.options.CLIClientID || slices.Contains(p.options.Audiences, id)
}

// parsePayload applies section 3.1.3.7 of OpenID Connect Core 1.0, for several trusted clients.
func (p *Provider) parsePayload(payload []byte) (*verifiedToken, error) {
	var c claims
	if err := json.Unmarshal(payload, &c); err != nil {
		return nil, newTokenError("has malformed claims: %v", err)
	}
	document := gjson.ParseBytes(payload)
	isUntrusted := func(id string) bool { return !p.isTrustedClient(id) }
	switch {
	case c.Issuer != p.options.Issuer:
		return nil, newTokenError("has iss=%.200q, not security.oidc.issuer=%q", c.Issuer, p.options.Issuer)
	case !slices.ContainsFunc(c.Audience, p.isTrustedClient),
		c.AuthorizedParty == "" && slices.ContainsFunc(c.Audience, isUntrusted):
		return nil, newTokenError("has aud=%.200q, which is not among security.oidc.client_id and audiences", c.Audience)
	case c.AuthorizedParty != "" && isUntrusted(c.AuthorizedParty):
		return nil, newTokenError("has azp=%.200q, which is not among security.oidc.client_id and audiences", c.AuthorizedParty)
	case c.Subject == "" || c.Expiry == nil:
		return nil, newTokenError("lacks the claim sub or exp")
	case document.Get("events").Exists():
		return nil, newTokenError("is a logout token or another security event")
	}
	user := User{
		Issuer: c.Issuer, Subject: c.Subject, Name: getUserName(document),
		TokenDigest: sha256.Sum256(payload), TokenEndsAt: c.Expiry.Time().Add(maxClockSkew),
	}
	groups := document.Get(gjson.Escape(p.options.GroupsClaim)) // The name of a claim can be a URL.
	if !groups.Exists() {
		groups = document.Get(p.options.GroupsClaim)
	}
	for _, group := range groups.Array() { // A string is one group.
		user.Groups = append(user.Groups, group.String())
	}
	return &verifiedToken{user: user, claims: c}, nil
}
