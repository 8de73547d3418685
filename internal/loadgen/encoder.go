package loadgen

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// hostState is the mutable state of one simulated host.
type hostState struct {
	*host
	faults         []hostFault
	restarts       []restart // Not yet applied, in time order.
	resource       []byte    // The encoded Resource of the current process.
	processVersion string
	watermark      int64
	sequences      [model.SignalCount]uint64
	metrics        metricState
	hasJustStarted bool
}

// encoder converts flush jobs to batches. It belongs to one goroutine.
type encoder struct {
	*random
	fleet   *Fleet
	options *GenerateOptions
	emit    func(*Batch) error
	payload []byte
	text    []byte // Scratch space for one attribute value or log body.
	lines   []logLine
}

func (e *encoder) newHostState(owner *host, faults []hostFault, restarts []restart) *hostState {
	state := &hostState{host: owner, faults: faults, restarts: restarts, watermark: e.options.Times.Start}
	e.startProcess(state, owner.version, 0)
	return state
}

// startProcess sets the resource and resets the cumulative metrics. restartNanos is 0 for the initial process.
func (e *encoder) startProcess(state *hostState, version string, restartNanos int64) {
	e.reseed(e.fleet.config.Seed, purposeInstance, uint64(state.index), uint64(restartNanos))
	state.resource, state.processVersion = state.resource[:0], version
	for _, attribute := range [][2]string{
		{"service.name", state.service.name},
		{"service.version", version},
		{"service.instance.id", string(appendUUID(nil, e.random))},
		{"host.name", state.name},
		{"deployment.environment.name", "production"},
		{"cloud.region", e.fleet.vocabulary.region},
		{"cloud.availability_zone", state.zone},
		{"telemetry.sdk.language", state.service.language},
	} {
		state.resource = appendStringAttribute(state.resource, resourceAttributesField, attribute[0], attribute[1])
	}
	state.hasJustStarted = restartNanos == state.watermark
	state.metrics = newMetricState(state.service.getMetricLayout(), state.watermark)
}

// isInstanceReplaced reports whether GenerateOptions.InstanceLifetime ends the host's instance at its watermark. That
// happens only after a metrics flush, so that no counter increment is lost.
func (e *encoder) isInstanceReplaced(state *hostState) bool {
	lifetime := e.options.InstanceLifetime
	return lifetime > 0 && state.watermark%metricInterval == state.metricOffset &&
		hashToFraction(e.fleet.config.Seed, purposeChurn, uint64(state.index), uint64(state.watermark)) <
			float64(metricInterval)/float64(lifetime)
}

// findFault returns the first fault that is active at timeNanos and satisfies isSelected, or nil.
func (h *hostState) findFault(timeNanos int64, isSelected func(*fault) bool) *hostFault {
	for index := range h.faults {
		if current := &h.faults[index]; current.times.Contains(timeNanos) && isSelected(current.fault) {
			return current
		}
	}
	return nil
}

// flushHost emits the batches of one host for the interval that ends at job.endNanos.
func (e *encoder) flushHost(state *hostState, job flushJob) error {
	for len(state.restarts) > 0 && state.restarts[0].timeNanos <= state.watermark {
		e.startProcess(state, state.restarts[0].version, state.restarts[0].timeNanos)
		state.restarts = state.restarts[1:]
	}
	if e.isInstanceReplaced(state) {
		e.startProcess(state, state.processVersion, state.watermark)
	}
	times := model.TimeRange{Start: state.watermark, End: job.endNanos}
	state.watermark = job.endNanos
	crash := state.findFault(times.End-1, func(f *fault) bool { return f.isCrash })
	if crash != nil && crash.stopsHeartbeats {
		return nil
	}
	isRunning := crash == nil && !times.IsEmpty()
	slices.SortFunc(job.spans, func(a, b span) int {
		return cmp.Or(cmp.Compare(a.endNanos, b.endNanos), cmp.Compare(a.spanID, b.spanID))
	})
	state.metrics.recordSpans(job.spans)
	isMetricsFlush := job.endNanos%metricInterval == state.metricOffset
	for _, signal := range model.Signals {
		e.reseed(e.fleet.config.Seed, purposeFlush, uint64(state.index), uint64(job.endNanos), uint64(signal))
		e.payload = e.payload[:0]
		recordCount := 0
		switch {
		case signal == model.Metrics && !isMetricsFlush && !job.isLast:
			continue
		case !isRunning:
		case signal == model.Traces:
			recordCount = e.encodeSpans(state, job.spans)
		case signal == model.Logs:
			recordCount = e.encodeLogs(state, job.spans, times)
		case isMetricsFlush:
			recordCount = e.encodeMetrics(state, times)
		}
		if err := e.emitBatch(state, signal, recordCount, job.isLast); err != nil {
			return err
		}
	}
	return nil
}

func (e *encoder) emitBatch(state *hostState, signal model.Signal, recordCount int, isLast bool) error {
	state.sequences[signal]++
	batch := Batch{
		Source: state.name, SourceIndex: state.index, Service: state.service.name, Signal: signal,
		Sequence: state.sequences[signal], Watermark: state.watermark, SendTime: state.watermark,
		Closed: isLast && e.options.CloseStreams, RecordCount: recordCount,
	}
	if recordCount > 0 {
		batch.Payload = e.payload
	}
	lag := &e.options.Lag
	if slices.Contains(lag.Signals, signal) &&
		hashToFraction(e.fleet.config.Seed, purposeLag, uint64(state.index)) < cmp.Or(lag.SourceFraction, 1) {
		batch.SendTime += int64(lag.Delay)
	}
	return e.emit(&batch)
}
