package erasure_test

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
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

const ruleRemovalReason = "rule files that were replaced or deleted"

// eraseAttribute returns an erasure without a limit once it has ended.
func (c *testCluster) eraseAttribute(attribute string) client.Erasure {
	erasure, err := c.StartErasure(c.t.Context(), client.ErasureRequest{
		ErasureFilter: client.ErasureFilter{Tenant: "default"}, Rules: []client.ErasureRule{{Attribute: attribute}},
	})
	requireSuccess(c.t, err)
	return c.waitForErasure(erasure.ID, "its end", func(erasure client.Erasure) bool { return !erasure.IsRunning() })
}

func TestChangedCopyOfADeletedRuleIsReported(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startCluster(t, startBucket(t))
		c.sendGauge(map[string]any{"user": "asharao"})
		_, err := c.PutRuleFile(t.Context(), "rules", "", []byte(`groups: [{name: g, interval: 5s, rules: [
		{record: by_prefix, expr: 'sum by (prefix) (label_replace(depth, "prefix", "$1", "user", "(....).*"))'}]}]`))
		requireSuccess(t, err)
		waittest.WaitUntil(t, waitTimeout, "the rule has recorded its series", func() bool {
			return strings.Contains(c.listSeries("by_prefix"), `"asha"`)
		})
		requireSuccess(t, c.DeleteRuleFile(t.Context(), "rules"))
		if erasure := c.eraseAttribute("user"); erasure.State != client.ErasureIncomplete ||
			!strings.Contains(erasure.Remaining[0], ruleRemovalReason) {
			t.Errorf("erasure=%+v, expected an incomplete one with reason=%q", erasure, ruleRemovalReason)
		}
	})
}

func TestErasureNamesTheCopiesOfRulesUntilTheyAreErased(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startCluster(t, startBucket(t))
		c.sendGauge(map[string]any{"user.email": address, "namespace": "shop"})
		putRules := func(rules string) {
			_, err := c.PutRuleFile(t.Context(), "rules", "", []byte(`groups: [{name: g, interval: 1s, rules: [`+rules+`]}]`))
			requireSuccess(t, err)
		}
		const plainRule = `{record: by_namespace, expr: 'sum by (namespace) (depth)'}`
		putRules(plainRule + `,
		{record: by_customer, expr: 'sum by (customer) (label_replace(depth, "customer", "$1", "user_email", "(.*)"))'}`)
		waittest.WaitUntil(t, waitTimeout, "the rule has recorded its series", func() bool {
			return strings.Contains(c.listSeries("by_customer"), address)
		})
		expectReasons := func(attribute string, expectedReasons ...string) {
			erasure := c.eraseAttribute(attribute)
			if erasure.State != client.ErasureIncomplete ||
				!slices.EqualFunc(erasure.Remaining, expectedReasons, strings.Contains) {
				t.Errorf("attribute=%s has erasure=%+v, expected reasons=%q", attribute, erasure, expectedReasons)
			}
		}
		expectReasons("absent", "rules=[by_customer]")
		putRules(plainRule)
		expectReasons("user.email", "labels=[customer]", ruleRemovalReason)
		expectReasons("user.email", ruleRemovalReason, "has masked some of these rows")
		expectReasons("other", ruleRemovalReason, "has masked some of these rows")
		expectReasons("customer", ruleRemovalReason)
		expectReasons("user.email", ruleRemovalReason)
		if series := c.listSeries("by_namespace"); strings.Contains(series, "REDACTED") || !strings.Contains(series, `"shop"`) {
			t.Errorf("series=%s, expected no mask", series)
		}
		c.checkFiles()
	})
}

// The copy is inside a longer word, so only the rule shows that it can exist.
func TestErasureNamesACopyingRuleThatIsDeletedWhileItRuns(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startCluster(t, startBucket(t))
		c.sendGauge(map[string]any{"account": "acct778899", "namespace": "shop"})
		putRule := func(rule string) {
			content := `groups: [{name: g, interval: 5s, rules: [` + rule + `]}]`
			_, err := c.PutRuleFile(t.Context(), "rules", "", []byte(content))
			requireSuccess(t, err)
		}
		putRule(`{record: by_key, expr: 'sum by (key) (label_join(depth, "key", "", "namespace", "account"))'}`)
		waittest.WaitUntil(t, waitTimeout, "the rule has recorded its series", func() bool {
			return strings.Contains(c.listSeries("by_key"), "shopacct778899")
		})
		erasure, err := c.StartErasure(t.Context(), client.ErasureRequest{
			ErasureFilter: client.ErasureFilter{Tenant: "default"}, Rules: []client.ErasureRule{{Attribute: "account"}},
		})
		requireSuccess(t, err)
		putRule(`{record: total, expr: 'sum(depth)'}`)
		erasure = c.waitForErasure(erasure.ID, "its end", func(erasure client.Erasure) bool { return !erasure.IsRunning() })
		if !strings.Contains(strings.Join(erasure.Remaining, "\n"), "rules=[by_key]") {
			t.Errorf("erasure=%+v, expected an incomplete one that names the rule", erasure)
		}
	})
}
