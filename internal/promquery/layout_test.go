package promquery

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// drawSeriesRows returns the points of a random series during some of 10 minutes. Its attributes can override labels
// of its resource, be empty, or be absent.
func drawSeriesRows(random *rand.Rand) (rows []blocktest.Row) {
	template := blocktest.Row{"service": fmt.Sprint("s", random.IntN(3)), "host": fmt.Sprint("h", random.IntN(6)),
		"resource.pid": random.IntN(2)}
	if random.IntN(4) == 0 { // Its job and instance are derived.
		template = blocktest.Row{"resource.k8s.deployment.name": template["service"],
			"resource.host.id": template["host"]}
	}
	for _, key := range []string{"code", "service.name", "job", "instance", "le"} {
		if random.IntN(4) == 0 {
			template["attr."+key] = []string{"", "1", "s1"}[random.IntN(3)]
		}
	}
	kind, quantile := random.IntN(5), float64(random.IntN(3))/2
	if kind == 4 { // Its resource has no OTLP series, and no target_info.
		template = blocktest.Row{"service": fmt.Sprint("s", random.IntN(3)), "resource.service.instance.id": "scraped",
			"series": (&block.Series{Name: "up", RemoteWrite: true}).Encode()}
	}
	for seconds, endSeconds := random.IntN(600), random.IntN(900); seconds < min(endSeconds, 600); seconds += 10 {
		row := maps.Clone(template)
		row["time"], row["source"] = seconds*1e9, fmt.Sprint("@shared-", random.IntN(2))
		switch kind {
		case 0:
			row["name"], row["kind"], row["monotonic"], row["value"] = "sent", block.Sum, true, seconds
		case 1, 4:
			row["name"], row["value"], row["flags"] = "load", random.Float64(), random.IntN(10)/9
		case 2:
			row["name"], row["kind"], row["count"], row["sum"] = "latency", block.Histogram, 3*seconds,
				float64(seconds)/8
			row["bounds"], row["buckets"] = []float64{1, 2 + quantile},
				[]int64{int64(seconds), int64(seconds), int64(seconds)}
		default:
			row["name"], row["kind"], row["count"], row["flags"] = "pause", block.Summary, seconds, random.IntN(10)/9
			if seconds > 300 && random.IntN(3) > 0 {
				row["extra"] = wire.AppendDelimitedField(nil, 6,
					wire.AppendFixed64Field(nil, 1, math.Float64bits(quantile)))
			}
		}
		rows = append(rows, row)
	}
	return rows
}

// listExpectedSeries applies the matchers to the labels of every series of every row in the range of milliseconds.
func listExpectedSeries(source *block.Block, selection Selection) (result []labels.Labels) {
	matchers, points := slices.Concat(selection.Selectors...), newPointColumns(source)
	for row, timeNanos := range points.times {
		if floorMillis(timeNanos) < selection.Start || floorMillis(timeNanos) > selection.End {
			continue
		}
		var outputs []*output
		storedFamily := familyCache.Get(
			source.FindColumn(block.ColumnSeries, block.Bytes).GetBytes(row))
		for _, o := range storedFamily.outputs {
			if o.component != componentQuantile {
				outputs = append(outputs, &o)
				continue
			}
			for _, quantile := range points.listQuantiles(block.SeriesRun{FirstRow: uint32(row), RowCount: 1}) {
				outputs = append(outputs, o.withQuantile(quantile))
			}
		}
		if !storedFamily.series.RemoteWrite {
			outputs = append(outputs, &targetInfoFamily.outputs[0])
		}
		for _, o := range outputs {
			set := o.buildLabels(targetCache.Get(source.GetOrigin(row).Resource))
			if !slices.ContainsFunc(matchers, func(matcher *labels.Matcher) bool {
				return !matcher.Matches(set.Get(matcher.Name))
			}) {
				result = append(result, set)
			}
		}
	}
	slices.SortFunc(result, labels.Compare)
	return slices.CompactFunc(result, labels.Equal)
}

// removeCollisionLabel returns the distinct label sets without the pid that separates concurrent series.
func removeCollisionLabel(series []labels.Labels) (result []labels.Labels) {
	for _, set := range series {
		if set.Get(nameLabel) != targetInfo {
			set = labels.NewBuilder(set).Del("pid").Labels()
		}
		result = append(result, set)
	}
	slices.SortFunc(result, labels.Compare)
	return slices.CompactFunc(result, labels.Equal)
}

