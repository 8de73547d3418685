package sim_test

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/simtest"
	"github.com/epochstore/epochstore/internal/waittest"
)

// machineLossConfig leaves several flushes with two files at any time.
const machineLossConfig = `
tiers: {merge_delay: 20s}
cluster: {flush_interval: 4s, replacement_delay: 8s, shard_voters: 5}
`

// lossScenario destroys the machines that have the most recent batches of a shard with five voters.
type lossScenario struct {
	*flushedCluster

	random   *rand.Rand
	load     *resendableLoad
	undo     []func() // Ends the disturbance.
	nextZone string   // Of the next added node.
}

func runLossScenarios(t *testing.T, run func(s *lossScenario, seed uint64)) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		s := &lossScenario{random: rand.New(rand.NewPCG(seed, 2))}
		options := simtest.Options{
			NodeCount: 5 + s.random.IntN(3), ShardCount: 1, Config: machineLossConfig, Seed: seed,
			ConfigureNode: func(_ int, options *node.Options) { options.Zone = cmp.Or(s.nextZone, options.Zone) },
		}
		if s.random.IntN(2) == 0 {
			options.Zones = []string{"a", "b", "c"}
		}
		s.flushedCluster = &flushedCluster{Cluster: simtest.Start(t, options), t: t}
		s.WaitUntilHealthy()
		s.load = startResendableLoad(t, s.Cluster)
		run(s, seed)
	})
}

// sleepRandomly waits for up to maxDuration. Short waits are as likely as long ones.
func (s *lossScenario) sleepRandomly(maxDuration time.Duration) {
	time.Sleep(time.Duration(s.random.Int64N(int64(maxDuration) >> s.random.IntN(6))))
}

// rankVoters returns the leader, its two holders, and the header-only followers.
func (s *lossScenario) rankVoters() (voters []*simtest.Node) {
	status, err := s.Client.GetStatus(s.t.Context())
	requireSuccess(s.t, err)
	writtenBytes := map[*simtest.Node]float64{}
	for _, name := range status.Shards[0].Voters {
		voters = append(voters, s.GetNode(name))
	}
	for _, sign := range []float64{-1, 1} {
		time.Sleep(3 * time.Second)
		for _, voter := range voters {
			const name = "epochstore_wal_written_bytes_total"
			writtenBytes[voter] += sign * sumMetric(s.t, s.Cluster, name, []*simtest.Node{voter})
		}
	}
	writtenBytes[s.GetNode(status.Shards[0].Leader)] = math.Inf(1)
	slices.SortFunc(voters, func(a, b *simtest.Node) int { return cmp.Compare(writtenBytes[b], writtenBytes[a]) })
	return voters
}

// selectVictims returns count nodes. They have the payloads, the files of a flush, or some of both.
func (s *lossScenario) selectVictims(voters []*simtest.Node, count int) []*simtest.Node {
	candidates := slices.Clone(voters[:3])
	s.random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	if parts := s.listFilesWithTwoCopies(); len(parts) > 0 && s.random.IntN(2) == 0 {
		files := parts[s.random.IntN(len(parts))]
		candidates = append([]*simtest.Node{files[0].node, files[1].node}, candidates...)
	}
	var victims []*simtest.Node
	for _, candidate := range candidates {
		if len(victims) < count && !slices.Contains(victims, candidate) {
			victims = append(victims, candidate)
		}
	}
	return victims
}

// startRequest calls request in the background. The loss can interrupt it, so its error is only logged.
func (s *lossScenario) startRequest(request func(context.Context) error) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	running.Go(func() { s.t.Logf("the background request has ended with error=%v", request(ctx)) })
	s.undo = append(s.undo, cancel, running.Wait)
}

// drain first adds a node to the zone of each of nodes, so that the shard can keep five voters.
func (s *lossScenario) drain(nodes ...*simtest.Node) {
	for _, member := range nodes {
		s.nextZone = member.Options.Zone
		s.AddNode()
	}
	s.WaitUntilReady()
	for _, member := range nodes {
		requireSuccess(s.t, s.Client.SetDraining(s.t.Context(), member.Name, true))
	}
}

func (s *lossScenario) slowDisks(nodes ...*simtest.Node) {
	for _, member := range nodes {
		member.SetSyncDelay(400 * time.Millisecond)
		s.undo = append(s.undo, func() { member.SetSyncDelay(time.Millisecond) })
	}
}

