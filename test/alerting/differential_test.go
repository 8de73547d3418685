package alerting_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	commonmodel "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/rules"
	"github.com/prometheus/prometheus/util/teststorage"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/waittest"
)

const (
	rulePath       = "testdata/rules.yaml"
	resultSelector = `{__name__=~".+:.+|ALERTS.*"}`
)

var instances = []string{"host-0", "host-1", "host-2", "host-3"}

// generateSeries returns a sample a second for 20 minutes, so that no result depends on when it is computed.
func generateSeries(startTime time.Time) (series []prompb.TimeSeries) {
	for index, instance := range instances {
		newSeries := func(pairs ...string) prompb.TimeSeries {
			pairs = append(pairs, "job", fmt.Sprint("service-", index%2), "instance", instance)
			return prompb.TimeSeries{Labels: prompb.FromLabels(labels.FromStrings(pairs...), nil)}
		}
		successes, failures := newSeries("__name__", "requests_total", "code", "200"), newSeries("__name__", "requests_total", "code", "500")
		load, latency, failureCount := newSeries("__name__", "load"), newSeries("__name__", "latency_seconds"), 0
		for second := range 20 * 60 {
			timeMillis, count := startTime.UnixMilli()+int64(second*1000+index), float64(second)
			failureCount += (second + 5*index) / 9 % 2 * 8
			successes.Samples = append(successes.Samples, prompb.Sample{Timestamp: timeMillis, Value: 10 * count})
			failures.Samples = append(failures.Samples, prompb.Sample{Timestamp: timeMillis, Value: float64(failureCount)})
			load.Samples = append(load.Samples, prompb.Sample{Timestamp: timeMillis, Value: float64(second/(index%2+1)%9 + index/2)})
			latency.Histograms = append(latency.Histograms, prompb.FromFloatHistogram(timeMillis, &histogram.FloatHistogram{
				Count: count + float64(failureCount), Sum: 3 * count, PositiveSpans: []histogram.Span{{Length: 2}},
				PositiveBuckets: []float64{count, float64(failureCount)},
			}))
		}
		series = append(series, successes, failures, load, latency)
	}
	return series
}

// points maps the labels of a series to the value, or a histogram's count, at each time.
type points map[string]map[int64]float64

func (p points) add(metric labels.Labels, timeMillis int64, value float64) {
	if p[metric.String()] == nil {
		p[metric.String()] = map[int64]float64{}
	}
	p[metric.String()][timeMillis] = value
}

func convertMatrix(matrix commonmodel.Matrix) points {
	result := points{}
	for _, series := range matrix {
		builder := labels.NewBuilder(labels.EmptyLabels())
		for name, value := range series.Metric {
			builder.Set(string(name), string(value))
		}
		for _, sample := range series.Values {
			result.add(builder.Labels(), int64(sample.Timestamp), float64(sample.Value))
		}
		for _, sample := range series.Histograms {
			result.add(builder.Labels(), int64(sample.Timestamp), float64(sample.Histogram.Count))
		}
	}
	return result
}

// reference is Prometheus's storage, engine and rule groups.
type reference struct {
	storage *teststorage.TestStorage
	engine  *promql.Engine
}

// newReference evaluates the rules at each of their times in (startTime, endTime].
func newReference(t *testing.T, series []prompb.TimeSeries, startTime, endTime time.Time) reference {
	promQL := parser.NewParser(parser.Options{})
	r := reference{teststorage.New(t), promql.NewEngine(promql.EngineOpts{MaxSamples: 1e7, Timeout: waitTimeout, Parser: promQL})}
	appender, builder := r.storage.Appender(t.Context()), labels.NewScratchBuilder(0)
	for _, source := range series {
		for _, sample := range source.Samples {
			_, err := appender.Append(0, source.ToLabels(&builder, nil), sample.Timestamp, sample.Value)
			requireSuccess(t, err)
		}
		for _, sample := range source.Histograms {
			_, err := appender.AppendHistogram(0, source.ToLabels(&builder, nil), sample.Timestamp, nil, sample.ToFloatHistogram())
			requireSuccess(t, err)
		}
	}
	requireSuccess(t, appender.Commit())
	groups, problems := rules.NewManager(&rules.ManagerOptions{
		AppendableV2: r.storage, Queryable: r.storage, QueryFunc: rules.EngineQueryFunc(r.engine, r.storage), Parser: promQL,
		Context: t.Context(), Logger: slog.Default(), NotifyFunc: func(context.Context, string, ...*rules.Alert) {},
	}).LoadGroups(time.Minute, labels.EmptyLabels(), "", nil, false, rulePath)
	if len(problems) > 0 {
		t.Fatal(problems)
	}
	type step struct {
		group *rules.Group
		time  time.Time
	}
	var steps []step
	for _, group := range groups {
		for _, rule := range group.AlertingRules() {
			rule.SetRestored(true)
		}
		schedule := rules.NewGroup(rules.GroupOptions{File: "rules.yaml", Name: group.Name(), Interval: group.Interval()})
		for current := schedule.EvalTimestamp(endTime.UnixNano()).Truncate(time.Millisecond); current.After(startTime); {
			steps, current = append(steps, step{group, current}), current.Add(-group.Interval())
		}
	}
	slices.SortFunc(steps, func(a, b step) int { return a.time.Compare(b.time) })
	for _, current := range steps {
		current.group.Eval(t.Context(), current.time)
	}
	return r
}

