package block_test

import (
	"encoding/binary"
	"slices"
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

// convertToRecords returns the rows of a block that has only times, origins, bodies, templates and attributes. Each is
// preceded by a removed row.
func convertToRecords(source *block.Block) *block.Records {
	records := block.NewRecords(source.Tenant, source.Signal, source.SizeBytes())
	fields := map[block.Field]string{block.FieldOrigin: block.ColumnOrigin, block.FieldBody: block.ColumnBody,
		block.FieldTemplate: block.ColumnTemplate}
	var keys block.InternTable
	appendValue := func(field block.Field, value block.Value) {
		for _, element := range value.List {
			value.Bytes = binary.LittleEndian.AppendUint64(value.Bytes, uint64(element))
		}
		if value.Type <= block.Bool {
			records.AppendNumber(field, value.Type, value.Int)
		} else {
			records.AppendBytes(field, value.Type, value.Bytes)
		}
	}
	for row, timeNanos := range source.GetTimes() {
		records.BeginRow(-1)
		appendValue(block.FieldName, block.NewString("removed"))
		records.RemoveLastRow()
		records.BeginRow(timeNanos)
		for field, name := range fields {
			if value, exists := source.FindValue(name, row); exists {
				appendValue(field, value)
			}
		}
		for _, attribute := range source.ListAttributes(row) {
			_, field := records.InternAttributeKey(&keys, []byte(attribute.Key))
			appendValue(field, attribute.Value)
		}
	}
	return records
}

func TestAppendRecordsEqualsAppendBlock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		actual, expected := block.NewBuilder("tenant", model.Traces), block.NewBuilder("tenant", model.Traces)
		for logIndex := range rapid.Uint64Range(1, 4).Draw(t, "batch count") {
			var rows []blocktest.Row
			for index, row := range drawRows(t) {
				rows = append(rows, blocktest.Row{
					"time": row["time"], "service": row["service"], "body": row["body"],
					"attr.dense":                     strconv.Itoa(index),
					"attr." + strconv.Itoa(index%50): row["body"],
				})
			}
			source := blocktest.Build("tenant", model.Traces, rows...)
			records := convertToRecords(source)
			actual.AppendRecords(records, logIndex)
			expected.AppendBlock(blocktest.AddLogIndex(source, logIndex))
			records.Release()
		}
		snapshot := actual.Snapshot()
		if err := snapshot.Validate(); err != nil {
			t.Fatal(err)
		}
		actualRows, expectedRows := blocktest.FormatRows(snapshot), blocktest.FormatRows(expected.Snapshot())
		if !slices.Equal(actualRows, expectedRows) {
			t.Errorf("rows = %q, expected %q", actualRows, expectedRows)
		}
		checkBuilderSize(t, actual)
	})
}

func TestBuilderKeepsTheValuesOfALargeDictionary(t *testing.T) {
	rows := make([]blocktest.Row, 6000)
	for index := range rows {
		rows[index] = blocktest.Row{"attr.few": strconv.Itoa(index % 500), "attr.many": strconv.Itoa(index % 2500)}
	}
	builtBlock := blocktest.Build("tenant", model.Traces, rows...)
	for index, row := range rows {
		actual := string(builtBlock.FindColumn("attr.many", block.String).GetBytes(index))
		if actual != row["attr.many"] {
			t.Fatalf("row=%d has value=%q, expected %q", index, actual, row["attr.many"])
		}
	}
	if entryCount := builtBlock.FindColumn("attr.few", block.String).Dictionary.Len(); entryCount != 500 {
		t.Errorf("entry_count=%d, expected 500", entryCount)
	}
}

func TestInternTableNumbersDistinctValues(t *testing.T) {
	var table block.InternTable
	rapid.Check(t, func(t *rapid.T) {
		var dictionary block.Dictionary
		table.Reset(0)
		codes := map[string]uint32{}
		for _, value := range rapid.SliceOfN(rapid.StringMatching(`a{0,20}[\x00b]{0,3}a{0,2}`), 300, 300).Draw(t,
			"values") {
			if _, isKnown := codes[value]; !isKnown {
				codes[value] = uint32(len(codes))
			}
			code := table.Intern(&dictionary, []byte(value))
			if code != codes[value] || string(dictionary.Get(code)) != value {
				t.Fatalf("Intern(%q) = %d, expected %d", value, code, codes[value])
			}
		}
	})
}

func TestLongSeriesOfOneBatchAreCopiedOnce(t *testing.T) {
	const seriesCount, seriesBytes = 70, 1 << 20
	records, series := block.NewRecords("tenant", model.Metrics, 0), make([]byte, seriesBytes)
	for index := range seriesCount {
		series[0] = byte(index)
		records.BeginRow(1)
		records.AppendBytes(block.FieldSeries, block.Bytes, series)
	}
	builder := block.NewBuilder("tenant", model.Metrics)
	builder.AppendRecords(records, 1)
	if actual := builder.GetCapacityBytes(); actual < seriesCount*seriesBytes || actual > (seriesCount+1)*seriesBytes {
		t.Errorf("capacity_bytes=%d, expected about %d", actual, seriesCount*seriesBytes)
	}
	checkBuilderSize(t, builder)
}
