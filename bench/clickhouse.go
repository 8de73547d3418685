package main

import (
	"bytes"
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

//go:embed clickhouse.sql
var clickHouseSchema string

// clickHouse is the aggregationStore of a ClickHouse server. Its rollups cannot answer a window exactly, so their
// windows are rounded down to 10 s, and to 1 min for metrics. It returns histograms instead of quantiles, and computes
// rates from the sums of the first and the last minute. Only its groups, counts and means are checked.
type clickHouse struct {
	*reference
	url string // Of the HTTP interface.
}

func (c clickHouse) execute(ctx context.Context, statement string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url, strings.NewReader(statement))
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("statement=%.200q returned status=%d: %.500s", statement, response.StatusCode, body)
	}
	return body, err
}

func (c clickHouse) executeEach(ctx context.Context, format string, arguments ...string) error {
	for _, argument := range arguments {
		if _, err := c.execute(ctx, fmt.Sprintf(format, argument)); err != nil {
			return err
		}
	}
	return nil
}

func (c clickHouse) createTables(ctx context.Context) error {
	return c.executeEach(ctx, "%s", strings.Split(clickHouseSchema, ";")...)
}

// loadSignal inserts input, and merges its table and its rollup.
func (c clickHouse) loadSignal(ctx context.Context, signal model.Signal, input *corpus) error {
	const batchBytes = 64 << 20
	var rows []byte
	var insertErr error
	insertRows := func() {
		if insertErr == nil {
			_, insertErr = c.execute(ctx, fmt.Sprintf("INSERT INTO epochstore_bench.%s %s FORMAT JSONEachRow\n%s",
				signal, [...]string{model.Traces: "(*, trace_hex)", model.Logs: "(*, trace_hex)"}[signal], rows))
		}
		rows = rows[:0]
	}
	valuesByKey := map[string]map[string]bool{}
	err := visitRecords(ctx, input, signal, func(record *flatRecord) {
		if len(rows) >= batchBytes {
			insertRows()
		}
		rows = appendClickHouseRow(rows, signal, record, valuesByKey)
	})
	insertRows()
	rollup := [...]string{model.Metrics: "metric_rollup", model.Traces: "span_rollup", model.Logs: "log_rollup"}[signal]
	mergeErr := c.executeEach(ctx, "OPTIMIZE TABLE epochstore_bench.%s FINAL", signal.String(), rollup)
	return cmp.Or(err, insertErr, mergeErr)
}

// appendClickHouseRow appends a JSON object, of which each table ignores some members. An attribute moves from the
// dictionary-encoded map to the plain one once valuesByKey has too many of its values for a facet.
func appendClickHouseRow(
	row []byte, signal model.Signal, record *flatRecord, valuesByKey map[string]map[string]bool,
) []byte {
	appendMember := func(object []byte, name, value string) []byte {
		return append(kernel.AppendJSONString(append(kernel.AppendJSONString(object, name), ':'), value), ',')
	}
	row = append(row, '{')
	for _, member := range [...][2]string{
		{"service", record.service}, {"version", record.version}, {"host", record.host}, {"name", record.name},
		{"class", record.class}, {"detail", record.detail}, {"trace_hex", record.traceID}, {"body", record.body},
	} {
		row = appendMember(row, member[0], member[1])
	}
	if signal != model.Metrics {
		attributes, identifiers := []byte("{"), []byte("{")
		for key, value := range record.attributes.All() {
			if valuesByKey[key] == nil {
				valuesByKey[key] = map[string]bool{}
			}
			if text := value.AsString(); len(valuesByKey[key]) < kernel.MaxWildcardValues {
				valuesByKey[key][text], attributes = true, appendMember(attributes, key, text)
			} else {
				identifiers = appendMember(identifiers, key, text)
			}
		}
		_, merchant := record.findMerchant()
		row = fmt.Appendf(appendMember(row, "merchant", merchant), `"attributes":%s,"identifiers":%s,`,
			block.CloseJSONContainer(attributes, '}'), block.CloseJSONContainer(identifiers, '}'))
	}
	row = fmt.Appendf(row, `"ts":%d,"series":%d,"value":`, record.timeNanos, record.seriesID)
	return append(strconv.AppendFloat(row, record.value, 'f', -1, 64), "}\n"...)
}

func (c clickHouse) emptyCaches(ctx context.Context) error {
	return c.executeEach(ctx, "SYSTEM DROP %s CACHE", "MARK", "UNCOMPRESSED", "QUERY", "QUERY CONDITION")
}

func (c clickHouse) readCPUSeconds(ctx context.Context) (float64, error) {
	body, err := c.execute(ctx, `SELECT sum(value) / 1e6 FROM system.events
		WHERE event IN ('UserTimeMicroseconds', 'SystemTimeMicroseconds')`)
	if err != nil {
		return 0, err
	}
	return strconv.ParseFloat(strings.TrimSpace(string(body)), 64)
}

// newQuery returns a query whose rows have keyCount fields of a key, valueCount checked values, and any others.
func (c clickHouse) newQuery(name, statement string, keyCount, valueCount int, compute func() answer) checkedQuery {
	return checkedQuery{
		name: name, computeAnswer: compute,
		send: func(ctx context.Context) ([]byte, error) { return c.execute(ctx, statement) },
		parse: func(body []byte) (result answer, err error) {
			if keyCount == 0 {
				return newRowCount(bytes.Count(body, []byte("\n"))), nil
			}
			result = answer{}
			for line := range strings.Lines(string(body)) {
				fields := strings.Split(strings.TrimSuffix(line, "\n"), "\t")
				key := joinKey(fields[:keyCount]...)
				for _, text := range fields[keyCount:][:valueCount] {
					value, parseErr := strconv.ParseFloat(text, 64)
					result[key], err = append(result[key], value), cmp.Or(err, parseErr)
				}
			}
			return result, err
		},
	}
}

