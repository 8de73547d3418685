package query

import (
	"context"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

// A request plans and reads its times in consecutive steps, so its memory does not depend on its range, and a limit ends
// it before older manifest files are read. The steps divide the times, so each row belongs to exactly one, even if a
// merge replaces its part between two steps. All but long ranges of large tenants take one step.

const (
	// firstStepPartCount has the last minutes of 100 shards, and no manifest file.
	firstStepPartCount = 1024
	stepGrowthFactor   = 8
	maxStepPartCount   = 128 << 10
	// planMemoryDivisor gives the fraction of the request's limit that the plan of one step can take.
	planMemoryDivisor = 8
)

// stepPlanner plans the steps of one read.
type stepPlanner struct {
	*coordinator
	limit catalog.PlanLimit
}

func (e *Engine) getMaxStepPartCount(ctx context.Context) int {
	memoryCount := admission.GetRequestLimit(ctx) / planMemoryDivisor / dispatch.MaxUnitBytes
	return int(max(1, min(memoryCount, e.maxStepPartCount)))
}

// newStepPlanner begins with a small step if page has a limit, and then follows its order.
func (c *coordinator) newStepPlanner(ctx context.Context, page kernel.Page) *stepPlanner {
	limit := catalog.PlanLimit{MaxPartCount: c.engine.getMaxStepPartCount(ctx), IsDescending: page.Descending}
	if page.Limit > 0 {
		limit.MaxPartCount = min(limit.MaxPartCount, firstStepPartCount)
	}
	return &stepPlanner{c, limit}
}

// planStep plans the first of times. The caller must call Release, also after an error.
func (p *stepPlanner) planStep(ctx context.Context, times model.TimeRange) (dispatch.Plan, error) {
	selector := p.program.BuildSelector(p.tenant, times)
	if p.afterEpoch != nil {
		units, err := p.engine.dispatcher.PlanAddedUnits(ctx, p.afterEpoch, p.epoch, selector)
		return dispatch.Plan{Units: units, Times: times}, err
	}
	selector.Limit = p.limit
	// One search of the lookup index serves all times. A substring or value can be frequent, so its first step is small.
	selector.Limit.FollowsLookup = len(selector.TraceIDs) > 0 ||
		len(selector.Substrings)+len(selector.Values) > 0 && p.limit.MaxPartCount != firstStepPartCount
	return p.engine.dispatcher.PlanHeldUnits(ctx, p.epoch, selector)
}

// growSteps follows a step that had too few rows.
func (p *stepPlanner) growSteps(ctx context.Context) {
	p.limit.MaxPartCount = min(p.limit.MaxPartCount*stepGrowthFactor, p.engine.getMaxStepPartCount(ctx))
}

// visitSteps calls visit with the consecutive steps of times. It can lower step.RemainingTimes, or clear them to stop.
func (c *coordinator) visitSteps(
	ctx context.Context, times model.TimeRange, page kernel.Page, visit func(step *dispatch.Plan) error,
) error {
	planner := c.newStepPlanner(ctx, page)
	visitStep := func() error {
		step, err := planner.planStep(ctx, times)
		defer step.Release()
		if err == nil {
			err = visit(&step)
		}
		times = step.RemainingTimes
		return err
	}
	for {
		if err := visitStep(); err != nil || times.IsEmpty() {
			return err
		}
		planner.growSteps(ctx)
	}
}

// visitFirstRows calls visit with the consecutive times and units that hold the first page.Limit selected rows, and those
// that tie with the last in time. The limit of its page is the number of rows that earlier steps lacked.
func (c *coordinator) visitFirstRows(
	ctx context.Context, times model.TimeRange, page kernel.Page, visit func(firstRows, kernel.Page) error,
) error {
	if times.End-1 == times.Start { // All rows tie, as in the query of one example.
		return c.visitSteps(ctx, times, page, func(step *dispatch.Plan) error {
			return visit(firstRows{Times: times, Units: step.Units}, page)
		})
	}
	return c.visitSteps(ctx, times, page, func(step *dispatch.Plan) error {
		first, err := c.narrowToFirstRows(ctx, step.Times, step.Units, page)
		if err == nil && len(first.Units) > 0 {
			err = visit(first, page)
		}
		if page.Limit -= first.RowCount; page.Limit <= 0 {
			step.RemainingTimes = model.TimeRange{}
		}
		return err
	})
}
