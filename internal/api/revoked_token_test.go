package api

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/auth/openid"
	"github.com/epochstore/epochstore/internal/auth/openid/openidtest"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
)

// staleRevocations learns of a revocation only in WaitForRevocations, like a node that has just started.
type staleRevocations struct {
	auth.Revocations
	isRevoked, isCurrent bool
	waitError            error
}

func (r *staleRevocations) IsTokenRevoked(openid.User) bool { return r.isRevoked && r.isCurrent }

func (r *staleRevocations) WaitForRevocations(context.Context) error {
	r.isCurrent = r.waitError == nil
	return r.waitError
}

func TestNodeWithStaleCatalogRefusesARevokedToken(t *testing.T) {
	provider, errNoQuorum := openidtest.Start(t), errors.New("the catalog is unavailable")
	users, err := auth.NewUsers(auth.OIDCOptions{
		Options: openid.Options{Issuer: provider.URL, ClientID: openidtest.ClientID},
		Groups:  map[string]auth.Grant{"sre": {Tenants: []string{"team"}, Scopes: []auth.Scope{ScopeRead, ScopeIngest, ScopeAdmin}}},
	}, time.Now)
	if err != nil {
		t.Fatal(err)
	}
	router, token := newEchoRouter(Options{Users: users}), provider.SignToken(openidtest.Claims{"groups": "sre"})
	for name, testCase := range map[string]struct {
		scope        auth.Scope
		revocations  staleRevocations
		expectedCode model.Code
	}{
		"valid token":                {ScopeRead, staleRevocations{}, ""},
		"revoked read":               {ScopeRead, staleRevocations{isRevoked: true}, model.CodeUnauthenticated},
		"revoked admin":              {ScopeAdmin, staleRevocations{isRevoked: true}, model.CodeUnauthenticated},
		"read without the catalog":   {ScopeRead, staleRevocations{waitError: errNoQuorum}, model.CodeUnavailable},
		"admin without the catalog":  {ScopeAdmin, staleRevocations{waitError: errNoQuorum}, model.CodeUnavailable},
		"ingest without the catalog": {ScopeIngest, staleRevocations{waitError: errNoQuorum}, model.CodeUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			users.Revocations = &testCase.revocations
			_, err := router.authorize(httptest.NewRequestWithContext(t.Context(), http.MethodGet, echoURL, nil), token, testCase.scope)
			var actualCode model.Code
			if err != nil {
				actualCode = model.AsError(err).Code
			}
			if actualCode != testCase.expectedCode {
				t.Errorf("error=%v, expected code=%q", err, testCase.expectedCode)
			}
		})
	}
	authorizeRecovery := func(revocations staleRevocations) error {
		users.Revocations = &revocations
		_, err := router.WithStaleRevocations().authorize(httptest.NewRequestWithContext(t.Context(), http.MethodGet, echoURL, nil), token, ScopeAdmin)
		return err
	}
	if err := authorizeRecovery(staleRevocations{waitError: errNoQuorum}); err != nil {
		t.Errorf("a valid token cannot recover the catalog: %v", err)
	}
	if authorizeRecovery(staleRevocations{isRevoked: true}) == nil {
		t.Error("a revoked token can use a route of recovery while the catalog is available")
	}
	var violation error
	if authorizeRecovery(staleRevocations{isRevoked: true, waitError: errNoQuorum}) == nil {
		violation = errors.New("a revoked token can use a route of recovery while the catalog is unavailable")
	}
	knownbugtest.ExpectFailure(t, "revoked_token_works_without_catalog", violation)
}
