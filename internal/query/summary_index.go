package query

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/summary"
)

// A part's summaries serve as an index for the counts that they hold exactly. Each bucket becomes one weighted row,
// which the usual filters and grouping evaluate.

// summaryTable is the table of a summary.Summary that can answer a program.
type summaryTable uint8

const (
	noTable        summaryTable = iota
	operationTable              // Spans by service, and whether the status is error.
	templateTable               // Logs by service and template.
	instanceTable               // Logs and metric points by service and host.
)

func chooseSummaryTable(source *shape) summaryTable {
	if source.Grouping == nil || source.Grouping.StepNanos%getBucketNanos(source.Signal) != 0 {
		return noTable
	}
	conditions, fields := slices.Clone(source.Conditions), slices.Clone(source.Grouping.GroupBy)
	for _, measure := range source.Grouping.Measures {
		if measure.Op != OpCount || measure.Field != "" {
			return noTable
		}
		conditions = append(conditions, measure.Conditions...)
	}
	for _, condition := range conditions {
		isErrorTest := condition.Field == block.ColumnStatus && (condition.Op == OpEqual || condition.Op == OpNotEqual) &&
			string(condition.Literals[0].Bytes) == "error"
		if !isErrorTest {
			fields = append(fields, condition.Field)
		}
	}
	usesOnly := func(name string) bool {
		return !slices.ContainsFunc(fields, func(field string) bool { return field != kernel.FieldService && field != name })
	}
	switch {
	case source.Signal == model.Traces && usesOnly(kernel.FieldService):
		return operationTable
	case source.Signal != model.Traces && usesOnly("host"):
		return instanceTable
	case source.Signal == model.Logs && usesOnly(block.ColumnTemplate):
		return templateTable
	default:
		return noTable
	}
}

func getBucketNanos(signal model.Signal) int64 {
	if signal == model.Metrics {
		return summary.MinuteNanos
	}
	return summary.BucketNanos
}

// alignToBuckets returns ranges that select the same rows of u and divide no bucket, if there are such ranges.
func alignToBuckets(u *unit, ranges []model.TimeRange, bucketNanos int64) (aligned []model.TimeRange, ok bool) {
	for _, times := range ranges {
		if times.Start <= u.Times.Start {
			times.Start = model.FloorTime(u.Times.Start, bucketNanos)
		}
		if times.End >= u.Times.End {
			times.End = model.FloorTime(u.Times.End-1, bucketNanos) + bucketNanos
		}
		if times.Start%bucketNanos != 0 || times.End%bucketNanos != 0 || times.IsEmpty() {
			return nil, false
		}
		aligned = append(aligned, times)
	}
	return aligned, true
}

// aggregateSummaries is aggregateUnit for a whole part and ranges from alignToBuckets.
func (w *worker) aggregateSummaries(ctx context.Context, u *unit, ranges []model.TimeRange) ([][]byte, error) {
	opened, err := w.openUnit(ctx, u)
	if err != nil {
		return nil, err
	}
	p, partials := w.program, make([][]byte, len(ranges))
	services := p.services
	if len(services) == 0 {
		services = opened.reader.ListServices(w.Tenant, p.Signal)
	}
	services = slices.DeleteFunc(slices.Clone(services), func(service string) bool { return !p.matchService(service) })
	if len(services) == 0 {
		return partials, nil
	}
	stored, err := w.readEncodedSummaries(ctx, opened, services)
	if err != nil {
		return nil, err
	}
	table := newAccountedTable(p, ranges, w.Page, w.memory)
	defer table.release()
	for _, encoded := range stored {
		if encoded.Signal != p.Signal {
			continue
		}
		err := admission.Run(ctx, func(context.Context) error {
			decoded, err := encoded.Decode()
			if err != nil {
				return err
			}
			evaluator := kernel.AcquireEvaluator()
			source, weights := convertSummary(p, encoded.Service, decoded.Slice(ranges[0].Union(ranges[len(ranges)-1])))
			rows := filterRanges(source.GetTimes(), slices.Clone(block.GetRowSequence(source.RowCount)), ranges)
			table.Add(evaluator, source, applyPredicates(evaluator, p.columnPredicates, source, rows), weights)
			evaluator.Release()
			return table.updateReservation()
		})
		if err != nil {
			return nil, err
		}
	}
	table.AppendPartials(partials)
	return partials, nil
}

// convertSummary returns one row for each bucket of the program's table, and the number of records that it stands for.
func convertSummary(p *program, service string, stored *summary.Summary) (source *block.Block, weights []uint32) {
	const statusError = 2
	source = &block.Block{Signal: p.Signal, Columns: []block.Column{
		{Name: block.ColumnOrigin, Type: block.Bytes}, {Name: block.ColumnStatus}, {Name: block.ColumnTemplate, Type: block.String}, {Name: block.ColumnTime},
	}}
	origins, statuses, templates, times := &source.Columns[0], &source.Columns[1], &source.Columns[2], &source.Columns[3]
	addOrigin := func(host string) {
		resource := block.AppendKeyValue(nil, 1, "service.name", block.NewString(service))
		resource = block.AppendKeyValue(resource, 1, "host.name", block.NewString(host))
		origins.Dictionary.Append(block.AppendOriginScope(block.AppendOriginResource(nil, "", resource, nil), nil, nil))
	}
	// addRow uses the newest origin and template.
	addRow := func(minute int32, bucket int, status int64, weight uint32) {
		if weight > 0 {
			origins.Codes = append(origins.Codes, uint32(origins.Dictionary.Len()-1))
			templates.Codes = append(templates.Codes, uint32(templates.Dictionary.Len()-1))
			times.Ints = append(times.Ints, int64(minute)*summary.MinuteNanos+int64(bucket)*summary.BucketNanos)
			statuses.Ints, weights, source.RowCount = append(statuses.Ints, status), append(weights, weight), source.RowCount+1
		}
	}
	addOrigin("")
	templates.Dictionary.Append(nil)
	switch p.summaryTable {
	case operationTable:
		for index := range stored.Operations {
			row := &stored.Operations[index]
			for bucket, counts := range &row.Counts.Buckets {
				addRow(row.Minute, bucket, 0, counts.Count-counts.ErrorCount)
				addRow(row.Minute, bucket, statusError, counts.ErrorCount)
			}
		}
	case templateTable:
		for _, row := range stored.Templates {
			templates.Dictionary.Append([]byte(summary.ParseTemplate(row.Key).Text))
			for bucket, count := range row.Counts {
				addRow(row.Minute, bucket, 0, count)
			}
		}
	default:
		for index := range stored.Instances {
			row := &stored.Instances[index]
			addOrigin(summary.ParseInstance(row.Key).Host)
			// The summary has one signal, so only one of the two kinds of count is positive.
			addRow(row.Minute, 0, 0, row.Counts.PointCount)
			for bucket, counts := range &row.Counts.Buckets {
				addRow(row.Minute, bucket, 0, counts.LogCount)
			}
		}
	}
	return source, weights
}
