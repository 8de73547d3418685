package compat

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/waittest"
)

func TestLokiPushKeepsLabelsAndDeduplicatesRetries(t *testing.T) {
	t.Parallel()
	cluster, _ := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	const traceID = "0102030405060708090a0b0c0d0e0f10"
	sentTime := time.Now().Add(-time.Minute).Truncate(time.Second).UnixNano() + 1
	body := fmt.Sprintf(`{"streams": [
		{"stream": {"app": "api", "pod": "api-0", "namespace": "prod", "level": "error"},
		 "values": [["%d", "declined", {"trace_id": %q, "user": "7"}], ["%[1]d", "declined again"]]},
		{"stream": {"app": "api", "pod": "api-1", "namespace": "prod"}, "values": [["%[1]d", "charged"], ["soon", "invalid"]]}]}`,
		sentTime, traceID)
	for _, node := range cluster.Nodes {
		waittest.WaitForSuccess(t, waitTimeout, func() error {
			_, err := callHTTP(t, http.MethodPost, node.URL+"/loki/api/v1/push", []byte(body), "Content-Type", "application/json")
			if message := fmt.Sprint(err); !strings.Contains(message, "rejected_count=1") || !strings.Contains(message, "soon") {
				return fmt.Errorf("expected one rejection, got %s", message)
			}
			return nil
		})
	}
	for _, testCase := range []struct{ path, query, field, expected string }{
		{"query", `sum without (pod, level, detected_level) (count_over_time({app="api"}[1h]))`, "data.result.#.[metric,value.1]",
			`[[{"app":"api","namespace":"prod","service_name":"api"},"3"]]`},
		{"query", `sum(count_over_time({service_name="api"} | detected_level="error" [1h]))`, "data.result.0.value.1", `"2"`},
		{"query_range", `{pod="api-0"} | trace_id="` + traceID + `" | user="7"`, "data.result.#.values.0",
			fmt.Sprintf(`[["%d","declined"]]`, sentTime)},
		{"labels", "", "data", `["app","level","namespace","pod","service_name"]`},
	} {
		waittest.WaitForSuccess(t, waitTimeout, func() error {
			response, err := callHTTP(t, http.MethodGet,
				cluster.Nodes[0].URL+"/loki/api/v1/"+testCase.path+"?query="+url.QueryEscape(testCase.query), nil)
			if actual := gjson.GetBytes(response, testCase.field).Raw; actual != testCase.expected {
				return fmt.Errorf("%+v: response=%s, err=%w", testCase, response, err)
			}
			return nil
		})
	}
}
