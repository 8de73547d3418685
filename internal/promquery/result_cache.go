package promquery

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/wire"
)

// A result is cached by the request and the exact parts and log ranges that it can read, so equal requests share one
// evaluation, and no late row, erasure, expiry or pin can meet a stale entry. See journal/promql-result-cache.md.

// maxCachedResultBytes bounds the copy of one result.
const maxCachedResultBytes = 8 << 20

// Result is the outcome of an expression. Its Value can be shared, and must not be modified.
type Result struct {
	Value           parser.Value
	Warnings, Infos []string

	conflictCount int64
}

// cachedRequest is one call of EvaluateCached.
type cachedRequest struct {
	*Reader
	text          string
	steps         Steps
	lookbackDelta time.Duration

	startMillis, endMillis int64         // The inclusive range of its samples.
	rows                   *query.RowSet // Of that range and its margins. Nil if the request bypasses the cache.
	isExtensible           bool          // See canExtend.
}

// EvaluateCached is Evaluate for a Reader without an overlay. It reuses the results of other requests.
func (r *Reader) EvaluateCached(
	ctx context.Context, text string, steps Steps, lookbackDelta time.Duration,
) (Result, error) {
	if lookbackDelta <= 0 {
		lookbackDelta = defaultLookbackDelta
	}
	c := &cachedRequest{Reader: r, text: text, steps: steps, lookbackDelta: lookbackDelta}
	if err := c.describeRows(ctx); err != nil {
		return Result{}, model.AsError(ClassifyRefusal(err))
	}
	if c.rows == nil {
		value, notes, err := r.Evaluate(ctx, text, steps, lookbackDelta)
		warnings, infos := notes.AsStrings(text, 0, 0)
		return Result{Value: value, Warnings: warnings, Infos: infos}, err
	}
	result, err := c.getResult(ctx)
	result.Warnings, result.Infos = slices.Clone(result.Warnings), slices.Clone(result.Infos)
	if warning := r.describeExpiry(c.startMillis); warning != "" {
		result.Warnings = append(result.Warnings, warning)
	}
	return result, err
}

// describeRows leaves the errors of an invalid expression to Evaluate.
func (c *cachedRequest) describeRows(ctx context.Context) (err error) {
	expression, parseErr := c.engine.parser.ParseExpr(c.text)
	if parseErr != nil || callsFunction(expression, "info") { // That reads series which no selector names.
		return nil //nolint:nilerr // See above.
	}
	c.isExtensible = c.steps.count() >= minExtendedStepCount && canExtend(expression)
	statement := &parser.EvalStmt{
		Start: time.UnixMilli(c.steps.Start), End: time.UnixMilli(c.steps.End), LookbackDelta: c.lookbackDelta,
		Interval: time.Duration(c.steps.Interval) * time.Millisecond,
	}
	selectors := parser.ExtractSelectors(expression)
	statement.Expr, parseErr = promql.PreprocessExpr(expression, statement.Start, statement.End, statement.Interval)
	if parseErr != nil || len(selectors) == 0 {
		return nil //nolint:nilerr // See above.
	}
	var services []string
	for _, matchers := range selectors {
		jobServices := ListJobServices(findJob(matchers))
		if services = append(services, jobServices...); jobServices == nil {
			services = nil
			break
		}
	}
	slices.Sort(services)
	c.startMillis, c.endMillis = promql.FindMinMaxTime(statement)
	times := convertTimeRange(c.startMillis-defaultLookbackDelta.Milliseconds()-marginMillis, c.endMillis+marginMillis)
	c.rows, err = c.engine.storage.DescribeRows(ctx, c.snapshot, model.Metrics, slices.Compact(services), times)
	return err
}

func callsFunction(expression parser.Expr, names ...string) (isCalled bool) {
	parser.Inspect(expression, func(node parser.Node, _ []parser.Node) error {
		call, isCall := node.(*parser.Call)
		isCalled = isCalled || isCall && slices.Contains(names, call.Func.Name)
		return nil
	})
	return isCalled
}

