package investigate

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

const (
	// unfoldedKeyCount is the number of members of an overflow series that are restored for each kind of harm.
	unfoldedKeyCount = 16
	// maxRankingNanos limits each window whose rows rank those members.
	maxRankingNanos = 15 * minute
	// rankingBucketCount bounds the memory of that ranking. Members that share a bucket are ranked together.
	rankingBucketCount = 1 << 16
)

// memberKey is a span name, a host or a log template.
type memberKey struct {
	name string
	kind int64 // Of a span name.
}

// memberTotals sums the records of a member. A log record counts as a failure.
type memberTotals struct{ count, failureCount, rejectionCount, levelSum float64 }

func (t *memberTotals) addRecord(record *summary.SpanCell) {
	t.count, t.levelSum = t.count+1, t.levelSum+float64(record.LevelSum)
	t.failureCount += float64(record.FailureCount)
	t.rejectionCount += float64(record.RejectionCount)
}

// unfolding reads the members of the overflow series of one table from the rows of a service.
type unfolding struct {
	reader
	service  string
	table    summary.Tables
	timeline *changepoint.Timeline
}

// readUnfolded returns the rollups of the service of findings, and adds the members that have changed most in each
// overflow series that has moved.
func (r reader) readUnfolded(
	ctx context.Context, request rollup.Request, timeline *changepoint.Timeline, findings *detect.Findings,
) (*summary.Summary, error) {
	request.Services, request.IsCached = []string{findings.Service}, false
	summaries, err := r.Rollups.Read(ctx, r.snapshot, request)
	if err != nil {
		return nil, err
	}
	for _, table := range slices.Sorted(maps.Keys(findings.FoldedShifts)) {
		u := unfolding{r, findings.Service, table, timeline}
		keys, err := u.selectMembers(ctx, findings.FoldedShifts[table])
		if err != nil {
			return nil, err
		}
		cellsByKey, err := u.readCells(ctx, keys)
		if err != nil {
			return nil, err
		}
		for _, key := range keys {
			u.addMember(summaries[0], key, cellsByKey[key])
		}
	}
	return summaries[0], nil
}

// scanMembers calls visit with each request, or each error log record, in times that matches filters.
func (u *unfolding) scanMembers(
	ctx context.Context, times model.TimeRange, filters []query.Filter,
	visit func(key memberKey, timeNanos int64, record *summary.SpanCell),
) error {
	request := query.ScanRequest{
		Signal: model.Traces, Times: times, Filter: append(filters, report.FilterEqual("service", u.service)),
		Columns: summary.ListSpanColumns(),
	}
	if u.table == summary.Templates {
		request.Signal, request.Columns = model.Logs, []string{block.ColumnTemplate}
		request.Filter = append(request.Filter, report.FilterRecords(&detect.Symptom{}, nil)...)
	}
	return u.Queries.Scan(ctx, u.snapshot, request, func(rows *block.Block) error {
		if u.table == summary.Templates {
			templates := rows.FindColumn(block.ColumnTemplate, block.String)
			for row, timeNanos := range rows.GetTimes() {
				visit(memberKey{name: string(templates.GetRowBytes(row))}, timeNanos,
					&summary.SpanCell{Count: 1, FailureCount: 1})
			}
			return nil
		}
		spans, origins := summary.NewSpanReader(rows, 0, rows.RowCount),
			rows.FindColumn(block.ColumnOrigin, block.Bytes)
		hosts := map[uint32]string{}
		for row, timeNanos := range rows.GetTimes() {
			class := spans.ReadClass(row)
			if class.Role != semconv.RoleEntry {
				continue
			}
			var key memberKey
			if u.table == summary.Operations {
				key = memberKey{string(summary.AppendMaskedName(nil, class.Name)), class.Kind}
			} else if key.name = hosts[origins.Codes[row]]; key.name == "" {
				key.name = rows.GetOrigin(row).Host
				hosts[origins.Codes[row]] = key.name
			}
			var record summary.SpanCell
			record.AddSpan(spans.GetDuration(row), spans.GetOutcome(row))
			visit(key, timeNanos, &record)
		}
		return nil
	})
}

// memberBucket sums the members with one hash, in the baseline and then during a shift.
type memberBucket struct {
	totals [2]memberTotals
	key    memberKey // The least one during the shift.
}

