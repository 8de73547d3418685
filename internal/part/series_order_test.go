package part

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

func TestSeriesLayoutsKeepAllRows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g, maxInputBytes := newGenerator(rapid.Uint64().Draw(t, "seed")),
			rapid.Int64Range(0, 1<<20).Draw(t, "input_bytes")
		options := MergeOptions{
			BufferBytes: rapid.Int64Range(1, 100_000).Draw(t, "buffer_bytes"),
			TargetBytes: rapid.Int64Range(1, 100_000).Draw(t, "target_bytes"),
			Reserve: func(totalBytes int64, isRequired bool) error {
				if totalBytes > maxInputBytes && !isRequired {
					return errors.New("no memory")
				}
				return nil
			},
		}
		var files []File
		var expected []*block.Block
		for range rapid.IntRange(0, 4).Draw(t, "input_count") {
			source := g.drawBlock(choose(g, "first", "second"), model.Metrics,
				rapid.IntRange(1, 200).Draw(t, "row_count"))
			expected = append(expected, source)
			files = append(files, mergeFiles(t, MergeOptions{BufferBytes: options.BufferBytes},
				encodeBlocks(t, source))...)
		}
		for _, options.Layout = range []Layout{SeriesLayout, TimedSeriesLayout} {
			files = mergeFiles(t, options, files...)
			checkEqual(t, "rows", formatRowSet(expected), formatRowSet(readBlocks(t, files...)))
			for _, file := range files {
				checkFile(t, file)
			}
		}
	})
}

// buildScrapes returns the samples with the times [firstTime, firstTime+scrapeCount) of two services. The first name
// has most series.
func buildScrapes(hostCount, firstTime, scrapeCount int) *block.Block {
	var series []blocktest.Row
	for host := range hostCount {
		for index := range 40 {
			series = append(series, blocktest.Row{
				"service": fmt.Sprint("service-", min(host, 1)), "host": fmt.Sprint(host), "value": index,
				"name": fmt.Sprint("metric-", max(index-30, 0)), "attr.index": index,
			})
		}
	}
	source := repeatBlock(blocktest.Build("tenant", model.Metrics, series...), scrapeCount)
	for row := range source.RowCount {
		source.GetTimes()[row] = int64(firstTime + row/len(series))
	}
	return source
}

// storedRun is the samples of one series in one block.
type storedRun struct {
	key                 seriesKey
	firstTime, lastTime int64
	rowCount            int
}

// listStoredRuns returns the runs of each block in the order of their keys.
func listStoredRuns(t *testing.T, files []File) (runs []storedRun) {
	for _, source := range readBlocks(t, files...) {
		source = new(serviceDivider).sortBySeries(source, &arena{})
		columns, times := findKeyColumns(source), source.GetTimes()
		for row := 0; row < source.RowCount; {
			endRow := columns.findSeriesEnd(row)
			runs = append(runs, storedRun{columns.getKey(row), times[row], times[endRow-1], endRow - row})
			row = endRow
		}
	}
	return runs
}

func checkRunsHaveNoGaps(t *testing.T, runs []storedRun) {
	t.Helper()
	for _, run := range runs {
		if int(run.lastTime-run.firstTime)+1 != run.rowCount {
			t.Fatalf("a run of name=%s has row_count=%d in the times %d to %d, expected no gap",
				run.key.name, run.rowCount, run.firstTime, run.lastTime)
		}
	}
}

func TestSeriesLayoutJoinsTheRangesOfOriginsOfALargeService(t *testing.T) {
	const hostCount = 400
	var inputs []File
	var sources []*block.Block
	for firstTime := 1; len(inputs) < 8; {
		// The ranges of origins differ between inputs, because the number of samples does.
		scrapeCount := 5 + len(inputs)%3
		source := buildScrapes(hostCount, firstTime, scrapeCount)
		flush := encodeBlocks(t, blocktest.AddLogIndex(source, 1))
		inputs = append(inputs, mergeFiles(t, MergeOptions{BufferBytes: 2 << 20}, flush)...)
		sources, firstTime = append(sources, source), firstTime+scrapeCount
	}
	compareRuns := func(left, right storedRun) int {
		return cmp.Or(left.key.compare(&right.key), cmp.Compare(left.firstTime, right.firstTime))
	}
	if slices.IsSortedFunc(listStoredRuns(t, inputs[:1]), compareRuns) {
		t.Fatal("an input is in the order of its series, expected several ranges of origins")
	}
	outputs := mergeFiles(t, MergeOptions{Layout: SeriesLayout, BufferBytes: 2 << 20, TargetBytes: 10_000}, inputs...)
	checkTimes(t, sources, outputs...)
	runs := listStoredRuns(t, outputs)
	checkRunsHaveNoGaps(t, runs)
	if maxRunCount := hostCount*40 + len(readBlocks(t, outputs...)); !slices.IsSortedFunc(runs, compareRuns) ||
		len(runs) > maxRunCount || len(outputs) < 2 {
		t.Errorf("run_count=%d in output_count=%d, expected at most %d in the order of their keys, in several outputs",
			len(runs), len(outputs), maxRunCount)
	}
}

func TestTimedSeriesLayoutDividesALargeNameByTime(t *testing.T) {
	const hourCount, scrapesPerHour = 8, 360
	var inputs []File
	for hour := range hourCount {
		minutes := encodeBlocks(t, buildScrapes(5, 1+hour*scrapesPerHour, scrapesPerHour))
		inputs = append(inputs, mergeFiles(t, MergeOptions{Layout: SeriesLayout}, minutes)...)
	}
	outputs := mergeInputs(t, MergeOptions{Layout: TimedSeriesLayout}, inputs, func(_ int, input *MergeInput) {
		input.HasSeriesLayout = true
	})
	runs := listStoredRuns(t, outputs)
	checkRunsHaveNoGaps(t, runs)
	for _, run := range runs {
		isLarge := string(run.key.service) == "service-1" && string(run.key.name) == "metric-0"
		if isLarge && (run.rowCount > 2*scrapesPerHour || run.rowCount < scrapesPerHour/2) {
			t.Fatalf("a run of the large name has row_count=%d, expected about %d", run.rowCount, scrapesPerHour)
		}
	}
}

func TestSeriesLayoutRefusesOtherSignals(t *testing.T) {
	input := MergeInput{Reader: openFile(t, encodeBlocks(t, blocktest.Build("tenant", model.Logs, blocktest.Row{})))}
	err := Merge(t.Context(), []MergeInput{input}, MergeOptions{Layout: SeriesLayout}, func(File) error { return nil })
	if !model.HasCode(err, model.CodeInvalidArgument) {
		t.Errorf("err=%v, expected invalid_argument", err)
	}
}
