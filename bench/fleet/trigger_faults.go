package main

import (
	"context"
	"sync"
)

// triggerFaults need more than a location: what changed, or what the harmed services share.
var triggerFaults = []scenario{
	{
		name:     "configuration-push",
		expected: expectCause("orders").withTrigger("chargeTimeoutMillis=45"),
		inject: func(_ context.Context, f *fleet) error {
			return f.pushSetting("orders", "chargeTimeoutMillis=45", func(s *settings) { s.ChargeTimeoutMillis = 45 })
		},
	},
	{
		name:     "migration-lock",
		expected: expectedCause{services: postgresNames}.withTrigger("ALTER TABLE ledger"),
		inject:   injectSQL("BEGIN; ALTER TABLE ledger ADD COLUMN settled_at timestamptz; SELECT pg_sleep(600); COMMIT"),
	},
	{
		name:     "bad-node",
		expected: expectedCause{}.withAttribute("k8s.node.name", "worker-1"),
		inject: func(ctx context.Context, f *fleet) error {
			var group sync.WaitGroup
			for _, target := range instances {
				if target.getNode() == "worker-1" {
					group.Go(func() { throttleProcess(ctx, f.getServer(target.getHost())) })
				}
			}
			group.Wait()
			return nil
		},
	},
}
