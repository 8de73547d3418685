package mcpserver

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/textform"
)

const (
	maxReadSpans, maxShownSpans = 5000, 60
	maxIndentation              = 20
	// logMargin is how long before and after its spans the log records of a trace are searched.
	logMargin = time.Minute
)

type traceInput struct {
	snapshotInput
	TraceID string `json:"trace_id" jsonschema:"Hexadecimal, or a traceparent header. start and end make the search faster."`
	timeRange
}

type span struct {
	Start         time.Time `json:"start_time"`
	End           time.Time `json:"time"`
	ID            string    `json:"span_id"`
	ParentID      string    `json:"parent_span_id"`
	Service       string    `json:"service"`
	Host          string    `json:"host"`
	Name          string    `json:"name"`
	Status        string    `json:"status"`
	StatusMessage string    `json:"status_message"`
	Outcome       string    `json:"outcome"`
	depth         int
}

// hasFailed is also true for a span whose only sign of that is its HTTP or gRPC status.
func (s *span) hasFailed() bool { return s.Status == "error" || s.Outcome == "failed" }

func (t tools) getTrace(ctx context.Context, input traceInput, output io.Writer) error {
	filter := []client.Filter{{Field: "trace_id", Op: "=", Value: input.TraceID}}
	result, err := t.runQuery(ctx, client.QueryRequest{
		Snapshot: input.Snapshot, Signal: client.Traces, Filter: filter, Limit: maxReadSpans,
		Fields: []string{
			"start_time", "span_id", "parent_span_id", "service", "host", "name", "status", "status_message", "outcome",
		},
	}, input.timeRange)
	printCoverage(output, &result)
	if err != nil || len(result.Rows) == 0 {
		fmt.Fprintln(output, "No span in the range has this trace ID.")
		return err
	}
	spans := make([]*span, len(result.Rows))
	for index, row := range result.Rows {
		if err := json.Unmarshal(row, &spans[index]); err != nil {
			return err
		}
	}
	end := spans[len(spans)-1].End
	slices.SortStableFunc(spans, func(left, right *span) int { return left.Start.Compare(right.Start) })
	logRequest := client.QueryRequest{
		Snapshot: result.Snapshot, Signal: client.Logs, Filter: filter, Limit: defaultRowCount,
		Start: spans[0].Start.Add(-logMargin), End: end.Add(logMargin),
	}
	if result.NextCursor != "" {
		fmt.Fprintf(output, "Only the first %d spans were read.\n", maxReadSpans)
	}
	printSpans(output, spans)
	logs, err := t.connection.Query(ctx, logRequest)
	if len(logs.Rows) > 0 {
		fmt.Fprintf(output, "\nIts first log records, up to %d:\n", defaultRowCount)
		printCells(output, textform.TabulateRows(logRequest, nil, logs.Rows))
	}
	return err
}

// printSpans prints the failed and the longest of spans, which ascend by their start.
func printSpans(output io.Writer, spans []*span) {
	start, shown := spans[0].Start, slices.Clone(spans)
	slices.SortStableFunc(shown, func(left, right *span) int {
		switch {
		case left.hasFailed() == right.hasFailed():
			return cmp.Compare(right.End.Sub(right.Start), left.End.Sub(left.Start))
		case left.hasFailed():
			return -1
		default:
			return 1
		}
	})
	fmt.Fprintf(output, "%d spans from %s\n", len(spans), start.Format(time.RFC3339Nano))
	if len(spans) > maxShownSpans {
		shown = shown[:maxShownSpans]
		fmt.Fprintf(output, "Only %d are shown: the failed ones, and then the longest.\n", maxShownSpans)
	}
	for _, s := range orderDepthFirst(spans) {
		if !slices.Contains(shown, s) {
			continue
		}
		line := fmt.Sprintf("%s%s: %s, %v from +%v", strings.Repeat(" ", min(s.depth, maxIndentation)), s.Service, s.Name,
			s.End.Sub(s.Start).Round(time.Microsecond), s.Start.Sub(start).Round(time.Microsecond))
		if s.hasFailed() {
			line += fmt.Sprintf(", ERROR on host=%q: %s", s.Host, s.StatusMessage)
		}
		fmt.Fprintln(output, textform.EscapeControlCharacters(line))
	}
}

// orderDepthFirst also sets the depth of each span.
func orderDepthFirst(spans []*span) (ordered []*span) {
	children, exists, isVisited := map[string][]*span{}, map[string]bool{}, map[*span]bool{}
	for _, s := range spans {
		if exists[s.ID] = s.ID != ""; s.ParentID != "" {
			children[s.ParentID] = append(children[s.ParentID], s)
		}
	}
	var visitSpan func(s *span, depth int)
	visitSpan = func(s *span, depth int) {
		if !isVisited[s] {
			isVisited[s], s.depth, ordered = true, depth, append(ordered, s)
			for _, child := range children[s.ID] {
				visitSpan(child, depth+1)
			}
		}
	}
	roots := slices.DeleteFunc(slices.Clone(spans), func(s *span) bool { return exists[s.ParentID] })
	for _, s := range slices.Concat(roots, spans) { // Parents can form a cycle, which has no root.
		visitSpan(s, 0)
	}
	return ordered
}
