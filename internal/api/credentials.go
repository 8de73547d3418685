package api

import (
	"context"
	"net/http"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/auth/openid"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// IDTokenCookie holds the ID token of a browser's session. Its prefix keeps other hosts from setting it.
	IDTokenCookie = "__Host-epochstore-id-"
	// SessionHeader must accompany the cookies. A page of another origin cannot send it without CORS.
	SessionHeader = "X-Use-Session"
	// cookieChunkBytes keeps each cookie within the 4,096 bytes of RFC 6265.
	cookieChunkBytes = 3800
)

// ParseSecret returns the API key or token of an Authorization header: a bearer token or, for clients that offer only
// basic authentication, the password.
func ParseSecret(authorization string) (secret string) {
	if scheme, token, _ := strings.Cut(authorization, " "); strings.EqualFold(scheme, "Bearer") {
		secret = strings.TrimSpace(token)
	} else if authorization != "" {
		_, secret, _ = (&http.Request{Header: http.Header{"Authorization": {authorization}}}).BasicAuth()
	}
	return secret
}

// GetSecret returns the API key or token that authenticates request, or "".
func (r *Router) GetSecret(request *http.Request) string {
	secret := ParseSecret(request.Header.Get("Authorization"))
	if r.options.Users == nil {
		return secret
	}
	// Grafana forwards the ID token beside an access token, which can be opaque or for another audience.
	if idToken := strings.TrimSpace(request.Header.Get("X-Id-Token")); idToken != "" && !r.options.Keyring.HasKey(secret) {
		return idToken
	}
	if secret == "" {
		return GetSessionCookie(request, IDTokenCookie)
	}
	return secret
}

// GetUsers returns nil without security.oidc.
func (r *Router) GetUsers() *auth.Users { return r.options.Users }

// IsUserToken reports whether secret is for the identity provider to vouch for, not for the keys file.
func (r *Router) IsUserToken(secret string) bool {
	return r.options.Users != nil && openid.IsToken(secret) && !r.options.Keyring.HasKey(secret)
}

// Authenticate returns the principal for a result of GetSecret and the value of the X-Scope-OrgID header.
func (r *Router) Authenticate(ctx context.Context, secret, requestedTenant string, scope auth.Scope) (auth.Principal, error) {
	switch {
	case r.IsUserToken(secret):
		return r.options.Users.Authenticate(ctx, secret, requestedTenant, scope)
	case r.options.Users != nil && secret == "":
		return auth.Principal{}, model.Errorf(model.CodeUnauthenticated,
			`the request has no "Authorization: Bearer" token or API key; sign in, or run "epochstore login"`)
	case r.options.Users != nil && r.options.Keyring == nil:
		return auth.Principal{}, model.Errorf(model.CodeUnauthenticated, "the token is not a JWT, and this node has no API keys")
	}
	return r.options.Keyring.Authenticate(secret, requestedTenant, scope)
}

// HasScope reports whether the principal of request has scope in the request's tenant. Without authentication, every
// request has.
func (r *Router) HasScope(request *http.Request, scope auth.Scope) bool {
	_, err := r.Authenticate(request.Context(), r.GetSecret(request), GetTenant(request), scope)
	return err == nil
}

// GetSessionCookie returns what SetSessionCookie has stored under namePrefix, or "" if request lacks SessionHeader.
func GetSessionCookie(request *http.Request, namePrefix string) string {
	var value strings.Builder
	for index := 0; request.Header.Get(SessionHeader) != "" && index*cookieChunkBytes < openid.MaxTokenBytes; index++ {
		cookie, err := request.Cookie(namePrefix + strconv.Itoa(index))
		if err != nil {
			break
		}
		value.WriteString(cookie.Value)
	}
	return value.String()
}

// SetSessionCookie stores value in as many numbered cookies as it needs, which scripts cannot read and which end with
// the browser's session. An empty value deletes them.
func SetSessionCookie(writer http.ResponseWriter, namePrefix, value string) {
	for index := 0; index*cookieChunkBytes < openid.MaxTokenBytes; index++ {
		chunk := value[:min(len(value), cookieChunkBytes)]
		value = value[len(chunk):]
		cookie := &http.Cookie{
			Name: namePrefix + strconv.Itoa(index), Value: chunk, Path: "/",
			Secure: true, HttpOnly: true, SameSite: http.SameSiteStrictMode,
		}
		if chunk == "" {
			cookie.MaxAge = -1
		}
		http.SetCookie(writer, cookie)
	}
}
