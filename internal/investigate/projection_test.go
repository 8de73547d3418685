package investigate

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

// analyzedFleet is a testFleet whose snapshot has the record of its last tick.
type analyzedFleet struct {
	*testFleet
	t      *testing.T
	engine *Engine
	record *analysis.Record
}

// newAnalyzedFleet needs the rows of fleet.
func newAnalyzedFleet(t *testing.T, fleet *testFleet) *analyzedFleet {
	fleet.sealDelayNanos = exportDelayNanos
	f := &analyzedFleet{testFleet: fleet, t: t, engine: fleet.newEngine(math.MaxInt32)}
	f.engine.LoadRecord = func(context.Context, catalog.Snapshot) (*analysis.Record, bool, error) {
		return f.record, f.record != nil, nil
	}
	return f
}

// runTick analyzes the records up to sinceOnset, and replaces f.record by the decoded result.
func (f *analyzedFleet) runTick(sinceOnset time.Duration) {
	f.t.Helper()
	snapshot := f.getSnapshot()
	snapshot.Epoch.SealedAt = f.getOnset() + int64(sinceOnset) + exportDelayNanos
	content, err := f.engine.AnalyzeFleet(f.t.Context(), snapshot, f.record)
	if content == nil {
		f.t.Fatalf("the tick has no record: err=%v", err)
	}
	data, err := content.Encode()
	if err == nil {
		f.record, _, err = analysis.Decode(data)
	}
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *analyzedFleet) investigate(request Request) *report.Result {
	f.t.Helper()
	result, err := f.engine.Analyze(f.t.Context(), f.getSnapshot(), request)
	if err != nil {
		f.t.Fatal(err)
	}
	return result
}

func (f *analyzedFleet) project(request Request) *report.Result {
	f.t.Helper()
	if result, reason, err := (reader{f.engine, f.getSnapshot()}).projectRequest(
		f.t.Context(),
		request,
	); result == nil {
		f.t.Fatalf("request=%+v is no projection: reason=%s, err=%v", request, reason, err)
	}
	return f.investigate(request)
}

// getWindow returns the window between two times that are relative to the onset.
func (f *testFleet) getWindow(start, end time.Duration) report.Window {
	return report.NewWindow(model.TimeRange{Start: f.getOnset() + int64(start), End: f.getOnset() + int64(end)})
}

// addQuietServices makes the fleet a large scope.
func (f *testFleet) addQuietServices() {
	for timeNanos := testStart; timeNanos < f.getEnd(); timeNanos += 10 * second {
		for index := range 2 * smallScopeSize {
			f.rows[model.Logs] = append(f.rows[model.Logs],
				blocktest.Row{"time": timeNanos, "service": fmt.Sprint("quiet-", index), "body": "polled"})
		}
	}
}

// checkEvidence requires that each query replays, and that each comparison is inside the window that it names.
func (f *analyzedFleet) checkEvidence(result *report.Result) {
	f.t.Helper()
	for _, cause := range result.Causes {
		for _, evidence := range cause.Evidence {
			var request query.Request
			if err := json.Unmarshal(evidence.Query, &request); err != nil {
				f.t.Fatal(err)
			}
			replayed, err := f.engine.Queries.Execute(f.t.Context(), f.getSnapshot(), request)
			if err != nil ||
				!slices.EqualFunc(replayed.Rows, evidence.Rows, func(row query.Row, expected json.RawMessage) bool {
					return string(row.JSON) == string(expected)
				}) {
				f.t.Errorf("query=%s does not replay: err=%v", evidence.Query, err)
			}
			times := model.TimeRange{Start: int64(request.Start), End: int64(request.End)}
			if strings.Contains(evidence.Summary, "with its template") { // A search also counts those around the onset.
				continue
			} else if request.Signal == model.Metrics { // An increase needs the preceding point.
				times.Start = times.End - 1
			}
			windows := map[string]report.Window{"in the baseline.": result.Baseline, "the anomaly.": result.Current}
			for suffix, window := range windows {
				if strings.HasSuffix(evidence.Summary, suffix) && times.Intersect(report.GetTimes(window)) != times {
					f.t.Errorf(
						"summary=%q has query=%s, expected a part of window=%v",
						evidence.Summary,
						evidence.Query,
						window,
					)
				}
			}
		}
	}
}