func (r reference) runQuery(t *testing.T, text string, queryTime time.Time) (result points, sampleCount int) {
	query, err := r.engine.NewInstantQuery(t.Context(), r.storage, nil, text, queryTime)
	requireSuccess(t, err)
	matrix, err := query.Exec(t.Context()).Matrix()
	requireSuccess(t, err)
	result = points{}
	for _, series := range matrix {
		for _, sample := range series.Floats {
			result.add(series.Metric, sample.T, sample.F)
		}
		for _, sample := range series.Histograms {
			result.add(series.Metric, sample.T, sample.H.Count)
		}
		sampleCount += len(series.Floats) + len(series.Histograms)
	}
	return result, sampleCount
}

// Each node fails in turn, so each group loses its owner, and the catalog and each shard their leader.
func TestResultsEqualThoseOfPrometheusThroughFailovers(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*devcluster.Process) (undo func() error){
		"kill": func(node *devcluster.Process) func() error {
			node.Kill()
			return node.Start
		},
		"pause": func(node *devcluster.Process) func() error {
			node.SendSignal(syscall.SIGSTOP)
			return func() error { node.SendSignal(syscall.SIGCONT); return nil }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, store := startCluster(t, "rules: {max_wait: 0s}")
			series := generateSeries(time.Now().Add(-time.Minute))
			writeRecording(t, cluster, store, series)
			content, err := os.ReadFile(rulePath)
			requireSuccess(t, err)
			startTime := putRules(t, store, string(content)).UpdatedAt
			for _, node := range cluster.Nodes {
				waitForEvaluation(t, store, time.Now().Add(2*time.Second))
				undo := injectFault(node)
				waitForEvaluation(t, store, time.Now())
				requireSuccess(t, undo())
				requireSuccess(t, cluster.WaitUntilReady(t.Context()))
			}
			endTime := time.Now().Truncate(time.Second)
			const maxQueryOffset = 3 * time.Second
			waitForEvaluation(t, store, endTime.Add(maxQueryOffset))
			compareResults(t, store, newReference(t, series, startTime, endTime.Add(maxQueryOffset)), endTime)
		})
	}
}

func compareResults(t *testing.T, store *client.Client, prometheus reference, endTime time.Time) {
	// The subquery also shows the staleness markers.
	for _, text := range []string{resultSelector + "[20m]", resultSelector + "[20m:500ms]"} {
		expected, sampleCount := prometheus.runQuery(t, text, endTime)
		if sampleCount < 300 {
			t.Fatalf("the reference has only sample_count=%d", sampleCount)
		}
		waittest.WaitForSuccess(t, 30*time.Second, func() error { // The last samples reach an epoch shortly after their commit.
			var matrix commonmodel.Matrix
			runQuery(t, store, text, endTime, &matrix)
			if difference := cmp.Diff(expected, convertMatrix(matrix), cmpopts.EquateApprox(1e-12, 0), cmpopts.EquateNaNs()); difference != "" {
				return fmt.Errorf("query=%s differs from Prometheus (-) in: %.5000s", text, difference)
			}
			return nil
		})
	}
	// PromQL would hide an exact copy of a sample.
	var repeated struct{ Rows []map[string]any }
	_, err := store.Call(t.Context(), http.MethodPost, "/api/v1/query", map[string]any{
		"signal": "metrics", "start": "-1h", "end": endTime.Add(time.Nanosecond), "limit": 10_000,
		"filter": []map[string]string{{"field": "name", "op": "=", "value": "evaluations:count"}},
	}, &repeated)
	requireSuccess(t, err)
	if _, expectedCount := prometheus.runQuery(t, "evaluations:count[20m]", endTime); len(repeated.Rows) != expectedCount {
		t.Errorf("stored row_count=%d, expected %d", len(repeated.Rows), expectedCount)
	}
}
