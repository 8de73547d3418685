package control

import (
	"cmp"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/model"
)

// inventory is what one node has of the catalog and the shards.
type inventory struct {
	Node       model.Peer
	Replicas   map[consensus.GroupID]consensus.ReplicaSummary
	Watermarks map[model.ShardID]map[string]int64 // See catalog.ShardRecovery.
	// WatermarksWithoutLog replaces Watermarks for a replica with header-only entries, if their payloads are lost.
	WatermarksWithoutLog map[model.ShardID]map[string]int64 `cbor:",omitempty"`
	// Copy has the LastTerm and LastIndex of the node's copy of the catalog.
	Copy         consensus.ReplicaSummary
	CatalogIndex uint64         // Of that copy, or of the replica if it is newer.
	ReachedNodes []model.NodeID // Those of the request that have answered this node.
	// CatalogTail has the entries of the replica's log after CatalogIndex, which a recovery from that log commits.
	CatalogTail [][]byte `cbor:",omitempty"`
}

// groupRecovery is a consensus.Recovery and the node that runs it.
type groupRecovery struct {
	consensus.Recovery
	Source model.Peer
	// UsesSnapshot selects, instead of a log, the node's copy of the catalog or the last flush of a shard.
	UsesSnapshot bool
}

// recoveryPlanner decides how the groups continue without lostNodes. It performs no I/O.
type recoveryPlanner struct {
	state       *catalog.State
	lostNodes   []model.NodeID
	inventories map[model.NodeID]inventory
}

// recoveryPlan is the groups that have lost their majority, and the command that gives up what the lost nodes had.
type recoveryPlan struct {
	catalog *groupRecovery // Nil if the catalog has a majority.
	shards  []groupRecovery
	command catalog.RecoverCommand
	state   *catalog.State // The one to which command applies.

	survivors     []model.NodeID
	silentHolders []string // See RecoveryReport.
}

func compareLogs(a, b consensus.ReplicaSummary) int {
	return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex))
}

// survivors is the replicas of one group on the nodes that have answered.
type survivors struct {
	recovery       groupRecovery // From the most recent log.
	newest         consensus.ReplicaSummary
	commitIndex    uint64
	compactedIndex uint64
	rolledBack     []model.NodeID // Their disks are known to be old copies.
}

func (p *recoveryPlanner) findSurvivors(group consensus.GroupID) (found survivors) {
	recovery := &found.recovery
	recovery.Group = group
	for _, id := range slices.Sorted(maps.Keys(p.inventories)) {
		summary, exists := p.inventories[id].Replicas[group]
		if !exists {
			continue
		}
		if len(recovery.Survivors) == 0 || compareLogs(summary, found.newest) > 0 {
			recovery.Source, found.newest = p.inventories[id].Node, summary
		}
		recovery.Survivors = append(recovery.Survivors, id)
		recovery.Term, recovery.LastReplicaID = max(recovery.Term, summary.Term), max(recovery.LastReplicaID, summary.LastReplicaID)
		if summary.IsRolledBack {
			found.rolledBack = append(found.rolledBack, id)
		}
		found.commitIndex = max(found.commitIndex, summary.CommitIndex)
		found.compactedIndex = max(found.compactedIndex, summary.SnapshotIndex)
	}
	return found
}

// isSilent reports whether a node has not answered, and can return.
func (p *recoveryPlanner) isSilent(id model.NodeID) bool {
	_, hasAnswered := p.inventories[id]
	return !hasAnswered && !slices.Contains(p.lostNodes, id) && p.state.GetRetirementReason(id) == catalog.NotRetired
}

// hasLostMajority reports whether a group cannot continue even once the silent nodes return. recordedVoters count if no
// surviving replica knows a membership.
func (p *recoveryPlanner) hasLostMajority(found survivors, recordedVoters []model.NodeID) bool {
	return slices.ContainsFunc(found.newest.Voters[:], func(peers []model.Peer) bool {
		voters := listPeerIDs(peers)
		if len(voters) == 0 {
			voters = recordedVoters
		}
		lostCount, oldCount := 0, 0
		for _, id := range voters {
			if slices.Contains(found.rolledBack, id) {
				oldCount++
			} else if !p.isSilent(id) && !slices.Contains(found.recovery.Survivors, id) {
				lostCount++
			}
		}
		return 2*lostCount >= len(voters) || consensus.HasLostQuorum(len(voters), lostCount, oldCount)
	})
}

