package main

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

const (
	leadingMargin  = 20 * time.Second // data before each window
	trailingMargin = 15 * time.Second // data after each window
	signalDelay    = 40 * time.Second
)

var (
	signals         = []string{"traces", "logs", "metrics"}
	operations      = []string{"Fetch", "Fetch", "Submit", "Enumerate"}
	histogramBounds = []float64{0.005, 0.02, 0.05, 0.1, 0.25, 0.5, 1, 2.5}
)

// record is a span, a log record or a metric point, depending on its signal.
type record struct {
	time       time.Time
	host       *host
	identity   identity
	text       string // span name, log body or metric name
	attributes []string

	traceID          pcommon.TraceID
	spanID, parentID pcommon.SpanID
	kind             ptrace.SpanKind
	start            time.Time
	isFailed         bool
	severity         plog.SeverityNumber

	value     float64
	isCounter bool
	buckets   []uint64
}

// simulation holds the records of an incident by signal.
type simulation struct {
	*incident
	records map[string][]record
}

type request struct {
	traceID                   pcommon.TraceID
	operation, attributeValue string
}

// listSegments returns the time ranges that have data.
func (c *incident) listSegments() []window {
	baseline := window{c.baseline.Start.Add(-leadingMargin), c.baseline.End.Add(trailingMargin)}
	current := window{c.current.Start.Add(-leadingMargin), c.current.End.Add(trailingMargin)}
	if baseline.End.After(current.Start) {
		return []window{{baseline.Start, current.End}}
	}
	return []window{baseline, current}
}

// simulateIncident returns the records of c by signal, in time order.
func simulateIncident(c *incident) map[string][]record {
	s := &simulation{c, map[string][]record{}}
	for _, segment := range c.listSegments() {
		for at := segment.Start; at.Before(segment.End); at = at.Add(
			scaleDuration(time.Second, c.random.ExpFloat64()/c.requestRate/c.getLoadFactor(at))) {
			r := request{
				operation:      pickElement(c.random, operations),
				attributeValue: pickElement(c.random, c.domain.attributeValues),
			}
			binary.BigEndian.PutUint64(r.traceID[:], c.random.Uint64())
			binary.BigEndian.PutUint64(r.traceID[8:], c.random.Uint64())
			s.serveRequest(c.services[0], r, pcommon.SpanID{}, at)
		}
	}
	s.sortRecords("traces")
	spansByHost := map[*host][]record{}
	for _, span := range s.records["traces"] {
		if span.kind == ptrace.SpanKindServer {
			spansByHost[span.host] = append(spansByHost[span.host], span)
		}
	}
	interval := pickElement(c.random, []time.Duration{time.Second, 5 * time.Second, 10 * time.Second, 15 * time.Second})
	interval = min(max(interval, c.current.End.Sub(c.current.Start)/40), c.current.End.Sub(c.onset)/3)
	for _, service := range c.services {
		for _, h := range service.hosts {
			if !h.upgradeTime.IsZero() {
				s.addLog(h, h.upgradeTime, request{}, plog.SeverityNumberInfo,
					"booted build "+service.nextVersion+", accepting connections")
				if c.hasVariation(startupWarnings) {
					s.addLog(h, h.upgradeTime, request{}, plog.SeverityNumberWarn,
						"option legacy_codec is obsolete and was ignored")
					s.addLog(h, h.upgradeTime.Add(time.Second), request{}, plog.SeverityNumberWarn,
						"cache snapshot not found, starting cold")
				}
			}
			if c.hasMetrics {
				s.scrapeHost(h, spansByHost[h], interval)
			}
		}
	}
	for _, signal := range signals {
		s.finishRecords(signal)
	}
	return s.records
}

// finishRecords applies the variations that change only how records are reported, and sorts them.
func (s *simulation) finishRecords(signal string) {
	for index := range s.records[signal] {
		r := &s.records[signal][index]
		r.identity = s.getIdentity(r.host, r.time)
		r.time, r.start = r.time.Add(r.host.clockOffset), r.start.Add(r.host.clockOffset)
		if s.hasVariation(noSpanKinds) {
			r.kind = ptrace.SpanKindUnspecified
		}
	}
	// Estimated watermarks cannot pass the end of a window that no record follows.
	if s.hasVariation(exactWindows) && s.headerMode != "none" {
		s.records[signal] = slices.DeleteFunc(s.records[signal], func(r record) bool {
			return !s.baseline.containsTime(r.time) && !s.current.containsTime(r.time)
		})
	}
	s.records[signal] = slices.DeleteFunc(s.records[signal], func(r record) bool {
		return signal == "traces" &&
			(s.hasVariation(noTraces) || (s.hasVariation(sampledTraces) && r.traceID[0]%4 != 0))
	})
	s.sortRecords(signal)
}

