package ui

import (
	"cmp"
	"context"
	"encoding/base64"
	"log/slog"
	"net/http"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/auth/openid"
	"github.com/epochstore/epochstore/internal/model"
)

// refreshTokenCookie holds the refresh token in base64, since a cookie cannot have every character.
const refreshTokenCookie = "__Host-epochstore-refresh-"

// sessions serves the sign-in. A session is only the provider's tokens in the browser's cookies.
type sessions struct {
	router *api.Router
	users  *auth.Users // Nil without security.oidc.
}

func registerSessions(router *api.Router) {
	s := sessions{router, router.GetUsers()}
	router.Handle("GET /ui/session", api.ScopePublic, api.WriteError, s.describeSession)
	for pattern, serve := range map[string]func(http.ResponseWriter, *http.Request) (any, error){
		"GET /api/v1/sign-in": s.describeProvider, "POST /ui/sign-in/start": s.startSignIn,
		"POST /ui/sign-in/finish": s.finishSignIn, "POST /ui/sign-in/renew": s.renewSession, "POST /ui/sign-out": s.signOut,
	} {
		router.Handle(pattern, api.ScopePublic, api.WriteError, func(writer http.ResponseWriter, request *http.Request) error {
			const maxBodyBytes = 32 << 10
			request.Body = http.MaxBytesReader(nil, request.Body, maxBodyBytes)
			writer.Header().Set("Cache-Control", "no-store")
			if s.users == nil {
				return model.Errorf(model.CodeNotFound, "this node has no security.oidc, so it accepts only API keys")
			}
			if request.Method == http.MethodPost && request.Header.Get(api.SessionHeader) == "" && !isBearerSignOut(request) {
				return model.Errorf(model.CodePermissionDenied, "the request lacks the header %s", api.SessionHeader)
			}
			result, err := serve(writer, request)
			if err != nil {
				return err
			}
			return api.WriteJSON(writer, http.StatusOK, result)
		})
	}
}

type sessionDescription struct {
	HasProvider bool              `json:"has_provider"`
	User        string            `json:"user,omitempty"`
	Tenants     []string          `json:"tenants,omitempty"` // That the user can read.
	Tenant      string            `json:"tenant"`
	Errors      map[string]string `json:"errors"` // By field of the sign-in form.
}

// describeSession names the tenant of the request's credentials, or the one that is invalid.
func (s sessions) describeSession(writer http.ResponseWriter, request *http.Request) error {
	ctx, secret, requestedTenant := request.Context(), s.router.GetSecret(request), request.Header.Get("X-Scope-Orgid")
	description := sessionDescription{HasProvider: s.users != nil, Errors: map[string]string{}}
	writer.Header().Set("Cache-Control", "no-store")
	if s.router.IsUserToken(secret) {
		user, err := s.users.Verify(ctx, secret)
		if err != nil {
			s.router.AuditAccess(request, auth.NewUserPrincipal(user), err)
			return err // After 401, the page renews the session.
		}
		description.User = user.Name
		description.Tenants, _ = s.users.ListTenants(user, auth.ScopeRead)
		if slices.Contains(description.Tenants, requestedTenant) {
			description.Tenant = requestedTenant
		}
		return api.WriteJSON(writer, http.StatusOK, description)
	}
	invalidField := "key"
	var principal auth.Principal
	var err error
	for _, scope := range []auth.Scope{auth.ScopeAdmin, auth.ScopeRead} {
		if _, err = s.router.Authenticate(ctx, secret, "", scope); err == nil {
			invalidField = "tenant"
			principal, err = s.router.Authenticate(ctx, secret, requestedTenant, scope)
			break
		}
	}
	if err != nil {
		description.Errors[invalidField] = model.AsError(err).Message
		if secret != "" {
			s.router.AuditAccess(request, principal, err)
		}
	} else {
		description.Tenant = principal.Tenant
	}
	return api.WriteJSON(writer, http.StatusOK, description)
}

func (s sessions) describeProvider(_ http.ResponseWriter, request *http.Request) (any, error) {
	issuer, clientID, scopes, err := s.users.DescribeCLIClient(request.Context())
	return client.IdentityProvider{Issuer: issuer, ClientID: clientID, Scopes: scopes}, err
}

