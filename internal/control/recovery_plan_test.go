package control

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	lossTime      = int64(1e18)
	oldRecordTime = lossTime - int64(10*model.Day)
	reportedTerm  = 7
)

var recoveryVoters = []model.Peer{{ID: 1}, {ID: 2}, {ID: 3}}

func encodeSeal(cut uint64) []byte {
	return catalog.EncodeCommand(catalog.Command{Seal: &catalog.SealCommand{
		WallTime: lossTime, Elapsed: time.Second, Shards: []catalog.ShardReport{{
			AppliedIndex: cut, OldestUnflushed: oldRecordTime, ReportedAt: lossTime, Leader: 2, Term: reportedTerm,
			Voters: listPeerIDs(recoveryVoters),
		}},
	}})
}

// newRecoveryState returns a catalog of three nodes and one shard, whose cut is 10 and whose log has an old record.
func newRecoveryState(t *testing.T) *catalog.State {
	commands := []catalog.Command{{Initialize: &catalog.InitializeCommand{
		Cluster: catalog.Cluster{ID: 1, ShardCount: 1}, WallTime: lossTime, ClusterVersion: model.MaxClusterVersion,
	}}}
	for _, peer := range recoveryVoters {
		commands = append(commands, catalog.Command{RegisterNode: &catalog.Node{
			Peer: peer, Name: peer.ID.String(), Roles: catalog.RoleHot, MaxVersion: model.MaxClusterVersion,
		}})
	}
	commands = append(commands, catalog.Command{Place: &catalog.PlaceCommand{
		DesiredNodes: map[model.ShardID][]model.NodeID{0: listPeerIDs(recoveryVoters)},
	}})
	state := catalog.NewState()
	for _, command := range commands {
		if result := state.Apply(state.GetIndex()+1, catalog.EncodeCommand(command)); result.Error != nil {
			t.Fatal(result.Error)
		}
	}
	state.Apply(state.GetIndex()+1, encodeSeal(10))
	return state
}

func newInventory(state *catalog.State, id model.NodeID, shardLog consensus.ReplicaSummary) inventory {
	shardLog.Voters = [2][]model.Peer{recoveryVoters, recoveryVoters}
	catalogLog := consensus.ReplicaSummary{
		LastTerm: 1, LastIndex: state.GetIndex() + 1, Voters: shardLog.Voters, IsRolledBack: shardLog.IsRolledBack,
	}
	return inventory{
		Node: model.Peer{ID: id}, CatalogIndex: state.GetIndex(),
		Replicas: map[consensus.GroupID]consensus.ReplicaSummary{CatalogGroup: catalogLog, GetShardGroup(0): shardLog},
	}
}

// The survivor's log of the catalog ends with a seal of cut 20, which it has not applied.
func TestRecoveryPreviewsTheGapThatItCommits(t *testing.T) {
	for name, testCase := range map[string]struct {
		lastTerm, lastIndex uint64
		expectedStart       int64
	}{
		"the log has the sealed entries":          {reportedTerm, 20, lossTime},
		"the log lacks a sealed entry":            {reportedTerm, 19, oldRecordTime},
		"the log has entries of a deposed leader": {reportedTerm - 1, 20, oldRecordTime},
	} {
		state := newRecoveryState(t)
		survivor := newInventory(state, 1,
			consensus.ReplicaSummary{CommitIndex: 15, LastTerm: testCase.lastTerm, LastIndex: testCase.lastIndex})
		survivor.CatalogTail = [][]byte{encodeSeal(20)}
		planner := recoveryPlanner{
			state: state, lostNodes: []model.NodeID{2, 3}, inventories: map[model.NodeID]inventory{1: survivor},
		}
		plan, err := planner.buildPlan()
		requireSuccess(t, err)
		plan.command.WallTime, plan.command.IsCatalogRecovered = lossTime+int64(time.Minute), true
		previewed := plan.state.PreviewRecovery(&plan.command).Losses

		state.Apply(state.GetIndex()+1, survivor.CatalogTail[0])
		state.Apply(state.GetIndex()+1, catalog.EncodeCommand(catalog.Command{Recover: &plan.command}))
		committed := state.ListLosses(state.GetNewestEpoch(), "tenant")
		expected := model.TimeRange{Start: testCase.expectedStart, End: plan.command.WallTime}
		if len(previewed) != 1 || previewed[0].Times != expected || len(committed) != 1 || committed[0] != expected {
			t.Errorf("%s: previewed=%v and committed=%v, expected %v", name, previewed, committed, expected)
		}
	}
}

