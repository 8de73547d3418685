package loadgen

import (
	"math"
	"time"
)

const (
	dailyAmplitude           = 0.25
	dailyPeakOffset          = 9 * time.Hour // After midnight UTC.
	hourlyAmplitude          = 0.03
	burstSelfTimeFactor      = 2.5
	externalErrorProbability = 0.001
	errorPropagation         = 0.8 // Probability that a failed call fails its request.
	// A trace has at most maxTraceRetryCount retries, none of which starts later than retryDeadlineNanos after it.
	maxTraceRetryCount = 8
	retryDeadlineNanos = int64(5 * time.Second)
	retryBackoffNanos  = 25e6
)

type outcome uint8

const (
	outcomeSuccess outcome = iota
	outcomeOwnError
	outcomeInheritedError
	outcomeUnanswered // The call reached no server, so it has no status code.
)

// span is a simulated span before encoding. It is a client span if call is set, and otherwise a server span.
type span struct {
	traceID    [2]uint64
	spanID     uint64
	parentID   uint64
	startNanos int64
	endNanos   int64
	operation  *operation
	call       *call
	callerHost *host  // Of a server span; nil for an external request.
	fault      *fault // Set if a fault failed the span.
	attributes [requestAttributeCount]uint16
	outcome    outcome
	isRetry    bool
}

// simulator generates the call trees of the whole fleet and keeps the spans of one partition. Its random draws do not
// depend on the partition.
type simulator struct {
	*random
	fleet      *Fleet
	surges     []surge
	faults     [][]hostFault // By host index.
	spans      []hostSpan
	partition  Partition
	loadFactor float64
	trace      span // The trace ID, start and attributes of the current trace.
	retryCount int  // Of the current trace.
}

// computeLoadFactor returns the ratio of the traffic at timeNanos to its daily mean.
func computeLoadFactor(timeNanos int64) float64 {
	computeCosine := func(offsetNanos int64, period time.Duration) float64 {
		return math.Cos(2 * math.Pi * float64(offsetNanos%int64(period)) / float64(period))
	}
	return 1 + dailyAmplitude*computeCosine(timeNanos-int64(dailyPeakOffset), 24*time.Hour) +
		hourlyAmplitude*computeCosine(timeNanos, 47*time.Minute)
}

// simulateTick generates the traces that start in [startNanos, startNanos+tickInterval).
func (s *simulator) simulateTick(startNanos int64, hasDailyVariation bool) {
	const tickSeconds = float64(tickInterval) / float64(time.Second)
	s.reseed(s.fleet.config.Seed, purposeTraces, uint64(startNanos))
	s.loadFactor = 1
	if hasDailyVariation {
		s.loadFactor = computeLoadFactor(startNanos)
	}
	for range s.drawPoisson(s.fleet.tracesPerSecond * s.loadFactor * tickSeconds) {
		s.simulateTrace(s.fleet.services[s.fleet.entryDistribution.drawIndex(s.random)], startNanos)
	}
	for _, extra := range s.surges {
		if extra.times.Contains(startNanos) {
			for range s.drawPoisson(extra.tracesPerSecond * s.loadFactor * tickSeconds) {
				s.simulateTrace(extra.service, startNanos)
			}
		}
	}
}

func (s *simulator) simulateTrace(entry *service, tickNanos int64) {
	s.trace.traceID = [2]uint64{s.Uint64(), s.Uint64()}
	for index := range s.trace.attributes {
		s.trace.attributes[index] = uint16(s.fleet.vocabulary.requestAttributes[index].distribution.drawIndex(s.random))
	}
	s.trace.startNanos, s.retryCount = tickNanos, 0
	endpoint := entry.operations[entry.operationDistribution.drawIndex(s.random)]
	s.simulateRequest(endpoint, nil, 0, tickNanos+s.Int64N(tickInterval))
}

func (s *simulator) startSpan(endpoint *operation, parentID uint64, startNanos int64) span {
	result := s.trace
	result.spanID, result.parentID, result.startNanos, result.operation = s.Uint64()|1, parentID, startNanos, endpoint
	return result
}

func (s *simulator) finishSpan(owner *host, finishedSpan *span, endNanos int64) (int64, outcome) {
	finishedSpan.endNanos = endNanos
	if s.partition.containsHost(owner) {
		s.spans = append(s.spans, hostSpan{*finishedSpan, owner.index})
	}
	return endNanos, finishedSpan.outcome
}

