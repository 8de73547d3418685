package investigate

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/shard"
)

var churnSeedCount = flag.Uint64("churn-seeds", 40, "number of histories of TestResultAccountsForEachMissingRecord")

// The times of a churnHistory are seconds before its snapshot.
const churnStart, churnExportInterval, churnRequestRate = -900, 5, 3

// churnPod is an instance without watermarks. Each of its requests has a span and a log record.
type churnPod struct {
	testInstance
	startedAt    int
	hasEnded     bool
	stalledFrom  [model.SignalCount]int
	stalledUntil [model.SignalCount]int
	queues       [model.SignalCount][]float64 // The times of its undelivered records.
}

// churnHistory is a healthy service with random rollouts, scalings and faults of delivery. It is the catalog and the one shard
// of a coverage.Service.
type churnHistory struct {
	coverage.Catalog
	coverage.Shards
	random       *rand.Rand
	data         *testTelemetry
	state        *catalog.State
	headers      []*shard.Header
	pods, active []*churnPod
	replacements int // The number of pods that a rollout has yet to replace.
	refusedUntil [model.SignalCount]int
	hasFacts     bool
	events       []string
}

func (h *churnHistory) State() *catalog.State { return h.state }

func (h *churnHistory) Sync(context.Context) error { return nil }

func (h *churnHistory) ReadHistory(_ context.Context, position model.LogPosition) (shard.History, error) {
	return shard.History{Base: shard.NewTable(), Headers: h.headers[:position.Index]}, nil
}

func (h *churnHistory) applyCommand(t *testing.T, command catalog.Command) {
	t.Helper()
	if result := h.state.Apply(h.state.GetIndex()+1, catalog.EncodeCommand(command)); result.Error != nil {
		t.Fatal(result.Error)
	}
}

func getChurnTick(now int) progress.Tick { return progress.Tick(now - churnStart) }

func (h *churnHistory) appendHeader(signal model.Signal, now int, builder *progress.Builder) {
	h.headers = append(h.headers, &shard.Header{
		Index: uint64(len(h.headers) + 1), Stream: model.StreamKey{Tenant: testTenant, Source: "@shared-0", Signal: signal},
		IsShared: true, ReceiveTime: convertSeconds(float64(now)), Delivery: getChurnTick(now), Origins: builder.Finish(),
	})
}

func (h *churnHistory) startPod(now int) {
	pod := &churnPod{testInstance: testInstance{service: "tax", index: len(h.pods)}, startedAt: now}
	h.pods, h.active = append(h.pods, pod), append(h.active, pod)
}

func (h *churnHistory) endOldestPod(now int) {
	pod := h.active[0]
	if pod.hasEnded, h.active = true, h.active[1:]; h.hasFacts {
		builder, name := progress.NewBuilder(), fmt.Append(nil, "tax-", pod.index)
		builder.AddFact(progress.Fact{Name: name, Kind: progress.FactObserved, Time: convertSeconds(float64(now - 1))}, getChurnTick(now))
		builder.AddFact(progress.Fact{Name: name, Kind: progress.FactEnded, Time: convertSeconds(float64(now))}, getChurnTick(now))
		h.appendHeader(model.Metrics, now, builder)
	}
}

func (h *churnHistory) applyRandomEvent(now int, hasFaults bool) {
	kinds := []string{"rollout", "scale-down", "scale-out", "stall", "late signal", "refusals"}
	kind, pod := kinds[h.random.IntN(selectValue(hasFaults, len(kinds), 3))], h.active[h.random.IntN(len(h.active)/2)]
	if now-pod.startedAt < 200 && kind == "late signal" { // The lateness bound of a younger origin is 2 minutes.
		kind = "stall"
	}
	signals, until := []model.Signal{model.Traces, model.Logs}, now+10+h.random.IntN(600)
	h.events = append(h.events, fmt.Sprintf("%s(tax-%d)@%d..%d", kind, pod.index, now, until))
	switch kind {
	case "rollout":
		h.replacements = len(h.active)
	case "scale-down":
		if len(h.active) > 2 {
			h.endOldestPod(now)
		}
	case "scale-out":
		h.startPod(now)
	case "refusals":
		h.refusedUntil[signals[h.random.IntN(2)]] = now + (until-now)/5
	case "late signal":
		signals = signals[h.random.IntN(2):][:1]
		fallthrough
	case "stall":
		for _, signal := range signals {
			pod.stalledFrom[signal], pod.stalledUntil[signal] = now, until
		}
	}
}

// exportRecords delivers the queues that are neither stalled nor refused, and seals an epoch.
func (h *churnHistory) exportRecords(t *testing.T, now int) {
	t.Helper()
	seal := catalog.SealCommand{WallTime: convertSeconds(float64(now)), Elapsed: churnExportInterval * time.Second}
	for _, signal := range model.Signals {
		builder := progress.NewBuilder()
		for _, pod := range h.pods {
			if pod.stalledFrom[signal] <= now && now < pod.stalledUntil[signal] || len(pod.queues[signal]) == 0 {
				continue
			}
			if now < h.refusedUntil[signal] && h.random.IntN(10) > 0 {
				seal.Refusals = append(seal.Refusals, catalog.RefusalKey{Tenant: testTenant, Signal: signal})
				continue
			}
			name := fmt.Append(nil, "tax-", pod.index)
			for _, seconds := range pod.queues[signal] {
				builder.Add(&progress.Origin{
					Service: []byte("tax"), Instance: name, HostLength: len(name),
					Progress: progress.New(convertSeconds(seconds), seal.WallTime, getChurnTick(now)),
				})
				if signal == model.Logs {
					h.data.addLog(pod.testInstance, seconds, "request served", false)
				} else {
					h.data.addRequest(seconds, testHop{testInstance: pod.testInstance})
				}
			}
			pod.queues[signal] = nil
		}
		h.appendHeader(signal, now, builder)
	}
	seal.Shards = []catalog.ShardReport{{AppliedIndex: uint64(len(h.headers)), ReportedAt: seal.WallTime}}
	h.applyCommand(t, catalog.Command{Seal: &seal})
}

