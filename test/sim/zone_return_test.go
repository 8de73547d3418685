package sim_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/simtest"
	"github.com/epochstore/epochstore/internal/waittest"
)

// zoneReturnConfig keeps flushes in the logs for longer than an outage of a minute.
const zoneReturnConfig = `
tiers: {merge_delay: 90s}
cluster: {flush_interval: 4s, shard_voters: 5}
`

// The zone is down for long enough that its voters need a snapshot. The seed selects the stage of the loss.
func TestLossOfTwoMachinesAroundTheReturnOfAZoneLosesNoBatch(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		s := &lossScenario{random: rand.New(rand.NewPCG(seed, 4))}
		s.flushedCluster = &flushedCluster{t: t, Cluster: simtest.Start(t, simtest.Options{
			NodeCount: 5 + s.random.IntN(3), ShardCount: 1 + s.random.IntN(2), Zones: []string{"a", "b", "c"},
			Config: zoneReturnConfig, Seed: seed,
		})}
		s.WaitUntilHealthy()
		s.load = startResendableLoad(t, s.Cluster)
		time.Sleep(10 * time.Second)
		zoneNodes, isKilled := s.ListZoneNodes([]string{"a", "b", "c"}[s.random.IntN(3)]), s.random.IntN(2) == 0
		s.Partition(zoneNodes...)
		for _, member := range zoneNodes {
			if isKilled {
				member.Kill()
			}
		}
		time.Sleep(time.Duration(25+s.random.IntN(40)) * time.Second)
		snapshot := s.pinSnapshot()
		pinnedCounts := s.load.countRecords(snapshot)
		hasBucketOutage := s.random.IntN(3) == 0
		if hasBucketOutage {
			s.Bucket.Kill()
			s.undo = append(s.undo, s.Bucket.Start)
		}
		s.sleepRandomly(40 * time.Second)
		returnZone := func() {
			s.Heal()
			for _, member := range zoneNodes {
				if !member.IsRunning() {
					member.Start()
				}
			}
		}
		stage := []string{"before_return", "during_return", "after_repair"}[seed%3]
		switch stage {
		case "during_return":
			returnZone()
			s.sleepRandomly(10 * time.Second)
		case "after_repair":
			returnZone()
			s.endDisturbance()
			s.WaitUntilHealthy()
		}
		victims := s.selectTwoOtherMachines(zoneNodes)
		for _, victim := range victims {
			t.Logf("%s: stage=%s is_killed=%t has_bucket_outage=%t, destroy %s of node_count=%d", formatClock(), stage,
				isKilled, hasBucketOutage, victim.Name, len(s.Nodes))
			victim.DestroyDisk()
			s.sleepRandomly(time.Second)
		}
		returnZone()
		s.sleepRandomly(20 * time.Second)
		s.endDisturbance()
		if s.recoverStalledGroups(victims) {
			if stage == "after_repair" {
				t.Error("a group has no leader, although the zone had returned before the loss")
			}
			snapshot = s.pinSnapshot()
			pinnedCounts = s.load.countRecords(snapshot)
		}
		s.load.expectPinUnchanged(snapshot, pinnedCounts)
		s.replaceMachines(victims)
		s.load.expectPinUnchanged(snapshot, pinnedCounts)
		s.load.stop()
		s.load.expectAllBatches()
		if storedCount := s.load.resendAll(); storedCount > 0 {
			t.Errorf("the resends have stored batch_count=%d, expected 0", storedCount)
		}
	})
}

// recoverStalledGroups gives up victims if a group has no leader. See zone_swap_stalls_majority in
// docs/known-issues.md.
func (s *lossScenario) recoverStalledGroups(victims []*simtest.Node) (hasRecovered bool) {
	time.Sleep(15 * time.Second)
	ctx, cancel := context.WithTimeout(s.t.Context(), 15*time.Second)
	defer cancel()
	status, err := s.Client.GetStatus(ctx)
	isStalled := func(shard client.ShardStatus) bool {
		return shard.Leader == "" || slices.Contains(victims, s.GetNode(shard.Leader))
	}
	if err == nil && !slices.ContainsFunc(status.Shards, isStalled) {
		return false
	}
	request := client.RecoveryRequest{Nodes: []string{victims[0].Name, victims[1].Name}, AcceptLoss: true}
	waittest.WaitForSuccess(s.t, time.Minute, func() error {
		recovery, err := s.Client.Recover(s.t.Context(), request)
		s.t.Logf("recovery=%+v error=%v", recovery, err)
		return err
	})
	return true
}

// selectTwoOtherMachines returns nodes that are not in excluded. It prefers those with the only files of a flush.
func (s *lossScenario) selectTwoOtherMachines(excluded []*simtest.Node) (victims []*simtest.Node) {
	var candidates []*simtest.Node
	if parts := s.listFilesWithTwoCopies(); len(parts) > 0 {
		files := parts[s.random.IntN(len(parts))]
		candidates = []*simtest.Node{files[0].node, files[1].node}
	}
	for _, index := range s.random.Perm(len(s.Nodes)) {
		candidates = append(candidates, s.Nodes[index])
	}
	for _, candidate := range candidates {
		if len(victims) < 2 && !slices.Contains(victims, candidate) && !slices.Contains(excluded, candidate) {
			victims = append(victims, candidate)
		}
	}
	return victims
}
