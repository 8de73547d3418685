package main

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/epochstore/epochstore/client"
)

const (
	answerTimeout = 2 * time.Minute
	// networkStep is the part of a latency that the node's total lacks: the network, HTTP and the benchmark itself.
	networkStep = "(outside the handler)"
)

// outcome is the class of a measurement.
type outcome uint8

const (
	outcomeCorrect outcome = iota
	outcomeLagging         // The answer differs from the ground truth, names no cause and reports lagging sources.
	outcomeWrong
	outcomeRefused // With status 429.
	outcomeFailed  // Any other error, or answerTimeout.
)

// measurement is one request and its answer.
type measurement struct {
	request    plannedRequest
	sendDelay  time.Duration // From when the request was due, as is latency.
	latency    time.Duration // To the last byte of the response.
	answeredAt time.Time
	result     client.Investigation
	timing     serverTiming
	outcome    outcome
	err        error // Set unless the outcome is outcomeCorrect.
	// omitsSparseCause is that of groundTruth, for outcomeCorrect.
	omitsSparseCause bool
}

// getLatency returns infinity if the outcome is worse than worstOutcome.
func (m *measurement) getLatency(worstOutcome outcome) milliseconds {
	if m.outcome > worstOutcome {
		return milliseconds(math.Inf(1))
	}
	return convertToMilliseconds(m.latency)
}

// setError sets the outcome of a request that has no answer. It ignores nil.
func (m *measurement) setError(err error) {
	if client.HasStatus(err, http.StatusTooManyRequests) {
		m.outcome, m.err = outcomeRefused, err
	} else if err != nil {
		m.outcome, m.err = outcomeFailed, err
	}
}

// sendRequest leaves the response undecoded. It tries another node after a failed connection, but not after an error
// response, unless connection itself retries.
func (b *mainJob) sendRequest(
	ctx context.Context, connection *client.Client, request plannedRequest, dueTime time.Time,
) measurement {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	m := measurement{request: request, sendDelay: time.Since(dueTime)}
	var err error
	for range b.load.clientOptions.URLs {
		m.result.Response, err = connection.Call(ctx, http.MethodPost, "/api/v1/investigations",
			request.InvestigationRequest, nil)
		if _, isResponse := errors.AsType[*client.Error](err); err == nil || isResponse || ctx.Err() != nil {
			break
		}
	}
	m.answeredAt = time.Now()
	m.latency = m.answeredAt.Sub(dueTime)
	m.setError(err)
	return m
}

// checkMeasurement decodes the response, and compares it with the ground truth.
func (b *mainJob) checkMeasurement(m *measurement) {
	if m.err == nil {
		m.setError(json.Unmarshal(m.result.Body, &m.result))
	}
	if m.err != nil {
		return
	}
	m.timing = parseServerTiming(m.result.Header.Values("Server-Timing"))
	if m.err = b.requests.truth.checkAnswer(m.request, m.result, m.answeredAt); m.err != nil {
		m.outcome = outcomeWrong
		if m.result.Verdict == client.VerdictInconclusive && len(m.result.Coverage) > 0 &&
			m.request.earlierResult == nil {
			m.outcome = outcomeLagging
		}
	} else {
		m.omitsSparseCause = b.requests.truth.omitsSparseCause(m.request, m.result, m.answeredAt)
	}
}

type timedStep struct {
	name     string
	duration milliseconds
}

// serverTiming is the Server-Timing header of an investigation. Nodes before 0.7.0 send only the total.
type serverTiming struct {
	node, method string
	total        milliseconds
	steps        []timedStep // Consecutive. A name can repeat.
}

func parseServerTiming(headerValues []string) (timing serverTiming) {
	for entry := range strings.SplitSeq(strings.Join(headerValues, ","), ",") {
		name, parameter, _ := strings.Cut(strings.TrimSpace(entry), ";")
		_, value, _ := strings.Cut(parameter, "=")
		duration, err := strconv.ParseFloat(value, 64)
		switch {
		case name == "node":
			timing.node = strings.Trim(value, `"`)
		case name == "method":
			timing.method = strings.Trim(value, `"`)
		case name == "total":
			timing.total = milliseconds(duration)
		case err == nil:
			timing.steps = append(timing.steps, timedStep{name, milliseconds(duration)})
		}
	}
	return timing
}

// stepSpan is all occurrences of a step in one request.
type stepSpan struct {
	duration milliseconds
	end      milliseconds // From when the request was due.
}

// getStepSpans returns the steps by name, with networkStep, of which it assumes that half precedes the others.
func (m *measurement) getStepSpans() map[string]stepSpan {
	if m.timing.total == 0 {
		return nil
	}
	latency, sendDelay := convertToMilliseconds(m.latency), convertToMilliseconds(m.sendDelay)
	spans := map[string]stepSpan{networkStep: {latency - m.timing.total, latency}}
	end := (sendDelay + latency - m.timing.total) / 2
	for _, step := range m.timing.steps {
		end += step.duration
		spans[step.name] = stepSpan{spans[step.name].duration + step.duration, end}
	}
	return spans
}