func TestLostNodeBesideAnOldDiskNeedsARecovery(t *testing.T) {
	for _, isRolledBack := range []bool{false, true} {
		state := newRecoveryState(t)
		log := consensus.ReplicaSummary{CommitIndex: 10, LastTerm: reportedTerm, LastIndex: 10}
		inventories := map[model.NodeID]inventory{1: newInventory(state, 1, log)}
		log.IsRolledBack = isRolledBack
		inventories[2] = newInventory(state, 2, log)
		planner := recoveryPlanner{state: state, lostNodes: []model.NodeID{3}, inventories: inventories}
		plan, err := planner.buildPlan()
		requireSuccess(t, err)
		if losses := plan.state.PreviewRecovery(&plan.command).Losses; (plan.catalog != nil) != isRolledBack ||
			(len(losses) > 0) != isRolledBack {
			t.Errorf("is_rolled_back=%t: catalog=%+v, losses=%v", isRolledBack, plan.catalog, losses)
		}
	}
}

func TestFencedNodesAreNeverAskedForTheLeader(t *testing.T) {
	for _, isFenced := range []bool{true, false} {
		other := model.Peer{ID: 2, Address: "other"}
		access := newCatalogAccess(Options{
			Node: catalog.Node{Peer: model.Peer{ID: 1}}, SeedAddresses: []string{other.Address},
		})
		access.state = newRecoveryState(t)
		if isFenced {
			access.state.Apply(access.state.GetIndex()+1, catalog.EncodeCommand(catalog.Command{
				Recover: &catalog.RecoverCommand{Nodes: []model.NodeID{2, 3}, IsCatalogRecovered: true},
			}))
		}
		access.addresses.addAnnouncements(announcement{Peer: other})
		access.leaderHint.Store(&other)
		isAsked := false
		for range 100 {
			isAsked = isAsked || access.chooseTarget(model.Peer{}).Address == other.Address
		}
		if isAsked == isFenced {
			t.Errorf("is_fenced=%t: is_asked=%t", isFenced, isAsked)
		}
	}
}

func TestRestartedNodeWithoutTheCatalogAsksNoFencedNode(t *testing.T) {
	fenced := model.Peer{ID: 2, Address: "fenced"}
	options := Options{Node: catalog.Node{Peer: model.Peer{ID: 1}}, SeedAddresses: []string{fenced.Address}}
	options.FencingPath = filepath.Join(t.TempDir(), "fencing.json")
	access := newCatalogAccess(options)
	access.state = newRecoveryState(t)
	access.state.Apply(access.state.GetIndex()+1, catalog.EncodeCommand(catalog.Command{
		Recover: &catalog.RecoverCommand{Nodes: []model.NodeID{2, 3}, IsCatalogRecovered: true},
	}))
	checkTargets := func(access *catalogAccess) error {
		access.addresses.addAnnouncements(announcement{Peer: fenced})
		for range 100 {
			if access.chooseTarget(model.Peer{}).Address == fenced.Address {
				return errors.New("the node asks a fenced node for the catalog")
			}
		}
		return nil
	}
	if err := checkTargets(access); err != nil {
		t.Fatal(err)
	}
	if checkTargets(newCatalogAccess(options)) == nil {
		t.Error("a node that knows of no recovery does not ask its seed")
	}
	if err := (&reporter{catalogAccess: access}).updateFencingFile(&fencingFile{}); err != nil {
		t.Fatal(err)
	}
	if err := checkTargets(newCatalogAccess(options)); err != nil {
		t.Errorf("after a restart: %v", err)
	}
}

