package sim_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/simtest"
	"github.com/epochstore/epochstore/internal/waittest"
)

const (
	seriesConfig = "tiers: {merge_delay: 3s}\ncluster: {flush_interval: 1s, replacement_delay: 1h}\n"
	// A slice is 15 minutes of an old day, and 3 minutes of a recent hour. Each becomes a part that is not small.
	seriesSliceCount, seriesSliceInterval = 16, 6 * time.Second
	seriesServiceCount, samplesPerSlice   = 8, 60
	erasedAccount                         = "account-4711"
	seriesTimeout                         = 20 * time.Minute
)

// seriesCluster has metrics that need both series merges.
type seriesCluster struct {
	*simtest.Cluster
	t            *testing.T
	random       *rand.Rand
	endTime      time.Time
	expectedSums map[string]int64 // By service.
}

func startSeriesNodes(t *testing.T, seed uint64, bucket *simtest.Bucket) *simtest.Cluster {
	return simtest.Start(t, simtest.Options{
		NodeCount: 3, ShardCount: 1, Config: seriesConfig, Seed: seed, Bucket: bucket,
		ConfigureNode: func(_ int, options *node.Options) { options.Thresholds.TargetPartBytes = 16 << 10 },
	})
}

func (c *seriesCluster) sendSlice(index int) {
	metrics := pmetric.NewMetrics()
	for number := range seriesServiceCount {
		service, resource := fmt.Sprint("service-", number), metrics.ResourceMetrics().AppendEmpty()
		resource.Resource().Attributes().PutStr("service.name", service)
		metric := resource.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
		metric.SetName("balance")
		points := metric.SetEmptyGauge().DataPoints()
		for sample := index * samplesPerSlice; sample < (index+1)*samplesPerSlice; sample++ {
			for _, pointTime := range []time.Time{
				c.endTime.Truncate(24 * time.Hour).Add(-6*24*time.Hour + time.Duration(sample)*15*time.Second),
				c.endTime.Truncate(time.Hour).Add(-4*time.Hour + time.Duration(sample)*3*time.Second),
			} {
				for _, account := range []string{erasedAccount, "other", "third"} {
					point := points.AppendEmpty()
					point.SetTimestamp(pcommon.NewTimestampFromTime(pointTime))
					point.SetIntValue(c.random.Int64N(1 << 36))
					point.Attributes().PutStr("account", account)
					c.expectedSums[service] += point.IntValue()
				}
			}
		}
	}
	body, err := new(pmetric.ProtoMarshaler).MarshalMetrics(metrics)
	requireSuccess(c.t, err)
	_, err = c.Client.SendBatch(c.t.Context(), client.Batch{
		StreamKey: client.StreamKey{Source: "host", Signal: client.Metrics}, Sequence: uint64(index + 1),
		Payload: client.Payload{Body: body},
	})
	requireSuccess(c.t, err)
	time.Sleep(seriesSliceInterval)
}

// query returns the result of an instant query. An empty snapshot selects the newest epoch.
func (c *seriesCluster) query(snapshot, expression string) (result string) {
	parameters := url.Values{"query": {expression}, "time": {fmt.Sprint(c.endTime.Unix())}}
	if snapshot != "" {
		parameters.Set("snapshot", snapshot)
	}
	waittest.WaitForSuccess(c.t, time.Minute, func() error {
		var response struct {
			Data struct{ Result json.RawMessage }
		}
		_, err := c.Client.Call(c.t.Context(), http.MethodGet, "/prometheus/api/v1/query?"+parameters.Encode(), nil,
			&response)
		result = string(response.Data.Result)
		return err
	})
	return result
}

const sumsByAccount, sumsByService = "sum_over_time(balance[8d])", "sum by (job) (sum_over_time(balance[8d]))"

func (c *seriesCluster) checkSums() {
	c.t.Helper()
	result := c.query("", sumsByService)
	for service, sum := range c.expectedSums {
		if !strings.Contains(result, fmt.Sprintf(`{"job":%q},"value":[%d,"%d"]`, service, c.endTime.Unix(), sum)) {
			c.t.Fatalf("result=%s, expected sum=%d for service=%s", result, sum, service)
		}
	}
}

var seriesBacklogPattern = regexp.MustCompile(`epochstore_tier_backlog_bytes\{reason="metric_(?:hour|day)"\} (\S+)`)