func (c *cachedRequest) getKey(fields ...any) xxh3.Uint128 {
	return xxh3.Hash128(wire.Marshal(append(fields,
		c.snapshot.Tenant, c.snapshot.Epoch.ClusterVersion, []byte(c.text), c.lookbackDelta, c.steps.Interval)))
}

// getResult shares neither an error, which can depend on the memory of its request, nor a large result. Each of the
// waiting requests then evaluates the expression itself.
func (c *cachedRequest) getResult(ctx context.Context) (result Result, err error) {
	isEvaluated := false
	key := c.getKey("result", c.steps.Start, c.steps.End, c.rows.Hash)
	cached, waitErr := c.engine.storage.GetEvaluationCache().GetOrCompute(ctx, key,
		func(ctx context.Context) (any, int64, error) {
			var sizeBytes int64
			result, sizeBytes, err = c.computeResult(ctx)
			if isEvaluated = true; err != nil || sizeBytes > maxCachedResultBytes {
				return nil, 0, ctx.Err()
			}
			return result, sizeBytes, nil
		})
	shared, isShared := cached.(Result)
	switch {
	case isEvaluated:
		return result, err
	case waitErr != nil:
		return Result{}, model.AsError(waitErr)
	case isShared:
		c.conflictCount.Add(shared.conflictCount)
		return shared, nil
	default:
		result, _, err = c.computeResult(ctx)
		return result, err
	}
}

// computeResult returns a result that outlives c, unless its size exceeds maxCachedResultBytes.
func (c *cachedRequest) computeResult(ctx context.Context) (result Result, sizeBytes int64, err error) {
	var streams streamSet
	isExtended := false
	if c.isExtensible {
		result, streams, isExtended = c.extendGraph(ctx)
	}
	if !isExtended {
		if result, streams, err = c.evaluateSteps(ctx, c.steps); err != nil {
			return Result{}, 0, err
		}
	}
	if sizeBytes = measureResult(result); sizeBytes > maxCachedResultBytes {
		return result, sizeBytes, nil
	}
	if matrix, isMatrix := result.Value.(promql.Matrix); isMatrix && !isExtended {
		matrix = slices.Clone(matrix) // The engine reuses the memory of its points.
		for index := range matrix {
			matrix[index].Floats = slices.Clone(matrix[index].Floats)
		}
		result.Value = matrix
	}
	if c.isExtensible {
		c.storeGraph(result, streams, sizeBytes)
	}
	return result, sizeBytes, nil
}

// evaluateSteps also returns the streams that it has read, if c.isExtensible. They count as ambiguous if the result has
// more than floats.
func (c *cachedRequest) evaluateSteps(ctx context.Context, steps Steps) (result Result, _ streamSet, err error) {
	var streams streamSet
	if c.isExtensible {
		c.streams = &streams
		defer func() { c.streams = nil }()
	}
	previousConflictCount := c.GetConflictCount()
	value, notes, _, err := c.evaluateText(ctx, c.text, steps, c.lookbackDelta)
	result.Value, result.conflictCount = value, c.GetConflictCount()-previousConflictCount
	result.Warnings, result.Infos = notes.AsStrings(c.text, 0, 0)
	streams.isAmbiguous = streams.isAmbiguous || len(notes) > 0 || result.conflictCount > 0
	return result, streams, err
}

// measureResult returns more than maxCachedResultBytes for a result with native histograms, which is not copied.
func measureResult(result Result) int64 {
	const seriesBytes = 96
	sizeBytes := seriesBytes
	for _, text := range slices.Concat(result.Warnings, result.Infos) {
		sizeBytes += len(text)
	}
	switch value := result.Value.(type) {
	case promql.Matrix:
		for _, series := range value {
			sizeBytes += seriesBytes + int(series.Metric.ByteSize()) + len(series.Floats)*bytesPerPoint +
				min(len(series.Histograms), 1)*maxCachedResultBytes
		}
	case promql.Vector:
		for _, element := range value {
			if sizeBytes += seriesBytes + int(element.Metric.ByteSize()); element.H != nil {
				sizeBytes += maxCachedResultBytes
			}
		}
	}
	return int64(sizeBytes)
}
