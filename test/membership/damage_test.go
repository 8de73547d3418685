package membership

import (
	"context"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/porttest"
)

func flipBit(t *testing.T, path string, offset int64) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	requireSuccess(t, err)
	defer file.Close()
	var content [1]byte
	_, err = file.ReadAt(content[:], offset)
	requireSuccess(t, err)
	_, err = file.WriteAt([]byte{content[0] ^ 1}, offset)
	requireSuccess(t, err)
}

func corruptLog(t *testing.T, member *node) { flipBit(t, member.listFiles("raft/*.wal")[0], 45) }

func TestRunningNodeFindsDamageAndRejoins(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, *node){
		"corrupt log": corruptLog,
		"deleted log": func(t *testing.T, member *node) {
			requireSuccess(t, os.Remove(member.listFiles("raft/*.wal")[0]))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, "tiers: {scrub_interval: 1s}", "catalog,hot", "catalog,hot", "catalog,hot", "warm", "warm")
			observer, damaged := c.nodes[0], c.nodes[3]
			c.writeLogs(observer, recordCount, warmAge)
			c.compact(observer)
			previousID := damaged.readNodeID()
			damage(t, damaged)
			c.waitUntil("the node takes a new identity", func() bool {
				return damaged.readNodeID() != previousID && damaged.readNodeID() != ""
			})
			c.waitUntilReady(damaged)
			c.waitUntil("the retired state is deleted", func() bool { return len(damaged.listFiles("retired")) == 0 })
			c.waitForRecords(damaged)
		})
	}
}

func TestDamagedNodeKeepsRunningWhileItsGroupsNeedIt(t *testing.T) {
	c := startCluster(t, "tiers: {scrub_interval: 1s}", allRoles, allRoles, allRoles)
	observer, damaged, stopped := c.nodes[0], c.nodes[1], c.nodes[2]
	previousID := damaged.readNodeID()
	requireSuccess(t, os.Remove(damaged.listFiles("identity.json")[0]))
	c.waitUntil("the identity file is restored", func() bool { return damaged.readNodeID() == previousID })
	stopped.Kill()
	c.waitUntilDown(observer, stopped)
	corruptLog(t, damaged)
	c.waitForStatus(observer, func(status client.Status) bool { return hasProblem(status, "node_failing") })
	c.writeLogs(observer, recordCount, 0)
	stopped.start()
	c.waitUntil("the node takes a new identity", func() bool { return damaged.readNodeID() != previousID })
	c.waitUntilReady(damaged)
	c.waitForRecords(damaged)
}

func TestNodeCountsAgainOnceItsFilesAreIntact(t *testing.T) {
	c := startCluster(t, "tiers: {scrub_interval: 1s}", allRoles, allRoles, allRoles)
	observer, damaged, stopped := c.nodes[0], c.nodes[1], c.nodes[2]
	previousID := damaged.readNodeID()
	stopped.Kill()
	c.waitUntilDown(observer, stopped)
	corruptLog(t, damaged)
	c.waitForStatus(observer, func(status client.Status) bool { return hasProblem(status, "node_failing") })
	corruptLog(t, damaged) // It flips the same bit back.
	c.waitForStatus(observer, func(status client.Status) bool { return !hasProblem(status, "node_failing") })
	stopped.start()
	c.waitUntilReady(stopped)
	c.waitUntilReady(damaged)
	if id := damaged.readNodeID(); id != previousID {
		t.Errorf("the node has id=%s, expected %s", id, previousID)
	}
}

func TestUnreachableNodeIsNotReadyAndIsReported(t *testing.T) {
	c := startCluster(t, "", allRoles, allRoles, allRoles, "warm")
	observer, unreachable := c.nodes[0], c.nodes[3]
	unreachable.Kill()
	unreachable.setFlag("--advertise-host", porttest.ReserveAddress(t))
	// Until the node has registered, the others still call its previous address.
	unreachable.changeAddresses()
	unreachable.start()
	c.waitForRefusal("--advertise-host", unreachable.connect().CheckReady)
	c.waitForStatus(observer, func(status client.Status) bool {
		return hasProblem(status, "node_unreachable") && hasProblem(status, "node_failing")
	})
}

func TestIsolatedNodeIsNotReady(t *testing.T) {
	c := startCluster(t, "", allRoles, allRoles, allRoles)
	c.nodes[1].Kill()
	c.nodes[2].Kill()
	c.waitForRefusal("reaches neither the catalog", c.nodes[0].connect().CheckReady)
}

func TestEveryInterfaceNamesTheAwaitedVoter(t *testing.T) {
	c := startCluster(t, "", allRoles, allRoles, allRoles, "warm")
	for _, member := range c.nodes {
		member.Kill()
	}
	missing := c.nodes[2]
	for _, member := range []*node{c.nodes[0], c.nodes[1], c.nodes[3]} {
		member.start()
	}
	connection, wait := c.nodes[3].connect(), "declare-lost "+missing.Name
	c.waitForRefusal(wait, connection.CheckReady)
	c.waitForRefusal("disk writable", connection.CheckReady) // A running voter with a full disk gives no report either.
	c.waitForRefusal(wait, func(ctx context.Context) error {
		_, err := connection.Query(ctx, client.QueryRequest{Signal: client.Logs})
		return err
	})
	c.waitForRefusal(wait, func(ctx context.Context) error {
		_, err := connection.Call(ctx, http.MethodPost, "/v1/logs", formatLog("host", time.Now()), nil)
		return err
	})
	response, err := connection.Call(t.Context(), http.MethodGet, "/metrics", nil, nil)
	requireSuccess(t, err)
	if metrics := string(response.Body); !strings.Contains(metrics, "\nepochstore_catalog_up 0\n") ||
		!strings.Contains(metrics, "\nepochstore_credentials_failing 0\n") ||
		!strings.Contains(metrics, "\nepochstore_damaged_objects 0\n") ||
		strings.Contains(metrics, "epochstore_under_replicated") ||
		strings.Contains(metrics, "epochstore_oldest_shard_report_age_seconds") {
		t.Errorf("the metrics of a node without the catalog report health:\n%s", metrics)
	}
}

func TestCloneWithTheAddressOfARunningNodeRemovesNoCopy(t *testing.T) {
	c := startCluster(t, "", "catalog,hot", "catalog,hot", "catalog,hot", "warm")
	original := c.nodes[3]
	original.setFlag("--advertise-host", original.RPCAddress)
	clone := c.defineNode(original.Name, "warm")
	clone.setFlag("--advertise-host", original.RPCAddress)
	original.Kill()
	requireSuccess(t, os.CopyFS(clone.DataDirectory, os.DirFS(original.DataDirectory)))
	original.start()
	c.waitUntilReady(original)
	c.writeLogs(c.nodes[0], recordCount, 24*time.Hour)
	c.compact(c.nodes[0])
	if len(original.listFiles("parts/*.part")) == 0 {
		t.Fatal("the original has no part file")
	}

	clone.start()
	c.waitUntil("the clone has registered", func() bool {
		err := clone.connect().CheckReady(t.Context())
		return err != nil && strings.Contains(err.Error(), "--advertise-host")
	})
	time.Sleep(2 * time.Second)
	if output := clone.ReadLogTail(); strings.Contains(output, "a copy is missing") {
		t.Errorf("the clone has removed a copy of the original:\n%s", output)
	}
}
