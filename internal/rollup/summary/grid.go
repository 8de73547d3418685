package summary

import (
	"math"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// The steps at which tables are stored. Each divides the next.
const (
	BucketNanos     = int64(10 * time.Second)
	MinuteNanos     = int64(time.Minute)
	FiveMinuteNanos = int64(5 * time.Minute)
	HourNanos       = int64(time.Hour)
)

// MaxCellCount is the limit of Grids.CountCells.
const MaxCellCount = 20_000

// ValidTimes contains every Grid. Its margins keep alignment and look-back from overflowing.
var ValidTimes = model.TimeRange{
	Start: (math.MinInt64/HourNanos + 48) * HourNanos, End: (math.MaxInt64/HourNanos - 48) * HourNanos,
}

// Grid divides a time range into cells. StepNanos is a multiple of BucketNanos, and StartNanos of StepNanos.
type Grid struct {
	StartNanos int64 `cbor:"1,keyasint"`
	StepNanos  int64 `cbor:"2,keyasint"`
	CellCount  int   `cbor:"3,keyasint"`
}

// NewGrid returns the cells of stepNanos that overlap times.
func NewGrid(times model.TimeRange, stepNanos int64) Grid {
	alignedRange := AlignTimes(times, stepNanos)
	return Grid{alignedRange.Start, stepNanos, int(uint64(alignedRange.End-alignedRange.Start) / uint64(stepNanos))}
}

// AlignTimes returns the range of the cells of stepNanos that overlap times and ValidTimes.
func AlignTimes(times model.TimeRange, stepNanos int64) model.TimeRange {
	times = times.Intersect(ValidTimes)
	if times.IsEmpty() {
		return model.TimeRange{}
	}
	return model.TimeRange{
		Start: model.FloorTime(times.Start, stepNanos), End: model.FloorTime(times.End-1, stepNanos) + stepNanos,
	}
}

// GetTimes returns the range of all cells.
func (g Grid) GetTimes() model.TimeRange {
	return model.TimeRange{Start: g.StartNanos, End: g.StartNanos + int64(g.CellCount)*g.StepNanos}
}

// Grids is the concatenation of the cells of its elements, which can overlap and be in any order.
type Grids []Grid

// CountCells returns the length of a series.
func (g Grids) CountCells() (cellCount int) {
	for _, grid := range g {
		cellCount += grid.CellCount
	}
	return cellCount
}

// GetCellTimes returns the range of the cell with the given index.
func (g Grids) GetCellTimes(index int) model.TimeRange {
	for ; index >= g[0].CellCount; g = g[1:] {
		index -= g[0].CellCount
	}
	start := g[0].StartNanos + int64(index)*g[0].StepNanos
	return model.TimeRange{Start: start, End: start + g[0].StepNanos}
}

// Validate returns CodeInvalidArgument if a grid is misaligned or outside ValidTimes, or if there are too many cells.
func (g Grids) Validate() error {
	for _, grid := range g {
		step := grid.StepNanos
		if step <= 0 || step%BucketNanos != 0 || grid.StartNanos%step != 0 || !ValidTimes.Contains(grid.StartNanos) ||
			uint64(grid.CellCount) > uint64(ValidTimes.End-grid.StartNanos)/uint64(step) {
			return model.Errorf(model.CodeInvalidArgument, "grid=%+v is misaligned or out of range", grid)
		}
	}
	if cellCount := g.CountCells(); cellCount > MaxCellCount {
		return model.Errorf(model.CodeInvalidArgument, "cell_count=%d exceeds the limit of %d", cellCount, MaxCellCount)
	}
	return nil
}

// getCellNumber returns the number of whole steps from the Unix epoch to timeNanos, rounded down.
func getCellNumber(timeNanos, stepNanos int64) int64 {
	if timeNanos%stepNanos < 0 {
		return timeNanos/stepNanos - 1
	}
	return timeNanos / stepNanos
}
