package loadgen

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	coresPerHost      = 4
	pageSizeBytes     = 4096
	fixed64FieldBytes = 9
	metricSeconds     = float64(metricInterval) / float64(time.Second)
)

// metricState is the series values of one process.
type metricState struct {
	layout       *metricLayout
	startNanos   int64
	values       []float64             // By series index. The sum, for a histogram.
	noise        []float32             // By series index: a first-order autoregressive process.
	buckets      [][bucketCount]uint64 // By series index, up to the last histogram.
	requestCount int                   // Since the previous metrics flush.
}

func newMetricState(layout *metricLayout, startNanos int64) metricState {
	return metricState{
		layout: layout, startNanos: startNanos,
		values: make([]float64, len(layout.series)), noise: make([]float32, len(layout.series)),
		buckets: make([][bucketCount]uint64, layout.firstSeries[roleClientErrors]),
	}
}

func (m *metricState) recordSpans(spans []span) {
	firstSeries := &m.layout.firstSeries
	for index := range spans {
		current := &spans[index]
		durationRole, errorRole, seriesOffset := roleServerDuration, roleServerErrors, current.operation.index
		if current.call != nil {
			durationRole, errorRole, seriesOffset = roleClientDuration, roleClientErrors, current.call.peer.index
		} else {
			m.values[firstSeries[roleServerRequests]+seriesOffset]++
			m.requestCount++
		}
		seconds := time.Duration(current.endNanos - current.startNanos).Seconds()
		bucketIndex, _ := slices.BinarySearch(histogramBounds[:], seconds)
		m.buckets[firstSeries[durationRole]+seriesOffset][bucketIndex]++
		m.values[firstSeries[durationRole]+seriesOffset] += seconds
		if current.outcome != outcomeSuccess {
			m.values[firstSeries[errorRole]+seriesOffset]++
		}
		if current.isRetry {
			m.values[firstSeries[roleClientRetries]+seriesOffset]++
		}
	}
}

// drawLevel advances the noise of a series and returns its level for this interval.
func (m *metricState) drawLevel(r *random, seriesIndex int) float64 {
	series := &m.layout.series[seriesIndex]
	if series.kind == constantGauge {
		return series.level
	}
	m.noise[seriesIndex] = 0.8*m.noise[seriesIndex] + float32(0.1*r.NormFloat64())
	deviation := float64(m.noise[seriesIndex])
	if series.kind == byteGauge {
		deviation *= 0.05
	}
	return series.level * math.Exp(deviation)
}

// applyLevel adds level to a counter or assigns it to a gauge.
func (m *metricState) applyLevel(r *random, seriesIndex int, level float64) {
	value := &m.values[seriesIndex]
	switch m.layout.series[seriesIndex].kind {
	case integerCounter:
		*value += float64(r.drawPoisson(level))
	case decimalCounter:
		*value = math.Round((*value+level)*100) / 100
	case integerGauge:
		*value = math.Round(level)
	case byteGauge:
		*value = pageSizeBytes * math.Round(level/pageSizeBytes)
	default:
		*value = level
	}
}