func TestProjectionsNameTheCauseWithEvidenceOfTheirOwnWindows(t *testing.T) {
	for _, name := range []string{
		"failing canary", "slow release on all hosts", "host", "attribute", "failing dependency", "CPU", "surge",
		"logs only", "two faults",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testCase := findScenario(name)
			fleet := testCase.fleet
			fleet.instrumentation, fleet.window = peerNames, 4*time.Minute
			fleet.generateRows()
			f := newAnalyzedFleet(t, &fleet)
			f.runTick(fleet.window)
			current, baseline := f.getWindow(
				131*time.Second,
				217*time.Second,
			), f.getWindow(
				-230*time.Second,
				-141*time.Second,
			)
			for _, request := range []Request{
				{}, {Service: "storefront"}, {Current: current}, {Current: current, Baseline: baseline},
				{Service: "storefront", Current: current, Baseline: baseline},
			} {
				result := f.project(request)
				checkCauses(t, result, testCase.expected)
				if result.SearchedThrough.UnixNano() != f.record.Current.End || result.Causes[0].Episode == "" {
					t.Errorf(
						"searched_through=%s, episode=%q, expected the tick and an ID",
						result.SearchedThrough,
						result.Causes[0].Episode,
					)
				}
				if !request.Baseline.IsZero() {
					f.checkEvidence(result)
				}
			}
		})
	}
}

func TestAProjectionHasOnlyTheEpisodesOfItsScope(t *testing.T) {
	fleet := findScenario("two faults").fleet
	fleet.instrumentation, fleet.window = peerNames, 3*time.Minute
	fleet.generateRows()
	f := newAnalyzedFleet(t, &fleet)
	f.runTick(fleet.window)
	checkCauses(t, f.project(Request{Service: "cart"}), "cart release map[service.version:v2]")
	checkCauses(t, f.project(Request{Service: "tax"}), "rates-api dependency map[]")
	healthy := f.investigate(Request{Service: "inventory"})
	if checkCauses(t, healthy, ""); !healthy.SearchedThrough.IsZero() {
		t.Error("a scope without an episode was projected, although its threshold is lower than the fleet's")
	}
}

func TestASharedDependencyIsProjectedForEachOfItsCallers(t *testing.T) {
	callees := map[string][]string{
		"storefront": {"cart", "tax"},
		"cart":       {"inventory"},
		"inventory":  {"redis"},
		"tax":        {"redis"},
	}
	fleet := testFleet{
		instrumentation: peerNames,
		window:          3 * time.Minute,
		callees:         callees,
		applyFault:      delayWhen(isService("redis")),
	}
	fleet.generateRows()
	f := newAnalyzedFleet(t, &fleet)
	f.runTick(fleet.window)
	for _, caller := range []string{"inventory", "tax"} {
		result := f.project(Request{
			Service:  caller,
			Current:  f.getWindow(time.Minute, 150*time.Second),
			Baseline: f.getWindow(-150*time.Second, -time.Minute),
		})
		checkCauses(t, result, "redis dependency map[]")
		if impact, path := result.Symptoms[0], result.Causes[0].Path; impact.Service != caller ||
			!slices.Equal(path, []string{caller, "redis"}) {
			t.Errorf("impact=%+v, path=%v, expected those of %s", impact, path, caller)
		}
	}
}

