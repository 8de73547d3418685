package openid

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/epochstore/epochstore/internal/model"
)

// Attempt is the state of one authorization code flow, which the browser keeps between its two steps.
type Attempt struct {
	RedirectURI string `json:"redirect_uri"`
	State       string `json:"state"`
	Nonce       string `json:"nonce"`
	Verifier    string `json:"verifier"` // Of PKCE.
}

// Session is the result of a sign-in.
type Session struct {
	User         User
	IDToken      string // Or the JWT access token of a renewal that has none.
	RefreshToken string // Empty if the provider issues none.
}

// readClientSecret reads the file for each use, so that the secret can be rotated. It is empty for a public client.
func (p *Provider) readClientSecret() (string, error) {
	if p.options.ClientSecretFile == "" {
		return "", nil
	}
	content, err := os.ReadFile(p.options.ClientSecretFile)
	if err != nil {
		return "", fmt.Errorf("read security.oidc.client_secret_file: %w", err)
	}
	return strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff")), nil
}

func (p *Provider) listRequestScopes(published *metadata) []string {
	scopes := slices.Clone(p.options.RequestScopes)
	if len(scopes) == 0 {
		scopes = []string{"profile", "email"}
		for _, scope := range []string{"groups", oidc.ScopeOfflineAccess} {
			if slices.Contains(published.Scopes, scope) {
				scopes = append(scopes, scope)
			}
		}
	}
	if !slices.Contains(scopes, oidc.ScopeOpenID) {
		scopes = slices.Insert(scopes, 0, oidc.ScopeOpenID)
	}
	return scopes
}

// DescribeCLIClient returns what the command line needs to sign in at the provider.
func (p *Provider) DescribeCLIClient(ctx context.Context) (issuer, clientID string, scopes []string, err error) {
	published, err := p.getMetadata(ctx)
	if err != nil {
		return "", "", nil, err
	}
	return p.options.Issuer, p.options.CLIClientID, p.listRequestScopes(published), nil
}

func (p *Provider) buildClientConfig(ctx context.Context, redirectURI string) (*oauth2.Config, error) {
	published, err := p.getMetadata(ctx)
	if err != nil {
		return nil, err
	}
	secret, err := p.readClientSecret()
	// Detecting the style would send a code twice, which makes a provider revoke its tokens.
	style, methods := oauth2.AuthStyleInParams, published.AuthenticationMethods
	if secret != "" && (len(methods) == 0 || slices.Contains(methods, "client_secret_basic")) {
		style = oauth2.AuthStyleInHeader
	}
	return &oauth2.Config{
		ClientID: p.options.ClientID, ClientSecret: secret, RedirectURL: redirectURI, Scopes: p.listRequestScopes(published),
		Endpoint: oauth2.Endpoint{AuthURL: published.AuthorizationURL, TokenURL: published.TokenURL, AuthStyle: style},
	}, err
}

// StartSignIn returns the provider's page for a new attempt. The provider checks redirectURI against the registered
// ones. With requiresLogin, it asks for credentials although the user has a session there.
func (p *Provider) StartSignIn(ctx context.Context, redirectURI string, requiresLogin bool) (string, Attempt, error) {
	configuration, err := p.buildClientConfig(ctx, redirectURI)
	if err != nil {
		return "", Attempt{}, err
	}
	attempt := Attempt{RedirectURI: redirectURI, State: rand.Text(), Nonce: rand.Text(), Verifier: oauth2.GenerateVerifier()}
	options := []oauth2.AuthCodeOption{oidc.Nonce(attempt.Nonce), oauth2.S256ChallengeOption(attempt.Verifier)}
	if requiresLogin {
		options = append(options, oauth2.SetAuthURLParam("prompt", "login"))
	}
	return configuration.AuthCodeURL(attempt.State, options...), attempt, nil
}

// FinishSignIn redeems the code with which the provider, naming state, has redirected the browser.
func (p *Provider) FinishSignIn(ctx context.Context, attempt Attempt, state, code string) (Session, error) {
	if slices.Contains([]string{attempt.State, attempt.Nonce, attempt.Verifier}, "") || state != attempt.State {
		return Session{}, model.Errorf(model.CodeUnauthenticated,
			"the provider's response has a state that this browser tab has not sent; sign in again")
	}
	configuration, err := p.buildClientConfig(ctx, attempt.RedirectURI)
	if err != nil {
		return Session{}, err
	}
	tokens, err := configuration.Exchange(oidc.ClientContext(ctx, p.httpClient), code, oauth2.VerifierOption(attempt.Verifier))
	if err != nil {
		return Session{}, classifyTokenError(err, code)
	}
	return p.openSession(ctx, tokens, attempt.Nonce)
}

