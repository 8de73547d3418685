package part

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/zeebo/xxh3"
	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

// checkFile compares the manifest entry, index and filters of a file with its rows.
func checkFile(t failer, file File) {
	t.Helper()
	reader, blocks := openFile(t, file), readBlocks(t, file)
	if file.Checksum != xxh3.Hash(file.Data) {
		t.Fatalf("checksum=%x is not that of the data", file.Checksum)
	}
	checkSeriesIndex(t, reader, blocks)
	var previous rowKey
	var rowCount int64
	for index, decodedBlock := range blocks {
		info := reader.ListBlocks()[index]
		if decodedBlock.Sort() != decodedBlock {
			t.Fatalf("block=%d is not sorted", index)
		}
		segmentIndex := slices.IndexFunc(file.Segments, func(s model.Segment) bool {
			return s.Tenant == info.Tenant && s.Signal == info.Signal
		})
		segment := file.Segments[segmentIndex]
		for _, rows := range info.Services {
			key := rowKey{info.Tenant, info.Signal, rows.Service}
			if key.compare(previous) < 0 || rows.Service < segment.FirstService || rows.Service > segment.LastService {
				t.Fatalf("key=%v is before key=%v or outside segment=%v", key, previous, segment)
			}
			for row := rows.FirstRow; row < rows.EndRow; row++ {
				timeNanos := decodedBlock.GetTimes()[row]
				if decodedBlock.GetOrigin(row).Service != rows.Service ||
					!rows.Times.Intersect(info.Times).Intersect(segment.Times).
						Intersect(file.Times).Contains(timeNanos) {
					t.Fatalf("row=%d of block=%d is outside %+v", row, index, rows)
				}
				rowCount++
			}
			previous = key
		}
		for row := range min(decodedBlock.RowCount, 100) {
			if traceID := decodedBlock.FindColumn(block.ColumnTraceID, block.Bytes).GetRowBytes(row); traceID != nil {
				mayContain, err := reader.MayContainTraceID(t.Context(), traceID)
				if checkNoError(t, err); !mayContain[index] {
					t.Fatalf("the filter of block=%d lacks trace_id=%x", index, traceID)
				}
			}
		}
	}
	for _, segment := range file.Segments {
		rowCount -= segment.RowCount
	}
	if rowCount != 0 {
		t.Fatalf("the row counts of segments=%v are wrong by %d", file.Segments, rowCount)
	}
}

func TestEncodeRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		blocks := drawBlocks(t)
		file := encodeBlocks(t, blocks...)
		checkEqual(t, "rows", formatRowSet(blocks), formatRowSet(readBlocks(t, file)))
		checkFile(t, file)
		checkEqual(t, "bytes of a second encoding", file.Data, encodeBlocks(t, blocks...).Data)
	})
}

// repeatBlock returns count copies of the rows of source, each copy 1 ns later than the one before.
func repeatBlock(source *block.Block, count int) *block.Block {
	repeatedBlock := block.Concatenate(slices.Repeat([]*block.Block{source}, count)...)
	for row := range repeatedBlock.GetTimes() {
		repeatedBlock.GetTimes()[row] += int64(row / source.RowCount)
	}
	return repeatedBlock
}

func TestEncodeDividesLargeInputs(t *testing.T) {
	largeBodies := make([]blocktest.Row, 5)
	for index := range largeBodies {
		largeBodies[index] = blocktest.Row{
			"body": strings.Repeat(fmt.Sprint("word", index, " "), (1+index*index)*100_000),
		}
	}
	g := newGenerator(1)
	g.serviceCount = 1
	for name, source := range map[string]*block.Block{
		"one service with many rows": repeatBlock(g.drawBlock("tenant", model.Metrics, 1000), 70),
		"several services": repeatBlock(blocktest.Build("tenant", model.Traces, blocktest.Row{"service": "a"},
			blocktest.Row{"service": "b"}), 5000),
		"bodies larger than a block": blocktest.Build("tenant", model.Logs, largeBodies...),
	} {
		t.Run(name, func(t *testing.T) {
			file := encodeBlocks(t, source)
			blocks := readBlocks(t, file)
			if len(blocks) < 2 {
				t.Fatalf("block_count=%d, expected at least 2", len(blocks))
			}
			checkEqual(t, "rows", blocktest.FormatRows(source.Sort()),
				blocktest.FormatRows(block.Concatenate(blocks...).Sort()))
			checkFile(t, file)
		})
	}
}