func (w window) containsTime(at time.Time) bool { return !at.Before(w.Start) && at.Before(w.End) }

func (s *simulation) sortRecords(signal string) {
	slices.SortStableFunc(s.records[signal], func(a, b record) int { return a.time.Compare(b.time) })
}

// getLoadFactor returns the request rate at a time, relative to requestRate.
func (c *incident) getLoadFactor(at time.Time) float64 {
	factor := 1 + 0.08*math.Sin(at.Sub(c.onset).Seconds()/47)
	if at.Before(c.current.Start.Add(-leadingMargin)) {
		return factor * c.baselineRateRatio
	}
	if !at.Before(c.onset) && !c.isFaultOver(at) {
		return factor * c.surgeFactor
	}
	return factor
}

// findFault returns the fault that applies to h, or to its call of d, or the zero fault.
func (c *incident) findFault(h *host, d *dependency, attributeValue string, at time.Time) fault {
	for _, f := range c.faults {
		isMatch := !at.Before(c.onset) && !c.isFaultOver(at) && f.dependency == d &&
			(d != nil || f.service == nil || f.service == h.service) &&
			(f.host == nil || f.host == h) && (f.zone == "" || f.zone == h.zone) &&
			(f.attributeValue == "" || f.attributeValue == attributeValue) && (!f.isUpgradedOnly || h.isUpgraded(at))
		if isMatch {
			return f
		}
	}
	return fault{}
}

func (s *simulation) drawLatency(median time.Duration, sigma float64, f fault) time.Duration {
	latency := scaleDuration(median, math.Exp(sigma*s.random.NormFloat64()))
	if s.random.Float64() < 0.005 {
		latency *= 6
	}
	return latency + scaleDuration(f.addedLatency, drawUniform(s.random, 0.6, 1.4))
}

func (s *simulation) startSpan(
	h *host, r request, parentID pcommon.SpanID, kind ptrace.SpanKind, name string, at time.Time,
) record {
	span := record{host: h, traceID: r.traceID, parentID: parentID, kind: kind, text: name, start: at}
	binary.BigEndian.PutUint64(span.spanID[:], s.random.Uint64()|1)
	return span
}

func (s *simulation) addLog(h *host, at time.Time, r request, severity plog.SeverityNumber, body string) {
	if s.hasLogs {
		s.records["logs"] = append(s.records["logs"],
			record{time: at, host: h, traceID: r.traceID, severity: severity, text: body})
	}
}

