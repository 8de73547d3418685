package erasure_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/archive"
	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/simtest"
	"github.com/epochstore/epochstore/internal/waittest"
)

const (
	card, address, token = "4539578763621486", "jane.doe@example.com", "tkn9f3a1c77b2"
	// keptCard is in the records that the filter does not select.
	keptCard      = "4916338506082832"
	erasedService = "checkout"
	bucketPath    = "/telemetry"
	waitTimeout   = 15 * time.Minute
)

var (
	secrets = []string{card, address, token}
	signals = []client.Signal{client.Logs, client.Traces, client.Metrics}
	request = client.ErasureRequest{
		ErasureFilter: client.ErasureFilter{Tenant: "default", Services: []string{erasedService}},
		Rules:         []client.ErasureRule{{Luhn: true}, {Value: address}, {Attribute: "session.token"}},
	}
)

func startBucket(t *testing.T) *simtest.Bucket { return simtest.StartBucket(t, objsim.Faults{}) }

type testCluster struct {
	*simtest.Cluster
	*client.Client
	t       *testing.T
	batches []client.Batch // That have been acknowledged.
}

func startCluster(t *testing.T, bucket *simtest.Bucket) *testCluster {
	return startClusterWithURL(t, bucket, bucket.URL+bucketPath)
}

// startClusterWithURL gives the nodes no object store if objectStoreURL is empty.
func startClusterWithURL(t *testing.T, bucket *simtest.Bucket, objectStoreURL string) *testCluster {
	cluster := simtest.Start(t, simtest.Options{
		NodeCount: 3, Bucket: bucket,
		ConfigureNode: func(_ int, options *node.Options) {
			options.ObjectStoreURL = objectStoreURL
			options.Thresholds.Archive = archive.Thresholds{SettleDelay: 10 * time.Second, MinPartCount: 1}
		},
		Config: "object_store: {access_key_id: key, secret_access_key: secret, retry_timeout: 4s}",
	})
	return &testCluster{Cluster: cluster, Client: cluster.Client, t: t}
}

// listNodeFilesWithSecrets searches the data directories and the logs.
func (c *testCluster) listNodeFilesWithSecrets() []string {
	var roots []string
	for _, member := range c.Nodes {
		roots = append(roots, member.GetDataDirectory(), member.LogFile)
	}
	paths, err := listFilesWithSecrets(roots...)
	requireSuccess(c.t, err)
	return paths
}

func (c *testCluster) listObjectsWithSecrets() []string {
	paths, err := listFilesWithSecrets(c.Bucket.Directory)
	requireSuccess(c.t, err)
	return paths
}

// encodeRecords returns a record with the values, and one without.
func encodeRecords(signal client.Signal, service string, at time.Time, values []string) (body []byte) {
	timestamp, text := pcommon.NewTimestampFromTime(at), fmt.Sprintf("charge %s of %s failed", values[0], values[1])
	setAttributes := func(attributes pcommon.Map) {
		attributes.PutStr("note", text)
		if service == erasedService {
			attributes.PutStr("session.token", values[2])
		}
	}
	switch signal {
	case client.Logs:
		logs := plog.NewLogs()
		resource := logs.ResourceLogs().AppendEmpty()
		resource.Resource().Attributes().PutStr("service.name", service)
		records := resource.ScopeLogs().AppendEmpty().LogRecords()
		for _, line := range []string{"healthy", text} {
			record := records.AppendEmpty()
			record.SetTimestamp(timestamp)
			record.Body().SetStr(line)
		}
		setAttributes(records.At(1).Attributes())
		body, _ = new(plog.ProtoMarshaler).MarshalLogs(logs)
	case client.Traces:
		traces := ptrace.NewTraces()
		resource := traces.ResourceSpans().AppendEmpty()
		resource.Resource().Attributes().PutStr("service.name", service)
		spans := resource.ScopeSpans().AppendEmpty().Spans()
		for index := range byte(2) {
			span := spans.AppendEmpty()
			span.SetTraceID([16]byte(fmt.Appendf(nil, "%016x", at.UnixNano())))
			span.SetSpanID([8]byte{1, index, service[0]})
			span.SetName("charge")
			span.SetStartTimestamp(timestamp)
			span.SetEndTimestamp(timestamp)
		}
		spans.At(1).Status().SetMessage(text)
		setAttributes(spans.At(1).Events().AppendEmpty().Attributes())
		body, _ = new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	default:
		metrics := pmetric.NewMetrics()
		resource := metrics.ResourceMetrics().AppendEmpty()
		resource.Resource().Attributes().PutStr("service.name", service)
		metric := resource.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
		metric.SetName("charges")
		points := metric.SetEmptyGauge().DataPoints()
		for range 2 {
			point := points.AppendEmpty()
			point.SetTimestamp(timestamp)
			point.SetIntValue(7)
		}
		setAttributes(points.At(1).Attributes())
		body, _ = new(pmetric.ProtoMarshaler).MarshalMetrics(metrics)
	}
	return body
}

