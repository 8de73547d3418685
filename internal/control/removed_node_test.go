package control

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/waittest"
)

// The audit stores the text of a record if CheckRedactionRules succeeds and the node's state has no erasure.
func TestRemovedNodeConfirmsNoStateThatLacksAnErasure(t *testing.T) {
	t.Parallel()
	node := startCatalog(t)[0]
	commitWithRetries := func(command catalog.Command, isApplied func() bool) {
		waittest.WaitForSuccess(t, time.Minute, func() error {
			if isApplied() {
				return nil
			}
			return node.commit(t.Context(), command)
		})
		waitUntil(t, "the command is applied", isApplied)
	}
	options := node.options
	added := &options.Node
	added.ID, added.Name, added.Address, added.Roles = 99, "added", "added:1", catalog.RoleWarm
	commitWithRetries(catalog.Command{RegisterNode: added}, func() bool { return node.state.GetNode(added.ID) != nil })
	commitWithRetries(catalog.Command{RemoveNode: &catalog.RemoveNodeCommand{Name: added.Name}},
		func() bool { return node.state.GetRetirementReason(added.ID) == catalog.Removed })
	resumed := &membership{catalogAccess: newCatalogAccess(options)}
	requireSuccess(t, resumed.state.Restore(node.state.CreateCheckpoint().Encode()))
	erasure := catalog.Erasure{ID: 1, Selector: catalog.Selector{Tenant: "tenant", Times: model.AllTime}}
	commitWithRetries(catalog.Command{Erasure: &catalog.ErasureCommand{Begin: &erasure}},
		func() bool { return len(node.state.ListErasures()) > 0 })
	waittest.WaitForSuccess(t, time.Minute, func() error { return resumed.CheckRedactionRules(t.Context()) })
	if len(resumed.state.ListErasures()) == 0 {
		t.Error("a removed node has confirmed a state that lacks a later erasure")
	}
}
