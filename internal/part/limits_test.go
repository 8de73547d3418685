package part

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part/logbody"
)

func buildRows(signal model.Signal, rowCount int, getRow func(number int) blocktest.Row) *block.Block {
	rows := make([]blocktest.Row, rowCount)
	for number := range rows {
		rows[number] = getRow(number)
		rows[number]["time"] = number
	}
	return blocktest.Build("tenant", signal, rows...)
}

// buildLongSeries returns one point of each of seriesCount series of 32 KiB.
func buildLongSeries(prefix string, seriesCount int) *block.Block {
	unit := strings.Repeat("u", 32<<10)
	return buildRows(model.Metrics, seriesCount, func(number int) blocktest.Row {
		return blocktest.Row{"name": "balance", "unit": unit, "attr.merchant": fmt.Sprint(prefix, number), "value": 1}
	})
}

// checkTimes compares the times of the rows of files with those of sources. Formatting long rows would take seconds.
func checkTimes(t *testing.T, sources []*block.Block, files ...File) {
	t.Helper()
	listTimes := func(blocks []*block.Block) (times []int64) {
		for _, source := range blocks {
			times = append(times, source.GetTimes()...)
		}
		return slices.Sorted(slices.Values(times))
	}
	checkEqual(t, "times", listTimes(sources), listTimes(readBlocks(t, files...)))
}

// checkBlockSizes fails if a decoded block has more than twice maxBlockBytes, with 1 KiB for each column.
func checkBlockSizes(t *testing.T, files ...File) {
	t.Helper()
	for index, decodedBlock := range readBlocks(t, files...) {
		if sizeBytes := decodedBlock.SizeBytes() + len(decodedBlock.Columns)<<10; sizeBytes > 2*maxBlockBytes {
			t.Fatalf("block=%d has decoded_bytes=%d, expected at most %d", index, sizeBytes, 2*maxBlockBytes)
		}
	}
}

