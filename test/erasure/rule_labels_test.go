package erasure_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/simtest"
	"github.com/epochstore/epochstore/internal/waittest"
)

// sendGauge sends the gauge depth with attributes around the present, and closes its stream.
func (c *testCluster) sendGauge(attributes map[string]any) {
	metrics := pmetric.NewMetrics()
	resource := metrics.ResourceMetrics().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", erasedService)
	metric := resource.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
	metric.SetName("depth")
	points := metric.SetEmptyGauge().DataPoints()
	for minute := -5; minute < 10; minute++ {
		point := points.AppendEmpty()
		point.SetTimestamp(pcommon.NewTimestampFromTime(time.Now().Add(time.Duration(minute) * time.Minute)))
		point.SetIntValue(1)
		requireSuccess(c.t, point.Attributes().FromRaw(attributes))
	}
	body, _ := new(pmetric.ProtoMarshaler).MarshalMetrics(metrics)
	_, err := c.SendBatch(c.t.Context(), client.Batch{
		StreamKey: client.StreamKey{Signal: client.Metrics, Source: erasedService}, Payload: client.Payload{Body: body, Closed: true},
	})
	requireSuccess(c.t, err)
}

func (c *testCluster) listSeries(name string) string {
	response, err := c.Call(c.t.Context(), http.MethodGet, "/prometheus/api/v1/series?"+url.Values{
		"match[]": {name}, "start": {fmt.Sprint(time.Now().Add(-time.Hour).Unix())},
	}.Encode(), nil, nil)
	requireSuccess(c.t, err)
	return string(response.Body)
}

func TestErasureMasksOrReportsTheLabelsThatRulesHaveRenamed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startCluster(t, startBucket(t))
		c.sendGauge(map[string]any{"user.email": address, "account": "acct77", "app": "shop", "namespace": "shop", "login": "ravi.k/7"})
		putRules := func(rules string) {
			_, err := c.PutRuleFile(t.Context(), "rules", "", []byte(`groups: [{name: g, interval: 1s, rules: [`+rules+`]}]`))
			requireSuccess(t, err)
		}
		const keptRules = `{record: by_namespace, expr: 'sum by (namespace) (depth)'},
		{record: by_person, expr: 'sum by (person) (label_replace(depth, "person", "$1", "login", "(.*)/.*"))'},
		{record: by_customer, expr: 'sum by (customer) (label_replace(depth, "customer", "$1", "user_email", "(.*)"))'}`
		putRules(keptRules + `, {record: by_payer, expr: 'sum by (payer) (label_join(depth, "payer", "", "account"))'}`)
		waittest.WaitUntil(t, waitTimeout, "the rules have recorded their series", func() bool {
			return strings.Contains(c.listSeries("by_customer"), address) && strings.Contains(c.listSeries("by_payer"), "acct77") &&
				strings.Contains(c.listSeries("by_person"), "ravi.k")
		})
		putRules(keptRules)
		expectedReasons, ids := map[string]string{
			"user.email": "", "app": "", "account": "labels=[payer]", "login": "labels=[person]",
		}, map[string]string{}
		for attribute := range expectedReasons {
			erasure, err := c.StartErasure(t.Context(), client.ErasureRequest{
				ErasureFilter: client.ErasureFilter{Tenant: "default"}, Rules: []client.ErasureRule{{Attribute: attribute}},
			})
			requireSuccess(t, err)
			ids[attribute] = erasure.ID
		}
		for attribute, reason := range expectedReasons {
			erasure := c.waitForErasure(ids[attribute], "its end", func(erasure client.Erasure) bool { return !erasure.IsRunning() })
			if (erasure.State == client.ErasureComplete) != (reason == "") || !strings.Contains(strings.Join(erasure.Remaining, "\n"), reason) {
				t.Errorf("attribute=%s has erasure=%+v, expected reason=%q", attribute, erasure, reason)
			}
		}
		expectedStateByID := map[string]string{} // Of the repeats, which find only masked rows.
		for attribute, expectedState := range map[string]string{"login": client.ErasureIncomplete, "user.email": client.ErasureComplete} {
			repeat, err := c.StartErasure(t.Context(), client.ErasureRequest{
				ErasureFilter: client.ErasureFilter{Tenant: "default"}, Rules: []client.ErasureRule{{Attribute: attribute}},
			})
			requireSuccess(t, err)
			expectedStateByID[repeat.ID] = expectedState
		}
		for id, expectedState := range expectedStateByID {
			c.waitForState(id, expectedState)
		}
		if series := c.listSeries("by_customer"); strings.Contains(series, address) || strings.Count(series, "REDACTED") != 1 {
			t.Errorf("series=%s, expected one with a mask", series)
		}
		if series := c.listSeries("by_namespace"); strings.Contains(series, "REDACTED") || !strings.Contains(series, `"shop"`) {
			t.Errorf("series=%s, expected no mask", series)
		}
		c.checkFiles()
	})
}
