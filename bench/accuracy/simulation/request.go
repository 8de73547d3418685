package simulation

import (
	"fmt"
	"net/http"
	"slices"
)

const (
	networkDelay = 0.0004
	// queueLengthPerWorker bounds the queue of a server, beyond which it answers 503.
	queueLengthPerWorker = 4
)

type spanContext struct {
	traceID    [16]byte
	spanID     uint64
	traceState string
}

type visitState struct {
	parent, span     spanContext
	respond          func(status int)
	nextCallIndex    int
	pendingCallCount int
}

// Fail ends the visit with status, as the effect of a fault.
func (v *Visit) Fail(status int, message string) {
	v.Status, v.Message, v.Request.IsAffected = status, message, true
}

// AddWait delays the visit, as the effect of a fault.
func (v *Visit) AddWait(seconds float64) {
	v.Wait += seconds
	v.Request.IsAffected = true
}

// SkipCalls removes the calls to callee, and reports whether there were any.
func (v *Visit) SkipCalls(callee *Service) bool {
	callCount := len(v.Calls)
	v.Calls = slices.DeleteFunc(slices.Clone(v.Calls), func(call *Call) bool { return call.Callee == callee })
	return len(v.Calls) < callCount
}

// AddDelay delays the attempt in the network, as the effect of a fault.
func (a *Attempt) AddDelay(seconds float64) {
	a.Delay += seconds
	a.Caller.Request.IsAffected = true
}

// startSpan returns the context of a child of parent or, if there is no such span, parent.
func (s *simulator) startSpan(parent spanContext, isRecorded bool) spanContext {
	if isRecorded {
		parent.spanID = s.random.Uint64() | 1
	}
	return parent
}

// serveVisit queues v for a worker and a core, runs its calls, and passes its status to respond.
func (s *simulator) serveVisit(v *Visit, parent spanContext, respond func(status int)) {
	instance, service := v.Instance, v.Instance.Service
	v.parent, v.span, v.respond = parent, s.startSpan(parent, v.Request.isSampled && service.isTraced()), respond
	v.Time, v.Status, v.Calls = s.now, http.StatusOK, v.Operation.Calls
	v.Work = v.Operation.Work * s.random.DrawLogNormal(v.Operation.WorkSigma)
	if draw := s.random.Float64(); draw < v.Operation.FailureShare {
		v.Status, v.Message = http.StatusInternalServerError, "optimistic lock conflict"
	} else if 1-draw < v.Operation.RejectionShare {
		v.Status = http.StatusNotFound
	} else if s.now < instance.Lifetime.Start {
		v.Status = http.StatusServiceUnavailable
	}
	for _, hook := range service.OnVisit {
		hook(v)
	}
	s.countAffected(v.Request)
	if service.Role != RoleConsumer && len(instance.workers.waiters) >= queueLengthPerWorker*service.WorkerCount {
		v.Status, v.Message = http.StatusServiceUnavailable, "request queue is full"
		s.scheduleAfter(networkDelay, func() { s.finishVisit(v) })
		return
	}
	instance.workers.acquire(func() bool {
		if service.Role == RoleConsumer {
			v.Time = s.now
		}
		instance.cores.acquire(func() bool {
			s.scheduleAfter(v.Work, func() { s.finishWork(v) })
			return true
		})
		return true
	})
}

func (s *simulator) finishWork(v *Visit) {
	v.Instance.busySeconds += v.Work
	v.Instance.cores.release()
	if v.Wait > 0 {
		s.scheduleAfter(v.Wait, func() { s.continueCalls(v) })
	} else {
		s.continueCalls(v)
	}
}

// continueCalls starts the next calls of v, or finishes v if none remains. No call completes synchronously.
func (s *simulator) continueCalls(v *Visit) {
	for v.Status < http.StatusBadRequest && v.nextCallIndex < len(v.Calls) &&
		(v.pendingCallCount == 0 || v.Operation.IsParallel) {
		call := v.Calls[v.nextCallIndex]
		v.nextCallIndex++
		switch {
		case !s.random.DrawBool(call.Probability):
		case call.Callee.Role == RoleConsumer:
			s.publishMessage(v, call)
		default:
			v.pendingCallCount++
			s.startAttempt(v, call, 1)
		}
	}
	if v.pendingCallCount == 0 {
		v.Instance.workers.release()
		s.finishVisit(v)
	}
}

