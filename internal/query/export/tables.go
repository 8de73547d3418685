package export

import (
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"io"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/query"
)

// batchEncoder converts consecutive rows, and holds the result until flush writes it.
type batchEncoder interface {
	convert(rows []query.Row) error
	flush() error
}

// batchEncoderCount batches are converted at once, because splitting rows into cells costs more than producing them.
const batchEncoderCount = 4

// batchBytes is the size of the rows of a batch, as JSON.
const batchBytes = 512 << 10

// divideRows returns the full batches of rows, and the remaining rows.
func divideRows(rows []query.Row) (batches [][]query.Row, remainder []query.Row) {
	first, sizeBytes := 0, 0
	for index := range rows {
		sizeBytes += len(rows[index].JSON)
		if sizeBytes >= batchBytes {
			batches, first, sizeBytes = append(batches, rows[first:index+1]), index+1, 0
		}
	}
	return batches, rows[first:]
}

// encodeBatches writes batches in order. Each encoder converts its next batch while the others write theirs.
func encodeBatches(ctx context.Context, batches [][]query.Row, encoders []batchEncoder) error {
	group, ctx := admission.NewGroup(ctx)
	isWritten := make(chan struct{})
	close(isWritten)
	group.SetLimit(len(encoders)) // Batches end in order, so the encoder of a new one is free.
	var writeErr error            // Guarded by the turn to write.
	for index, batch := range batches {
		current := encoders[index%len(encoders)]
		isPreviousWritten, isCurrentWritten := isWritten, make(chan struct{})
		isWritten = isCurrentWritten
		group.Go(func() (err error) {
			defer close(isCurrentWritten)
			err = admission.Run(ctx, func(context.Context) error { return current.convert(batch) })
			if <-isPreviousWritten; writeErr == nil && err == nil {
				err = current.flush()
			}
			writeErr = cmp.Or(writeErr, err)
			return err
		})
	}
	return group.Wait()
}

type csvEncoder struct {
	output  io.Writer
	header  []string // Nil once it is written.
	batches []batchEncoder
}

func newCSVEncoder(output io.Writer, columns []column) encoder {
	e := &csvEncoder{output: output}
	for _, c := range columns {
		e.header = append(e.header, c.name)
	}
	for range batchEncoderCount {
		e.batches = append(e.batches, &csvBatch{output: output, splitter: newRowSplitter(columns)})
	}
	return e
}

func (e *csvEncoder) writeRows(ctx context.Context, rows []query.Row) error {
	if e.header != nil {
		if err := csv.NewWriter(e.output).WriteAll([][]string{e.header}); err != nil {
			return err
		}
		e.header = nil
	}
	batches, remainder := divideRows(rows)
	return encodeBatches(ctx, append(batches, remainder), e.batches)
}

func (*csvEncoder) finish(ctx context.Context) error { return nil }

type csvBatch struct {
	output   io.Writer
	splitter *rowSplitter
	encoded  bytes.Buffer
}

func (b *csvBatch) convert(rows []query.Row) error {
	writer, fields := csv.NewWriter(&b.encoded), make([]string, len(b.splitter.columns))
	for rowIndex := range rows {
		b.splitter.text = b.splitter.text[:0]
		for index, cell := range b.splitter.split(&rows[rowIndex]) {
			fields[index] = escapeFormula(string(cell))
		}
		if len(fields) == 1 && fields[0] == "" { // Readers skip an empty line.
			writer.Flush()
			b.encoded.WriteString("\"\"\n")
		} else if err := writer.Write(fields); err != nil {
			return err
		}
	}
	writer.Flush()
	return writer.Error()
}

// escapeFormula prefixes an apostrophe to text that a spreadsheet would evaluate.
func escapeFormula(text string) string {
	if len(text) < 2 || strings.IndexByte("=+-@\t\r", text[0]) < 0 {
		return text
	}
	if _, err := strconv.ParseFloat(text, 64); err == nil {
		return text
	}
	return "'" + text
}

func (b *csvBatch) flush() error {
	_, err := b.encoded.WriteTo(b.output)
	return err
}
