package query

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/query/scan"
)

// A stream of records is divided into slices of time. The end of a slice follows from the filter and time columns
// alone, so several slices are read at once. Large slices are cheaper, because each decodes every block that spans its
// times.
const (
	firstSliceRows    = 10_000
	targetSliceBytes  = scan.MaxSliceBytes / 2
	maxSlicesInFlight = 3
)

// timeSlice is the records of a range of time.
type timeSlice struct {
	times model.TimeRange
	first kernel.Page // Of the records that determined times. More can tie with the last.

	isRead     chan struct{} // Closed once the following fields are set.
	isComplete bool          // Otherwise the slice is too large, and has no records.
	records    []kernel.Record
	buffer     []byte // The memory of records.
}

// measureLists returns the memory of the records of s and of their rows, apart from the buffer.
func (s *timeSlice) measureLists() int64 {
	return int64(cap(s.records))*int64(unsafe.Sizeof(kernel.Record{})) + int64(len(s.records))*int64(unsafe.Sizeof(Row{}))
}

// recordStream is the state of one StreamRows call for records.
type recordStream struct {
	engine         *Engine
	snapshot       catalog.Snapshot
	program        *scan.Program
	isDescending   bool
	remainingCount int // Of the rows that visit has not received.
	visit          func([]Row) error
	// meanRecordBytes is that of the last slice that was read, or 0.
	meanRecordBytes atomic.Int64
	freeBuffers     chan []byte
	bufferMemory    *admission.Account // Of the slices that wait for visit, and of freeBuffers.
	hasStarted      bool               // visit has received rows.

	mutex           sync.Mutex
	unvisitedSlices []*timeSlice // In order, from the one that visitSlice has or gets next.
}

// maxEpochHold is the default lease, so that a slow client retains files no longer than a pin would.
const maxEpochHold = 2 * time.Hour

// HoldEpoch keeps an unpinned snapshot readable by this Engine until release is called, for at most maxEpochHold.
func (e *Engine) HoldEpoch(snapshot catalog.Snapshot) (release func()) {
	releaseLayout := e.dispatcher.HoldLayout(catalog.Layout{Tenant: snapshot.Tenant, Epoch: snapshot.Epoch.Number})
	timer := time.AfterFunc(maxEpochHold, releaseLayout)
	return func() {
		if timer.Stop() {
			releaseLayout()
		}
	}
}

// StreamRows calls visit with consecutive pages of the result of request, which are valid only during the call.
// request.Limit limits the total number of rows, unless it is zero. Without an error, visit is called at least once.
func (e *Engine) StreamRows(
	ctx context.Context, snapshot catalog.Snapshot, request Request, visit func([]Row) error,
) error {
	remainingCount := cmp.Or(request.Limit, math.MaxInt)
	if len(request.Aggregates) > 0 || request.Cursor != "" || remainingCount <= firstSliceRows {
		return e.streamPages(ctx, snapshot, request, remainingCount, visit)
	}
	request.Limit = 0
	requestShape, err := convertRequest(&request)
	if err != nil {
		return err
	}
	if namesTraces(requestShape.Signal, requestShape.Conditions) {
		return e.streamPages(ctx, snapshot, request, remainingCount, visit)
	}
	s := &recordStream{engine: e, snapshot: snapshot, isDescending: request.Order == OrderDescending,
		remainingCount: remainingCount, visit: visit}
	s.freeBuffers, s.bufferMemory = make(chan []byte, maxSlicesInFlight), admission.NewAccount(ctx)
	defer s.bufferMemory.Close()
	s.program, err = e.compileShape(requestShape)
	if err != nil {
		return err
	}
	group, ctx := admission.NewGroup(ctx)
	pendingSlices := make(chan *timeSlice, maxSlicesInFlight-1)
	group.Go(func() error {
		err := s.startSlices(ctx, group, model.TimeRange{Start: int64(request.Start), End: int64(request.End)},
			remainingCount, pendingSlices)
		if err == nil {
			close(pendingSlices)
		}
		return err
	})
	group.Go(func() error {
		return s.visitSlices(ctx, pendingSlices)
	})
	return group.Wait()
}

// startSlices starts to read, in order, the slices of times that have the first remainingCount records.
func (s *recordStream) startSlices(
	ctx context.Context, group *admission.Group, times model.TimeRange, remainingCount int,
	pendingSlices chan<- *timeSlice,
) error {
	c := s.engine.newCoordinator(ctx, s.snapshot, s.program)
	defer c.memory.Close()
	planner := c.newStepPlanner(ctx, kernel.Page{Limit: remainingCount, Descending: s.isDescending})
	for isFirst := true; remainingCount > 0 && !times.IsEmpty(); {
		rowLimit := min(getSliceRows(ctx, int(s.meanRecordBytes.Load())), remainingCount)
		page := kernel.Page{Limit: rowLimit, Descending: s.isDescending}
		var first firstRows
		step, err := planner.planStep(ctx, times)
		if err == nil {
			err = readWithinMemory(ctx, &page.Limit, !isFirst, s.releaseFreeBuffers, func() (err error) {
				defer c.memory.ReleaseAll()
				first, err = c.findFirstRows(ctx, step.Times, step.Units, page)
				return err
			})
		}
		if first.RowCount < page.Limit {
			planner.growSteps(ctx)
		}
		if err != nil {
			step.Release()
			return err
		}
		if len(first.Units) == 0 {
			step.Release()
			times = step.RemainingTimes
			continue
		}
		slice := &timeSlice{times: first.Times, first: page, isRead: make(chan struct{})}
		s.mutex.Lock()
		s.unvisitedSlices = append(s.unvisitedSlices, slice)
		s.mutex.Unlock()
		select {
		case pendingSlices <- slice:
		case <-ctx.Done():
			step.Release()
			return ctx.Err()
		}
		group.Go(func() error {
			defer step.Release()
			return s.readSlice(ctx, slice, first.Units)
		})
		isFirst, remainingCount = false, remainingCount-first.RowCount
		if s.isDescending {
			times.End = slice.times.Start
		} else {
			times.Start = slice.times.End
		}
	}
	return nil
}

