package promquery

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/promql"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/knownbugtest"
)

const millisecond, second = int64(1e6), int64(1e9)

// deltaSender counts at a constant rate, and exports deltas for all of a test.
type deltaSender struct {
	phaseNanos, intervalNanos, jitterNanos int64
	clockNanos                             int64 // The resolution of its times.
	// It restarts after the first export from restartNanos on, unless that is 0.
	restartNanos, downtimeNanos int64
	// reportStart returns the start time that is sent for an interval of a process.
	reportStart func(processStart, intervalStart int64) int64
	copyCount   int // Of further scopes in the process, which export at the same times.
}

func (s deltaSender) buildRows(random *rand.Rand, rate float64) (rows []blocktest.Row, restartedAt int64) {
	getTime := func(scheduled int64) int64 {
		return (scheduled + random.Int64N(s.jitterNanos+1)) / s.clockNanos * s.clockNanos
	}
	scheduled := 100*second + s.phaseNanos
	start := getTime(scheduled)
	for processStart := start; scheduled < 1100*second; {
		scheduled += s.intervalNanos
		end := getTime(scheduled)
		row := blocktest.Row{
			"name": "calls", "kind": block.Sum, "monotonic": true, "temporality": block.Delta, "time": int(end),
			"value": rate * float64(end-start) / 1e9 / float64(1+s.copyCount),
		}
		if reported := s.reportStart(processStart, start); reported != 0 {
			row[block.ColumnStartTime] = int(reported)
		}
		rows = append(rows, slices.Repeat([]blocktest.Row{row}, 1+s.copyCount)...)
		if start = end; s.restartNanos > 0 && end >= s.restartNanos && restartedAt == 0 {
			restartedAt, scheduled = end, end+s.downtimeNanos
			start, processStart = scheduled, scheduled
		}
	}
	return rows, restartedAt
}

func pickNanos(random *rand.Rand, choices ...int64) int64 { return choices[random.IntN(len(choices))] }