func TestACallerThatIsNoMemberGetsADependencyOnlyIfItsCallsShowTheFault(t *testing.T) {
	callees := map[string][]string{
		"storefront": {"cart", "tax"},
		"cart":       {"inventory"},
		"inventory":  {"redis"},
		"tax":        {"redis"},
	}
	for expected, slowCallers := range map[string][]string{
		"redis dependency map[]": {"inventory", "tax"}, "": {"inventory"},
	} {
		fleet := testFleet{instrumentation: peerNames, window: 3 * time.Minute, callees: callees}
		var caller string
		fleet.applyFault = func(request *testRequest, _ *rand.Rand) {
			if request.service == "redis" && slices.Contains(slowCallers, caller) {
				request.addedMillis = 120
			}
			caller = request.service
		}
		fleet.generateRows()
		f := newAnalyzedFleet(t, &fleet)
		f.runTick(fleet.window)
		diagnosis := f.record.Episodes[0].Diagnosis
		diagnosis.Links = slices.DeleteFunc(
			diagnosis.Links,
			func(link localize.Link) bool { return link.Service == "tax" },
		)
		result := f.investigate(Request{Service: "tax"})
		if checkCauses(t, result, expected); expected != "" &&
			(result.SearchedThrough.IsZero() ||
				!strings.Contains(result.Causes[0].Figures[0].Name, "tax calls to redis")) {
			t.Errorf("result=%+v, expected a projection that measures the calls of tax", result)
		}
	}
}

func TestAHealthyFleetIsProjectedWithItsLimits(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: 6 * time.Minute}
	fleet.generateRows()
	fleet.addQuietServices()
	f := newAnalyzedFleet(t, &fleet)
	searched := f.investigate(Request{})
	f.runTick(fleet.window)
	projected := f.project(Request{})
	checkCauses(t, projected, "")
	if projected.Summary != searched.Summary {
		t.Errorf("summary=%q, expected that of the search, %q", projected.Summary, searched.Summary)
	}
}

func TestAStaleRecordIsProjectedOnlyForALargeFleetAndWithAGap(t *testing.T) {
	for _, isLarge := range []bool{false, true} {
		fleet := testFleet{instrumentation: peerNames, window: 6 * time.Minute}
		if fleet.generateRows(); isLarge {
			fleet.addQuietServices()
		}
		f := newAnalyzedFleet(t, &fleet)
		f.runTick(fleet.window - time.Minute)
		r := reader{f.engine, f.getSnapshot()}
		r.snapshot.Analysis = &catalog.Analysis{SealedAt: r.snapshot.Epoch.SealedAt - int64(time.Minute)}
		isDelayGap := func(gap string) bool { return strings.HasPrefix(gap, "The standing analysis is delayed.") }
		for _, request := range []Request{{}, {Current: f.getWindow(2*time.Minute, fleet.window)}} {
			result, reason, err := r.projectRequest(t.Context(), request)
			if err != nil || (result != nil) != isLarge || !isLarge && reason != reasonNoRecord {
				t.Fatalf("is_large=%t, request=%+v: result=%+v, reason=%s, err=%v", isLarge, request, result, reason, err)
			}
			if isLarge && (result.Verdict != "inconclusive" || !slices.ContainsFunc(result.Gaps, isDelayGap)) {
				t.Errorf("verdict=%s, gaps=%q, expected inconclusive because of the delay", result.Verdict, result.Gaps)
			}
		}
	}
}

func TestALargeFleetWithoutAnEpisodeIsComparedWithTheRequestsWindows(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: 6 * time.Minute}
	fleet.applyJob = func(request *testRequest, sinceOnset time.Duration) {
		request.isError = request.isError ||
			request.service == "tax" && sinceOnset >= 100*time.Second && sinceOnset < 140*time.Second
	}
	fleet.generateRows()
	fleet.addQuietServices()
	f := newAnalyzedFleet(t, &fleet)
	f.runTick(fleet.window)
	baseline, healthy := f.getWindow(-5*time.Minute, -3*time.Minute), f.getWindow(4*time.Minute, 350*time.Second)
	checkCauses(t, f.project(Request{Current: healthy, Baseline: baseline}), "")
	checkCauses(
		t,
		f.project(Request{Current: f.getWindow(80*time.Second, 3*time.Minute), Baseline: baseline}),
		"tax service map[]",
	)
	result := f.investigate(Request{Current: healthy, Baseline: f.getWindow(-3*time.Hour, -2*time.Hour)})
	if result.Verdict != report.VerdictInconclusive {
		t.Errorf("verdict=%s for a baseline without records, expected inconclusive", result.Verdict)
	}
}