func TestEncodeRefusesRowsWithoutKeyColumns(t *testing.T) {
	for _, missing := range []string{block.ColumnTime, block.ColumnOrigin, block.ColumnSeries} {
		source := newGenerator(1).drawBlock("tenant", model.Metrics, 3).Project(func(name string) bool {
			return name != missing
		})
		if _, err := Encode([]*block.Block{source}, Options{}); !model.HasCode(err, model.CodeInvalidArgument) {
			t.Errorf("Encode without column=%s returned error=%v, expected invalid_argument", missing, err)
		}
	}
}

func TestReadRowsEqualsTake(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := newGenerator(rapid.Uint64().Draw(t, "seed"))
		source := g.drawBlock("tenant", choose(g, model.Signals[:]...), 1+g.IntN(300)).Sort()
		names := []string{"absent"}
		for _, column := range source.Columns {
			if g.IntN(3) > 0 {
				names = append(names, column.Name)
			}
		}
		skipProbability := choose(g, 0, 0.5, 0.99)
		rows := slices.DeleteFunc(slices.Clone(block.GetRowSequence(source.RowCount)[g.IntN(source.RowCount):]),
			func(uint32) bool { return g.Float64() < skipProbability })
		actual, err := openFile(t, encodeBlocks(t, source)).ReadRows(t.Context(), 0, names, rows)
		checkNoError(t, err)
		expected := source.Take(rows).Project(func(name string) bool { return slices.Contains(names, name) })
		checkEqual(t, "rows", blocktest.FormatRows(expected), blocktest.FormatRows(actual))
	})
}

func TestSearchBodiesEqualsScan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := newGenerator(rapid.Uint64().Draw(t, "seed"))
		source := g.drawBlock("tenant", model.Logs, 1+g.IntN(200)).Sort()
		bodies, reader := source.FindColumn(block.ColumnBody, block.String), openFile(t, encodeBlocks(t, source))
		for range 30 {
			substring := bodies.GetRowBytes(g.IntN(source.RowCount))
			substring = substring[g.IntN(len(substring)+1):]
			substring = substring[:g.IntN(len(substring)+1)]
			var expected []uint32
			for row := range source.RowCount {
				valueIndex, exists := bodies.FindValueIndex(row)
				if exists && bytes.Contains(bodies.GetBytes(valueIndex), substring) {
					expected = append(expected, uint32(row))
				}
			}
			actual, err := searchBodies(t.Context(), reader, 0, substring)
			checkNoError(t, err)
			checkEqual(t, fmt.Sprintf("rows with substring=%q", substring), expected, actual)
			mayContain, err := reader.MayContainSubstring(t.Context(), substring)
			if checkNoError(t, err); len(expected) > 0 && !mayContain[0] {
				t.Fatalf("the filter lacks substring=%q", substring)
			}
		}
	})
}

// countingSource counts the reads of a MemorySource.
type countingSource struct {
	MemorySource
	readCount, readBytes atomic.Int64
}

func (s *countingSource) ReadRange(ctx context.Context, offset, length int64) ([]byte, error) {
	s.readCount.Add(1)
	s.readBytes.Add(length)
	return s.MemorySource.ReadRange(ctx, offset, length)
}