func (s *simulator) finishVisit(v *Visit) {
	if v.Instance.Outages.Contains(s.now) {
		v.respond(http.StatusBadGateway)
		return
	}
	s.recordVisit(v)
	v.respond(v.Status)
}

func (s *simulator) publishMessage(v *Visit, call *Call) {
	span := s.startSpan(v.span, v.span != v.parent)
	s.recordPublication(v, call, span)
	if instance := s.chooseInstance(call.Callee); instance != nil {
		s.scheduleAfter(10*networkDelay, func() {
			s.serveVisit(&Visit{Request: v.Request, Instance: instance, Caller: v, Operation: call.Operation}, span,
				func(int) {})
		})
	}
}

// runningAttempt is an attempt from its start until its response or timeout.
type runningAttempt struct {
	Attempt
	call                      *Call
	number                    int
	span                      spanContext
	timeoutEvent              *event
	hasConnection, isFinished bool
}

func (s *simulator) startAttempt(v *Visit, call *Call, number int) {
	a := &runningAttempt{call: call, number: number, Attempt: Attempt{
		Call: *call, Time: s.now, Caller: v, Target: s.chooseInstance(call.Callee),
		Delay: networkDelay * (1 + s.random.ExpFloat64()),
	}}
	if a.Target == nil || a.Target.Outages.Contains(s.now) {
		a.Error, v.Request.IsAffected = "connection refused", true
	}
	for _, hook := range v.Instance.Service.OnCall {
		hook(&a.Attempt)
	}
	s.countAffected(v.Request)
	a.span = v.span
	a.timeoutEvent = s.scheduleAfter(a.Timeout, func() { s.finishAttempt(a, 0, "deadline exceeded") })
	if call.Callee.Role != RoleDatabase {
		s.sendAttempt(a)
		return
	}
	v.Instance.poolWaitCount++
	v.Instance.pool.acquire(func() bool {
		if a.hasConnection = !a.isFinished; a.hasConnection {
			s.recordPoolWait(a, "")
			a.Time = s.now
			s.sendAttempt(a)
		}
		return a.hasConnection
	})
}

func (s *simulator) sendAttempt(a *runningAttempt) {
	v := a.Caller
	hasSpan := v.span != v.parent && !a.IsUnrecorded && (s.Telemetry.HasClientSpans || !a.Callee.isTraced())
	a.span = s.startSpan(v.span, hasSpan)
	s.scheduleAfter(a.Delay, func() {
		if a.Error != "" {
			s.finishAttempt(a, 0, a.Error)
			return
		}
		parent := a.span
		if a.IsUnrecorded {
			parent = s.startTrace(v.Request)
		}
		s.serveVisit(&Visit{Request: v.Request, Instance: a.Target, Caller: v, Operation: a.Operation}, parent,
			func(status int) { s.finishAttempt(a, status, "") })
	})
}

// finishAttempt handles the first of the response, with its status, and a transportError.
func (s *simulator) finishAttempt(a *runningAttempt, status int, transportError string) {
	if a.isFinished {
		return
	}
	a.isFinished = true
	s.cancelEvent(a.timeoutEvent)
	v, failure := a.Caller, ""
	if a.Callee.Role == RoleDatabase && !a.hasConnection {
		failure = "timed out waiting for a connection from the pool"
		s.recordPoolWait(a, failure)
	} else {
		s.recordAttempt(a, status, transportError)
		if transportError != "" {
			failure = fmt.Sprintf("call to %s failed: %s", a.Callee.GetAddress(), transportError)
		} else if status >= http.StatusInternalServerError {
			failure = fmt.Sprintf("call to %s failed with code %d", a.Callee.GetAddress(), status)
		}
	}
	if a.hasConnection && !a.LeaksConnection {
		v.Instance.pool.release()
	}
	switch {
	case failure != "" && a.number < a.AttemptCount:
		const backoff = 0.01
		s.scheduleAfter(backoff*float64(a.number)*s.random.Float64(), func() { s.startAttempt(v, a.call, a.number+1) })
		return
	case failure != "" && !a.IsOptional:
		v.Status, v.Message = http.StatusBadGateway, failure
	case failure != "" && v.Message == "":
		v.Message = failure
	case failure == "" && a.ResponseError != "":
		v.Status, v.Message = http.StatusInternalServerError, a.ResponseError
	}
	v.pendingCallCount--
	s.continueCalls(v)
}
