package investigate

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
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
// It applies excludeStalenessMarkers to the elements of requests.
func (r reader) queryOwner(ctx context.Context, service string, requests ...query.Request) ([][]query.Row, error) {
	task := make([]json.RawMessage, len(requests))
	for index := range requests {
		if err := r.excludeStalenessMarkers(ctx, &requests[index]); err != nil {
			return nil, err
		}
		data, err := json.Marshal(requests[index])
		if err != nil {
			return nil, fmt.Errorf("encode a query of service=%q: %w", service, err)
		}
		task[index] = data
	}
	return queryRead.runOnOwner(ctx, r, service, task)
}

// excludeStalenessMarkers adds a filter to a request for metrics that omits the times of its markers. Queries take the
// value of a marker for a measurement until the cluster has model.Version040, and no filter selects its flag.
func (r reader) excludeStalenessMarkers(ctx context.Context, request *query.Request) error {
	const maxMarkerCount = 1000
	if request.Signal != model.Metrics || request.Start >= request.End ||
		r.snapshot.Epoch.ClusterVersion >= model.Version040 {
		return nil
	}
	var times []string
	err := r.Queries.Scan(ctx, r.snapshot, query.ScanRequest{
		Signal: model.Metrics, Times: model.TimeRange{Start: int64(request.Start), End: int64(request.End)},
		Filter: request.Filter, Columns: []string{block.ColumnFlags},
	}, func(rows *block.Block) error {
		flags := rows.FindColumn(block.ColumnFlags, block.Int)
		for row, timeNanos := range rows.GetTimes() {
			if flags.GetRowInt(row)&block.FlagNoRecordedValue != 0 {
				times = append(times, time.Unix(0, timeNanos).UTC().Format(time.RFC3339Nano))
			}
		}
		return nil
	})
	if times = slices.Compact(slices.Sorted(slices.Values(times))); len(times) > 0 {
		request.Filter = append(slices.Clip(request.Filter),
			query.Filter{Field: "time", Op: query.OpNotIn, Value: times[:min(len(times), maxMarkerCount)]})
	}
	return err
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
