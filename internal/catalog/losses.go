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
	// HasNoKeys means that no batch index file has a key of those records, or that an absent part stands for them.
	// IsImported marks a loss that a backup has stated. Both need model.Version070.
	HasNoKeys, IsImported bool `cbor:",omitempty"`
}

func (l Loss) overlaps(tenant string, times model.TimeRange) bool {
	return (l.Tenant == "" || l.Tenant == tenant) && l.Times.Overlaps(times)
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

// addLosses states losses with HasNoKeys from the next epoch on.
func (c *contents) addLosses(losses ...Loss) { c.appendLosses(losses, Loss{HasNoKeys: true}) }

// importLosses states those of a backup, and lostTimes, which follow its restore point.
func (c *contents) importLosses(losses []Loss, lostTimes model.TimeRange) {
	if c.ClusterVersion < model.Version070 {
		c.addLosses(append(slices.Clip(losses), Loss{Times: lostTimes})...)
		return
	}
	for _, hasNoKeys := range []bool{false, true} {
		selectedLosses := slices.DeleteFunc(slices.Clone(losses), func(loss Loss) bool {
			return loss.HasNoKeys != hasNoKeys
		})
		c.appendLosses(selectedLosses, Loss{HasNoKeys: hasNoKeys, IsImported: true})
	}
	c.addLosses(Loss{Times: lostTimes})
}

// appendLosses states losses from the next epoch on, with the flags of template.
func (c *contents) appendLosses(losses []Loss, template Loss) {
	if c.ClusterVersion < model.Version070 {
		template = Loss{}
	}
	if losses = mergeLosses(losses); len(losses) > maxTenantLossCount {
		for index := range losses {
			losses[index].Tenant = ""
		}
		losses = mergeLosses(losses)
	}
	for index := range losses {
		loss := &losses[index]
		loss.FirstEpoch = c.getNextEpochNumber()
		loss.HasNoKeys, loss.IsImported = template.HasNoKeys, template.IsImported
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
