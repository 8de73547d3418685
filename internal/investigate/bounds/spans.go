package bounds

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// Tables are those that ListSpanSeries reads, and the metrics.
const Tables = summary.Health | summary.Operations | summary.Instances

const logPerLevel = math.Ln2 / summary.LevelsPerOctave

// SumLogMillis returns the sum of the logarithms of the milliseconds of spans, from that of their summary.GetLevel.
func SumLogMillis(levelSum, spanCount int64) changepoint.Sample {
	const logMicrosPerMilli = 3 * math.Ln10
	count := float64(spanCount)
	return changepoint.Sample{Sum: float64(logPerLevel*float64(levelSum)) - float64(logMicrosPerMilli*count),
		Weight: count}
}

// ListSpanSeries returns the outcomes, the latency and the successful throughput of the requests other than probes.
func ListSpanSeries(options Options, rollups *summary.Summary) []Series {
	requests, operations := detect.RemoveProbes(rollups)
	timeline := options.Timeline
	firstCell := slices.IndexFunc(requests, func(cell summary.SpanCell) bool { return cell.Count > 0 })
	if firstCell < 0 {
		return nil
	}
	newSeries := func(kind detect.Kind, unit string) Series {
		return Series{
			Kind: kind, Signal: model.Traces, Unit: unit, Samples: make(changepoint.Series, len(requests)),
			IsOfRequests: true,
		}
	}
	failures, latency := newSeries(detect.Failures, detect.UnitRatio), newSeries(detect.Latency, detect.UnitMillis)
	throughput, samplingProbability := newSeries(detect.Throughput, detect.UnitPerSecond), 1.0
	rejections := newSeries(detect.Rejections, detect.UnitRatio)
	rejections.IsOfRequests, rejections.CanBeHarmless = false, true
	latency.UnitVariance = logPerLevel * logPerLevel * detect.EstimateLevelVariance(requests[timeline.CurrentStart:])
	latency.MinRise, latency.SuccessShares = MinLatencyRiseMillis, make(changepoint.Series, len(requests))
	for cell := firstCell; cell < len(requests); cell++ {
		spans := &requests[cell]
		failures.Samples[cell], rejections.Samples[cell] = getFailureSample(*spans), getRejectionSample(*spans)
		latency.Samples[cell] = SumLogMillis(spans.LevelSum, spans.Count)
		// A request also gets faster if it tolerates a call that fails fast.
		badCount := min(max(spans.FailureCount+spans.RejectionCount, rollups.Calls[cell].FailureCount), spans.Count)
		latency.SuccessShares[cell] = changepoint.Sample{Sum: float64(spans.Count - badCount),
			Weight: float64(spans.Count)}
		if spans.Count > 0 {
			samplingProbability = float64(spans.Count) / spans.GetAdjustedCount()
		}
		if cell > firstCell || cell == 0 { // The requests can start inside their first cell.
			throughput.Samples[cell] = changepoint.Sample{
				Sum:    float64(spans.Count - spans.FailureCount - spans.RejectionCount),
				Weight: timeline.GetSeconds(cell) * samplingProbability,
			}
		}
	}
	mix := operationMix{
		operations: operations, requests: requests, timeline: timeline, current: timeline.GetCurrent(),
		baseline: changepoint.Interval{First: min(firstCell, timeline.CurrentStart), End: timeline.CurrentStart},
	}
	failures.ComputeMixOffsets = func() []float64 { return mix.computeShareOffsets(getFailureSample) }
	rejections.ComputeMixOffsets = func() []float64 { return mix.computeShareOffsets(getRejectionSample) }
	latency.ComputeMixOffsets = mix.computeLatencyOffsets
	failures.Hosts, latency.Hosts = listHostSeries(options, rollups, requests)
	return []Series{failures, latency, throughput, rejections}
}

// listHostSeries sets HasStopped for the hosts without a current request, or a recent one if options.IsOngoing.
func listHostSeries(
	options Options, rollups *summary.Summary, requests []summary.SpanCell,
) (failures, latencies []HostSeries) {
	cells := options.Timeline.GetCurrent()
	if options.IsOngoing {
		endNanos := min(options.Timeline.GetTimes(cells).End, options.DeliveredThrough[model.Traces])
		cells.First = options.Timeline.FindCell(cells, endNanos-int64(time.Minute))
	}
	instancesByHost := map[string][]*summary.Instance{}
	for index := range rollups.Instances {
		if instance := &rollups.Instances[index]; instance.Host != "" {
			instancesByHost[instance.Host] = append(instancesByHost[instance.Host], instance)
		}
	}
	if len(instancesByHost) == 1 {
		return nil, nil
	}
	for _, host := range slices.Sorted(maps.Keys(instancesByHost)) {
		instances := instancesByHost[host]
		hasStopped := !slices.ContainsFunc(instances, func(instance *summary.Instance) bool {
			return slices.ContainsFunc(instance.Cells[cells.First:],
				func(cell summary.InstanceCell) bool { return cell.RequestCount > 0 })
		})
		newSeries := func(getSample func(cell int, own *summary.InstanceCell) changepoint.Sample) HostSeries {
			return HostSeries{Host: host, HasStopped: hasStopped, FillSamples: func(samples changepoint.Series) {
				clear(samples)
				for _, instance := range instances {
					for cell := instance.FirstCell; cell < instance.EndCell; cell++ {
						sample := getSample(cell, &instance.Cells[cell])
						samples[cell].Sum, samples[cell].Weight = samples[cell].Sum+sample.Sum,
							samples[cell].Weight+sample.Weight
					}
				}
			}}
		}
		// The rollups do not have the operations of each instance, so the probes that failed are taken from all in
		// proportion.
		failures = append(failures, newSeries(func(cell int, own *summary.InstanceCell) changepoint.Sample {
			share := float64(requests[cell].FailureCount) / float64(max(rollups.Requests[cell].FailureCount, 1))
			return changepoint.Sample{Sum: share * float64(own.FailureCount), Weight: float64(own.RequestCount)}
		}))
		latencies = append(latencies, newSeries(func(_ int, own *summary.InstanceCell) changepoint.Sample {
			return SumLogMillis(own.LevelSum, own.RequestCount)
		}))
	}
	return failures, latencies
}
