package investigate

import (
	"context"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// The search of a healthy scope reads its screen, coverage, details, changes and bounds, and each read depends on the one
// before. The record predicts their arguments, so they all start together. A stage gets an early result only for exactly its
// own arguments, so a wrong prediction changes no result.

// readAhead has the reads of one search that have started before their stage.
type readAhead struct {
	ctx   context.Context // It ends with the search.
	tasks sync.WaitGroup

	mutex      sync.Mutex
	hasStarted bool
	reads      map[xxh3.Uint128]*earlyRead // By their arguments. A read is nil once a stage has taken or made it.
}

type earlyRead struct {
	done  chan struct{} // Closed once the other fields are set.
	value any
	err   error
}

type readAheadKey struct{}

// readAheadUse is the value of readAheadKey.
type readAheadUse struct {
	*readAhead
	isEarly bool // The context is that of a prediction.
}

// withReadAhead returns the context of a search, and the function that ends its remaining reads.
func withReadAhead(ctx context.Context) (_ context.Context, stop func()) {
	ahead := &readAhead{reads: map[xxh3.Uint128]*earlyRead{}}
	earlyContext, cancel := context.WithCancel(admission.DetachSlot(ctx))
	ahead.ctx = context.WithValue(earlyContext, readAheadKey{}, readAheadUse{ahead, true})
	return context.WithValue(ctx, readAheadKey{}, readAheadUse{ahead, false}), func() {
		cancel()
		ahead.tasks.Wait()
	}
}

// readOnce returns the result of read, which is a function of the snapshot and arguments. If a prediction has started it, the
// first stage that needs it gets that result, and may modify it. The prediction itself then gets the zero value.
func readOnce[Result any](ctx context.Context, read func(context.Context) (Result, error), arguments ...any) (Result, error) {
	var zero Result
	use, _ := ctx.Value(readAheadKey{}).(readAheadUse)
	if use.readAhead == nil || !use.isStarted() {
		return read(ctx)
	}
	key := xxh3.Hash128(wire.Marshal(arguments))
	early, isNew := use.claimRead(key)
	ctx = context.WithValue(ctx, readAheadKey{}, readAheadUse{}) // The reads within a read are its own.
	switch {
	case use.isEarly && isNew:
		defer close(early.done)
		early.err = context.Canceled // It remains after a panic.
		early.value, early.err = read(ctx)
		return zero, early.err
	case use.isEarly:
		return zero, nil
	case early != nil && admission.WaitForClose(ctx, early.done) == nil && early.err == nil:
		return early.value.(Result), nil
	default:
		return read(ctx)
	}
}

func (u readAheadUse) isStarted() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.hasStarted
}

// claimRead adds the read of a prediction unless key is known, or removes and returns the read for a stage.
func (u readAheadUse) claimRead(key xxh3.Uint128) (early *earlyRead, isNew bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	early, exists := u.reads[key]
	switch {
	case !u.isEarly:
		u.reads[key] = nil
	case !exists:
		early = &earlyRead{done: make(chan struct{})}
		u.reads[key] = early
	}
	return early, !exists
}

// startReadAhead starts the later reads of a search whose scope is small, and healthy according to the record.
func (a *screenStage) startReadAhead(ctx context.Context) {
	use, _ := ctx.Value(readAheadKey{}).(readAheadUse)
	if use.readAhead == nil || a.record == nil {
		return
	}
	predicted := a.predictScope(a.record)
	if predicted == nil || predicted.needsShorterWindow() { // The stage calls this again with that window.
		return
	}
	use.mutex.Lock()
	use.hasStarted = true
	use.mutex.Unlock()
	for _, read := range [...]func(context.Context) error{
		predicted.readCoverageAndDetails,
		(&namedStage{scopeReader: predicted.scopeReader, gaps: predicted.gaps}).findNamedServices,
		func(ctx context.Context) error {
			_, err := boundsStep.runOnOwners(ctx, predicted.reader, predicted.planBounds())
			return err
		},
		func(ctx context.Context) (err error) {
			if predicted.request.Current.IsZero() && predicted.followUp.endNanos == 0 {
				_, err = predicted.findNewestChangeOfScope(ctx, predicted.windows.current.End)
			}
			return err
		},
		func(ctx context.Context) error {
			_, err := predicted.readChanges(ctx, (&changeStage{predicted.screenStage}).planLookups(nil)[0])
			return err
		},
	} {
		use.tasks.Go(func() {
			var err error // The stage repeats a failed read.
			defer admission.RecoverPanic(&err)
			err = read(use.ctx)
		})
	}
}

