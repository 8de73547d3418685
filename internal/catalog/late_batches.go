package catalog

import (
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// LateBatchesCommand states the loss of the batches that a fenced node has acknowledged after its recovery.
type LateBatchesCommand struct {
	Node model.NodeID
	// LastTimes has, by tenant, the time of the node's last acknowledgement. The empty name stands for all tenants.
	LastTimes map[string]int64
}

// addLateBatches adds nothing that is stated already, so a repeated command has no effect.
func (c *contents) addLateBatches(command *LateBatchesCommand) error {
	if c.retiredNodes[command.Node] != Fenced {
		return model.Errorf(model.CodeConflict, "no recovery has given up node id=%s", command.Node)
	}
	index := slices.IndexFunc(c.Recoveries, func(record recovery) bool {
		return slices.Contains(record.Nodes, command.Node)
	})
	if index < 0 { // The recovery predates model.Version060.
		return nil
	}
	var losses []Loss
	for tenant, lastTime := range command.LastTimes {
		loss := Loss{Tenant: tenant, Times: model.TimeRange{Start: c.Recoveries[index].WallTime, End: lastTime + 1}}
		if !slices.ContainsFunc(c.Losses, func(stated Loss) bool {
			return (stated.Tenant == "" || stated.Tenant == tenant) && stated.Times.Union(loss.Times) == stated.Times
		}) {
			losses = append(losses, loss)
		}
	}
	c.addLosses(losses...)
	return nil
}