// withCoordinator gives each step its own memory account, which ends with it.
func (s *recordStream) withCoordinator(ctx context.Context, step func(*coordinator) error) error {
	c := s.engine.newCoordinator(ctx, s.snapshot, s.program)
	defer c.memory.Close()
	return step(c)
}

func (s *recordStream) readSlice(ctx context.Context, slice *timeSlice, units []dispatch.Unit) error {
	var allocatedBytes int
	allocate := func(sizeBytes int) []byte {
		slice.buffer = s.reuseBuffer(sizeBytes)
		if slice.buffer == nil {
			allocatedBytes = sizeBytes + sizeBytes/8
			slice.buffer = make([]byte, sizeBytes, allocatedBytes)
		}
		return slice.buffer
	}
	err := s.withCoordinator(ctx, func(c *coordinator) (err error) {
		slice.records, slice.isComplete, err = c.readSlice(ctx, slice.times, units, &slice.first, allocate)
		return err
	})
	if reserveErr := s.bufferMemory.Reserve(int64(allocatedBytes) + slice.measureLists()); reserveErr != nil {
		if allocatedBytes == 0 {
			s.bufferMemory.Release(int64(cap(slice.buffer))) // It is reused.
		}
		slice.records, slice.buffer, err = nil, nil, cmp.Or(err, reserveErr)
	}
	if mayLackMemory(err) {
		s.discardSlice(slice)
	} else if err != nil {
		return err
	}
	if len(slice.records) > 0 {
		s.meanRecordBytes.Store(int64(len(slice.buffer) / len(slice.records)))
	}
	close(slice.isRead)
	return nil
}

// discardSlice makes visitSlice read slice again, in pages.
func (s *recordStream) discardSlice(slice *timeSlice) {
	s.bufferMemory.Release(int64(cap(slice.buffer)) + slice.measureLists())
	slice.records, slice.buffer, slice.isComplete = nil, nil, false
}

// discardSlices releases all that was read ahead. Only the goroutine of visitSlices may call it.
func (s *recordStream) discardSlices() {
	s.releaseFreeBuffers()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, slice := range s.unvisitedSlices {
		select {
		case <-slice.isRead:
			s.discardSlice(slice)
		default:
		}
	}
}

func (s *recordStream) releaseFreeBuffers() { s.reuseBuffer(math.MaxInt) }

// reuseBuffer returns the memory of an earlier slice, or nil. The first touch of new memory costs more than its
// contents.
func (s *recordStream) reuseBuffer(sizeBytes int) []byte {
	for {
		select {
		case buffer := <-s.freeBuffers:
			if cap(buffer) >= sizeBytes {
				return buffer[:sizeBytes]
			}
			s.bufferMemory.Release(int64(cap(buffer)))
		default:
			return nil
		}
	}
}

func (s *recordStream) visitSlices(ctx context.Context, pendingSlices <-chan *timeSlice) error {
	for isFirst := true; ; isFirst = false {
		select {
		case slice, isOpen := <-pendingSlices:
			if !isOpen && isFirst {
				return s.visit(nil)
			}
			if !isOpen {
				return nil
			}
			if err := s.visitSlice(ctx, slice); err != nil {
				return err
			}
			s.mutex.Lock()
			s.unvisitedSlices = slices.Delete(s.unvisitedSlices, 0, 1)
			s.mutex.Unlock()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *recordStream) visitSlice(ctx context.Context, slice *timeSlice) error {
	select {
	case <-slice.isRead:
	case <-ctx.Done():
		return ctx.Err()
	}
	if !slice.isComplete {
		s.releaseFreeBuffers()
		return s.visitPages(ctx, slice.times, slice.first)
	}
	rows, _, _ := selectPage(kernel.Page{Limit: s.remainingCount}, slice.records)
	err := s.visitRows(rows)
	s.bufferMemory.Release(slice.measureLists())
	slice.records = nil
	select {
	case s.freeBuffers <- slice.buffer:
	default:
		s.bufferMemory.Release(int64(cap(slice.buffer)))
	}
	return err
}

// visitPages reads a slice that is too large, because its rows are larger than the earlier ones or tie in time.
func (s *recordStream) visitPages(ctx context.Context, times model.TimeRange, next kernel.Page) error {
	for s.remainingCount > 0 {
		var rows []Row
		err := readWithinMemory(ctx, &next.Limit, s.hasStarted, s.discardSlices, func() error {
			return s.withCoordinator(ctx, func(c *coordinator) error {
				pageRows, afterKey, skipCount, err := c.listRecords(ctx, times, next)
				if err == nil {
					rows, next.AfterKey, next.SkipCount = pageRows, afterKey, skipCount
				}
				return err
			})
		})
		if err != nil || len(rows) == 0 {
			return err
		}
		meanBytes := computeMeanBytes(rows)
		s.meanRecordBytes.Store(int64(meanBytes))
		if err := s.visitRows(rows[:min(len(rows), s.remainingCount)]); err != nil || next.AfterKey == nil {
			return err
		}
		next.Limit = min(getSliceRows(ctx, meanBytes), 2*next.Limit)
	}
	return nil
}

func (s *recordStream) visitRows(rows []Row) error {
	if len(rows) == 0 {
		return nil
	}
	s.remainingCount -= len(rows)
	s.hasStarted = true
	return s.visit(rows)
}