// disturbances are under way when the machines are lost. voters is the result of rankVoters.
var disturbances = []struct {
	name  string
	start func(s *lossScenario, voters []*simtest.Node)
}{
	{"none", func(*lossScenario, []*simtest.Node) {}},
	{"slow_holders", func(s *lossScenario, voters []*simtest.Node) { s.slowDisks(voters[1:3]...) }},
	{"slow_leader_and_holders", func(s *lossScenario, voters []*simtest.Node) { s.slowDisks(voters[:3]...) }},
	{"drained_leader", func(s *lossScenario, voters []*simtest.Node) { s.drain(voters[0]) }},
	{"drained_holders", func(s *lossScenario, voters []*simtest.Node) {
		s.slowDisks(voters[3])
		s.drain(voters[1:3]...)
	}},
	{"header_only_leader", func(s *lossScenario, voters []*simtest.Node) {
		for _, member := range voters[:3] {
			for _, other := range voters[:3] {
				s.Cut(member, other)
			}
		}
		s.undo = append(s.undo, s.Heal)
	}},
	{"followers_need_a_snapshot", func(s *lossScenario, voters []*simtest.Node) {
		s.Partition(voters[3:5]...)
		time.Sleep(3 * time.Second)
		s.startRequest(s.Client.Compact)
		time.Sleep(3 * time.Second)
		s.Heal()
	}},
	{"merge", func(s *lossScenario, _ []*simtest.Node) { s.startRequest(s.Client.Compact) }},
	{"backup", func(s *lossScenario, _ []*simtest.Node) { s.startRequest(s.Client.BackUpCatalog) }},
	{"merge_without_a_bucket", func(s *lossScenario, _ []*simtest.Node) {
		s.Bucket.Kill()
		s.startRequest(s.Client.Compact)
		s.undo = append(s.undo, s.Bucket.Start)
	}},
	{"added_shard", func(s *lossScenario, _ []*simtest.Node) {
		s.startRequest(func(ctx context.Context) error {
			_, err := s.Client.AddShards(ctx, 2)
			return err
		})
	}},
	{"restart_of_all", func(s *lossScenario, _ []*simtest.Node) {
		for _, member := range s.Nodes {
			member.CutPower()
		}
		for _, member := range s.Nodes {
			member.Start()
		}
		s.WaitUntilHealthy()
	}},
}

// destroyMachines starts a disturbance, and destroys count machines at a random moment of it.
func (s *lossScenario) destroyMachines(disturbanceIndex uint64, count int) []*simtest.Node {
	voters, disturbance := s.rankVoters(), disturbances[disturbanceIndex%uint64(len(disturbances))]
	disturbance.start(s, voters)
	s.sleepRandomly(12 * time.Second)
	victims := s.selectVictims(voters, count)
	for _, victim := range victims {
		s.t.Logf("%s: disturbance=%s, destroy %s with rank=%d of node_count=%d", formatClock(),
			disturbance.name, victim.Name, slices.Index(voters, victim), len(s.Nodes))
		victim.DestroyDisk()
		s.sleepRandomly(time.Second)
	}
	return victims
}

func (s *lossScenario) endDisturbance() {
	for _, undo := range s.undo {
		undo()
	}
	s.undo = nil
}

func (s *lossScenario) replaceMachines(victims []*simtest.Node) {
	for _, victim := range victims {
		victim.Start()
	}
	s.WaitUntilHealthy()
}

// Each round loses two more machines as soon as under_replicated is 0.
func TestLossOfTwoMachinesLosesNoBatch(t *testing.T) {
	runLossScenarios(t, func(s *lossScenario, seed uint64) {
		const roundCount = 4
		defer s.load.startRollupChecks()()
		for round := range uint64(roundCount) {
			snapshot := s.pinSnapshot()
			pinnedCounts := s.load.countRecords(snapshot)
			victims := s.destroyMachines(seed*roundCount+round, 2)
			s.sleepRandomly(20 * time.Second)
			s.endDisturbance()
			s.load.expectPinUnchanged(snapshot, pinnedCounts)
			s.replaceMachines(victims)
			s.load.expectPinUnchanged(snapshot, pinnedCounts)
		}
		s.load.stop()
		s.load.expectAllBatches()
		if storedCount := s.load.resendAll(); storedCount > 0 {
			s.t.Errorf("the resends have stored batch_count=%d, expected 0", storedCount)
		}
	})
}

func TestResendsRestoreTheBatchesThatARecoveryGivesUp(t *testing.T) {
	runLossScenarios(t, func(s *lossScenario, seed uint64) {
		time.Sleep(time.Duration(s.random.IntN(30)) * time.Second)
		s.load.permitRejections()
		victims := s.destroyMachines(seed, 3)
		s.Heal()
		request := client.RecoveryRequest{AcceptLoss: true}
		for _, victim := range victims {
			request.Nodes = append(request.Nodes, victim.Name)
		}
		time.Sleep(5 * time.Second)
		var recovery client.Recovery
		waittest.WaitForSuccess(s.t, time.Minute, func() (err error) {
			recovery, err = s.Client.Recover(s.t.Context(), request)
			return err
		})
		s.endDisturbance()
		s.replaceMachines(victims)
		s.load.stop()
		missing := s.load.listMissingBatches()
		s.t.Logf("recovery=%+v has lost batch_count=%d", recovery, len(missing))
		if len(missing) > 0 && len(recovery.Gaps) == 0 {
			s.t.Errorf("the recovery states no gap, but batches=%v are missing", missing)
		}
		// A lost part can also have the unacknowledged batch of each source.
		if maxCount := (len(missing) + loadSourceCount) * loadRecordsPerBatch; recovery.LostPartRows > int64(maxCount) {
			s.t.Errorf("the recovery states lost_part_rows=%d, expected at most %d", recovery.LostPartRows, maxCount)
		}
		for range 2 { // The second round repeats the resends.
			storedCount := s.load.resendAll()
			s.t.Logf("the resends have stored batch_count=%d", storedCount)
			s.load.expectAllBatches()
			requireSuccess(s.t, s.Client.Compact(s.t.Context()))
		}
		s.t.Logf("rejected_batch_count=%d", s.load.countRejectedBatches())
	})
}
