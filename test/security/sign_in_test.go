package security_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/auth/openid/openidtest"
	"github.com/epochstore/epochstore/internal/cli"
	"github.com/epochstore/epochstore/internal/waittest"
)

type claims = openidtest.Claims

// addProvider configures a group <tenant>-<scope> for each tenant and scope.
func (c *secureCluster) addProvider() *openidtest.Provider {
	provider := openidtest.Start(c.t)
	c.oidc.Issuer, c.oidc.ClientID, c.oidc.Groups = provider.URL, openidtest.ClientID, map[string]auth.Grant{}
	for _, tenant := range []string{ownerTenant, otherTenant} {
		for _, scope := range allScopes {
			c.oidc.Groups[fmt.Sprint(tenant, "-", scope)] = auth.Grant{Tenants: []string{tenant}, Scopes: []auth.Scope{scope}}
		}
	}
	return provider
}

func newUserClaims(name string, groups ...string) claims {
	return claims{"sub": "id-" + name, "email": name + "@example.com", "groups": groups}
}

func (c *secureCluster) waitForProblem(kind string) {
	c.t.Helper()
	waittest.WaitForSuccess(c.t, time.Minute, func() error {
		status := c.send(call{method: http.MethodGet, path: "/api/v1/admin/status", key: c.ownerKey}).responseBody
		if !strings.Contains(status, `"kind":"`+kind+`"`) {
			return fmt.Errorf("status=%.2000s, expected the problem %s", status, kind)
		}
		return nil
	})
}

func TestEveryRouteChecksTokens(t *testing.T) {
	c := newSecureCluster(t)
	provider := c.addProvider()
	c.start()
	expired := newUserClaims("asha", "owner-ingest", "owner-read", "owner-admin")
	validToken := provider.SignToken(expired)
	expired["exp"] = time.Now().Add(-time.Hour).Unix()
	for _, route := range c.listRoutes() {
		scope := route.getExpectedScope()
		if scope == auth.ScopePublic {
			continue
		}
		var groups []string
		for _, otherScope := range allScopes {
			if otherScope != scope {
				groups = append(groups, "owner-"+string(otherScope))
			}
		}
		if scope != auth.ScopeAdmin {
			groups = append(groups, "other-"+string(scope))
		}
		method, path := route.method, wildcardPattern.ReplaceAllString(route.pattern, "x")
		c.expectRefusal(call{method: method, path: path, key: provider.SignToken(expired)}, http.StatusUnauthorized)
		c.expectRefusal(call{method: method, path: path, header: http.Header{"Cookie": {api.IDTokenCookie + "0=" + validToken}}},
			http.StatusUnauthorized)
		c.expectRefusal(call{method: method, path: path, key: provider.SignToken(newUserClaims("ravi", groups...)),
			header: http.Header{"X-Scope-Orgid": {ownerTenant}}}, http.StatusForbidden)
	}

	data := c.storeOwnerData()
	for _, pattern := range []string{"/mcp", "/api/v1/query"} {
		for name, credentials := range map[string]call{
			"bearer":  {key: validToken},
			"Grafana": {key: "opaque", header: http.Header{"X-Id-Token": {validToken}}},
			"browser": {header: http.Header{"Cookie": {api.IDTokenCookie + "0=" + validToken}, api.SessionHeader: {"true"}}},
		} {
			read := data.buildRead(route{http.MethodPost, pattern})
			if read.key, read.header = credentials.key, credentials.header.Clone(); read.header == nil {
				read.header = http.Header{}
			}
			read.header.Set("Accept", "application/json, text/event-stream")
			if body := c.expectStatus(read, http.StatusOK).responseBody; !strings.Contains(body, marker) {
				t.Errorf("%s with the credentials of %s returned %.300s", pattern, name, body)
			}
		}
	}
	export := c.send(call{method: http.MethodPost, path: grpcPathPrefix + "proto.collector.logs.v1.LogsService/Export",
		body: "\x00\x00\x00\x00\x00", key: validToken})
	if status := export.response.Trailer.Get("Grpc-Status"); status != "0" {
		t.Errorf("a gRPC export with a token has grpc-status=%q, header=%v", status, export.response.Header)
	}
}

func TestUsersOwnSnapshotsAndNotes(t *testing.T) {
	c := newSecureCluster(t)
	provider := c.addProvider()
	c.start()
	asha, ravi := newUserClaims("asha", "owner-read", "other-ingest"), newUserClaims("ravi", "owner-read")
	var snapshot struct{ ID string }
	creation := c.expectStatus(call{method: http.MethodPost, path: "/api/v1/snapshots", key: provider.SignToken(asha)}, http.StatusOK)
	requireSuccess(t, json.Unmarshal([]byte(creation.responseBody), &snapshot))
	path := "/api/v1/snapshots/" + snapshot.ID
	c.expectStatus(call{method: http.MethodDelete, path: path, key: provider.SignToken(ravi)}, http.StatusForbidden)
	c.expectStatus(call{method: http.MethodDelete, path: path, key: provider.SignToken(asha)}, http.StatusOK) // Another token.

	incident := c.expectStatus(call{method: http.MethodPost, path: "/api/v1/incidents", key: provider.SignToken(asha),
		body: `{"title": "a", "note": "b", "author": "ravi"}`}, http.StatusOK).responseBody
	if !strings.Contains(incident, `"author":"asha@example.com"`) || strings.Contains(incident, "ravi") {
		t.Errorf("incident=%s, expected the signed-in user as the author", incident)
	}
	incident = c.expectStatus(call{method: http.MethodPost, path: "/api/v1/incidents", key: c.ownerKey,
		body: `{"title": "a", "note": "b", "author": "asha@example.com"}`}, http.StatusOK).responseBody
	if !strings.Contains(incident, `"author":"asha@example.com (API key)"`) {
		t.Errorf("incident=%s, expected an author that differs from the signed-in user", incident)
	}
	// Rules write to the tenant, and the user's scope ingest is for another one.
	c.expectStatus(call{method: http.MethodPut, path: "/api/v1/rule-files/a", body: "groups: []", key: provider.SignToken(asha)},
		http.StatusForbidden)
}

