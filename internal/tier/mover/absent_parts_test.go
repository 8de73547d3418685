package mover

import (
	"context"
	"os"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/tier/bucket"
	"github.com/epochstore/epochstore/internal/waittest"
)

// isObjectPlanned reports whether the plan of the next epoch reads the object of entry.
func (c *testCluster) isObjectPlanned(entry *catalog.Part) bool {
	c.advanceTime(0)
	plan, err := c.state.BuildPlan(c.state.GetNewestEpoch(), catalog.Selector{Tenant: "a", Times: model.AllTime})
	requireSuccess(c.t, err)
	return slices.ContainsFunc(plan.Parts, func(planned catalog.PlannedPart) bool {
		return bucket.GetObjectID(planned.Part) == bucket.GetObjectID(entry)
	})
}

// acceptReversibleLoss returns a function that puts the object of entry back.
func (c *testCluster) acceptReversibleLoss(entry *catalog.Part) (restoreObject func()) {
	data, err := os.ReadFile(c.getObjectPath(entry))
	requireSuccess(c.t, err)
	c.acceptLoss(entry)
	return func() {
		requireSuccess(c.t, c.objects.Put(c.t.Context(), bucket.GetObjectKey(bucket.GetObjectID(entry)), data))
	}
}

func TestAcceptedLossIsAGapUntilItsObjectReturns(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.simulator.SetFaults(objsim.Faults{})
	c.flush(0, c.buildBlock("a", 30*day, 10), c.buildBlock("a", 40*day, 10))
	c.compact()
	c.waitUntilOnlyLiveCopiesRemain()
	lost, intact := c.listLiveParts()[0], c.listLiveParts()[1]
	restoreObject := c.acceptReversibleLoss(lost)
	c.waitUntil("plans omit the lost part", func() bool { return !c.isObjectPlanned(lost) })
	losses := c.state.ListLosses(c.state.GetNewestEpoch(), "a")
	if !c.isObjectPlanned(intact) || !slices.Equal(losses, []model.TimeRange{lost.Times}) {
		t.Errorf("losses=%v, expected only times=%v, and a plan with part=%d", losses, lost.Times, intact.ID)
	}
	restoreObject()
	c.waitUntil("plans have the returned part", func() bool { return c.isObjectPlanned(lost) })
}

func TestOmittedObjectIsReportedUntilDuplicatesAreAccepted(t *testing.T) {
	checkOmittedObject(t, func(c *testCluster, parts ...*catalog.Part) {
		requireSuccess(t, c.nodes[0].store.FinalizeAbsences(t.Context(), parts))
	})
}

func TestPartWithAResendOfRelease060IsOmittedUntilDuplicatesAreAccepted(t *testing.T) {
	checkOmittedObject(t, func(c *testCluster, parts ...*catalog.Part) {
		resendEpoch := c.state.GetNewestEpoch().Number + 1
		c.mustCommit(
			catalog.Command{Absence: &catalog.AbsenceCommand{Lost: listPartIDs(parts), ResendEpoch: resendEpoch}})
	})
}

func checkOmittedObject(t *testing.T, recordResend func(*testCluster, ...*catalog.Part)) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.simulator.SetFaults(objsim.Faults{})
	c.flush(0, c.buildBlock("a", 30*day, 10), c.buildBlock("a", 40*day, 10))
	c.compact()
	c.waitUntilOnlyLiveCopiesRemain()
	returned, lost := c.listLiveParts()[0], c.listLiveParts()[1]
	c.acceptLoss(lost)
	restoreObject := c.acceptReversibleLoss(returned)
	recordResend(c, returned, lost)
	restoreObject()
	var keys []string
	var acceptanceKey string
	collectOmittedObjects := func() []string {
		keys = nil
		for _, node := range c.nodes {
			if failures := node.GetFailures(); len(failures.OmittedObjects) > 0 {
				keys, acceptanceKey = failures.OmittedObjects, failures.AcceptDuplicatesKey
			}
		}
		return keys
	}
	c.waitUntil("a node reports the omitted object", func() bool { return len(collectOmittedObjects()) > 0 })
	if expected := bucket.GetObjectKey(bucket.GetObjectID(returned)); !slices.Equal(keys, []string{expected}) ||
		c.isObjectPlanned(returned) {
		t.Fatalf("omitted_objects=%v, expected only key=%s, and no plan with it", keys, expected)
	}
	c.setObject(acceptanceKey, true)
	c.waitUntil("plans have the returned part", func() bool { return c.isObjectPlanned(returned) })
	if len(collectOmittedObjects()) > 0 || c.isObjectPlanned(lost) {
		t.Errorf("omitted_objects=%v, expected none, and no plan with part=%d", keys, lost.ID)
	}
}

func TestResendStoresNoRowsOfAnObjectThatHasJustReturned(t *testing.T) {
	c, pointTime := restorePoints(t, "host")
	entry := c.listLiveParts()[0]
	c.archiveListableParts(*entry)
	restoreObject := c.acceptReversibleLoss(entry)
	waittest.WaitForSuccess(t, waitTimeout, func() error {
		_, err := c.nodes[0].store.UpdateAbsences(t.Context(), true)
		return err
	})
	if parts := c.listLiveParts(); len(parts) != 1 || !parts[0].IsAbsent() {
		t.Fatalf("parts=%v, expected one absent part", listPartIDs(parts))
	}
	restoreObject()
	err := c.nodes[0].store.FinalizeAbsences(t.Context(), c.listLiveParts())
	if !model.HasCode(err, model.CodeUnavailable) {
		t.Fatalf("error=%v, expected code=%s", err, model.CodeUnavailable)
	}
	if err := c.checkPoint(pointTime); err != nil || !c.isObjectPlanned(entry) {
		t.Errorf("error=%v, expected a readable and planned part", err)
	}
}

// archiveListableParts replaces parts by a manifest file that a search selects and can list.
func (c *testCluster) archiveListableParts(parts ...catalog.Part) {
	c.listManifestParts = func(context.Context, *catalog.Part) ([]catalog.Part, error) { return parts, nil }
	c.advanceTime(2 * catalog.RecentEpochLifetime)
	data := []byte("manifest")
	locations, err := c.nodes[0].store.Put(c.t.Context(), data, model.Cold)
	requireSuccess(c.t, err)
	manifest := catalog.Part{Locations: locations, SizeBytes: int64(len(data))}
	for _, entry := range parts {
		manifest.Segments = append(manifest.Segments, entry.Segments...)
	}
	c.mustCommit(catalog.Command{Archive: &catalog.ArchiveCommand{Inputs: parts, Manifest: manifest}})
}
