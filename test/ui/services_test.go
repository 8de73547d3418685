package ui_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
)

// sendRequests sends, without a watermark, 2 requests a second in window from one host of checkout.
func sendRequests(ctx context.Context, store *client.Client, hostIndex int, window client.Window) error {
	traces := ptrace.NewTraces()
	resource := traces.ResourceSpans().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", "checkout")
	resource.Resource().Attributes().PutStr("host.name", fmt.Sprint("host-", hostIndex))
	spans := resource.ScopeSpans().AppendEmpty().Spans()
	for end := window.Start; end.Before(window.End); end = end.Add(time.Second / 2) {
		span, id := spans.AppendEmpty(), binary.BigEndian.AppendUint64(nil, uint64(end.UnixNano())+uint64(hostIndex))
		span.SetTraceID(pcommon.TraceID(slices.Concat(id, id)))
		span.SetSpanID(pcommon.SpanID(id))
		span.SetKind(ptrace.SpanKindServer)
		span.SetStartTimestamp(pcommon.NewTimestampFromTime(end.Add(-20 * time.Millisecond)))
		span.SetEndTimestamp(pcommon.NewTimestampFromTime(end))
	}
	body, _ := (&ptrace.ProtoMarshaler{}).MarshalTraces(traces) // It never fails.
	_, err := store.SendBatch(ctx,
		client.Batch{StreamKey: client.StreamKey{Signal: client.Traces}, Payload: client.Payload{Body: body}})
	return err
}

// startHosts sends 20 minutes of requests from each of 10 hosts, and then continues with the delay of each.
func startHosts(t *testing.T, options client.Options, getDelay func(hostIndex int) time.Duration) {
	store, err := client.New(options)
	requireSuccess(t, err)
	var senders sync.WaitGroup
	t.Cleanup(senders.Wait)
	for hostIndex := range 10 {
		window := client.Window{End: time.Now().Add(-20 * time.Minute).Truncate(time.Second)}
		sendNext := func() error {
			window = client.Window{Start: window.End, End: time.Now().Add(-getDelay(hostIndex)).Truncate(time.Second)}
			return sendRequests(t.Context(), store, hostIndex, window)
		}
		requireSuccess(t, sendNext())
		senders.Go(func() {
			for t.Context().Err() == nil {
				time.Sleep(time.Second)
				if err := sendNext(); err != nil && t.Context().Err() == nil {
					t.Error(err)
				}
			}
		})
	}
}

func TestServicesShowOnlyDeliveredTimes(t *testing.T) {
	cluster, _ := startCluster(t, devcluster.Options{NodeCount: 3}, "")

	t.Run("late hosts", func(t *testing.T) {
		startHosts(t, client.Options{URLs: cluster.ListURLs(), Tenant: "late"},
			func(hostIndex int) time.Duration { return time.Duration(50+5*hostIndex) * time.Second })
		b := startBrowser(t, cluster.Nodes[0].URL)
		b.open("services?tenant=late")
		b.expectText(".service.late .badge", "data is late")
		b.expectText(".service figcaption strong", "20/s")
		b.expectText("p", "0 unhealthy of 1")
		b.expectText(".service .stored", "stored: metrics 0 B, traces")
		b.checkLayout("services-late")
		for _, view := range []string{"services?tenant=late", "services?tenant=late&start=-15m"} {
			b.open(view)
			b.followLink(".service a", "Investigate")
			b.expectText("p", "Current ")
			text := b.getText("main")
			if strings.Contains(text, "stopped sending") || strings.Contains(text, "cause found") {
				t.Errorf("the report takes late data for a stop:\n%s", text)
			}
		}
	})

	t.Run("end in the future", func(t *testing.T) {
		startHosts(t, client.Options{URLs: cluster.ListURLs(), Tenant: "timely"}, func(int) time.Duration { return 0 })
		b := startBrowser(t, cluster.Nodes[0].URL)
		window := client.Window{Start: time.Now().Add(-15 * time.Minute), End: time.Now().Add(time.Hour)}
		b.open("services?tenant=timely&" + encodeWindow(window))
		b.expectText(".service figcaption strong", "20/s")
	})
}

// As in the baseline of the demo, 5 minutes of records happen to begin between two of a service's usual bursts.
func TestUsualBurstsInAShortHistoryAreHealthy(t *testing.T) {
	cluster, store := startCluster(t, devcluster.Options{NodeCount: 3}, "")
	window, logs := getPastWindow(), plog.NewLogs()
	window.Start = window.End.Add(-5 * time.Minute)
	for tenths := range 3000 {
		timestamp := window.Start.Add(time.Duration(tenths) * time.Second / 10)
		appendLog(logs, "tax", "host", timestamp, "computed")
		if tenths%25 == 0 || tenths >= 600 && tenths%300 >= 200 {
			appendLog(logs, "tax", "host", timestamp, "failed").SetSeverityNumber(plog.SeverityNumberError)
		}
	}
	sendLogs(t, store, "gateway", logs, window.End)
	b := startBrowser(t, cluster.Nodes[0].URL)
	b.open("services?" + encodeWindow(window))
	b.expectText("p", " unhealthy of 1")
	if badge := b.getText(".unhealthy .badge"); badge != "" {
		t.Errorf("badge=%q, expected a healthy service", badge)
	}
}
