package investigate

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/wire"
)

// queryRows runs request for times, with this node as its coordinator.
func (r reader) queryRows(ctx context.Context, request query.Request, times model.TimeRange) ([]query.Row, error) {
	if times.IsEmpty() {
		return nil, nil
	}
	result, err := r.Queries.Execute(ctx, r.snapshot, setTimes(request, times))
	if err != nil {
		return nil, err
	}
	return result.Rows, nil
}

func setTimes(request query.Request, times model.TimeRange) query.Request {
	request.Start, request.End = model.Time(times.Start), model.Time(times.End)
	return request
}

// queryOwner returns the rows of each of requests, which run on the owner of service. A request runs as decoded from
// its JSON, as the replay of an evidence query does. In a Row.Group, an array or a map is a []byte.
func (r reader) queryOwner(ctx context.Context, service string, requests ...query.Request) ([][]query.Row, error) {
	task := make([]json.RawMessage, len(requests))
	for index := range requests {
		data, err := json.Marshal(requests[index])
		if err != nil {
			return nil, fmt.Errorf("encode a query of service=%q: %w", service, err)
		}
		task[index] = data
	}
	return queryRead.runOnOwner(ctx, r, service, task)
}

func (r reader) executeQueries(ctx context.Context, requests []json.RawMessage) (cbor.RawMessage, error) {
	rows := make([]cbor.RawMessage, len(requests))
	err := admission.ForEach(ctx, len(rows), readConcurrency, func(ctx context.Context, index int) (err error) {
		rows[index], err = r.executeQuery(ctx, requests[index])
		return err
	})
	return wire.Marshal(rows), err
}

func (r reader) executeQuery(ctx context.Context, encodedMessage json.RawMessage) (cbor.RawMessage, error) {
	return r.reduceQuery(ctx, encodedMessage, encodedMessage, func(_ model.TimeRange, rows []query.Row) any { return rows })
}

// querySelection is the rows that a query can read.
type querySelection struct {
	signal   model.Signal
	services []string
	times    model.TimeRange
}

// parseSelection caches its result, because parsing a request takes longer than finding its cached rows.
func (e *Engine) parseSelection(ctx context.Context, encodedRequest json.RawMessage) (querySelection, error) {
	const sizeBytes = 256
	parse := func(context.Context) (querySelection, int64, error) {
		var request query.Request
		if err := request.UnmarshalJSON(encodedRequest); err != nil {
			return querySelection{}, 0, err
		}
		services, err := request.ListServices()
		times := model.TimeRange{Start: int64(request.Start), End: int64(request.End)}
		return querySelection{request.Signal, services, times}, sizeBytes, err
	}
	return e.selections.GetOrCompute(ctx, xxh3.Hash128(encodedRequest), parse)
}

// buildQueryKey returns the key of reduceQuery without the margin.
func (r reader) buildQueryKey(
	ctx context.Context, encodedRequest, encodedTask []byte,
) (_ querySelection, key readKey, _ error) {
	selection, err := r.parseSelection(ctx, encodedRequest)
	if key.request = xxh3.Hash128(encodedTask); err == nil {
		key.rows[0], err = r.identifyRowsWithoutMargin(ctx, selection.signal, selection.services, selection.times)
	}
	return selection, key, err
}

// reduceQuery returns the encoded result of reduce for the rows of encodedRequest. encodedTask determines both.
//
// The query.AddReplicaMargin of a recent range gets points in every epoch, so only a result that depends on those has
// them in its key. Its key without them then has an empty value.
func (r reader) reduceQuery(
	ctx context.Context, encodedRequest json.RawMessage, encodedTask []byte, reduce func(model.TimeRange, []query.Row) any,
) (cbor.RawMessage, error) {
	selection, key, err := r.buildQueryKey(ctx, encodedRequest, encodedTask)
	if err != nil {
		return nil, err
	}
	hasMargin := false
	compute := func(ctx context.Context) (encoded cbor.RawMessage, _ int64, _ error) {
		request, result := query.Request{}, &query.Result{}
		err := request.UnmarshalJSON(encodedRequest)
		if err == nil && !selection.times.IsEmpty() {
			result, err = r.Queries.Execute(ctx, r.snapshot, request)
		}
		if err == nil && (hasMargin || !result.HasReplicas) {
			encoded = wire.Marshal(reduce(selection.times, result.Rows))
		}
		return encoded, int64(cap(encoded)), err
	}
	if encoded, err := r.results.GetOrCompute(ctx, key, compute); err != nil || len(encoded) > 0 {
		return encoded, err
	}
	hasMargin = true
	if key.rows[1], err = r.identifyRows(ctx, selection.signal, selection.services, selection.times); err != nil {
		return nil, err
	}
	return r.results.GetOrCompute(ctx, key, compute)
}

// queryReduction is an ownedRead of one query whose rows are far larger than what its callers need of them.
type queryReduction[Argument, Result any] struct {
	ownedRead[reductionTask[Argument], Result]
}

type reductionTask[Argument any] struct {
	Request  json.RawMessage `cbor:"1,keyasint"`
	Argument Argument        `cbor:"2,keyasint"`
}

func newQueryReduction[Argument, Result any](
	method string, reduce func(argument Argument, times model.TimeRange, rows []query.Row) Result,
) queryReduction[Argument, Result] {
	run := func(r reader, ctx context.Context, task reductionTask[Argument]) (cbor.RawMessage, error) {
		return r.reduceQuery(ctx, task.Request, wire.Marshal([]any{method, task}), func(times model.TimeRange, rows []query.Row) any {
			return reduce(task.Argument, times, rows)
		})
	}
	return queryReduction[Argument, Result]{ownedRead[reductionTask[Argument], Result]{method, run}}
}

// reduceOnOwner runs request on the owner of service.
func (q queryReduction[Argument, Result]) reduceOnOwner(
	ctx context.Context, r reader, service string, request query.Request, argument Argument,
) (result Result, _ error) {
	encodedRequest, err := json.Marshal(request)
	if err != nil {
		return result, fmt.Errorf("encode a query of service=%q: %w", service, err)
	}
	return q.runOnOwner(ctx, r, service, reductionTask[Argument]{encodedRequest, argument})
}
