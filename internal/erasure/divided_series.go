package erasure

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
)

// A mask in a label makes another series. If a bound of the time range divided a series, a sum would count both halves
// for the lookback after it, and a rate would count the masked range twice.

// boundMargin is the time before and after a bound in which a series needs a point to count as divided.
const boundMargin = 2 * time.Hour

// The bits of the values of scanResult.SeriesSides.
const insideRange, outsideRange = 1, 2

// checkDividedSeries returns CodeInvalidArgument if a bound of erasure divides a series that its rules change.
func (s *Service) checkDividedSeries(ctx context.Context, erasure catalog.Erasure, key []byte) error {
	times := erasure.Selector.Times
	for _, bound := range []struct {
		name              string
		time, absentValue int64
	}{{"start", times.Start, model.AllTime.Start}, {"end", times.End, model.AllTime.End}} {
		if bound.time == bound.absentValue || !erasure.Selector.HasSignal(model.Metrics) {
			continue
		}
		task := scanTask{Erasure: erasure, Key: key, DividingTimes: &times}
		task.Erasure.Selector.Signals = []model.Signal{model.Metrics}
		task.Erasure.Selector.Times = model.TimeRange{Start: bound.time - int64(boundMargin),
			End: bound.time + int64(boundMargin)}
		seriesCount, err := s.countDividedSeries(ctx, task)
		if err != nil {
			return err
		}
		if seriesCount > 0 {
			return model.Errorf(model.CodeInvalidArgument, "%s=%s divides series_count=%d whose labels the rules "+
				"mask, so sums and rates would count them twice; erase metrics without that bound, and use it only "+
				"for the signals logs and traces", bound.name, model.Time(bound.time), seriesCount)
		}
	}
	return nil
}

func (s *Service) countDividedSeries(ctx context.Context, task scanTask) (seriesCount int, _ error) {
	var mutex sync.Mutex
	sides := map[uint64]uint8{}
	err := s.scanAllRows(ctx, task, func(result *scanResult) {
		mutex.Lock()
		defer mutex.Unlock()
		for hash, side := range result.SeriesSides {
			if previous := sides[hash]; previous|side != previous {
				if sides[hash] |= side; sides[hash] == insideRange|outsideRange {
					seriesCount++
				}
			}
		}
	})
	return seriesCount, err
}

// listSeriesSides sets result.SeriesSides.
func (s *partScan) listSeriesSides(ctx context.Context) error {
	s.result.SeriesSides = map[uint64]uint8{}
	for index, info := range slices.All(s.reader.ListBlocks()) {
		if !s.selectsBlock(&info) {
			continue
		}
		s.memory.Reset()
		points, err := s.reader.ReadBlockInto(ctx, &s.memory, index, redact.SeriesColumns)
		if err != nil {
			return err
		}
		s.masker.VisitMaskedSeries(points, func(seriesHash uint64, timeNanos int64) {
			if s.DividingTimes.Contains(timeNanos) {
				s.result.SeriesSides[seriesHash] |= insideRange
			} else {
				s.result.SeriesSides[seriesHash] |= outsideRange
			}
		})
		if err := admission.Yield(ctx); err != nil {
			return err
		}
	}
	return nil
}
