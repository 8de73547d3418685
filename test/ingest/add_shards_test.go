package ingest

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/waittest"
)

const senderCount, recordsPerSender = 8, 5

// sendEachForm sends one batch with a sequence and a watermark, one with an ID, one with neither, and one of two hosts.
func sendEachForm(t *testing.T, cluster *devcluster.Cluster, sequence int, expectedStatus string) {
	t.Helper()
	number := fmt.Sprint(sequence)
	for index := range senderCount {
		name := fmt.Sprint("-", index)
		for payload, headers := range map[string][]string{
			formatLogs(number, "numbered"+name): {
				"X-Source-Id", "numbered" + name, "X-Batch-Sequence", number, "X-Watermark", fmt.Sprint(startTime.UnixNano()),
			},
			formatLogs(number, "keyed"+name):       {"X-Source-Id", "keyed" + name, "X-Batch-Id", number},
			formatLogs(number, "anonymous"+name):   nil,
			formatLogs(number, "a"+name, "b"+name): nil,
		} {
			if status := sendLogs(t, cluster.Nodes[index%3], payload, headers...); !strings.HasPrefix(status, expectedStatus) {
				t.Errorf("batch=%d with headers=%q got status=%q, expected %q", sequence, headers, status, expectedStatus)
			}
		}
	}
}

type snapshotContents struct {
	RecordCount int64
	Streams     []client.StreamCoverage
	Origins     []client.Origin
}

func readSnapshot(t *testing.T, connection *client.Client, id string) (contents snapshotContents) {
	t.Helper()
	page, err := connection.ListOrigins(t.Context(), client.OriginFilter{Snapshot: id})
	if contents.Origins = page.Origins; err == nil {
		contents.Streams, err = connection.ListCoverage(t.Context(), id, client.CoverageFilter{})
	}
	if err == nil {
		contents.RecordCount, err = connection.CountRecords(t.Context(), client.QueryRequest{Snapshot: id, Signal: client.Logs})
	}
	if err != nil {
		t.Fatal(err)
	}
	return contents
}

func TestAddedShardsKeepDuplicatesCoverageAndSnapshots(t *testing.T) {
	t.Parallel()
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3, ShardCount: 2}, "")
	for index, shardCount := range []int{6, 12} {
		sendEachForm(t, cluster, index+1, "200")
		snapshotID := pinAllBatches(t, connection)
		expected := readSnapshot(t, connection, snapshotID)
		if expectedCount := int64((index + 1) * senderCount * recordsPerSender); expected.RecordCount != expectedCount {
			t.Errorf("record_count=%d, expected %d", expected.RecordCount, expectedCount)
		}
		if _, err := connection.AddShards(t.Context(), shardCount+1); !client.HasStatus(err, http.StatusBadRequest) {
			t.Errorf("shard_count=%d got error=%v, expected status 400", shardCount+1, err)
		}
		if _, err := connection.AddShards(t.Context(), shardCount); err != nil {
			t.Fatal(err)
		}
		waittest.WaitForSuccess(t, 3*time.Minute, func() error {
			sendEachForm(t, cluster, index+1, "200 duplicate")
			status, err := connection.GetStatus(t.Context())
			if err == nil && status.CountActiveShards() != shardCount {
				return fmt.Errorf("shards=%+v, expected %d active ones", status.Shards, shardCount)
			}
			return err
		})
		for sequence := range index + 1 {
			sendEachForm(t, cluster, sequence+1, "200 duplicate")
		}
		if difference := cmp.Diff(expected, readSnapshot(t, connection, snapshotID)); difference != "" {
			t.Errorf("the change to shard_count=%d changed a pinned snapshot:\n%s", shardCount, difference)
		}
		if difference := cmp.Diff(expected, readSnapshot(t, connection, pinAllBatches(t, connection)),
			cmpopts.IgnoreFields(client.Origin{}, "DelaySeconds", "CoveredThrough", "State"),
			cmpopts.IgnoreFields(client.StreamCoverage{}, "State"),
			cmpopts.SortSlices(func(a, b client.Origin) bool { return a.Instance < b.Instance })); difference != "" {
			t.Errorf("a snapshot with shard_count=%d has other contents:\n%s", shardCount, difference)
		}
	}
}
