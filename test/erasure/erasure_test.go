package erasure_test

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/simtest"
	"github.com/epochstore/epochstore/internal/waittest"
)

func TestErasureLeavesNoCopyAndChangesNoSnapshot(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startCluster(t, startBucket(t))
		rowCount := c.fillTiers()
		paths := append(c.listNodeFilesWithSecrets(), c.listObjectsWithSecrets()...)
		for _, expected := range []string{".wal", c.Nodes[2].GetDataDirectory() + "/parts", c.Bucket.Directory} {
			if !slices.ContainsFunc(paths, func(path string) bool { return strings.Contains(path, expected) }) {
				t.Fatalf("the search finds secrets only in files=%v, expected one with name=%s", paths, expected)
			}
		}
		arguments := []string{
			"erase", "default", "--json", "--service", erasedService, "--cards", "--attribute", "session.token", "--values-file", "-",
		}
		input := "\ufeff" + strings.ToUpper(address) + " \r\n\r\n"
		var preview client.ErasurePreview
		output, err := c.runAdmin(input, append(arguments, "--dry-run")...)
		requireSuccess(t, err)
		requireSuccess(t, json.Unmarshal([]byte(output), &preview))
		for _, signal := range signals {
			if preview.MatchedRows[string(signal)] != rowCount {
				t.Errorf("preview=%+v, expected row_count=%d for each signal", preview, rowCount)
			}
		}
		snapshot, err := c.CreateSnapshot(t.Context())
		requireSuccess(t, err)
		pinnedRows, err := c.readRows(snapshot.ID)
		if requireSuccess(t, err); !containsSecret([]byte(pinnedRows)) {
			t.Fatal("the dry run has masked the rows")
		}

		var erasure client.Erasure
		output, err = c.runAdmin(input, append(arguments, "--no-wait")...)
		requireSuccess(t, err)
		requireSuccess(t, json.Unmarshal([]byte(output), &erasure))
		c.sendRecords(time.Now().Add(-99 * 24 * time.Hour))
		erasure = c.waitForErasure(erasure.ID, "a wait for the snapshot", func(erasure client.Erasure) bool {
			return strings.Contains(erasure.WaitsFor, "snapshot_count=1")
		})
		requireSuccess(t, c.Compact(t.Context()))
		if rows, err := c.readRows(snapshot.ID); err != nil || rows != pinnedRows || erasure.MaskedRows != 3*rowCount {
			t.Errorf("after erasure=%+v the snapshot has error=%v and rows=%s\nexpected %s", erasure, err, rows, pinnedRows)
		}
		c.checkRows(c.batches)
		_, err = c.runAdmin("", "erasure", "revoke-snapshots", erasure.ID)
		requireSuccess(t, err)
		c.waitForState(erasure.ID, client.ErasureDeletingCopies)
		if _, err := c.readRows(snapshot.ID); !client.HasStatus(err, http.StatusGone) {
			t.Errorf("the revoked snapshot has error=%v, expected status=410", err)
		}
		c.sendRecords(time.Now())
		_, err = c.runAdmin("", "erasure", "status", erasure.ID, "--wait")
		requireSuccess(t, err)
		c.checkFiles()
		c.checkRetriesAreDuplicates(c.batches)
		c.checkRows(c.batches)
		waittest.WaitUntil(t, waitTimeout, "the keys are deleted", func() bool {
			return !slices.ContainsFunc(c.Nodes, func(node *simtest.Node) bool {
				paths, _ := filepath.Glob(filepath.Join(node.GetDataDirectory(), "erasure-keys", "*"))
				return len(paths) > 0
			})
		})

		requireSuccess(t, c.BackUpCatalog(t.Context()))
		restored := c.restoreCluster(0)
		restored.checkRetriesAreDuplicates(c.batches)
		restored.checkRows(c.batches)
		restored.checkFiles()
	})
}

func (c *testCluster) restoreCluster(interruptedCount int) *testCluster {
	for _, node := range c.Nodes {
		node.Kill()
	}
	restored := startCluster(c.t, c.Bucket)
	output, err := restored.runAdmin("", "restore")
	if requireSuccess(c.t, err); strings.Count(output, "Start it again") != interruptedCount {
		c.t.Errorf("output=%q, expected interrupted_count=%d", output, interruptedCount)
	}
	return restored
}

