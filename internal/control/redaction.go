package control

import (
	"context"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/redact"
)

// SetRedactionRules replaces the rules of tenant. Once it has returned nil, every node that is up applies them.
func (c *catalogAccess) SetRedactionRules(ctx context.Context, tenant string, rules []redact.Rule) error {
	command := catalog.SetRedactionCommand{Tenant: tenant, Rules: rules, Key: redact.NewKey()}
	result, err := c.submit(ctx, catalog.Command{SetRedaction: &command})
	if err != nil {
		return err
	}
	return c.waitForLeaseHolders(ctx, result.Index)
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
