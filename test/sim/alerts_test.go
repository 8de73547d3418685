package sim_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	commonmodel "github.com/prometheus/common/model"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/simtest"
)

const errorRules = `groups:
- name: errors
  interval: 10s
  rules:
  - {alert: Errors, expr: 'sum(count_over_time({service_name="ledger"} |= "failed" [20s])) > 0', labels: {team: payments}}
  - {alert: LastingErrors, expr: 'sum(count_over_time({service_name="ledger"} |= "failed" [20s])) > 0', for: 30s}
  - {alert: FewSuccesses, expr: 'sum(count_over_time({service_name="ledger"} |= "paid" [20s])) < 15', labels: {team: payments}}
`

// alertingFixture is a cluster with errorRules, a sender of one line a second, and a mock of Alertmanager.
type alertingFixture struct {
	*simtest.Cluster
	isFailing, isCutOff atomic.Bool // A sender that is cut off sends its lines afterwards.

	mutex sync.Mutex
	posts []postedAlert
}

type postedAlert struct {
	commonmodel.Alert
	time time.Time
}

func startAlertingFixture(t *testing.T, hasWatermarks bool) (_ *alertingFixture, stop func()) {
	const address = "127.0.0.1:9093"
	f := &alertingFixture{Cluster: simtest.Start(t, simtest.Options{
		NodeCount: 3, ShardCount: 3, Config: fmt.Sprintf("rules: {alertmanagers: [http://%s]}", address),
	})}
	listener, err := f.Host.Listen(address)
	requireSuccess(t, err)
	server := &http.Server{Handler: http.HandlerFunc(f.receiveAlerts), ReadHeaderTimeout: time.Minute}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = server.Serve(listener) })
	running.Go(func() { f.sendLines(ctx, hasWatermarks) })
	time.Sleep(30 * time.Second)
	_, err = f.Client.PutRuleFile(t.Context(), "rules.yaml", "logql", []byte(errorRules))
	requireSuccess(t, err)
	time.Sleep(3 * time.Minute)
	return f, func() {
		cancel()
		_ = server.Close()
		running.Wait()
	}
}

func (f *alertingFixture) receiveAlerts(_ http.ResponseWriter, request *http.Request) {
	var alerts []commonmodel.Alert
	_ = json.NewDecoder(request.Body).Decode(&alerts) // A killed node truncates its request.
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, alert := range alerts {
		f.posts = append(f.posts, postedAlert{alert, time.Now()})
	}
}

func (f *alertingFixture) sendLines(ctx context.Context, hasWatermarks bool) {
	var backlog []client.Batch
	for sequence := uint64(1); admission.Sleep(ctx, time.Second) == nil; sequence++ {
		logs := plog.NewLogs()
		resource := logs.ResourceLogs().AppendEmpty()
		resource.Resource().Attributes().PutStr("service.name", "ledger")
		resource.Resource().Attributes().PutStr("host.name", "host")
		line := resource.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty()
		line.SetTimestamp(pcommon.NewTimestampFromTime(time.Now()))
		line.Body().SetStr(map[bool]string{true: "failed", false: "paid"}[f.isFailing.Load() && sequence%2 == 0])
		batch := client.Batch{StreamKey: client.StreamKey{Signal: client.Logs, Source: "host"}, Sequence: sequence}
		if batch.Body, _ = new(plog.ProtoMarshaler).MarshalLogs(logs); hasWatermarks {
			batch.Watermark = time.Now()
		}
		for backlog = append(backlog, batch); len(backlog) > 0 && !f.isCutOff.Load() && ctx.Err() == nil; {
			if _, err := f.Client.SendBatch(ctx, backlog[0]); err == nil {
				backlog = backlog[1:]
			}
		}
	}
}

// listPosts returns those of the alert with name, or of the alert for its missed episodes.
func (f *alertingFixture) listPosts(name string, isMissed bool) []postedAlert {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(f.posts), func(post postedAlert) bool {
		return post.Name() != name || (post.Labels["epochstore_missed"] != "") != isMissed
	})
}

func (f *alertingFixture) expectResolvedIncidents(t *testing.T) {
	incidents, err := f.Client.ListIncidents(t.Context(), 0, 10)
	if err != nil || len(incidents) == 0 || slices.ContainsFunc(incidents, func(incident client.IncidentSummary) bool {
		return incident.Status != client.IncidentResolved
	}) {
		t.Errorf("incidents=%+v error=%v, expected only resolved ones", incidents, err)
	}
}

func TestAlertThatLateRecordsCannotEndFiresBeforeItsCoverage(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		f, stop := startAlertingFixture(t, false)
		defer stop()
		onset := time.Now()
		f.isFailing.Store(true)
		time.Sleep(25 * time.Second)
		alerts, err := f.Client.ListRuleGroups(t.Context())
		if err != nil || alerts[0].Rules[0].State != "firing" {
			t.Errorf("groups=%+v error=%v, expected the first rule to fire", alerts, err)
		}
		time.Sleep(30 * time.Second)
		for _, member := range f.Nodes { // One of them owns the group, whose early alerts are not yet confirmed.
			member.Restart()
			f.WaitUntilReady()
		}
		time.Sleep(time.Until(onset.Add(2 * time.Minute)))
		f.isFailing.Store(false)
		time.Sleep(4 * time.Minute)
		for name, expectedDelays := range map[string][2]time.Duration{
			"Errors": {0, 20 * time.Second}, "LastingErrors": {30 * time.Second, 50 * time.Second},
			"FewSuccesses": {time.Minute, 3 * time.Minute}, // Late records can end it, so it waits for them.
		} {
			posts := f.listPosts(name, false)
			isResolved := func(post postedAlert) bool { return post.ResolvedAt(post.time) }
			index := slices.IndexFunc(posts, isResolved)
			if index < 1 || posts[index].time.Before(onset.Add(2*time.Minute)) || !isResolved(posts[len(posts)-1]) {
				t.Fatalf("alert=%s has posts=%v, expected one episode", name, posts)
			}
			if delay := posts[0].time.Sub(onset); delay < expectedDelays[0] || delay > expectedDelays[1] {
				t.Errorf("alert=%s has delay=%s, expected a value in %v", name, delay, expectedDelays)
			}
		}
		if missed := f.listPosts("Errors", true); len(missed) > 0 {
			t.Errorf("missed=%v, expected none", missed)
		}
		f.expectResolvedIncidents(t)
	})
}

func TestEpisodeWithinAStallIsOneFurtherAlertWithItsLabels(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		f, stop := startAlertingFixture(t, true)
		defer stop()
		f.isCutOff.Store(true)
		time.Sleep(10 * time.Second)
		f.isFailing.Store(true)
		time.Sleep(40 * time.Second)
		f.isFailing.Store(false)
		time.Sleep(50 * time.Second)
		f.isCutOff.Store(false)
		time.Sleep(30 * time.Second)
		for _, name := range []string{"Errors", "FewSuccesses"} {
			posts, missed := f.listPosts(name, false), f.listPosts(name, true)
			if len(missed) != 1 || missed[0].Labels["team"] != "payments" || time.Until(missed[0].EndsAt) < 10*time.Minute {
				t.Errorf("alert=%s has missed=%v, expected one with its labels that fires for 10 minutes", name, missed)
			}
			if len(posts) == 0 || !posts[len(posts)-1].Resolved() {
				t.Errorf("alert=%s has posts=%v, expected the last to be resolved", name, posts)
			}
		}
		f.expectResolvedIncidents(t)
	})
}
