package unfold

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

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
	// unfoldedKeyCount is the number of members of an overflow series that are restored for each kind of degradation.
	unfoldedKeyCount = 16
	// maxRankingNanos limits each window whose rows rank those members.
	maxRankingNanos = int64(15 * time.Minute)
	// maxOutlierRowCount limits the rows of each window of selectOutliers.
	maxOutlierRowCount = 2_000_000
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
	Reader
	service  string
	table    summary.Tables
	timeline *changepoint.Timeline
	rowRate  float64 // Per second, of the signal of table.
}

// ReadMembers returns the rollups of the service of findings, and adds the members that have changed most in each
// overflow series.
func (r Reader) ReadMembers(
	ctx context.Context, request rollup.Request, timeline *changepoint.Timeline, findings *detect.Findings,
) (*summary.Summary, error) {
	request.Services, request.IsCached = []string{findings.Service}, false
	summaries, err := r.Rollups.Read(ctx, r.Snapshot, request)
	if err != nil {
		return nil, err
	}
	for _, table := range slices.Sorted(maps.Keys(findings.Folded)) {
		u := unfolding{r, findings.Service, table, timeline, findings.Rates[model.Traces]}
		if table == summary.Templates {
			u.rowRate = findings.Rates[model.Logs]
		}
		keys, err := u.selectMembers(ctx, findings.Folded[table].Shift)
		if err != nil {
			return nil, err
		}
		outliers, err := u.selectOutliers(ctx, findings.Folded[table].EarlyCells)
		if err != nil {
			return nil, err
		}
		keys = slices.Compact(slices.SortedFunc(slices.Values(append(keys, outliers...)), compareMembers))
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
		request.Filter = append(request.Filter, report.FilterRecords(&detect.Symptom{})...)
	}
	return u.Queries.Scan(ctx, u.Snapshot, request, func(rows *block.Block) error {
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

// sumMembers returns the members, and their total, in the last lengthNanos of the two windows.
func (u *unfolding) sumMembers(
	ctx context.Context, windows [2]changepoint.Interval, lengthNanos int64,
) (buckets map[uint64]*memberBucket, allTotals [2]memberTotals, _ error) {
	buckets = map[uint64]*memberBucket{}
	for window, cells := range windows {
		times := u.timeline.GetTimes(cells)
		times.Start = max(times.Start, times.End-lengthNanos)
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
			return nil, allTotals, err
		}
	}
	return buckets, allTotals, nil
}

// selectMembers returns the members whose failures, rejections and durations have risen most during shift.
func (u *unfolding) selectMembers(ctx context.Context, shift changepoint.Shift) (keys []memberKey, _ error) {
	if shift.Cells.IsEmpty() {
		return nil, nil
	}
	buckets, allTotals, err := u.sumMembers(ctx, [...]changepoint.Interval{shift.BaselineCells, shift.Cells}, maxRankingNanos)
	if err != nil {
		return nil, err
	}
	getSeconds := func(cells changepoint.Interval) float64 {
		return min(u.timeline.GetDuration(cells), time.Duration(maxRankingNanos)).Seconds()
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
				expectedSum = getSum(before) * getSeconds(shift.Cells) / getSeconds(shift.BaselineCells)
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
	return keys, nil
}

// selectOutliers returns the members that have got worse since earlyCells beyond chance, and by clearly more than any
// has got better. Names that come and go, such as those of users, do both.
func (u *unfolding) selectOutliers(ctx context.Context, earlyCells changepoint.Interval) (keys []memberKey, _ error) {
	const minZ, minRatio = 4.5, 1.3
	if earlyCells.First == earlyCells.End {
		return nil, nil
	}
	current := u.timeline.GetCurrent()
	lengthNanos := min(int64(u.timeline.GetDuration(earlyCells)), int64(u.timeline.GetDuration(current)),
		maxRankingNanos, int64(maxOutlierRowCount/max(u.rowRate, 1))*int64(time.Second))
	buckets, _, err := u.sumMembers(ctx, [...]changepoint.Interval{earlyCells, current}, lengthNanos)
	for kind := range 3 {
		scores, threshold := map[memberKey]float64{}, minZ
		for _, bucket := range buckets {
			score := u.scoreChanges(&bucket.totals)[kind]
			scores[bucket.key], threshold = score, max(threshold, -minRatio*score)
		}
		maps.DeleteFunc(scores, func(key memberKey, score float64) bool { return score < threshold || key.name == "" })
		outliers := slices.SortedFunc(maps.Keys(scores), func(left, right memberKey) int {
			return cmp.Or(cmp.Compare(scores[right], scores[left]), compareMembers(left, right))
		})
		keys = append(keys, outliers[:min(len(outliers), unfoldedKeyCount)]...)
	}
	return keys, err
}

// scoreChanges returns the signed z-scores of the failures, rejections and durations of a member between two windows
// of equal length.
func (u *unfolding) scoreChanges(totals *[2]memberTotals) [3]float64 {
	const levelDeviation = summary.LevelsPerOctave // A factor of 2.
	before, after := &totals[0], &totals[1]
	compareSums := func(test changepoint.Test, beforeSum, afterSum float64) float64 {
		samples := [...]changepoint.Sample{{Sum: beforeSum, Weight: before.count}, {Sum: afterSum, Weight: after.count}}
		if test.Distribution == changepoint.Poisson {
			samples[0].Weight, samples[1].Weight = 1, 1
		}
		shift := changepoint.CompareSamples(samples[0], samples[1], test)
		return math.Copysign(shift.Z, shift.Current-shift.Baseline)
	}
	if u.table == summary.Templates {
		return [3]float64{compareSums(changepoint.Test{Distribution: changepoint.Poisson}, before.count, after.count)}
	}
	shareTest := changepoint.Test{Distribution: changepoint.Binomial}
	return [...]float64{
		compareSums(shareTest, before.failureCount, after.failureCount),
		compareSums(shareTest, before.rejectionCount, after.rejectionCount),
		compareSums(changepoint.Test{UnitVariance: levelDeviation * levelDeviation}, before.levelSum, after.levelSum),
	}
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
	filters := []query.Filter{report.FilterIn(fields[u.table], names)}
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
