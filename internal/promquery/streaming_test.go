package promquery

import (
	"maps"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

// The counters have gaps, resets, staleness markers, repeated samples, and label sets that several origins share.
func TestStreamedExpressionsEqualTheEngine(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var rows []blocktest.Row
	for series := range 300 {
		for total, seconds := 0.0, random.IntN(200); seconds < 400; seconds += random.IntN(30) {
			total = math.Mod(total+100*random.Float64(), 900)
			row := blocktest.Row{
				"time": seconds * 1e9, "name": "m", "kind": block.Sum, "monotonic": true, "value": total,
				"host": strconv.Itoa(series % 40), "resource.unpromoted": series, "attr.code": series % 7,
				"attr.le": []string{"1", "2", "+Inf"}[series%3],
			}
			switch random.IntN(20) {
			case 0:
				row["flags"] = block.FlagNoRecordedValue
			case 1:
				row["value"] = int(total)
			case 2:
				row["attr.host.name"] = "overridden"
			}
			rows = append(rows, row)
		}
	}
	source := &remoteWriteStorage{store: newTestStore(blocktest.Build(testTenant, model.Metrics, rows...))}
	engine := &comparingEngine{t: t}
	for _, text := range []string{
		"sum(rate(m_total[1m]))", "sum by (code, code, absent) (increase(m_total[45s] offset 20s))",
		`sum by (host_name) (irate(m_total{code!="3"}[2m] offset -10s))`,
		"rate(m_total[35s])", "avg without (code) (increase(m_total[1m]))",
		"min by (__name__, instance) (m_total offset 5s)", `count({code=~"1|2"})`,
		"max by (__name__, code) (avg_over_time(m_total[20s]))", "group by (code) (resets(m_total[1m]))",
		"histogram_quantile(0.9, sum by (le, code) (rate(m_total[1m])))",
		"histogram_quantile(0.5, increase(m_total[1m]))",
	} {
		e, steps := source.newReader().newEvaluation(0), Steps{Start: 100_000, End: 200_000, Interval: 10_000}
		expression, err := e.reader.engine.parser.ParseExpr(text)
		if err != nil || e.rewrite(t.Context(), &expression, steps) != nil || len(e.results[expression]) == 0 ||
			len(e.reader.queries) > 0 {
			t.Fatalf("%s is not streamed: error=%v", text, err)
		}
		for _, steps := range []Steps{{Start: 300_000, End: 300_000},
			{Start: -30_000, End: 555_000, Interval: 10_000}} {
			engine.compare(source, text, steps)
			engine.compare(source, "max_over_time(("+text+")[1m:7s] offset 3s)", steps)
		}
	}
}

// Each expression either reads the result of a streamed one through its selector, or has samples that only the engine
// evaluates.
func TestExpressionsAroundStreamedOnesEqualTheEngine(t *testing.T) {
	var rows []blocktest.Row
	for seconds := 100; seconds < 200; seconds += 10 {
		for host := range 3 {
			add := func(row blocktest.Row) {
				row["time"], row["host"] = seconds*1e9, strconv.Itoa(host)
				rows = append(rows, row)
			}
			add(blocktest.Row{"name": "gauge", "value": seconds % 7})
			add(blocktest.Row{"name": "huge",
				"value": []float64{math.MaxFloat64, math.MaxFloat64, math.Inf(seconds - 150)}[host]})
			add(blocktest.Row{"name": "delta", "kind": block.Sum, "monotonic": true, "temporality": block.Delta,
				"value": seconds % 7})
			add(blocktest.Row{"series": (&block.Series{Name: "typed", RemoteWrite: true, Attributes: []block.Attribute{
				{Key: "__type__", Value: block.NewString(strconv.Itoa(seconds % 20))},
			}}).Encode(), "value": seconds})
		}
	}
	source := &remoteWriteStorage{store: newTestStore(blocktest.Build(testTenant, model.Metrics, rows...))}
	for _, text := range []string{
		"timestamp(sum(gauge))", "start_timestamp(sum(gauge))", `absent(rate(gauge{instance="9"}[1m]))`,
		"info(delta(gauge[1m]))", "rate(gauge[1m])",
		`label_replace(max by (instance) (gauge), "a", "$1", "instance", "(.*)")`, "rate(sum(gauge)[1m:10s] @ 180)",
		"sum(gauge) - on() min(gauge offset 10s)",
		`avg(huge{instance!="2"})`, `sum(huge{instance!="0"})`, "sum(rate(delta_total[1m]))",
		"sum(sum_over_time(delta_total[1m]))", "sum(delta(typed[1m]))",
		"sum by (__type__) (typed)", "histogram_quantile(0.5, rate(gauge[1m]))",
		"histogram_quantile(2, sum by (le) (gauge))",
	} {
		for _, steps := range []Steps{{Start: 185_000, End: 185_000}, {Start: 90_000, End: 600_000, Interval: 15_000}} {
			(&comparingEngine{t: t}).compare(source, text, steps)
		}
	}
}

func TestConflictIsCountedOnceWhenStreamingFails(t *testing.T) {
	row := blocktest.Row{"time": int(1e9), "name": "m", "kind": block.Sum, "temporality": block.Delta, "value": 1}
	stale := maps.Clone(row)
	stale["flags"] = block.FlagNoRecordedValue
	reader := newTestReader(newTestEngine(newTestStore(blocktest.Build(testTenant, model.Metrics, row, stale))))
	if _, _, err := reader.Evaluate(t.Context(), "sum(rate(m[1m]))", Steps{Start: 2000, End: 2000}, 0); err != nil ||
		reader.GetConflictCount() != 1 {
		t.Errorf("conflict_count=%d, error=%v; expected 1", reader.GetConflictCount(), err)
	}
}
