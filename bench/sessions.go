package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
)

// followUpQuery is a query that follows an investigation under its snapshot.
type followUpQuery struct {
	isFleetWide bool
	request     client.QueryRequest // Without the snapshot, the time range and the service.
}

func listFollowUpQueries() []followUpQuery {
	quantile := 0.99
	count := []client.Aggregate{{Op: "count"}}
	errorFilter := []client.Filter{{Field: "severity", Op: "=", Value: "error"}}
	return []followUpQuery{
		{request: client.QueryRequest{Signal: client.Logs, Filter: errorFilter, Order: "desc", Limit: 100}},
		{request: client.QueryRequest{Signal: client.Logs, GroupBy: []string{"template", "host"}, Aggregates: count}},
		{request: client.QueryRequest{
			Signal: client.Logs, Filter: []client.Filter{{Field: "body", Op: "contains", Value: "timeout"}},
			Step: "1m", Aggregates: count,
		}},
		{request: client.QueryRequest{
			Signal: client.Traces, Order: "desc", Limit: 20,
			Filter: []client.Filter{{Field: "duration_ns", Op: ">", Value: int64(500 * time.Millisecond)}},
		}},
		{request: client.QueryRequest{
			Signal: client.Traces, GroupBy: []string{"host"}, Step: "1m",
			Aggregates: []client.Aggregate{{Op: "quantile", Field: "duration_ns", Q: &quantile}},
		}},
		{isFleetWide: true, request: client.QueryRequest{
			Signal: client.Logs, Filter: errorFilter, GroupBy: []string{"service"}, Aggregates: count,
		}},
	}
}

// measureSessions starts a round without windows. For --session-duration, each user then sends follow-up queries under
// the snapshot of its result, beside --repeats rounds of new requests. Finally it repeats its first request.
func (b *mainJob) measureSessions(ctx context.Context) error {
	requests := b.requests.drawRequests(requestDefaultWindows, b.requestCount, nil)
	firstRound := b.runRound(ctx, roundOptions{name: "session, start", requests: requests})
	endTime := time.Now().Add(b.sessionDuration)
	getUsage := b.monitor.startUsageMeasurement(ctx, roundScrapeTimeout)
	var users sync.WaitGroup
	var recorder measurementRecorder
	for index := range requests {
		result := firstRound.measurements[index].result
		if requests[index].Snapshot = result.Snapshot; result.Snapshot != "" {
			users.Go(func() { b.sendFollowUpQueries(ctx, &recorder, result, endTime) })
		}
	}
	for range b.repeatCount {
		if admission.Sleep(ctx, b.sessionDuration/time.Duration(b.repeatCount+1)) == nil {
			ownRequests := b.requests.drawRequests(requestOwnWindows, b.requestCount, b.load.baselineAges)
			b.runRound(ctx, roundOptions{name: "session, own", requests: ownRequests})
		}
	}
	users.Wait()
	b.results.addRound("session, follow-up queries", summarizeMeasurements(recorder.measurements, getUsage()))
	if err := admission.Sleep(ctx, time.Until(endTime)); err != nil {
		return err
	}
	defer b.startProfiles(ctx, b.load.clientOptions, "session", b.roundInterval)()
	return compareAnswers(firstRound, b.runRound(ctx, roundOptions{name: "session, old snapshot", requests: requests}))
}

// sendFollowUpQueries sends a query about every meanUserInterval until endTime. Each answer counts as correct.
func (b *mainJob) sendFollowUpQueries(
	ctx context.Context, recorder *measurementRecorder, result client.Investigation, endTime time.Time,
) {
	queries := listFollowUpQueries()
	for {
		pause := time.Duration(rand.ExpFloat64() * float64(meanUserInterval))
		if pause > time.Until(endTime) || admission.Sleep(ctx, pause) != nil {
			return
		}
		query := queries[rand.IntN(len(queries))]
		scope := b.requests.drawRequest(requestOwnWindows, query.isFleetWide, b.load.baselineAges)
		window := result.Current
		if rand.IntN(3) == 0 {
			window = scope.Baseline
		}
		request := query.request
		request.Snapshot, request.Start, request.End = result.Snapshot, window.Start, window.End
		if !query.isFleetWide {
			request.Filter = append(slices.Clip(request.Filter),
				client.Filter{Field: "service", Op: "=", Value: scope.Service})
		}
		queryContext, cancel := context.WithTimeout(ctx, answerTimeout)
		startTime := time.Now()
		_, err := b.investigator.Query(queryContext, request)
		cancel()
		m := measurement{request: scope, latency: time.Since(startTime)}
		m.setError(err)
		recorder.addMeasurement(m)
	}
}