// sendRecords stores, for each signal, one row with the secrets and three without.
func (c *testCluster) sendRecords(at time.Time) {
	for _, signal := range signals {
		for service, values := range map[string][]string{erasedService: secrets, "ledger": {keptCard, "nobody"}} {
			batch := client.Batch{
				StreamKey: client.StreamKey{Signal: signal, Source: service}, ID: fmt.Sprint(at.UnixNano()),
				Payload: client.Payload{Body: encodeRecords(signal, service, at, values)},
			}
			if _, err := c.SendBatch(c.t.Context(), batch); err != nil {
				c.t.Errorf("send id=%s: %v", batch.ID, err)
			}
			c.batches = append(c.batches, batch)
		}
	}
}

// fillTiers stores secrets in archived, warm and hot parts, and in the logs. It returns the rows with them per signal.
func (c *testCluster) fillTiers() (rowCount int64) {
	for _, age := range []time.Duration{100 * 24 * time.Hour, 48 * time.Hour, time.Hour} {
		c.sendRecords(time.Now().Add(-age))
	}
	requireSuccess(c.t, c.Compact(c.t.Context()))
	waittest.WaitUntil(c.t, waitTimeout, "the cold parts are in manifest files", func() bool {
		return hasManifestFile(c.Bucket.Directory)
	})
	requireSuccess(c.t, c.BackUpCatalog(c.t.Context()))
	c.sendRecords(time.Now())
	return 4
}

func (c *testCluster) readRows(snapshot string) (text string, _ error) {
	for _, signal := range signals {
		result, err := c.Query(c.t.Context(), client.QueryRequest{
			Snapshot: snapshot, Signal: signal, Start: time.Unix(1, 0), End: time.Unix(1<<32, 0), Limit: 10000,
		})
		if err != nil {
			return "", err
		}
		for _, row := range result.Rows {
			text += string(row) + "\n"
		}
	}
	return text, nil
}

// checkRows expects both rows of each of batches, with only the secrets masked.
func (c *testCluster) checkRows(batches []client.Batch) {
	c.t.Helper()
	text, err := c.readRows("")
	requireSuccess(c.t, err)
	rows := strings.Split(strings.TrimSpace(text), "\n")
	countRows := func(value string) int {
		return len(slices.DeleteFunc(slices.Clone(rows), func(row string) bool { return !strings.Contains(row, value) }))
	}
	if containsSecret([]byte(text)) || len(rows) != 2*len(batches) || countRows(keptCard) != len(batches)/2 ||
		countRows("[REDACTED") != len(batches)/2 {
		c.t.Errorf("rows=%.5000s\nexpected %d, of which a quarter is masked and a quarter has the other card", text, 2*len(batches))
	}
}

func (c *testCluster) checkRetriesAreDuplicates(batches []client.Batch) {
	c.t.Helper()
	for _, batch := range batches {
		if acknowledgement, err := c.SendBatch(c.t.Context(), batch); err != nil || !acknowledgement.IsDuplicate {
			c.t.Fatalf("the retry of id=%s has acknowledgement=%+v and error=%v, expected a duplicate", batch.ID, acknowledgement, err)
		}
	}
}

func (c *testCluster) checkFiles() {
	c.t.Helper()
	if paths := append(c.listNodeFilesWithSecrets(), c.listObjectsWithSecrets()...); len(paths) > 0 {
		c.t.Errorf("files=%v have a secret", paths)
	}
}

func (c *testCluster) waitForErasure(id, description string, isExpected func(client.Erasure) bool) (erasure client.Erasure) {
	c.t.Helper()
	waittest.WaitForSuccess(c.t, waitTimeout, func() error {
		current, err := c.GetErasure(c.t.Context(), id)
		if current.State != erasure.State || current.WaitsFor != erasure.WaitsFor {
			c.t.Logf("%s %s: %s", time.Now().Format(time.TimeOnly), current.State, current.WaitsFor)
		}
		if erasure = current; err == nil && !isExpected(erasure) {
			if !erasure.IsRunning() {
				c.t.Fatalf("erasure=%+v has ended, expected %s", erasure, description)
			}
			return fmt.Errorf("erasure=%+v, expected %s", erasure, description)
		}
		return err
	})
	return erasure
}

func (c *testCluster) waitForState(id, state string) client.Erasure {
	c.t.Helper()
	return c.waitForErasure(id, "state="+state, func(erasure client.Erasure) bool { return erasure.State == state })
}

// runAdmin runs an admin command, and fails the test if the output has a secret.
func (c *testCluster) runAdmin(input string, arguments ...string) (string, error) {
	output, diagnostics, exitCode := c.RunCommand(input,
		slices.Concat([]string{"admin", "--url", strings.Join(c.ListURLs(), ",")}, arguments)...)
	if containsSecret([]byte(output + diagnostics)) {
		c.t.Errorf("the command has printed a secret: %s%s", output, diagnostics)
	}
	if exitCode != 0 {
		return output, fmt.Errorf("exit_code=%d: %s", exitCode, diagnostics)
	}
	return output, nil
}
