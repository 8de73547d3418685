package changeapi_test

import (
	"fmt"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/client"
)

type object = map[string]any

const secretValue = "c2VjcmV0"

// logBuilder has 20 minutes of records, from start on.
type logBuilder struct {
	t     *testing.T
	logs  plog.Logs
	start time.Time
}

func (b *logBuilder) addRecord(second int, resource object, body any, attributes object) plog.LogRecord {
	resourceLogs := b.logs.ResourceLogs().AppendEmpty()
	record := resourceLogs.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty()
	record.SetTimestamp(pcommon.NewTimestampFromTime(b.start.Add(time.Duration(second) * time.Second)))
	requireSuccess(b.t, resourceLogs.Resource().Attributes().FromRaw(resource))
	requireSuccess(b.t, record.Body().FromRaw(body))
	requireSuccess(b.t, record.Attributes().FromRaw(attributes))
	return record
}

func newResource(service, host string) object {
	return object{"service.name": service, "host.name": host}
}

// sendLogs sends the records of addLogs and the requests of three services, and returns the commit token.
func sendLogs(t *testing.T, store *client.Client, addLogs func(*logBuilder)) string {
	b := &logBuilder{t, plog.NewLogs(), time.Now().Add(-21 * time.Minute).Truncate(time.Minute)}
	for second := 0; second < 1200; second += 20 {
		for _, service := range []string{"ledger", "ledger-db", "cart"} {
			b.addRecord(second, newResource(service, service+"-0"), "request served", nil)
		}
	}
	addLogs(b)
	body, err := new(plog.ProtoMarshaler).MarshalLogs(b.logs)
	requireSuccess(t, err)
	acknowledgement, err := store.SendBatch(t.Context(),
		client.Batch{StreamKey: client.StreamKey{Signal: client.Logs, Source: "gateway"}, Payload: client.Payload{Body: body}})
	requireSuccess(t, err)
	return acknowledgement.CommitToken
}

