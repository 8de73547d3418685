package bounds

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/portable"
)

// comparison is the state of Measure for one series.
type comparison struct {
	Options
	*Series
	sums changepoint.Series // sums[cell] adds the samples before cell.
	// mixOffsets, if not nil, is the result of ComputeMixOffsets, which the samples are then without.
	mixOffsets []float64
}

// reference is what a baseline shows.
type reference struct {
	usual       float64
	gross       float64
	hasBaseline bool
	usualCells  changepoint.Interval // A part of the baseline at the level of healthyQuantile.
}

// compareWindows returns the limit of all samples, and the clearest change of those or else of one host. Its Z is zero
// if there is none.
func (c *comparison) compareWindows() (limit Limit, change Change) {
	current := c.Timeline.GetCurrent()
	if c.Kind == detect.Throughput {
		// After a gap, the newest points can be the only ones of the window, so that nothing else shows it to be healthy.
		delivered := changepoint.Interval{First: current.First, End: c.Timeline.FindCell(current, c.DeliveredThrough[c.Signal])}
		if delivered.IsEmpty() || c.Samples.Sum(delivered).Weight > 0 {
			clear(c.Samples[delivered.End:])
		}
	}
	c.setSamples(c.Samples)
	baseline := changepoint.Interval{End: current.First}
	total := c.measureReference(c.Samples, baseline)
	for starts, usual := current, total; !starts.IsEmpty(); starts.First, starts.End = starts.End, current.End {
		if c.Kind == detect.Throughput { // Demand follows the time of day, so each hour is the baseline of the next.
			starts.End = max(c.Timeline.FindCell(starts, c.Timeline.Cells[starts.First].Start+int64(time.Hour)),
				starts.First+1)
			if starts.First > current.First {
				usual = c.measureReference(c.Samples, baseline)
			}
			baseline = starts
		}
		c.widenLimit(&limit, usual, starts)
		c.findChange(&change, usual, starts)
	}
	if change.Z > 0 || len(c.Hosts) == 0 {
		return limit, change
	}
	samples := make(changepoint.Series, len(c.Samples))
	measureWorstHost := sync.OnceValue(func() reference { return c.measureWorstHost(baseline) })
	for _, host := range c.Hosts {
		if host.HasStopped {
			continue
		}
		c.fillHostSamples(host, samples)
		c.setSamples(samples)
		var own Change
		if c.findChange(&own, total, current); own.Z <= change.Z {
			continue
		}
		usual := c.measureReference(samples, baseline)
		if !usual.hasBaseline {
			usual = measureWorstHost()
		}
		if usual.hasBaseline && usual.gross > total.gross {
			own = Change{}
			c.findChange(&own, usual, current)
		}
		if own.Host = host.Host; own.Z > change.Z {
			change = own
		}
	}
	return limit, change
}

// confirmAtUsualMix returns change if it remains without the mixOffsets, and otherwise the change that does, if any.
func (c *comparison) confirmAtUsualMix(change Change) Change {
	if c.mixOffsets = c.ComputeMixOffsets(); c.mixOffsets == nil {
		return change
	}
	c.subtractMixOffsets(c.Samples)
	if _, remainder := c.compareWindows(); remainder.Z == 0 || remainder.Host != change.Host {
		return remainder
	}
	return change
}

func (c *comparison) subtractMixOffsets(samples changepoint.Series) {
	for cell := range samples {
		samples[cell].Sum -= float64(c.mixOffsets[cell] * samples[cell].Weight)
	}
}

// fillHostSamples assumes the mix of the service, because the rollups do not have the operations of each host.
func (c *comparison) fillHostSamples(host HostSeries, samples changepoint.Series) {
	if host.FillSamples(samples); c.mixOffsets != nil {
		c.subtractMixOffsets(samples)
	}
}

// measureWorstHost returns the reference of a new host, which can have taken over the work of any host that has served
// for healthyQuantile of baseline.
func (c *comparison) measureWorstHost(baseline changepoint.Interval) (worst reference) {
	sumSeconds := func(samples changepoint.Series) (seconds float64) {
		for _, b := range c.listBlocks(samples, nil, baseline) {
			seconds += b.seconds
		}
		return seconds
	}
	samples, minSeconds := make(changepoint.Series, len(c.Samples)), healthyQuantile*sumSeconds(c.Samples)
	for _, host := range c.Hosts {
		c.fillHostSamples(host, samples)
		usual := c.measureReference(samples, baseline)
		if usual.hasBaseline && sumSeconds(samples) >= minSeconds && (!worst.hasBaseline || usual.gross > worst.gross) {
			worst = usual
		}
	}
	return worst
}

