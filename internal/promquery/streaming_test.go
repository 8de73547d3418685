package promquery

import (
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
				"host": strconv.Itoa(series % 40), "resource.unpromoted": series, "attr.code": series % 7, "attr.le": []string{"1", "2", "+Inf"}[series%3],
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
	source := &remoteWriteStorage{store: testStore{memtables: []*block.Block{blocktest.Build(testTenant, model.Metrics, rows...)}}}
	engine := &comparingEngine{t: t}
	for _, text := range []string{
		"sum(rate(m_total[1m]))", "sum by (code, code, absent) (increase(m_total[45s] offset 20s))", `sum by (host_name) (irate(m_total{code!="3"}[2m] offset -10s))`,
		"rate(m_total[35s])", "avg without (code) (increase(m_total[1m]))", "min by (__name__, instance) (m_total offset 5s)", `count({code=~"1|2"})`,
		"max by (__name__, code) (avg_over_time(m_total[20s]))", "group by (code) (resets(m_total[1m]))",
		"histogram_quantile(0.9, sum by (le, code) (rate(m_total[1m])))", "histogram_quantile(0.5, increase(m_total[1m]))",
	} {
		e, steps := source.newReader().newEvaluation(0), Steps{Start: 100_000, End: 200_000, Interval: 10_000}
		expression, err := e.reader.engine.parser.ParseExpr(text)
		if err != nil || e.rewrite(t.Context(), &expression, steps) != nil || len(e.results[expression]) == 0 || len(e.reader.queries) > 0 {
			t.Fatalf("%s is not streamed: error=%v", text, err)
		}
		for _, steps := range []Steps{{Start: 300_000, End: 300_000}, {Start: -30_000, End: 555_000, Interval: 10_000}} {
			engine.compare(source, text, steps)
			engine.compare(source, "max_over_time(("+text+")[1m:7s] offset 3s)", steps)
		}
	}
}
