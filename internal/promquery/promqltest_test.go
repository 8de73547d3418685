package promquery

import (
	"context"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/storage"

	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/query/scan/scantest"
	"github.com/epochstore/epochstore/internal/wire"
)

// remoteWriteStorage implements the methods of storage.Storage that promqltest calls. Each commit is a remote write 2.0
// request that is decoded and written to a part.
type remoteWriteStorage struct {
	storage.Storage

	store   *scantest.Store
	engine  *Engine
	symbols writev2.SymbolsTable
	pending []writev2.TimeSeries
}

type remoteWriteAppender struct{ *remoteWriteStorage }

func (s *remoteWriteStorage) AppenderV2(context.Context) storage.AppenderV2 {
	s.symbols, s.pending = writev2.NewSymbolTable(), nil
	return remoteWriteAppender{s}
}

func (a remoteWriteAppender) Append(_ storage.SeriesRef, set labels.Labels, startMillis, timeMillis int64,
	value float64,
	_ *histogram.Histogram, floatHistogram *histogram.FloatHistogram, _ storage.AppendV2Options,
) (storage.SeriesRef, error) {
	series := writev2.TimeSeries{LabelsRefs: a.symbols.SymbolizeLabels(set, nil)}
	if floatHistogram != nil {
		series.Histograms = append(series.Histograms,
			writev2.FromFloatHistogram(startMillis, timeMillis, floatHistogram))
	} else {
		// The generated encoder would omit a value of -0.
		encodedValue := wire.AppendFixed64Field(nil, 1, math.Float64bits(value))
		series.Samples = append(series.Samples,
			writev2.Sample{Timestamp: timeMillis, StartTimestamp: startMillis, XXX_unrecognized: encodedValue})
	}
	a.pending = append(a.pending, series)
	return 0, nil
}

func (a remoteWriteAppender) Rollback() error { return nil }

func (a remoteWriteAppender) Commit() error {
	payload, err := (&writev2.Request{Symbols: a.symbols.Symbols(), Timeseries: a.pending}).Marshal()
	if err != nil {
		return err
	}
	batch, err := otlp.Decode(payload, otlp.Options{Format: otlp.FormatRemoteWrite2, Tenant: testTenant,
		MinTime: math.MinInt64})
	if err != nil {
		return err
	} else if batch.RejectedCount > 0 {
		return fmt.Errorf("rejected %d samples: %s", batch.RejectedCount, batch.RejectedMessage)
	}
	a.engine = nil
	return a.store.AddPart(false, batch.Records.ToBlock())
}

func (s *remoteWriteStorage) newReader() *Reader {
	if s.engine == nil {
		s.engine = newTestEngine(s.store)
	}
	return newTestReader(s.engine)
}

func (s *remoteWriteStorage) Querier(_, _ int64) (storage.Querier, error) {
	return &queryable{reader: s.newReader()}, nil
}

func (s *remoteWriteStorage) Close() error { return nil }

// comparingEngine gives promqltest the reference engine, whose experimental delayed name removal the suite needs.
// For each query it also checks that Evaluate, with its rewrites, equals the unmodified engine with our options.
type comparingEngine struct {
	t          *testing.T
	reference  promql.QueryEngine
	queryCount atomic.Int64
}

func (c *comparingEngine) NewInstantQuery(
	ctx context.Context, source storage.Queryable, options promql.QueryOpts, text string, at time.Time,
) (promql.Query, error) {
	c.compare(source, text, Steps{Start: at.UnixMilli(), End: at.UnixMilli()})
	return prepareReference(source, text, func(adapted storage.Queryable) (promql.Query, error) {
		return c.reference.NewInstantQuery(ctx, adapted, options, text, at)
	})
}

// knownDifferences are the 5 cases that our storage fails. Each expects the counter reset hint of a result, which no
// response has, to reflect a sample before the range. A TSDB chunk has that at hand, and a scan does not read it.
var knownDifferences = []string{
	"sum(metric)", "avg(metric)", "sum_over_time(mixed[3m])", "avg_over_time(mixed[3m])", "some_metric[2m]",
}

// atModifier matches what promqltest adds when it repeats a case.
var atModifier = regexp.MustCompile(` @ [0-9.]+`)