// serveRequest simulates r in callee and returns its end time and whether it failed.
func (s *simulation) serveRequest(callee *service, r request, parentID pcommon.SpanID, at time.Time) (time.Time, bool) {
	h := pickElement(s.random, callee.hosts)
	f := s.findFault(h, nil, r.attributeValue, at)
	if f.isCrash {
		return at.Add(time.Millisecond), true
	}
	span := s.startSpan(h, r, parentID, ptrace.SpanKindServer, callee.name+"/"+r.operation, at)
	span.attributes = []string{
		s.domain.attributeKey, r.attributeValue, "caller.ref", fmt.Sprintf("u%d", s.random.IntN(5000)),
	}
	if s.hasVariation(entryAttribute) && callee != s.services[0] && callee != s.target {
		span.attributes = span.attributes[2:]
	}
	at = at.Add(s.drawLatency(scaleDuration(callee.latency, h.latencyFactor*float64(len(r.operation))/6),
		callee.latencySigma, f) + s.getExtraLatency(h, at))
	if s.hasVariation(internalSpans) {
		inner := s.startSpan(h, r, span.spanID, ptrace.SpanKindInternal, "Controller.run", span.start)
		inner.time, inner.isFailed = s.executeCalls(h, r, inner.spanID, at)
		at, span.isFailed = inner.time, inner.isFailed
		s.records["traces"] = append(s.records["traces"], inner)
	} else {
		at, span.isFailed = s.executeCalls(h, r, span.spanID, at)
	}
	if span.isFailed {
		s.addLog(h, at, r, plog.SeverityNumberError, fmt.Sprintf(
			"giving up on %s: downstream answered badly after %d ms", r.operation, at.Sub(span.start).Milliseconds()))
	}
	errorRate := callee.errorRate
	if s.hasVariation(chronicOutliers) && callee == s.target && r.attributeValue == s.domain.attributeValues[0] {
		errorRate = 0.1
	}
	if !span.isFailed && s.random.Float64() < errorRate {
		span.isFailed = true
		s.addLog(h, at, r, plog.SeverityNumberError, fmt.Sprintf("stale revision %d rejected", s.random.IntN(9000)))
	}
	if !span.isFailed && s.random.Float64() < f.errorRate {
		span.isFailed = true
		s.addLog(h, at, r, plog.SeverityNumberError,
			fmt.Sprintf("could not finish job %x: unexpected state", s.random.Uint32()))
	}
	switch draw := s.random.Float64(); {
	case draw < f.logRate && s.hasVariation(warningLogs):
		s.addLog(h, at, r, plog.SeverityNumberWarn, fmt.Sprintf("serving defaults for entry %d", s.random.IntN(1e6)))
	case draw < f.logRate:
		s.addLog(h, at, r, plog.SeverityNumberError,
			fmt.Sprintf("audit entry %d discarded, checksum differs", s.random.IntN(1e6)))
	case draw > 0.99:
		s.addLog(h, at, r, plog.SeverityNumberWarn,
			fmt.Sprintf("client u%d uses a deprecated field", s.random.IntN(5000)))
	case draw > 0.7 && h.isUpgraded(at):
		s.addLog(h, at, r, plog.SeverityNumberInfo,
			fmt.Sprintf("op=%s outcome=done elapsed=%dms", r.operation, at.Sub(span.start).Milliseconds()))
	case draw > 0.7:
		s.addLog(h, at, r, plog.SeverityNumberInfo,
			fmt.Sprintf("%s took %d ms", r.operation, at.Sub(span.start).Milliseconds()))
	}
	span.time = at
	s.records["traces"] = append(s.records["traces"], span)
	return at, span.isFailed
}

// executeCalls simulates the calls of one request to h until one fails.
func (s *simulation) executeCalls(
	h *host, r request, parentID pcommon.SpanID, start time.Time,
) (end time.Time, isFailed bool) {
	end = start
	for _, c := range h.service.calls {
		if (isFailed && !s.hasVariation(parallelCalls)) || s.random.Float64() >= c.probability {
			continue
		}
		if !s.hasVariation(parallelCalls) {
			start = end
		}
		callEnd, isCallFailed := s.executeCall(h, c, r, parentID, start)
		for attempt := 1; isCallFailed && attempt < 3 && s.hasVariation(retriedCalls) && c.callee == s.target &&
			s.hasClientSpans; attempt++ {
			callEnd, isCallFailed = s.executeCall(h, c, r, parentID, callEnd.Add(2*time.Millisecond))
		}
		if callEnd.After(end) {
			end = callEnd
		}
		isFailed = isFailed || (isCallFailed && (!s.hasVariation(toleratedErrors) || !s.hasClientSpans))
	}
	return end, isFailed
}

// executeCall simulates c from h. A call to a dependency always has a client span.
func (s *simulation) executeCall(h *host, c call, r request, parentID pcommon.SpanID, at time.Time) (time.Time, bool) {
	if c.callee != nil && !s.hasClientSpans {
		return s.serveRequest(c.callee, r, parentID, at)
	}
	span := s.startSpan(h, r, parentID, ptrace.SpanKindClient, "outbound", at)
	if c.callee == nil {
		f := s.findFault(h, c.dependency, r.attributeValue, at)
		span.attributes = []string{c.dependency.attributeKey, c.dependency.name}
		if s.hasVariation(databasePeers) && c.dependency.attributeKey != "db.system" {
			span.attributes = append([]string{"db.system", "mysql", "server.address", "10.2.0.7"}, span.attributes...)
		}
		span.time, span.isFailed = at.Add(s.drawLatency(c.dependency.latency, 0.4, f)), s.random.Float64() < f.errorRate
	} else {
		if s.hasPeerAttributes {
			span.attributes = []string{"peer.service", c.callee.name}
		}
		span.time, span.isFailed = s.serveRequest(c.callee, r, span.spanID, at.Add(200*time.Microsecond))
		span.time = span.time.Add(200 * time.Microsecond)
		if deadline := s.getDeadline(c); deadline > 0 && span.time.Sub(at) > deadline {
			span.time, span.isFailed = at.Add(deadline), true
		}
	}
	s.records["traces"] = append(s.records["traces"], span)
	return span.time, span.isFailed
}

