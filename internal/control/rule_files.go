package control

import (
	"context"

	"github.com/epochstore/epochstore/internal/catalog"
)

// SetRuleFile commits file. Once it has returned nil, every node that answers reads has the change.
func (c *catalogAccess) SetRuleFile(ctx context.Context, file catalog.RuleFile) error {
	result, err := c.submit(ctx, catalog.Command{SetRuleFile: &file})
	if err != nil {
		return err
	}
	return c.waitForLeaseHolders(ctx, result.Index)
}
