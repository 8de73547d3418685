package query

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/query/scan"
)

// maxListLength limits each list of a request: filters, group-by fields, aggregates and fields.
const maxListLength = 256

// convertRequest validates what Compile does not.
func convertRequest(request *Request) (scan.Shape, error) {
	result := scan.Shape{Signal: request.Signal, Fields: request.Fields}
	if err := validateRequest(request); err != nil {
		return result, err
	}
	var err error
	result.Conditions, err = convertFilters(request.Filter)
	if err != nil || len(request.Aggregates) == 0 {
		return result, err
	}
	result.Grouping = &kernel.Grouping{GroupBy: request.GroupBy}
	if request.Step != "" {
		step, err := model.ParseDuration(request.Step)
		if err != nil || step <= 0 {
			return result, model.Errorf(model.CodeInvalidArgument, "step=%q is not a positive duration such as 10s",
				request.Step)
		}
		result.Grouping.StepNanos = int64(step)
	}
	for _, aggregate := range request.Aggregates {
		measure := kernel.Measure{Op: aggregate.Op, Field: aggregate.Field}
		if aggregate.Op == OpQuantile {
			if aggregate.Q == nil {
				return result, model.Errorf(model.CodeInvalidArgument, "aggregate op=%q needs q, such as 0.99",
					aggregate.Op)
			}
			measure.Quantile = *aggregate.Q
		}
		measure.Conditions, err = convertFilters(aggregate.Filter)
		if err != nil {
			return result, err
		}
		result.Grouping.Measures = append(result.Grouping.Measures, measure)
	}
	return result, nil
}

func validateRequest(request *Request) error {
	switch isAggregate := len(request.Aggregates) > 0; {
	case request.End < request.Start:
		return model.Errorf(model.CodeInvalidArgument, "end=%s is before start=%s", request.End, request.Start)
	case request.Limit < 0 || request.Limit > MaxLimit:
		return model.Errorf(model.CodeInvalidArgument, "limit=%d is outside [1, %d]", request.Limit, MaxLimit)
	case !slices.Contains([]string{"", OrderAscending, OrderDescending}, request.Order):
		return model.Errorf(model.CodeInvalidArgument, "order=%q is neither %s nor %s", request.Order, OrderAscending,
			OrderDescending)
	case !isAggregate && (len(request.GroupBy) > 0 || request.Step != ""):
		return model.Errorf(model.CodeInvalidArgument, "group_by=%q and step=%q need aggregates", request.GroupBy,
			request.Step)
	case request.OrderBy != nil && (*request.OrderBy < 0 || *request.OrderBy >= len(request.Aggregates)):
		return model.Errorf(model.CodeInvalidArgument,
			"order_by=%d is not the index, from 0, of one of the %d aggregates", *request.OrderBy, len(request.Aggregates))
	case isAggregate && len(request.Fields) > 0:
		return model.Errorf(model.CodeInvalidArgument, "fields=%q applies only to a query without aggregates",
			request.Fields)
	case slices.ContainsFunc(request.Fields, kernel.IsWildcardField):
		return model.Errorf(model.CodeInvalidArgument,
			"fields=%q has a wildcard, which only group_by accepts: omit fields to get every attribute", request.Fields)
	case findUngroupedStreamField(request) != "":
		return model.Errorf(model.CodeInvalidArgument, "only group_by accepts field=%q", findUngroupedStreamField(request))
	case max(len(request.GroupBy), len(request.Aggregates), len(request.Fields)) > maxListLength:
		return model.Errorf(model.CodeInvalidArgument,
			"group_by, aggregates and fields have %d, %d and %d entries; the limit is %d each",
			len(request.GroupBy), len(request.Aggregates), len(request.Fields), maxListLength)
	default:
		return nil
	}
}

// findUngroupedStreamField returns one of kernel.StreamFields that request has outside GroupBy, or "".
func findUngroupedStreamField(request *Request) string {
	names, filters := slices.Clone(request.Fields), slices.Clone(request.Filter)
	for _, aggregate := range request.Aggregates {
		names, filters = append(names, aggregate.Field), append(filters, aggregate.Filter...)
	}
	for _, filter := range filters {
		names = append(names, filter.Field)
	}
	for _, name := range names {
		if slices.Contains(kernel.StreamFields, name) {
			return name
		}
	}
	return ""
}

func newPage(request *Request) kernel.Page {
	page := kernel.Page{Limit: cmp.Or(request.Limit, DefaultLimit), Descending: request.Order == OrderDescending}
	if request.OrderBy != nil {
		page.RankMeasure, page.Descending = *request.OrderBy+1, request.Order != OrderAscending
	}
	return page
}
