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

// waitUntilAwaited returns once the status from observer names missing.
func (c *cluster) waitUntilAwaited(missing, observer *node) {
	c.waitUntil("the status names "+missing.Name, stablePollCount, func(ctx context.Context) error {
		return c.callNode(observer, func(connection *client.Client) error {
			status, err := connection.GetStatus(ctx)
			if (err != nil && strings.Contains(err.Error(), "declare-lost "+missing.Name)) ||
				slices.ContainsFunc(status.AwaitedNodes, func(node client.AwaitedNode) bool {
					return node.Name == missing.Name
				}) {
				return nil
			}
			return errors.Join(fmt.Errorf("status=%s", status.Body), err)
		})
	})
}

func TestOldDiskAndTwoCrashesLoseNothing(t *testing.T) {
	runSingleFault(t, threeVoterLayout, func(c *cluster, _ []*node) {
		voters := c.listVotersOfFirstShard()
		intact, rolledBack, lagging := voters[0], voters[1], voters[2]
		oldCopy := rolledBack.DataDirectory + ".copy"
		c.restart(func() { c.require(os.CopyFS(oldCopy, os.DirFS(rolledBack.DataDirectory))) }, rolledBack)
		c.waitUntilHealthy()
		lagging.Kill()
		time.Sleep(3 * time.Second) // Below the replacement delay.
		c.restart(func() {
			intact.Kill()
			c.require(errors.Join(os.RemoveAll(rolledBack.DataDirectory), os.Rename(oldCopy, rolledBack.DataDirectory)))
		}, rolledBack)
		c.require(lagging.Start())
		time.Sleep(40 * time.Second) // Longer than every timeout of a node.
		c.require(intact.Start())
	})
}

func TestNodeDeclaredLostIsReplacedAndReturnsAsNew(t *testing.T) {
	runSingleFault(t, threeVoterLayout, func(c *cluster, nodes []*node) {
		missing := c.listVotersOfFirstShard()[0]
		others := slices.DeleteFunc(nodes, func(member *node) bool { return member == missing })
		declareLost := func(ctx context.Context, member *node) error {
			return c.callNode(others[len(others)-1], func(connection *client.Client) error {
				return connection.DeclareLost(ctx, member.Name)
			})
		}
		if err := declareLost(t.Context(), missing); !client.HasStatus(err, http.StatusConflict) {
			t.Fatalf("declaring a running node lost returned error=%v, expected status=409", err)
		}
		missing.SendSignal(syscall.SIGSTOP)
		c.restart(missing.Kill, others...)
		for _, observer := range others {
			c.waitUntilAwaited(missing, observer)
		}
		c.waitUntil("it is declared lost", 1, func(ctx context.Context) error { return declareLost(ctx, missing) })
		c.require(missing.Start())
	})
}

func TestEmptyDiskEndsTheWaitAfterAllNodesRestart(t *testing.T) {
	runSingleFault(t, threeVoterLayout, func(c *cluster, nodes []*node) {
		missing := c.listVotersOfFirstShard()[0]
		others := slices.DeleteFunc(nodes, func(member *node) bool { return member == missing })
		missing.SendSignal(syscall.SIGSTOP)
		c.restart(missing.Kill, others...)
		c.waitUntilAwaited(missing, others[0])
		c.require(os.RemoveAll(missing.DataDirectory))
		c.require(missing.Start())
	})
}

func TestLostMachineAndALaterCrashNeedNoOperator(t *testing.T) {
	runSingleFault(t, threeVoterLayout, func(c *cluster, _ []*node) {
		voters := c.listVotersOfFirstShard()
		missing, crashed := voters[0], voters[1]
		missing.Kill()
		c.require(os.RemoveAll(missing.DataDirectory))
		c.restart(func() {}, crashed)
		isCatalogProblem := func(problem client.Problem) bool { return problem.Kind == "catalog_under_replicated" }
		c.waitUntil("all replicas and copies are repaired", stablePollCount, func(ctx context.Context) error {
			status, err := c.getStatus(ctx, crashed)
			// Only the catalog remains, whose fifth voter has no replacement.
			if err == nil && (status.UnderReplicated != 1 || !status.Health.Safe ||
				!slices.ContainsFunc(status.Health.Problems, isCatalogProblem) ||
				slices.Contains(status.Shards[0].Voters, missing.Name)) {
				return fmt.Errorf("status=%s", status.Body)
			}
			return err
		})
		c.require(missing.Start())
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
