//go:build linux

package fault

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/test/fault/workload"
)

func runSingleFault(t *testing.T, shape layout, inject func(*cluster, []*node)) {
	t.Parallel()
	c := startCluster(t, workload.Options{}, shape)
	c.runFault(fault{t.Name(), inject}, slices.Clone(c.nodes))
	c.checkHistory()
}

func (c *cluster) listVotersOfFirstShard() []*node {
	status, err := c.getStatus(c.t.Context(), c.nodes[0])
	c.require(err)
	return c.listNodesByName(status.Shards[0].Voters)
}

func (c *cluster) listNodesByName(names []string) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(member *node) bool {
		return !slices.Contains(names, member.Name)
	})
}

// waitUntilAwaited returns once the status from observer names all of missing, with the command that gives them up.
func (c *cluster) waitUntilAwaited(missing []*node, observer *node) {
	var names []string
	for _, member := range missing {
		names = append(names, member.Name)
	}
	command := "declare-lost " + names[0]
	if len(names) > 1 {
		command = "recover " + strings.Join(names, " ")
	}
	c.waitUntil("the status advises "+command, stablePollCount, func(ctx context.Context) error {
		return c.callNode(observer, func(connection *client.Client) error {
			status, err := connection.GetStatus(ctx)
			if (err != nil && strings.Contains(err.Error(), command)) || !slices.ContainsFunc(names, func(name string) bool {
				return !slices.ContainsFunc(status.AwaitedNodes, func(node client.AwaitedNode) bool { return node.Name == name })
			}) {
				return nil
			}
			return errors.Join(fmt.Errorf("status=%s", status.Body), err)
		})
	})
}

// excludeNodes returns nodes without excluded.
func excludeNodes(nodes, excluded []*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(member *node) bool { return slices.Contains(excluded, member) })
}

func (c *cluster) startNodes(nodes []*node) {
	for _, member := range nodes {
		c.require(member.Start())
	}
}

func killNodes(nodes []*node) {
	for _, member := range nodes {
		member.Kill()
	}
}

// runVoterFault runs inject with each number of voters. minority is the number of a shard's voters that can fail.
func runVoterFault(t *testing.T, inject func(c *cluster, minority int)) {
	runForEachVoterCount(t, func(t *testing.T, shape layout) {
		runSingleFault(t, shape, func(c *cluster, _ []*node) { inject(c, shape.getMinoritySize()) })
	})
}

// restartWithout kills all nodes at the same instant, and starts and returns those that are not missing.
func (c *cluster) restartWithout(missing []*node) (others []*node) {
	others = excludeNodes(c.nodes, missing)
	for _, member := range missing {
		member.SendSignal(syscall.SIGSTOP)
	}
	c.restart(func() { killNodes(missing) }, others...)
	return others
}

// The old disk and the lagging voters are a majority that lacks acknowledged batches.
func TestOldDiskAndTwoCrashesLoseNothing(t *testing.T) {
	runVoterFault(t, func(c *cluster, minority int) {
		voters := c.listVotersOfFirstShard()
		intact, rolledBack, lagging := voters[:minority], voters[minority], voters[minority+1:]
		oldCopy := rolledBack.DataDirectory + ".copy"
		c.restart(func() { c.require(os.CopyFS(oldCopy, os.DirFS(rolledBack.DataDirectory))) }, rolledBack)
		c.waitUntilHealthy()
		killNodes(lagging)
		time.Sleep(3 * time.Second) // Below the replacement delay.
		c.restart(func() {
			killNodes(intact)
			c.require(errors.Join(os.RemoveAll(rolledBack.DataDirectory), os.Rename(oldCopy, rolledBack.DataDirectory)))
		}, rolledBack)
		c.startNodes(lagging)
		time.Sleep(40 * time.Second) // Longer than every timeout of a node.
		c.startNodes(intact)
	})
}