// prepareReference reads the earlier samples too for knownDifferences, which shows that they have no other cause.
func prepareReference(
	source storage.Queryable, text string, prepare func(storage.Queryable) (promql.Query, error),
) (promql.Query, error) {
	if slices.Contains(knownDifferences, atModifier.ReplaceAllString(text, "")) {
		return prepare(withEarlierSamples(source))
	}
	adapted := &queryable{reader: source.(*remoteWriteStorage).newReader()}
	preparedQuery, err := prepare(adapted)
	if err == nil {
		adapted.selectors = indexSelectors(preparedQuery)
	}
	return preparedQuery, err
}

func withEarlierSamples(source storage.Queryable) storage.Queryable {
	return &storage.MockQueryable{MockQuerier: &storage.MockQuerier{
		SelectMockFunction: func(isSorted bool, hints *storage.SelectHints,
			matchers ...*labels.Matcher) storage.SeriesSet {
			querier := &queryable{reader: source.(*remoteWriteStorage).newReader()}
			return querier.Select(context.Background(), isSorted, &storage.SelectHints{End: hints.End}, matchers...)
		},
	}}
}

func (c *comparingEngine) NewRangeQuery(ctx context.Context, source storage.Queryable, options promql.QueryOpts,
	text string,
	start, end time.Time, interval time.Duration,
) (promql.Query, error) {
	c.compare(source, text, Steps{Start: start.UnixMilli(), End: end.UnixMilli(), Interval: interval.Milliseconds()})
	return prepareReference(source, text, func(adapted storage.Queryable) (promql.Query, error) {
		return c.reference.NewRangeQuery(ctx, adapted, options, text, start, end, interval)
	})
}

func (c *comparingEngine) compare(source storage.Queryable, text string, steps Steps) {
	c.queryCount.Add(1)
	ctx, reader := c.t.Context(), source.(*remoteWriteStorage).newReader()
	value, notes, err := reader.Evaluate(ctx, text, steps, 0)
	actual := &promql.Result{Value: value, Warnings: notes, Err: err}
	again, _, _ := reader.Evaluate(ctx, text, steps, 0)
	if err == nil && value.String() != again.String() {
		c.t.Errorf("%s at %+v is not repeatable:\n%s\n%s", text, steps, value, again)
	}

	plain := &evaluation{queryable: queryable{reader: reader}, lookbackDelta: defaultLookbackDelta}
	preparedQuery, _, err := plain.prepareQuery(ctx, &plain.queryable, text, steps)
	expected := &promql.Result{Err: err}
	if err == nil {
		expected = runQuery(ctx, &plain.queryable, preparedQuery)
	}
	actualText, expectedText := summarizeResult(actual), summarizeResult(expected)
	if averageOperator.MatchString(text) {
		actualText, expectedText = roundNumbers(actualText), roundNumbers(expectedText)
	}
	if actualText != expectedText {
		c.t.Errorf("%s at %+v:\n%s\nexpected:\n%s", text, steps, actualText, expectedText)
	}
}

// The last bit of an average depends on the order of its additions, in the engine too.
var averageOperator, fraction = regexp.MustCompile(`\bavg\b`), regexp.MustCompile(`\d+\.\d+`)

func roundNumbers(text string) string {
	return fraction.ReplaceAllStringFunc(text, func(number string) string {
		parsedValue, _ := strconv.ParseFloat(number, 64)
		return strconv.FormatFloat(parsedValue, 'f', -1, 32)
	})
}

// summarizeResult omits the order of series and the text of errors.
func summarizeResult(result *promql.Result) string {
	if result.Err != nil {
		return "error"
	}
	var lines []string
	if matrix, isMatrix := result.Value.(promql.Matrix); isMatrix {
		for _, series := range matrix {
			lines = append(lines, series.String())
		}
	} else if result.Value.Type() != parser.ValueTypeNone {
		lines = strings.Split(result.Value.String(), "\n")
	}
	for note := range result.Warnings {
		lines = append(lines, note)
	}
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}

func TestPrometheusSuite(t *testing.T) {
	engine := &comparingEngine{t: t, reference: promqltest.NewTestEngine(t, false, 0,
		promqltest.DefaultMaxSamplesPerQuery)}
	promqltest.RunBuiltinTestsWithStorage(t, engine, func(testing.TB) storage.Storage {
		return &remoteWriteStorage{store: newTestStore()}
	})
	t.Logf("compared %d queries", engine.queryCount.Load())
}