func (c *comparison) setSamples(samples changepoint.Series) {
	c.sums = append(c.sums[:0], changepoint.Sample{})
	for cell, sample := range samples {
		c.sums = append(c.sums, changepoint.Sample{Sum: c.sums[cell].Sum + sample.Sum, Weight: c.sums[cell].Weight +
			sample.Weight})
	}
}

func (c *comparison) sumCells(cells changepoint.Interval) changepoint.Sample {
	end, first := c.sums[cells.End], c.sums[cells.First]
	return changepoint.Sample{Sum: end.Sum - first.Sum, Weight: end.Weight - first.Weight}
}

// block is adjacent cells of a baseline that have enough data for a level.
type block struct {
	changepoint.Sample
	seconds float64
	cells   changepoint.Interval
}

// listBlocks divides the cells of baseline that have data, and sorts the result from the best level to the worst. It
// omits the cells with few successShares, unless there are no others.
func (c *comparison) listBlocks(samples, successShares changepoint.Series, baseline changepoint.Interval) []block {
	var blocks []block
	const minRequestCount = 40
	minWeight := 0.0
	if c.Kind == detect.Failures || c.Kind == detect.Latency {
		minWeight = minRequestCount
	}
	var open block
	for cell := baseline.End - 1; cell >= baseline.First; cell-- {
		isOutage := successShares != nil && successShares[cell].Sum < (1-grossFailureRise)*successShares[cell].Weight
		if sample := samples[cell]; sample.Weight > 0 && !isOutage {
			open.Sum, open.Weight = open.Sum+sample.Sum, open.Weight+sample.Weight
			open.seconds += c.Timeline.GetSeconds(cell)
			open.cells = changepoint.Interval{First: cell, End: max(open.cells.End, cell+1)}
		}
		if open.Weight >= minWeight && open.seconds >= time.Minute.Seconds() {
			blocks, open = append(blocks, open), block{}
		}
	}
	if len(blocks) == 0 && open.Weight > 0 {
		blocks = append(blocks, open)
	} else if len(blocks) == 0 && successShares != nil {
		return c.listBlocks(samples, nil, baseline)
	}
	slices.SortStableFunc(blocks, func(left, right block) int {
		return cmp.Compare(c.getSign()*left.GetLevel(), c.getSign()*right.GetLevel())
	})
	return blocks
}

// measureReference takes quantiles over time, so that earlier incidents do not become the usual level. Without a
// baseline, failures are compared with none.
func (c *comparison) measureReference(samples changepoint.Series, baseline changepoint.Interval) reference {
	blocks := c.listBlocks(samples, c.SuccessShares, baseline)
	if len(blocks) == 0 {
		return reference{gross: c.getGrossLevel(0)}
	}
	var total block
	for _, b := range blocks {
		total.Weight, total.seconds = total.Weight+b.Weight, total.seconds+b.seconds
	}
	findQuantile := func(quantile float64) *block {
		index := 0
		for seconds := blocks[0].seconds; seconds < quantile*total.seconds; seconds += blocks[index].seconds {
			index++
		}
		return &blocks[index]
	}
	healthy := findQuantile(healthyQuantile)
	usual := healthy.GetLevel()
	if c.Kind == detect.Failures {
		usual = min(max(usual, 0), 1) // The mixOffsets can move a share out of its range.
	} else if c.Kind == detect.Unavailable && usual == 0 {
		usual = blocks[0].GetLevel() // No outage becomes usual by lasting.
	}
	level := usual
	if c.Kind == detect.Throughput || c.Kind == detect.Lag {
		usual, level = findQuantile(0.5).GetLevel(), findQuantile(worstQuantile).GetLevel()
	}
	level = c.getWorstLevel(changepoint.Sample{Sum: level * total.Weight, Weight: total.Weight})
	return reference{usual: usual, gross: c.getGrossLevel(level), hasBaseline: true, usualCells: healthy.cells}
}

// iterateParts yields the parts of the current window that start in starts, and whether each is one that limits hold
// for.
// The others give a sparse series, or a change that has just begun, enough weight.
func (c *comparison) iterateParts(starts changepoint.Interval) iter.Seq2[changepoint.Interval, bool] {
	current := c.Timeline.GetCurrent()
	minDuration := min(partDuration, c.Timeline.GetDuration(current))
	return func(yield func(changepoint.Interval, bool) bool) {
		for first := starts.First; first < starts.End; first++ {
			rest := changepoint.Interval{First: first, End: current.End}
			isLasting := c.Kind != detect.Throughput && c.isLasting(rest)
			if c.IsOngoing || c.Timeline.GetDuration(rest) < minDuration {
				if (first == current.First || isLasting) && !yield(rest, first == current.First) {
					return
				}
				continue
			}
			for duration := minDuration; duration <= c.Timeline.GetDuration(rest); duration *= 2 {
				part := changepoint.Interval{First: first, End: c.Timeline.FindCell(rest,
					c.Timeline.Cells[first].Start+int64(duration)-1) + 1}
				if !yield(part, duration == minDuration) {
					return
				} else if c.Kind == detect.Throughput && duration >= time.Hour {
					break
				}
			}
		}
	}
}