func TestNodeDeclaredLostIsReplacedAndReturnsAsNew(t *testing.T) {
	runVoterFault(t, func(c *cluster, minority int) {
		missing := c.listVotersOfFirstShard()[:minority]
		others := excludeNodes(c.nodes, missing)
		declareLost := func(ctx context.Context, member *node) error {
			return c.callNode(others[len(others)-1], func(connection *client.Client) error {
				return connection.DeclareLost(ctx, member.Name)
			})
		}
		if err := declareLost(c.t.Context(), missing[0]); !client.HasStatus(err, http.StatusConflict) {
			c.t.Fatalf("declaring a running node lost returned error=%v, expected status=409", err)
		}
		for _, observer := range c.restartWithout(missing) {
			c.waitUntilAwaited(missing, observer)
		}
		c.startNodes(missing[1:]) // Only a recovery gives up two voters that the catalog waits for.
		c.waitUntil("it is declared lost", 1, func(ctx context.Context) error { return declareLost(ctx, missing[0]) })
		c.require(missing[0].Start())
	})
}

func TestEmptyDiskEndsTheWaitAfterAllNodesRestart(t *testing.T) {
	runVoterFault(t, func(c *cluster, minority int) {
		missing := c.listVotersOfFirstShard()[:minority]
		c.waitUntilAwaited(missing, c.restartWithout(missing)[0])
		for _, member := range missing {
			c.require(os.RemoveAll(member.DataDirectory))
		}
		c.startNodes(missing)
	})
}

func TestLostMachineAndALaterCrashNeedNoOperator(t *testing.T) {
	runVoterFault(t, func(c *cluster, minority int) {
		voters := c.listVotersOfFirstShard()
		// With five voters, these are in the largest zone and another, so that five nodes can still be voters.
		slices.SortStableFunc(voters, func(a, b *node) int { return strings.Compare(a.zone, b.zone) })
		missing := slices.Concat(voters[:1], voters[len(voters)-minority+1:])
		crashed := voters[1]
		killNodes(missing)
		for _, member := range missing {
			c.require(os.RemoveAll(member.DataDirectory))
		}
		c.restart(func() {}, crashed)
		// The catalog keeps five voters, so it stays under-replicated on four nodes.
		expectedCount := 5 - (len(c.nodes) - len(missing))
		isCatalogProblem := func(problem client.Problem) bool { return problem.Kind == "catalog_under_replicated" }
		c.waitUntil("all replicas and copies are repaired", stablePollCount, func(ctx context.Context) error {
			status, err := c.getStatus(ctx, crashed)
			if err == nil && (status.UnderReplicated != expectedCount || !status.Health.Safe ||
				slices.ContainsFunc(status.Health.Problems, isCatalogProblem) != (expectedCount > 0) ||
				slices.ContainsFunc(missing, func(member *node) bool {
					return slices.Contains(status.Shards[0].Voters, member.Name)
				})) {
				return fmt.Errorf("status=%s", status.Body)
			}
			return err
		})
		c.startNodes(missing)
	})
}

func TestAllDisksFullIsReportedOnEveryInterface(t *testing.T) {
	runSingleFault(t, defaultLayout, func(c *cluster, nodes []*node) {
		for _, member := range nodes {
			c.setSystemFaults(member, systemFaults{writeError: syscall.ENOSPC})
			defer c.setSystemFaults(member, systemFaults{})
		}
		expectRefusal := func(method, path string, body any) string {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			err := c.callNode(nodes[0], func(connection *client.Client) error {
				_, err := connection.Call(ctx, method, path, body, nil)
				return err
			})
			if t.Logf("%.1fs: %v", c.recorder.GetElapsed().Seconds(), err); !client.HasStatus(err, 503) {
				t.Errorf("%s %s returned error=%v, expected status=503", method, path, err)
			}
			return fmt.Sprint(err)
		}
		message := expectRefusal(http.MethodPost, "/v1/logs",
			json.RawMessage(`{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"body": {"stringValue": "text"}}]}]}]}`))
		if !strings.Contains(message, "cannot write to its disk") {
			t.Errorf("the write returned error=%q, which does not name the disk", message)
		}
		time.Sleep(3 * time.Second) // The read lease ends.
		expectRefusal(http.MethodGet, "/ready", nil)
		expectRefusal(http.MethodPost, "/api/v1/query", client.QueryRequest{Signal: client.Logs})
	})
}
