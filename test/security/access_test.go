package security_test

import (
	"crypto/tls"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/node"
)

const grpcPathPrefix = "/opentelemetry."

var (
	routeLabelPattern = regexp.MustCompile(`epochstore_http_request_duration_seconds_count\{route="([A-Z]+) ([^"]+)"\}`)
	wildcardPattern   = regexp.MustCompile(`\{[a-z.]+\}`)
)

type route struct{ method, pattern string }

// listRoutes returns every registered route, each of which has a latency metric from the start.
func (c *secureCluster) listRoutes() (routes []route) {
	metrics := c.expectStatus(call{method: http.MethodGet, path: "/metrics", key: c.ownerKey}, http.StatusOK)
	for _, match := range routeLabelPattern.FindAllStringSubmatch(metrics.responseBody, -1) {
		routes = append(routes, route{match[1], match[2]})
	}
	if len(routes) < 60 {
		c.t.Fatalf("only %d routes were found", len(routes))
	}
	return routes
}

// getExpectedScope restates the table of docs/security.md.
func (r route) getExpectedScope() auth.Scope {
	hasPrefix := func(prefixes ...string) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(r.pattern, prefix) })
	}
	switch {
	case hasPrefix("/{$}", "/static/", "/ui/", "/ready", "/grpc.health.", "/api/v1/openapi.yaml", "/api/v1/sign-in"):
		return auth.ScopePublic
	case hasPrefix("/api/v1/admin/", "/metrics", "/debug/"):
		return auth.ScopeAdmin
	case hasPrefix("/v1/", grpcPathPrefix, "/prometheus/api/v1/write", "/loki/api/v1/push", "/api/v1/lifecycle"),
		hasPrefix("/api/v1/redaction"), hasPrefix("/api/v1/changes") && r.method == http.MethodPost:
		return auth.ScopeIngest
	default:
		return auth.ScopeRead
	}
}

func (c *secureCluster) expectRefusal(apiCall call, expectedStatus int) {
	c.t.Helper()
	if !strings.HasPrefix(apiCall.path, grpcPathPrefix) {
		c.expectStatus(apiCall, expectedStatus)
		return
	}
	response := c.expectStatus(apiCall, http.StatusOK).response
	expected := map[int]string{http.StatusUnauthorized: "16", http.StatusForbidden: "7"}[expectedStatus]
	if actual := response.Header.Get("Grpc-Status") + response.Trailer.Get("Grpc-Status"); actual != expected {
		c.t.Errorf("%s returned grpc-status=%q, expected %s", apiCall.path, actual, expected)
	}
}

func TestEveryRouteNeedsItsScope(t *testing.T) {
	cluster := newSecureCluster(t)
	keysWithout := map[auth.Scope]string{}
	for index, scope := range allScopes {
		keysWithout[scope] = cluster.createKey(ownerTenant, slices.Delete(slices.Clone(allScopes), index, index+1)...)
	}
	cluster.start()
	for _, route := range cluster.listRoutes() {
		if scope := route.getExpectedScope(); scope != auth.ScopePublic {
			method, path := route.method, wildcardPattern.ReplaceAllString(route.pattern, "x")
			cluster.expectRefusal(call{method: method, path: path}, http.StatusUnauthorized)
			cluster.expectRefusal(call{method: method, path: path, key: "esk_unknown"}, http.StatusUnauthorized)
			cluster.expectRefusal(call{method: method, path: path, key: keysWithout[scope]}, http.StatusForbidden)
			cluster.expectRefusal(call{method: method, path: path, key: cluster.otherKey, header: http.Header{
				"X-Scope-Orgid": {ownerTenant},
			}}, http.StatusForbidden)
		}
	}

	security := cluster.nodes[0].Config.Security
	for name, pair := range map[string]config.KeyPair{
		"a node's certificate": security.NodeTLS.KeyPair, "another authority's certificate": security.TLS,
	} {
		configuration := openCertificates(t, pair, security.NodeTLS.CAFile).NewMutualConfig()
		connection, err := tls.Dial("tcp", cluster.nodes[0].RPCAddress, configuration)
		requireSuccess(t, err)
		// In TLS 1.3 a client learns of a refusal when it reads.
		requireSuccess(t, connection.SetReadDeadline(time.Now().Add(5*time.Second)))
		_, err = connection.Read(make([]byte, 1))
		connection.Close()
		isRefused := err != nil && strings.Contains(err.Error(), "remote error: tls")
		if isRefused != (pair == security.TLS) {
			t.Errorf("an RPC connection with %s ended with error=%v", name, err)
		}
	}
}

func TestNodeRefusesUnauthenticatedNetworkAddresses(t *testing.T) {
	const loopback, unspecified = "127.0.0.1:0", ":0"
	for expected, options := range map[string]node.Options{
		`http address=":0"`: {HTTPAddress: unspecified, RPCAddress: loopback},
		`grpc address=":0"`: {HTTPAddress: loopback, GRPCAddress: unspecified, RPCAddress: loopback},
		"security.node_tls": {HTTPAddress: loopback, RPCAddress: unspecified},
	} {
		options.DataDirectory = t.TempDir()
		if err := node.Run(t.Context(), options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Run returned error=%v, expected it to name %s", err, expected)
		}
	}
}
