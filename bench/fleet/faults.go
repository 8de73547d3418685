package main

import (
	"context"
	"syscall"
	"time"
)

var postgresNames = []string{"postgresql", "postgres"}

func expectCause(service string, kinds ...string) *expectedCause {
	return &expectedCause{services: []string{service}, kinds: kinds}
}

func (e expectedCause) withAttribute(key, value string) *expectedCause {
	e.attributeKey, e.attributeValue = key, value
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
		inject:   throttleHost,
	},
	{
		name:     "expensive-flag",
		expected: expectCause("catalog", "attribute").withAttribute("search.ranker", "fuzzy"),
		inject: func(_ context.Context, f *fleet) error {
			return f.settings.publishChange(func(s *settings) { s.FuzzyRankerPercent = 30 })
		},
	},
	{
		name:     "missing-exchange-rate",
		expected: expectCause("payments", "attribute").withAttribute("payment.currency", "GBP"),
		inject: func(ctx context.Context, f *fleet) error {
			return f.executeSQL(ctx, "DELETE FROM exchange_rates WHERE currency = 'GBP'")
		},
	},
	{
		name:     "dropped-index",
		expected: &expectedCause{services: postgresNames, kinds: []string{"dependency"}},
		inject: func(ctx context.Context, f *fleet) error {
			return f.executeSQL(ctx, "DROP INDEX reviews_by_product")
		},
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
		inject: func(_ context.Context, f *fleet) error {
			return f.settings.publishChange(func(s *settings) { s.ExportWorkerCount = 8 })
		},
	},
	{
		name:     "traffic-surge",
		expected: expectCause(entryService, "traffic"),
		inject: func(_ context.Context, f *fleet) error {
			f.trafficFactor.Store(6)
			return nil
		},
	},
}

func killServers(hosts ...string) injector {
	return func(_ context.Context, f *fleet) error {
		for _, host := range hosts {
			f.getServer(host).Kill()
		}
		return nil
	}
}

// throttleHost lets one process run for a tenth of the time, as cpulimit does.
func throttleHost(ctx context.Context, f *fleet) error {
	for process := f.getServer("catalog-2"); ctx.Err() == nil; time.Sleep(15 * time.Millisecond) {
		process.SendSignal(syscall.SIGSTOP)
		time.Sleep(135 * time.Millisecond)
		process.SendSignal(syscall.SIGCONT)
	}
	return nil
}