// isLasting reports whether cells are longer than a burst, and have more than one observation.
func (c *comparison) isLasting(cells changepoint.Interval) bool {
	return !cells.IsEmpty() && c.Timeline.GetDuration(cells) >= max(time.Minute, 2*c.Interval)
}

// widenLimit extends limit by the parts that start in starts.
func (c *comparison) widenLimit(limit *Limit, r reference, starts changepoint.Interval) {
	if !c.IsOfRequests || !r.hasBaseline {
		return
	}
	for part, isBounded := range c.iterateParts(starts) {
		sample := c.sumCells(part)
		if !isBounded || sample.Weight <= 0 {
			continue
		} else if c.Kind == detect.Throughput && r.usual <= 0 {
			*limit = Limit{Measured: 1, Detectable: math.Inf(1)}
			return
		}
		needed := r.gross + float64(c.getSign()*changeZ*c.getStandardError(r.gross, sample.Weight))
		// The first observation of part can be of the time before it, which dilutes a change.
		share := 1 - c.Interval.Seconds()/c.Timeline.GetDuration(part).Seconds()
		measured, detectable := c.getChangeSize(r.usual, c.getWorstLevel(sample), share), math.Inf(1)
		if c.Kind == detect.Latency || 0 < needed && (needed < 1 || c.Kind == detect.Throughput) {
			level := c.getWorstLevel(changepoint.Sample{Sum: needed * sample.Weight, Weight: sample.Weight})
			detectable = c.getChangeSize(r.usual, level, share)
		}
		if c.Kind != detect.Latency {
			measured = min(measured, 1)
		}
		limit.Measured = max(limit.Measured, measured)
		limit.Detectable = max(limit.Detectable, detectable)
	}
}

// findChange replaces change by a clearer one among the parts that start in starts.
func (c *comparison) findChange(change *Change, r reference, starts changepoint.Interval) {
	if !r.hasBaseline && c.Kind != detect.Failures && c.Kind != detect.Rejections {
		return
	}
	for part := range c.iterateParts(starts) {
		sample := c.sumCells(part)
		if sample.Weight <= 0 || c.getSign()*(sample.GetLevel()-r.gross) <= 0 {
			continue
		}
		z := c.getSign() * (sample.GetLevel() - r.gross) / c.getStandardError(r.gross, sample.Weight)
		if z < max(changeZ, change.Z) || c.CanBeHarmless && !c.hasReplacedSuccesses(part) ||
			c.IsOngoing && c.hasEnded(part, r) {
			continue
		}
		if *change = c.newChange(part, r, z); c.Kind == detect.Throughput {
			change.Routes = nil // The other requests can have stopped with the probes.
		}
	}
}

func (c *comparison) newChange(part changepoint.Interval, r reference, z float64) Change {
	change := Change{
		Kind: c.Kind, Signal: c.Signal, Name: c.Name, Times: c.Timeline.GetTimes(part), Unit: c.Unit,
		Usual: r.usual, Current: c.sumCells(part).GetLevel(), HasBaseline: r.hasBaseline, Z: z,
	}
	measure := detect.MeasureRate
	if c.Kind == detect.Latency {
		change.Usual, change.Current = portable.Exp(change.Usual), portable.Exp(change.Current)
		measure = detect.MeasureObservationMean
	}
	if c.CanHaveRoutes {
		change.Routes = &detect.Symptom{
			Shift: changepoint.Shift{
				Cells: part, BaselineCells: r.usualCells, Baseline: change.Usual, Current: change.Current, Effect: 1,
			},
			Kind: c.Kind, Signal: c.Signal, Name: c.Name, Labels: c.Labels, Measure: measure, IntervalNanos: int64(c.Interval),
		}
	}
	return change
}

// hasEnded reports whether the end of part, for at least 30 s, is clearly better than the whole and not grossly
// changed.
func (c *comparison) hasEnded(part changepoint.Interval, r reference) bool {
	level := c.sumCells(part).GetLevel()
	for rest := (changepoint.Interval{First: part.First + 1, End: part.End}); !rest.IsEmpty(); rest.First++ {
		if c.Timeline.GetDuration(rest) < max(30*time.Second, c.Interval) {
			break
		}
		sample := c.sumCells(rest)
		if sample.Weight > 0 && c.getSign()*(sample.GetLevel()-r.gross) < 0 &&
			c.getSign()*(level-sample.GetLevel()) > boundZ*c.getStandardError(level, sample.Weight) {
			return true
		}
	}
	return false
}
