package membership

import (
	"context"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
)

func TestReturnedMachineExitsAndLeavesItsReplacement(t *testing.T) {
	c := startCluster(t, "", allRoles, allRoles, allRoles)
	c.writeLogs(c.nodes[0], recordCount, 0)
	observer, returned := c.nodes[0], c.nodes[2]
	returned.Kill()
	replacement := c.defineNode(returned.Name, allRoles)
	replacement.start()
	c.waitUntilReady(replacement)
	returnedID, replacementID := returned.readNodeID(), replacement.readNodeID()
	replacement.SendSignal(syscall.SIGSTOP)
	c.waitUntilDown(observer, replacement)
	for _, address := range []string{returned.RPCAddress, replacement.RPCAddress} { // The latter as with one host name.
		returned.setFlag("--advertise-host", address)
		returned.start()
		c.waitUntil("the returned node exits or changes its identity", func() bool {
			return !returned.IsRunning() || returned.readNodeID() != returnedID
		})
		if returned.readNodeID() != returnedID || !strings.Contains(returned.ReadLogTail(), "has replaced this one") {
			t.Fatalf("node_id=%s, expected an exit with node_id=%s", returned.readNodeID(), returnedID)
		}
	}
	replacement.SendSignal(syscall.SIGCONT)
	c.waitUntilReplicated(observer)
	c.waitForRecords(replacement)
	if actual := replacement.readNodeID(); actual != replacementID {
		t.Errorf("the replacement has node_id=%s, expected %s", actual, replacementID)
	}
}

func TestDuplicateNeitherDisplacesANodeNorEndsTheWaitForIt(t *testing.T) {
	c := startCluster(t, "", allRoles, allRoles, allRoles)
	c.writeLogs(c.nodes[0], recordCount, 0)
	observer, member := c.nodes[0], c.nodes[2]
	memberID, duplicate := member.readNodeID(), c.defineNode(member.Name, allRoles)
	duplicate.setFlag("--advertise-host", member.RPCAddress)
	duplicate.start()
	const refusal = "beside this one"
	c.waitForRefusal(refusal, duplicate.connect().CheckReady)

	duplicate.Kill()
	member.Kill()
	c.waitUntilDown(observer, member)
	duplicate.setFlag("--advertise-host", duplicate.RPCAddress)
	duplicate.start()
	c.waitForRefusal(refusal, duplicate.connect().CheckReady)

	for _, survivor := range c.nodes[:2] {
		survivor.Kill()
	}
	for _, survivor := range c.nodes[:2] {
		survivor.start()
	}
	wait := "declare-lost " + member.Name
	c.waitForRefusal("the catalog waits", duplicate.connect().CheckReady) // It has exchanged announcements.
	time.Sleep(3 * time.Second)                                           // An election would take less.
	c.waitForRefusal(wait, observer.connect().CheckReady)
	member.start()
	c.waitUntilReady(c.nodes...)
	c.waitForRecords(member)
	if actual := member.readNodeID(); actual != memberID {
		t.Errorf("the member has node_id=%s, expected %s", actual, memberID)
	}
}

func TestLastCopiesAreGivenUpOnlyOnRequestAndFoundAgain(t *testing.T) {
	c := startCluster(t, "", "catalog,hot", "catalog,hot", "catalog,hot", "warm", "warm")
	observer, first, second := c.nodes[0], c.nodes[3], c.nodes[4]
	c.writeLogs(observer, recordCount, warmAge)
	c.compact(observer)
	first.Kill()
	second.Kill()
	mistyped := c.defineNode(second.Name, "warm")
	mistyped.start()
	c.waitForRefusal("has the last copy", mistyped.connect().CheckReady)
	mistyped.Kill()

	c.declareLost(observer, first)
	connection := observer.connect()
	c.waitForRefusal("row_count=10", func(ctx context.Context) error { return connection.DeclareLost(ctx, second.Name) })
	c.waitForSuccess(func() error { return connection.DeclareLostAndAbandonData(t.Context(), second.Name) })
	c.waitForStatus(observer, func(status client.Status) bool { return !status.Health.Readable })

	second.start()
	c.waitForRecords(observer)
	c.waitUntil("the retired parts are deleted", func() bool { return len(second.listFiles("retired/*/parts")) == 0 })
	if len(second.listFiles("retired/*/raft/*.wal")) == 0 {
		t.Error("the node has deleted the log with which it was declared lost")
	}
}

func TestReplacementIsReadyOnlyWithItsReplicasAndCopies(t *testing.T) { checkReplacements(t, false) }

func TestRestartedReplacementStillWaitsForTheRepair(t *testing.T) { checkReplacements(t, true) }

func checkReplacements(t *testing.T, restartsReplacement bool) {
	c := startCluster(t, "", allRoles, allRoles, allRoles)
	c.writeLogs(c.nodes[0], recordCount, 0)
	c.compact(c.nodes[0])
	for index, member := range c.nodes {
		observer := c.nodes[(index+1)%len(c.nodes)]
		previousID := findNode(c.waitForStatus(observer, func(client.Status) bool { return true }), member.Name).ID
		member.Kill()
		requireSuccess(t, os.RemoveAll(member.DataDirectory))
		member.start()
		if restartsReplacement {
			c.waitForStatus(observer, func(status client.Status) bool {
				return findNode(status, member.Name).ID != previousID
			})
			member.Kill()
			member.start()
		}
		c.waitUntilReady(member)
		status := c.waitForStatus(member, func(client.Status) bool { return true })
		if actual := findNode(status, member.Name).Replicas; actual != shardCount+1 {
			t.Fatalf("%s is ready with replica_count=%d, expected %d", member.Name, actual, shardCount+1)
		}
	}
	c.waitForRecords(c.nodes[0])
}

