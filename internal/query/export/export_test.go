package export

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

func TestParquetBytesDoNotDependOnPageSizes(t *testing.T) {
	rows := make([]query.Row, 80_000)
	for index := range rows {
		rows[index].JSON = fmt.Appendf(nil, `{"time":"%s","body":"%s"}`, model.Time(index),
			strings.Repeat("x", index%2000))
	}
	encodePages := func(pageSize int) []byte {
		var output bytes.Buffer
		encoder := newParquetEncoder(&output, listColumns(&query.Request{Signal: model.Logs}))
		for page := range slices.Chunk(rows, pageSize) {
			if err := encoder.writeRows(context.Background(), page); err != nil {
				t.Fatal(err)
			}
		}
		if err := encoder.finish(context.Background()); err != nil {
			t.Fatal(err)
		}
		return output.Bytes()
	}
	expected := encodePages(len(rows))
	for _, pageSize := range []int{333, 10_000} {
		if actual := encodePages(pageSize); !bytes.Equal(actual, expected) {
			t.Errorf("page_size=%d gives another file, of size_bytes=%d instead of %d",
				pageSize, len(actual), len(expected))
		}
	}
	file, err := parquet.OpenFile(bytes.NewReader(expected), int64(len(expected)))
	if err != nil {
		t.Fatal(err)
	}
	if file.NumRows() != int64(len(rows)) || len(file.RowGroups()) != 2 {
		t.Errorf("row_count=%d and row_group_count=%d, expected %d and 2", file.NumRows(), len(file.RowGroups()),
			len(rows))
	}
}

func TestCSVRowWithOnlyANullIsNoEmptyLine(t *testing.T) {
	var output bytes.Buffer
	request := query.Request{Aggregates: []query.Aggregate{{Op: "avg", Field: "value"}}}
	rows := []query.Row{{JSON: []byte(`{"group":{},"values":[null]}`), Values: []float64{0}}}
	err := newCSVEncoder(&output, listColumns(&request)).writeRows(t.Context(), rows)
	if expected := "avg_value\n\"\"\n"; err != nil || output.String() != expected {
		t.Errorf("output=%q err=%v, expected %q", output.String(), err, expected)
	}
}
