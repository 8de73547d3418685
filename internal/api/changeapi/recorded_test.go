package changeapi_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/epochstore/epochstore/client"
)

// addRequestLogs adds a record of ledger every periodSeconds, on 12 hosts and with each of identifiers in turn.
func (b *logBuilder) addRequestLogs(periodSeconds int, body string, identifiers ...string) {
	for index := range 1200 / periodSeconds {
		b.addRecord(index*periodSeconds, newResource("ledger", fmt.Sprint("ledger-", index%12)), body,
			object{"subject": identifiers[index%len(identifiers)]})
	}
}

func (b *logBuilder) addDeclared(second int, kind, id, summary string, services ...any) {
	attributes := object{"change.kind": kind, "change.id": id}
	if services != nil {
		attributes["change.services"] = services
	}
	b.addRecord(second, newResource("epochstore-changes", "epochstore-changes"), summary, attributes)
}

// addVersions adds a record of tax every 20 s from firstSecond on, with the version that getVersion returns.
func (b *logBuilder) addVersions(firstSecond int, getVersion func(second int) string) {
	for second := firstSecond; second < 1200; second += 20 {
		b.addRecord(second, object{"service.name": "tax", "service.version": getVersion(second)}, "request served", nil)
	}
}

// selectVersion returns version 2.0.0 in [startSecond, endSecond), and otherwise 1.0.0.
func selectVersion(startSecond, endSecond int) func(int) string {
	return func(second int) string {
		if second >= startSecond && second < endSecond {
			return "2.0.0"
		}
		return "1.0.0"
	}
}

// datedCases expect the second of each change, from logBuilder.start on.
var datedCases = []struct {
	name     string
	services []string
	addLogs  func(*logBuilder)
	expected string
}{
	{
		name: "request logs neither hide nor date a recorded release",
		addLogs: func(b *logBuilder) {
			b.addRequestLogs(14, "release of account hold committed", "hold")
			b.addDeclared(1105, "release", "5.29.0", "release 5.29.0", "ledger")
		},
		expected: "1105 release 5.29.0 [ledger] []",
	},
	{
		name: "the identifier of a customer makes no release",
		addLogs: func(b *logBuilder) {
			b.addRequestLogs(170, "release of account hold committed", "m_439333f1", "m_1200aa34")
			b.addRecord(700, newResource("cart", "cart-0"), "release of voucher completed", object{"order": "o_120034"}).
				SetTraceID(pcommon.TraceID{1})
		},
	},
	{
		name: "the request logs of two services do not confirm each other",
		addLogs: func(b *logBuilder) {
			b.addRecord(700, newResource("cart", "cart-0"), "release of ledger hold completed from the cache", nil)
			b.addRecord(705, newResource("ledger", "ledger-0"), "release of hold published to the topic", nil)
		},
	},
	{
		name: "two requests of one customer are no change",
		addLogs: func(b *logBuilder) {
			for index, order := range []string{"o_120034", "o_120071"} {
				b.addRecord(700+index, newResource("cart", fmt.Sprint("cart-", index)), "balance written to the outbox",
					object{"merchant": "m_245073a8", "order": order})
			}
		},
	},
	{
		name:     "a slow rollout repeats one identifier",
		addLogs:  func(b *logBuilder) { b.addRequestLogs(200, "applied config", "3fa9c1d") },
		expected: "0 configuration 3fa9c1d [ledger] [ledger-0 ledger-1 ledger-2 ledger-3 ledger-4 ledger-5]",
	},
	{
		name: "a request can change a setting",
		addLogs: func(b *logBuilder) {
			b.addRecord(700, newResource("cart", "cart-0"), "setting limit changed from 9 to 5", nil).
				SetTraceID(pcommon.TraceID{1})
		},
		expected: "700 configuration  [cart] [cart-0]",
	},
	{
		name: "records of the instances are only evidence",
		addLogs: func(b *logBuilder) {
			b.addRecord(560, newResource("ledger", "ledger-1"), "reloaded revision 3fa9c1d", nil)
			b.addDeclared(600, "configuration", "3fa9c1d", "pool_size", "ledger")
			b.addRecord(610, newResource("ledger", "ledger-2"), "reloaded revision 3fa9c1d", nil)
		},
		expected: "600 configuration 3fa9c1d [ledger] []",
	},
	{
		name: "changes of one time differ in one field",
		addLogs: func(b *logBuilder) {
			b.addDeclared(600, "release", "1", "by the pipeline", "cart")
			b.addDeclared(600, "release", "1", "by the pipeline", "ledger")
			b.addDeclared(600, "release", "2", "by the pipeline", "ledger")
			b.addDeclared(601, "flag", "1", "by the pipeline", "cart")
			b.addDeclared(601, "job", "1", "by the pipeline", "cart")
		},
		expected: "600 release 2 [ledger] []; 600 release 1 [ledger] []; 600 release 1 [cart] []; " +
			"601 job 1 [cart] []; 601 flag 1 [cart] []",
	},
	{
		name: "a change without targets applies to any service", services: []string{"ledger"},
		addLogs: func(b *logBuilder) {
			b.addDeclared(100, "flag", "all", "switched")
			for index := range 1100 {
				b.addDeclared(101+index/2, "flag", fmt.Sprint(index), "switched", "cart")
			}
		},
		expected: "100 flag all [] []",
	},
	{
		name:     "a rollback after five minutes",
		addLogs:  func(b *logBuilder) { b.addVersions(-3600, selectVersion(300, 600)) },
		expected: "300 release 2.0.0 [tax] []; 600 release 1.0.0 [tax] []",
	},
	{
		name: "a rollback names the release that it reverts",
		addLogs: func(b *logBuilder) {
			b.addVersions(0, selectVersion(300, 600))
			b.addDeclared(590, "release", "1.0.0", "Rolled back 2.0.0", "tax")
		},
		expected: "300 release 2.0.0 [tax] []; 590 release 1.0.0 [tax] []",
	},
	{
		name: "a release names the version that returns",
		addLogs: func(b *logBuilder) {
			b.addVersions(0, selectVersion(300, 600))
			b.addDeclared(290, "release", "2.0.0", "1.0.0 -> 2.0.0", "tax")
		},
		expected: "290 release 2.0.0 [tax] []; 600 release 1.0.0 [tax] []",
	},
	{
		name: "the pauses of a canary are no releases",
		addLogs: func(b *logBuilder) {
			b.addVersions(0, selectVersion(0, 0))
			for _, second := range []int{120, 180, 420, 480, 1140} {
				b.addRecord(second, object{"service.name": "tax", "service.version": "2.0.0"}, "request served", nil)
			}
		},
		expected: "120 release 2.0.0 [tax] []",
	},
}

