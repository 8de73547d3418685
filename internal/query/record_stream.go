package query

import (
	"cmp"
	"context"
	"math"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

// A stream of records is divided into slices of time. The end of a slice follows from the filter and time columns alone,
// so several slices are read at once. Large slices are cheaper, because each decodes every block that spans its times.
const (
	firstSliceRows     = 10_000
	targetSliceBytes   = 64 << 20
	maxSlicesInFlight  = 3
	sliceRowsToTieRows = 4 // A slice's first page has room for this fraction of further rows that tie with its last.
)

// timeSlice is the records of a range of time.
type timeSlice struct {
	times     model.TimeRange
	requested page
	records   []record      // Of the first page.
	isRead    chan struct{} // Closed once records is set.
}

// recordStream is the state of one StreamRows call for records.
type recordStream struct {
	engine         *Engine
	snapshot       catalog.Snapshot
	program        *program
	isDescending   bool
	remainingCount int // Of the rows that visit has not received.
	visit          func([]Row) error
	// meanRecordBytes is that of the last slice that was read, or 0.
	meanRecordBytes atomic.Int64
}

// StreamRows calls visit with consecutive pages of the result of request, which visit may retain. request.Limit limits
// the total number of rows, unless it is zero. Without an error, visit is called at least once.
func (e *Engine) StreamRows(ctx context.Context, snapshot catalog.Snapshot, request Request, visit func([]Row) error) error {
	remainingCount := cmp.Or(request.Limit, math.MaxInt)
	if len(request.Aggregates) > 0 || request.Cursor != "" || remainingCount <= firstSliceRows {
		return e.streamPages(ctx, snapshot, request, remainingCount, visit)
	}
	request.Limit = 0
	requestShape, err := convertRequest(&request)
	if err != nil {
		return err
	}
	s := &recordStream{engine: e, snapshot: snapshot, isDescending: request.Order == OrderDescending, remainingCount: remainingCount, visit: visit}
	if s.program, err = e.compileProgram(requestShape); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	started := make(chan *timeSlice, maxSlicesInFlight-1)
	group.Go(func() (err error) {
		defer RecoverPanic(&err)
		err = s.startSlices(ctx, group, model.TimeRange{Start: int64(request.Start), End: int64(request.End)}, remainingCount, started)
		if err == nil {
			close(started)
		}
		return err
	})
	group.Go(func() (err error) {
		defer RecoverPanic(&err)
		return s.visitSlices(ctx, started)
	})
	return group.Wait()
}

// streamPages follows the cursors of Execute.
func (e *Engine) streamPages(ctx context.Context, snapshot catalog.Snapshot, request Request, remainingCount int, visit func([]Row) error) error {
	for rowCount := firstSliceRows; ; {
		request.Limit = min(rowCount, remainingCount)
		result, err := e.Execute(ctx, snapshot, request)
		if err != nil {
			return err
		}
		remainingCount -= len(result.Rows)
		if err := visit(result.Rows); err != nil || result.NextCursor == "" || remainingCount == 0 {
			return err
		}
		sizeBytes := 0
		for index := range result.Rows {
			sizeBytes += len(result.Rows[index].JSON)
		}
		request.Cursor, rowCount = result.NextCursor, getSliceRows(sizeBytes/len(result.Rows))
	}
}

func getSliceRows(meanRowBytes int) int {
	if meanRowBytes == 0 {
		return firstSliceRows
	}
	return min(max(targetSliceBytes/meanRowBytes, 1), MaxLimit)
}

// startSlices starts to read, in order, the slices of times that have the first remainingCount records.
func (s *recordStream) startSlices(ctx context.Context, group *errgroup.Group, times model.TimeRange, remainingCount int, started chan<- *timeSlice) error {
	for remainingCount > 0 {
		first := page{Page: kernel.Page{Limit: min(getSliceRows(int(s.meanRecordBytes.Load())), remainingCount), Descending: s.isDescending}}
		slice := &timeSlice{requested: first, isRead: make(chan struct{})}
		slice.requested.Limit += first.Limit / sliceRowsToTieRows
		var units []unit
		err := s.withCoordinator(func(c *coordinator) (err error) {
			if units, err = c.planUnits(ctx, s.program.buildSelector(c.tenant, times)); err == nil {
				slice.times, units, err = c.findFirstRows(ctx, times, units, first)
			}
			return err
		})
		if err != nil || len(units) == 0 {
			return err
		}
		select {
		case started <- slice:
		case <-ctx.Done():
			return ctx.Err()
		}
		group.Go(func() (err error) {
			defer RecoverPanic(&err)
			return s.readSlice(ctx, slice, units)
		})
		if remainingCount -= first.Limit; s.isDescending {
			times.End = slice.times.Start
		} else {
			times.Start = slice.times.End
		}
	}
	return nil
}

// withCoordinator gives each step its own memory account, which ends with it.
func (s *recordStream) withCoordinator(step func(*coordinator) error) error {
	c := s.engine.newCoordinator(s.snapshot, s.program)
	defer c.memory.releaseAll()
	return step(c)
}

func (s *recordStream) readSlice(ctx context.Context, slice *timeSlice, units []unit) error {
	err := s.withCoordinator(func(c *coordinator) (err error) {
		slice.records, err = c.mergeRecords(ctx, task{Kind: taskListRecords, Units: units, Ranges: []model.TimeRange{slice.times}, Page: slice.requested.extend()})
		return err
	})
	if err != nil {
		return err
	}
	sizeBytes := 0
	for index := range slice.records {
		sizeBytes += len(slice.records[index].encoded)
	}
	s.meanRecordBytes.Store(int64(sizeBytes / max(1, len(slice.records))))
	close(slice.isRead)
	return nil
}

func (s *recordStream) visitSlices(ctx context.Context, started <-chan *timeSlice) error {
	for isFirst := true; ; isFirst = false {
		select {
		case slice, isOpen := <-started:
			if !isOpen && isFirst {
				return s.visit(nil)
			}
			if !isOpen {
				return nil
			}
			if err := s.visitSlice(ctx, slice); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// visitSlice reads further pages itself if more rows tie in time than the first page holds.
func (s *recordStream) visitSlice(ctx context.Context, slice *timeSlice) (err error) {
	select {
	case <-slice.isRead:
	case <-ctx.Done():
		return ctx.Err()
	}
	next := slice.requested
	var rows []Row
	for rows, next.AfterKey, next.SkipCount = next.selectRows(slice.records); err == nil && s.remainingCount > 0; {
		rows = rows[:min(len(rows), s.remainingCount)]
		s.remainingCount -= len(rows)
		if err = s.visit(rows); err != nil || next.AfterKey == nil || s.remainingCount == 0 {
			break
		}
		err = s.withCoordinator(func(c *coordinator) (err error) {
			rows, next.AfterKey, next.SkipCount, err = c.listRecords(ctx, slice.times, next)
			return err
		})
	}
	return err
}
