package audit

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/redact"
)

// testNode runs a Log whose cluster is a slice.
type testNode struct {
	*Log
	stop func()

	mutex   sync.Mutex
	isDown  bool
	stored  []client.AuditRecord
	nodeLog strings.Builder
}

func startNode(t *testing.T, directory string, isDown bool) *testNode {
	n := &testNode{isDown: isDown}
	n.Log = NewLog(Options{
		Directory: directory, MaxQueueBytes: 100 * recordOverheadBytes, GetTime: time.Now,
		GetMasker: func(string) *redact.Masker { return nil }, Logger: slog.New(slog.NewTextHandler(&n.nodeLog, nil)),
		Store: func(_ context.Context, records []client.AuditRecord) error {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			if n.isDown {
				return errors.New("no leader")
			}
			n.stored = append(n.stored, records...)
			return nil
		},
	})
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { n.Run(ctx) })
	n.stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(n.stop)
	return n
}

// advance sets the state of the cluster, lets time pass, and returns the stored records.
func (n *testNode) advance(isDown bool) []client.AuditRecord {
	n.mutex.Lock()
	n.isDown = isDown
	n.mutex.Unlock()
	time.Sleep(2 * failureDelay)
	synctest.Wait()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.stored
}

func TestSpooledRecordsSurviveACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, crashedDirectory := filepath.Join(t.TempDir(), "audit"), t.TempDir()
		first := startNode(t, directory, true)
		first.Append(client.AuditRecord{ID: "query", Outcome: client.AuditStarted}, "")
		first.Append(client.AuditRecord{ID: "export", Outcome: client.AuditStarted}, "")
		first.Append(client.AuditRecord{ID: "query", Outcome: client.AuditCompleted}, "")
		first.Sync()
		err := errors.Join(os.CopyFS(crashedDirectory, os.DirFS(directory)),
			os.WriteFile(filepath.Join(crashedDirectory, "torn.jsonl"), []byte(`{"id": "to`), 0o600))
		if err != nil {
			t.Fatal(err)
		}
		second := startNode(t, crashedDirectory, true)
		if second.advance(true); second.GetFailure() == nil {
			t.Error("a cluster that stores nothing is no failure")
		}
		second.stop()
		third := startNode(t, crashedDirectory, false)
		stored := third.advance(false)
		if len(stored) != 2 || stored[0].Outcome != client.AuditCompleted || stored[1].Outcome != client.AuditStarted {
			t.Errorf("stored=%+v, expected the completed query and the started export", stored)
		}
		if files, _ := os.ReadDir(crashedDirectory); len(files) > 0 || third.GetFailure() != nil {
			t.Errorf("files=%v and failure=%v remain", files, third.GetFailure())
		}
	})
}

func TestRecordsAreStoredWithoutADisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNode(t, filepath.Join(os.DevNull, "audit"), false)
		n.Append(n.NewRecord(), "")
		if stored := n.advance(false); len(stored) != 1 || n.GetFailure() == nil {
			t.Errorf("stored=%+v and failure=%v, expected one of each", stored, n.GetFailure())
		}
	})
}

func TestRecordsPastTheLimitsAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNode(t, t.TempDir(), true)
		const requestCount, excessRefusalCount = 300, 7
		for index := range requestCount {
			n.Append(client.AuditRecord{ID: fmt.Sprint(index), Principal: "asha", Body: "secret"}, "")
		}
		for range refusalBurst + excessRefusalCount {
			n.AdmitRefusal(true)
		}
		if !n.AdmitRefusal(false) || n.GetFailure() == nil {
			t.Errorf("refused senders hide other refusals, or failure=%v", n.GetFailure())
		}
		n.advance(true)
		var recordCount, omittedCount int64
		for _, record := range n.advance(false) {
			if omittedCount += record.OmittedCount; record.OmittedCount == 0 {
				recordCount++
			}
		}
		loggedCount := int64(strings.Count(n.nodeLog.String(), "principal=asha"))
		if recordCount > 100 || recordCount+loggedCount != requestCount || omittedCount != loggedCount+excessRefusalCount ||
			strings.Contains(n.nodeLog.String(), "secret") || n.GetFailure() != nil {
			t.Errorf("record_count=%d, logged_count=%d, omitted_count=%d, failure=%v", recordCount, loggedCount, omittedCount, n.GetFailure())
		}
	})
}

func TestBurstOnAHealthyClusterLosesNoRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 1000 // Ten times the queue.
		n := startNode(t, t.TempDir(), false)
		for range requestCount {
			n.Append(n.NewRecord(), "")
		}
		if stored := n.advance(false); len(stored) != requestCount || n.nodeLog.Len() > 0 {
			t.Errorf("stored_count=%d and log_bytes=%d, expected %d and 0", len(stored), n.nodeLog.Len(), requestCount)
		}
	})
}

func TestLongOutageLosesNoRecord(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 200 // Twice the queue.
		n := startNode(t, t.TempDir(), true)
		for range requestCount {
			n.Append(n.NewRecord(), "")
		}
		if stored := n.advance(false); len(stored) != requestCount {
			err = fmt.Errorf("stored_count=%d, expected %d", len(stored), requestCount)
		}
	})
	knownbugtest.ExpectFailure(t, "audit_loses_records", err)
}

