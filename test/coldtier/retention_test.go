package coldtier

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/simtest"
	"github.com/epochstore/epochstore/internal/waittest"
)

func formatRetentionConfig(periods string) string {
	return fmt.Sprintf("object_store: {access_key_id: %s, secret_access_key: %s}\n"+
		"tiers: {retention_grace: 1s, signal_retention: %s}\n", accessKeyID, secretAccessKey, periods)
}

// setSignalRetention kills and starts each node in turn with the given tiers.signal_retention.
func setSignalRetention(t *testing.T, cluster *simtest.Cluster, periods string) {
	configuration, err := config.Parse([]byte(formatRetentionConfig(periods)))
	requireSuccess(t, err)
	for _, node := range cluster.Nodes {
		node.Kill()
		node.Options.Config = configuration
		node.Start()
		cluster.WaitUntilReady()
	}
}

func waitForUsage(t *testing.T, connection *client.Client, isExpected func(logs client.SignalUsage) bool) (usage client.Usage) {
	t.Helper()
	waittest.WaitForSuccess(t, 2*time.Minute, func() (err error) {
		if usage, err = connection.GetUsage(t.Context(), nil, 0); err == nil && !isExpected(usage.Signals[model.Logs]) {
			return fmt.Errorf("usage has signals=%+v", usage.Signals)
		}
		return err
	})
	return usage
}

func sumPartObjects(t *testing.T, cluster *simtest.Cluster) (totalBytes int64) {
	objects, err := objstore.New(objstore.Options{
		URL: cluster.Bucket.URL, AccessKeyID: accessKeyID, SecretAccessKey: secretAccessKey, Dial: cluster.Host.Dial,
	})
	requireSuccess(t, err)
	requireSuccess(t, objects.List(t.Context(), "parts/", func(object objstore.Object) { totalBytes += object.SizeBytes }))
	return totalBytes
}

func TestLogsExpireBeforeOtherSignalsWhileNodesAreKilled(t *testing.T) {
	simtest.Run(t, checkExpiryOfLogs)
}

