package consensus

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/wire"
)

// payloadModel writes to testGroup during faults, and flushes as a shard does: it reads the payloads, and then lets every
// replica compact them.
type payloadModel struct {
	*testCluster
	random          *rand.Rand
	voters          []*testNode
	acknowledged    sync.Map // The data of each index.
	flushedIndex    atomic.Uint64
	headerOnlyCount int // Of the copies that checkCopies has seen.
}

func TestEveryRepairRestoresAMajorityOfPayloadCopies(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			m := &payloadModel{testCluster: startCluster(t, 7), random: rand.New(rand.NewPCG(seed, 1))}
			m.repair(5)
			ctx, cancel := context.WithCancel(t.Context())
			var tasks sync.WaitGroup
			defer tasks.Wait()
			defer cancel()
			tasks.Go(func() { m.runWriter(ctx) })
			tasks.Go(func() { m.runCompactions(ctx) })
			for range 12 {
				m.waitForHeaderOnlyEntries()
				fault := m.injectFault()
				m.repair([]int{3, 5, 5, 5}[m.random.IntN(4)])
				if m.checkCopies(fault); m.random.IntN(3) == 0 {
					m.flush()
				}
				if len(m.voters) < voterCountWithHolders {
					m.repair(voterCountWithHolders)
				}
			}
			m.flush()
			if m.headerOnlyCount == 0 {
				t.Error("no check has seen a header-only entry")
			}
		})
	}
}

func (m *payloadModel) runWriter(ctx context.Context) {
	for number := 0; admission.Sleep(ctx, 5*time.Millisecond) == nil; number++ {
		data := fmt.Sprint("entry ", number)
		if index := m.tryCommit(testGroup, data); index != 0 {
			m.acknowledged.Store(index, data)
		}
	}
}

func (m *payloadModel) runCompactions(ctx context.Context) {
	for admission.Sleep(ctx, testElectionTimeout/2) == nil {
		for _, node := range m.nodes {
			if machine, index := node.getMachine(testGroup), m.flushedIndex.Load(); machine != nil {
				if entries := machine.listEntries(); uint64(len(entries)) >= index {
					machine.group.Compact(index, wire.Marshal(entries[:index]))
				}
			}
		}
	}
}

// waitForHeaderOnlyEntries returns once a voter has a new one.
func (m *payloadModel) waitForHeaderOnlyEntries() {
	startIndex := m.commit(testGroup, "start")
	m.waitUntil("a voter has a header-only entry", func() bool {
		return slices.ContainsFunc(m.voters, func(voter *testNode) bool {
			group := voter.getGroup(testGroup)
			return group != nil && len(group.store.listHeaderOnlyEntries(startIndex, 1)) > 0
		})
	})
}

// injectFault affects two voters, most often ones that have the payloads, and returns its description.
func (m *payloadModel) injectFault() string {
	voters := slices.Clone(m.voters)
	m.random.Shuffle(len(voters), func(a, b int) { voters[a], voters[b] = voters[b], voters[a] })
	if m.random.IntN(4) > 0 {
		slices.SortStableFunc(voters, func(a, b *testNode) int { return a.countHeaderOnly() - b.countHeaderOnly() })
	}
	first, second, duration := voters[0], voters[1], time.Duration(m.random.Int64N(int64(2*testElectionTimeout)))
	switch m.random.IntN(6) {
	case 0:
		stopNodes(first, second)
		time.Sleep(duration)
		first.replaceDisk()
		second.replaceDisk()
		return "two lost machines"
	case 1:
		oldDisk := first.disk.CloneAfterPowerLoss(m.testCluster.random)
		time.Sleep(duration)
		stopNodes(first, second)
		second.replaceDisk()
		first.disk = oldDisk
		first.reboot()
		time.Sleep(duration)
		first.replaceDisk()
		return "an old disk and a lost machine"
	case 2:
		stopNodes(m.nodes...)
		startNodes(m.nodes...)
		m.waitForCommitIndex(m.commit(testGroup, "restarted"), m.voters...)
		first.replaceDisk()
		return "a power loss of all nodes, and a lost machine"
	case 3:
		m.partitionNode(first, m.nodes...)
		time.Sleep(duration)
		m.partitionNode(second, m.nodes...)
		time.Sleep(duration)
		m.network.Heal()
		return "two partitions"
	case 4:
		if _, leader := m.findLeader(testGroup); leader != nil {
			leader.TransferLeadership(voters[len(voters)-1].peer.ID)
		}
		first.replaceDisk()
		return "a transfer and a lost machine"
	default:
		return "no fault"
	}
}

func (n *testNode) countHeaderOnly() int {
	if group := n.getGroup(testGroup); group != nil {
		return len(group.store.listHeaderOnlyEntries(0, maxFetchedEntries))
	}
	return 0
}

// repair chooses voterCount voters, and prefers those that have the fewest payloads.
func (m *payloadModel) repair(voterCount int) {
	nodes := slices.Clone(m.nodes)
	m.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	m.preferHolders(nodes...)
	getRank := func(node *testNode) int {
		if node.getGroup(testGroup) == nil {
			return 1
		}
		return -node.countHeaderOnly()
	}
	if m.random.IntN(4) > 0 {
		slices.SortStableFunc(nodes, func(a, b *testNode) int { return getRank(a) - getRank(b) })
	}
	m.voters = nodes[:voterCount]
	m.reconfigure(testGroup, m.voters...)
}

func (m *payloadModel) checkCopies(fault string) {
	lastIndex := m.commit(testGroup, "check")
	m.waitForCommitIndex(lastIndex, m.voters...)
	for index := m.flushedIndex.Load() + 1; index <= lastIndex; index++ {
		copyCount := 0
		for _, voter := range m.voters {
			if voter.hasPayload(index) {
				copyCount++
			}
		}
		if copyCount <= len(m.voters)/2 {
			m.t.Fatalf("after %s, index=%d has copy_count=%d on voter_count=%d", fault, index, copyCount, len(m.voters))
		}
		m.headerOnlyCount += len(m.voters) - copyCount
	}
}

func (m *payloadModel) flush() {
	reader, lastIndex := m.voters[m.random.IntN(len(m.voters))], m.commit(testGroup, "flush")
	m.waitForCommitIndex(lastIndex, reader)
	m.waitUntil("a voter reads the unflushed entries", func() bool {
		return reader.getGroup(testGroup).ReadEntries(m.flushedIndex.Load(), lastIndex, func(index, _ uint64, data []byte) error {
			if expected, exists := m.acknowledged.Load(index); exists && expected != string(data) {
				m.t.Errorf("index=%d has data=%q, expected %q", index, data, expected)
			}
			return nil
		}) == nil
	})
	m.flushedIndex.Store(lastIndex)
}
