package investigate

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/investigate/changes"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/wire"
)

// rareLogTask compares the records that Counts groups by template in Near with those in History.
type rareLogTask struct {
	Service string          `cbor:"1,keyasint"`
	Counts  json.RawMessage `cbor:"2,keyasint"` // A query.Request.
	History model.TimeRange `cbor:"3,keyasint"`
	Near    model.TimeRange `cbor:"4,keyasint"`
}

// rareTemplate is the first record of a template in rareLogTask.Near, and its actual and usual count there.
type rareTemplate struct {
	Example           query.Row
	Count, UsualCount float64
}

var rareLogRead = ownedRead[rareLogTask, []rareTemplate]{"investigate.rare_logs.1", reader.readRareTemplates}

// findRareMessages returns, in time order, the log templates of service whose rate in near most exceeds that in
// history. It counts only the records that match filters.
func (r reader) findRareMessages(
	ctx context.Context, service string, filters []query.Filter, history, near model.TimeRange,
) (messages []changes.RareMessage, _ error) {
	counts, err := json.Marshal(query.Request{
		Signal: model.Logs, Filter: append([]query.Filter{report.FilterEqual("service", service)}, filters...),
		GroupBy: []string{"template"}, Aggregates: []query.Aggregate{{Op: query.OpCount}}, Limit: query.MaxLimit,
	})
	if err != nil {
		return nil, err
	}
	templates, err := rareLogRead.runOnOwner(ctx, r, service, rareLogTask{service, counts, history, near})
	for _, template := range templates {
		messages = append(messages, changes.RareMessage{
			Record: changes.ParseRecord(template.Example), Count: template.Count, UsualCount: template.UsualCount,
		})
	}
	slices.SortStableFunc(messages, func(left, right changes.RareMessage) int {
		return cmp.Compare(left.TimeNanos, right.TimeNanos)
	})
	return messages, err
}

func (r reader) readRareTemplates(ctx context.Context, task rareLogTask) (cbor.RawMessage, error) {
	id, err := r.identifyRows(ctx, model.Logs, []string{task.Service}, task.History.Union(task.Near))
	if err != nil {
		return nil, err
	}
	key := readKey{xxh3.Hash128(wire.Marshal(task)), [2]rowsID{id}}
	return r.getEncodedResult(ctx, key, func(ctx context.Context) (any, error) { return r.findRareTemplates(ctx, task) })
}

func (r reader) findRareTemplates(ctx context.Context, task rareLogTask) (templates []rareTemplate, _ error) {
	const maxMessageCount, minRateRatio = 12, 5
	var counts query.Request
	if err := counts.UnmarshalJSON(task.Counts); err != nil {
		return nil, err
	}
	service, history, near := task.Service, task.History, task.Near
	steps := query.Request{
		Signal: model.Logs, Filter: []query.Filter{report.FilterEqual("service", service)}, Aggregates: counts.Aggregates,
		Step: time.Duration(summary.BucketNanos).String(), Limit: query.MaxLimit,
	}
	rows, err := r.queryOwner(ctx, service, setTimes(counts, history), setTimes(counts, near), setTimes(steps, history))
	if err != nil {
		return nil, err
	}
	usualCounts, historyNanos := map[any]float64{}, computeObservedNanos(history, rows[2])
	for _, row := range rows[0] {
		usualCounts[row.Group[0]] = row.Values[0] * float64(near.End-near.Start) / float64(historyNanos)
	}
	getRatio := func(row query.Row) float64 { return usualCounts[row.Group[0]] / row.Values[0] }
	rareRows := slices.DeleteFunc(rows[1], func(row query.Row) bool { return minRateRatio*getRatio(row) > 1 })
	slices.SortStableFunc(rareRows, func(left, right query.Row) int {
		return cmp.Or(cmp.Compare(getRatio(left), getRatio(right)), cmp.Compare(right.Values[0], left.Values[0]))
	})
	rareRows = rareRows[:min(len(rareRows), maxMessageCount)]
	firstBuckets, err := r.findFirstBuckets(ctx, service, setTimes(counts, near), rareRows)
	if err != nil || len(rareRows) == 0 {
		return nil, err
	}
	var requests []query.Request
	for _, row := range rareRows {
		requests = append(requests, setTimes(query.Request{
			Signal: model.Logs, Limit: 1, Filter: append(slices.Clip(counts.Filter), report.FilterEqual("template", row.Group[0])),
		}, cmp.Or(firstBuckets[row.Group[0]], near).Intersect(near)))
	}
	examples, err := r.queryOwner(ctx, service, requests...)
	for index, example := range examples {
		for _, row := range example {
			templates = append(templates, rareTemplate{row, rareRows[index].Values[0], usualCounts[rareRows[index].Group[0]]})
		}
	}
	return templates, err
}

// computeObservedNanos returns the duration of history without its longest gap, in which the logs can be missing. steps
// has the count of the service's logs in each bucket. A few logs cannot tell a gap from a pause.
func computeObservedNanos(history model.TimeRange, steps []query.Row) int64 {
	const minLogCount = 20
	starts, logCount := []int64{history.Start - summary.BucketNanos, history.End}, 0.0
	for _, step := range steps {
		if step.Values[0] > 0 {
			starts, logCount = append(starts, int64(step.Time)), logCount+step.Values[0]
		}
	}
	slices.Sort(starts)
	var gapNanos int64
	for index := 1; index < len(starts) && logCount >= minLogCount; index++ {
		gapNanos = max(gapNanos, starts[index]-starts[index-1]-summary.BucketNanos)
	}
	return history.End - history.Start - gapNanos
}

// findFirstBuckets returns the first 10 s with a record of each template of rows, which are a result of counts. The
// rollups have those, and the search for the record then needs neither the later rows nor the nodes that hold them.
func (r reader) findFirstBuckets(
	ctx context.Context, service string, counts query.Request, rows []query.Row,
) (map[any]model.TimeRange, error) {
	var templates []string
	for _, row := range rows {
		if template, isText := row.Group[0].(string); isText {
			templates = append(templates, template)
		}
	}
	if len(templates) == 0 {
		return nil, nil
	}
	counts.Filter, counts.Step = append(slices.Clip(counts.Filter), report.FilterIn("template", templates)), time.Duration(summary.BucketNanos).String()
	steps, err := r.queryOwner(ctx, service, counts)
	buckets := map[any]model.TimeRange{}
	for _, row := range slices.Concat(steps...) {
		if first, exists := buckets[row.Group[0]]; !exists || int64(row.Time) < first.Start {
			buckets[row.Group[0]] = model.TimeRange{Start: int64(row.Time), End: int64(row.Time) + summary.BucketNanos}
		}
	}
	return buckets, err
}
