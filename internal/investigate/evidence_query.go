package investigate

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

// evidenceTask is queries that select only records of Service. They are encoded as JSON and have no snapshot.
type evidenceTask struct {
	Service string
	Queries []string
}

// evidenceStep runs on the home node of the service, so that all coordinators share the rows.
var evidenceStep = remoteStep[evidenceTask, [][]byte]{"investigate.evidence.1", reader.executeEvidence}

// collectEvidence runs the plans and returns those that have rows.
func (r reader) collectEvidence(ctx context.Context, plans []evidencePlan) ([]Evidence, error) {
	groups := slices.Collect(splitRuns(plans, func(plan evidencePlan) string { return plan.service }))
	evidence := make([][]Evidence, len(groups))
	err := runConcurrently(ctx, len(groups), func(ctx context.Context, index int) (err error) {
		evidence[index], err = r.collectServiceEvidence(ctx, groups[index])
		return err
	})
	return slices.Concat(evidence...), err
}

// collectServiceEvidence is collectEvidence for plans of one service.
func (r reader) collectServiceEvidence(ctx context.Context, plans []evidencePlan) (evidence []Evidence, _ error) {
	task := evidenceTask{Service: plans[0].service}
	for _, plan := range plans {
		encoded, err := json.Marshal(plan.request)
		if err != nil {
			return nil, err
		}
		task.Queries = append(task.Queries, string(encoded))
	}
	results, err := evidenceStep.runOn(ctx, r, r.getHomeNode(task.Service), task)
	if err != nil {
		return nil, err
	}
	for index, rows := range results {
		if len(rows) == 0 {
			continue
		}
		request := plans[index].request
		request.Snapshot = r.snapshot.ID
		encoded, err := json.Marshal(request)
		if err != nil {
			return nil, err
		}
		evidence = append(evidence, Evidence{Signal: request.Signal, Summary: plans[index].summary, Query: encoded, Rows: rows})
	}
	return evidence, nil
}

// executeEvidence returns the rows of each query as a JSON array, or nil if it has none. A query is executed as decoded
// from its JSON, as a replay does.
func (r reader) executeEvidence(ctx context.Context, task evidenceTask) ([][]byte, error) {
	results := make([][]byte, len(task.Queries))
	return results, runConcurrently(ctx, len(results), func(ctx context.Context, index int) (err error) {
		encoded := task.Queries[index]
		var request query.Request
		if err := json.Unmarshal([]byte(encoded), &request); err != nil {
			return err
		}
		scanned := recordSlice{task.Service, request.Signal, model.TimeRange{Start: int64(request.Start), End: int64(request.End)}}
		results[index], err = getCachedBySlices(ctx, r, encoded, [2]recordSlice{scanned}, func(ctx context.Context) ([]byte, int64, error) {
			result, err := r.queries.Execute(ctx, r.snapshot, request)
			if err != nil || len(result.Rows) == 0 {
				return nil, int64(len(encoded)), err
			}
			rows, err := json.Marshal(result.Rows)
			return rows, int64(len(rows) + len(encoded)), err
		})
		return err
	})
}
