// Package bounds measures by how much the current window of a service can differ from its baseline. The verdict
// no_anomaly rests on that measurement. The package does no I/O.
//
// Invariants:
//   - A result depends only on sums of cells. No scan, symptom or harmless hypothesis of package detect alters it.
//   - A series without a Change has changed by less than its Limit, with an error rate of about 1 in 1,000.
package bounds

import (
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/model"
)

// The gross changes, which no healthy service has.
const (
	// The share of failures rises by grossFailureRise, or reaches maxFailureShare.
	grossFailureRise, maxFailureShare = 0.1, 0.75
	// The typical duration reaches grossLatencyRatio times its usual level, plus Series.MinRise.
	grossLatencyRatio = 4
	// MinLatencyRiseMillis is the Series.MinRise of a duration in milliseconds.
	MinLatencyRiseMillis = 25
	// Other quantities change by detect.RateRatio. Healthy services have pauses and backlogs, so a throughput or a
	// backlog does from the level that worstQuantile of its baseline is better than.
	worstQuantile = 0.95
	// The usual level of the others is that of healthyQuantile, because repeated outages touch most cells of 5 minutes.
	healthyQuantile = 0.25
)

const (
	// changeZ is beyond chance among the series of thousands of services. boundZ is that of the other bounds.
	changeZ, boundZ = 5.5, 3.1
	// partDuration is the length of the shortest parts of a given window that are compared.
	partDuration = 5 * time.Minute
	// MinChangeDuration is the time for which a change must last to fill a part, whatever its position.
	MinChangeDuration = 2 * partDuration
)

// Series is one quantity of a service.
type Series struct {
	// Kind selects the meaning of the level of Samples: the share of failed requests for detect.Failures, the mean
	// logarithm of a duration for detect.Latency, events per second for detect.Throughput, and a mean value for
	// detect.Unavailable and detect.Lag.
	Kind    detect.Kind
	Signal  model.Signal
	Name    string // Of the metric.
	Labels  []detect.Label
	Unit    string // Of the levels of a Change.
	Samples changepoint.Series
	// UnitVariance is the sampling variance of one unit of weight of a mean.
	UnitVariance float64
	// MinRise is the part of a gross rise of a latency or a backlog that does not grow with its usual level, in Unit.
	MinRise float64
	// SuccessShares, if not nil, is the share of the requests of a latency that succeed. Others can be fast.
	SuccessShares changepoint.Series
	// Interval is the time that one observation covers. It can be zero.
	Interval time.Duration
	// IsOfRequests means that the series has all requests of the service, so that the service's limits hold for it.
	IsOfRequests bool
	// ComputeMixOffsets returns the part of the level of each cell that the shares of its operations account for. It
	// and its result can be nil.
	ComputeMixOffsets func() []float64
	// CanBeHarmless means that Samples is a share of bad records that a healthy service can have too, as for
	// detect.Rejections and detect.ErrorLogs. It counts only from maxFailureShare, in place of the good records.
	CanBeHarmless bool
	// CanHaveRoutes means that Samples is a mean or a sum over the routes of a metric, which only its points tell apart.
	CanHaveRoutes bool
	// CanBePlanned means that a fall of the level can be a scale-down, unless it reaches zero.
	CanBePlanned bool
	// Hosts are the samples of each host. Their usual level is at least that of Samples.
	Hosts []HostSeries
}

// HostSeries is the part of a Series that one host contributes.
type HostSeries struct {
	Host string
	// FillSamples overwrites each element of samples.
	FillSamples func(samples changepoint.Series)
	// HasStopped means that the host only shows what is usual for a new one.
	HasStopped bool
}

// Change is a part of the current window that is grossly worse than usual.
type Change struct {
	Kind   detect.Kind     `cbor:"1,keyasint"`
	Signal model.Signal    `cbor:"2,keyasint"`
	Name   string          `cbor:"3,keyasint,omitempty"`
	Host   string          `cbor:"4,keyasint,omitempty"`
	Times  model.TimeRange `cbor:"5,keyasint"`
	Unit   string          `cbor:"6,keyasint,omitempty"`
	// Usual and Current are the levels, in Unit. Without HasBaseline, Usual is zero.
	Usual       float64 `cbor:"7,keyasint"`
	Current     float64 `cbor:"8,keyasint"`
	HasBaseline bool    `cbor:"9,keyasint,omitempty"`
	// Z is the distance beyond the gross level, in standard errors.
	Z float64 `cbor:"10,keyasint"`
	// Routes, for a series with CanHaveRoutes, compares the cells of the change with those that have the usual level.
	Routes *detect.Symptom `cbor:"11,keyasint,omitempty"`
}

// Limit bounds a change of the requests: a rise of the share of failures, a ratio of latencies, or the lost share of
// the successful requests. The zero value means that nothing was measured.
type Limit struct {
	// Measured is the upper confidence bound of the change in the worst part of the current window.
	Measured float64 `cbor:"1,keyasint"`
	// Detectable is the least change that gives a Change if it lasts for MinChangeDuration, or for the whole window.
	// It is infinite if none does.
	Detectable float64 `cbor:"2,keyasint"`
}

