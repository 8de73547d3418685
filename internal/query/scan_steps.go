package query

import (
	"cmp"
	"context"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/query/scan"
)

// The memory of a scan's tasks and responses depends on the layout of its rows and on timing, so it must not decide on
// a refusal. A step that lacks memory is repeated with fewer units, then with one block at a time, and then with a part
// of a log range, of the times or of the rows. Only what the caller retains counts against the limit of the request.

const (
	// taskResponseDivisor gives the fraction of the request's limit at which the task of a divided step stops. A larger
	// response would hold the memory for which the task's next chunk waits.
	taskResponseDivisor = 32
	// maxRefusalCount bounds the repetitions of a divided step after CodeRateLimited. Canceled tasks of the same scan
	// can still hold memory.
	maxRefusalCount = 6
)

// scanSteps reads the units of one scan.
type scanSteps struct {
	*coordinator
	visit         func(partial []byte) error
	batchUnits    int
	responseBytes int64 // ScanRequest.ResponseBytes.

	isDivided    bool // Memory is short, so each step has a limit of its own.
	isSerial     bool // See dispatch.Task.IsSerial.
	refusalCount int  // Since the last successful step.
	backoff      admission.Backoff
}

// readUnits visits the rows of units in times.
func (s *scanSteps) readUnits(ctx context.Context, units []dispatch.Unit, times model.TimeRange) error {
	for len(units) > 0 {
		batch := units[:min(len(units), s.batchUnits)]
		responses, err := s.fetchStep(ctx, batch, times)
		var remaining []dispatch.Unit
		switch lacksMemory := s.shouldDivide(ctx, err); {
		case err == nil && s.exceedsResponseLimit(ctx, responses), lacksMemory && (len(batch) > 1 || !s.isSerial):
			s.isDivided, s.isSerial = true, s.isSerial || len(batch) == 1
			s.batchUnits = max(len(batch)/stepDivisor, 1)
			continue
		case err == nil:
			remaining, err = s.visitStep(ctx, len(batch), responses)
		case lacksMemory && batch[0].Part == 0 && batch[0].Log.Through-batch[0].Log.After > 1:
			remaining, err = []dispatch.Unit{batch[0], batch[0]}, nil
			middle := batch[0].Log.After + (batch[0].Log.Through-batch[0].Log.After)/2
			remaining[0].Log.Through, remaining[1].Log.After = middle, middle
		case lacksMemory:
			err = s.readHalves(ctx, batch[0], times, err)
		}
		if err != nil {
			return err
		}
		units = append(remaining, units[len(batch):]...)
	}
	return nil
}

// readHalves is readUnits for each half of the times of unit. If they have only one, it calls readSubsets.
func (s *scanSteps) readHalves(ctx context.Context, unit dispatch.Unit, times model.TimeRange, refusal error) error {
	whole := []dispatch.Unit{unit}
	whole[0].Blocks = nil // The cache key of the times has no blocks.
	stepContext, step, finish := s.startStep(ctx)
	oldest, oldestErr := step.findFirstRows(stepContext, times, whole, kernel.Page{Limit: 1})
	newest, newestErr := step.findFirstRows(stepContext, times, whole, kernel.Page{Limit: 1, Descending: true})
	finish()
	if err := cmp.Or(oldestErr, newestErr); err != nil {
		return err
	} else if oldest.Times.IsEmpty() || oldest.Times.Start >= newest.Times.End-1 {
		return s.readSubsets(ctx, unit, times, refusal)
	}
	middle := oldest.Times.Start + int64(uint64(newest.Times.End-oldest.Times.Start)/2)
	if err := s.readUnits(ctx, []dispatch.Unit{unit}, model.TimeRange{Start: times.Start, End: middle}); err != nil {
		return err
	}
	return s.readUnits(ctx, []dispatch.Unit{unit}, model.TimeRange{Start: middle, End: times.End})
}

// readSubsets is readUnits for each half of the rows that s selects in unit. It returns refusal if they are too few.
func (s *scanSteps) readSubsets(ctx context.Context, unit dispatch.Unit, times model.TimeRange, refusal error) error {
	const maxBitCount = 10
	whole := s.program
	subset := cmp.Or(whole.Subset, new(scan.RowSubset))
	if subset.BitCount == maxBitCount {
		return refusal
	}
	defer func() { s.program = whole }()
	for _, half := range subset.Split() {
		shape := whole.Shape
		shape.Subset = &half
		var err error
		if s.program, err = s.engine.compileShape(shape); err != nil {
			return err
		}
		if err := s.readUnits(ctx, []dispatch.Unit{unit}, times); err != nil {
			return err
		}
	}
	return nil
}

// shouldDivide reports whether a smaller step can avoid err. It waits before a repetition after CodeRateLimited.
func (s *scanSteps) shouldDivide(ctx context.Context, err error) bool {
	if s.isDivided && model.HasCode(err, model.CodeRateLimited) {
		s.refusalCount++
		return s.refusalCount <= maxRefusalCount && s.backoff.Wait(ctx) == nil
	}
	return admission.IsOverRequestLimit(err)
}

// exceedsResponseLimit reports whether the class would lack room for responses beside the limit of the request.
func (s *scanSteps) exceedsResponseLimit(ctx context.Context, responses []dispatch.Response) bool {
	return !s.isSerial && admission.IsQuery(ctx) && measureResponses(responses) > admission.GetRequestLimit(ctx)/3*2
}

func measureResponses(responses []dispatch.Response) (sizeBytes int64) {
	for _, response := range responses {
		sizeBytes += int64(len(response.Payload))
	}
	return sizeBytes
}

// fetchStep returns responses that no account holds.
func (s *scanSteps) fetchStep(
	ctx context.Context, units []dispatch.Unit, times model.TimeRange,
) ([]dispatch.Response, error) {
	work := dispatch.Task{Kind: dispatch.KindScan, Units: units, Ranges: []model.TimeRange{times}}
	if s.isDivided {
		work.ResponseBytes, work.IsSerial = admission.GetRequestLimit(ctx)/taskResponseDivisor, s.isSerial
	}
	ctx, step, finish := s.startStep(ctx)
	defer finish()
	return step.dispatch(ctx, work)
}

// startStep returns a coordinator whose memory finish releases. If s.isDivided, it has a limit of its own.
func (s *scanSteps) startStep(ctx context.Context) (_ context.Context, step *coordinator, finish func()) {
	finishChild := func() {}
	if s.isDivided {
		var child *admission.Request
		ctx, child = admission.StartChild(ctx)
		finishChild = child.Finish
	}
	step = new(*s.coordinator)
	step.memory = admission.NewAccount(ctx)
	return ctx, step, func() { step.memory.Close(); finishChild() }
}

// visitStep returns the units that the responses for unitCount units report as unread.
func (s *scanSteps) visitStep(
	ctx context.Context, unitCount int, responses []dispatch.Response,
) (unread []dispatch.Unit, err error) {
	s.refusalCount, s.backoff = 0, admission.Backoff{}
	memory := admission.NewWorkingAccount(ctx)
	defer memory.Close()
	memory.AddAllocated(measureResponses(responses))
	err = admission.Run(ctx, func(ctx context.Context) (err error) {
		unread, err = visitPartials(ctx, responses, s.visit)
		return err
	})
	if s.responseBytes > 0 {
		s.batchUnits = scaleBatch(unitCount-len(unread), responses, s.responseBytes)
	}
	return unread, err
}