var loggedCases = []struct {
	name     string
	filter   client.ChangeFilter
	addLogs  func(*logBuilder)
	expected string
}{
	{
		name: "a revision joins a push to its reloads",
		addLogs: func(b *logBuilder) {
			b.addRecord(600, newResource("settings", "s-0"), `{"msg": "published config", "rev": "3fa9c1d"}`, nil)
			b.addRecord(601, newResource("settings", "s-0"), `{"msg": "published config", "rev": "77b0e12", "app": "CART"}`, nil)
			for index := range 2 {
				b.addRecord(602+90*index, newResource("ledger", fmt.Sprint("ledger-", index)), "reloaded",
					object{"previous_revision": "0c1d2e3", "revision": "3fa9c1d"})
			}
		},
		expected: "configuration 3fa9c1d [ledger] [ledger-0 ledger-1]; configuration 77b0e12 [cart] []",
	},
	{
		name: "an identifier shows a change in any language",
		addLogs: func(b *logBuilder) {
			for index := range 2 {
				b.addRecord(600+index, newResource("cart", fmt.Sprint("cart-", index)), "Stand r1842 übernommen", nil)
			}
		},
		expected: "other r1842 [cart] [cart-0 cart-1]",
	},
	{
		name: "a periodic statement is a change only with a new value",
		addLogs: func(b *logBuilder) {
			for second := 0; second < 1200; second += 30 {
				b.addRecord(second, newResource("cart", "cart-0"), fmt.Sprint("refreshed config, version ", 41+second/700), nil)
				b.addRecord(second/150*150, newResource("ledger", "ledger-0"), "refreshed settings cache", nil)
			}
		},
		expected: "configuration 42 [cart] [cart-0]",
	},
	{
		name: "k8s_events receiver",
		addLogs: func(b *logBuilder) {
			addEvent := func(second int, kind, name, reason, message string) {
				b.addRecord(second, object{"k8s.node.name": "", "k8s.object.kind": kind, "k8s.object.name": name}, message,
					object{"k8s.event.reason": reason, "k8s.namespace.name": "cart", "k8s.event.count": 1})
			}
			addEvent(100, "Deployment", "ledger", "ScalingReplicaSet", "Scaled up replica set ledger-7c9d8f6b5 to 3")
			addEvent(101, "Pod", "ledger-7c9d8f6b5-x2x9q", "Scheduled", "Successfully assigned cart/ledger-7c9d8f6b5-x2x9q")
			addEvent(300, "Node", "node-2", "NodeHasDiskPressure", "Node node-2 status is now: NodeHasDiskPressure")
			addEvent(301, "Node", "node-3", "NodeHasDiskPressure", "Node node-3 status is now: NodeHasDiskPressure")
			addEvent(500, "Pod", "ledger-db-0", "Killing", "Stopping container postgres")
		},
		expected: "scaling  [ledger] [ledger-7c9d8f6b5-x2x9q]; kubernetes  [] [node-2]; kubernetes  [] [node-3]; " +
			"restart  [ledger-db] [ledger-db-0]",
	},
	{
		name: "k8sobjects receiver",
		addLogs: func(b *logBuilder) {
			resource := object{"k8s.namespace.name": "production"}
			for second := 400; second < 1200; second += 300 {
				b.addRecord(second, resource, object{
					"apiVersion": "v1", "kind": "Event", "reason": "SuccessfulRescale", "message": "New size: 2",
					"involvedObject": object{"kind": "HorizontalPodAutoscaler", "name": "cart"},
					"lastTimestamp":  b.start.Add(time.Minute).UTC().Format(time.RFC3339), "eventTime": nil,
				}, object{"k8s.resource.name": "events"})
				b.addRecord(second, resource, object{"apiVersion": "v1", "kind": "ConfigMap", "metadata": object{"name": "cart"}}, nil)
			}
			b.addRecord(200, resource, object{"type": "ADDED", "object": object{
				"apiVersion": "events.k8s.io/v1", "kind": "Event", "reason": "BackOff", "note": "Back-off restarting",
				"regarding": object{"kind": "Pod", "name": "ledger-0"},
			}}, object{"event.domain": "k8s", "event.name": "ledger-0.17a", "k8s.resource.name": "events"})
			b.addRecord(300, resource, object{"type": "MODIFIED", "object": object{
				"apiVersion": "v1", "kind": "Secret", "metadata": object{"name": "ledger-tls"}, "data": object{"key": secretValue},
			}}, nil)
		},
		expected: "scaling  [cart] []; kubernetes  [ledger] [ledger-0]; credential ledger-tls [ledger] []",
	},
	{
		name: "audit log of Kubernetes",
		addLogs: func(b *logBuilder) {
			for index, verb := range []string{"get", "patch", "watch"} {
				b.addRecord(100*index, newResource("kube-apiserver", "a-0"), `{"kind": "Event", "apiVersion": "audit.k8s.io/v1", `+
					`"verb": "`+verb+`", "objectRef": {"resource": "configmaps", "name": "cart-limits"}}`, nil)
			}
		},
		expected: "configuration cart-limits [cart] []",
	},
	{
		name: "events of OpenTelemetry without a body",
		addLogs: func(b *logBuilder) {
			for tenths := range 12_000 {
				b.addRecord(0, newResource("cart", "cart-0"), nil, object{
					"feature_flag.key": "new_fees", "feature_flag.result.variant": []string{"off", "on"}[tenths/7000*(tenths%2)],
				}).SetTimestamp(pcommon.NewTimestampFromTime(b.start.Add(time.Duration(tenths) * time.Second / 10)))
			}
			b.addRecord(900, newResource("pipelines", "p-0"), nil,
				object{"deployment.id": "1208", "deployment.name": "deploy ledger", "deployment.status": "succeeded"})
		},
		expected: "flag new_fees=on [cart] [cart-0]; release 1208 [ledger] []",
	},
	{
		name: "a version appears and is rolled back",
		addLogs: func(b *logBuilder) {
			for second := 0; second < 1200; second += 20 {
				version := []string{"1.0", "1.1", "1.1", "1.1", "1.0"}[second/240]
				b.addRecord(second, object{"service.name": "tax", "service.version": version}, "request served", nil)
			}
			b.addRecord(230, newResource("deployer", "d-0"), "deploying tax v1.1", nil)
		},
		expected: "release v1.1 [tax] []; release 1.0 [tax] []",
	},
	{
		name:   "one change among thousands",
		filter: client.ChangeFilter{Services: []string{"ledger"}},
		addLogs: func(b *logBuilder) {
			for index := range 3000 {
				target := "cart"
				if index == 100 {
					target = "ledger"
				}
				key := fmt.Sprintf("%c%c_limit", 'g'+index%20, 'g'+index/20%20) // 400 templates overflow.
				b.addRecord(index/3, newResource("settings", "s-0"), "updated setting "+key,
					object{"target": target, "revision": 500_001 + index})
			}
		},
		expected: "configuration 500101 [ledger] []",
	},
}
