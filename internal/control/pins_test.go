package control

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func TestConcurrentPinsShareCommandsWithinTheQuota(t *testing.T) {
	const requestCount, maxPins = 200, 150
	node := startCatalog(t)[1]
	node.options.GetMaxPins = func(string) int { return maxPins }
	requireSuccess(t, node.WaitForCommits(t.Context(), nil))
	snapshots, failures := make([]catalog.Snapshot, requestCount), make([]error, requestCount)
	var calls sync.WaitGroup
	for index := range requestCount {
		calls.Go(func() { snapshots[index], failures[index] = node.Pin(t.Context(), "tenant", nil) })
	}
	calls.Wait()
	ids, commands := map[string]bool{}, map[uint64]bool{}
	for index, snapshot := range snapshots {
		if !model.HasCode(failures[index], model.CodeRateLimited) {
			reference, err := node.State().ParseSnapshotID("tenant", snapshot.ID)
			requireSuccess(t, err)
			ids[snapshot.ID], commands[reference.CatalogIndex] = true, true
		}
	}
	if len(ids) != maxPins || len(commands) > maxPins/2 {
		t.Errorf("%d commands created %d distinct pins, expected %d pins in batches", len(commands), len(ids), maxPins)
	}
}

func TestLayoutIsHeldUntilItsLastReadEnds(t *testing.T) {
	node := startCatalog(t)[1]
	requireSuccess(t, node.WaitForCommits(t.Context(), nil))
	layout := catalog.Layout{Tenant: "tenant", Epoch: node.State().GetNewestEpoch().Number}
	release := node.HoldLayout(layout)
	node.HoldLayout(layout)()
	hold := node.holds.byLayout[layout]
	seal := catalog.Command{Seal: &catalog.SealCommand{Elapsed: catalog.RecentEpochLifetime * 3 / 4}}
	for range 3 {
		node.renewHold(layout, hold)
		requireSuccess(t, node.commit(t.Context(), seal))
	}
	if node.State().GetEpoch(layout.Epoch) == nil {
		t.Fatalf("the held epoch=%d has expired", layout.Epoch)
	}
	release()
	requireSuccess(t, node.commit(t.Context(), seal))
	if hold.renewal.Stop() || node.State().GetEpoch(layout.Epoch) != nil {
		t.Errorf("epoch=%d is still held after the release", layout.Epoch)
	}
}

func TestRunPinnedEndsWithAReadOfThePinnedEpoch(t *testing.T) {
	node := startCatalog(t)[1]
	requireSuccess(t, node.WaitForCommits(t.Context(), nil))
	for _, sealsFirst := range []bool{false, true} {
		readStarted := make(chan struct{})
		node.options.GetMaxPins = func(string) int { // The pin is proposed only after the first read has begun.
			if <-readStarted; sealsFirst {
				requireSuccess(t, node.commit(t.Context(), catalog.Command{Seal: &catalog.SealCommand{
					WallTime: time.Now().UnixNano(),
				}}))
			}
			return 3
		}
		var reads []catalog.Snapshot
		id, err := node.RunPinned(t.Context(), "tenant", func(ctx context.Context, snapshot catalog.Snapshot) error {
			if reads = append(reads, snapshot); len(reads) == 1 {
				if close(readStarted); sealsFirst {
					<-ctx.Done()
				}
			}
			return ctx.Err()
		})
		requireSuccess(t, err)
		pinned, err := node.ResolveSnapshot(t.Context(), "tenant", id)
		requireSuccess(t, err)
		listed := node.State().ListSnapshots("tenant", catalog.SnapshotReference{}, 2)
		if reads[len(reads)-1].Epoch != pinned.Epoch || listed[len(listed)-1].ID != id || sealsFirst && len(reads) != 2 {
			t.Errorf("seals_first=%t: reads=%v for pinned=%v", sealsFirst, reads, pinned)
		}
	}
	node.options.GetMaxPins = func(string) int { return 3 }
	id, err := node.RunPinned(t.Context(), "tenant", func(context.Context, catalog.Snapshot) error { panic("a bug") })
	if err == nil || id == "" {
		t.Errorf("after a panic, RunPinned returned id=%q and error=%v, expected both", id, err)
	}
	_, err = node.RunPinned(t.Context(), "tenant", func(context.Context, catalog.Snapshot) error { return nil })
	if !model.HasCode(err, model.CodeRateLimited) {
		t.Errorf("RunPinned beyond the quota returned error=%v", err)
	}
}
