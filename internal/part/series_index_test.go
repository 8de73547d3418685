package part

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

// checkSeriesIndex compares the runs of each block of metrics, and the values of a random subset of them, with its
// rows.
func checkSeriesIndex(t failer, reader *Reader, blocks []*block.Block) {
	t.Helper()
	for blockIndex, decodedBlock := range blocks {
		if decodedBlock.Signal != model.Metrics {
			continue
		}
		for _, detail := range []Detail{DetailSchema, DetailSeries} {
			index, err := reader.ReadSeriesIndex(t.Context(), decodedBlock.Tenant)
			checkNoError(t, err)
			table, err := index.ListRuns(func([]byte) Detail { return detail })
			checkNoError(t, err)
			table.Runs = slices.DeleteFunc(table.Runs, func(run block.SeriesRun) bool {
				return int(run.BlockIndex) != blockIndex
			})
			slices.SortFunc(table.Runs, func(a, b block.SeriesRun) int { return cmp.Compare(a.FirstRow, b.FirstRow) })
			checkRunKeys(t, decodedBlock, &table, detail)
			checkServiceRuns(t, index, blockIndex, &table, detail)
			checkRunValues(t, reader, decodedBlock, slices.Clone(table.Runs))
			table.Scopes = block.Dictionary{}
			checkNoError(t, reader.ReadScopes(t.Context(), &table))
			slices.SortFunc(table.Runs, func(a, b block.SeriesRun) int { return cmp.Compare(a.FirstRow, b.FirstRow) })
			checkRunKeys(t, decodedBlock, &table, detail)
		}
	}
}

// checkServiceRuns requires that the runs of the services of a block, in order, are the sorted runs of whole.
func checkServiceRuns(t failer, index *SeriesIndex, blockIndex int, whole *block.RunTable, detail Detail) {
	expectedRuns := whole.Runs
	for _, rows := range index.blocks[blockIndex].Services {
		table, err := index.ListRuns(func([]byte) Detail { return detail }, rows.Service)
		checkNoError(t, err)
		table.Runs = slices.DeleteFunc(table.Runs, func(run block.SeriesRun) bool { return int(run.BlockIndex) != blockIndex })
		slices.SortFunc(table.Runs, func(a, b block.SeriesRun) int { return cmp.Compare(a.FirstRow, b.FirstRow) })
		for _, run := range table.Runs {
			resource, expected := table.Resources.Get(run.Resource), expectedRuns[0]
			if run.Resource = expected.Resource; run != expected || !bytes.Equal(resource, whole.Resources.Get(run.Resource)) {
				t.Fatalf("service=%q has run=%+v, expected %+v", rows.Service, run, expected)
			}
			expectedRuns = expectedRuns[1:]
		}
	}
	if len(expectedRuns) > 0 {
		t.Fatalf("no service has run=%+v", expectedRuns[0])
	}
}

func checkRunKeys(t failer, decodedBlock *block.Block, table *block.RunTable, detail Detail) {
	getKey := func(series []byte) []byte {
		if detail == DetailSchema {
			return block.AppendSchemaKey(nil, series)
		}
		return series
	}
	origins := decodedBlock.FindColumn(block.ColumnOrigin, block.Bytes)
	series := decodedBlock.FindColumn(block.ColumnSeries, block.Bytes)
	row := 0
	for _, run := range table.Runs {
		for endRow := int(run.FirstRow + run.RowCount); row < endRow; row++ {
			if row < int(run.FirstRow) ||
				!bytes.Equal(table.Resources.Get(run.Resource), block.GetOriginResource(origins.GetBytes(row))) ||
				!bytes.Equal(table.Scopes.Get(run.Scope), block.GetOriginScope(origins.GetBytes(row))) ||
				!bytes.Equal(getKey(table.Series.Get(run.Series)), getKey(series.GetBytes(row))) {
				t.Fatalf("run=%+v with detail=%d does not describe row=%d", run, detail, row)
			}
		}
	}
	if row != decodedBlock.RowCount {
		t.Fatalf("the runs end at row=%d, expected %d", row, decodedBlock.RowCount)
	}
}

func checkRunValues(t failer, reader *Reader, decodedBlock *block.Block, runs []block.SeriesRun) {
	random, blockIndex := rand.New(rand.NewPCG(uint64(len(runs)), 0)), int(runs[0].BlockIndex)
	runs = slices.DeleteFunc(runs, func(block.SeriesRun) bool { return random.IntN(3) > 0 })
	var rows []uint32
	for _, run := range runs {
		rows = append(rows, block.GetRowSequence(int(run.FirstRow + run.RowCount))[run.FirstRow:]...)
	}
	checkNoError(t, reader.VisitRuns(t.Context(), blockIndex, nil, runs, func(actual *block.Block) {
		checkNoError(t, actual.Validate())
		if !slices.Equal(blocktest.FormatRows(actual), blocktest.FormatRows(decodedBlock.Take(rows))) {
			t.Fatalf("the values of runs=%v of block=%d differ from those of their rows", runs, blockIndex)
		}
	}))
}

