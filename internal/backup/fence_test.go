package backup

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier/bucket"
)

// partitionSecondNode returns node 2 with the present catalog of c, which continues as node 1.
func (c pointCluster) partitionSecondNode() pointCluster {
	survivor := newPointCluster(c.t, c.objects, c.state.GetCluster().ID)
	requireSuccess(c.t, survivor.state.Restore(c.state.CreateCheckpoint().Encode()))
	c.nodeID, survivor.nodeID = 1, 2
	return survivor
}

func TestFirstBackupAfterARecoveryFencesTheLostNodes(t *testing.T) {
	lost := newPointCluster(t, startReliableObjectStore(t), 1)
	lost.uploadPart(lost.flushEntry())
	requireSuccess(t, lost.Write(t.Context()))
	survivor := lost.partitionSecondNode()
	requireSuccess(t, survivor.commit(catalog.Command{
		Recover: &catalog.RecoverCommand{Nodes: []model.NodeID{1}, IsCatalogRecovered: true},
	}))
	for range 2 {
		requireSuccess(t, survivor.Write(t.Context()))
	}
	requireSuccess(t, survivor.CheckFence(t.Context(), 1))
	if err := lost.CheckFence(t.Context(), 1); !errors.Is(err, consensus.ErrFenced) {
		t.Errorf("CheckFence returned error=%v, expected ErrFenced", err)
	}
	if err := lost.Write(t.Context()); !model.HasCode(err, model.CodeConflict) {
		t.Errorf("the backup of a fenced node returned error=%v, expected code=%s", err, model.CodeConflict)
	}
	if _, err := lost.FindLaterBackup(t.Context(), lost.state, []model.NodeID{1}); !model.HasCode(err, model.CodeConflict) {
		t.Errorf("the recovery of a fenced node returned error=%v, expected code=%s", err, model.CodeConflict)
	}
}

func TestBackupAfterARecoveryAwaitsTheUploadOfNewerBatches(t *testing.T) {
	for name, isRecovered := range map[string]bool{"recovery": true, "old data directories": false} {
		t.Run(name, func(t *testing.T) {
			lost := newPointCluster(t, startReliableObjectStore(t), 1)
			requireSuccess(t, lost.commit(catalog.Command{RegisterNode: &catalog.Node{
				Peer: model.Peer{ID: 3, Address: "3"}, Name: "3", MaxVersion: model.MaxClusterVersion,
			}}))
			survivor := lost.partitionSecondNode()
			for range 10 {
				lost.uploadPart(lost.flushEntry())
			}
			requireSuccess(t, lost.Write(t.Context()))
			if isRecovered {
				requireSuccess(t, survivor.commit(catalog.Command{
					Recover: &catalog.RecoverCommand{Nodes: []model.NodeID{3}, IsCatalogRecovered: true},
				}))
			}
			request := pointRequest{isUrgent: true, requiresPoint: true}
			err := survivor.writeFile(t.Context(), request)
			if errors.Is(err, errPointPending) != isRecovered || model.HasCode(err, model.CodeConflict) == isRecovered {
				t.Fatalf("error=%v, expected errPointPending after a recovery, and else code=%s", err, model.CodeConflict)
			}
			if isRecovered {
				entry := survivor.flushEntry()
				survivor.uploadPart(entry)
				key := bucket.GetObjectKey(bucket.GetObjectID(survivor.state.GetPart(entry.ID)))
				requireSuccess(t, survivor.objects.Put(t.Context(), key, []byte("rows")))
				requireSuccess(t, survivor.writePoint(t.Context(), request))
			}
		})
	}
}

