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
	var request query.Request
	if err := request.UnmarshalJSON(encodedMessage); err != nil {
		return nil, err
	}
	services, err := request.ListServices()
	if err != nil {
		return nil, err
	}
	times := model.TimeRange{Start: int64(request.Start), End: int64(request.End)}
	rows, err := r.identifyRows(ctx, request.Signal, services, times)
	if err != nil {
		return nil, err
	}
	key := readKey{xxh3.Hash128(encodedMessage), [2]rowsID{rows}}
	return r.getEncodedResult(ctx, key, func(ctx context.Context) (any, error) {
		return r.queryRows(ctx, request, times)
	})
}
