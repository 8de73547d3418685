package query

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/query/scan"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// An aggregate of metrics counts the series of redundant Prometheus servers once (see block.FindReplicaGaps). Their
// copies can be on any nodes, so it first reads their times, and then sends its tasks with a scan.ReplicaSelection.
// Most aggregates select no such series, so a first attempt does without the selection, and fails if it needs one.

const (
	replicaSelectorName = "replica_times.v2"
	replicaMarginNanos  = int64(block.ReplicaMargin)
)

// mergesReplicas is false if the request names a field that tells the replicas apart.
func (c *coordinator) mergesReplicas() bool {
	shape := &c.program.Shape
	if shape.Signal != model.Metrics || shape.Grouping == nil || c.epoch == nil {
		return false
	}
	fields := slices.Clone(shape.Grouping.GroupBy)
	for _, condition := range shape.ListConditions() {
		fields = append(fields, condition.Field)
	}
	for _, measure := range shape.Grouping.Measures {
		fields = append(fields, measure.Field)
	}
	return !slices.ContainsFunc(fields, IsReplicaField)
}

// IsReplicaField reports whether a field of metrics tells redundant servers apart.
func IsReplicaField(field string) bool {
	return field == "source" || semconv.IsReplicaLabel(strings.TrimPrefix(field, block.AttributePrefix))
}

// assembleDeduplicatedPage is assemblePage without the redundant points of replicas.
func (c *coordinator) assembleDeduplicatedPage(
	ctx context.Context, times model.TimeRange, page kernel.Page,
) (rows []Row, nextKey []byte, nextSkipCount int, err error) {
	shape := c.program.Shape
	shape.RejectsReplicas = true
	if c.program, err = c.engine.compileShape(shape); err == nil {
		rows, nextKey, nextSkipCount, err = c.assemblePage(ctx, times, page)
	}
	if !scan.NeedsReplicaSelection(err) {
		return rows, nextKey, nextSkipCount, err
	}
	c.memory.ReleaseAll()
	shape.RejectsReplicas, c.hasReplicas = false, true
	if shape.Replicas, err = c.selectReplicas(ctx, times); err == nil {
		c.program, err = c.engine.compileShape(shape)
	}
	if err != nil {
		return nil, nil, 0, err
	}
	return c.assemblePage(ctx, times, page)
}

// AddReplicaMargin returns the times of the points on which an aggregate of the metrics in times can depend.
func AddReplicaMargin(times model.TimeRange) model.TimeRange {
	return model.TimeRange{
		Start: max(times.Start, model.AllTime.Start+replicaMarginNanos) - replicaMarginNanos,
		End:   min(times.End, model.AllTime.End-replicaMarginNanos) + replicaMarginNanos,
	}
}