func TestATickEndsWhereMostSendersHaveDelivered(t *testing.T) {
	fleet := findScenario("failing dependency").fleet
	fleet.instrumentation, fleet.window = peerNames, 3*time.Minute
	fleet.generateRows()
	fleet.addQuietServices()
	f := newAnalyzedFleet(t, &fleet)
	for laggingCount, expectedEnd := range map[int]int64{1: fleet.getEnd() + 2*minute, 5: fleet.getEnd()} {
		f.engine.GetCoverage = func(
			context.Context, catalog.Snapshot, []string, model.TimeRange,
		) (entries []coverage.Coverage, _ error) {
			for index := range 2 * smallScopeSize {
				entries = append(entries, coverage.Coverage{
					Service: fmt.Sprint("quiet-", index), Signal: model.Logs, Status: coverage.StatusLagging,
					LaggingCount: laggingCount, TimelyCount: 6 - laggingCount, DeliveredWithoutStops: fleet.getEnd(),
				})
			}
			return entries, nil
		}
		tick := model.FloorTime(fleet.getEnd()+2*minute, 10*second)
		if end, err := (reader{f.engine, f.getSnapshot()}).findDeliveredEnd(
			t.Context(),
			tick,
			nil,
		); end != model.FloorTime(
			expectedEnd,
			10*second,
		) {
			t.Fatalf("lagging_count=%d of 6: end=%d, err=%v, expected %d", laggingCount, end, err, expectedEnd)
		} else if end < tick {
			f.runTick(fleet.window + 2*time.Minute)
			result := f.project(Request{Service: "tax"})
			if checkCauses(
				t,
				result,
				"rates-api dependency map[]",
			); !strings.Contains(
				strings.Join(result.Gaps, " "),
				"Most senders are late",
			) {
				t.Errorf("gaps=%q do not state the delay", result.Gaps)
			}
		}
	}
}

func TestAWaitForCoverageAlsoWaitsForARecordWithTheLateSources(t *testing.T) {
	fleet := findScenario("failing dependency").fleet
	fleet.instrumentation, fleet.window = peerNames, 3*time.Minute
	fleet.generateRows()
	f := newAnalyzedFleet(t, &fleet)
	isReady := func() bool {
		stage := &coverageStage{screenStage: newScreenStage(reader{f.engine, f.getSnapshot()}, Request{Service: "tax"})}
		return stage.isReadyToAnalyze(t.Context())
	}
	fleet.lagging = map[model.Signal][]string{model.Logs: {"tax"}}
	f.runTick(fleet.window)
	if fleet.lagging = nil; isReady() {
		t.Error("the wait has ended, although the logs of tax lagged at the tick")
	}
	if f.runTick(fleet.window); !isReady() {
		t.Error("the wait goes on after a tick with all sources")
	}
}

func TestAnomaliesAreThoseOfTheRecord(t *testing.T) {
	fleet := findScenario("failing dependency").fleet
	fleet.instrumentation, fleet.window = peerNames, 3*time.Minute
	fleet.generateRows()
	f := newAnalyzedFleet(t, &fleet)
	f.runTick(fleet.window)
	f.engine.Rollups = nil // A read would panic.
	anomalies, err := f.engine.ListAnomalies(t.Context(), f.getSnapshot())
	if err != nil || !slices.ContainsFunc(anomalies, func(anomaly Anomaly) bool { return anomaly.Service == "tax" }) {
		t.Errorf("anomalies=%+v, err=%v, expected tax", anomalies, err)
	}
}

