//go:build linux

package fault

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/test/fault/workload"
	"github.com/epochstore/epochstore/test/stocksenders"
)

const stockTenant = "stock-senders"

// runStockSenders runs gateways, Prometheus servers and an agent until ctx ends, and checks their history.
func (c *cluster) runStockSenders(ctx context.Context, agent *node, seed uint64) {
	defer agent.Kill()
	agentFaultsEnded := make(chan struct{})
	go func() {
		defer close(agentFaultsEnded)
		if !c.hasAgentFaults {
			return
		}
		if err := injectAgentFaults(ctx, agent, rand.New(rand.NewPCG(seed, 2))); err != nil {
			c.t.Error(err)
		}
	}()
	recordedHistory := stocksenders.Run(ctx, c.t.Context(), stocksenders.Options{
		ListURLs: c.workload.ListURLs, Tenant: stockTenant, AgentURL: agent.URL, SettleTimeout: recoveryTimeout,
	})
	<-agentFaultsEnded
	if err := recordedHistory.WriteFile(filepath.Join(c.directory, "stock-senders.json")); err != nil {
		c.t.Error(err)
	}
	if c.t.Context().Err() != nil { // The test has stopped early.
		return
	}
	c.stockReport = stocksenders.Check(recordedHistory)
	if c.t.Log(c.stockReport); len(c.stockReport.Violations) > 0 {
		c.t.Fail()
	}
}

func (c *cluster) startAgent() *node {
	address, directory := c.getUnusedAddress(c.template.URL), filepath.Join(c.directory, "agent")
	c.nodeNumber++
	agent := &node{Process: &devcluster.Process{
		Name: "agent", URL: "http://" + address, DataDirectory: directory, LogFile: directory + ".log",
		Argv: []string{
			executable, "agent", "--data-dir", directory, "--source", "agent", "--tenant", stockTenant,
			"--url", strings.Join(c.listURLs(), ","), "--http-address", address, "--grpc-address", "",
		},
	}}
	c.superviseProcess(agent)
	c.require(agent.Start())
	c.t.Cleanup(agent.Kill)
	return agent
}

// injectAgentFaults kills the agent and changes its clock, independently of the cluster's faults, until ctx ends.
func injectAgentFaults(ctx context.Context, agent *node, random *rand.Rand) (err error) {
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(time.Duration(random.Int64N(int64(30 * time.Second)))):
		}
		if random.IntN(4) == 0 {
			agent.Kill()
			err = agent.Start()
		} else {
			offset := time.Duration(random.IntN(3)-1) * clockOffsets[random.IntN(len(clockOffsets))]
			err = systemFaults{clockOffset: offset}.writeFile(agent.getFaultFile())
		}
	}
	return err
}

// The other shards keep accepting a gateway's newer batches, while the refused ones are in backoff beyond the outage.
func TestShardOutageCompletesNoWindowEarly(t *testing.T) { runForEachVoterCount(t, checkShardOutage) }

func checkShardOutage(t *testing.T, shape layout) {
	t.Parallel()
	c := startCluster(t, workload.Options{SourceCount: 1}, shape)
	isolatedNodes := c.selectShardMajority()
	c.runFault(fault{t.Name(), func(c *cluster, nodes []*node) {
		time.Sleep(10 * time.Second) // Every origin has delivered.
		for _, member := range isolatedNodes {
			c.cutLinks([]*node{member}, nodes, true)
		}
		time.Sleep(stocksenders.ReorderBound + 20*time.Second)
		connectedIndex := slices.IndexFunc(nodes, func(member *node) bool {
			return !slices.Contains(isolatedNodes, member)
		})
		_, err := c.getStatus(t.Context(), nodes[connectedIndex])
		c.require(err)
		c.network.Heal()
		time.Sleep(stocksenders.ReorderBound + 20*time.Second)
	}}, c.nodes)
	c.checkHistory()
	requireSpreadSource(t, c.listURLs(), stockTenant)
	counts := c.stockReport.Counts
	if counts[stocksenders.BeyondBoundCount] > 0 || counts[stocksenders.CompleteCountPrefix+"origins"] == 0 {
		t.Errorf("counts=%v, expected complete windows, none of which gained a record", counts)
	}
}

// An agent holds its watermark back in its first minutes, and while it knows no process. Only an older one with a
// current process shows whether it passes a late process that joins.
func TestOldAgentCompletesNoWindowEarly(t *testing.T) {
	t.Parallel()
	const agentAge = 4 * time.Minute
	c := startIdleCluster(t, 0, defaultLayout)
	agent := c.startAgent()
	var resident sync.WaitGroup
	t.Cleanup(resident.Wait)
	options := stocksenders.Options{ListURLs: c.listURLs, Tenant: stockTenant, AgentURL: agent.URL}
	resident.Go(func() {
		if err := stocksenders.RunResidentProcess(t.Context(), options); err != nil {
			t.Error(err)
		}
	})
	time.Sleep(agentAge)
	c.startLoad(workload.Options{SourceCount: 1}, agent)
	time.Sleep(stocksenders.ReorderBound + 30*time.Second)
	c.checkHistory()
	if counts := c.stockReport.Counts; counts[stocksenders.CompleteCountPrefix+"agent_watermark"] == 0 {
		t.Errorf("counts=%v, expected windows that the agent's watermark completes", counts)
	}
}

// selectShardMajority returns the smallest majority of a shard's voters, without which the catalog keeps three of its
// five.
func (c *cluster) selectShardMajority() []*node {
	status, err := c.getStatus(c.t.Context(), c.nodes[0])
	c.require(err)
	catalogReplicaCounts := map[string]int{}
	for _, member := range status.Nodes {
		catalogReplicaCounts[member.Name] = member.Replicas
	}
	for _, shard := range status.Shards {
		for _, name := range shard.Voters {
			catalogReplicaCounts[name]--
		}
	}
	for _, shard := range status.Shards {
		slices.SortFunc(shard.Voters, func(a, b string) int { return catalogReplicaCounts[a] - catalogReplicaCounts[b] })
		if names := shard.Voters[:len(shard.Voters)/2+1]; len(names) == 2 || catalogReplicaCounts[names[0]] == 0 {
			return c.listNodesByName(names)
		}
	}
	c.t.Fatalf("every shard has only catalog nodes in status=%s", status.Body)
	return nil
}
