package control

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/redact"
)

// SetRedactionRules replaces the rules of tenant. Once it has returned nil, they apply to every later batch. The error
// is CodeConflict if expectedRevision is set and outdated.
func (c *catalogAccess) SetRedactionRules(
	ctx context.Context, tenant string, rules []redact.Rule, expectedRevision *uint64,
) error {
	command := catalog.SetRedactionCommand{
		Tenant: tenant, Rules: rules, Key: redact.NewKey(), ExpectedRevision: expectedRevision,
	}
	result, err := c.submit(ctx, catalog.Command{SetRedaction: &command})
	if err == nil {
		err = c.waitForLeaseHolders(ctx, result.Index)
	}
	if err != nil {
		return err
	}
	return c.fenceShards(ctx, tenant, result.Index)
}

// ReadRedaction is catalog.State.GetRedaction with every change that has been acknowledged. It fails while a
// restore can still add rules.
func (c *catalogAccess) ReadRedaction(ctx context.Context, tenant string) (*catalog.Redaction, error) {
	if err := c.confirmState(ctx); err != nil {
		return nil, err
	}
	if err := c.state.CheckRestore(); err != nil {
		return nil, err
	}
	return c.state.GetRedaction(tenant), nil
}

// CheckRedactionRules returns nil once State has the rules and the erasures that were acknowledged before the call.
// A removed node can call it too, because it must still store its audit.
func (c *membership) CheckRedactionRules(ctx context.Context) error {
	if c.state.GetRetirementReason(c.Self().ID) == catalog.Removed { // After a restart, it never registers.
		return c.syncAfterRemoval(ctx)
	}
	if err := c.CheckRegistration(); err != nil {
		return err
	}
	return c.confirmState(ctx)
}

// HasRedactionRules reports whether State is known to have the rules that were acknowledged before startedAt, which is
// a past result of time.Now. It sends no message.
func (c *catalogAccess) HasRedactionRules(startedAt time.Time) bool {
	lease := c.lease.Load()
	return lease != nil && !lease.isDegraded && startedAt.Before(lease.expiresAt) && c.state.GetIndex() >= lease.firstIndex ||
		!c.syncTime.Load().Before(startedAt)
}