func TestSignOutRevokesItsTokenOnEveryNode(t *testing.T) {
	c := newSecureCluster(t)
	provider := c.addProvider()
	c.start()
	browserToken, bearerToken, otherToken := provider.SignToken(newUserClaims("asha", "owner-read")),
		provider.SignToken(newUserClaims("ravi", "owner-read")), provider.SignToken(newUserClaims("mira", "owner-read"))
	c.expectStatus(call{method: http.MethodPost, path: "/ui/sign-out", body: "{}",
		header: http.Header{"Cookie": {api.IDTokenCookie + "0=" + browserToken}, api.SessionHeader: {"true"}}}, http.StatusOK)
	c.expectStatus(call{method: http.MethodPost, path: "/ui/sign-out", body: "{}", key: bearerToken}, http.StatusOK)
	for _, node := range c.nodes {
		for token, expected := range map[string]bool{browserToken: true, bearerToken: true, otherToken: false} {
			t.Setenv("EPOCHSTORE_API_KEY", token)
			waittest.WaitForSuccess(t, time.Minute, func() error {
				var output strings.Builder
				exitCode := cli.Run([]string{"snapshot", "create", "--url", "https://" + node.HTTPAddress,
					"--ca-file", node.Config.Security.TLS.CertificateFile}, &output, &output)
				if (exitCode != 0) != expected || strings.Contains(output.String(), "revoked") != expected {
					return fmt.Errorf("exit_code=%d and output=%s, expected is_revoked=%v", exitCode, &output, expected)
				}
				return nil
			})
		}
	}
}

func TestKeysWorkWhileTheProviderIsDown(t *testing.T) {
	c := newSecureCluster(t)
	provider := c.addProvider()
	provider.IsDown.Store(true)
	c.start()
	read := call{method: http.MethodGet, path: "/api/v1/snapshots", key: provider.SignToken(newUserClaims("asha", "owner-read"))}
	c.expectStatus(read, http.StatusServiceUnavailable)
	c.waitForProblem("identity_provider")
	provider.IsDown.Store(false)
	waittest.WaitForSuccess(t, time.Minute, func() error { // The request can join a read that began during the outage.
		if result := c.send(read); result.response.StatusCode != http.StatusOK {
			return fmt.Errorf("response=%s, expected 200", result.responseBody)
		}
		return nil
	})
}

// runCommand runs the command line against the first node.
func (c *secureCluster) runCommand(arguments ...string) (output string, exitCode int) {
	var buffer strings.Builder
	exitCode = cli.Run(append(arguments, "--url", "https://"+c.nodes[0].HTTPAddress,
		"--ca-file", c.nodes[0].Config.Security.TLS.CertificateFile), &buffer, &buffer)
	return buffer.String(), exitCode
}

func TestCommandLineLogin(t *testing.T) {
	c := newSecureCluster(t)
	provider := c.addProvider()
	c.start()
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	expectOutput := func(expectedCode int, expectedText string, arguments ...string) {
		t.Helper()
		if output, code := c.runCommand(arguments...); code != expectedCode || !strings.Contains(output, expectedText) {
			t.Errorf("%q has exit_code=%d and output=%s, expected %d and %q", arguments, code, output, expectedCode, expectedText)
		}
	}
	expectOutput(1, "epochstore login", "snapshot", "create")
	expired := newUserClaims("asha", "owner-read")
	expired["iat"], expired["exp"] = 1, 1
	provider.SetUser(expired)
	expectOutput(0, "Signed in as asha@example.com", "login")
	info, err := os.Stat(filepath.Join(os.Getenv("XDG_CONFIG_HOME"), "epochstore", "logins.json"))
	if requireSuccess(t, err); info.Mode().Perm() != 0o600 {
		t.Errorf("the logins have mode=%s, expected 0600", info.Mode())
	}
	provider.SetUser(newUserClaims("asha", "owner-read", "other-read"))
	expectOutput(1, "--tenant", "snapshot", "create")
	expectOutput(0, "", "snapshot", "create", "--tenant", otherTenant)
	expectOutput(1, "epochstore login", "snapshot", "create", "--tenant", otherTenant, "--url", "https://"+c.nodes[1].HTTPAddress)
	logins, err := os.ReadFile(filepath.Join(os.Getenv("XDG_CONFIG_HOME"), "epochstore", "logins.json"))
	requireSuccess(t, err)
	read := call{method: http.MethodGet, path: "/api/v1/snapshots", key: gjson.GetBytes(logins, "0.id_token").Str,
		header: http.Header{"X-Scope-Orgid": {otherTenant}}}
	c.expectStatus(read, http.StatusOK)
	expectOutput(0, "Signed out", "logout")
	c.expectStatus(read, http.StatusUnauthorized)
	expectOutput(1, "epochstore login", "snapshot", "create", "--tenant", otherTenant)
	if provider.RenewalCount.Load() != 1 || provider.CountGrants() != 0 {
		t.Errorf("renewal_count=%d and grant_count=%d, expected 1 and 0", provider.RenewalCount.Load(), provider.CountGrants())
	}
}
