package main

import (
	"context"
	"syscall"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
)

var postgresNames = []string{"postgresql", "postgres"}

func expectCause(service string, kinds ...string) *expectedCause {
	return &expectedCause{services: []string{service}, kinds: kinds}
}

func (e expectedCause) withAttribute(key, value string) *expectedCause {
	e.attributeKey, e.attributeValue = key, value
	return &e
}

func (e expectedCause) withTrigger(text string) *expectedCause {
	e.trigger = text
	return &e
}

// developmentFaults were available while the engine's rules were written.
var developmentFaults = []scenario{
	{
		name:     "canary-exception",
		expected: expectCause("payments", "release").withAttribute("service.version", "1.5.0"),
		inject: func(ctx context.Context, f *fleet) error {
			return f.replaceInstance(ctx, instance{"payments", 2}, "1.5.0")
		},
	},
	{
		name:     "n-plus-one-release",
		expected: expectCause("catalog", "release").withAttribute("service.version", "1.5.0"),
		inject:   func(ctx context.Context, f *fleet) error { return f.deployVersion(ctx, "1.5.0", "catalog") },
	},
	{
		name:     "throttled-host",
		expected: expectCause("catalog", "host").withAttribute("host.name", "catalog-2"),
		inject: func(ctx context.Context, f *fleet) error {
			throttleProcess(ctx, f.getServer("catalog-2"))
			return nil
		},
	},
	{
		name:     "expensive-flag",
		expected: expectCause("catalog", "attribute").withAttribute("search.ranker", "fuzzy"),
		inject:   injectSetting(func(s *settings) { s.FuzzyRankerPercent = 30 }),
	},
	{
		name:     "missing-exchange-rate",
		expected: expectCause("payments", "attribute").withAttribute("payment.currency", "GBP"),
		inject:   injectSQL("DELETE FROM exchange_rates WHERE currency = 'GBP'"),
	},
	{
		name:     "dropped-index",
		expected: &expectedCause{services: postgresNames, kinds: []string{"dependency"}},
		inject:   injectSQL("DROP INDEX reviews_by_product"),
	},
	{
		name:     "redis-crash",
		expected: expectCause("redis", "dependency", "service"),
		inject:   killServers("redis"),
	},
	{
		name:     "redis-out-of-memory",
		expected: expectCause("redis", "resource", "dependency"),
		inject: func(ctx context.Context, f *fleet) error {
			return f.executeRedis(ctx, "SETRANGE", "report", "34000000", "0") // Allocates more than maxmemory.
		},
	},
	{
		name:     "slow-bank",
		expected: expectCause("api.bank.example", "dependency"),
		inject: func(_ context.Context, f *fleet) error {
			f.bank.medianLatencyNanos.Store(int64(400 * time.Millisecond))
			return nil
		},
	},
	{
		name:     "service-crash",
		expected: expectCause("cart", "service"),
		inject:   killServers("cart-1", "cart-2"),
	},
	{
		name:     "exhausted-pool",
		expected: expectCause("orders", "resource"),
		inject:   injectSetting(func(s *settings) { s.ExportWorkerCount = 8 }),
	},
	{
		name:     "traffic-surge",
		expected: expectCause(entryService, "traffic"),
		inject: func(_ context.Context, f *fleet) error {
			f.trafficFactor.Store(6)
			return nil
		},
	},
	{
		name:     "table-lock",
		expected: &expectedCause{services: postgresNames, kinds: []string{"dependency", "resource"}},
		inject:   repeatWithPause(time.Second, injectSQL("BEGIN; LOCK TABLE ledger; SELECT pg_sleep(2); COMMIT")),
	},
	{
		name:     "crash-loop",
		expected: expectCause("orders", "host").withAttribute("host.name", "orders-2"),
		inject: repeatWithPause(10*time.Second, func(ctx context.Context, f *fleet) error {
			process := f.getServer("orders-2")
			process.Kill()
			if err := admission.Sleep(ctx, 15*time.Second); err != nil {
				return err
			}
			return process.Start()
		}),
	},
	{
		name:     "revoked-key",
		expected: expectCause("api.mail.example", "dependency"),
		inject: func(_ context.Context, f *fleet) error {
			f.mail.isKeyRevoked.Store(true)
			return nil
		},
	},
	{
		name:     "blocked-event-loop",
		expected: expectCause("cart", "service", "resource"),
		inject:   injectSetting(func(s *settings) { s.TokenIterationCount = 400_000 }),
	},
	{
		name:     "client-bug",
		expected: expectCause(entryService, "attribute").withAttribute("client.platform", "android"),
		inject: func(_ context.Context, f *fleet) error {
			f.hasAndroidBug.Store(true)
			return nil
		},
	},
	{
		name:     "version-skew",
		expected: expectCause("orders", "release").withAttribute("service.version", "1.5.0"),
		inject:   func(ctx context.Context, f *fleet) error { return f.deployVersion(ctx, "1.5.0", "orders") },
	},
	{
		name:     "deleted-products",
		expected: expectCause("catalog", "service"),
		inject:   injectSQL("DELETE FROM products WHERE id % 3 = 0"),
	},
	{
		name:     "consumer-crash",
		expected: expectCause("mailer", "service"),
		inject:   killServers("mailer-1"),
	},
}

func injectSQL(statements string) injector {
	return func(ctx context.Context, f *fleet) error { return f.executeSQL(ctx, statements) }
}

func injectSetting(change func(*settings)) injector {
	return func(_ context.Context, f *fleet) error { return f.settings.publishChange(change) }
}

func repeatWithPause(pause time.Duration, step injector) injector {
	return func(ctx context.Context, f *fleet) error {
		for {
			if err := step(ctx, f); err != nil {
				return err
			}
			if err := admission.Sleep(ctx, pause); err != nil {
				return err
			}
		}
	}
}

func killServers(hosts ...string) injector {
	return func(_ context.Context, f *fleet) error {
		for _, host := range hosts {
			f.getServer(host).Kill()
		}
		return nil
	}
}

// throttleProcess lets process run for a tenth of the time, as cpulimit does.
func throttleProcess(ctx context.Context, process *server) {
	for ; ctx.Err() == nil; time.Sleep(15 * time.Millisecond) {
		process.SendSignal(syscall.SIGSTOP)
		time.Sleep(135 * time.Millisecond)
		process.SendSignal(syscall.SIGCONT)
	}
}