// selectMembers returns the sorted members whose failures, rejections and durations have risen most during shift.
func (u *unfolding) selectMembers(ctx context.Context, shift changepoint.Shift) (keys []memberKey, _ error) {
	var allTotals [2]memberTotals
	var seconds [2]float64
	buckets := map[uint64]*memberBucket{}
	for window, cells := range [...]changepoint.Interval{shift.BaselineCells, shift.Cells} {
		times := u.timeline.GetTimes(cells)
		times.Start = max(times.Start, times.End-maxRankingNanos)
		seconds[window] = float64(times.End-times.Start) / float64(second)
		err := u.scanMembers(ctx, times, nil, func(key memberKey, _ int64, record *summary.SpanCell) {
			index := xxh3.HashString(key.name) % rankingBucketCount
			if buckets[index] == nil {
				buckets[index] = &memberBucket{}
			}
			bucket := buckets[index]
			if window == 1 && (bucket.totals[1].count == 0 || compareMembers(key, bucket.key) < 0) {
				bucket.key = key
			}
			bucket.totals[window].addRecord(record)
			allTotals[window].addRecord(record)
		})
		if err != nil {
			return nil, err
		}
	}
	members := slices.DeleteFunc(slices.Collect(maps.Values(buckets)), func(bucket *memberBucket) bool {
		return bucket.totals[1].count == 0
	})
	for _, getSum := range [...]func(*memberTotals) float64{
		func(t *memberTotals) float64 { return t.failureCount },
		func(t *memberTotals) float64 { return t.rejectionCount },
		func(t *memberTotals) float64 { return t.levelSum },
	} {
		// The baseline of a member includes one average record, so that a new member has one.
		getScore := func(bucket *memberBucket) float64 {
			before, after := &bucket.totals[0], &bucket.totals[1]
			expectedSum := after.count * (getSum(before) + getSum(&allTotals[0])/max(allTotals[0].count, 1)) /
				(before.count + 1)
			if u.table == summary.Templates {
				expectedSum = getSum(before) * seconds[1] / seconds[0]
			}
			return (getSum(after) - expectedSum) / math.Sqrt(after.count)
		}
		slices.SortFunc(members, func(left, right *memberBucket) int {
			return cmp.Or(cmp.Compare(getScore(right), getScore(left)), compareMembers(left.key, right.key))
		})
		for _, member := range members[:min(len(members), unfoldedKeyCount)] {
			if getScore(member) > 0 && member.key.name != "" {
				keys = append(keys, member.key)
			}
		}
	}
	slices.SortFunc(keys, compareMembers)
	return slices.Compact(keys), nil
}

func compareMembers(left, right memberKey) int {
	return cmp.Or(cmp.Compare(left.name, right.name), cmp.Compare(left.kind, right.kind))
}

// readCells returns the series of each of keys.
func (u *unfolding) readCells(ctx context.Context, keys []memberKey) (map[memberKey][]summary.SpanCell, error) {
	var names []string
	cellsByKey := map[memberKey][]summary.SpanCell{}
	for _, key := range keys {
		names, cellsByKey[key] = append(names, key.name), make([]summary.SpanCell, len(u.timeline.Cells))
	}
	fields := map[summary.Tables]string{
		summary.Operations: "name", summary.Instances: "host", summary.Templates: "template",
	}
	filters := []query.Filter{filterIn(fields[u.table], names)}
	isMasked := func(name string) bool { return strings.Contains(name, summary.NameMask) }
	if u.table == summary.Operations && slices.ContainsFunc(names, isMasked) {
		filters = nil
	}
	for _, cells := range [...]changepoint.Interval{{End: u.timeline.CurrentStart}, u.timeline.GetCurrent()} {
		times := u.timeline.GetTimes(cells)
		if times.IsEmpty() || len(keys) == 0 {
			continue
		}
		err := u.scanMembers(ctx, times, filters, func(key memberKey, timeNanos int64, record *summary.SpanCell) {
			if series := cellsByKey[key]; series != nil {
				series[u.timeline.FindCell(cells, timeNanos)].Add(record)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return cellsByKey, nil
}

// addMember adds the series of key to rollups, unless those have it. The overflow series still include its records.
func (u *unfolding) addMember(rollups *summary.Summary, key memberKey, cells []summary.SpanCell) {
	switch u.table {
	case summary.Operations:
		if !slices.ContainsFunc(rollups.Operations, func(other summary.Operation) bool {
			return other.Name == key.name
		}) {
			rollups.Operations = append(rollups.Operations,
				summary.Operation{Role: semconv.RoleEntry, Kind: key.kind, Name: key.name, Cells: cells})
		}
	case summary.Templates:
		template := summary.Template{Severity: summary.SeverityError, Text: key.name}
		for cell := range cells {
			template.Cells = append(template.Cells, cells[cell].Count)
		}
		if !slices.ContainsFunc(rollups.Templates, func(other summary.Template) bool {
			return other.Text == key.name
		}) {
			rollups.Templates = append(rollups.Templates, template)
		}
	default:
		instance := summary.Instance{Namespace: rollups.Instances[0].Namespace, Host: key.name, EndCell: len(cells)}
		for _, cell := range cells {
			instance.Cells = append(instance.Cells,
				summary.InstanceCell{RequestCount: cell.Count, LevelSum: cell.LevelSum,
					FailureCount: cell.FailureCount})
		}
		if !slices.ContainsFunc(rollups.Instances, func(other summary.Instance) bool {
			return other.Host == key.name
		}) {
			rollups.Instances = append(rollups.Instances, instance)
		}
	}
}
