package logql

import (
	"context"
	"math/big"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/logql/syntax"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

// A count of lines that reads only their service and level comes from the query.CountIndex.

// newCountPipeline returns a pipeline for lines that have only those two labels, or nil if p needs more.
func (p *program) newCountPipeline(ctx context.Context) *pipeline {
	function, grouping := p.aggregation.Function, p.Samples.Grouping
	if function != "count_over_time" && function != "rate" && function != "absent_over_time" ||
		grouping == nil || grouping.IsWithout {
		return nil
	}
	counting := &pipeline{ctx: ctx, demand: demand{names: map[string]bool{}}, changesLabels: true}
	counting.demand.addNames(grouping.Names...)
	for _, parsedStage := range p.log.Stages {
		filter, isLabelFilter := parsedStage.(*syntax.LabelFilter)
		selection, isSelection := parsedStage.(*syntax.LabelSelection)
		if isSelection && dropsOnlyErrors(selection) {
			continue
		}
		_, isLineFilter := parsedStage.(*syntax.LineFilter) // An empty one adds nothing.
		if !isSelection && !isLineFilter && (!isLabelFilter || canSetError(filter)) || counting.addStage(parsedStage) != nil {
			return nil
		}
	}
	for _, matcher := range p.log.Matchers {
		if matcher.Name != labelService || NamesUnknownService(matcher) {
			return nil
		}
	}
	for name := range counting.demand.names {
		if name != labelService && name != labelLevel {
			return nil
		}
	}
	if counting.demand.needsText || len(counting.filters) > 0 {
		return nil
	}
	return counting
}

// dropsOnlyErrors recognizes the stage that Grafana adds to a count. No line has an error without a parser.
func dropsOnlyErrors(selection *syntax.LabelSelection) bool {
	return !selection.IsKeep && !slices.ContainsFunc(selection.Matchers, func(matcher *labels.Matcher) bool {
		return matcher.Name != labelError && matcher.Name != labelErrorDetails ||
			matcher.Type != labels.MatchRegexp || matcher.Value != ".*"
	})
}

// findCommonStep returns the greatest duration of which both ends of all windows are multiples, or 0 for one window.
func (p *program) findCommonStep() int64 {
	steps := &p.Samples.Steps
	if steps.Count == 1 {
		return 0
	}
	divisor := new(big.Int).GCD(nil, nil, big.NewInt(steps.StartNanos), big.NewInt(steps.IntervalNanos))
	return divisor.GCD(nil, nil, divisor, big.NewInt(int64(p.aggregation.Range))).Int64()
}

// aggregateCounts returns a table with the lines of request that the index has counted, which can be none, and the
// ranges of the others.
func (e *Engine) aggregateCounts(
	ctx context.Context, snapshot catalog.Snapshot, p *program, request query.ScanRequest, memory *growingReservation,
) (t *table, omittedRanges []model.TimeRange, err error) {
	t, counting := p.newTable(), p.newCountPipeline(ctx)
	if counting == nil {
		return t, []model.TimeRange{request.Times}, nil
	}
	countRequest := query.CountRequest{
		Signal: model.Logs, Field: query.CountByLevel, Times: request.Times, StepNanos: p.findCommonStep(),
		SeparatesStepStarts: true,
	}
	for _, matcher := range p.log.Matchers {
		if services := listAcceptedValues(matcher); len(services) > 0 {
			countRequest.Services = services
		}
	}
	var mutex sync.Mutex
	omittedRanges, isCounted, err := e.queries.VisitCounts(ctx, snapshot, countRequest,
		func(service string, counts []query.Count) error {
			mutex.Lock()
			defer mutex.Unlock()
			p.addCounts(t, counting, service, counts)
			return memory.growTo(t.sizeBytes)
		})
	if !isCounted {
		return p.newTable(), []model.TimeRange{request.Times}, err
	}
	return t, omittedRanges, nil
}

func (p *program) addCounts(t *table, counting *pipeline, service string, counts []query.Count) {
	stream := []Label{{Name: labelService, Value: service}}
	if !matchStream(p.log.Matchers, stream) {
		return
	}
	var labelSet []byte
	var isKept bool
	for index, count := range counts {
		if index == 0 || count.Value != counts[index-1].Value {
			level := Label{Name: labelLevel, Value: count.Value, Category: CategoryMetadata}
			current := line{labels: []Label{stream[0], level}, stream: stream, demand: &counting.demand}
			isKept = counting.process(&current)
			labelSet = appendLabelSet(labelSet[:0], p.selectSeriesLabels(&current, ""))
		}
		if steps, _ := p.findSteps(count.TimeNanos); isKept && steps.first <= steps.last {
			t.getAccumulator(t.getSeries(labelSet), steps).count += uint64(count.RecordCount)
		}
	}
}
