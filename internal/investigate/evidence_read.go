package investigate

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/wire"
)

// An evidence query runs on the owner of its service, which caches its rows and knows whether they have changed.

// serviceRows is the encoded rows of each of the servicesTask.Queries of a service.
type serviceRows struct {
	Service string          `cbor:"1,keyasint"`
	Rows    cbor.RawMessage `cbor:"2,keyasint"`
}

var (
	// evidenceStep takes no turn for a CPU slot: its queries read few records, and most of them none.
	evidenceStep = remoteStep[serviceRows]{"investigate.evidence.1",
		func(r reader, ctx context.Context, task servicesTask) ([]serviceRows, error) {
			return r.executeEvidence(admission.WithoutQueueing(ctx), task)
		}}
	evidencePrefetchStep = remoteStep[struct{}]{"investigate.prefetch_evidence.1",
		func(r reader, ctx context.Context, task servicesTask) ([]struct{}, error) {
			_, err := r.executeEvidence(ctx, task)
			return nil, err
		}}
	// evidenceCopyStep runs on the standbys, so that a hedged evidenceStep finds the rows of the owner.
	evidenceCopyStep = remoteStep[struct{}]{"investigate.copy_evidence.1", reader.copyEvidence}
)

func (r reader) copyEvidence(ctx context.Context, task servicesTask) ([]struct{}, error) {
	return nil, admission.ForEach(ctx, len(task.Services), readConcurrency, func(ctx context.Context, index int) error {
		return r.copyRows(ctx, task.Services[index], task.Queries[task.Services[index]])
	})
}

// copyRows caches the owner's rows for those of requests that this node lacks. It runs a query of metrics itself,
// because the key of that depends on its execution.
func (r reader) copyRows(ctx context.Context, service string, requests []json.RawMessage) error {
	var missingKeys []readKey
	var missingRequests []json.RawMessage
	for _, request := range requests {
		selection, key, err := r.buildQueryKey(ctx, request, request)
		if err == nil && selection.signal == model.Metrics {
			_, err = r.executeQuery(ctx, request)
		} else if err == nil && !r.results.Contains(key) {
			missingKeys, missingRequests = append(missingKeys, key), append(missingRequests, request)
		}
		if err != nil {
			return err
		}
	}
	if len(missingKeys) == 0 {
		return nil
	}
	task := servicesTask{Services: []string{service}, Queries: map[string][]json.RawMessage{service: missingRequests}}
	results, err := evidenceStep.dispatchTask(ctx, r, task, prefetchHedgeDelay)
	var rows []cbor.RawMessage
	if err == nil {
		err = wire.Unmarshal(results[0].Rows, &rows)
	}
	for index, encodedRows := range rows {
		r.results.Put(missingKeys[index], encodedRows, int64(cap(encodedRows)))
	}
	return err
}

func (r reader) executeEvidence(ctx context.Context, task servicesTask) ([]serviceRows, error) {
	results := make([]serviceRows, len(task.Services))
	err := admission.ForEach(ctx, len(results), readConcurrency, func(ctx context.Context, index int) (err error) {
		results[index].Service = task.Services[index]
		results[index].Rows, err = r.executeQueries(ctx, task.Queries[task.Services[index]])
		return err
	})
	return results, err
}

// evidenceBatch is distinct evidence queries. The zero value is empty.
type evidenceBatch struct {
	task servicesTask
	// queriesByRequest has the queries of each element of task.Queries.
	queriesByRequest map[string][]*report.Query
}

func (b *evidenceBatch) addQuery(q *report.Query) error {
	encodedRequest, err := q.Request.MarshalJSON()
	if err != nil {
		return fmt.Errorf("encode an evidence query: %w", err)
	}
	if b.queriesByRequest == nil {
		b.task.Queries, b.queriesByRequest = map[string][]json.RawMessage{}, map[string][]*report.Query{}
	}
	key := string(encodedRequest)
	if b.queriesByRequest[key] = append(b.queriesByRequest[key], q); len(b.queriesByRequest[key]) == 1 {
		service := q.GetService()
		b.task.Queries[service] = append(b.task.Queries[service], encodedRequest)
		if len(b.task.Queries[service]) == 1 {
			b.task.Services = append(b.task.Services, service)
		}
	}
	return nil
}

// runEvidence sets the rows of the queries of plans, with one call of each owner.
func (r reader) runEvidence(ctx context.Context, plans []*report.CausePlan) error {
	var batch evidenceBatch
	for _, plan := range plans {
		for _, q := range plan.Queries {
			if err := batch.addQuery(q); err != nil {
				return err
			}
		}
	}
	if len(batch.task.Services) == 0 {
		return nil
	}
	results, err := evidenceStep.runOnOwners(ctx, r, batch.task)
	if err != nil {
		return err
	}
	for _, result := range results {
		var rows [][]query.Row
		if err := wire.Unmarshal(result.Rows, &rows); err != nil {
			return err
		}
		for index, encodedRequest := range batch.task.Queries[result.Service] {
			for _, q := range batch.queriesByRequest[string(encodedRequest)] {
				q.Rows = rows[index]
			}
		}
	}
	return nil
}