// drawFaultEffects applies the faults of owner that concern current, and returns the added latency.
func (s *simulator) drawFaultEffects(owner *host, current *span, peerName string) (addedNanos int64) {
	for index := range s.faults[owner.index] {
		active := &s.faults[owner.index][index]
		intensity := active.getIntensity(current.startNanos)
		if intensity == 0 || active.peerName != peerName ||
			(active.attribute != nil &&
				current.attributes[active.attribute.attributeIndex] != active.attribute.valueIndex) {
			continue
		}
		if active.isCrash {
			current.outcome = outcomeUnanswered
			return 0
		}
		if active.addedLatencyNanos == 0 && active.errorProbability == 0 {
			continue
		}
		// intensity is squared, because a leak has little effect until the resource is almost exhausted.
		addedNanos += int64(s.drawLognormal(active.addedLatencyNanos*intensity*intensity, 0.4))
		if s.drawBool(active.errorProbability * intensity) {
			current.outcome, current.fault = outcomeOwnError, active.fault
			if active.isUnanswered {
				current.outcome = outcomeUnanswered
			}
			if active.timeoutNanos > 0 {
				return active.timeoutNanos
			}
		}
	}
	return addedNanos
}

func (s *simulator) simulateRequest(
	endpoint *operation, caller *host, parentID uint64, startNanos int64,
) (int64, outcome) {
	owner := drawElement(s.random, endpoint.service.hosts)
	server := s.startSpan(endpoint, parentID, startNanos)
	server.callerHost = caller
	if s.drawBool(endpoint.service.errorProbability) {
		server.outcome = outcomeOwnError
	}
	addedNanos := s.drawFaultEffects(owner, &server, "")
	if server.outcome == outcomeUnanswered {
		return startNanos, server.outcome
	}
	medianNanos := endpoint.medianSelfNanos * owner.speedFactor * (0.8 + 0.2*s.loadFactor)
	if endpoint.service.isInBurst(startNanos) {
		medianNanos *= burstSelfTimeFactor
	}
	selfNanos := int64(s.drawLognormal(medianNanos, selfTimeSigma)) + addedNanos
	nowNanos := startNanos + selfNanos/2
	// A request that fails by itself does so before or after its calls, with equal probability.
	if server.outcome == outcomeSuccess || s.drawBool(0.5) {
		nowNanos = s.simulateCalls(owner, &server, nowNanos)
	}
	return s.finishSpan(owner, &server, nowNanos+selfNanos/2)
}

func (s *simulator) simulateCalls(owner *host, server *span, nowNanos int64) int64 {
	for _, outbound := range server.operation.calls {
		if !s.drawBool(outbound.probability) {
			continue
		}
		attemptCount := 1
		for index := range s.faults[owner.index] {
			if active := &s.faults[owner.index][index]; active.peerName == outbound.peer.name {
				attemptCount += s.drawRounded(active.repeatCount * active.getIntensity(nowNanos))
			}
		}
		var result outcome
		for attempt := 0; attempt < attemptCount; attempt++ {
			client := s.startSpan(server.operation, server.spanID, nowNanos)
			client.call, client.isRetry = outbound, attempt > 0
			nowNanos, result = s.simulateCall(owner, &client)
			if result != outcomeSuccess && attempt+1 == attemptCount && attemptCount < outbound.peer.maxAttemptCount &&
				s.retryCount < maxTraceRetryCount && nowNanos < s.trace.startNanos+retryDeadlineNanos {
				nowNanos += int64(s.drawUniform(0, retryBackoffNanos)) << attempt
				attemptCount++
				s.retryCount++
			}
		}
		if result != outcomeSuccess && server.outcome == outcomeSuccess && s.drawBool(errorPropagation) {
			server.outcome = outcomeInheritedError
			break
		}
	}
	return nowNanos
}

func (s *simulator) simulateCall(owner *host, client *span) (int64, outcome) {
	nowNanos := client.startNanos + s.drawFaultEffects(owner, client, client.call.peer.name)
	if client.outcome == outcomeUnanswered {
		return s.finishSpan(owner, client, nowNanos)
	}
	if client.call.target == nil {
		if s.drawBool(externalErrorProbability) {
			client.outcome = outcomeOwnError
		}
		return s.finishSpan(owner, client, nowNanos+int64(s.drawLognormal(client.call.medianNanos, externalTimeSigma)))
	}
	delayNanos := int64(s.drawLognormal(networkDelayNanos, 0.4))
	nowNanos, client.outcome = s.simulateRequest(client.call.target, owner, client.spanID, nowNanos+delayNanos)
	return s.finishSpan(owner, client, nowNanos+delayNanos)
}

// splitSpans divides pending, whose memory it reuses, into the spans that end before endNanos and the others.
func splitSpans(pending []span, endNanos int64) (finishedSpans, remaining []span) {
	finishedSpans, remaining = pending[:0], make([]span, 0, len(pending)+len(pending)/4)
	for index := range pending {
		if pending[index].endNanos < endNanos {
			finishedSpans = append(finishedSpans, pending[index])
		} else {
			remaining = append(remaining, pending[index])
		}
	}
	return finishedSpans, remaining
}