func checkExpiryOfLogs(t *testing.T) {
	cluster := simtest.Start(t, simtest.Options{
		NodeCount: 3, Bucket: simtest.StartBucket(t, objsim.Faults{}), Config: formatRetentionConfig("{}"),
	})
	connection, start := cluster.Client, time.Now().Add(-100*model.Day).Truncate(time.Hour)
	recordCounts, commitTokens := sendBackfill(t, connection, start)
	pin, err := connection.CreateSnapshot(t.Context(), commitTokens...)
	requireSuccess(t, err)
	oldLog := client.Batch{StreamKey: client.StreamKey{Signal: client.Logs}, Payload: client.Payload{Body: encodeLog(start.Add(-time.Microsecond))}}
	_, err = connection.SendBatch(t.Context(), oldLog)
	requireSuccess(t, err)
	requireSuccess(t, connection.Compact(t.Context()))
	verifyCount := func(snapshotID string, signal model.Signal, expectedCount int64, isExpired bool) {
		t.Helper()
		request := client.QueryRequest{Snapshot: snapshotID, Signal: client.Signal(signal.String()), Start: start, End: start.Add(time.Hour)}
		count, err := connection.CountRecords(t.Context(), request)
		requireSuccess(t, err)
		result, err := connection.Query(t.Context(), request)
		requireSuccess(t, err)
		if status, _ := result.GetCoverage(); count != expectedCount || (status == "expired") != isExpired {
			t.Errorf("snapshot=%q signal=%s has count=%d and coverage=%s, expected %d and is_expired=%t",
				snapshotID, signal, count, status, expectedCount, isExpired)
		}
	}
	earlierUsage := waitForUsage(t, connection, func(logs client.SignalUsage) bool { return logs.Bytes > 0 })
	status, err := connection.GetStatus(t.Context())
	if requireSuccess(t, err); max(earlierUsage.Bytes-status.Tiers["cold"].Bytes, status.Tiers["cold"].Bytes-earlierUsage.Bytes) > model.SignalCount {
		t.Errorf("usage has bytes=%d, expected those of tiers=%+v", earlierUsage.Bytes, status.Tiers)
	}

	setSignalRetention(t, cluster, "{logs: 30d}")
	usage := waitForUsage(t, connection, func(logs client.SignalUsage) bool { return logs.Bytes == 0 })
	if usage.Signals[model.Traces] != earlierUsage.Signals[model.Traces] || usage.Signals[model.Logs].RetentionSeconds != 30*86400 {
		t.Errorf("signals=%+v, expected the traces of %+v, and 30 days of logs", usage.Signals, earlierUsage.Signals)
	}
	for _, signal := range model.Signals {
		verifyCount(pin.ID, signal, recordCounts[signal], false)
	}
	verifyCount("", model.Logs, 0, true)
	verifyCount("", model.Traces, recordCounts[model.Traces], false)
	verifyExpiryIsStated(t, connection, start)
	if receipt, err := connection.SendBatch(t.Context(), oldLog); err != nil || receipt.RejectedCount != 1 ||
		receipt.LogsRetentionSeconds != 30*86400 || receipt.RetentionSeconds != 396*86400 {
		t.Errorf("the retry of an expired record has receipt=%+v and err=%v, expected its rejection", receipt, err)
	}

	requireSuccess(t, connection.ReleaseSnapshot(t.Context(), pin.ID))
	waittest.WaitForSuccess(t, 8*time.Minute, func() error {
		status, err := connection.GetStatus(t.Context())
		if err == nil {
			err = connection.BackUpCatalog(t.Context())
		}
		if objectBytes := sumPartObjects(t, cluster); err == nil && objectBytes > usage.Bytes+status.BatchIndexes.Bytes+earlierUsage.Signals[model.Logs].Bytes/10 {
			return fmt.Errorf("the bucket has object_bytes=%d, expected about %d", objectBytes, usage.Bytes+status.BatchIndexes.Bytes)
		}
		return err
	})

	setSignalRetention(t, cluster, "{}")
	waitForUsage(t, connection, func(logs client.SignalUsage) bool { return logs.RetentionSeconds == 396*86400 })
	for _, isDuplicate := range []bool{false, true} {
		if receipt, err := connection.SendBatch(t.Context(), oldLog); err != nil || receipt.IsDuplicate != isDuplicate || receipt.RejectedCount != 0 {
			t.Errorf("after the raise, receipt=%+v and err=%v, expected is_duplicate=%t", receipt, err, isDuplicate)
		}
	}
	verifyCount("", model.Logs, 0, true)
}

// verifyExpiryIsStated checks the reads of the 30 s from start, whose logs have expired.
func verifyExpiryIsStated(t *testing.T, connection *client.Client, start time.Time) {
	t.Helper()
	end := start.Add(30 * time.Second)
	result, err := connection.Investigate(t.Context(), client.InvestigationRequest{Current: client.Window{Start: start, End: end}})
	if requireSuccess(t, err); result.Verdict != client.VerdictInconclusive || !strings.Contains(result.Summary, "logs before") {
		t.Errorf("verdict=%s summary=%q, expected the expiry of the logs", result.Verdict, result.Summary)
	}
	parameters := url.Values{"start": {start.Format(time.RFC3339)}, "end": {end.Format(time.RFC3339)}, "step": {"10s"}}.Encode()
	for path, isExpired := range map[string]bool{
		`/loki/api/v1/query_range?query={service_name=~".%2B"}&`:                      true,
		`/loki/api/v1/query_range?query=count_over_time({service_name=~".%2B"}[1m])&`: true,
		`/prometheus/api/v1/query_range?query=count({job=~".%2B"})&`:                  false,
		`/api/v1/services?`: true,
	} {
		var body struct {
			Warnings []string
			Expired  string
		}
		_, err := connection.Call(t.Context(), http.MethodGet, path+parameters, nil, &body)
		if requireSuccess(t, err); strings.Contains(fmt.Sprint(body), "have expired") != isExpired {
			t.Errorf("path=%s has %+v, expected is_expired=%t", path, body, isExpired)
		}
	}
}

func encodeLog(recordTime time.Time) []byte {
	logs := plog.NewLogs()
	logs.ResourceLogs().AppendEmpty().ScopeLogs().AppendEmpty().LogRecords().AppendEmpty().SetTimestamp(pcommon.NewTimestampFromTime(recordTime))
	body, _ := (&plog.ProtoMarshaler{}).MarshalLogs(logs) // It never fails.
	return body
}
