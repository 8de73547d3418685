package control

import (
	"context"

	"github.com/epochstore/epochstore/internal/catalog"
)

// RevokeToken commits token. Once it has returned nil, every node that answers reads refuses that.
func (c *catalogAccess) RevokeToken(ctx context.Context, token catalog.RevokedToken) error {
	result, err := c.submit(ctx, catalog.Command{RevokeToken: &token})
	if err != nil {
		return err
	}
	return c.waitForLeaseHolders(ctx, result.Index)
}

// WaitForRevokedTokens returns once State has every token for which RevokeToken has returned nil on any node.
func (c *catalogAccess) WaitForRevokedTokens(ctx context.Context) error { return c.confirmState(ctx) }