// selectReplicas returns nil unless a series has several replicas in times.
func (c *coordinator) selectReplicas(ctx context.Context, times model.TimeRange) (*scan.ReplicaSelection, error) {
	var names []string // Other filters must not apply, or the points that they remove would be gaps.
	for _, condition := range c.program.Conditions {
		if condition.Field == "name" && (condition.Op == OpEqual || condition.Op == OpIn) {
			for _, literal := range condition.Literals {
				names = append(names, string(literal.Bytes))
			}
		}
	}
	request := ScanRequest{
		Signal: model.Metrics, Selector: replicaSelectorName, SelectorArgument: wire.Marshal(names),
		Times: AddReplicaMargin(times),
	}
	if len(c.program.Services) > 0 {
		request.Filter = []Filter{{Field: kernel.FieldService, Op: OpIn, Value: c.program.Services}}
	}
	// The result is cached under a program without the other filters and the grouping, which do not affect it.
	program, err := c.engine.compileShape(scan.Shape{
		Signal: model.Metrics, SelectorArgument: wire.Marshal([]any{replicaSelectorName, names, c.program.Services}),
	})
	if err != nil {
		return nil, err
	}
	snapshot := catalog.Snapshot{Tenant: c.tenant, Epoch: c.epoch}
	c = c.engine.newCoordinator(ctx, snapshot, program)
	defer c.memory.Close()
	plan, err := c.engine.dispatcher.PlanHeldUnits(ctx, c.epoch, program.BuildSelector(c.tenant, request.Times))
	defer plan.Release()
	if err != nil {
		return nil, err
	}
	work := dispatch.Task{Kind: dispatch.KindScan, Units: plan.Units, Ranges: []model.TimeRange{request.Times}}
	return getResult(ctx, c, &work, func(ctx context.Context) (*scan.ReplicaSelection, int64, error) {
		copies := replicaTimes{memory: admission.NewAccount(ctx), series: map[scan.ReplicaSeries][]uint32{}}
		defer copies.memory.Close()
		var selection *scan.ReplicaSelection
		err := c.engine.ScanReduced(ctx, snapshot, request, copies.addPartial)
		if err == nil && len(copies.series) > 0 {
			err = admission.Run(ctx, func(ctx context.Context) (err error) {
				selection, err = copies.buildSelection(ctx)
				return err
			})
		}
		if selection != nil {
			selection.IgnoresOrder = true
		}
		const decodedSizeFactor = 4
		return selection, decodedSizeFactor * int64(len(wire.Marshal(selection))), err
	})
}

// compileReplicaSelector selects the series with a replica label. Its argument is metric names, or none for all.
func compileReplicaSelector(argument []byte) (Selector, error) {
	var names []string
	err := wire.Unmarshal(argument, &names)
	return Selector{Runs: &RunSelector{
		GetDetail: func(series []byte) part.Detail {
			if len(names) > 0 && !slices.Contains(names, string(block.GetSeriesName(series))) ||
				scan.IdentifyReplicaSeries(nil, series).Replica == "" {
				return part.DetailNone
			}
			return part.DetailSeries
		},
		SelectsSeries: true, FilterRuns: func(context.Context, *block.RunTable) {},
		Reduce:      encodeReplicaTimes,
		ListColumns: func([]byte) ([]string, bool) { return block.PointColumns, true },
	}}, err
}

// encodeReplicaTimes returns for each run its scan.ReplicaSeries and, as bytes, the differences between the times of
// its recorded points. They are empty if they repeat those of the previous run.
func encodeReplicaTimes(table *block.RunTable, points *block.Block) (partial []byte) {
	evaluator, isRecorded := kernel.AcquireEvaluator(), make([]bool, points.RowCount)
	defer evaluator.Release()
	flags := points.FindColumn(block.ColumnFlags, block.Int)
	for _, row := range evaluator.FilterPoints(points, slices.Clone(block.GetRowSequence(points.RowCount))) {
		isRecorded[row] = flags.GetRowInt(int(row))&block.FlagNoRecordedValue == 0
	}
	var encodedTimes, previousTimes []byte
	times := points.GetTimes()
	for _, run := range table.Runs {
		encodedTimes = encodedTimes[:0]
		for row, previousMillis := run.FirstRow, int64(0); row < run.FirstRow+run.RowCount; row++ {
			if millis := times[row] / int64(time.Millisecond); isRecorded[row] { // The unit of remote write.
				encodedTimes, previousMillis = binary.AppendVarint(encodedTimes, millis-previousMillis), millis
			}
		}
		if len(encodedTimes) == 0 {
			continue
		}
		key := scan.IdentifyReplicaSeries(table.Resources.Get(run.Resource), table.Series.Get(run.Series))
		partial = wire.AppendBytes(binary.LittleEndian.AppendUint64(partial, key.SharedHash), key.Replica)
		if bytes.Equal(encodedTimes, previousTimes) {
			partial = wire.AppendBytes(partial, "")
		} else {
			partial, previousTimes, encodedTimes = wire.AppendBytes(partial, encodedTimes), encodedTimes, previousTimes
		}
	}
	return partial
}
