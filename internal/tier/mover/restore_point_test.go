package mover

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
)

const restorePointRowCount = 20

// flushAroundRestorePoint flushes twice on each side of a new restore point.
func (c *testCluster) flushAroundRestorePoint() {
	for index := range 4 {
		if index == 2 {
			c.mustCommit(catalog.Command{RestorePoint: &catalog.RestorePointCommand{Begins: true}})
			c.advanceTime(0)
		}
		c.flush(0, c.buildBlock("a", 0, restorePointRowCount/2))
	}
}

func (c *testCluster) waitForBackupListing(t *testing.T, expectedKind catalog.PartKind) {
	var listing catalog.BackupListing
	c.waitUntil("the restore point is complete", func() bool {
		listing = c.state.ListBackup()
		return listing.Point == nil || listing.IsComplete()
	})
	var rowCount int64
	for _, entry := range listing.Parts {
		if entry.Kind == expectedKind {
			rowCount += entry.Segments[0].RowCount
		}
	}
	if rowCount != restorePointRowCount {
		t.Errorf("listing=%+v has row_count=%d of kind=%d, expected %d", listing, rowCount, expectedKind, restorePointRowCount)
	}
}

func TestMergesKeepLaterRowsOutOfTheRestorePoint(t *testing.T) {
	c := newTestCluster(t, Options{MergeDelay: time.Hour}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.flushAroundRestorePoint()
	c.compact()
	c.waitForBackupListing(t, catalog.Rewritten)
}

func TestFlushesThatDelayARestorePointAreUploaded(t *testing.T) {
	c := newTestCluster(t, Options{MergeDelay: time.Hour}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.flushAroundRestorePoint()
	c.advanceTime(catalog.FlushUploadDelay)
	c.waitForBackupListing(t, catalog.Flushed)
	if uploadedParts := c.state.ListParts((*catalog.Part).HasObject); len(uploadedParts) != 2 {
		t.Errorf("uploaded_parts=%+v, expected only the 2 flushes of the restore point", uploadedParts)
	}
}

func TestMergeBacklogGivesAnOverdueRestorePointNoPartWithoutAnObject(t *testing.T) {
	c := newTestCluster(t, Options{MergeDelay: time.Hour}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	for _, node := range c.nodes {
		node.stopMover()
	}
	c.flushAroundRestorePoint()
	c.advanceTime(catalog.FlushUploadDelay)
	owner := c.nodes[0].planner
	requireSuccess(t, owner.rewriteParts(t.Context(), jobClass{reason: reasonFlushed, isOverdue: true},
		c.state.ListBackup().Parts, owner.getAgePolicy(), time.Time{}))
	if listing := c.state.ListBackup(); !listing.IsComplete() {
		t.Errorf("pending_part_count=%d, expected 0", listing.PendingPartCount)
	}
}

func TestUploadOfAFlushWaitsBrieflyForItsRunningMerge(t *testing.T) {
	c := newTestCluster(t, Options{MergeDelay: time.Hour}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	ctx, _ := c.startWithLoads()
	c.flushAroundRestorePoint()
	planner := c.nodes[0].planner
	for _, entry := range c.listLiveParts() {
		planner.running[partKey{id: entry.ID}] = &job{}
	}
	mergeInputCount := len(planner.running)
	for _, expectsUpload := range []bool{false, true} {
		c.advanceTime(catalog.FlushUploadDelay)
		planner.uploadBudget = transferBudget{availableBytes: 1 << 30}
		count := c.countStartedJobs(ctx, func(p *pass) { p.planUploads(p.parts) }) - mergeInputCount
		if (count > 0) != expectsUpload {
			t.Errorf("upload_count=%d, expected any: %t", count, expectsUpload)
		}
	}
}