func TestBlockSizeCountsWhatRowsShare(t *testing.T) {
	padding := strings.Repeat("p", 32<<10)
	for name, buildSource := range map[string]func() *block.Block{
		"distinct series": func() *block.Block { return buildLongSeries("", 700) },
		"distinct origins": func() *block.Block {
			return buildRows(model.Logs, 700, func(number int) blocktest.Row {
				return blocktest.Row{"host": fmt.Sprint(number), "resource.command": padding}
			})
		},
		"distinct keys": func() *block.Block {
			return buildRows(model.Logs, 20_000, func(number int) blocktest.Row {
				return blocktest.Row{fmt.Sprint("attr.order.", number): number}
			})
		},
		"distinct keys with long values": func() *block.Block {
			return buildRows(model.Logs, 700, func(number int) blocktest.Row {
				return blocktest.Row{fmt.Sprint("attr.dump.", number): padding}
			})
		},
		"one long origin among many short ones": func() *block.Block {
			return buildRows(model.Logs, 1500, func(number int) blocktest.Row {
				if number < 700 {
					return blocktest.Row{"resource.command": padding}
				}
				return blocktest.Row{"host": fmt.Sprint(number)}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			source := buildSource()
			file := encodeBlocks(t, source)
			checkBlockSizes(t, file)
			checkTimes(t, []*block.Block{source}, file)
			checkBlockSizes(t, mergeFiles(t, MergeOptions{}, file)...)
		})
	}
}

func TestRowsOfOneLongOriginStayInOneBlock(t *testing.T) {
	row := blocktest.Row{"resource.command": strings.Repeat("p", maxBlockBytes+1)}
	source := blocktest.Build("tenant", model.Logs, row, row, row, row)
	if blockCount := len(openFile(t, encodeBlocks(t, source)).ListBlocks()); blockCount != 1 {
		t.Errorf("block_count=%d, expected 1", blockCount)
	}
}

func TestPartWithAPageAbove2GiBOpens(t *testing.T) {
	sources := []*block.Block{
		blocktest.Build("first", model.Logs, blocktest.Row{}),
		blocktest.Build("other", model.Logs, blocktest.Row{"body": "x"}),
	}
	w := newWriter(nil)
	for _, source := range sources {
		checkNoError(t, w.appendRows(source, nil))
	}
	w.blocks[0].FindColumns(block.ColumnOrigin)[0].pages[1].rawBytes = math.MaxInt32 + 1 // As in the index of 0.3.0.
	data, tailBytes := appendTail(w.data, []byte{0}, w.encode())
	decodedBlock, err := openFile(t, File{Data: data, TailBytes: int64(tailBytes)}).ReadBlock(t.Context(), 1, nil)
	checkNoError(t, err)
	checkEqual(t, "rows", blocktest.FormatRows(sources[1]), blocktest.FormatRows(decodedBlock))
}

func TestEncodeFailsIfThePartWouldNotOpen(t *testing.T) {
	source := blocktest.Build("tenant", model.Logs, blocktest.Row{"attr.key": 1})
	source.Columns = slices.Insert(source.Columns, 0, source.Columns[0])
	if _, err := Encode([]*block.Block{source}, Options{}); err == nil {
		t.Error("Encode returned a part with a repeated column, expected an error")
	}
}

func TestFooterIsBounded(t *testing.T) {
	for name, testCase := range map[string]struct {
		tenantCount int
		getKey      func(tenantNumber int) string
	}{
		"many tenants": {4000, func(number int) string { return fmt.Sprint("key.", number%300) }},
		"one long key": {100, func(number int) string { return strings.Repeat("k", (2<<20)*max(1-number, 0)) }},
	} {
		t.Run(name, func(t *testing.T) {
			const maxFileBytes = 40 << 20
			sources := make([]*block.Block, testCase.tenantCount)
			for number := range sources {
				sources[number] = blocktest.Build(fmt.Sprint(number), model.Logs,
					blocktest.Row{"attr." + testCase.getKey(number): "value"})
			}
			file := encodeBlocks(t, sources...)
			if len(file.Data) > maxFileBytes {
				t.Fatalf("file_bytes=%d, expected at most %d", len(file.Data), maxFileBytes)
			}
			checkEqual(t, "rows", formatRowSet(sources), formatRowSet(readBlocks(t, file)))
			parquetFile, err := parquet.OpenFile(bytes.NewReader(file.Data), int64(len(file.Data)))
			if checkNoError(t, err); parquetFile.NumRows() != int64(len(sources)) {
				t.Errorf("Parquet has row_count=%d, expected %d", parquetFile.NumRows(), len(sources))
			}
		})
	}
}

func TestSegmentsHaveShortServiceBounds(t *testing.T) {
	long := strings.Repeat("s", 100_000)
	for _, services := range [][]string{{long}, {long + "a", long + "b"}, {"a", long[:256] + "\xff\xff" + long}} {
		file := encodeBlocks(t, buildRows(model.Logs, len(services), func(number int) blocktest.Row {
			return blocktest.Row{"service": services[number]}
		}))
		checkFile(t, file)
		if segment := file.Segments[0]; len(segment.FirstService)+len(segment.LastService) > 1024 {
			t.Errorf("the bounds have %d and %d bytes, expected at most 1024",
				len(segment.FirstService), len(segment.LastService))
		}
	}
}

func TestMergeSizesBodiesByTheirTemplate(t *testing.T) {
	const longCount = 8
	long := strings.Repeat("x", 256<<10)
	// The many short lines of another service keep the mean of each block low.
	file := encodeBlocks(t, buildRows(model.Logs, 1000, func(number int) blocktest.Row {
		if number < longCount {
			return blocktest.Row{"service": "a", "body": long}
		}
		return blocktest.Row{"service": "b", "body": "short line"}
	}))
	checkBlockSizes(t, mergeFiles(t, MergeOptions{}, slices.Repeat([]File{file}, 12)...)...)
}

func TestSeriesIndexIsBounded(t *testing.T) {
	const sourceCount, seriesPerSource = 6, 750 // 24 MiB each.
	var sources []*block.Block
	var inputs []File
	for number := range sourceCount {
		sources = append(sources, buildLongSeries(fmt.Sprint(number, "-"), seriesPerSource))
		inputs = append(inputs, encodeBlocks(t, sources[number]))
	}
	if openFile(t, encodeBlocks(t, sources...)).HasSeriesIndex("tenant") {
		t.Error("a flush built a series index of 144 MiB, expected none")
	}
	outputs := mergeFiles(t, MergeOptions{}, inputs...)
	lacksIndex := func(output File) bool { return !openFile(t, output).HasSeriesIndex("tenant") }
	if len(outputs) < 2 || slices.ContainsFunc(outputs, lacksIndex) {
		t.Errorf("the merge has output_count=%d, expected several, each with a series index", len(outputs))
	}
	checkTimes(t, sources, outputs...)
}

func TestOversizedBodiesAreDecodedOneAtATime(t *testing.T) {
	openBodies := func(sizeBytes int) *Reader {
		row := blocktest.Row{"body": strings.Repeat("x ", sizeBytes/2)}
		return openFile(t, encodeBlocks(t, blocktest.Build("tenant", model.Logs, row)))
	}
	usual, oversized := openBodies(100), openBodies(40<<20)
	// No synctest: the channel of a pooled zstd decoder must not belong to a bubble.
	read := func(reader *Reader, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		_, err := reader.ReadBlock(ctx, 0, nil)
		return err
	}
	_, err := oversized.FilterBodies(t.Context(), 0, []uint32{0}, func(*logbody.Bodies, []uint32) ([]uint32, error) {
		if err := read(oversized, 3*time.Second); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a second oversized read has error=%v, expected it to wait", err)
		}
		return nil, read(usual, time.Minute)
	})
	checkNoError(t, errors.Join(err, read(oversized, time.Minute)))
}
