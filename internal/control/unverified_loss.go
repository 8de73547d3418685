package control

import (
	"context"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/model"
)

// stateUnverifiedLoss commits the gap of consensus.Host.GetUnverifiedTimes. The next call repeats it after a failure.
func (c *catalogAccess) stateUnverifiedLoss(ctx context.Context, host *consensus.Host) {
	times := host.GetUnverifiedTimes()
	if !times.IsEmpty() && c.state.GetClusterVersion() >= model.Version060 &&
		c.commit(ctx, catalog.Command{UnverifiedLoss: &times}) == nil {
		_ = host.ClearUnverifiedTimes(ctx, times)
	}
}
