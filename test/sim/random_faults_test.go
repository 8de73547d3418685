package sim_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/simtest"
	"github.com/epochstore/epochstore/test/fault/workload"
)

// seedsPerCycle consecutive seeds together run every fault.
const seedsPerCycle = 3

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of the randomized tests")
	seedCount = flag.Uint64("seeds", seedsPerCycle, "number of seeds of the randomized tests")
)

// fastTiersConfig makes every row pass through a flush, a merge and all three tiers within a minute.
const fastTiersConfig = `
tiers: {hot: 10s, warm: 25s, merge_delay: 3s, scrub_interval: 5s}
cluster: {flush_interval: 3s, replacement_delay: 5s, shard_voters: %d}
object_store_sim: {latency: 10ms, tail_latency: 200ms, visibility_delay: 1s, error_rate: 0.01}
`

// injector has the arguments of one fault.
type injector struct {
	*simtest.Cluster

	t      *testing.T
	random *rand.Rand
	nodes  []*simtest.Node // All, in random order. The first is the main target.
}

// holdFault waits 1 to 9 s, so a fault may end before an election or after the replacement delay.
func (i injector) holdFault() {
	time.Sleep(time.Second + time.Duration(i.random.Int64N(int64(8*time.Second))))
}

func (i injector) holdAndStart(nodes ...*simtest.Node) {
	i.holdFault()
	for _, member := range nodes {
		member.Start()
	}
}

func (i injector) holdAndHeal() {
	i.holdFault()
	i.Heal()
}

// cutPower slows the syncs of nodes first, so that the logs have unsynced writes.
func (i injector) cutPower(nodes ...*simtest.Node) {
	for _, member := range nodes {
		member.SetSyncDelay(50 * time.Millisecond)
	}
	time.Sleep(time.Second + time.Duration(i.random.Int64N(int64(time.Second))))
	for _, member := range nodes {
		i.t.Logf("%s has lost sector_count=%d", member.Name, member.CutPower())
		member.SetSyncDelay(time.Millisecond)
	}
	i.holdAndStart(nodes...)
}

var faults = []struct {
	name   string
	inject func(injector)
}{
	{"kill", func(i injector) {
		i.nodes[0].Kill()
		i.holdAndStart(i.nodes[0])
	}},
	{"power_loss", func(i injector) { i.cutPower(i.nodes[0]) }},
	{"power_loss_of_all", func(i injector) { i.cutPower(i.nodes...) }},
	{"power_loss_of_zone_or_two", func(i injector) {
		if zone := i.nodes[0].Options.Zone; zone != "" {
			i.cutPower(i.ListZoneNodes(zone)...)
		} else {
			i.cutPower(i.nodes[:2]...)
		}
	}},
	{"destroy_disk", func(i injector) {
		i.nodes[0].DestroyDisk()
		i.holdAndStart(i.nodes[0])
	}},
	{"rolling_restart", func(i injector) {
		for _, member := range i.nodes {
			member.Restart()
			i.WaitUntilReady()
		}
	}},
	{"isolate", func(i injector) {
		i.Isolate(i.nodes[0])
		i.holdAndHeal()
	}},
	{"split", func(i injector) {
		i.Partition(i.nodes[:2]...)
		i.holdAndHeal()
	}},
	{"block_outgoing", func(i injector) {
		for _, other := range i.nodes[1:] {
			i.Cut(i.nodes[0], other)
		}
		i.holdAndHeal()
	}},
	{"block_incoming", func(i injector) {
		for _, other := range i.nodes[1:] {
			i.Cut(other, i.nodes[0])
		}
		i.holdAndHeal()
	}},
	{"random_links_and_kill", func(i injector) {
		for range len(i.nodes) {
			order := i.random.Perm(len(i.nodes))
			i.Cut(i.nodes[order[0]], i.nodes[order[1]])
		}
		i.nodes[0].Kill()
		i.holdAndStart(i.nodes[0])
		i.holdAndHeal()
	}},
	{"slow_node", func(i injector) {
		i.SetNodeDelay(i.nodes[0], time.Duration(i.random.Int64N(int64(time.Second))))
		i.holdFault()
		i.SetNodeDelay(i.nodes[0], 0)
	}},
	{"slow_link_and_disk", func(i injector) {
		i.SetLinkDelay(i.nodes[0], i.nodes[1], time.Duration(i.random.Int64N(int64(2*time.Second))))
		i.nodes[2].SetSyncDelay(time.Duration(i.random.Int64N(int64(time.Second))))
		i.holdFault()
		i.SetLinkDelay(i.nodes[0], i.nodes[1], 0)
		i.nodes[2].SetSyncDelay(time.Millisecond)
	}},
	{"kill_object_store", func(i injector) {
		i.Bucket.Kill()
		i.holdFault()
		i.Bucket.Start()
	}},
	{"crash_loop", func(i injector) {
		for range 6 {
			time.Sleep(time.Duration(i.random.Int64N(int64(2 * time.Second))))
			member := i.nodes[i.random.IntN(len(i.nodes))]
			member.CutPower()
			member.Start()
		}
	}},
}

func TestRandomFaults(t *testing.T) {
	runRandomFaults(t, simtest.Options{NodeCount: 5, Config: fmt.Sprintf(fastTiersConfig, 3)})
}

func TestRandomFaultsInZones(t *testing.T) {
	runRandomFaults(t, simtest.Options{
		NodeCount: 7, Zones: []string{"a", "b", "c"}, Config: fmt.Sprintf(fastTiersConfig, 5),
	})
}

func runRandomFaults(t *testing.T, options simtest.Options) {
	runSeeds(t, func(t *testing.T, seed uint64) { runSeed(t, options, seed) })
}

// runSeeds runs one simulation for each seed of the flags.
func runSeeds(t *testing.T, run func(t *testing.T, seed uint64)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) { run(t, seed) })
		})
	}
}

func runSeed(t *testing.T, options simtest.Options, seed uint64) {
	options.ShardCount, options.Seed = 4, seed
	cluster := simtest.Start(t, options)
	cluster.WaitUntilHealthy()
	load := startLoad(t, cluster, workload.Options{Seed: seed, SourceCount: 5, BatchInterval: 500 * time.Millisecond})
	injectRandomFaults(t, cluster, seed, load.runFault)
	if report := load.checkHistory(); report.RepeatedReadCount == 0 || report.RepeatCount == 0 {
		t.Errorf("the load has repeated no read or no batch: %s", report)
	}
}

// injectRandomFaults passes the description and the injection of each fault of seed to runFault.
func injectRandomFaults(t *testing.T, cluster *simtest.Cluster, seed uint64, runFault func(string, func())) {
	random := rand.New(rand.NewPCG(seed, 0))
	time.Sleep(8 * time.Second) // The first fault finds flushed and merged parts.
	for position, index := range rand.New(rand.NewPCG(seed/seedsPerCycle, 1)).Perm(len(faults)) {
		if uint64(position)%seedsPerCycle != seed%seedsPerCycle {
			continue
		}
		nodes := slices.Clone(cluster.Nodes)
		random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
		runFault(faults[index].name+" "+nodes[0].Name, func() {
			faults[index].inject(injector{cluster, t, random, nodes})
		})
	}
}