// encodeLongSeries returns a part with several blocks, series of several frames, and columns that some series lack.
func encodeLongSeries(t testing.TB, hostCount, deviceCount, pointCount int) File {
	var rows []blocktest.Row
	for host := range hostCount {
		for point := range pointCount + host {
			add := func(row blocktest.Row) {
				row["host"], row["time"] = fmt.Sprint(host), startNanos+int64(point)*1e10
				row["scope"] = row["name"]
				rows = append(rows, row)
			}
			for device := range deviceCount {
				add(blocktest.Row{
					"name": "counter", "attr.device": device, "value": point * point * device, "start_time": startNanos,
				})
			}
			add(blocktest.Row{"name": "counter", "attr.device": "", "value": float64(point) / 7})
			add(blocktest.Row{
				"name": "histogram", "count": point, "buckets": []int64{int64(point), 1, int64(host)}[:1+point/100%3],
			})
			if point%7 == 0 {
				add(blocktest.Row{
					"name": "mixed", "value": []any{point, 0.5}[point%2], "flags": 1, "extra": []byte{byte(point)},
				})
			}
		}
	}
	file, err := Encode([]*block.Block{blocktest.Build("tenant", model.Metrics, rows...)}, Options{})
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func TestSeriesIndexOfLongSeries(t *testing.T) {
	for expectedLayout, file := range map[layout]File{
		layoutPlain: encodeLongSeries(t, 31, 5, 300), layoutRepeats: encodeLongSeries(t, 4, 100, 200),
	} {
		reader := openFile(t, file)
		info := &reader.ListBlocks()[0]
		timeIndex, _ := findColumns(info, block.ColumnTime)
		if len(reader.ListBlocks()) < 2 || info.Columns[timeIndex].layout != expectedLayout ||
			reader.HasSeriesIndex("other") {
			t.Fatalf("block_count=%d, time_column=%+v; expected several blocks and layout=%d",
				len(reader.ListBlocks()), info.Columns[timeIndex], expectedLayout)
		}
		checkSeriesIndex(t, reader, readBlocks(t, file))
	}
}

func TestRepeatedTimesAreLossless(t *testing.T) {
	var rows []blocktest.Row
	for series := range 200 {
		for point := range 130 + series/90 {
			rows = append(rows, blocktest.Row{
				"attr.series": fmt.Sprint(1000 + series), "time": startNanos + int64(point*point),
				"start_time": series / 70,
			})
		}
	}
	source := blocktest.Build("tenant", model.Metrics, rows...)
	file := encodeBlocks(t, source)
	checkEqual(t, "rows", formatRowSet([]*block.Block{source}), formatRowSet(readBlocks(t, file)))
	if !slices.ContainsFunc(openFile(t, file).ListBlocks()[0].Columns, func(column ColumnInfo) bool {
		return column.layout == layoutRepeats
	}) {
		t.Errorf("no column has layout=%d", layoutRepeats)
	}
}

// damagedLocalSource has a local copy with wrong bytes, and an intact other copy.
type damagedLocalSource struct{ MemorySource }

func (damagedLocalSource) ReadLocalRange(_ context.Context, _, length int64, allocate func(length int) []byte) []byte {
	data := allocate(int(length))
	clear(data)
	return data
}

func TestVisitRunsVerifiesLocalReads(t *testing.T) {
	file := encodeLongSeries(t, 3, 5, 10)
	checkSeriesIndex(t, openFile(t, file).WithSource(damagedLocalSource{file.Data}), readBlocks(t, file))
}

// FuzzSeriesIndex damages an index after its checksum. Its runs can then be wrong, but reading them must not panic.
func FuzzSeriesIndex(f *testing.F) {
	file := encodeLongSeries(f, 3, 40, 4)
	for seed := range uint16(400) {
		f.Add(seed, []byte{byte(seed * 7)})
	}
	f.Fuzz(func(t *testing.T, offset uint16, damage []byte) {
		reader := openFile(t, file)
		section, err := reader.ReadSection(t.Context(), seriesIndexPrefix+"tenant")
		checkNoError(t, err)
		copy(section[int(offset)%len(section):], damage)
		var table block.RunTable
		index, err := parseSeriesIndex(section, reader.blocks)
		if err == nil {
			table, err = index.ListRuns(func([]byte) Detail { return DetailSeries })
		}
		for ; err == nil && len(table.Runs) > 0; table.Runs = table.Runs[1:] {
			table.Resources.Get(table.Runs[0].Resource)
			table.Series.Get(table.Runs[0].Series)
			err = reader.VisitRuns(t.Context(), int(table.Runs[0].BlockIndex), nil,
				table.Runs[:1], func(*block.Block) {})
		}
		if err != nil && !model.HasCode(err, model.CodeCorrupt) {
			t.Errorf("error=%v is not classified as corrupt", err)
		}
	})
}