// updateResourceSeries derives the CPU, memory, pool and business series from the request count and the faults.
func (e *encoder) updateResourceSeries(state *hostState, timeNanos int64) {
	metrics := &state.metrics
	var levels [roleCount]float64
	for role := roleCPUUtilization; role < roleCount; role++ {
		levels[role] = metrics.drawLevel(e.random, metrics.layout.firstSeries[role])
	}
	// priorCount keeps the ratio stable on a host with few requests.
	const priorCount = 10
	expectedCount := state.service.requestRate * metricSeconds / float64(len(state.service.hosts))
	load := (float64(metrics.requestCount) + priorCount) / (expectedCount + priorCount)
	metrics.requestCount = 0
	levels[roleCPUUtilization] *= 0.5 + 0.5*load
	levels[rolePoolUsage] *= 0.7 + 0.3*load
	if state.service.isInBurst(timeNanos) {
		levels[roleCPUUtilization] += 0.4
	}
	if active := state.findFault(timeNanos, func(f *fault) bool { return f.resource != resourceNone }); active != nil {
		intensity := active.getIntensity(timeNanos)
		switch active.resource {
		case resourceCPU:
			levels[roleCPUUtilization] = e.drawUniform(0.93, 1)
		case resourceMemory:
			levels[roleMemoryUsage] += intensity *
				(e.drawUniform(0.96, 0.98)*levels[roleMemoryLimit] - levels[roleMemoryUsage])
			levels[roleGCTime] *= 1 + 12*intensity*intensity
		case resourcePool:
			levels[rolePoolUsage] = levels[rolePoolLimit]
			levels[rolePoolPending] = e.drawLognormal(25, 0.4)
			levels[rolePoolTimeouts] = active.errorProbability * expectedCount
		default:
			levels[roleFailures] = 0.3 * levels[roleProcessed]
		}
	}
	levels[roleCPUUtilization] = min(1, levels[roleCPUUtilization])
	levels[roleCPUTime] = levels[roleCPUUtilization] * coresPerHost * metricSeconds
	levels[rolePoolUsage] = min(levels[rolePoolUsage], levels[rolePoolLimit])
	for role := roleCPUUtilization; role < roleCount; role++ {
		e.applySeriesLevel(metrics, metrics.layout.firstSeries[role], levels[role], timeNanos)
	}
}

// applySeriesLevel is applyLevel, with a counter's increment reduced if the process started within the interval.
func (e *encoder) applySeriesLevel(metrics *metricState, seriesIndex int, level float64, timeNanos int64) {
	ageNanos := timeNanos - metrics.startNanos
	if ageNanos < metricInterval && metrics.layout.series[seriesIndex].kind.isCumulative() {
		level *= float64(ageNanos) / float64(metricInterval)
	}
	metrics.applyLevel(e.random, seriesIndex, level)
}

func (e *encoder) encodeMetrics(state *hostState, times model.TimeRange) int {
	metrics := &state.metrics
	timeNanos := max(times.Start, times.End-1-e.Int64N(int64(3*time.Millisecond)))
	e.updateResourceSeries(state, timeNanos)
	for index := metrics.layout.firstBackground; index < len(metrics.values); index++ {
		e.applySeriesLevel(metrics, index, metrics.drawLevel(e.random, index), timeNanos)
	}
	e.payload = appendExportRequest(e.payload, state.resource, "metrics", func(buffer []byte) []byte {
		templateOffset := len(buffer)
		buffer = append(buffer, metrics.layout.template...)
		for index, series := range metrics.layout.series {
			metrics.writePoint(buffer[templateOffset+series.offset:], index, timeNanos)
		}
		return buffer
	})
	return len(metrics.values)
}

// writePoint overwrites the numbers of the data point at the start of point.
func (m *metricState) writePoint(point []byte, seriesIndex int, timeNanos int64) {
	writeField := func(value uint64) {
		binary.LittleEndian.PutUint64(point[1:], value)
		point = point[fixed64FieldBytes:]
	}
	kind, value := m.layout.series[seriesIndex].kind, m.values[seriesIndex]
	if kind.isCumulative() {
		writeField(uint64(m.startNanos))
	}
	writeField(uint64(timeNanos))
	switch {
	case kind == histogram:
		const bucketsOffset = 2*fixed64FieldBytes + 2 // The count, the sum, and the tag and length of the buckets.
		var totalCount uint64
		for index, count := range m.buckets[seriesIndex] {
			binary.LittleEndian.PutUint64(point[bucketsOffset+8*index:], count)
			totalCount += count
		}
		writeField(totalCount)
		writeField(math.Float64bits(value))
	case kind.isInteger():
		writeField(uint64(value))
	default:
		writeField(math.Float64bits(value))
	}
}
