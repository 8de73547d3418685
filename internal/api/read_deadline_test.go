package api

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
)

func TestOnlyQueuedReadsWithoutAResponseMissTheirDeadline(t *testing.T) {
	const requestCount, readDuration = 20, 2 * time.Minute
	idle, backlog := admission.ClusterLoad{NodeCount: 3}, admission.ClusterLoad{NodeCount: 3, BacklogCount: 1}
	starved := admission.ClusterLoad{NodeCount: 3, BehindCount: 2}
	for _, testCase := range []struct {
		name                string
		workingBytes        int64 // The reads that fit the pool run at once.
		isStreamed          bool
		load                admission.ClusterLoad
		expectedAnswerCount int
	}{
		{"backlog", 20 << 20, false, idle, maxOverdueCount},
		{"slow reads without a backlog", 1, false, idle, requestCount},
		{"backlog on another node", 1, false, backlog, maxOverdueCount},
		{"starved cluster", 1, false, starved, 0},
		{"streams with a backlog", 20 << 20, true, starved, requestCount},
	} {
		synctest.Test(t, func(t *testing.T) {
			router := NewRouter(Options{
				Admission: admission.NewController(admission.Options{MemoryBytes: 1 << 30}),
				GetLoad:   func() admission.ClusterLoad { return testCase.load },
			})
			serve := func(writer http.ResponseWriter, request *http.Request) error {
				if testCase.isStreamed {
					writer.WriteHeader(http.StatusOK)
				}
				_ = admission.UseMemory(request.Context(), testCase.workingBytes, func(ctx context.Context) error {
					return admission.Sleep(ctx, readDuration)
				})
				// A stage that ignored the cancellation would give a partial result.
				return WriteJSON(writer, http.StatusOK, request.Context().Err() != nil)
			}
			router.Handle("POST /api/v1/echo", ScopeRead, WriteError, serve)
			var requests sync.WaitGroup
			for index := range requestCount {
				requests.Go(func() {
					startTime := time.Now()
					response := sendRequest(router, echoURL, "")
					isAnswered := response.Code == http.StatusOK && response.Body.String() == "false\n"
					isRefused := response.Code == http.StatusTooManyRequests && time.Since(startTime) <= readTimeout+time.Second
					// The last refusals end the backlog, which spares a few more reads.
					if index < testCase.expectedAnswerCount && !isAnswered || !isAnswered && !isRefused ||
						testCase.expectedAnswerCount < requestCount && index == requestCount/2 && !isRefused ||
						testCase.expectedAnswerCount == 0 && !isRefused {
						t.Errorf("%s: index=%d status=%d body=%q", testCase.name, index, response.Code, response.Body)
					}
				})
				time.Sleep(time.Millisecond)
			}
			requests.Wait()
		})
	}
}