// The oracle is the sum of the senders' rates, which differ so that no miscount cancels another.
func TestInstantRateOfRandomSenders(t *testing.T) {
	const firstRate = 10.0
	exact := func(_, start int64) int64 { return start }
	repeated := func(processStart, _ int64) int64 { return processStart }
	truncated := func(_, start int64) int64 { return start / second * second }
	rounded := func(_, start int64) int64 { return (start + second/2) / second * second }
	absent := func(_, _ int64) int64 { return 0 }
	early := func(_, start int64) int64 { return start - 150*millisecond }
	late := func(_, start int64) int64 { return start + 3*millisecond }
	delayed := func(_, start int64) int64 { return start + 200*millisecond }
	usual, short := []int64{10 * second, 15 * second, 30 * second, 60 * second}, []int64{second, 2 * second, 3 * second}
	for name, testCase := range map[string]struct {
		maxSenderCount               int
		intervals                    []int64 // Without any, each sender has another.
		reportStart                  func(processStart, intervalStart int64) int64
		maxPhaseNanos                int64
		hasRestart, hasCopies, isOne bool // isOne gives all senders one interval.
	}{
		"one schedule":           {maxSenderCount: 8, intervals: usual, reportStart: exact, isOne: true},
		"aligned schedules":      {maxSenderCount: 8, intervals: usual, reportStart: exact},
		"close schedules":        {maxSenderCount: 8, intervals: usual, reportStart: exact, maxPhaseNanos: second / 2},
		"distant schedules":      {maxSenderCount: 8, intervals: usual, reportStart: exact, maxPhaseNanos: 60 * second},
		"restarts":               {maxSenderCount: 4, intervals: usual, reportStart: exact, hasRestart: true},
		"several scopes":         {maxSenderCount: 3, intervals: usual, reportStart: exact, hasCopies: true},
		"repeated start":         {maxSenderCount: 1, intervals: usual, reportStart: repeated, hasRestart: true},
		"repeated in scopes":     {maxSenderCount: 1, intervals: usual, reportStart: repeated, hasCopies: true},
		"no start":               {maxSenderCount: 1, intervals: usual, reportStart: absent, hasCopies: true},
		"early start":            {maxSenderCount: 1, intervals: usual, reportStart: early, hasCopies: true},
		"late starts":            {maxSenderCount: 4, intervals: usual, reportStart: late, maxPhaseNanos: 60 * second},
		"delayed starts":         {maxSenderCount: 4, reportStart: delayed, maxPhaseNanos: second / 2},
		"truncated start":        {maxSenderCount: 1, intervals: short, reportStart: truncated, maxPhaseNanos: second},
		"rounded start":          {maxSenderCount: 1, intervals: short, reportStart: rounded, maxPhaseNanos: second},
		"truncated starts":       {maxSenderCount: 4, intervals: usual, reportStart: truncated, maxPhaseNanos: 60 * second},
		"truncated start scopes": {maxSenderCount: 1, intervals: usual, reportStart: truncated, hasCopies: true},
	} {
		wrongSeeds, example := []uint64(nil), ""
		for seed := range 10 * *differentialSeedCount {
			random := rand.New(rand.NewPCG(seed, 12))
			intervals := testCase.intervals
			if intervals == nil {
				intervals = usual
			}
			template := deltaSender{
				intervalNanos: pickNanos(random, intervals...), reportStart: testCase.reportStart,
				jitterNanos: pickNanos(random, 0, millisecond/2, 2*millisecond, 10*millisecond, 50*millisecond),
				clockNanos:  pickNanos(random, 1, millisecond),
			}
			var rows []blocktest.Row
			var expected float64
			var restarts []int64
			for index := range 1 + random.IntN(testCase.maxSenderCount) {
				sender, rate := template, firstRate+3*float64(index)
				if sender.phaseNanos = random.Int64N(testCase.maxPhaseNanos + 1); !testCase.isOne {
					sender.intervalNanos = pickNanos(random, intervals...)
				}
				if testCase.intervals == nil {
					sender.intervalNanos = usual[(int(seed)+index)%len(usual)]
				}
				if testCase.hasRestart && index == 0 {
					sender.restartNanos = 500 * second
					sender.downtimeNanos = pickNanos(random, 0, 300*millisecond, 4700*millisecond)
				}
				if testCase.hasCopies {
					sender.copyCount = random.IntN(3)
				}
				senderRows, restartedAt := sender.buildRows(random, rate)
				rows, expected = append(rows, senderRows...), expected+rate
				if sender.downtimeNanos > 0 {
					restarts = append(restarts, restartedAt)
				}
			}
			steps := Steps{Start: 400_000, End: 1_000_000, Interval: 4001} // Some are between the ends of one round.
			value, _, err := newTestReader(newRowEngine(rows)).Evaluate(t.Context(), "irate(calls_total[5m])", steps, 0)
			if err != nil || value.(promql.Matrix).TotalSamples() != int(steps.count()) {
				t.Fatalf("%s: seed=%d gives %v and error=%v", name, seed, value, err)
			}
			for _, point := range value.(promql.Matrix)[0].Floats {
				// After a restart, the downtime counts. Beside others, the old process also counts until it is overdue.
				low, high := expected-1, expected+1
				if len(restarts) > 0 && point.T*millisecond > restarts[0] && point.T*millisecond < restarts[0]+135*second {
					low, high = low-firstRate, high+min(firstRate, expected-firstRate)
				}
				if !(point.F >= low && point.F <= high) {
					wrongSeeds, example = append(wrongSeeds, seed), fmt.Sprintf("%v, expected %v", point, expected)
					break
				}
			}
		}
		if len(wrongSeeds) > 0 {
			t.Errorf("%s: wrong_seeds=%v; the last gives %s", name, wrongSeeds, example)
		}
	}
}

// Each start of the first sender is 200 ms late, and so is exactly an end of the second.
func TestInstantRateOfAnInexactStartAtAnotherEnd(t *testing.T) {
	sender := deltaSender{
		intervalNanos: 10 * second, clockNanos: 1, reportStart: func(_, start int64) int64 { return start + second/5 },
	}
	random := rand.New(rand.NewPCG(1, 2))
	firstRows, _ := sender.buildRows(random, 1)
	sender.phaseNanos = second / 5
	secondRows, _ := sender.buildRows(random, 10)
	value, notes, err := newTestReader(newRowEngine(append(firstRows, secondRows...))).Evaluate(t.Context(),
		"round(irate(calls_total[5m]))", Steps{Start: 1_000_100, End: 1_000_100}, 0)
	if err != nil {
		t.Fatal(err)
	}
	if _, hasWarning := notes[errInexactSenders.Error()]; !hasWarning {
		t.Errorf("annotations=%v, expected the warning about inexact starts", notes)
	}
	var violation error
	if actual := value.(promql.Vector)[0].F; actual != 11 {
		violation = fmt.Errorf("irate=%v, expected 11", actual)
	}
	knownbugtest.ExpectFailure(t, "irate_of_inexact_starts", violation)
}
