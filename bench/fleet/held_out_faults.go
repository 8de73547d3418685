package main

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strconv"
	"time"
)

// heldOutFaults were written after the engine's rules. They move to developmentFaults when the rules change.
var heldOutFaults = []scenario{
	{
		name:     heldOutPrefix + "connection-resets",
		expected: expectCause("api.bank.example", "dependency"),
		inject: func(_ context.Context, f *fleet) error {
			f.bank.resetPercent.Store(25)
			return nil
		},
	},
	{
		name:     heldOutPrefix + "audit-trigger",
		expected: &expectedCause{services: postgresNames, kinds: []string{"dependency"}},
		inject: injectSQL(`CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN PERFORM count(DISTINCT product_id + stars) FROM reviews; RETURN NEW; END';
			CREATE TRIGGER audit BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION audit()`),
	},
	{
		name:     heldOutPrefix + "redis-permissions",
		expected: expectCause("redis", "dependency", "service"),
		inject: func(ctx context.Context, f *fleet) error {
			return f.executeRedis(ctx, "ACL", "SETUSER", "default", "-@hash")
		},
	},
	{
		name:     heldOutPrefix + "backtracking-canary",
		expected: expectCause(entryService, "release").withAttribute("service.version", "1.5.0"),
		inject: func(ctx context.Context, f *fleet) error {
			return f.replaceInstance(ctx, instance{entryService, 2}, "1.5.0")
		},
	},
	{
		name:     heldOutPrefix + "consumer-release",
		expected: expectCause("mailer", "release").withAttribute("service.version", "1.5.0"),
		inject:   func(ctx context.Context, f *fleet) error { return f.deployVersion(ctx, "1.5.0", "mailer") },
	},
	{
		name:     heldOutPrefix + "descriptor-limit",
		expected: expectCause("cart", "host").withAttribute("host.name", "cart-1"),
		inject: func(ctx context.Context, f *fleet) error {
			return runCommand(ctx, "prlimit", "--nofile=8:", "--pid", strconv.Itoa(f.getServer("cart-1").PID))
		},
	},
	{
		name:     heldOutPrefix + "slow-route",
		expected: expectCause("orders", "host").withAttribute("host.name", "orders-1"),
		inject:   delayRoute,
	},
	{
		name:     heldOutPrefix + "large-category",
		expected: expectCause("catalog", "attribute").withAttribute("search.category", "3"),
		inject: injectSQL(`CREATE INDEX ON products (category);
			INSERT INTO products SELECT id, 3, md5(id::text) FROM generate_series(10000, 310000) id; ANALYZE products`),
	},
	{
		name:     heldOutPrefix + "short-timeout",
		expected: expectCause("orders", "service"),
		inject:   injectSetting(func(s *settings) { s.ChargeTimeoutMillis = 60 }),
	},
	{
		name:     heldOutPrefix + "connection-leak",
		expected: expectCause("payments", "resource", "service"),
		inject:   injectSetting(func(s *settings) { s.AuditPercent = 30 }),
	},
}

// delayRoute sends the requests for one instance through a proxy without telemetry, which delays them.
func delayRoute(_ context.Context, f *fleet) error {
	port := f.getServer("orders-1").port
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: formatAddress(port)})
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(150 * time.Millisecond)
		forwarder.ServeHTTP(writer, request)
	}))
	f.cleanups = append(f.cleanups, proxy.Close)
	return f.settings.publishChange(func(s *settings) {
		s.Ports["orders"][slices.Index(s.Ports["orders"], port)] = proxy.Listener.Addr().(*net.TCPAddr).Port
	})
}
