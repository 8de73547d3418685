package mcpserver

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/textform"
)

const defaultRowCount, maxRowCount = 20, 500

type snapshotInput struct {
	Snapshot string `json:"snapshot,omitempty" jsonschema:"From investigate or pin_snapshot. Default: the newest data."`
}

// timeRange has times in any form of the API.
type timeRange struct {
	Start string `json:"start,omitempty" jsonschema:"RFC 3339, or an offset such as -15m."`
	End   string `json:"end,omitempty" jsonschema:"Exclusive."`
}

// recordSet is a client.RecordSet whose times the node resolves.
type recordSet struct {
	timeRange
	Filter []client.Filter `json:"filter,omitempty"`
}

type recordsInput struct {
	timeRange
	Filter []string `json:"filter,omitempty" jsonschema:"Conditions that all hold, such as: service=checkout, status=error, severity>=warn, duration_ns>250ms, body contains timeout, attr.http.route=/pay, resource.k8s.node.name exists."`
}

func (r recordsInput) parseFilters() (recordSet, error) {
	filters, err := textform.ParseEach(r.Filter, textform.ParseFilter)
	return recordSet{r.timeRange, filters}, err
}

func (t tools) pinSnapshot(ctx context.Context, _ struct{}, output io.Writer) error {
	snapshot, err := t.connection.CreateSnapshot(ctx)
	fmt.Fprintf(output, "Snapshot: %s\nIt has the data of %s, and expires at %s.\n", snapshot.ID,
		textform.FormatTime(snapshot.SealedAt), textform.FormatTime(snapshot.ExpiresAt))
	return err
}

type investigationInput struct {
	snapshotInput
	timeRange
	Service        string   `json:"service,omitempty" jsonschema:"Where the symptom was seen. Default: all services."`
	BaselineOffset string   `json:"baseline_offset,omitempty" jsonschema:"Compare with so long ago, such as 7d. Default: the time before."`
	Symptom        []string `json:"symptom,omitempty" jsonschema:"Conditions of the bad records, such as attr.outcome=declined. Default: any harm."`
	SymptomSignal  string   `json:"symptom_signal,omitempty" jsonschema:"traces (default) or logs."`
	SymptomMetric  string   `json:"symptom_metric,omitempty" jsonschema:"A metric whose change is to be explained."`
	ID             string   `json:"id,omitempty" jsonschema:"Return this stored report instead of investigating."`
}

func (t tools) investigate(ctx context.Context, input investigationInput, output io.Writer) (err error) {
	request := struct {
		client.InvestigationRequest
		Current timeRange `json:"current,omitzero"`
	}{InvestigationRequest: client.InvestigationRequest{
		Service: input.Service, BaselineOffset: input.BaselineOffset, Snapshot: input.Snapshot,
		Symptom: client.NamedSymptom{Signal: client.Signal(input.SymptomSignal), Metric: input.SymptomMetric},
	}}
	if input.timeRange != (timeRange{}) {
		request.Current = timeRange{input.Start, cmp.Or(input.End, "now")}
	}
	if request.Symptom.Filter, err = textform.ParseEach(input.Symptom, textform.ParseFilter); err != nil {
		return err
	}
	var result client.Investigation
	if input.ID != "" {
		result, err = t.connection.GetInvestigation(ctx, input.ID)
	} else {
		_, err = t.connection.Call(ctx, http.MethodPost, "/api/v1/investigations", request, &result)
	}
	textform.PrintInvestigation(output, abbreviateInvestigation(result))
	return err
}

// abbreviateInvestigation keeps every cause and gap, but the details of only the first causes.
func abbreviateInvestigation(result client.Investigation) client.Investigation {
	const detailedCauseCount = 2
	for index := range result.Causes {
		cause := &result.Causes[index]
		if index >= detailedCauseCount {
			*cause = client.Cause{
				Rank: cause.Rank, Service: cause.Service, Kind: cause.Kind, Attributes: cause.Attributes,
				Probability: cause.Probability, Summary: cause.Summary,
			}
		}
	}
	result.RuledOut = nil
	return result
}