func TestARegressionThatOnlyTheBaselineShowsIsFoundBesideAnEpisode(t *testing.T) {
	const week = 7 * 24 * time.Hour
	for _, isLarge := range []bool{false, true} {
		t.Run(fmt.Sprint("isLarge=", isLarge), func(t *testing.T) {
			t.Parallel()
			fleet := testFleet{
				instrumentation: peerNames, window: 6 * time.Minute, applyFault: delayWhen(isService("tax")),
				applyJob: func(request *testRequest, sinceOnset time.Duration) {
					request.isError = request.isError || request.service == "inventory" && sinceOnset > 4*time.Minute
				},
			}
			if fleet.generateRows(); isLarge {
				fleet.addQuietServices()
			}
			for _, row := range slices.Concat(fleet.rows[:]...) {
				if timeNanos := row["time"].(int64); timeNanos < fleet.getOnset() {
					row["time"] = timeNanos - int64(week)
				}
			}
			f := newAnalyzedFleet(t, &fleet)
			f.runTick(fleet.window)
			checkCauses(t, f.project(Request{}), "inventory service map[]")
			result := f.investigate(Request{
				Current: f.getWindow(
					3*time.Minute,
					6*time.Minute,
				),
				Baseline: f.getWindow(-week-4*time.Minute, -week-time.Minute),
			})
			checkCauses(t, result, "inventory service map[]; tax service map[]")
			if result.SearchedThrough.IsZero() == isLarge {
				t.Errorf("searched_through=%s, expected a projection only in the large fleet", result.SearchedThrough)
			}
		})
	}
}

func TestABaselineInsideTheEpisodeGivesItsCauseAndAGap(t *testing.T) {
	fleet := findScenario("failing dependency").fleet
	fleet.instrumentation, fleet.window = peerNames, 4*time.Minute
	fleet.generateRows()
	f := newAnalyzedFleet(t, &fleet)
	f.runTick(fleet.window)
	result := f.project(Request{
		Service:  "tax",
		Baseline: f.getWindow(time.Minute, 2*time.Minute),
		Current:  f.getWindow(2*time.Minute, 3*time.Minute),
	})
	checkCauses(t, result, "rates-api dependency map[]")
	if !strings.Contains(strings.Join(result.Gaps, " "), "began before the end of the baseline") {
		t.Errorf("gaps=%q do not state that the baseline has the fault", result.Gaps)
	}
}

func TestAnEpisodeKeepsItsIDAndStaysAfterItsEnd(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: 10 * time.Minute}
	fleet.applyJob = func(request *testRequest, sinceOnset time.Duration) {
		request.isError = request.isError || request.service == "tax" && sinceOnset >= 0 && sinceOnset < 150*time.Second
	}
	fleet.generateRows()
	f := newAnalyzedFleet(t, &fleet)
	f.runTick(time.Minute)
	id := f.record.Episodes[0].ID
	for _, minutes := range []time.Duration{2, 4, 7, 10} {
		f.runTick(minutes * time.Minute)
		if episodes := f.record.Episodes; len(episodes) != 1 || episodes[0].ID != id ||
			episodes[0].HasEnded != (minutes > 2) {
			t.Fatalf("after minutes=%d: episodes=%+v, expected one with id=%s", minutes, episodes, id)
		}
	}
	checkCauses(t, f.investigate(Request{}), "")
	result := f.project(Request{
		Service:  "storefront",
		Current:  f.getWindow(20*time.Second, 110*time.Second),
		Baseline: f.getWindow(-5*time.Minute, -3*time.Minute),
	})
	checkCauses(t, result, "tax service map[]")
	f.checkEvidence(result)
	if result.Causes[0].Episode != id || result.Symptoms[0].Ongoing {
		t.Errorf(
			"episode=%s, ongoing=%t, expected the ended episode=%s",
			result.Causes[0].Episode,
			result.Symptoms[0].Ongoing,
			id,
		)
	}
}

