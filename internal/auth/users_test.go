package auth

import (
	"encoding/base64"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/auth/openid"
	"github.com/epochstore/epochstore/internal/auth/openid/openidtest"
	"github.com/epochstore/epochstore/internal/model"
)

type claims = openidtest.Claims

func newUsers(t *testing.T, provider *openidtest.Provider, groupsClaim string) *Users {
	options := OIDCOptions{
		Options: openid.Options{
			Issuer: provider.URL, ClientID: openidtest.ClientID, Audiences: []string{"grafana"}, GroupsClaim: groupsClaim,
		},
		Groups: map[string]Grant{
			"payments":         {[]string{"payments"}, []Scope{ScopeRead, ScopeIngest}},
			"cn=Risk Team,o=k": {[]string{"risk"}, []Scope{ScopeRead}},
			"operators":        {nil, []Scope{ScopeAdmin}},
		},
	}
	users, err := NewUsers(options, time.Now)
	if validationErr := options.Validate(); err != nil || validationErr != nil {
		t.Fatal(err, validationErr)
	}
	return users
}

// getUserOutcome returns the tenant, or the code of the error.
func getUserOutcome(t *testing.T, users *Users, token, requestedTenant string, scope Scope) string {
	principal, err := users.Authenticate(t.Context(), token, requestedTenant, scope)
	if err != nil {
		return string(model.AsError(err).Code)
	}
	return principal.Tenant
}

func TestTokenClaimsAreChecked(t *testing.T) {
	provider := openidtest.Start(t)
	users := newUsers(t, provider, "")
	offset := func(duration time.Duration) int64 { return time.Now().Add(duration).Unix() }
	for name, testCase := range map[string]struct {
		claims  claims
		isValid bool
	}{
		"defaults":                       {claims{}, true},
		"another issuer":                 {claims{"iss": provider.URL + "/"}, false},
		"another audience":               {claims{"aud": "wiki"}, false},
		"no audience":                    {claims{"aud": nil}, false},
		"trusted audience":               {claims{"aud": []string{"grafana"}}, true},
		"extra audience without azp":     {claims{"aud": []string{"grafana", "wiki"}}, false},
		"extra audience with azp":        {claims{"aud": []string{"epochstore", "account"}, "azp": "grafana"}, true},
		"another authorized party":       {claims{"azp": "wiki"}, false},
		"authorized party alone":         {claims{"aud": "wiki", "azp": "epochstore"}, false},
		"no subject":                     {claims{"sub": nil}, false},
		"no expiry":                      {claims{"exp": nil}, false},
		"expired":                        {claims{"exp": offset(-61 * time.Second)}, false},
		"expired within the skew":        {claims{"exp": offset(-time.Second)}, true},
		"not yet valid":                  {claims{"nbf": offset(4 * time.Minute)}, false},
		"issued in the future":           {claims{"iat": offset(4 * time.Minute)}, false},
		"provider ahead within the skew": {claims{"nbf": offset(50 * time.Second), "iat": offset(50 * time.Second)}, true},
		"fractional expiry":              {claims{"exp": float64(offset(time.Hour)) + 0.5, "iat": nil}, true},
		"logout token":                   {claims{"events": claims{}}, false},
		"oversized":                      {claims{"padding": strings.Repeat("x", openid.MaxTokenBytes)}, false},
	} {
		testCase.claims["groups"] = "payments"
		token, expected := provider.SignToken(testCase.claims), string(model.CodeUnauthenticated)
		if testCase.isValid {
			expected = "payments"
		}
		for range 2 { // The second call uses the cache.
			if actual := getUserOutcome(t, users, token, "", ScopeRead); actual != expected {
				t.Errorf("%s: got %s, expected %s", name, actual, expected)
			}
		}
	}
}

func TestTokenNeedsTheProvidersSignature(t *testing.T) {
	provider, otherProvider := openidtest.Start(t), openidtest.Start(t)
	users := newUsers(t, provider, "")
	segments := strings.Split(provider.SignToken(claims{"groups": "payments"}), ".")
	otherSegments := strings.Split(provider.SignToken(claims{"groups": "operators"}), ".")
	encode := func(text string) string { return base64.RawURLEncoding.EncodeToString([]byte(text)) }
	for name, token := range map[string]string{
		"algorithm none":  encode(`{"alg":"none"}`) + "." + segments[1] + ".",
		"algorithm HS256": encode(`{"alg":"HS256"}`) + "." + segments[1] + "." + segments[2],
		"another payload": segments[0] + "." + segments[1] + "." + otherSegments[2],
		"another key":     otherProvider.SignToken(claims{"groups": "payments", "iss": provider.URL}),
	} {
		if actual := getUserOutcome(t, users, token, "", ScopeRead); actual != string(model.CodeUnauthenticated) {
			t.Errorf("%s: got %s, expected a refusal", name, actual)
		}
	}
}