func TestRecoveryKeepsALogOnlyIfTheSurvivorsHaveItsPayloads(t *testing.T) {
	const lastIndex, watermarkWithoutLog = 30, oldRecordTime - 1
	voters := []model.Peer{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}
	type ranges = []consensus.IndexRange
	for name, testCase := range map[string]struct {
		other       consensus.ReplicaSummary
		expectedLog bool
	}{
		"a holder":            {consensus.ReplicaSummary{LastTerm: reportedTerm, LastIndex: 25}, true},
		"a holder that lags":  {consensus.ReplicaSummary{LastTerm: reportedTerm, LastIndex: 19}, false},
		"a deposed leader":    {consensus.ReplicaSummary{LastTerm: reportedTerm - 1, LastIndex: 40, CommitIndex: 19}, false},
		"alternating holders": {consensus.ReplicaSummary{LastTerm: reportedTerm, LastIndex: 25, HeaderOnly: ranges{{First: 9, Last: 14}}}, true},
		"a shared header":     {consensus.ReplicaSummary{LastTerm: reportedTerm, LastIndex: 25, HeaderOnly: ranges{{First: 9, Last: 15}}}, false},
		"a flushed header": {
			consensus.ReplicaSummary{LastTerm: reportedTerm, LastIndex: 25, SnapshotIndex: 15, HeaderOnly: ranges{{First: 21, Last: 25}}}, true,
		},
	} {
		state := newRecoveryState(t)
		inventories := map[model.NodeID]inventory{}
		for id, log := range map[model.NodeID]consensus.ReplicaSummary{2: testCase.other, 1: {
			LastTerm: reportedTerm, LastIndex: lastIndex, CommitIndex: 20,
			HeaderOnly: ranges{{First: 5, Last: 8}, {First: 15, Last: 20}},
		}} {
			survivor := newInventory(state, id, log)
			log.Voters = [2][]model.Peer{voters, voters}
			log.TermStarts = []consensus.TermStart{{Term: reportedTerm - 1, Index: 1}}
			if log.LastTerm == reportedTerm {
				log.TermStarts = append(log.TermStarts, consensus.TermStart{Term: reportedTerm, Index: 20})
			}
			survivor.Replicas[GetShardGroup(0)] = log
			survivor.WatermarksWithoutLog = map[model.ShardID]map[string]int64{0: {"tenant": watermarkWithoutLog}}
			inventories[id] = survivor
		}
		planner := recoveryPlanner{state: state, lostNodes: []model.NodeID{3, 4, 5}, inventories: inventories}
		plan, err := planner.buildPlan()
		requireSuccess(t, err)
		plan.command.WallTime, plan.command.IsCatalogRecovered = lossTime+int64(time.Minute), true
		if result := state.Apply(state.GetIndex()+1, catalog.EncodeCommand(catalog.Command{Recover: &plan.command})); result.Error != nil {
			t.Fatal(result.Error)
		}
		losses, shard := state.ListLosses(state.GetNewestEpoch(), "tenant"), state.GetShard(0)
		hasGap := slices.ContainsFunc(losses, func(loss model.TimeRange) bool { return loss.Start == watermarkWithoutLog })
		if hasLog := !plan.shards[0].UsesSnapshot; hasLog != testCase.expectedLog || hasGap == hasLog ||
			shard.Recovery.Index <= lastIndex || (shard.FlushedIndex == shard.Recovery.Index) == hasLog {
			t.Errorf("%s: has_log=%t, losses=%v, shard=%+v", name, hasLog, losses, shard)
		}
	}
}

// After a power loss, no survivor need know that the last flushed entry is committed.
func TestRecoveryKeepsALogThatEndsInTheTermOfTheFlush(t *testing.T) {
	for lastTerm, expectedLog := range map[uint64]bool{reportedTerm: true, reportedTerm - 1: false} {
		state := newRecoveryState(t)
		apply := func(command catalog.Command) catalog.Result {
			return state.Apply(state.GetIndex()+1, catalog.EncodeCommand(command))
		}
		files := apply(catalog.Command{Reserve: &catalog.ReserveCommand{Locations: []catalog.Location{{Node: 2}, {Node: 3}}}})
		apply(catalog.Command{Flush: &catalog.FlushCommand{
			Log: model.LogRange{Through: 10}, Term: reportedTerm, Part: &catalog.Part{Locations: files.Locations, IsInLog: true},
		}})
		log := consensus.ReplicaSummary{CommitIndex: 9, LastTerm: lastTerm, LastIndex: 10}
		planner := recoveryPlanner{
			state: state, lostNodes: []model.NodeID{2, 3}, inventories: map[model.NodeID]inventory{1: newInventory(state, 1, log)},
		}
		plan, err := planner.buildPlan()
		requireSuccess(t, err)
		if effects := plan.state.PreviewRecovery(&plan.command); plan.shards[0].UsesSnapshot == expectedLog ||
			effects.LosesReadableParts == expectedLog {
			t.Errorf("last_term=%d: shard=%+v and effects=%+v", lastTerm, plan.shards[0], effects)
		}
	}
}
