package main

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
)

// heldOutFaults were written after the engine's rules. A fault that prompts a rule moves to developmentFaults.
var heldOutFaults = []scenario{
	{
		name:     heldOutPrefix + "table-lock",
		expected: &expectedCause{services: postgresNames, kinds: []string{"dependency", "resource"}},
		inject: repeatWithPause(time.Second, func(ctx context.Context, f *fleet) error {
			return f.executeSQL(ctx, "BEGIN; LOCK TABLE ledger; SELECT pg_sleep(2); COMMIT")
		}),
	},
	{
		name:     heldOutPrefix + "crash-loop",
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
		name:     heldOutPrefix + "revoked-key",
		expected: expectCause("api.mail.example", "dependency"),
		inject: func(_ context.Context, f *fleet) error {
			f.mail.isKeyRevoked.Store(true)
			return nil
		},
	},
	{
		name:     heldOutPrefix + "blocked-event-loop",
		expected: expectCause("cart", "service", "resource"),
		inject: func(_ context.Context, f *fleet) error {
			return f.settings.publishChange(func(s *settings) { s.TokenIterationCount = 400_000 })
		},
	},
	{
		name:     heldOutPrefix + "client-bug",
		expected: expectCause(entryService, "attribute").withAttribute("client.platform", "android"),
		inject: func(_ context.Context, f *fleet) error {
			f.hasAndroidBug.Store(true)
			return nil
		},
	},
	{
		name:     heldOutPrefix + "version-skew",
		expected: expectCause("orders", "release").withAttribute("service.version", "1.5.0"),
		inject:   func(ctx context.Context, f *fleet) error { return f.deployVersion(ctx, "1.5.0", "orders") },
	},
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
