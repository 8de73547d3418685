package sim_test

import (
	"bytes"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/tidwall/gjson"

	"github.com/epochstore/epochstore/internal/simtest"
)

// The nodes derive the rows from their logs again after the kill.
func TestServersWithTheTenantsReplicaLabelCountOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		cluster := simtest.Start(t, simtest.Options{NodeCount: 3, Config: "tenants: {default: {replica_label: replica}}"})
		for _, replica := range []string{"a", "b"} {
			payload, _ := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
				Labels: []prompb.Label{
					{Name: "__name__", Value: "connections"}, {Name: "database", Value: "orders"},
					{Name: "job", Value: "shop/ledger"}, {Name: "replica", Value: replica},
				},
				Samples: []prompb.Sample{{Timestamp: time.Now().UnixMilli(), Value: 10}},
			}}}).Marshal()
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, cluster.ListURLs()[0]+"/prometheus/api/v1/write",
				bytes.NewReader(snappy.Encode(nil, payload)))
			request.Header = http.Header{"Content-Encoding": {"snappy"}, "Content-Type": {"application/x-protobuf"}}
			response, err := cluster.Transport.RoundTrip(request)
			if err != nil || response.Body.Close() != nil || response.StatusCode/100 != 2 {
				t.Fatalf("response=%v and error=%v, expected a success", response, err)
			}
			time.Sleep(3 * time.Second)
		}
		for range 2 {
			for query, expected := range map[string]string{
				`sum(connections{job="shop/ledger"})`: "10", `sum(connections{__replica__!=""})`: "20",
			} {
				response, err := cluster.Client.Call(t.Context(), http.MethodGet,
					"/prometheus/api/v1/query?query="+url.QueryEscape(query), nil, nil)
				if err != nil || gjson.GetBytes(response.Body, "data.result.0.value.1").Str != expected {
					t.Errorf("query=%s has response=%s and error=%v, expected %s", query, response.Body, err, expected)
				}
			}
			for _, member := range cluster.Nodes {
				member.Kill()
			}
			for _, member := range cluster.Nodes {
				member.Start()
			}
			cluster.WaitUntilReady()
		}
	})
}
