package investigate

import (
	"cmp"
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changes"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

// findRareMessages returns, in time order, the log templates of service whose rate in near most exceeds that in
// history. It counts only the records that match filters.
func (r reader) findRareMessages(
	ctx context.Context, service string, filters []query.Filter, history, near model.TimeRange,
) (messages []changes.RareMessage, _ error) {
	const maxMessageCount, minRateRatio = 12, 5
	filters = append([]query.Filter{report.FilterEqual("service", service)}, filters...)
	counts := query.Request{
		Signal: model.Logs, Filter: filters, GroupBy: []string{"template"}, Limit: query.MaxLimit,
		Aggregates: []query.Aggregate{{Op: query.OpCount}},
	}
	rows, err := r.queryOwner(ctx, service, setTimes(counts, history), setTimes(counts, near))
	if err != nil {
		return nil, err
	}
	usualCounts := map[any]float64{}
	for _, row := range rows[0] {
		usualCounts[row.Group[0]] = row.Values[0] * float64(near.End-near.Start) / float64(history.End-history.Start)
	}
	getRatio := func(row query.Row) float64 { return usualCounts[row.Group[0]] / row.Values[0] }
	rareRows := slices.DeleteFunc(rows[1], func(row query.Row) bool { return minRateRatio*getRatio(row) > 1 })
	slices.SortStableFunc(rareRows, func(left, right query.Row) int {
		return cmp.Or(cmp.Compare(getRatio(left), getRatio(right)), cmp.Compare(right.Values[0], left.Values[0]))
	})
	var requests []query.Request
	for _, row := range rareRows[:min(len(rareRows), maxMessageCount)] {
		requests = append(requests, setTimes(query.Request{
			Signal: model.Logs, Limit: 1, Filter: append(slices.Clip(filters), report.FilterEqual("template", row.Group[0])),
		}, near))
	}
	examples, err := r.queryOwner(ctx, service, requests...)
	for index, example := range examples {
		for _, row := range example {
			messages = append(messages, changes.RareMessage{
				Record: changes.ParseRecord(row),
				Count:  rareRows[index].Values[0], UsualCount: usualCounts[rareRows[index].Group[0]],
			})
		}
	}
	slices.SortStableFunc(messages, func(left, right changes.RareMessage) int {
		return cmp.Compare(left.TimeNanos, right.TimeNanos)
	})
	return messages, err
}
