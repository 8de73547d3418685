package investigate

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// checkPendingLoss reports whether candidate has only lost requests, and the late streams of other services can have all of
// them, because instances can have started on their hosts. It then adds a note that names such a stream.
func (a *coverageStage) checkPendingLoss(ctx context.Context, candidate *localize.Candidate) (bool, error) {
	if candidate.IsProvisional() ||
		slices.ContainsFunc(candidate.Links, func(link localize.Link) bool { return link.Kind != detect.Throughput && !link.IsProvisional }) {
		return false, nil
	}
	var note string
	for _, link := range slices.Backward(candidate.Links) {
		if link.Kind != detect.Throughput {
			continue
		}
		stream, err := a.findRefutingStream(ctx, link.Symptom)
		if stream.Source == "" || err != nil {
			return false, err
		}
		note = fmt.Sprintf("The missing requests of %s can be those of instances on %s, whose %s have arrived only up to %s.",
			link.Service, stream.Source, link.Signal, time.Unix(0, stream.Watermark).UTC().Format("15:04:05 UTC"))
	}
	if !slices.Contains(a.notes, note) {
		a.notes = append(a.notes, note)
	}
	return true, nil
}

// findRefutingStream returns a stream that has not delivered the start of loss and can have its missing records, or the zero
// value. After coverage.LatenessBound, that needs hosts that have stopped: one late stream must not hide every loss of its tenant.
func (a *coverageStage) findRefutingStream(ctx context.Context, loss *detect.Symptom) (stream coverage.SourceProgress, _ error) {
	const minConfirmedNanos = 30 * second
	times := a.scope.Timeline.GetTimes(loss.Cells)
	times.End = min(times.End, a.scope.GetOnset(loss).End+minConfirmedNanos)
	entries, err := a.GetCoverage(ctx, a.snapshot, []string{loss.Service}, times)
	index := slices.IndexFunc(entries, func(entry coverage.Coverage) bool {
		return entry.Service == loss.Service && entry.Signal == loss.Signal && entry.LateStream.Source != ""
	})
	if index < 0 || err != nil {
		return stream, err
	}
	if times.End <= a.snapshot.Epoch.SealedAt-int64(coverage.LatenessBound) {
		if share, err := a.measureStoppedShare(ctx, loss); 2*share < 1-loss.Current/loss.Baseline || err != nil {
			return stream, err
		}
	}
	return entries[index].LateStream, nil
}

// measureStoppedShare returns the share of the records in the baseline of loss whose hosts have none in its last cell or minute.
func (a *coverageStage) measureStoppedShare(ctx context.Context, loss *detect.Symptom) (share float64, _ error) {
	last := loss.Cells
	last.First = min(a.scope.Timeline.FindCell(last, a.scope.Timeline.GetTimes(last).End-minute), last.End-1)
	countRecords := func(cells []summary.InstanceCell) (count int64) {
		for index := range cells {
			if loss.Signal == model.Metrics {
				count += cells[index].PointCount
			} else {
				count += cells[index].RequestCount
			}
		}
		return count
	}
	task := servicesTask{Services: []string{loss.Service}, Layout: a.layout}
	shares, err := mapRollups(ctx, a.reader, task, summary.Instances, func(rollups *summary.Summary) float64 {
		isRunning := map[string]bool{}
		for _, instance := range rollups.Instances {
			isRunning[instance.Host] = isRunning[instance.Host] || countRecords(instance.Cells[last.First:last.End]) > 0
		}
		var totalCount, stoppedCount int64
		for _, instance := range rollups.Instances {
			count := countRecords(instance.Cells[loss.BaselineCells.First:loss.BaselineCells.End])
			if totalCount += count; !isRunning[instance.Host] {
				stoppedCount += count
			}
		}
		return float64(stoppedCount) / float64(max(totalCount, 1))
	})
	if len(shares) > 0 {
		share = shares[0]
	}
	return share, err
}