func quoteSQL(text string) string {
	return "'" + strings.NewReplacer(`\`, `\\`, `'`, `\'`).Replace(text) + "'"
}

func roundTimes(times model.TimeRange, step time.Duration) model.TimeRange {
	stepNanos := int64(step)
	return model.TimeRange{Start: model.FloorTime(times.Start, stepNanos), End: model.FloorTime(times.End, stepNanos)}
}

func (c clickHouse) listWindowQueries(scope []string, times model.TimeRange) []checkedQuery {
	inScope := "1"
	if len(scope) > 0 {
		var quotedValues []string
		for _, service := range scope {
			quotedValues = append(quotedValues, quoteSQL(service))
		}
		inScope = "service IN (" + strings.Join(quotedValues, ", ") + ")"
	}
	fine, coarse := roundTimes(times, 10*time.Second), roundTimes(times, time.Minute)
	start, end, innerStart, innerEnd := fine.Start/1e9, fine.End/1e9, (fine.Start/1e9+59)/60*60, coarse.End/1e9
	inCells := fmt.Sprintf(`%s AND (step = 60 AND t >= %[4]d AND t < %[5]d
		OR step = 10 AND (t >= %[2]d AND t < %[4]d OR t >= %[5]d AND t < %[3]d))`,
		inScope, start, end, innerStart, innerEnd)
	inMinutes := fmt.Sprintf("%s AND t >= %d AND t < %d", inScope, coarse.Start/1e9, coarse.End/1e9)
	expect := func(times model.TimeRange, reduce func(string, []referencePoint) answer,
		tables ...string) func() answer {
		return func() answer {
			result := answer{}
			for _, table := range tables {
				maps.Copy(result, c.computeAnswer(table, scope, times, reduce))
			}
			return result
		}
	}
	return []checkedQuery{
		c.newQuery("spans", `SELECT service, name, version, sum(n), sum(errors), sumForEach(bins)
			FROM epochstore_bench.span_rollup WHERE `+inCells+` GROUP BY ALL`,
			3, 1, expect(fine, reduceToCount, "spans")),
		c.newQuery("logs", `SELECT service, class, name, detail, sum(n)
			FROM epochstore_bench.log_rollup WHERE `+inCells+` GROUP BY ALL`,
			4, 1, expect(fine, reduceToCount, "logs")),
		c.newQuery("gauge", `SELECT service, name, sum(n), sum(total) / sum(n)
			FROM epochstore_bench.metric_rollup WHERE class = 'gauge' AND `+inMinutes+` GROUP BY ALL`,
			2, 2, expect(coarse, reduceToMean, "gauge")),
		c.newQuery("sum and buckets", fmt.Sprintf(`SELECT service, name, detail, sum(n),
			(sumIf(total, t = %[2]d) - sumIf(total, t = %[1]d)) / 6 / (%[2]d - %[1]d)
			FROM epochstore_bench.metric_rollup WHERE class != 'gauge' AND %[3]s GROUP BY ALL`,
			coarse.Start/1e9, coarse.End/1e9-60, inMinutes),
			3, 1, expect(coarse, reduceToCount, append([]string{"sum"}, c.bucketNames...)...)),
	}
}

func (c clickHouse) listQueries(plan investigationPlan) []checkedQuery {
	current, service := plan.windows[1], []string{plan.service}
	inWindow := fmt.Sprintf("service = %s AND ts >= %d AND ts < %d", quoteSQL(plan.service), current.Start, current.End)
	facets := c.newQuery("failed spans and slow spans", `SELECT if(pair.1 = '', service, pair.1), pair.2, count()
		FROM epochstore_bench.traces ARRAY JOIN mapConcat(attributes, map('', host, 'version', version)) AS pair
		WHERE is_outlier AND `+inWindow+` GROUP BY ALL`, 2, 1, func() answer {
		result := c.computeAnswer("failed spans", service, current, reduceToCount)
		for key, values := range c.computeAnswer("slow spans", service, current, reduceToCount) {
			result[key] = []float64{values[0] + append(result[key], 0)[0]}
		}
		return result
	})
	parseFacets := facets.parse
	facets.parse = func(body []byte) (answer, error) {
		result, err := parseFacets(body)
		maps.DeleteFunc(result, func(key string, _ []float64) bool {
			return !strings.HasPrefix(key, plan.service+"\t")
		})
		return result, err
	}
	return slices.Concat(c.listWindowQueries(plan.scope, plan.windows[0]), c.listWindowQueries(plan.scope, current),
		[]checkedQuery{
			facets,
			c.newQuery("error logs", fmt.Sprintf(`SELECT * EXCEPT trace_id, hex(trace_id) FROM epochstore_bench.logs
				WHERE class = 'error' AND %s LIMIT %d`, inWindow, exampleLogCount),
				0, 0, func() answer { return c.computeAnswer("error logs", service, current, reduceToExampleCount) }),
			c.newQuery("trace", `SELECT * EXCEPT trace_id FROM epochstore_bench.traces
				WHERE trace_id = unhex(`+quoteSQL(plan.traceID)+`)`,
				0, 0, func() answer { return newRowCount(c.spanCounts[plan.traceID]) }),
		})
}

func (c clickHouse) newMerchantQuery(times model.TimeRange) checkedQuery {
	statement := fmt.Sprintf(`SELECT merchant, count() FROM epochstore_bench.logs
		WHERE ts >= %d AND ts < %d GROUP BY ALL`, times.Start, times.End)
	return c.newQuery("merchants", statement, 1, 1, func() answer {
		return c.computeAnswer("merchants", nil, times, reduceToCount)
	})
}