type queryInput struct {
	snapshotInput
	Signal string `json:"signal" jsonschema:"logs, traces or metrics. The default range is the last 15 minutes."`
	recordsInput
	GroupBy    []string `json:"group_by,omitempty" jsonschema:"Fields such as service, version, host, name, template or attr.KEY. attr.* lists the values of all attributes."`
	Aggregates []string `json:"aggregates,omitempty" jsonschema:"count, count_distinct(F), sum(F), min(F), max(F), avg(F) or a percentile such as p99(duration_ns)."`
	Step       string   `json:"step,omitempty" jsonschema:"Also group by intervals of time, such as 1m."`
	OrderBy    string   `json:"order_by,omitempty" jsonschema:"An aggregate that orders the groups, the highest first."`
	Order      string   `json:"order,omitempty" jsonschema:"asc or desc. Records are by default the newest first."`
	Fields     []string `json:"fields,omitempty" jsonschema:"The fields of records to show."`
	Limit      int      `json:"limit,omitempty" jsonschema:"Default 20, at most 500."`
}

func (t tools) query(ctx context.Context, input queryInput, output io.Writer) error {
	request := client.QueryRequest{
		Snapshot: input.Snapshot, Signal: client.Signal(input.Signal), GroupBy: input.GroupBy, Step: input.Step,
		Fields: input.Fields, Order: input.Order, Limit: min(cmp.Or(input.Limit, defaultRowCount), maxRowCount),
	}
	aggregateNames, err := textform.CompleteQuery(&request, input.Filter, input.Aggregates, input.OrderBy)
	if err != nil {
		return err
	}
	if len(aggregateNames) == 0 {
		request.Order = cmp.Or(request.Order, "desc")
	}
	result, err := t.runQuery(ctx, request, timeRange{cmp.Or(input.Start, "-15m"), cmp.Or(input.End, "now")})
	printCoverage(output, &result)
	if result.NextCursor != "" {
		fmt.Fprintf(output, "More than these %d rows match.\n", len(result.Rows))
	}
	printCells(output, textform.TabulateRows(request, aggregateNames, result.Rows))
	return err
}

func (t tools) runQuery(ctx context.Context, request client.QueryRequest, times timeRange) (result client.QueryResult, err error) {
	result.Response, err = t.connection.Call(ctx, http.MethodPost, "/api/v1/query", struct {
		client.QueryRequest
		Start string `json:"start,omitempty"`
		End   string `json:"end,omitempty"`
	}{request, times.Start, times.End}, &result)
	return result, err
}

type comparisonInput struct {
	snapshotInput
	Signal string `json:"signal" jsonschema:"logs, traces or metrics. filter, start and end apply to both sides."`
	recordsInput
	Selection recordsInput `json:"selection" jsonschema:"The records to explain: a filter, a range of time, or both."`
	Baseline  recordsInput `json:"baseline,omitzero" jsonschema:"Default: the other records of the last 15 minutes, or those since as long before the selection's range."`
}

func (t tools) compare(ctx context.Context, input comparisonInput, output io.Writer) (err error) {
	shared, sharedErr := input.parseFilters()
	selection, selectionErr := input.Selection.parseFilters()
	baseline, baselineErr := input.Baseline.parseFilters()
	if err := cmp.Or(sharedErr, selectionErr, baselineErr); err != nil {
		return err
	}
	var result client.Comparison
	result.Response, err = t.connection.Call(ctx, http.MethodPost, "/api/v1/compare", struct {
		snapshotInput
		Signal string `json:"signal"`
		recordSet
		Selection recordSet `json:"selection"`
		Baseline  recordSet `json:"baseline"`
	}{input.snapshotInput, input.Signal, shared, selection, baseline}, &result)
	printCoverage(output, &result)
	textform.PrintComparison(output, &result)
	return err
}

type changesInput struct {
	snapshotInput
	timeRange
	Services []string `json:"services,omitempty" jsonschema:"Default: all services, in the last hour."`
	Limit    int      `json:"limit,omitempty" jsonschema:"Default 20, at most 500."`
}

func (t tools) listChanges(ctx context.Context, input changesInput, output io.Writer) (err error) {
	parameters := url.Values{
		"service": input.Services, "snapshot": {input.Snapshot}, "start": {input.Start}, "end": {input.End},
		"limit": {strconv.Itoa(min(cmp.Or(input.Limit, defaultRowCount), maxRowCount))},
	}
	var list client.ChangeList
	list.Response, err = t.connection.Call(ctx, http.MethodGet, "/api/v1/changes?"+parameters.Encode(), nil, &list)
	printCoverage(output, &list)
	if list.IsTruncated {
		fmt.Fprintln(output, "There can be more changes.")
	}
	printCells(output, textform.TabulateChanges(list.Changes))
	return err
}