// requireAnswers returns an error if one of nodes, which can have a more recent state of subject, is silent.
func (p *recoveryPlanner) requireAnswers(subject string, nodes []model.NodeID) error {
	for _, id := range nodes {
		if node := p.state.GetNode(id); node != nil && p.isSilent(id) {
			return model.Errorf(model.CodeConflict, "node name=%q does not answer, and can have newer data of %s; "+
				"start it or, if it is permanently lost, name it too", node.Name, subject)
		}
	}
	return nil
}

func (p *recoveryPlanner) buildPlan() (plan recoveryPlan, err error) {
	plan.command = catalog.RecoverCommand{Nodes: slices.Clone(p.lostNodes), CompactedIndexes: map[model.ShardID]uint64{}}
	if plan.catalog, err = p.planCatalog(); err != nil {
		return plan, err
	}
	if plan.catalog != nil && !plan.catalog.UsesSnapshot {
		if err := p.applyCatalogTail(p.inventories[plan.catalog.Source.ID]); err != nil {
			return plan, err
		}
	}
	plan.state = p.state
	plan.survivors, plan.silentHolders = slices.Collect(maps.Keys(p.inventories)), p.listSilentHolders()
	for _, shard := range p.state.ListShards() {
		if err := p.planShard(shard, &plan); err != nil {
			return plan, err
		}
	}
	return plan, nil
}

// applyCatalogTail replaces p.state by the state at the end of the log of source, from which the catalog restarts.
func (p *recoveryPlanner) applyCatalogTail(source inventory) error {
	state := catalog.NewState()
	if err := state.Restore(p.state.CreateCheckpoint().Encode()); err != nil {
		return err
	}
	for offset, entry := range source.CatalogTail {
		if index := source.CatalogIndex + 1 + uint64(offset); index == state.GetIndex()+1 {
			state.Apply(index, entry)
		}
	}
	p.state = state
	return nil
}

