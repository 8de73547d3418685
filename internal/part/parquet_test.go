package part

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

// readParquetColumn returns "row=value" for each value that parquet-go finds in a column chunk.
func readParquetColumn(t failer, chunk parquet.ColumnChunk) (cells []string, rowCount int) {
	reader := parquet.NewColumnChunkValueReader(chunk)
	defer reader.Close()
	for values := make([]parquet.Value, 100); ; {
		count, err := reader.ReadValues(values)
		for _, value := range values[:count] {
			switch {
			case value.IsNull():
			case value.Kind() == parquet.ByteArray:
				cells = append(cells, fmt.Sprintf("%d=%q", rowCount, value.ByteArray()))
			case value.Kind() == parquet.Double:
				cells = append(cells, fmt.Sprintf("%d=%d", rowCount, int64(math.Float64bits(value.Double()))))
			default:
				cells = append(cells, fmt.Sprintf("%d=%d", rowCount, value.Int64()))
			}
			rowCount++
		}
		if errors.Is(err, io.EOF) {
			return cells, rowCount
		}
		checkNoError(t, err)
	}
}

func formatCells(column *block.Column) []string {
	cells := make([]string, column.Len())
	for index := range cells {
		if column.Type.HasDictionary() {
			cells[index] = fmt.Sprintf("%d=%q", column.GetRow(index), column.GetBytes(index))
		} else {
			cells[index] = fmt.Sprintf("%d=%d", column.GetRow(index), column.Ints[index])
		}
	}
	return cells
}

func TestParquetGoReadsEveryColumn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		file := encodeBlocks(t, drawBlocks(t)...)
		openedFile, err := parquet.OpenFile(bytes.NewReader(file.Data), int64(len(file.Data)))
		checkNoError(t, err)
		infos, blocks := openFile(t, file).ListBlocks(), readBlocks(t, file)
		if len(openedFile.RowGroups()) != len(blocks) {
			t.Fatalf("row_group_count=%d, expected %d", len(openedFile.RowGroups()), len(blocks))
		}
		for blockIndex, source := range blocks {
			cellsByName := map[string][]string{}
			for index, chunk := range openedFile.RowGroups()[blockIndex].ColumnChunks() {
				cells, rowCount := readParquetColumn(t, chunk)
				cellsByName[openedFile.Schema().Columns()[index][0]] = cells
				if rowCount != source.RowCount {
					t.Fatalf("column=%d has row_count=%d, expected %d", index, rowCount, source.RowCount)
				}
			}
			if expected := fmt.Sprintf("0=%q", source.GetOrigin(0).Service); cellsByName["service"][0] != expected {
				t.Fatalf("service=%s, expected %s", cellsByName["service"][0], expected)
			}
			for index := range source.Columns {
				column := &source.Columns[index]
				name := column.Name + ":" + typeNames[column.Type]
				if infos[blockIndex].Columns[index].layout.isPacked() {
					if len(cellsByName[name+":packed"]) != 1 {
						t.Fatalf("packed column=%s has %d values, expected 1", name, len(cellsByName[name+":packed"]))
					}
					continue
				}
				if _, exists := cellsByName[name]; !exists {
					name = column.Name
				}
				checkEqual(t, "values of column "+name, formatCells(column), cellsByName[name])
			}
		}
	})
}

func TestThousandsOfAttributeKeys(t *testing.T) {
	rows := make([]blocktest.Row, 3000)
	for index := range rows {
		rows[index] = blocktest.Row{
			"time": len(rows) - index, "attr.common": index, fmt.Sprint("attr.rare", index): index, "attr.\xff": true,
		}
	}
	source := blocktest.Build("tenant", model.Traces, rows...)
	outputs := mergeFiles(t, MergeOptions{}, encodeBlocks(t, source))
	checkEqual(t, "rows", formatRowSet([]*block.Block{source}), formatRowSet(readBlocks(t, outputs...)))
	openedFile, err := parquet.OpenFile(bytes.NewReader(outputs[0].Data), int64(len(outputs[0].Data)))
	checkNoError(t, err)
	_, exists := openedFile.Schema().Lookup("attr.common")
	if !exists || len(openedFile.Schema().Columns()) != maxSchemaColumns {
		t.Errorf("the schema has %d columns, expected %d including attr.common",
			len(openedFile.Schema().Columns()), maxSchemaColumns)
	}
}

func TestDuckDBReadsEveryColumn(t *testing.T) {
	if _, err := exec.LookPath("duckdb"); err != nil {
		t.Skip("duckdb is not in PATH")
	}
	for seed := range uint64(10) {
		g := newGenerator(seed)
		spans := g.drawBlock("tenant", model.Traces, 3000)
		file := encodeBlocks(t, spans, g.drawBlock("tenant", model.Logs, 3000),
			g.drawBlock("tenant", model.Metrics, 3000))
		path := filepath.Join(t.TempDir(), "part.parquet")
		checkNoError(t, os.WriteFile(path, file.Data, 0o600))
		output, err := exec.CommandContext(t.Context(), "duckdb", "-csv", "-noheader", "-c", fmt.Sprintf(
			`CREATE TABLE part AS FROM '%s'; SELECT service, name, duration_ns, decode(trace_id) FROM part WHERE `+
				`signal = 'traces'`, path)).CombinedOutput()
		if err != nil {
			t.Fatalf("duckdb failed with error=%v: %s", err, output)
		}
		var expected []string
		for row := range spans.RowCount {
			expected = append(expected, fmt.Sprintf("%s,%s,%d,%s", spans.GetOrigin(row).Service,
				spans.FindColumn(block.ColumnName, block.String).GetRowBytes(row),
				spans.FindColumn(block.ColumnDuration, block.Int).GetRowInt(row),
				spans.FindColumn(block.ColumnTraceID, block.Bytes).GetRowBytes(row)))
		}
		actual := strings.Split(strings.TrimSpace(strings.ReplaceAll(string(output), `"`, "")), "\n")
		checkEqual(t, "rows", slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(actual)))
	}
}
