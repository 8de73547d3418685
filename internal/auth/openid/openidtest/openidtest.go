// Package openidtest is an OpenID Connect provider for tests, at which one user is always signed in.
package openidtest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/go-jose/go-jose/v4"
	"golang.org/x/oauth2"
)

// ClientID is the only registered client. It is public.
const ClientID = "epochstore"

// Claims are the payload of a token. A nil value removes a default claim.
type Claims = map[string]any

// Provider accepts each code and each refresh token once. It requires PKCE, also for the device grant.
type Provider struct {
	URL    string
	IsDown atomic.Bool
	// OmitsRenewedIDToken makes a renewal return the claims in its access token instead.
	OmitsRenewedIDToken atomic.Bool
	KeySetRequestCount  atomic.Int64
	RenewalCount        atomic.Int64

	key  atomic.Pointer[jose.JSONWebKey]
	user atomic.Pointer[Claims]
	// grants has the parameters of the authorization request, by code or refresh token.
	grants sync.Map
}

// Start returns a provider that serves until the end of the test.
func Start(t testing.TB) *Provider {
	p, mux := &Provider{}, http.NewServeMux()
	p.RotateKey()
	p.SetUser(nil)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if p.IsDown.Load() {
			http.Error(writer, "down", http.StatusBadGateway)
			return
		}
		mux.ServeHTTP(writer, request)
	}))
	p.URL = "http://" + server.Listener.Addr().String()
	mux.HandleFunc("/.well-known/openid-configuration", func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, http.StatusOK, Claims{
			"issuer": p.URL, "authorization_endpoint": p.URL + "/authorize", "token_endpoint": p.URL + "/token",
			"jwks_uri": p.URL + "/keys", "revocation_endpoint": p.URL + "/revoke", "device_authorization_endpoint": p.URL + "/device",
		})
	})
	mux.HandleFunc("/keys", func(writer http.ResponseWriter, _ *http.Request) {
		p.KeySetRequestCount.Add(1)
		writeJSON(writer, http.StatusOK, Claims{"keys": []any{Claims{"kty": "unknown"}, p.key.Load().Public()}})
	})
	mux.HandleFunc("/authorize", func(writer http.ResponseWriter, request *http.Request) {
		response := url.Values{"code": {p.addGrant(request.URL.Query())}, "state": {request.FormValue("state")}}
		http.Redirect(writer, request, request.FormValue("redirect_uri")+"?"+response.Encode(), http.StatusFound)
	})
	mux.HandleFunc("/device", func(writer http.ResponseWriter, request *http.Request) {
		code := p.addGrant(url.Values{"code_challenge": {request.FormValue("code_challenge")}})
		writeJSON(writer, http.StatusOK, Claims{
			"device_code": code, "user_code": "ABCD", "verification_uri": p.URL, "expires_in": 600, "interval": 1,
		})
	})
	mux.HandleFunc("/revoke", func(_ http.ResponseWriter, request *http.Request) { p.grants.Delete(request.FormValue("token")) })
	mux.HandleFunc("/token", p.redeemGrant)
	server.Start()
	t.Cleanup(server.Close)
	return p
}

func writeJSON(writer http.ResponseWriter, status int, body any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(body) // The client reports a failure.
}

func (p *Provider) addGrant(parameters url.Values) string {
	grant := rand.Text()
	p.grants.Store(grant, parameters)
	return grant
}

// IssueRefreshToken returns a refresh token of the user.
func (p *Provider) IssueRefreshToken() string { return p.addGrant(nil) }

// CountGrants returns the number of codes and refresh tokens that are valid.
func (p *Provider) CountGrants() (grantCount int) {
	for range p.grants.Range {
		grantCount++
	}
	return grantCount
}

func (p *Provider) redeemGrant(writer http.ResponseWriter, request *http.Request) {
	grant, isValid := p.grants.LoadAndDelete(request.FormValue("code") + request.FormValue("refresh_token") + request.FormValue("device_code"))
	parameters, _ := grant.(url.Values)
	if parameters != nil {
		isValid = parameters.Get("code_challenge") == oauth2.S256ChallengeFromVerifier(request.FormValue("code_verifier")) &&
			parameters.Get("redirect_uri") == request.FormValue("redirect_uri")
	}
	if !isValid || request.FormValue("client_id") != ClientID {
		writeJSON(writer, http.StatusBadRequest, Claims{"error": "invalid_grant"})
		return
	}
	if request.FormValue("refresh_token") != "" {
		p.RenewalCount.Add(1)
	}
	claims := Claims{"nonce": parameters.Get("nonce")}
	maps.Copy(claims, *p.user.Load())
	tokens := Claims{
		"access_token": "opaque", "token_type": "Bearer", "id_token": p.SignToken(claims), "refresh_token": p.addGrant(nil),
	}
	if request.FormValue("refresh_token") != "" && p.OmitsRenewedIDToken.Load() {
		tokens["access_token"] = tokens["id_token"]
		delete(tokens, "id_token")
	}
	writeJSON(writer, http.StatusOK, tokens)
}

// SetUser sets the claims of the ID tokens of later sign-ins and renewals.
func (p *Provider) SetUser(claims Claims) { p.user.Store(&claims) }

// RotateKey replaces the signing key and withdraws the previous one.
func (p *Provider) RotateKey() {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader) // It fails only for another curve.
	p.key.Store(&jose.JSONWebKey{Key: key, KeyID: rand.Text(), Algorithm: oidc.ES256})
}

// SignToken returns a token that is valid for an hour, unless overrides says otherwise.
func (p *Provider) SignToken(overrides Claims) string {
	claims := Claims{"iss": p.URL, "aud": ClientID, "sub": "user-1", "iat": time.Now().Unix(), "exp": time.Now().Add(time.Hour).Unix()}
	maps.Copy(claims, overrides)
	maps.DeleteFunc(claims, func(_ string, value any) bool { return value == nil })
	payload, _ := json.Marshal(claims) // A failure shows as an invalid token.
	key := p.key.Load()
	return oidctest.SignIDToken(key.Key, key.KeyID, key.Algorithm, string(payload))
}