// Lost nodes delete such objects for an erasure, or a day after their merge.
func TestRecoveryGivesUpTheObjectsThatLostNodesHaveDeleted(t *testing.T) {
	lost := newPointCluster(t, startReliableObjectStore(t), 1)
	var parts []*catalog.Part // The first keeps its object, and the last has no files.
	for range 3 {
		entry := lost.rewritePart(lost.flushEntry())
		lost.uploadPart(entry)
		parts = append(parts, lost.state.GetPart(entry.ID))
	}
	files := parts[2].ListFiles()
	requireSuccess(t, lost.commit(catalog.Command{
		Relocate: &catalog.RelocateCommand{Part: parts[2].ID, Remove: []model.CopyID{files[0].Copy, files[1].Copy}},
	}))
	requireSuccess(t, lost.objects.Put(t.Context(), bucket.GetObjectKey(bucket.GetObjectID(parts[0])), []byte("rows")))
	requireSuccess(t, lost.Write(t.Context()))
	survivor := lost.partitionSecondNode()
	if later, err := survivor.FindLaterBackup(t.Context(), survivor.state, nil); later != nil || err != nil {
		t.Fatalf("later_backup=%+v error=%v, expected none", later, err)
	}
	for _, entry := range parts {
		lost.uploadPart(lost.rewritePart(entry))
	}
	lost.advanceTime(time.Hour)
	requireSuccess(t, lost.Write(t.Context()))

	later, err := survivor.FindLaterBackup(t.Context(), survivor.state, nil)
	expected := []model.CopyID{bucket.GetObjectID(parts[1]), bucket.GetObjectID(parts[2])}
	if err != nil || later == nil || !slices.Equal(later.DeletedObjects, expected) {
		t.Fatalf("later_backup=%+v error=%v, expected deleted_objects=%v", later, err, expected)
	}
	command := catalog.RecoverCommand{Nodes: []model.NodeID{1}, IsCatalogRecovered: true, DeletedObjects: expected}
	if effects := survivor.state.PreviewRecovery(&command); effects.LostRowCount != 1 || len(effects.Losses) != 1 {
		t.Errorf("effects=%+v, expected a gap for the row of the part without files", effects)
	}
	requireSuccess(t, survivor.commit(catalog.Command{Recover: &command}))
	if !survivor.state.GetPart(parts[1].ID).AwaitsUpload() || survivor.state.GetPart(parts[2].ID) != nil {
		t.Error("the catalog still lists a deleted object")
	}
	if losses := survivor.state.ListLosses(survivor.state.GetNewestEpoch(), "tenant"); len(losses) != 1 {
		t.Errorf("losses=%v, expected that of the part without files", losses)
	}
}

// The stated loss ends when FenceNodes returns, and a lost node without a later backup can still acknowledge batches.
func TestFenceNodesOutlastsThePollOfALostNode(t *testing.T) {
	t.Parallel()
	survivor, startTime := newPointCluster(t, startReliableObjectStore(t), 1), time.Now()
	requireSuccess(t, survivor.FenceNodes(t.Context(), 1, []model.NodeID{2}, false))
	if elapsed := time.Since(startTime); elapsed <= FencePollInterval {
		t.Errorf("FenceNodes returned after elapsed=%s, within poll_interval=%s", elapsed, FencePollInterval)
	}
}

func TestFenceOfARefusedRecoveryIsDeletedOnceAllMembersAreUp(t *testing.T) {
	for _, isSurvivorUp := range []bool{true, false} {
		c := newPointCluster(t, startReliableObjectStore(t), 1)
		c.nodeID = 1
		requireSuccess(t, c.objects.EnsureMarker(t.Context(), getFenceKey(1, 1)))
		for _, elapsed := range []time.Duration{0, fenceDelay, time.Second} {
			if c.CheckFence(t.Context(), 1) == nil {
				t.Fatal("the marker is deleted within fenceDelay")
			}
			requireSuccess(t, c.commit(catalog.Command{Seal: &catalog.SealCommand{
				Elapsed: elapsed, Nodes: []catalog.NodeStatus{{ID: 1, Up: true}, {ID: 2, Up: isSurvivorUp}},
			}}))
			_ = c.Write(t.Context()) // It fails while the marker exists.
		}
		if err := c.CheckFence(t.Context(), 1); (err == nil) != isSurvivorUp {
			t.Errorf("is_survivor_up=%t: CheckFence returned error=%v", isSurvivorUp, err)
		}
	}
}