// investigateChurn generates the history of seed, and returns its default investigation. Every fourth has no fault.
func investigateChurn(t *testing.T, seed uint64) (*churnHistory, *report.Result) {
	t.Helper()
	h := &churnHistory{
		random: rand.New(rand.NewPCG(seed, 1)), data: newTelemetry(), state: catalog.NewState(), hasFacts: seed%3 == 0,
		refusedUntil: [...]int{churnStart, churnStart, churnStart},
	}
	transport := rpctest.NewTransport(t, 1)
	h.applyCommand(t, catalog.Command{Initialize: &catalog.InitializeCommand{
		Cluster: catalog.Cluster{ID: 1, ShardCount: 1}, ClusterVersion: model.MaxClusterVersion,
	}})
	h.applyCommand(t, catalog.Command{RegisterNode: &catalog.Node{
		Peer: transport.Self(), Name: "node", Roles: catalog.RoleHot, MaxVersion: model.MaxClusterVersion,
	}})
	h.applyCommand(t, catalog.Command{Place: &catalog.PlaceCommand{DesiredNodes: map[model.ShardID][]model.NodeID{0: {1}}}})
	for range 2 + h.random.IntN(14) {
		h.startPod(churnStart)
	}
	for now, requestCount := churnStart+churnExportInterval, 0; now <= 0; now += churnExportInterval {
		for ; requestCount < (now-churnStart)*churnRequestRate; requestCount++ {
			pod, seconds := h.active[requestCount%len(h.active)], churnStart+float64(requestCount)/churnRequestRate
			pod.queues[model.Traces], pod.queues[model.Logs] = append(pod.queues[model.Traces], seconds), append(pod.queues[model.Logs], seconds)
		}
		h.exportRecords(t, now)
		if h.replacements > 0 && now%15 == 0 {
			h.replacements--
			h.startPod(now)
			h.endOldestPod(now)
		}
		if now > churnStart+200 && h.random.IntN(35) == 0 {
			h.applyRandomEvent(now+1, seed%4 != 0)
		}
	}
	engine, snapshot := h.data.newEngine(), getTelemetrySnapshot()
	service := coverage.NewService(coverage.Options{Transport: transport, Catalog: h, Shards: h})
	engine.GetCoverage = func(ctx context.Context, _ catalog.Snapshot, names []string, window model.TimeRange) ([]coverage.Coverage, error) {
		return service.GetWindowCoverage(ctx, catalog.Snapshot{Tenant: testTenant, Epoch: h.state.GetNewestEpoch()}, names, window)
	}
	snapshot.Epoch.SealedAt = convertSeconds(0)
	result, err := engine.Analyze(t.Context(), snapshot, Request{Service: selectValue(seed%2 == 0, "tax", "")})
	if err != nil {
		t.Fatal(err)
	}
	return h, result
}

func TestResultAccountsForEachMissingRecord(t *testing.T) {
	for seed := range *churnSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			history, result := investigateChurn(t, seed)
			if violations := history.listViolations(result, seed%4 != 0); len(violations) > 0 {
				t.Errorf("%s\nevents=%v\nresult=%+v", strings.Join(violations, "\n"), history.events, result)
			}
		})
	}
}

func (h *churnHistory) listViolations(result *report.Result, hasFaults bool) (violations []string) {
	const shareTolerance, maxPauseSeconds = 0.03, 135 // A pod with the lowest rate can pause that long by chance.
	isHealthy := result.Verdict == report.VerdictNoAnomaly
	if result.Verdict == report.VerdictCauseFound || !hasFaults && !isHealthy {
		violations = append(violations, "a healthy service has verdict="+result.Verdict)
	}
	service := append(result.Services, report.ServiceVerdict{})[0]
	for _, signal := range model.Signals {
		covered, missingCount := report.GetTimes(result.Current), 0
		for _, entry := range result.Coverage {
			if string(entry.Signal) == signal.String() {
				covered.End = entry.CoveredThrough.UnixNano()
			}
		}
		for _, pod := range h.pods {
			name, queue := fmt.Sprint("tax-", pod.index), pod.queues[signal]
			// A fact ends a pod together with any tail of records that is too short to tell from a pause.
			if pod.hasEnded && h.hasFacts && len(queue) > 0 && queue[len(queue)-1]-queue[0] < maxPauseSeconds {
				continue
			}
			count := len(slices.DeleteFunc(slices.Clone(queue), func(seconds float64) bool { return !covered.Contains(convertSeconds(seconds)) }))
			isListed := slices.Contains(service.Unaccounted, name) || service.UnaccountedCount > len(service.Unaccounted)
			if missingCount += count; count > 0 && !isListed {
				violations = append(violations, fmt.Sprintf("%d %s of %s are missing from the covered time", count, signal, name))
			}
			deliversOtherSignal := !pod.hasEnded && min(len(pod.queues[model.Traces]), len(pod.queues[model.Logs])) == 0
			if isHealthy && deliversOtherSignal && len(queue) > 0 && queue[0] < -maxPauseSeconds {
				violations = append(violations, fmt.Sprintf("%s runs, and its %s are late", name, signal))
			}
		}
		share := float64(missingCount) / (churnRequestRate * float64(covered.End-covered.Start) / 1e9)
		if isHealthy && share > result.MissingShare+shareTolerance {
			violations = append(violations, fmt.Sprintf("share=%.3f of the %s is missing", share, signal))
		}
	}
	return violations
}