func TestErasureSurvivesKillsAndWaitsForANodeThatIsDown(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startCluster(t, startBucket(t))
		c.fillTiers()
		absentNode := c.Nodes[2]
		absentNode.Kill()
		erasure, err := c.StartErasure(t.Context(), request)
		requireSuccess(t, err)
		c.waitForErasure(erasure.ID, "a wait for the node", func(erasure client.Erasure) bool {
			return strings.Contains(erasure.WaitsFor, absentNode.Name+": it is down")
		})
		c.sendRecords(time.Now())
		waittest.WaitUntil(t, waitTimeout, "the stored rows are masked", func() bool {
			rows, err := c.readRows("")
			return err == nil && !containsSecret([]byte(rows))
		})
		absentNode.Start()
		for _, state := range []string{client.ErasureMaskingRows, client.ErasureAwaitingSnapshots, client.ErasureDeletingCopies} {
			if state != client.ErasureMaskingRows {
				c.waitForState(erasure.ID, state)
			}
			for _, index := range rand.Perm(len(c.Nodes))[:1+rand.IntN(len(c.Nodes))] {
				c.Nodes[index].Kill()
				c.Nodes[index].Start()
			}
			c.sendRecords(time.Now())
		}
		c.waitForState(erasure.ID, client.ErasureComplete)
		c.checkFiles()
		c.checkRetriesAreDuplicates(c.batches)
		c.checkRows(c.batches)
	})
}

func TestRestoreReportsAnInterruptedErasureAndItsRepeatCompletes(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startCluster(t, startBucket(t))
		c.fillTiers()
		_, err := c.CreateSnapshot(t.Context())
		requireSuccess(t, err)
		logsRequest := request
		logsRequest.Signals = []string{"logs"}
		erasure, err := c.StartErasure(t.Context(), logsRequest)
		requireSuccess(t, err)
		c.waitForState(erasure.ID, client.ErasureAwaitingSnapshots)
		requireSuccess(t, c.BackUpCatalog(t.Context()))
		restored := c.restoreCluster(1)
		if erasures, err := restored.ListErasures(t.Context()); err != nil || len(erasures) != 1 || erasures[0].State != client.ErasureInterrupted {
			t.Errorf("erasures=%+v and error=%v, expected one that is interrupted", erasures, err)
		}
		erasure, err = restored.StartErasure(t.Context(), request)
		requireSuccess(t, err)
		if erasure = restored.waitForState(erasure.ID, client.ErasureComplete); erasure.MaskedRows != int64(len(c.batches)/3) {
			t.Errorf("erasure=%+v, expected the spans and points as masked_rows=%d", erasure, len(c.batches)/3)
		}
		restored.checkFiles()
		restored.checkRows(c.batches)
	})
}

func TestInvalidRequestsEchoNoValueAndASenderNameIsNotCalledErased(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startCluster(t, startBucket(t))
		c.sendRecords(time.Now())
		for _, arguments := range [][]string{
			{"--cards", card}, {"--values-file", card}, {"--pattern", card + "("}, {"--pattern", ".*"}, {}, {"--values-file", "-"},
			{"--cards", "--start", "-1h", "--end", "-2h"}, {"--cards", "--signal", "events"},
		} {
			if _, err := c.runAdmin("", append([]string{"erase", "default"}, arguments...)...); err == nil {
				t.Errorf("arguments=%q were accepted", arguments)
			}
		}
		if _, err := c.runAdmin("", "erasure", "cancel", card); err == nil {
			t.Error("an unknown erasure was canceled")
		}
		erasure, err := c.StartErasure(t.Context(), client.ErasureRequest{
			ErasureFilter: client.ErasureFilter{Tenant: "default"}, Rules: []client.ErasureRule{{Value: "ledger"}},
		})
		requireSuccess(t, err)
		if output, err := c.runAdmin("", "erasure", "status", erasure.ID, "--wait"); err == nil || !strings.Contains(output, "Not erased: a rule matches the name") {
			t.Errorf("output=%q and error=%v, expected state=incomplete with its reason", output, err)
		}
	})
}

func TestValueInAStreamTableIsNotCalledErased(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startCluster(t, startBucket(t))
		_, err := c.SendBatch(t.Context(), client.Batch{
			StreamKey: client.StreamKey{Signal: client.Logs, Source: "host", Session: card}, Sequence: 1,
			Payload: client.Payload{Body: encodeRecords(client.Logs, erasedService, time.Now(), secrets)},
		})
		requireSuccess(t, err)
		erasure, err := c.StartErasure(t.Context(), request)
		requireSuccess(t, err)
		c.sendTokens("till0", "till", 1) // The key is also the source, which so equals the value.
		attributeErasure, err := c.StartErasure(t.Context(), client.ErasureRequest{
			ErasureFilter: client.ErasureFilter{Tenant: "default"}, Rules: []client.ErasureRule{{Attribute: "till0"}},
		})
		requireSuccess(t, err)
		c.waitForState(erasure.ID, client.ErasureIncomplete)
		c.waitForState(attributeErasure.ID, client.ErasureIncomplete)
	})
}