func TestAKnownEpisodeNeedsLessEvidenceThanTheFleetsThreshold(t *testing.T) {
	fleet := findScenario("failing dependency").fleet
	fleet.instrumentation, fleet.window = peerNames, 3*time.Minute
	fleet.generateRows()
	f := newAnalyzedFleet(t, &fleet)
	f.runTick(2 * time.Minute)
	r, previous := reader{f.engine, f.getSnapshot()}, f.record
	end := getDefaultEnd(r.snapshot.Epoch.SealedAt)
	// The search of the fleet has found nothing.
	content := &analysis.Content{
		Current: model.TimeRange{Start: end - defaultCurrentNanos, End: end},
		Fleet:   previous.Fleet,
	}
	content.Callees = previous.Callees
	retests, err := r.retestEpisodes(t.Context(), nil, content.ListMissingEpisodes(previous), end)
	if err != nil {
		t.Fatal(err)
	}
	content.TrackEpisodes(previous, retests, 0)
	f.record = analysis.NewRecord(content)
	result := f.project(Request{})
	checkCauses(t, result, "rates-api dependency map[]")
	if episode := content.Episodes[0]; episode.ID != previous.Episodes[0].ID || episode.MissedCount != 0 {
		t.Errorf("episode=%+v, expected id=%s from the retest", episode, previous.Episodes[0].ID)
	}
}

func TestPrefetchEvidenceReadsTheCurrentRowsOfLaterProjections(t *testing.T) {
	fleet := findScenario("two faults").fleet
	fleet.instrumentation, fleet.window = peerNames, 4*time.Minute
	fleet.generateRows()
	fleet.addQuietServices()
	f := newAnalyzedFleet(t, &fleet)
	f.runTick(fleet.window)
	if err := f.engine.Prefetch(t.Context(), f.getSnapshot(), f.record, nil); err != nil {
		t.Fatal(err)
	}
	for _, root := range []string{"", "storefront", "cart", "tax"} {
		for start := 41 * time.Second; start < 160*time.Second; start += 13 * time.Second {
			p, _, _ := reader{
				f.engine,
				f.getSnapshot(),
			}.newProjection(
				f.record,
				Request{Service: root, Current: f.getWindow(start, start+75*time.Second)},
			)
			plans := p.planEpisodes()
			for _, plan := range plans { // In a cluster, the rollups answer these.
				plan.Queries = slices.DeleteFunc(plan.Queries, func(q *report.Query) bool { return q.IsOfWholeWindow })
			}
			missCount := f.engine.results.GetStatistics().MissCount
			if err := p.runEvidence(
				t.Context(),
				plans,
			); err != nil ||
				f.engine.results.GetStatistics().MissCount != missCount {
				t.Errorf(
					"root=%q, start=%s: err=%v, miss_count=%d, expected none",
					root,
					start,
					err,
					f.engine.results.GetStatistics().MissCount-missCount,
				)
			}
		}
	}
}

func TestTheRollupsCanAnswerTheSpanComparisonsOfAProjection(t *testing.T) {
	fleet := findScenario("failing dependency").fleet
	fleet.instrumentation, fleet.window = peerNames, 3*time.Minute
	fleet.generateRows()
	f := newAnalyzedFleet(t, &fleet)
	f.runTick(fleet.window)
	result := f.project(Request{
		Service: "storefront", Current: f.getWindow(61*time.Second, 117*time.Second),
		Baseline: f.getWindow(-148*time.Second, -103*time.Second),
	})
	comparisonCount := 0
	for _, evidence := range result.Causes[0].Evidence {
		var request query.Request
		if err := json.Unmarshal(evidence.Query, &request); err != nil {
			t.Fatal(err)
		} else if request.Signal != model.Traces || len(request.Aggregates) == 0 {
			continue
		}
		comparisonCount++
		if !request.IsIndexable() || int64(request.Start)%(10*second) != 0 || int64(request.End)%(10*second) != 0 {
			t.Errorf("query=%s needs rows", evidence.Query)
		}
	}
	if figure := result.Causes[0].Figures[0]; comparisonCount < 4 || figure.Current < 10*figure.Baseline {
		t.Errorf("comparison_count=%d, figure=%+v, expected the fault and the impact in both windows",
			comparisonCount, figure)
	}
}
