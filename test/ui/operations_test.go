package ui_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/waittest"
)

func TestSignInAndSnapshotRelease(t *testing.T) {
	keysFile := filepath.Join(t.TempDir(), "keys.yaml")
	adminKey, err := auth.CreateKey(keysFile, "", "operations", []auth.Scope{auth.ScopeAdmin})
	requireSuccess(t, err)
	readKey, err := auth.CreateKey(keysFile, "", "payments", []auth.Scope{auth.ScopeRead})
	requireSuccess(t, err)
	cluster, _ := startCluster(t, devcluster.Options{NodeCount: 3, APIKey: adminKey},
		fmt.Sprintf("security: {keys_file: %q}", keysFile))
	reader, err := client.New(client.Options{URLs: cluster.ListURLs(), APIKey: readKey})
	requireSuccess(t, err)
	defer reader.Close()
	b := startBrowser(t, cluster.Nodes[0].URL)

	for tenant, key := range map[string]string{"payments": readKey, "operations": adminKey} {
		snapshot, err := reader.CreateSnapshot(t.Context())
		requireSuccess(t, err)
		b.open("snapshots?tenant=wrong")
		b.followLink(".error a", "Sign in")
		b.submitForm("Sign in", map[string]string{"key": "“unknown”"})
		b.expectText(".field:has([name=key]) .field-error", "unknown")
		b.submitForm("Sign in", map[string]string{"key": key})
		b.expectText(".field:has([name=tenant]) .field-error", "wrong")
		b.submitForm("Sign in", map[string]string{"tenant": ""})
		b.expectText("header", "Tenant: "+tenant)
		b.expectText("tr", snapshot.ID+"payments")
		b.expectText("td[data-heading=Expires]", snapshot.ExpiresAt.UTC().Format(time.DateTime))
		b.checkLayout("snapshots")
		b.waitUntil("window.confirm = () => true")
		b.followLink("button", "Release")
		b.expectText(".empty", "No snapshot is pinned")
		b.followLink("header button", "Sign out")
		b.followLink("nav a", "Services")
		b.expectText(".error", "API key")
	}
	for _, view := range []string{"investigations/1a%", "logs?filter=%5B%7B%", "absent"} {
		b.open(view)
		b.expectText(".error", "This link is invalid")
	}

	for _, step := range []struct{ key, expectedDraft string }{{adminKey, ""}, {adminKey, "A draft"}, {readKey, ""}} {
		b.open("access")
		b.submitForm("Sign in", map[string]string{"key": step.key})
		b.open("incidents/1")
		b.waitUntil(fmt.Sprintf(`document.querySelector("[name=note]")?.value === %q`, step.expectedDraft))
		b.typeText("note", "A draft")
	}
	b.open("snapshots")
	b.expectText("header", "Tenant: payments")
	cluster.Nodes[0].Kill()
	b.followLink("nav a", "Alerts")
	b.waitUntil(formatLookup("header button", "Sign out") + " && !" + formatLookup("header a", "Sign in"))
}

// sendHostLogs sends for 3,000 hosts, of which 5 are 10 minutes late, and for an agent that restarts after round 0.
func sendHostLogs(ctx context.Context, store *client.Client, round int) error {
	gatewayLogs, agentLogs, now := plog.NewLogs(), plog.NewLogs(), time.Now()
	for index := range 3000 {
		timestamp := now
		if index%600 == 599 {
			timestamp = now.Add(-10 * time.Minute)
		}
		appendLog(gatewayLogs, "checkout", fmt.Sprintf("host-%04d", index), timestamp, "heartbeat")
	}
	_, gatewayErr := store.SendBatch(ctx, buildLogBatch(gatewayLogs))
	appendLog(agentLogs, "checkout", "restarted", now, "heartbeat")
	batch := buildLogBatch(agentLogs)
	batch.Source, batch.Session, batch.Watermark = "restarted", fmt.Sprint(min(round, 1)), now
	_, agentErr := store.SendBatch(ctx, batch)
	return errors.Join(gatewayErr, agentErr)
}