// startBlockedErasure returns once an erasure has masked the recent rows, and waits for an unreadable object.
func (c *testCluster) startBlockedErasure() (id string, repairObjects func()) {
	t := c.t
	c.sendRecords(time.Now().Add(-100 * 24 * time.Hour))
	requireSuccess(t, c.Compact(t.Context()))
	paths, err := listFilesWithSecrets(c.Bucket.Directory)
	requireSuccess(t, err)
	contentByPath := map[string][]byte{}
	for _, path := range paths {
		contentByPath[path], err = os.ReadFile(path)
		requireSuccess(t, err)
		requireSuccess(t, os.WriteFile(path, bytes.ReplaceAll(contentByPath[path], []byte("EPST"), []byte("XXXX")), 0o600))
	}
	c.sendRecords(time.Now())
	erasure, err := c.StartErasure(t.Context(), request)
	requireSuccess(t, err)
	c.waitForErasure(erasure.ID, "a wait for a part, after the others", func(erasure client.Erasure) bool {
		return strings.HasPrefix(erasure.WaitsFor, "part=") && erasure.MaskedRows == int64(len(signals))
	})
	return erasure.ID, func() {
		for path, content := range contentByPath {
			requireSuccess(t, os.WriteFile(path, content, 0o600))
		}
	}
}

func TestUnreadableObjectDelaysOnlyTheEndOfAnErasure(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startCluster(t, startBucket(t))
		id, repairObjects := c.startBlockedErasure()
		repairObjects()
		c.waitForState(id, client.ErasureComplete)
		c.checkFiles()
		c.checkRows(c.batches)
	})
}

func TestScanMissesNoRowAmongKillsMergesSplitsAndLateBatches(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startCluster(t, startBucket(t))
		getOldTime := func() time.Time { return time.Now().Add(-rand.N(40 * 24 * time.Hour)) }
		for range 60 {
			c.sendRecords(getOldTime())
		}
		requireSuccess(t, c.Compact(t.Context()))
		snapshot, err := c.CreateSnapshot(t.Context()) // It keeps the erasure from ending while batches are sent.
		requireSuccess(t, err)
		pinnedRows, err := c.readRows(snapshot.ID)
		requireSuccess(t, err)
		ctx, stop := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		defer tasks.Wait()
		defer stop()
		tasks.Go(func() {
			for len(c.batches) < 3000 && admission.Sleep(ctx, 100*time.Millisecond) == nil {
				c.sendRecords(getOldTime())
			}
		})
		tasks.Go(func() {
			for admission.Sleep(ctx, 100*time.Millisecond) == nil {
				_ = c.Compact(ctx) // A kill can end it.
				if rows, err := c.readRows(snapshot.ID); err != nil || rows != pinnedRows {
					t.Errorf("the snapshot has error=%v, or other rows", err)
				}
			}
		})
		_, err = c.AddShards(t.Context(), 12)
		requireSuccess(t, err)
		erasure, err := c.StartErasure(t.Context(), request)
		requireSuccess(t, err)
		for range 4 {
			time.Sleep(rand.N(2 * time.Second))
			node := c.Nodes[rand.IntN(len(c.Nodes))]
			node.Kill()
			node.Start()
		}
		c.waitForState(erasure.ID, client.ErasureAwaitingSnapshots)
		stop()
		tasks.Wait()
		requireSuccess(t, c.ReleaseSnapshot(t.Context(), snapshot.ID))
		c.waitForState(erasure.ID, client.ErasureComplete)
		c.checkFiles()
		c.checkRows(c.batches)
	})
}

func TestOldDiskThatReturnsDuringAnErasureIsCleared(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startCluster(t, startBucket(t))
		c.fillTiers()
		node, oldDirectory := c.Nodes[2], filepath.Join(t.TempDir(), "old")
		node.Kill()
		requireSuccess(t, os.CopyFS(oldDirectory, os.DirFS(node.GetDataDirectory())))
		node.Start()
		snapshot, err := c.CreateSnapshot(t.Context())
		requireSuccess(t, err)
		erasure, err := c.StartErasure(t.Context(), request)
		requireSuccess(t, err)
		c.waitForState(erasure.ID, client.ErasureAwaitingSnapshots)
		c.WaitUntilReady()
		node.Kill()
		requireSuccess(t, os.RemoveAll(node.GetDataDirectory()))
		requireSuccess(t, os.Rename(oldDirectory, node.GetDataDirectory()))
		node.Start()
		requireSuccess(t, c.ReleaseSnapshot(t.Context(), snapshot.ID))
		c.waitForState(erasure.ID, client.ErasureComplete)
		c.checkFiles()
		c.checkRows(c.batches)
	})
}

func TestErasureNeedsNoBucket(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startClusterWithURL(t, startBucket(t), "")
		c.sendRecords(time.Now().Add(-100 * 24 * time.Hour))
		requireSuccess(t, c.Compact(t.Context()))
		c.sendRecords(time.Now())
		erasure, err := c.StartErasure(t.Context(), request)
		requireSuccess(t, err)
		c.waitForState(erasure.ID, client.ErasureComplete)
		c.checkFiles()
		c.checkRows(c.batches)
	})
}
