package catalog

import (
	"errors"
	"testing"

	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
)

func TestCopiesOfAnUnfinalizedClusterIssueDifferentCopyIDs(t *testing.T) {
	reserveAfterRestart := func() model.CopyID {
		f := &fixture{reporter: t, state: NewState()}
		f.mustApply(Command{Initialize: &InitializeCommand{
			Cluster: Cluster{ID: 1, ShardCount: 1}, ClusterVersion: model.Version030, FirstID: 1,
		}})
		registration := Command{RegisterNode: &Node{Peer: model.Peer{ID: 1}, MaxVersion: model.MaxClusterVersion}}
		registration.AddCopyIDGap(f.state.GetClusterVersion())
		f.mustApply(registration)
		return f.mustApply(Command{Reserve: &ReserveCommand{Locations: []Location{{Tier: model.Cold}}}}).Locations[0].Copy
	}
	var violation error
	if originalID, copiedID := reserveAfterRestart(), reserveAfterRestart(); originalID == copiedID {
		violation = errors.New("two copies of one catalog issue the same object key")
	}
	knownbugtest.ExpectFailure(t, "unfinalized_copies_overwrite_objects", violation)
}
