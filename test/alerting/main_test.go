// Package alerting_test tests rules, alerts and incidents on clusters of real processes.
package alerting_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	commonmodel "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/prompb"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/waittest"
)

const (
	waitTimeout     = 4 * time.Minute
	fastObjectStore = "object_store_sim: {latency: 2ms, tail_latency: 20ms, visibility_delay: 200ms, error_rate: 0.01}\n"
)

func TestMain(m *testing.M) { os.Exit(devclustertest.RunTests(m)) }

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startCluster(t *testing.T, configuration string) (*devcluster.Cluster, *client.Client) {
	return devclustertest.Start(t, devcluster.Options{NodeCount: 3, ShardCount: 3}, fastObjectStore+configuration)
}

func putRules(t testing.TB, store *client.Client, content string) client.RuleFile {
	t.Helper()
	file, err := store.PutRuleFile(t.Context(), "rules.yaml", "", []byte(content))
	requireSuccess(t, err)
	return file
}

// writeSeries sends series by remote write, with the optional header.
func writeSeries(t testing.TB, writeURL string, header http.Header, series []prompb.TimeSeries) {
	t.Helper()
	body, err := (&prompb.WriteRequest{Timeseries: series}).Marshal()
	requireSuccess(t, err)
	waittest.WaitForSuccess(t, waitTimeout, func() error {
		return sendRequest(t, http.MethodPost, writeURL, header, snappy.Encode(nil, body))
	})
}

// writeRecording sends series as the only batch of their source, and waits until an epoch has them.
func writeRecording(t *testing.T, cluster *devcluster.Cluster, store *client.Client, series []prompb.TimeSeries) {
	writeSeries(t, cluster.Nodes[0].URL+"/prometheus/api/v1/write", http.Header{
		"X-Source-Id": {"recording"}, "X-Batch-Sequence": {"1"}, "X-Source-Closed": {"true"},
		"X-Watermark": {fmt.Sprint(time.Now().UnixNano())},
	}, series)
	waittest.WaitUntil(t, waitTimeout, "an epoch has the series", func() bool {
		var vector commonmodel.Vector
		runQuery(t, store, `count({job!=""})`, time.Now(), &vector)
		return len(vector) > 0
	})
}

// sendRequest returns an error unless the response has a status of success.
func sendRequest(t testing.TB, method, address string, header http.Header, body []byte) error {
	request, err := http.NewRequestWithContext(t.Context(), method, address, bytes.NewReader(body))
	requireSuccess(t, err)
	maps.Copy(request.Header, header)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil || response.StatusCode/100 != 2 {
		return fmt.Errorf("status=%d, body=%s, error=%w", response.StatusCode, body, err)
	}
	return nil
}

// runQuery decodes the result of an instant query into result, and requires that no stored samples conflict.
func runQuery(t *testing.T, store *client.Client, text string, queryTime time.Time, result any) {
	t.Helper()
	var body struct {
		Data struct{ Result json.RawMessage }
	}
	parameters := url.Values{"query": {text}, "time": {queryTime.Format(time.RFC3339Nano)}}
	response, err := store.Call(t.Context(), http.MethodGet, "/prometheus/api/v1/query?"+parameters.Encode(), nil, &body)
	requireSuccess(t, err)
	requireSuccess(t, json.Unmarshal(body.Data.Result, result))
	if count := response.Header.Get("X-Conflicting-Samples"); count != "0" {
		t.Errorf("query=%s has conflicting_samples=%s", text, count)
	}
}

// waitForEvaluation returns the groups once each has evaluated a time after minTime.
func waitForEvaluation(t testing.TB, store *client.Client, minTime time.Time) (groups []client.RuleGroup) {
	t.Helper()
	waittest.WaitForSuccess(t, waitTimeout+time.Until(minTime), func() (err error) {
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout) // The client would repeat a 503 without end.
		defer cancel()
		groups, err = store.ListRuleGroups(ctx)
		for _, group := range groups {
			if !group.LastEvaluation.After(minTime) {
				return fmt.Errorf("group=%+v has not passed time=%s", group, minTime)
			}
		}
		return err
	})
	return groups
}