// predictScope returns a stage with the findings of record in place of the screen's, or nil unless those are healthy and few.
func (a *screenStage) predictScope(record *analysis.Record) *detectionStage {
	predicted := &screenStage{scopeReader: new(*a.scopeReader), gaps: &gaps{}}
	predicted.scope = &localize.Scope{Timeline: a.scope.Timeline, Root: a.scope.Root, Services: map[string]*detect.Findings{}}
	for _, name := range listRecordedCallees(record, []string{a.scope.Root}) {
		service := record.GetService(name)
		if len(record.Signs[name]) > 0 || len(predicted.scope.Services) > smallScopeSize {
			return nil
		} else if service == nil {
			predicted.absentCallees = append(predicted.absentCallees, name)
			continue
		}
		extent := service.Extent
		if extent.Start <= record.Fleet.Timeline.Cells[0].Start { // The request can look further back.
			extent.Start = 0
		}
		predicted.scope.Services[name] = &detect.Findings{Service: name, Extent: extent.Intersect(a.layout.getBounds())}
	}
	if root := record.GetService(a.scope.Root); root == nil || root.Rates[model.Traces] == 0 {
		return nil
	}
	return &detectionStage{coverageStage: &coverageStage{screenStage: predicted}}
}

// readCoverageAndDetails is loadCoverage and examineScope for a scope without symptoms.
func (a *detectionStage) readCoverageAndDetails(ctx context.Context) error {
	task := a.planDetails(a.scope.ListServices())
	task.Layout = detailPrecision.layOutCells(a.windows)
	readDetails := func(ctx context.Context, task servicesTask) error {
		_, err := detailStep.remoteStep.runOnOwners(ctx, a.reader, task)
		return err
	}
	return admission.CallAll(ctx, func(ctx context.Context) error {
		const usualCoverageDelayNanos = 2 * exportDelayNanos
		if a.request.Current.IsZero() || a.windows.current.End > a.snapshot.Epoch.SealedAt-usualCoverageDelayNanos {
			return nil
		}
		return readDetails(ctx, task) // The task of a covered window has no Progress.
	}, func(ctx context.Context) error {
		names, task := a.listCoveredServices(), task
		_, err := readOnce(ctx, func(ctx context.Context) ([]coverage.Coverage, error) {
			coverages, err := a.GetCoverage(ctx, a.snapshot, names, a.windows.current)
			task.Progress = convertCoverage(coverages, task.Services)
			return coverages, err
		}, names, a.windows.current)
		if err != nil || task.Progress == nil {
			return err
		}
		return readDetails(ctx, task)
	})
}

// listRecordedCallees returns names, and each name for which a peer of their services in record can stand, directly or not.
func listRecordedCallees(record *analysis.Record, names []string) []string {
	names, isListed := slices.Clone(names), map[string]bool{}
	for _, name := range names {
		isListed[name] = true
	}
	for index := 0; index < len(names) && record != nil; index++ {
		if service := record.GetService(names[index]); service != nil {
			for _, callee := range listCalleeNames(service) {
				if !isListed[callee] {
					isListed[callee], names = true, append(names, callee)
				}
			}
		}
	}
	return names
}