// waitForBacklog waits until the planner reports whether a series merge is pending.
func (c *seriesCluster) waitForBacklog(isExpected bool) {
	c.t.Helper()
	waittest.WaitForSuccess(c.t, seriesTimeout, func() error {
		time.Sleep(time.Second)
		for _, address := range c.ListURLs() {
			response, err := c.NewClient(client.Options{URLs: []string{address}}).Call(c.t.Context(), http.MethodGet,
				"/metrics", nil, nil)
			if matches := seriesBacklogPattern.FindAllStringSubmatch(string(response.Body), -1); err == nil &&
				len(matches) == 2 && (matches[0][1] != "0" || matches[1][1] != "0") == isExpected {
				return nil
			}
		}
		return fmt.Errorf("no planner reports has_backlog=%t", isExpected)
	})
}

// crashNodes ends one node at a time, with pauses in which merges start. Slow links make those last for seconds.
func (c *seriesCluster) crashNodes(crashCount int, check func()) {
	for _, member := range c.Nodes {
		c.SetNodeDelay(member, 20*time.Millisecond)
	}
	for range crashCount {
		time.Sleep(time.Duration(c.random.Int64N(int64(12 * time.Second))))
		member := c.Nodes[c.random.IntN(len(c.Nodes))]
		if c.random.IntN(2) == 0 {
			member.Kill()
		} else {
			member.CutPower()
		}
		check()
		member.Start()
		c.WaitUntilReady()
	}
}

func runSeriesTest(t *testing.T, test func(c *seriesCluster, pinID string)) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				c := &seriesCluster{
					Cluster: startSeriesNodes(t, seed, nil), t: t, random: rand.New(rand.NewPCG(seed, 0)),
					endTime:      time.Now(),
					expectedSums: map[string]int64{},
				}
				c.WaitUntilHealthy()
				var pin client.Snapshot
				for index := range seriesSliceCount {
					if c.sendSlice(index); index == seriesSliceCount-3 {
						var err error
						pin, err = c.Client.CreateSnapshot(t.Context())
						requireSuccess(t, err)
					}
				}
				c.waitForBacklog(true)
				test(c, pin.ID)
			})
		})
	}
}

func TestSeriesMergesKeepPinsAndBackupsThroughCrashes(t *testing.T) {
	runSeriesTest(t, func(c *seriesCluster, pinID string) {
		pinnedResult := c.query(pinID, sumsByAccount)
		check := func() {
			if c.checkSums(); c.query(pinID, sumsByAccount) != pinnedResult {
				c.t.Fatalf("the pin has result=%s, expected %s", c.query(pinID, sumsByAccount), pinnedResult)
			}
		}
		c.crashNodes(4, check)
		c.waitForBacklog(false)
		time.Sleep(5 * time.Minute) // The inputs and their objects are deleted.
		check()
		for _, member := range c.Nodes {
			member.Kill()
		}
		c.Cluster = startSeriesNodes(c.t, 0, c.Bucket)
		c.WaitUntilReady()
		_, err := c.Client.RestoreCatalog(c.t.Context(), "")
		requireSuccess(c.t, err)
		time.Sleep(5 * time.Second)
		c.checkSums()
	})
}

func TestErasureDuringSeriesMergesAndCrashesMasksAllRows(t *testing.T) {
	runSeriesTest(t, func(c *seriesCluster, _ string) {
		c.crashNodes(1, c.checkSums)
		erasure, err := c.Client.StartErasure(c.t.Context(), client.ErasureRequest{
			ErasureFilter: client.ErasureFilter{Tenant: "default"}, RevokeSnapshots: true,
			Rules: []client.ErasureRule{{Value: erasedAccount}},
		})
		requireSuccess(c.t, err)
		c.crashNodes(2, c.checkSums)
		waittest.WaitForSuccess(c.t, seriesTimeout, func() error {
			time.Sleep(5 * time.Second)
			if current, err := c.Client.GetErasure(c.t.Context(), erasure.ID); err != nil ||
				current.State != client.ErasureComplete {
				return fmt.Errorf("erasure=%+v, expected it complete: %w", current, err)
			}
			return nil
		})
		c.waitForBacklog(false)
		if c.checkSums(); strings.Contains(c.query("", sumsByAccount), erasedAccount) {
			c.t.Errorf("result=%s, expected no account=%s", c.query("", sumsByAccount), erasedAccount)
		}
	})
}
