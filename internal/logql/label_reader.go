package logql

import (
	"context"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/logql/syntax"
)

// LabelReader applies a log query to single rows of one block. It is not safe for concurrent use.
type LabelReader struct {
	source   *syntax.LogQuery
	pipeline *pipeline
	reader   *lineReader
}

// NewLabelReader returns a reader, which the caller must close.
func NewLabelReader(ctx context.Context, source *syntax.LogQuery, rows *block.Block) (*LabelReader, error) {
	// No query engine has filtered rows, so each filter must be a stage, as it is after a change of the line.
	p := &pipeline{ctx: ctx, changesText: true, changesLabels: true, demand: demand{
		names: map[string]bool{}, needsText: true, needsStream: true, needsMetadata: true, needsParsed: true,
	}}
	for _, parsedStage := range source.Stages {
		if err := p.addStage(parsedStage); err != nil {
			return nil, err
		}
	}
	return &LabelReader{source, p, newLineReader(ctx, rows, &p.demand)}, nil
}

// ReadLabels returns the labels of row after all stages. With appliesFilters, it returns nil if the query drops row. The
// error is that of a limit or of the context.
func (r *LabelReader) ReadLabels(row int, appliesFilters bool) (labels map[string]string, err error) {
	defer admission.RecoverPanic(&err)
	current := r.reader.readLine(row)
	if appliesFilters && (!matchStream(r.source.Matchers, current.stream) || !r.pipeline.process(current)) {
		return labels, nil
	}
	for index := 0; !appliesFilters && index < len(r.pipeline.stages); index++ {
		r.pipeline.stages[index](current)
	}
	labels = make(map[string]string, len(current.labels))
	for _, label := range current.labels {
		labels[label.Name] = label.Value
	}
	return labels, nil
}

// Close releases the memory of r.
func (r *LabelReader) Close() { r.reader.close() }
