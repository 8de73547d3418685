package logql

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/tidwall/gjson"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/logql/syntax"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/promquery"
	"github.com/epochstore/epochstore/internal/query/querytest"
	"github.com/epochstore/epochstore/internal/query/scan/scantest"
	"github.com/epochstore/epochstore/internal/wire"
)

// scriptSteps are the times of a metric query in a script: 10, 20 and 30 s.
var scriptSteps = Steps{StartNanos: 10e9, IntervalNanos: 10e9, Count: 3}

// TestScripts runs testdata/*.txt on a memtable, on a part and on one part per line. The first paragraph of a script
// has its log lines, as "SECONDS FIELD=VALUE... | BODY". Each other one is a query and the lines of its result. A BODY
// of "json:VALUE" is not a string.
func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("paths=%q err=%v, expected scripts", paths, err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			content, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			text := regexp.MustCompile(`(?m)^#.*\n`).ReplaceAllString(string(content), "")
			paragraphs := strings.Split(strings.TrimSpace(text), "\n\n")
			epoch := *scantest.Epoch
			for layout, store := range storeLines(t, paragraphs[0]) {
				queries := querytest.NewStoreEngine(store)
				engine := NewEngine(queries, promquery.NewEngine(queries, promquery.Options{}))
				for _, paragraph := range paragraphs[1:] {
					query, expected, _ := strings.Cut(paragraph, "\n")
					lines, err := runQuery(t.Context(), engine, &epoch, query)
					if cause, isError := strings.CutPrefix(expected, "error: "); isError {
						if err == nil || !strings.Contains(err.Error(), cause) {
							t.Errorf("%s on layout=%s: err=%v, expected %q", query, layout, err, cause)
						}
					} else if actual := strings.Join(lines, "\n"); err != nil || actual != expected {
						t.Errorf("%s on layout=%s: err=%v, result:\n%s\nexpected:\n%s", query, layout, err, actual,
							expected)
					}
				}
			}
		})
	}
}

func storeLines(t *testing.T, paragraph string) map[string]*scantest.Store {
	t.Helper()
	var rows []blocktest.Row
	var errs []error
	onePart, separate := scantest.NewStore(nil), scantest.NewStore(nil)
	for text := range strings.SplitSeq(paragraph, "\n") {
		header, body, _ := strings.Cut(text, " | ")
		fields := strings.Fields(header)
		seconds, err := strconv.Atoi(fields[0])
		row := blocktest.Row{"time": seconds * 1e9, "service": "api", "body": strings.ReplaceAll(body, `\e`, "\x1b")}
		for _, field := range fields[1:] {
			name, value, _ := strings.Cut(field, "=")
			row[name] = value
			switch name {
			case "trace_id":
				row[name] = []byte(value)
			case "ordinal":
				row[name], err = strconv.Atoi(value)
			case "event_name":
				delete(row, name)
				row[block.ColumnExtra] = wire.AppendDelimitedField(nil, 12, value)
			}
		}
		if encodedBody, isJSON := strings.CutPrefix(body, "json:"); isJSON {
			row["body"] = gjson.Parse(encodedBody).Value()
		}
		rows = append(rows, row)
		errs = append(errs, err, separate.AddPart(false, blocktest.Build("tenant", model.Logs, row)))
	}
	all := blocktest.Build("tenant", model.Logs, rows...)
	if err := errors.Join(append(errs, onePart.AddPart(false, all))...); err != nil {
		t.Fatal(err)
	}
	return map[string]*scantest.Store{"memtable": scantest.NewStore([]*block.Block{all}), "part": onePart,
		"parts": separate}
}

// runQuery returns the oldest 3 entries as "SECONDS NAME=VALUE... | LINE" with their parsed labels, or each series as
// "LABELS VALUE..." with "_" for a step without one.
func runQuery(ctx context.Context, engine *Engine, epoch *catalog.Epoch, text string) (lines []string, err error) {
	snapshot := catalog.Snapshot{Tenant: "tenant", Epoch: epoch}
	parsedQuery, err := syntax.Parse(text)
	if err != nil {
		return nil, err
	}
	if parsedQuery.Log == nil {
		err = engine.Evaluate(ctx, snapshot, parsedQuery, scriptSteps, false, func(value parser.Value) {
			for _, series := range value.(promql.Matrix) {
				values := slices.Repeat([]string{"_"}, scriptSteps.Count)
				for _, point := range series.Floats {
					values[point.T] = fmt.Sprint(point.F)
				}
				lines = append(lines, series.Metric.String()+" "+strings.Join(values, " "))
			}
		})
		return lines, err
	}
	entries, err := engine.ListEntries(ctx, snapshot, EntryRequest{Query: text, Times: model.AllTime, Limit: 3})
	for _, entry := range entries {
		fields := []string{fmt.Sprint(entry.TimeNanos / 1e9)}
		for _, label := range entry.Labels {
			if label.Category == CategoryParsed && label.Name != labelErrorDetails {
				fields = append(fields, label.Name+"="+label.Value)
			}
		}
		lines = append(lines, strings.Join(append(fields, "|", entry.Line), " "))
	}
	return lines, err
}