func TestCatalogVoterIsNeitherRemovedNorIgnored(t *testing.T) {
	c := startCluster(t, "", "catalog", allRoles, allRoles, "hot")
	voter, observer := c.nodes[0], c.nodes[3]
	connection := observer.connect()
	c.waitForSuccess(func() error { return connection.SetDraining(t.Context(), voter.Name, true) })
	c.waitForStatus(observer, func(status client.Status) bool { return findNode(status, voter.Name).Replicas == 1 })
	c.waitForRefusal("still holds 1 replicas", func(ctx context.Context) error {
		return connection.RemoveNode(ctx, voter.Name)
	})
	voter.Kill()
	status := c.waitUntilDown(observer, voter)
	if status.Health.Safe || status.UnderReplicated == 0 || !hasProblem(status, "catalog_under_replicated") {
		t.Errorf("with two catalog voters, status=%s", status.Body)
	}
	c.defineNode("successor", "catalog").start()
	c.waitForSuccess(func() error {
		// An earlier attempt has succeeded.
		if err := connection.RemoveNode(t.Context(), voter.Name); !client.HasStatus(err, http.StatusNotFound) {
			return err
		}
		return nil
	})
	c.waitForStatus(observer, func(status client.Status) bool { return status.Health.Safe })
}

func TestNodeDeclaredLostExitsWithTheOnlyCopyOfItsBatches(t *testing.T) {
	c := startCluster(t, "cluster: {flush_interval: 1h}", allRoles, allRoles, allRoles)
	restored, lagging, intact := c.nodes[0], c.nodes[1], c.nodes[2]
	lagging.Kill()
	oldCopy := restored.DataDirectory + ".copy"
	restored.Kill()
	requireSuccess(t, os.CopyFS(oldCopy, os.DirFS(restored.DataDirectory)))
	restored.start()
	lostRequest := client.QueryRequest{Signal: client.Logs, Start: time.Now()}
	c.writeLogs(intact, 20, 0)
	lostRequest.End = time.Now()
	restored.Kill()
	intact.Kill()
	requireSuccess(t, os.RemoveAll(restored.DataDirectory))
	requireSuccess(t, os.Rename(oldCopy, restored.DataDirectory))
	restored.start()
	lagging.start()
	c.waitForRefusal("declare-lost "+intact.Name, restored.connect().CheckReady)
	c.declareLost(restored, intact)
	c.waitUntilReady(restored, lagging)
	connection := lagging.connect()
	c.waitUntil("the time of the lost batches is a stated gap", func() bool {
		result, err := connection.Query(t.Context(), lostRequest)
		status, _ := result.GetCoverage()
		return err == nil && status == "lost"
	})
	c.writeLogs(restored, 20, 0)
	c.compact(restored) // The survivors no longer have the entries at the indexes of the lost ones.

	intactID := intact.readNodeID()
	intact.start()
	c.waitUntil("the node exits or changes its identity", func() bool {
		return !intact.IsRunning() || intact.readNodeID() != intactID
	})
	if intact.readNodeID() != intactID || !strings.Contains(intact.ReadLogTail(), "has lost committed entries") {
		t.Errorf("node_id=%s, expected an exit with node_id=%s", intact.readNodeID(), intactID)
	}
}

func TestClusterFormsAtNewAddressesThroughASeedWithoutTheCatalog(t *testing.T) {
	c := startCluster(t, "", allRoles, allRoles, allRoles, "warm")
	seed := c.nodes[3]
	for _, member := range c.nodes {
		member.Kill()
		member.changeAddresses()
	}
	for _, member := range c.nodes {
		member.setFlag("--join", seed.RPCAddress)
		member.start()
	}
	c.waitUntilReady(c.nodes...)
}

func TestFirstStatusOfAReplacementIsNotSafeBesideTheLostDisk(t *testing.T) {
	c := startCluster(t, "", allRoles, allRoles, allRoles)
	member := c.nodes[2]
	lostID := findNode(c.waitForStatus(member, func(status client.Status) bool { return status.Health.Safe }), member.Name).ID
	sendSignal(syscall.SIGSTOP, c.nodes[:2]...) // The request must precede the catalog of the replacement.
	member.Kill()
	requireSuccess(t, os.RemoveAll(member.DataDirectory))
	member.start()
	connection := member.connect()
	for !client.HasStatus(connection.CheckReady(t.Context()), http.StatusServiceUnavailable) && member.IsRunning() {
		time.Sleep(10 * time.Millisecond)
	}
	time.AfterFunc(100*time.Millisecond, func() { sendSignal(syscall.SIGCONT, c.nodes[:2]...) })
	status := c.waitForStatus(member, func(client.Status) bool { return true })
	if status.Health.Safe && findNode(status, member.Name).ID == lostID {
		t.Errorf("with the lost node_id=%s, status=%s", lostID, status.Body)
	}
}