func TestFiltersExcludeBlocksWithOneSmallRead(t *testing.T) {
	const serviceCount, rowsPerService, probeCount = 6, 5000, 500
	getIdentifier := func(row int) string { return fmt.Sprintf("%016x", mixBits(uint64(row))) }
	rows := make([]blocktest.Row, serviceCount*rowsPerService)
	for row := range rows {
		rows[row] = blocktest.Row{"service": fmt.Sprint(row / rowsPerService), "trace_id": []byte(getIdentifier(row)),
			"body": "paid id=" + getIdentifier(row)}
	}
	file := encodeBlocks(t, blocktest.Build("tenant", model.Logs, rows...))
	testCases := []struct {
		name                 string
		probe                func(*Reader, context.Context, []byte) ([]bool, error)
		prefix               string
		maxFalsePositiveRate float64
	}{
		{"trace ID", func(
			r *Reader, ctx context.Context, id []byte,
		) ([]bool, error) {
			return r.MayContainTraceID(ctx, id)
		}, "", 0.02},
		{"delimited token", (*Reader).MayContainSubstring, "id=", 0.06},
		{"whole token", (*Reader).MayContainSubstring, "", 0.06},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			source := &countingSource{MemorySource: file.Data}
			reader, falsePositiveCount := openFile(t, file).WithSource(source), 0
			for probe := range probeCount {
				row := probe * len(rows) / probeCount
				mayContain, err := testCase.probe(reader, t.Context(), []byte(testCase.prefix+getIdentifier(row)))
				if checkNoError(t, err); !mayContain[row/rowsPerService] {
					t.Fatalf("the filter lacks the identifier of row=%d", row)
				}
				falsePositiveCount += len(slices.DeleteFunc(mayContain, func(value bool) bool { return !value })) - 1
			}
			rate := float64(falsePositiveCount) / (probeCount * (serviceCount - 1))
			if rate > testCase.maxFalsePositiveRate {
				t.Errorf("false_positive_rate=%.3f, expected at most %.3f", rate, testCase.maxFalsePositiveRate)
			}
			if source.readCount.Load() != probeCount || source.readBytes.Load() > probeCount*20<<10 {
				t.Errorf("%d probes took read_count=%d and read_bytes=%d",
					probeCount, source.readCount.Load(), source.readBytes.Load())
			}
		})
	}
}

func TestEachOperationTakesOneRead(t *testing.T) {
	g := newGenerator(3)
	var blocks []*block.Block
	for _, signal := range model.Signals {
		blocks = append(blocks, g.drawBlock("tenant", signal, 3000))
	}
	file, err := Encode(blocks, Options{Sections: map[string][]byte{"coverage": []byte("value")}})
	checkNoError(t, err)
	source := &countingSource{MemorySource: file.Data}
	checkOneRead := func(operation string, err error) {
		t.Helper()
		if checkNoError(t, err); source.readCount.Swap(0) != 1 {
			t.Errorf("operation=%s took more than one read", operation)
		}
	}
	reader, err := Open(t.Context(), source, int64(len(file.Data)), file.TailBytes)
	checkOneRead("Open", err)
	_, err = reader.ReadBlock(t.Context(), 1,
		[]string{block.ColumnTime, block.ColumnOrigin, block.ColumnName, block.ColumnDuration})
	checkOneRead("ReadBlock", err)
	_, err = reader.ReadSection(t.Context(), "coverage")
	checkOneRead("ReadSection", err)
}

func TestSectionsWithoutRows(t *testing.T) {
	sections := map[string][]byte{"empty": {}, "short": []byte("value"), "long": bytes.Repeat([]byte("value"), 1000)}
	file, err := Encode(nil, Options{Sections: sections})
	checkNoError(t, err)
	reader, err := Open(t.Context(), MemorySource(file.Data), int64(len(file.Data)), 0)
	checkNoError(t, err)
	for name, expected := range sections {
		actual, err := reader.ReadSection(t.Context(), name)
		checkNoError(t, err)
		checkEqual(t, "bytes of section "+name, expected, actual)
	}
	if _, err := reader.ReadSection(t.Context(), "absent"); !model.HasCode(err, model.CodeNotFound) {
		t.Errorf("ReadSection of an absent name returned error=%v, expected not_found", err)
	}
	if !file.Times.IsEmpty() || len(file.Segments) != 0 {
		t.Errorf("times=%v and segments=%v, expected none", file.Times, file.Segments)
	}
}