func TestLateHostsAreListedFirst(t *testing.T) {
	cluster, store := startCluster(t, devcluster.Options{NodeCount: 3}, "")
	b := startBrowser(t, cluster.Nodes[0].URL)
	b.open("coverage")
	b.expectText(".empty", "No instance")
	ctx, cancel := context.WithCancel(t.Context())
	var sender sync.WaitGroup
	defer sender.Wait()
	defer cancel()
	sender.Go(func() {
		for round := 0; admission.Sleep(ctx, time.Second) == nil; round++ {
			if err := sendHostLogs(ctx, store, round); err != nil && ctx.Err() == nil {
				t.Error(err)
			}
		}
	})
	waittest.WaitUntil(t, stepTimeout, "5 hosts lag", func() bool { // A listing of several pages does not refresh.
		page, err := store.ListOrigins(t.Context(), client.OriginFilter{})
		return err == nil && page.Counts["lagging"] == 5 && page.Counts["current"] == 2996
	})
	b.followLink("nav a", "Coverage")
	b.expectText(".counts", "current 2996")
	b.expectText(".counts", "lagging 5")
	b.expectText("tr:nth-child(5):has([data-value=lagging]) [data-heading=Delay]", " min")
	b.checkLayout("coverage")
	b.followLink(".counts a", "lagging")
	b.expectCount("tbody tr", 5)
	b.submitForm("Filter", map[string]string{"search": "st-001", "state": ""})
	b.expectCount("tbody tr", 10)
	b.submitForm("Filter", map[string]string{"search": "restarted"})
	b.expectText("tr:only-child", "current")

	logs := plog.NewLogs()
	appendLog(logs, "checkout", "decommissioned", time.Now(), "shutdown")
	batch := buildLogBatch(logs)
	batch.Source, batch.Closed = "decommissioned", true
	sendPayload(t, store, batch.StreamKey, batch.Payload)
	b.submitForm("Filter", map[string]string{"search": "decommissioned"})
	b.expectText("tr:only-child", "ended")
}

func TestClusterViewFollowsFaults(t *testing.T) {
	cluster, store := startCluster(t, devcluster.Options{NodeCount: 3}, "")
	b := startBrowser(t, cluster.Nodes[0].URL)
	b.open("cluster")
	b.expectCount(".health .good", 3)
	b.expectText(".age", "Updated")
	b.expectText(".tiles .card", "Under-replicated0")
	b.expectText(".tiles .card", "Awaiting upload, 0 files")

	requireSuccess(t, store.SetDraining(t.Context(), cluster.Nodes[2].Name, true))
	b.followLink("nav a", "Cluster")
	b.expectText(".problem", "cannot finish")
	requireSuccess(t, store.SetDraining(t.Context(), cluster.Nodes[2].Name, false))

	cluster.ObjectStore.Kill()
	cluster.Nodes[2].Kill()
	b.waitUntil(formatLookup(".problem", "Nodes that are down: "+cluster.Nodes[2].Name+".Start them"))
	b.waitUntil(formatLookup(".problem strong", "object store"))
	b.checkLayout("cluster")

	cluster.Nodes[0].SendSignal(syscall.SIGSTOP)
	b.waitUntil(formatLookup(".stale .age", "has not responded"))
	b.followLink("nav a", "Cluster")
	b.waitUntil(formatLookup(".loading", "frozen"))
	cluster.Nodes[0].SendSignal(syscall.SIGCONT)
	b.expectCount(".health", 1)

	cluster.Nodes[1].Kill()
	b.expectText(".stale .error", "start the catalog nodes that are down")
	b.checkLayout("cluster-without-quorum")
	cluster.Nodes[0].Kill()
	b.expectText(".error", "is unreachable")
}

func TestClusterViewWarnsOfFullDisks(t *testing.T) {
	cluster, store := startCluster(t, devcluster.Options{NodeCount: 3},
		"{node: {disk_capacity_bytes: 4MiB, memory_bytes: 256MiB}, cluster: {flush_interval: 100ms}}")
	cluster.ObjectStore.Kill() // Parts would otherwise move there.
	for isAccepted := true; isAccepted; {
		logs := plog.NewLogs()
		for range 2000 {
			appendLog(logs, "checkout", "host", time.Now(), rand.Text()+rand.Text()+rand.Text())
		}
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		_, err := store.SendBatch(ctx, buildLogBatch(logs))
		cancel()
		isAccepted = err == nil
	}
	b := startBrowser(t, cluster.Nodes[0].URL)
	b.open("cluster")
	b.expectText(".problem.critical", "disk space")
	b.expectText(".health .critical", "WritableNo")
}

func TestCoveragePagesRestartOnceTheirSnapshotHasEnded(t *testing.T) {
	cluster, store := startCluster(t, devcluster.Options{NodeCount: 3}, "")
	logs := plog.NewLogs()
	for index := range 101 {
		appendLog(logs, "checkout", fmt.Sprintf("host-%04d", index), time.Now(), "heartbeat")
	}
	acknowledgement, err := store.SendBatch(t.Context(), buildLogBatch(logs))
	requireSuccess(t, err)
	snapshot, err := store.CreateSnapshot(t.Context(), acknowledgement.CommitToken)
	requireSuccess(t, err)
	b := startBrowser(t, cluster.Nodes[0].URL)
	b.open("coverage?snapshot=" + snapshot.ID)
	b.followLink("a", "Next page")
	b.expectCount("tbody tr", 1)
	requireSuccess(t, store.ReleaseSnapshot(t.Context(), snapshot.ID))
	b.waitUntil(`dispatchEvent(new HashChangeEvent("hashchange"))`)
	b.expectText("main", "The snapshot of this page has ended")
	b.followLink("main a", "List the newest state")
	b.expectCount("tbody tr", 100)
	b.followLink("a", "Next page")
	b.expectCount("tbody tr", 1)
}
