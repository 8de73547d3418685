package consensus

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
)

var seedCount = flag.Int("seeds", 4, "number of seeds of TestRandomFaultsLoseNoAcknowledgedEntry")

type acknowledgement struct {
	group GroupID
	index uint64
	data  string
}

func TestRandomFaultsLoseNoAcknowledgedEntry(t *testing.T) { runRandomFaults(t, 5, 3) }

func TestRandomFaultsOfFiveVotersLoseNoAcknowledgedEntry(t *testing.T) { runRandomFaults(t, 7, 5) }

func runRandomFaults(t *testing.T, nodeCount, voterCount int) {
	t.Parallel()
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runRandomFaultsOfSeed(t, seed, nodeCount, voterCount) })
		})
	}
}

func runRandomFaultsOfSeed(t *testing.T, seed uint64, nodeCount, voterCount int) {
	c := startClusterOnNetwork(t, rpctest.NewMemoryNetwork(), nodeCount, testElectionTimeout)
	groups := []GroupID{testGroup, testGroup + 1, testGroup + 2}
	c.createGroup(groups[1], c.nodes[1:4]...)
	c.createGroup(groups[2], c.nodes[2:5]...)
	ctx, stopWriters := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	acknowledgements := make([][]acknowledgement, 2*len(groups))
	for writer := range acknowledgements {
		writers.Go(func() {
			for number := 0; admission.Sleep(ctx, 5*time.Millisecond) == nil; number++ {
				group := groups[writer%len(groups)]
				data := fmt.Sprint(writer, "/", number, strings.Repeat(".", number%300))
				if index := c.tryCommit(group, data); index != 0 {
					acknowledgements[writer] = append(acknowledgements[writer],
						acknowledgement{group, index, data})
				}
			}
		})
	}
	random := rand.New(rand.NewPCG(seed, 0))
	for range 20 {
		injectRandomFault(c, random, groups, voterCount)
	}
	stopWriters()
	writers.Wait()
	for _, group := range groups {
		c.reconfigure(group, c.nodes[:3]...)
		c.commit(group, "last")
		c.waitForEntry(group, "last", c.nodes[:3]...)
	}
	for _, writerAcknowledgements := range acknowledgements {
		for _, expected := range writerAcknowledgements {
			entries := c.nodes[0].getMachine(expected.group).entries
			if entries[expected.index-1] != expected.data {
				t.Errorf("group=%d index=%d has data=%.20q, expected %.20q",
					expected.group, expected.index, entries[expected.index-1], expected.data)
			}
		}
	}
	for _, node := range c.nodes {
		if err := context.Cause(node.host.Load().ctx); err != nil {
			t.Errorf("node=%s stopped: %v", node.peer.ID, err)
		}
	}
}

// injectRandomFault compacts and reconfigures the groups during one fault, and then ends the fault.
func injectRandomFault(c *testCluster, random *rand.Rand, groups []GroupID, voterCount int) {
	order := random.Perm(len(c.nodes))
	node := c.nodes[order[0]]
	runUnderFault := func() {
		for _, group := range groups {
			voters := random.Perm(len(c.nodes))
			if _, leader := c.findLeader(group); leader != nil {
				var desiredVoters []*testNode
				for _, index := range voters[:voterCount] {
					desiredVoters = append(desiredVoters, c.nodes[index])
				}
				leader.Reconfigure(listPeers(desiredVoters...))
			}
			if machine := c.nodes[voters[3]].getMachine(group); machine != nil {
				machine.compact()
			}
		}
		time.Sleep(time.Duration(random.Int64N(int64(3 * testElectionTimeout))))
	}
	switch kind := random.IntN(6); kind {
	case 0:
		c.partitionNode(node, c.nodes...)
		runUnderFault()
	case 1:
		for range 8 {
			c.network.Cut(c.nodes[random.IntN(len(c.nodes))].peer.Address,
				c.nodes[random.IntN(len(c.nodes))].peer.Address)
		}
		runUnderFault()
	case 2:
		stoppedIndexes := order[:1+random.IntN(len(order))]
		for _, index := range stoppedIndexes {
			c.nodes[index].stop()
		}
		runUnderFault()
		for _, index := range stoppedIndexes {
			c.nodes[index].start()
		}
	case 3:
		node.disk.SetErrors(syscall.ENOSPC, nil)
		runUnderFault()
		node.disk.SetErrors(nil, nil)
	case 4:
		oldDisk := node.disk.CloneAfterPowerLoss(c.random)
		runUnderFault()
		node.stop()
		node.disk = oldDisk
		restartAfterRollback(c, node, groups)
	case 5:
		runUnderFault()
	}
	c.network.Heal()
}

// restartAfterRollback returns once every group has left the node's old replicas, so that the next fault is the only
// one.
func restartAfterRollback(c *testCluster, node *testNode, groups []GroupID) {
	node.start()
	var others []*testNode
	for _, other := range c.nodes {
		if other != node && len(others) < 3 {
			others = append(others, other)
		}
	}
	for _, group := range groups {
		c.reconfigure(group, others...)
	}
	select {
	case err := <-node.host.Load().Fatal():
		if !errors.Is(err, ErrStaleDisk) {
			c.t.Errorf("fatal error=%v, expected %v", err, ErrStaleDisk)
		}
	default:
	}
	node.replaceDisk()
}