// testDatedChanges checks that the range of a listing changes nothing.
func testDatedChanges(t *testing.T, urls []string) {
	for index, testCase := range datedCases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			store := newClient(t, urls[index%len(urls)], fmt.Sprint("dated-", index))
			var start time.Time
			spanToken := sendSpans(t, store, "ledger", "cart")
			logToken := sendLogs(t, store, func(b *logBuilder) {
				start = b.start
				testCase.addLogs(b)
			})
			for _, duration := range []time.Duration{time.Hour, 6 * time.Hour, 48 * time.Hour} {
				filter := client.ChangeFilter{Services: testCase.services, Start: time.Now().Add(-duration)}
				list, text := listChanges(t, store, filter, spanToken, logToken)
				lines := strings.Split(text, "; ")
				for position, change := range slices.Backward(list.Changes) {
					line := &lines[len(lines)-1-position]
					*line = fmt.Sprint(int(change.Time.Sub(start).Seconds()), " ", *line)
				}
				if actual := strings.Join(lines, "; "); actual != testCase.expected || list.IsTruncated {
					t.Errorf("duration=%s: changes=%q truncated=%t, expected %q", duration, actual, list.IsTruncated,
						testCase.expected)
				}
			}
		})
	}
}

// sendSpans sends a span of each of services, so that their logs can be those of requests. It returns the commit token.
func sendSpans(t *testing.T, store *client.Client, services ...string) string {
	traces, endTime := ptrace.NewTraces(), pcommon.NewTimestampFromTime(time.Now().Add(-10*time.Minute))
	for index, service := range services {
		resourceSpans := traces.ResourceSpans().AppendEmpty()
		requireSuccess(t, resourceSpans.Resource().Attributes().FromRaw(newResource(service, service+"-0")))
		span := resourceSpans.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
		span.SetTraceID(pcommon.TraceID{1})
		span.SetSpanID(pcommon.SpanID{1, byte(index)})
		span.SetStartTimestamp(endTime - 1000)
		span.SetEndTimestamp(endTime)
	}
	body, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	requireSuccess(t, err)
	acknowledgement, err := store.SendBatch(t.Context(), client.Batch{
		StreamKey: client.StreamKey{Signal: client.Traces, Source: "gateway"}, Payload: client.Payload{Body: body},
	})
	requireSuccess(t, err)
	return acknowledgement.CommitToken
}