// RenewSession redeems refreshToken. The new ID token has the user's current groups.
func (p *Provider) RenewSession(ctx context.Context, refreshToken string) (Session, error) {
	configuration, err := p.buildClientConfig(ctx, "")
	if err != nil {
		return Session{}, err
	}
	tokens, err := configuration.TokenSource(oidc.ClientContext(ctx, p.httpClient), &oauth2.Token{RefreshToken: refreshToken}).Token()
	if err != nil {
		return Session{}, classifyTokenError(err, refreshToken)
	}
	return p.openSession(ctx, tokens, "")
}

// classifyTokenError tells a refusal from an outage, which must not end a session. It removes grant from the message.
func classifyTokenError(err error, grant string) error {
	refusal, isRefusal := errors.AsType[*oauth2.RetrieveError](err)
	if !isRefusal {
		return model.Errorf(model.CodeUnavailable, "the identity provider is unreachable: %.300v", err)
	}
	status, code := refusal.Response.StatusCode, model.CodeUnauthenticated
	if status >= http.StatusInternalServerError || status == http.StatusTooManyRequests {
		code = model.CodeUnavailable
	}
	description := refusal.ErrorDescription
	if grant != "" {
		description = strings.ReplaceAll(description, grant, "…")
	}
	return model.Errorf(code, "the identity provider has refused the sign-in with status=%d, error=%.80q: %.300s",
		status, refusal.ErrorCode, description)
}

// openSession checks the ID token of a token response. expectedNonce is empty for a renewal.
func (p *Provider) openSession(ctx context.Context, tokens *oauth2.Token, expectedNonce string) (Session, error) {
	idToken, _ := tokens.Extra("id_token").(string)
	if idToken == "" && expectedNonce == "" { // Section 12.2 of OpenID Connect Core lets a renewal omit it.
		user, err := p.Verify(ctx, tokens.AccessToken)
		if model.HasCode(err, model.CodeUnauthenticated) {
			return Session{}, model.Errorf(model.CodeUnauthenticated,
				"the identity provider has renewed the session without an id_token, and with an unusable access_token: %v", err)
		} else if err != nil {
			return Session{}, err
		}
		return Session{User: user, IDToken: tokens.AccessToken, RefreshToken: tokens.RefreshToken}, nil
	}
	if idToken == "" {
		return Session{}, model.Errorf(model.CodeUnauthenticated, "the identity provider has returned no id_token")
	}
	verified, err := p.verifyToken(ctx, idToken)
	if err != nil {
		return Session{}, err
	}
	switch c := &verified.claims; {
	case !c.Audience.Contains(p.options.ClientID), c.AuthorizedParty != "" && c.AuthorizedParty != p.options.ClientID:
		return Session{}, newTokenError("was not issued to client_id=%q", p.options.ClientID)
	case expectedNonce != "" && c.Nonce != expectedNonce:
		return Session{}, newTokenError("has the nonce of another sign-in")
	}
	return Session{User: verified.user, IDToken: idToken, RefreshToken: tokens.RefreshToken}, nil
}

// RevokeSession revokes refreshToken, if the provider has a revocation endpoint.
func (p *Provider) RevokeSession(ctx context.Context, refreshToken string) error {
	configuration, err := p.buildClientConfig(ctx, "")
	if err != nil {
		return err
	}
	return RevokeToken(ctx, p.httpClient, configuration, p.metadata.Load().RevocationURL, refreshToken)
}

// RevokeToken sends the request of RFC 7009, unless revocationURL or refreshToken is empty.
func RevokeToken(ctx context.Context, client *http.Client, configuration *oauth2.Config, revocationURL, refreshToken string) error {
	if revocationURL == "" || refreshToken == "" {
		return nil
	}
	form := url.Values{"token": {refreshToken}, "token_type_hint": {"refresh_token"}}
	usesHeader := configuration.Endpoint.AuthStyle == oauth2.AuthStyleInHeader
	if !usesHeader {
		form.Set("client_id", configuration.ClientID)
		if configuration.ClientSecret != "" {
			form.Set("client_secret", configuration.ClientSecret)
		}
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, revocationURL, strings.NewReader(form.Encode()))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	if usesHeader {
		request.SetBasicAuth(url.QueryEscape(configuration.ClientID), url.QueryEscape(configuration.ClientSecret))
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("revocation_endpoint=%s has returned status=%d", revocationURL, response.StatusCode)
	}
	return nil
}
