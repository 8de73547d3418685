package erasure

import (
	"context"
	"sync"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// Preview is the result of a dry run.
type Preview struct {
	MatchedRows  [model.SignalCount]int64
	MatchedParts int64
	MatchedTimes model.TimeRange // Of the blocks with a match.
	// IdentityRows have a match in a name that identifies their sender. See redact.RowCounts.
	IdentityRows                          int64
	ScannedParts, ScannedBytes, LostParts int64
	Snapshots                             int    // That the erasure would wait for.
	UnmatchedRules                        uint64 // See catalog.ErasureCounts.
}

// CountMatches counts the acknowledged rows that request would change. It stores nothing of request.
func (s *Service) CountMatches(ctx context.Context, request Request) (preview Preview, _ error) {
	erasure, record, err := s.prepare(ctx, request)
	if err != nil {
		return preview, err
	}
	preview.UnmatchedRules = erasure.UnmatchedRules
	var mutex sync.Mutex
	var progress catalog.ErasureProgress
	err = s.scanAllRows(ctx, scanTask{Erasure: erasure, Key: record.Key}, func(result *scanResult) {
		mutex.Lock()
		defer mutex.Unlock()
		result.addTo(&progress)
		for signal, rowCount := range result.MatchedRows {
			preview.MatchedRows[signal] += rowCount
		}
		preview.MatchedParts += min(result.countMatchedRows(), 1)
		preview.MatchedTimes = preview.MatchedTimes.Union(result.MatchedTimes.Intersect(erasure.Selector.Times))
		preview.IdentityRows += result.IdentityRows
		preview.UnmatchedRules &^= result.MatchedRules
	})
	preview.ScannedParts, preview.ScannedBytes, preview.LostParts = progress.ScannedParts, progress.ScannedBytes,
		progress.LostParts
	if preview.MatchedParts > 0 {
		preview.Snapshots = s.state.DescribeOlderReads(erasure.Selector.Tenant,
			s.state.GetNewestEpoch().Number+1).PinCount
	}
	return preview, err
}

// scanAllRows runs task on each part of planAllRows, and calls visit concurrently with the results.
func (s *Service) scanAllRows(ctx context.Context, task scanTask, visit func(*scanResult)) error {
	plan, err := s.planAllRows(ctx, task.Erasure.Selector)
	if err != nil {
		return err
	}
	defer s.options.Catalog.HoldLayout(plan.Layout)()
	parts := make([]*catalog.Part, len(plan.Parts))
	for index := range parts {
		parts[index] = plan.Parts[index].Part
	}
	s.findLostParts(ctx, parts)
	return admission.ForEach(ctx, len(parts), s.countSlots(), func(ctx context.Context, index int) error {
		partTask := task
		partTask.Part = parts[index]
		result, err := s.dispatchScanTask(ctx, partTask)
		visit(&result)
		return err
	})
}

// planAllRows returns a plan whose parts have every selected row that was acknowledged before the call.
func (s *Service) planAllRows(ctx context.Context, selector catalog.Selector) (catalog.Plan, error) {
	if err := s.options.Shards.FlushAll(ctx); err != nil {
		return catalog.Plan{}, err
	}
	for flushEpoch := s.state.GetNewestEpoch(); s.state.GetNewestEpoch() == flushEpoch; {
		waitContext, cancel := context.WithTimeout(ctx, callTimeout)
		err := s.options.Catalog.WaitForIndex(waitContext, s.state.GetIndex()+1)
		if cancel(); err != nil {
			return catalog.Plan{}, err
		}
	}
	return s.options.Catalog.BuildPlan(ctx, s.state.GetNewestEpoch(), selector)
}
