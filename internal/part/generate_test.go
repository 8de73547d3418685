package part

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

const startNanos = int64(1_800_000_000) * int64(time.Second)

// generator draws rows that reach every layout: repetitive and distinct values, sparse and mixed-type columns.
type generator struct {
	*rand.Rand
	serviceCount, hostCount, keyCount int
}

func newGenerator(seed uint64) *generator {
	random := rand.New(rand.NewPCG(seed, 0))
	return &generator{random, 1 + random.IntN(5), 1 + random.IntN(4), 1 + random.IntN(12)}
}

func choose[Value any](g *generator, values ...Value) Value { return values[g.IntN(len(values))] }

func (g *generator) drawInt() int64 {
	return choose(g, 0, 1, -1, math.MinInt64, math.MaxInt64, g.Int64N(1000), int64(g.Uint64()), g.Int64N(100)<<12)
}

func (g *generator) drawFloat() float64 {
	return choose(g, 0, math.Copysign(0, -1), math.Inf(1), math.Float64frombits(0x7ff0000000000002),
		math.NaN(), 1e300, 5e-324,
		g.Float64(), float64(g.IntN(100000))/100)
}

func (g *generator) drawBody() string {
	return choose(g, "", "started", "\xff\xfe\x00 1",
		fmt.Sprintf("user %d paid %.2f %s", g.IntN(1e8), 1000*g.Float64(), choose(g, "INR", "USD", "credit_card")),
		fmt.Sprintf(`{"id":"pay_%014x","pin":"%04d","key":"%X"}`, g.Uint64()>>8, g.IntN(10000), g.Uint32()))
}

func (g *generator) drawValue(kind int) any {
	switch kind % 8 {
	case 0:
		return int64(g.IntN(4))
	case 1:
		return choose(g, "GET", "POST", "")
	case 2:
		return g.drawInt()
	case 3:
		return g.drawFloat()
	case 4:
		return g.drawBody()
	case 5:
		return g.IntN(2) == 0
	case 6:
		return fmt.Appendf(nil, "%x", g.Uint32())
	default:
		return choose[any](g, nil, []any{g.drawInt()}, map[string]any{"key": g.drawBody()},
			[]int64{g.drawInt(), 2}, []int64{})
	}
}

func (g *generator) drawRow(signal model.Signal) blocktest.Row {
	row := blocktest.Row{
		"service": choose(g, []string{"ledger", "a", "checkout-long-name", "b", "zz"}[:g.serviceCount]...),
		"host":    fmt.Sprint("host-", g.IntN(g.hostCount)),
		"time":    startNanos + g.Int64N(int64(5*time.Minute)),
	}
	if signal == model.Metrics {
		g.addPoint(row)
		return row
	}
	for range g.IntN(5) {
		key := g.IntN(g.keyCount)
		row[fmt.Sprint("attr.key", key)] = g.drawValue(choose(g, key, key, key, g.IntN(8)))
	}
	if signal == model.Traces || g.IntN(3) == 0 {
		row["trace_id"], row["span_id"] = fmt.Appendf(nil, "%016d", g.IntN(5000)), g.Uint64()
	}
	if signal == model.Traces {
		row["name"], row["duration_ns"], row["kind"] = choose(g, "GET /", "SELECT"), g.Int64N(1e9), 2
		if g.IntN(3) > 0 {
			row["parent_span_id"] = g.Uint64()
		}
	} else if g.IntN(20) > 0 {
		row["body"], row["severity_number"] = g.drawValue(choose(g, 4, 4, 4, 4, g.IntN(7))), choose(g, 9, 17)
	}
	return row
}

func (g *generator) addPoint(row blocktest.Row) {
	step := g.Int64N(30)
	row["time"] = startNanos + step*int64(10*time.Second)
	switch row["name"] = choose(g, "counter", "decimal", "mixed", "histogram"); row["name"] {
	case "counter":
		row["value"], row["start_time"] = 1000*step+g.Int64N(10), startNanos
	case "decimal":
		row["value"] = float64(g.IntN(100000)) / 100
	case "mixed":
		row["value"], row["flags"] = choose[any](g, g.drawInt(), g.drawFloat()), g.IntN(2)
	default:
		row["kind"], row["count"], row["sum"] = block.Histogram, step, g.drawFloat()
		row["buckets"] = []int64{step, 3 * step, g.drawInt()}[:choose(g, 3, 3, 3, 3, g.IntN(4))]
	}
}

func (g *generator) drawBlock(tenant string, signal model.Signal, rowCount int) *block.Block {
	rows := make([]blocktest.Row, rowCount)
	for index := range rows {
		rows[index] = g.drawRow(signal)
	}
	return blocktest.Build(tenant, signal, rows...)
}

func drawBlocks(t *rapid.T) []*block.Block {
	g := newGenerator(rapid.Uint64().Draw(t, "seed"))
	blocks := make([]*block.Block, rapid.IntRange(0, 5).Draw(t, "block_count"))
	for index := range blocks {
		blocks[index] = g.drawBlock(choose(g, "first", "second"), choose(g, model.Signals[:]...),
			rapid.IntRange(0, 600).Draw(t, "row_count"))
	}
	return blocks
}

// failer is what testing.T, testing.F and rapid.T have in common.
type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
	Context() context.Context
}

func checkNoError(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func encodeBlocks(t failer, blocks ...*block.Block) File {
	t.Helper()
	file, err := Encode(blocks, Options{})
	checkNoError(t, err)
	return file
}

func openFile(t failer, file File) *Reader {
	t.Helper()
	reader, err := Open(t.Context(), MemorySource(file.Data), int64(len(file.Data)), file.TailBytes)
	checkNoError(t, err)
	return reader
}

func readBlocks(t failer, files ...File) []*block.Block {
	t.Helper()
	var blocks []*block.Block
	for _, file := range files {
		reader := openFile(t, file)
		for index := range reader.ListBlocks() {
			decodedBlock, err := reader.ReadBlock(t.Context(), index, nil)
			checkNoError(t, err)
			checkNoError(t, decodedBlock.Validate())
			blocks = append(blocks, decodedBlock)
		}
	}
	return blocks
}

// formatRowSet returns the rows of blocks, with their tenants and signals, in an order that depends on nothing else.
func formatRowSet(blocks []*block.Block) []string {
	var lines []string
	for _, source := range blocks {
		for _, line := range blocktest.FormatRows(source) {
			lines = append(lines, source.Tenant+" "+source.Signal.String()+" "+line)
		}
	}
	slices.Sort(lines)
	return lines
}

func checkEqual[Value comparable](t failer, description string, expected, actual []Value) {
	t.Helper()
	if !slices.Equal(expected, actual) {
		t.Fatalf("%s differ (-expected +actual):\n%.3000s", description, cmp.Diff(expected, actual))
	}
}