// scrapeHost adds the metric points of h. Its counters follow spans and reset on an upgrade.
func (s *simulation) scrapeHost(h *host, spans []record, interval time.Duration) {
	names := s.metricNames
	var successCount, failureCount, durationSum, cpuSeconds, backlogDrift float64
	buckets := make([]uint64, len(histogramBounds)+1)
	start := s.baseline.Start.Add(-time.Hour)
	for _, segment := range s.listSegments() {
		for at := segment.Start.Add(
			scaleDuration(interval, s.random.Float64())); at.Before(segment.End); at = at.Add(interval) {
			if h.isUpgraded(at) && start.Before(h.upgradeTime) {
				start, successCount, failureCount, durationSum, cpuSeconds = h.upgradeTime, 0, 0, 0, 0
				clear(buckets)
			}
			previousSum := durationSum
			for ; len(spans) > 0 && spans[0].time.Before(at); spans = spans[1:] {
				seconds := spans[0].time.Sub(spans[0].start).Seconds()
				index, _ := slices.BinarySearch(histogramBounds, seconds)
				buckets[index]++
				durationSum += seconds
				if spans[0].isFailed {
					failureCount++
				} else {
					successCount++
				}
			}
			f := s.findFault(h, nil, "", at)
			if f.isCrash {
				continue
			}
			load := s.getLoadFactor(at)
			cpu := min(1, h.service.cpu*(0.5+0.5*load)*drawUniform(s.random, 0.8, 1.2))
			memory := h.service.memoryMebibytes * h.latencyFactor * drawUniform(s.random, 0.93, 1.07)
			pool, backlog := min(50, math.Round(load*drawUniform(s.random, 2, 9))), float64(s.random.IntN(12))
			if s.hasVariation(callerPools) {
				// By Little's law, the mean number of requests in flight is their total duration per second.
				usual := s.requestRate * h.service.getTypicalLatency().Seconds() / float64(len(h.service.hosts))
				pool = min(50, math.Round(2+5*(durationSum-previousSum)/interval.Seconds()/max(usual, 0.01)))
			}
			if s.hasVariation(driftingGauges) {
				_, phase := math.Modf(at.Sub(s.baseline.Start).Seconds()/(45*h.latencyFactor) + 10*h.latencyFactor)
				memory *= 0.7 + 0.6*phase
				decay := math.Exp(-interval.Seconds() / 30)
				backlogDrift = decay*backlogDrift + 6*math.Sqrt(1-decay*decay)*s.random.NormFloat64()
				backlog = max(0, math.Round(backlog+10+backlogDrift))
			}
			progress := at.Sub(s.onset).Seconds() / s.current.End.Sub(s.onset).Seconds()
			switch f.resource {
			case "cpu":
				cpu = drawUniform(s.random, 0.93, 1)
			case "memory":
				memory *= 1 + 2.5*progress
			case "pool":
				pool = 50
			case "backlog":
				backlog += math.Round(900 * progress)
			}
			cpuSeconds += cpu * interval.Seconds()
			if names.isCPUCounter {
				cpu = cpuSeconds
			}
			for _, point := range []record{
				{text: names.requests, value: successCount, isCounter: true,
					attributes: []string{"outcome", "success"}},
				{text: names.requests, value: failureCount, isCounter: true,
					attributes: []string{"outcome", "failure"}},
				{text: names.duration, value: durationSum, buckets: slices.Clone(buckets)},
				{text: names.cpu, value: cpu * names.cpuScale, isCounter: names.isCPUCounter},
				{text: names.memory, value: math.Round(memory * names.memoryScale)},
				{text: names.pool, value: pool},
				{text: names.backlog, value: backlog},
			} {
				point.time, point.start, point.host = at, start, h
				s.records["metrics"] = append(s.records["metrics"], point)
			}
		}
	}
}