func (p *recoveryPlanner) listSilentHolders() []string {
	names := map[string]bool{}
	for _, part := range p.state.ListParts(func(part *catalog.Part) bool {
		return !part.IsMerged && !slices.ContainsFunc(part.Locations, func(location catalog.Location) bool {
			return location.IsObject() || p.inventories[location.Node].Node.ID != 0
		})
	}) {
		for _, location := range part.Locations {
			if node := p.state.GetNode(location.Node); node != nil && p.isSilent(node.ID) {
				names[node.Name] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// planCatalog chooses a state that includes the copy of every node, because a node never takes back a command.
func (p *recoveryPlanner) planCatalog() (*groupRecovery, error) {
	found := p.findSurvivors(CatalogGroup)
	if !p.hasLostMajority(found, nil) {
		return nil, nil
	}
	for _, node := range p.state.ListNodes() {
		if err := p.requireAnswers("the catalog", []model.NodeID{node.ID}); err != nil {
			return nil, err
		}
	}
	for _, id := range slices.Sorted(maps.Keys(p.inventories)) {
		if candidate := p.inventories[id]; compareLogs(candidate.Copy, found.newest) > 0 {
			found.recovery.Source, found.recovery.UsesSnapshot, found.newest = candidate.Node, true, candidate.Copy
			found.recovery.Term = max(found.recovery.Term, candidate.Copy.LastTerm)
		}
	}
	return &found.recovery, nil
}

// getSealedIndex returns the index through which the newest epoch proves a log to be committed, or zero. A follower
// learns of a commit later than the catalog can. A log that ends in the reported term, or a later one, has that
// leader's entries.
func (p *recoveryPlanner) getSealedIndex(shard *catalog.Shard, log consensus.ReplicaSummary) uint64 {
	cut := p.state.GetNewestEpoch().Cuts.GetIndex(shard.ID)
	isReported := cut > max(shard.FlushedIndex, shard.Recovery.Index) // Those raise the cut without a report.
	if !isReported || shard.ReportedTerm == 0 || log.LastTerm < shard.ReportedTerm {
		return 0
	}
	return min(cut, log.LastIndex)
}

// findLastLostPayload returns the last header-only entry of the most recent log whose payload no surviving voter has,
// or zero.
func (p *recoveryPlanner) findLastLostPayload(found survivors) uint64 {
	for _, missing := range slices.Backward(found.newest.HeaderOnly) {
		for index := missing.Last; index >= max(missing.First, found.compactedIndex+1); index-- {
			if !slices.ContainsFunc(found.newest.Voters[1], func(voter model.Peer) bool {
				log := p.inventories[voter.ID].Replicas[found.recovery.Group]
				return log.HasPayload(&found.newest, index)
			}) {
				return index
			}
		}
	}
	return 0
}

func (p *recoveryPlanner) planShard(shard *catalog.Shard, plan *recoveryPlan) error {
	found := p.findSurvivors(GetShardGroup(shard.ID))
	if found.compactedIndex > p.state.GetReleasedIndex(shard.ID) {
		plan.command.CompactedIndexes[shard.ID] = found.compactedIndex
	}
	if !p.hasLostMajority(found, shard.Voters) {
		return nil
	}
	members := slices.Concat(shard.Voters, shard.DesiredNodes, listPeerIDs(slices.Concat(found.newest.Voters[:]...)))
	if err := p.requireAnswers("a shard", members); err != nil {
		return err
	}
	for _, id := range members { // A voter that was declared lost earlier can also have the only copy of some entries.
		if p.state.GetRetirementReason(id) == catalog.DeclaredLost && !slices.Contains(plan.command.Nodes, id) {
			plan.command.Nodes = append(plan.command.Nodes, id)
		}
	}
	commitIndex := max(found.commitIndex, p.getSealedIndex(shard, found.newest))
	if shard.FlushedTerm != 0 && found.newest.LastTerm >= shard.FlushedTerm { // As in getSealedIndex.
		commitIndex = max(commitIndex, min(shard.FlushedIndex, found.newest.LastIndex))
	}
	log := catalog.ShardRecovery{Shard: shard.ID, CommitIndex: commitIndex, LastIndex: found.newest.LastIndex}
	source := p.inventories[found.recovery.Source.ID]
	watermarks := source.Watermarks[shard.ID]
	// The uncommitted entries of a log can differ from the flushed ones at their indexes.
	if commitIndex < max(shard.FlushedIndex, 1) {
		log, found.recovery.UsesSnapshot = catalog.ShardRecovery{Shard: shard.ID}, true
	} else if lostIndex := p.findLastLostPayload(found); lostIndex > shard.FlushedIndex {
		log = catalog.ShardRecovery{Shard: shard.ID, DiscardedIndex: found.newest.LastIndex}
		found.recovery.UsesSnapshot, watermarks = true, source.WatermarksWithoutLog[shard.ID]
	} else if lostIndex > p.state.GetReleasedIndex(shard.ID) {
		plan.command.CompactedIndexes[shard.ID] = lostIndex
	}
	// The first command of a restarted catalog has no Shards. It must give up the logged flushes too, or else it would
	// take their batch index files for those of surviving rows.
	if found.recovery.UsesSnapshot && shard.FlushedIndex > p.state.GetReleasedIndex(shard.ID) {
		plan.command.CompactedIndexes[shard.ID] = max(found.compactedIndex, shard.FlushedIndex)
	}
	log.Watermarks = watermarks
	if found.recovery.Source.ID == 0 {
		candidates := slices.DeleteFunc(p.state.ListNodes(), func(node *catalog.Node) bool {
			return p.inventories[node.ID].Node.ID == 0 || node.Roles&catalog.RoleHot == 0
		})
		if len(candidates) == 0 && plan.catalog == nil {
			return model.Errorf(model.CodeConflict, "no running node has the hot role, so shard=%d cannot restart; "+
				"add one under a new name, and repeat the command", shard.ID)
		}
		if len(candidates) > 0 {
			found.recovery.Source = candidates[int(shard.ID)%len(candidates)].Peer
		}
	}
	plan.shards, plan.command.Shards = append(plan.shards, found.recovery), append(plan.command.Shards, log)
	return nil
}
