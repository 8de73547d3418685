// Package export writes all pages of a query as JSON lines, CSV or Parquet.
package export

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

// A page is also a Parquet row group. Large pages are faster, because each decodes every block that spans its times.
const (
	firstPageRowCount = 10_000
	targetPageBytes   = 96 << 20
)

// Format is a file format.
type Format struct {
	Name        string // Also the file name extension.
	ContentType string
	newEncoder  func(output io.Writer, columns []column) encoder
}

type encoder interface {
	writeRows(rows []query.Row) error
	finish() error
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
		return Format{}, model.Errorf(model.CodeInvalidArgument, "format=%q is not one of jsonl, csv, parquet, otlp", name)
	}
}

// Write writes the result of request. request.Limit limits the total number of rows, unless it is zero.
// Write calls open, once, only after the first page has succeeded.
func Write(ctx context.Context, engine *query.Engine, snapshot catalog.Snapshot, request query.Request, format Format, open func() io.Writer) error {
	pages := make(chan []query.Row)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(pages)
		return readPages(ctx, engine, snapshot, request, pages)
	})
	var output encoder
	group.Go(func() error {
		for rows := range pages {
			if output == nil {
				output = format.newEncoder(open(), listColumns(&request))
			}
			if err := output.writeRows(rows); err != nil {
				return err
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return output.finish()
}

// readPages sends at least one page, unless it fails.
func readPages(ctx context.Context, engine *query.Engine, snapshot catalog.Snapshot, request query.Request, pages chan<- []query.Row) error {
	remainingCount := cmp.Or(request.Limit, math.MaxInt)
	for rowCount := firstPageRowCount; ; {
		request.Limit = min(rowCount, remainingCount)
		result, err := engine.Execute(ctx, snapshot, request)
		if err != nil {
			return err
		}
		select {
		case pages <- result.Rows:
		case <-ctx.Done():
			return ctx.Err()
		}
		if remainingCount -= len(result.Rows); result.NextCursor == "" || remainingCount == 0 {
			return nil
		}
		sizeBytes := 0
		for index := range result.Rows {
			sizeBytes += len(result.Rows[index].JSON)
		}
		request.Cursor, rowCount = result.NextCursor, min(max(targetPageBytes/(sizeBytes/len(result.Rows)), 1), query.MaxLimit)
	}
}

type lineEncoder struct{ output *bufio.Writer }

func newLineEncoder(output io.Writer, _ []column) encoder {
	const bufferBytes = 256 << 10
	return lineEncoder{bufio.NewWriterSize(output, bufferBytes)}
}

func (e lineEncoder) writeRows(rows []query.Row) error {
	for index := range rows {
		// Flush returns the first error of a write.
		_, _ = e.output.Write(rows[index].JSON)
		_ = e.output.WriteByte('\n')
	}
	return e.output.Flush()
}

func (lineEncoder) finish() error { return nil }
