package promquery

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/strutil"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/dfa"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

const (
	maxExpressionBytes = 256 << 10
	// maxOperationCount bounds parsing, which is quadratic in the depth of an expression and cannot be interrupted.
	maxOperationCount = 2000
	// enginePointBytes is the memory of a point in Prometheus's engine: as the input of an operation, and as its
	// output.
	enginePointBytes = 2 * bytesPerPoint
	// reservationStepBytes keeps the charge for each series off the mutex of the node's pool.
	reservationStepBytes = 64 << 10
)

// limitedParser is a parser.Parser that checks the size of its input first.
type limitedParser struct{ parser.Parser }

func (p limitedParser) ParseExpr(text string) (parser.Expr, error) {
	if err := checkExpressionSize(text, new(dfa.Budget)); err != nil {
		return nil, err
	}
	return p.Parser.ParseExpr(text)
}

func (p limitedParser) ParseMetricSelectors(texts []string) ([][]*labels.Matcher, error) {
	if err := checkExpressionSize(strings.Join(texts, "\n"), new(dfa.Budget)); err != nil {
		return nil, err
	}
	return p.Parser.ParseMetricSelectors(texts)
}

// ReserveRegexMemory is kernel.ReserveRegexMemory for the expressions or selectors that a request is about to parse.
func ReserveRegexMemory(ctx context.Context, texts []string) (release func(), err error) {
	var patterns dfa.Budget
	for _, text := range texts {
		if checkExpressionSize(text, &patterns) != nil {
			break // The parser reports the error.
		}
	}
	return kernel.ReserveRegexMemory(ctx, patterns.EstimateMemoryBytes())
}

// checkExpressionSize adds the regular expressions of text to patterns.
func checkExpressionSize(text string, patterns *dfa.Budget) error {
	if len(text) > maxExpressionBytes {
		return fmt.Errorf("the expression has size_bytes=%d, above limit_bytes=%d", len(text), maxExpressionBytes)
	}
	var item parser.Item
	operationCount, isInSelector := 0, false
	for lexer := parser.Lex(text); operationCount <= maxOperationCount; {
		followsRegexOperator := item.Typ == parser.EQL_REGEX || item.Typ == parser.NEQ_REGEX
		lexer.NextItem(&item)
		switch {
		case item.Typ == parser.EOF || item.Typ == parser.ERROR:
			return nil
		case item.Typ == parser.LEFT_BRACE || item.Typ == parser.RIGHT_BRACE:
			isInSelector = item.Typ == parser.LEFT_BRACE
		case item.Typ == parser.STRING && (followsRegexOperator || !isInSelector): // Or an argument of label_replace.
			pattern, _ := strutil.Unquote(item.Val) // The parser reports the error.
			if err := patterns.Add(pattern); err != nil {
				return err
			}
		case item.Typ == parser.LEFT_PAREN || item.Typ == parser.LEFT_BRACKET ||
			(item.Typ.IsOperator() && !isInSelector):
			operationCount++
		}
	}
	return fmt.Errorf("the expression has more than %d operators, ranges and parentheses", maxOperationCount)
}

// reserveBytes reserves memory until Close, or releases a negative size. On an error it reserves nothing.
func (r *Reader) reserveBytes(sizeBytes int) error {
	r.memoryMutex.Lock()
	defer r.memoryMutex.Unlock()
	roundUp := func(total int64) int64 { return (total + reservationStepBytes - 1) &^ (reservationStepBytes - 1) }
	chargedBytes := r.chargedBytes + int64(sizeBytes)
	if err := r.memory.Reserve(roundUp(chargedBytes) - roundUp(r.chargedBytes)); err != nil {
		return ClassifyRefusal(err)
	}
	r.chargedBytes = chargedBytes
	return nil
}

// ClassifyRefusal turns a reservation above the limit of one request into CodeTooLarge, which Prometheus's API reports
// as a failed execution and not as an invalid expression.
func ClassifyRefusal(err error) error {
	if admission.IsOverRequestLimit(err) {
		return model.Errorf(model.CodeTooLarge, "%v", err)
	}
	return err
}

// estimateBuiltLabelBytes returns the size of the longest value that label_join and label_replace build in node.
func estimateBuiltLabelBytes(node parser.Node) (sizeBytes int) {
	const storedValueBytes, maxValueBytes = 32, 1 << 24 // Prometheus refuses a longer value.
	for child := range parser.ChildrenIter(node) {
		sizeBytes = max(sizeBytes, estimateBuiltLabelBytes(child))
	}
	call, isCall := node.(*parser.Call)
	if !isCall || (call.Func.Name != "label_join" && call.Func.Name != "label_replace") {
		return sizeBytes
	}
	sizeBytes = max(sizeBytes, storedValueBytes)
	literal := call.Args[2].String() // The separator or the replacement.
	if call.Func.Name == "label_join" {
		return min(max(len(call.Args)-3, 1)*(sizeBytes+len(literal)), maxValueBytes)
	}
	return min(max(strings.Count(literal, "$"), 1)*sizeBytes+len(literal), maxValueBytes)
}

// engineSelector is one selector that Prometheus's engine reads.
type engineSelector struct {
	ctx      context.Context
	reader   *Reader
	hints    storage.SelectHints
	node     *parser.VectorSelector // Nil for an info metric.
	iterator *sampleIterator        // Of the series that the engine has opened last.
}

// admittedSeries is where Prometheus's engine, which has no hook for either, yields and reserves memory.
type admittedSeries struct {
	storage.Series
	*engineSelector
}

func (s *admittedSeries) Iterator(buffer chunkenc.Iterator) chunkenc.Iterator {
	iterator := s.Series.Iterator(buffer).(*sampleIterator)
	s.iterator = iterator
	if s.node != nil && s.node.Smoothed {
		iterator.yieldContext = s.ctx
	}
	err := admission.Yield(s.ctx)
	if err == nil && len(iterator.samples) > 0 {
		err = s.reader.reserveBytes(s.estimateResultBytes(iterator.samples))
	}
	if err != nil {
		iterator.samples, iterator.err = nil, storageError{err}
	}
	return iterator
}

// estimateResultBytes returns the memory of the points that the engine derives from the samples of one series.
func (s *engineSelector) estimateResultBytes(samples []sample) int {
	last, pointCount, pointBytes := samples[len(samples)-1], 1, enginePointBytes
	if s.hints.Step > 0 {
		windowMillis := cmp.Or(s.hints.Range, s.reader.lookbackMillis)
		if s.node != nil && s.node.Smoothed {
			windowMillis = s.hints.Range + 2*s.reader.lookbackMillis
		} else if s.node != nil && s.node.Anchored {
			windowMillis = s.hints.Range + s.reader.lookbackMillis
		}
		spanMillis := min(last.time-samples[0].time+windowMillis, s.hints.End-s.hints.Start-windowMillis+1)
		pointCount += int(max(spanMillis, 0) / s.hints.Step)
	} else if s.hints.Range > 0 && s.hints.Func == "" {
		pointCount = len(samples)
	}
	if last.histogram != nil {
		pointBytes += 2 * last.histogram.Size()
	}
	return pointCount*pointBytes + s.reader.builtLabelBytes
}

// checkSampleCount applies the limit of one selector, unless r reads a subset of its series.
func (r *Reader) checkSampleCount(sampleCount int) error {
	if limit := r.engine.maxSelectedSampleCount; sampleCount > limit && r.subset == (seriesSubset{}) {
		return model.Errorf(model.CodeTooLarge,
			"a selector has more than max_samples=%d; select fewer series or a shorter range", limit)
	}
	return nil
}
