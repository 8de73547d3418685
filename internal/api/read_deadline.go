package api

import (
	"bufio"
	"context"
	"math"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// readTimeout is the time after which a read without a response is refused, once reads have a backlog on any node.
	readTimeout = 40 * time.Second
	// maxOverdueCount reads of a tenant continue after readTimeout, the oldest first, so that some finish. None does
	// while the cluster is starved.
	maxOverdueCount      = 4
	overdueCheckInterval = time.Second
)

var errReadTimeout = model.Errorf(model.CodeRateLimited,
	"the read has no result after timeout=%s, and the cluster is overloaded", readTimeout)

// serveWithDeadline calls handler, and returns errReadTimeout instead of its response if it misses readTimeout.
func (r *Router) serveWithDeadline(
	writer http.ResponseWriter, request *http.Request, admittedRequest *admission.Request, handler Handler,
) error {
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	response, tenant := &refusableWriter{ResponseWriter: writer}, GetTenant(request)
	timer := time.AfterFunc(readTimeout, func() {
		isExempt := false
		for ctx.Err() == nil && !response.isStarted() {
			if isExempt {
				_ = admission.Sleep(ctx, overdueCheckInterval) // The loop checks ctx.
			} else if isExempt = r.overdueReads.Acquire(ctx, tenant, 1) == nil; isExempt {
				context.AfterFunc(ctx, func() { r.overdueReads.Release(tenant, 1) })
			}
			load := r.options.GetLoad()
			isRefused := load.IsStarved() || !isExempt && (load.IsOverloaded() || admittedRequest.CheckBacklog() != nil)
			if isRefused && ctx.Err() == nil && response.settleOutcome(responseRefused) {
				cancel()
			}
		}
	})
	defer timer.Stop()
	err := handler(response, request.WithContext(ctx))
	if !response.settleOutcome(responseStarted) {
		writer.Header().Del("Content-Length")
		writer.Header().Del("Content-Encoding")
		return errReadTimeout
	}
	return err
}

// newOverdueReads returns the semaphore of serveWithDeadline, which has maxOverdueCount for each tenant.
func newOverdueReads() *admission.Semaphore {
	return admission.NewSemaphore(admission.SemaphoreOptions{
		QueueLimits: admission.QueueLimits{Resource: "overdue reads", Timeout: overdueCheckInterval},
		Capacity:    math.MaxInt32, GetTenantLimit: func(string) int64 { return maxOverdueCount },
	})
}

// The outcomes of a refusableWriter.
const (
	responsePending int32 = iota
	responseStarted
	responseRefused
)

// refusableWriter discards the response of a refused read, in which a canceled stage could have left a partial result.
type refusableWriter struct {
	http.ResponseWriter
	outcome atomic.Int32
}

// settleOutcome sets outcome unless one is set, and reports whether it holds.
func (w *refusableWriter) settleOutcome(outcome int32) bool {
	return w.outcome.CompareAndSwap(responsePending, outcome) || w.outcome.Load() == outcome
}

func (w *refusableWriter) isStarted() bool { return w.outcome.Load() == responseStarted }

// Unwrap is called by http.ResponseController.
func (w *refusableWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *refusableWriter) WriteHeader(status int) {
	if w.settleOutcome(responseStarted) {
		w.ResponseWriter.WriteHeader(status)
	}
}

func (w *refusableWriter) Write(data []byte) (int, error) {
	if !w.settleOutcome(responseStarted) {
		return 0, errReadTimeout
	}
	return w.ResponseWriter.Write(data)
}

// FlushError is called by http.ResponseController.
func (w *refusableWriter) FlushError() error {
	if !w.settleOutcome(responseStarted) {
		return errReadTimeout
	}
	return http.NewResponseController(w.ResponseWriter).Flush()
}

// Hijack is called by http.ResponseController.
func (w *refusableWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	if !w.settleOutcome(responseStarted) {
		return nil, nil, errReadTimeout
	}
	return http.NewResponseController(w.ResponseWriter).Hijack()
}
