package control

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// ExtendPin commits a catalog.ExtendPinCommand for the snapshot id.
func (c *snapshotService) ExtendPin(ctx context.Context, tenant, id, holder string, lease time.Duration, maxCount int) error {
	reference, err := c.parseSnapshotID(ctx, tenant, id)
	if err == nil {
		err = c.state.CheckHistory(tenant, reference)
	}
	if err != nil {
		return err
	}
	if reference.UnpinnedEpoch != 0 {
		return model.Errorf(model.CodeGone, "snapshot=%s was never pinned", id)
	}
	return c.commit(ctx, catalog.Command{ExtendPin: &catalog.ExtendPinCommand{
		Tenant: tenant, Pin: reference.CatalogIndex, Ordinal: reference.Ordinal, WallTime: c.clock.GetTime().UnixNano(),
		Lease: lease, MaxCount: maxCount, Holder: holder,
	}})
}
