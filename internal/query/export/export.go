// Package export writes all pages of a query as JSON lines, CSV or Parquet.
package export

import (
	"bufio"
	"context"
	"io"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

// Format is a file format.
type Format struct {
	Name        string // Also the file name extension.
	ContentType string
	newEncoder  func(output io.Writer, columns []column) encoder
}

type encoder interface {
	writeRows(ctx context.Context, rows []query.Row) error
	finish(ctx context.Context) error
}

// ParseFormat returns the format with the given name: jsonl (also for ""), csv or parquet.
func ParseFormat(name string) (Format, error) {
	switch name {
	case "", "jsonl":
		return Format{"jsonl", "application/jsonl", newLineEncoder}, nil
	case "csv":
		return Format{name, "text/csv; charset=utf-8", newCSVEncoder}, nil
	case "parquet":
		return Format{name, "application/vnd.apache.parquet", newParquetEncoder}, nil
	default:
		return Format{}, model.Errorf(model.CodeInvalidArgument, "format=%q is not one of jsonl, csv, parquet, otlp",
			name)
	}
}

// Write writes the result of request. request.Limit limits the total number of rows, unless it is zero.
// Write calls open, once, only after the first page has succeeded.
func Write(
	ctx context.Context, engine *query.Engine, snapshot catalog.Snapshot, request query.Request, format Format,
	open func() io.Writer,
) error {
	var output encoder
	err := engine.StreamRows(ctx, snapshot, request, func(rows []query.Row) error {
		if output == nil {
			output = format.newEncoder(open(), listColumns(&request))
		}
		return output.writeRows(ctx, rows)
	})
	if err != nil {
		return err
	}
	return output.finish(ctx)
}

type lineEncoder struct{ output *bufio.Writer }

func newLineEncoder(output io.Writer, _ []column) encoder {
	const bufferBytes = 256 << 10
	return lineEncoder{bufio.NewWriterSize(output, bufferBytes)}
}

func (e lineEncoder) writeRows(_ context.Context, rows []query.Row) error {
	for index := range rows {
		// Flush returns the first error of a write.
		_, _ = e.output.Write(rows[index].JSON)
		_ = e.output.WriteByte('\n')
	}
	return e.output.Flush()
}

func (lineEncoder) finish(context.Context) error { return nil }