func TestGroupsSelectTenantsAndScopes(t *testing.T) {
	provider := openidtest.Start(t)
	const denied, invalid = string(model.CodePermissionDenied), string(model.CodeInvalidArgument)
	both := []string{"unlisted", "payments", "cn=Risk Team,o=k"}
	users := newUsers(t, provider, "")
	for _, testCase := range []struct {
		groups           any
		requestedTenant  string
		scope            Scope
		expectedResponse string
	}{
		{"cn=Risk Team,o=k", "", ScopeRead, "risk"}, {both, "", ScopeRead, invalid}, {both, "risk", ScopeRead, "risk"},
		{both, "", ScopeIngest, "payments"}, {both, "risk", ScopeIngest, denied}, {both, "other", ScopeRead, denied},
		{both, "", ScopeAdmin, denied}, {nil, "", ScopeRead, denied}, {"Payments", "", ScopeRead, denied},
		{claims{"payments": true}, "", ScopeRead, denied}, {"operators", "", ScopeAdmin, DefaultTenant},
		{"operators", "payments", ScopeRead, denied}, {"operators", "\x00audit", ScopeAdmin, invalid},
	} {
		token := provider.SignToken(claims{"groups": testCase.groups})
		if actual := getUserOutcome(t, users, token, testCase.requestedTenant, testCase.scope); actual != testCase.expectedResponse {
			t.Errorf("%+v: got %s", testCase, actual)
		}
	}
	token := provider.SignToken(claims{"realm_access": claims{"roles": []string{"payments"}}, "https://k.example/groups": "payments"})
	for _, groupsClaim := range []string{"realm_access.roles", "https://k.example/groups"} {
		if actual := getUserOutcome(t, newUsers(t, provider, groupsClaim), token, "", ScopeRead); actual != "payments" {
			t.Errorf("groups_claim=%s: got %s, expected payments", groupsClaim, actual)
		}
	}
}

func TestKeyRotationAndOutageOfTheProvider(t *testing.T) {
	provider := openidtest.Start(t)
	users := newUsers(t, provider, "")
	expectOutcome := func(token, expected string) {
		t.Helper()
		if actual := getUserOutcome(t, users, token, "", ScopeRead); actual != expected {
			t.Errorf("got %s, expected %s", actual, expected)
		}
	}
	oldToken := provider.SignToken(claims{"groups": "payments"})
	expectOutcome(oldToken, "payments")
	provider.IsDown.Store(true)
	expectOutcome(provider.SignToken(claims{"groups": "payments", "sub": "user-2"}), "payments")
	provider.RotateKey()
	newToken := provider.SignToken(claims{"groups": "payments"})
	expectOutcome(newToken, string(model.CodeUnavailable))
	expectOutcome(oldToken, "payments")
	provider.IsDown.Store(false)
	expectOutcome(newToken, "payments")
	expectOutcome(oldToken, string(model.CodeUnauthenticated))
}

func TestSignInChecksStateVerifierAndNonce(t *testing.T) {
	provider := openidtest.Start(t)
	users := newUsers(t, provider, "")
	for name, change := range map[string]func(*openid.Attempt){
		"valid":    func(*openid.Attempt) {},
		"state":    func(attempt *openid.Attempt) { attempt.State = "other" },
		"verifier": func(attempt *openid.Attempt) { attempt.Verifier = "other" },
		"nonce":    func(attempt *openid.Attempt) { attempt.Nonce = "other" },
		"no nonce": func(attempt *openid.Attempt) { attempt.Nonce = "" },
		"audience": func(*openid.Attempt) { provider.SetUser(claims{"aud": "grafana"}) },
	} {
		provider.SetUser(nil)
		page, attempt, err := users.StartSignIn(t.Context(), "https://store.example/", false)
		if err != nil {
			t.Fatal(err)
		}
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, page, http.NoBody)
		response, err := http.DefaultTransport.RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		redirect, _ := url.Parse(response.Header.Get("Location"))
		change(&attempt)
		_, err = users.FinishSignIn(t.Context(), attempt, redirect.Query().Get("state"), redirect.Query().Get("code"))
		if isValid := name == "valid"; isValid && err != nil || !isValid && !model.HasCode(err, model.CodeUnauthenticated) {
			t.Errorf("%s: got error=%v", name, err)
		}
	}
}

func TestRenewalWithoutIDTokenChecksTheAccessToken(t *testing.T) {
	provider := openidtest.Start(t)
	provider.OmitsRenewedIDToken.Store(true)
	users := newUsers(t, provider, "")
	for audience, isValid := range map[string]bool{openidtest.ClientID: true, "another-api": false} {
		provider.SetUser(claims{"aud": audience})
		session, err := users.RenewSession(t.Context(), provider.IssueRefreshToken())
		if isValid && (err != nil || session.User.Subject != "user-1" || !openid.IsToken(session.IDToken)) ||
			!isValid && !model.HasCode(err, model.CodeUnauthenticated) {
			t.Errorf("audience=%s: session=%+v error=%v, expected is_valid=%t", audience, session, err, isValid)
		}
	}
}

func TestAbsentGroupsClaimIsNamed(t *testing.T) {
	users := newUsers(t, openidtest.Start(t), "")
	for _, groups := range [][]string{nil, {"unlisted"}} {
		err := users.CheckMembership(openid.User{Groups: groups})
		if err == nil || strings.Contains(err.Error(), "UserInfo") != (groups == nil) {
			t.Errorf("groups=%q: error=%v, expected UserInfo to be named only without groups", groups, err)
		}
	}
}