func TestDamagedSpoolAltersNoRecordAndStatesTheLoss(t *testing.T) {
	for _, testCase := range []struct {
		old, replacement string
		omittedCount     int64
	}{{"", "", 0}, {"payments-1", "paylents-1", 1}, {"\n", "\v", 2}} {
		synctest.Test(t, func(t *testing.T) {
			directory := t.TempDir()
			first := startNode(t, directory, true)
			for index := range 3 {
				first.Append(client.AuditRecord{ID: fmt.Sprint(index), Tenant: fmt.Sprint("payments-", index)}, "")
			}
			first.stop()
			paths, _ := filepath.Glob(filepath.Join(directory, "*"))
			content, _ := os.ReadFile(paths[0])
			damaged := strings.Replace(string(content), testCase.old, testCase.replacement, 1)
			if err := os.WriteFile(paths[0], []byte(damaged), 0o600); err != nil {
				t.Fatal(err)
			}
			var intactCount, omittedCount int64
			for _, record := range startNode(t, directory, false).advance(false) {
				if omittedCount += record.OmittedCount; record.Tenant == "payments-"+record.ID {
					intactCount++
				}
			}
			if omittedCount != testCase.omittedCount || intactCount+omittedCount != 3 {
				t.Errorf("case=%+v has intact_count=%d and omitted_count=%d", testCase, intactCount, omittedCount)
			}
		})
	}
}

func TestRecordsAreSpooledOnceTheDiskWorksAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		blocker := filepath.Join(t.TempDir(), "node")
		if err := os.WriteFile(blocker, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		first := startNode(t, filepath.Join(blocker, "audit"), true)
		first.Append(first.NewRecord(), "")
		first.Sync()
		if err := os.Remove(blocker); err != nil {
			t.Fatal(err)
		}
		first.advance(true)
		first.stop()
		if stored := startNode(t, filepath.Join(blocker, "audit"), false).advance(false); len(stored) != 1 {
			t.Errorf("stored=%+v, expected the record whose first write has failed", stored)
		}
	})
}

func TestAbortSupersedesCompletionInEitherOrder(t *testing.T) {
	completed, aborted := client.AuditRecord{Outcome: client.AuditCompleted}, client.AuditRecord{Outcome: client.AuditAborted}
	for _, records := range [][]client.AuditRecord{{completed, aborted}, {aborted, completed}} {
		if result := removeSuperseded(records); len(result) != 1 || result[0].Outcome != client.AuditAborted {
			t.Errorf("result=%+v, expected the abort", result)
		}
	}
}

func TestTextIsMaskedWhereverItIsTruncated(t *testing.T) {
	masker, err := redact.Compile([]redact.Rule{{Value: "asha@example.com"}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, value := range []string{"4111 1111 1111 1111", "esk_ABCDEFGHIJKLMNOP", "eyJhbGciOiJSUzI1NiJ9.eyJzdWIi.c2ln", "own-password", "asha@example.com"} {
		for offset := MaxTextBytes - truncationMarginBytes - 40; offset < MaxTextBytes; offset++ {
			text := strings.Repeat(" ", offset) + value + " "
			record := client.AuditRecord{Principal: "asha@example.com", Body: text[:min(len(text), MaxTextBytes)]}
			maskRecord(&record, "own-password", masker)
			if strings.Contains(record.Body, value[:3]) || len(record.Body) > MaxTextBytes || record.Principal != "asha@example.com" {
				t.Fatalf("offset=%d: body=%q, principal=%q", offset, strings.TrimSpace(record.Body), record.Principal)
			}
		}
	}
}

func TestTextSurvivesAStopIfTheRulesWereConfirmedDuringItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, confirmedAt := t.TempDir(), time.Now()
		first := startNode(t, directory, true)
		first.options.HasRules = func(startedAt time.Time) bool { return startedAt.Before(confirmedAt) }
		appendRecord := func(id, outcome string, duration time.Duration) {
			first.Append(client.AuditRecord{ID: id, Tenant: "alpha", Outcome: outcome, Body: id, DurationMillis: duration.Milliseconds()}, "")
		}
		appendRecord("tail", client.AuditStarted, 0)
		time.Sleep(time.Minute)
		appendRecord("tail", client.AuditAborted, 0) // The node no longer knows of its confirmation.
		appendRecord("export", client.AuditCompleted, time.Minute)
		appendRecord("confirmed", client.AuditStarted, 0)
		time.Sleep(time.Second)
		confirmedAt = time.Now()
		appendRecord("confirmed", client.AuditCompleted, time.Second)
		time.Sleep(time.Second)
		appendRecord("unconfirmed", client.AuditCompleted, 0)
		first.stop()
		var bodies []string
		for _, record := range startNode(t, directory, false).advance(false) {
			bodies = append(bodies, record.Body)
		}
		if actual, expected := strings.Join(bodies, ","), "tail,export,confirmed,"; actual != expected {
			t.Errorf("bodies=%q, expected %q", actual, expected)
		}
	})
}