func checkListings(t *testing.T, reader *Reader, selection Selection, expectedSeries []labels.Labels) {
	t.Helper()
	expectedValues := map[string][]string{}
	for _, set := range expectedSeries {
		set.Range(func(label labels.Label) {
			expectedValues[label.Name] = append(expectedValues[label.Name], label.Value)
		})
	}
	series, err := reader.ListSeries(t.Context(), selection)
	series = removeCollisionLabel(series) // compareEngines checks it.
	if err != nil || !slices.EqualFunc(series, expectedSeries, labels.Equal) {
		t.Errorf("selection=%v: series_count=%d, error=%v; expected %d", selection, len(series), err,
			len(expectedSeries))
	}
	names, err := reader.ListLabelNames(t.Context(), selection)
	if expected := slices.Sorted(maps.Keys(expectedValues)); err != nil || !slices.Equal(names, expected) {
		t.Errorf("selection=%v: names=%q, error=%v; expected %q", selection, names, err, expected)
	}
	for _, name := range []string{nameLabel, "code", "service_name", "host_name", "job", "instance", "le", "quantile",
		"pid", "release", "exported_job", "exported_instance"} {
		if len(selection.Selectors) > 0 && (name == "pid" || name == "release") { // A listing names its optional label.
			namingSelection := selection
			namingSelection.Selectors = [][]*labels.Matcher{
				append(slices.Concat(selection.Selectors...), labels.MustNewMatcher(labels.MatchNotEqual, name, "")),
			}
			if series, err = reader.ListSeries(t.Context(), namingSelection); err != nil {
				t.Fatal(err)
			}
			for _, set := range series {
				expectedValues[name] = append(expectedValues[name], set.Get(name))
			}
		}
		values, err := reader.ListLabelValues(t.Context(), selection, name)
		if expected := slices.Compact(slices.Sorted(slices.Values(expectedValues[name]))); err != nil ||
			!slices.Equal(values, expected) {
			t.Errorf("selection=%v: values of %s=%q, error=%v; expected %q", selection, name, values, err, expected)
		}
	}
}

// Each engine keeps its caches, so later ranges also check the keys of cached results.
func TestMemtablesAndPartsGiveTheSameAnswers(t *testing.T) {
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 5))
		var rows []blocktest.Row
		for range 40 * (seed + 1) {
			rows = append(rows, drawSeriesRows(random)...)
		}
		random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
		source, third := blocktest.Build(testTenant, model.Metrics, rows...), len(rows)/3
		flushedRows := slices.Concat(rows[:third], drawSeriesRows(random), drawSeriesRows(random))
		for index, row := range flushedRows {
			row["log_index"] = 1 + min(index/third, 1) // The cut is 1.
		}
		flushedBlock := blocktest.Build(testTenant, model.Metrics, flushedRows...)
		inMemory := newTestStore(source)
		mergedStore := newTestStore()
		mixedStore := newTestStore(source.Slice(third, 2*third))
		for _, err := range []error{mergedStore.AddPart(false, source), mixedStore.AddPart(true, flushedBlock),
			mixedStore.AddPart(false, source.Slice(2*third, len(rows)))} {
			if err != nil {
				t.Fatal(err)
			}
		}
		compareEngines(t, source, newTestEngine(inMemory), newTestEngine(mergedStore), newTestEngine(mixedStore))
	}
}

func compareEngines(t *testing.T, source *block.Block, engines ...*Engine) {
	for _, text := range []string{
		"", "sent_total", `{service_name="s1"}`, `load{job="s1",code!="1"}`,
		`latency_bucket{le=~"2.*",host_name!="h0"}`, `{le="1"}`,
		`pause{instance="h1"}`, `{quantile="0.5"}`, `target_info{pid="1"}`, `{__name__=~".*_count",code=""}`,
		`{exported_job="1"}`, `{job="s1",exported_instance=""}`,
	} {
		for _, selection := range []Selection{{End: 959_999}, {Start: 60_000, End: 239_999},
			{Start: 300_000, End: 359_999}, {Start: 123_000, End: 456_000}} {
			if text != "" {
				selection.Selectors, _ = engines[0].parser.ParseMetricSelectors([]string{text})
			}
			var expectedSamples string
			expectedSeries := listExpectedSeries(source, selection)
			for index, engine := range engines {
				checkListings(t, newTestReader(engine), selection, expectedSeries)
				if text == "" {
					continue
				}
				rangeText := fmt.Sprintf("%s[%dms]", text, selection.End-selection.Start+1)
				samples, _, err := newTestReader(engine).Evaluate(t.Context(), rangeText,
					Steps{Start: selection.End, End: selection.End}, 0)
				if err != nil {
					t.Fatal(err)
				}
				series, _ := newTestReader(engine).ListSeries(t.Context(), selection)
				for _, set := range series {
					if set.Has("pid") && !strings.Contains(samples.String(), set.String()) {
						t.Errorf("selection=%v lists series=%v, which its query lacks", selection, set)
					}
				}
				if actual := fmt.Sprint(samples, series); index == 0 {
					expectedSamples = actual
				} else if actual != expectedSamples {
					t.Errorf("%s at %d ms differs between engine_index=%d and the memtable", rangeText, selection.End,
						index)
				}
			}
		}
	}
}
