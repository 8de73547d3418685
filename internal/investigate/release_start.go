package investigate

import (
	"context"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// findReleaseStart dates a blamed version from its first record, if the rollups show no rollout. That is so if it
// appears in the first cell of its service, which can be long.
func (a *contrastStage) findReleaseStart(ctx context.Context, d *attribution.Diagnosis) error {
	if d == nil || d.Kind != attribution.KindRelease || d.Rollout != nil {
		return nil
	}
	version, _ := d.Separator.Values[0].(string)
	anyVersion := setTimes(query.Request{
		Signal: d.GetSymptom().Signal, Filter: []query.Filter{report.FilterEqual("service", d.Service)},
		Fields: []string{"service"}, Order: query.OrderAscending, Limit: 1,
	}, a.scope.GetBaselineTimes(d.GetSymptom()))
	blamedVersion := anyVersion
	blamedVersion.Filter = []query.Filter{anyVersion.Filter[0], report.FilterEqual(d.Separator.GetField(), version)}
	rows, err := a.queryOwner(ctx, d.Service, anyVersion, blamedVersion)
	if err != nil || len(rows[1]) == 0 {
		return err
	}
	if start := model.FloorTime(int64(rows[1][0].Time), summary.BucketNanos); start > int64(rows[0][0].Time)+minute {
		d.Rollout = &detect.Rollout{
			Version: version, Times: model.TimeRange{Start: start, End: start + summary.BucketNanos}, HasOnset: true,
		}
	}
	return nil
}