func (s sessions) startSignIn(_ http.ResponseWriter, request *http.Request) (any, error) {
	var body struct {
		RedirectURI   string `json:"redirect_uri"`
		RequiresLogin bool   `json:"requires_login"`
	}
	if err := api.DecodeJSON(request, &body); err != nil {
		return nil, err
	}
	url, attempt, err := s.users.StartSignIn(request.Context(), body.RedirectURI, body.RequiresLogin)
	return map[string]any{"url": url, "attempt": attempt}, err
}

func (s sessions) finishSignIn(writer http.ResponseWriter, request *http.Request) (any, error) {
	var body struct {
		Attempt            openid.Attempt
		State, Code, Error string // From the provider's redirect.
	}
	if err := api.DecodeJSON(request, &body); err != nil {
		return nil, err
	}
	var session openid.Session
	var err error
	// Anyone can write an error into a link, so it is shown only with the right state.
	if body.Error != "" && body.State != "" && body.State == body.Attempt.State {
		err = model.Errorf(model.CodeUnauthenticated, "the identity provider has refused the sign-in: %.300s", body.Error)
	} else {
		session, err = s.users.FinishSignIn(request.Context(), body.Attempt, body.State, body.Code)
	}
	if err == nil {
		err = s.users.CheckMembership(session.User)
	}
	if err == nil {
		storeSession(writer, session)
	}
	s.router.AuditAccess(request, auth.NewUserPrincipal(session.User), err)
	return struct{}{}, err
}

func (s sessions) renewSession(writer http.ResponseWriter, request *http.Request) (any, error) {
	var session openid.Session
	err := model.Errorf(model.CodeUnauthenticated, "the session has ended; sign in again")
	if refreshToken := getRefreshToken(request); refreshToken != "" {
		// The provider can rotate the token, so a closed tab must not cancel the request.
		session, err = s.users.RenewSession(context.WithoutCancel(request.Context()), refreshToken)
		session.RefreshToken = cmp.Or(session.RefreshToken, refreshToken)
		s.router.AuditAccess(request, auth.NewUserPrincipal(session.User), err)
	}
	if err == nil {
		storeSession(writer, session)
	} else if model.HasCode(err, model.CodeUnauthenticated) {
		storeSession(writer, openid.Session{})
	}
	return struct{}{}, err
}

// isBearerSignOut reports whether request is that of "epochstore logout". A page of another origin cannot send it.
func isBearerSignOut(request *http.Request) bool {
	scheme, _, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	return request.URL.Path == "/ui/sign-out" && strings.EqualFold(scheme, "Bearer")
}

// signOut deletes the cookies also if it fails because the provider or the catalog is down.
func (s sessions) signOut(writer http.ResponseWriter, request *http.Request) (any, error) {
	storeSession(writer, openid.Session{})
	token := api.GetSessionCookie(request, api.IDTokenCookie)
	if isBearerSignOut(request) {
		token = s.router.GetSecret(request)
	}
	user, err := s.users.SignOut(request.Context(), token)
	if err != nil {
		err = model.Errorf(model.CodeUnavailable, "the session has ended, but a copy of its token is valid until it expires: %v", err)
	}
	if s.router.AuditAccess(request, auth.NewUserPrincipal(user), err); isBearerSignOut(request) {
		return struct{}{}, err
	}
	if err := s.users.RevokeSession(request.Context(), getRefreshToken(request)); err != nil {
		slog.Warn("the identity provider has not revoked the refresh token of a user who has signed out", "error", err)
	}
	return struct{}{}, err
}

func getRefreshToken(request *http.Request) string {
	token, _ := base64.RawURLEncoding.DecodeString(api.GetSessionCookie(request, refreshTokenCookie)) // The provider checks it.
	return string(token)
}

func storeSession(writer http.ResponseWriter, session openid.Session) {
	api.SetSessionCookie(writer, api.IDTokenCookie, session.IDToken)
	api.SetSessionCookie(writer, refreshTokenCookie, base64.RawURLEncoding.EncodeToString([]byte(session.RefreshToken)))
}
