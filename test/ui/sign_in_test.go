package ui_test

import (
	"crypto/rand"
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/auth/openid/openidtest"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/waittest"
)

// startLoadBalancer sends each request to the next node.
func startLoadBalancer(t *testing.T, urls []string) string {
	var requestCount atomic.Int64
	server := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		target, _ := url.Parse(urls[requestCount.Add(1)%int64(len(urls))])
		request.SetURL(target)
	}})
	t.Cleanup(server.Close)
	return server.URL
}

func TestSingleSignOnBehindALoadBalancer(t *testing.T) {
	provider, keysFile := openidtest.Start(t), filepath.Join(t.TempDir(), "keys.yaml")
	adminKey, err := auth.CreateKey(keysFile, "", "operations", []auth.Scope{auth.ScopeAdmin})
	requireSuccess(t, err)
	cluster, _ := startCluster(t, devcluster.Options{NodeCount: 3, APIKey: adminKey}, fmt.Sprintf(
		"security: {keys_file: %q, oidc: {issuer: %q, client_id: %s, groups: {sre: {tenants: [payments, risk], scopes: [read]}}}}",
		keysFile, provider.URL, openidtest.ClientID))
	b := startBrowser(t, startLoadBalancer(t, cluster.ListURLs()))
	signIn := func() {
		b.clickElement("button", "Use single sign-on")
		waittest.WaitForSuccess(t, stepTimeout, func() error { // An evaluation fails during the redirects.
			_, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](`(document.querySelector(".user") ?? document.querySelector(".card .error")).isConnected`))
			return err
		})
	}

	b.run(chromedp.Navigate(b.baseURL + "/?state=forged&code=forged&error=call+us"))
	b.expectText(".error", "a state that this browser tab has not sent")
	provider.SetUser(openidtest.Claims{"email": "guest@example.com", "groups": "guests"})
	b.open("access")
	signIn()
	b.expectText(".error", `groups=["guests"]`)

	groups := []string{"sre"}
	for range 200 { // The token needs several cookies.
		groups = append(groups, rand.Text())
	}
	user := openidtest.Claims{"email": "asha@example.com", "groups": groups}
	provider.SetUser(user)
	b.open("incidents?tenant=risk")
	b.followLink(".error a", "Sign in")
	signIn()
	b.expectText("header", "Tenant: risk")
	b.waitUntil(`location.search + location.hash + document.cookie + sessionStorage.length === "#/incidents?tenant=risk0"`)
	b.submitForm("Open", map[string]string{"title": "Declines"})
	b.submitForm("Update", map[string]string{"note": "Rolled back"})
	b.expectText(".event", "asha@example.com: Rolled back")
	b.followLink("header a", "Tenant: risk")
	b.checkLayout("sign-in")
	b.open("incidents")
	b.expectText("header", "Tenant: risk")
	b.followLink("header a", "Tenant: risk")
	b.followLink(".links a", "payments")
	b.expectText("header", "Tenant: payments")
	if text := b.getText("main"); strings.Contains(text, "Declines") {
		t.Errorf("tenant=payments shows an incident of another tenant: %s", text)
	}

	// Withdrawing the key invalidates the session's token as its expiry would.
	provider.RotateKey()
	for _, nodeURL := range cluster.ListURLs() {
		requireTokenAccepted(t, nodeURL, provider.SignToken(openidtest.Claims{"groups": "sre"}))
	}
	b.open("incidents?tenant=risk")
	b.expectText("tr", "Declines")
	b.expectText("header", "asha@example.com")
	grantCount := provider.CountGrants()
	b.followLink("header button", "Sign out")
	b.open("incidents?tenant=risk")
	b.expectText(".error", "sign in")
	if provider.RenewalCount.Load() == 0 || provider.CountGrants() != grantCount-1 {
		t.Errorf("renewal_count=%d, and the sign-out has revoked %d tokens; expected a renewal and 1",
			provider.RenewalCount.Load(), grantCount-provider.CountGrants())
	}
}

func requireTokenAccepted(t *testing.T, nodeURL, token string) {
	connection, err := client.New(client.Options{URLs: []string{nodeURL}, APIKey: token, Tenant: "risk"})
	requireSuccess(t, err)
	defer connection.Close()
	_, err = connection.CreateSnapshot(t.Context())
	requireSuccess(t, err)
}