// LimitKinds are the kinds of Result.Limits.
var LimitKinds = [...]detect.Kind{detect.Failures, detect.Latency, detect.Throughput}

// Result is the measurement of one service.
type Result struct {
	Service string                 `cbor:"1,keyasint"`
	Limits  [len(LimitKinds)]Limit `cbor:"2,keyasint"`
	// Changes has the clearest one of each Series.
	Changes []Change `cbor:"3,keyasint,omitempty"`
	// IsUntested means that the service has current records, but none that can show a symptom.
	IsUntested bool `cbor:"4,keyasint,omitempty"`
	// ScaleDowns are the changes of series with CanBePlanned, in a service whose requests were measured.
	ScaleDowns []Change `cbor:"5,keyasint,omitempty"`
	// Pauses are losses of the successful requests that are no Change, being partial, brief or like earlier ones.
	Pauses []Change `cbor:"6,keyasint,omitempty"`
}

// Options is the question that Measure answers.
type Options struct {
	Timeline *changepoint.Timeline
	// IsOngoing restricts the changes to those that have not ended.
	IsOngoing bool
	// DeliveredThrough is the time after which the absence of records of each signal means nothing.
	DeliveredThrough [model.SignalCount]int64
}

// Measure compares the current window of each of series with its baseline. It can change their samples.
func Measure(options Options, series []Series) (result Result) {
	hasRequests := slices.ContainsFunc(series, func(s Series) bool {
		return s.IsOfRequests && s.Kind == detect.Throughput && s.Samples.Sum(options.Timeline.GetCurrent()).Sum > 0
	})
	hasSpans := slices.ContainsFunc(series, func(s Series) bool { return s.Signal == model.Traces })
	sums := make(changepoint.Series, 0, len(options.Timeline.Cells)+1)
	for index := range series {
		c := comparison{Options: options, Series: &series[index], sums: sums}
		limit, change := c.compareWindows()
		if change.Z > 0 && c.ComputeMixOffsets != nil {
			change = c.confirmAtUsualMix(change)
		}
		if c.CanBePlanned && hasRequests && change.Current > 0 {
			result.ScaleDowns = append(result.ScaleDowns, change)
		} else if change.Z > 0 {
			result.Changes = append(result.Changes, change)
		} else if pause := c.findPause(); pause.Z > 0 {
			result.Pauses = append(result.Pauses, pause)
		} else if !hasSpans { // Spans name the callers, whose demand can account for a partial loss.
			if loss := c.findPartialLoss(); loss.Z > 0 {
				result.Pauses = append(result.Pauses, loss)
			}
		}
		for kindIndex, kind := range LimitKinds {
			if all := &result.Limits[kindIndex]; c.IsOfRequests && c.Kind == kind {
				all.Measured, all.Detectable = max(all.Measured, limit.Measured), max(all.Detectable, limit.Detectable)
			}
		}
	}
	return result
}

// getSign returns the sign of a change for the worse.
func (s *Series) getSign() float64 {
	if s.Kind == detect.Throughput || s.Kind == detect.Unavailable {
		return -1
	}
	return 1
}

// getStandardError returns that of the level of a sample with the given true level and weight.
func (s *Series) getStandardError(level, weight float64) float64 {
	const minVariance = 1e-12
	variance := s.UnitVariance
	switch s.Kind {
	case detect.Failures, detect.Rejections, detect.ErrorLogs:
		variance = level * (1 - level)
	case detect.Throughput:
		variance = level
	default:
	}
	return math.Sqrt(max(variance, minVariance) / weight)
}

// getWorstLevel returns the worse end of the score interval of sample, of boundZ standard errors.
func (s *Series) getWorstLevel(sample changepoint.Sample) float64 {
	level, margin := sample.GetLevel(), boundZ*boundZ/sample.Weight
	deviation := boundZ * s.getStandardError(level, sample.Weight)
	switch width := math.Sqrt(float64(deviation*deviation) + margin*margin/4); s.Kind {
	case detect.Failures:
		return (level + margin/2 + width) / (1 + margin)
	case detect.Throughput:
		return max(level+margin/2-width, 0)
	default:
		return level + float64(s.getSign()*deviation)
	}
}

// getGrossLevel returns the level that is a gross change from level.
func (s *Series) getGrossLevel(level float64) float64 {
	if s.CanBeHarmless {
		return maxFailureShare
	}
	switch s.Kind {
	case detect.Failures:
		return min(level+grossFailureRise, maxFailureShare)
	case detect.Latency:
		return portable.Log(float64(grossLatencyRatio*portable.Exp(level)) + s.MinRise)
	case detect.Lag:
		return float64(detect.RateRatio*level) + s.MinRise
	default:
		return level / detect.RateRatio
	}
}

// getChangeSize returns, in the unit of a Limit, the change that gives level if it affects share of the observations.
// It is infinite if none does.
func (s *Series) getChangeSize(usual, level, share float64) (size float64) {
	if share <= 0 {
		return math.Inf(1)
	}
	switch size = max(s.getSign()*(level-usual), 0) / share; s.Kind {
	case detect.Latency:
		return portable.Exp(size)
	case detect.Throughput:
		size /= usual
	default:
	}
	if size > 1 {
		return math.Inf(1)
	}
	return size
}
