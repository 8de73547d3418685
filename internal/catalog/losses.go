package catalog

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// maxTenantLossCount is the number of losses above which one command states them for all tenants.
const maxTenantLossCount = 1000

// Loss is a period in which the store can lack records that it has acknowledged.
type Loss struct {
	Tenant string `cbor:",omitempty"` // Empty for all tenants.
	// Times has the times of those records or, if they are unknown, of their arrival.
	Times      model.TimeRange
	FirstEpoch model.EpochNumber // Earlier epochs do not have the loss.
}

// ListLosses returns the periods in which epoch can lack acknowledged records of tenant, disjoint and in ascending
// order. The result for an epoch never changes.
func (s *State) ListLosses(epoch *Epoch, tenant string) (periods []model.TimeRange) {
	var losses []Loss
	for _, loss := range s.getScalars().Losses {
		if loss.FirstEpoch <= epoch.Number && (loss.Tenant == "" || loss.Tenant == tenant) {
			losses = append(losses, Loss{Times: loss.Times})
		}
	}
	for _, loss := range mergeLosses(losses) {
		periods = append(periods, loss.Times)
	}
	return periods
}

// Combine returns what two consecutive RecoverCommands give up together.
func (e RecoveryEffects) Combine(next RecoveryEffects) RecoveryEffects {
	e.Losses = mergeLosses(slices.Concat(e.Losses, next.Losses))
	e.LostParts.Bytes += next.LostParts.Bytes
	e.LostParts.Files += next.LostParts.Files
	e.LostRowCount += next.LostRowCount
	e.LosesBatchIndex = e.LosesBatchIndex || next.LosesBatchIndex
	e.LosesReadableParts = e.LosesReadableParts || next.LosesReadableParts
	return e
}

// addLosses states losses from the next epoch on.
func (c *contents) addLosses(losses ...Loss) {
	if losses = mergeLosses(losses); len(losses) > maxTenantLossCount {
		for index := range losses {
			losses[index].Tenant = ""
		}
		losses = mergeLosses(losses)
	}
	for index := range losses {
		losses[index].FirstEpoch = c.getNextEpochNumber()
	}
	c.Losses = slices.Concat(c.Losses, losses)
}

// mergeLosses combines the overlapping losses of each tenant, and sorts them by tenant and time.
func mergeLosses(losses []Loss) (merged []Loss) {
	for _, loss := range slices.SortedFunc(slices.Values(losses), func(a, b Loss) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Times.Start, b.Times.Start))
	}) {
		switch last := len(merged) - 1; {
		case loss.Times.IsEmpty():
		case last >= 0 && merged[last].Tenant == loss.Tenant && loss.Times.Start <= merged[last].Times.End:
			merged[last].Times = merged[last].Times.Union(loss.Times)
		default:
			merged = append(merged, loss)
		}
	}
	return merged
}
