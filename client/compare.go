package client

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// ComparisonRequest asks what distinguishes a selection of records from a baseline.
type ComparisonRequest struct {
	Snapshot string `json:"snapshot,omitempty"` // Empty reads the newest epoch.
	Signal   Signal `json:"signal"`
	// RecordSet has the filters of both sides, and their default range. That is by default the last 15 minutes, or the
	// range of Selection and as long before it.
	RecordSet
	Selection RecordSet `json:"selection,omitzero"`
	Baseline  RecordSet `json:"baseline,omitzero"` // It never has records of Selection.
	Limit     int       `json:"limit,omitempty"`   // Default: 10.
}

// RecordSet is the records in [Start, End) that match Filter.
type RecordSet struct {
	Start  time.Time `json:"start,omitzero"`
	End    time.Time `json:"end,omitzero"`
	Filter []Filter  `json:"filter,omitempty"`
}

// Comparison is the result of Compare.
type Comparison struct {
	Response    `json:"-"`
	Snapshot    string       `json:"snapshot"`
	Selection   ComparedSet  `json:"selection"`
	Baseline    ComparedSet  `json:"baseline"`
	Differences []Difference `json:"differences"` // By descending Score.
}

// ComparedSet is one side of a Comparison, with all its filters.
type ComparedSet struct {
	RecordSet
	Count int64 `json:"count"`
}

// Difference is one or two conditions that a larger or a smaller share of the selection meets than of the baseline.
type Difference struct {
	Filter         []Filter `json:"filter"`
	SelectionCount int64    `json:"selection_count"`
	BaselineCount  int64    `json:"baseline_count"`
	SelectionShare float64  `json:"selection_share"`
	BaselineShare  float64  `json:"baseline_share"`
	Score          float64  `json:"score"` // The deviance beyond what chance reaches, if records are independent.
	// Aliases are other conditions that the same records meet, such as the name of a host's only pod.
	Aliases []Filter `json:"aliases,omitempty"`
}

// FormatConditions returns Filter and Aliases as text, such as: attr.os = "android" and name = "pay".
func (d Difference) FormatConditions() string {
	formatFilters := func(filters []Filter, separator string) string {
		texts := make([]string, len(filters))
		for index, filter := range filters {
			value := fmt.Sprint(filter.Value)
			if text, isText := filter.Value.(string); isText {
				value = strconv.Quote(text)
			}
			texts[index] = filter.Field + " " + filter.Op + " " + value
			if filter.Op == "exists" {
				texts[index] = filter.Field + map[any]string{true: " exists", false: " not exists"}[filter.Value]
			}
		}
		return strings.Join(texts, separator)
	}
	if len(d.Aliases) > 0 {
		return formatFilters(d.Filter, " and ") + " (also " + formatFilters(d.Aliases, ", ") + ")"
	}
	return formatFilters(d.Filter, " and ")
}

// GetCoverage is like QueryResult.GetCoverage, for the side that is less complete.
func (c *Comparison) GetCoverage() (status string, coveredThrough time.Time) {
	return parseCoverage(c.Header)
}

// Compare ranks the attributes, pairs of attributes and log templates that distinguish a selection from a baseline.
func (c *Client) Compare(ctx context.Context, request ComparisonRequest) (result Comparison, err error) {
	result.Response, err = c.Call(ctx, http.MethodPost, "/api/v1/compare", request, &result)
	return result, err
}
