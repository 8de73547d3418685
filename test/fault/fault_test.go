//go:build linux

// Package fault injects faults into a cluster of real processes under load, and checks the history of its clients.
package fault

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/test/fault/history"
	"github.com/epochstore/epochstore/test/fault/workload"
)

// seedsPerCycle consecutive seeds together run every fault, with the default of -faults.
const seedsPerCycle = 4

var (
	firstSeed  = flag.Uint64("first-seed", 0, "first seed of TestRandomFaults")
	seedCount  = flag.Uint64("seeds", seedsPerCycle, "number of seeds of TestRandomFaults")
	faultCount = flag.Int("faults", (len(faults)+seedsPerCycle-1)/seedsPerCycle, "number of faults in each seed")
	onlyFaults = flag.String("only", "", "comma-separated names of the faults to use (default: all)")
	fleetScale = flag.Float64("scale", 0,
		"scale of an unchecked `epochstore loadgen` beside the workload (default: none, or 0.01 with -failover)")
	savedPath = flag.String("save-executable", "", "path for a copy of the binary that obeys "+faultFileVariable)

	executable string
)

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "epochstore-fault-build-")
	if err == nil {
		defer os.RemoveAll(directory)
		executable, err = buildExecutable(directory)
	}
	if err == nil { // Each test runs up to nine nodes, and all share one disk. -parallel overrides this default.
		err = flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0)/4, 2)))
	}
	flag.Parse()
	if err == nil && *savedPath != "" {
		err = exec.Command("cp", executable, *savedPath).Run()
	}
	if err != nil {
		panic(err)
	}
	m.Run()
}

// createSchedule returns the faults of a seed.
func createSchedule(seed uint64) (schedule []fault) {
	candidates := slices.DeleteFunc(slices.Clone(faults), func(candidate fault) bool {
		return *onlyFaults != "" && !slices.Contains(strings.Split(*onlyFaults, ","), candidate.name)
	})
	order := rand.New(rand.NewPCG(seed/seedsPerCycle, 1)).Perm(len(candidates))
	for index := range *faultCount {
		schedule = append(schedule, candidates[order[(int(seed%seedsPerCycle)**faultCount+index)%len(order)]])
	}
	return schedule
}

// runFault returns when the cluster has recovered from the fault.
func (c *cluster) runFault(injectedFault fault, nodes []*node) {
	start, description := c.recorder.GetElapsed(), injectedFault.name+" "+nodes[0].Name
	c.t.Logf("%.1fs: %s", start.Seconds(), description)
	injectedFault.inject(c, nodes)
	c.waitUntilHealthy()
	c.recorder.Record(history.Event{Start: start, Fault: &history.Fault{Description: description}})
}

func TestRandomFaults(t *testing.T) { runRandomFaults(t, defaultLayout) }

// With three voters, two nodes are the majority of some shards, and replicas move between the nodes.
func TestRandomFaultsWithThreeVoters(t *testing.T) { runRandomFaults(t, threeVoterLayout) }

// With seven nodes in zones, replicas of five voters move too.
func TestRandomFaultsInZones(t *testing.T) { runRandomFaults(t, sevenNodeLayout) }

func runRandomFaults(t *testing.T, shape layout) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, workload.Options{Seed: seed}, shape)
			if *fleetScale > 0 {
				c.startFleet(*fleetScale)
			}
			time.Sleep(8 * time.Second) // The first fault finds flushed and merged parts.
			for _, injectedFault := range createSchedule(seed) {
				nodes := slices.Clone(c.nodes)
				c.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
				c.runFault(injectedFault, nodes)
			}
			c.checkHistory()
		})
	}
}
