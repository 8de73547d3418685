package workload

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/test/fault/history"
)

const (
	snapshotInterval = 250 * time.Millisecond
	auditInterval    = 100 * time.Millisecond
	retryInterval    = 50 * time.Millisecond
	// One audit in newPinInterval pins a new snapshot. The others read an earlier one again.
	newPinInterval    = 5
	maxPinsPerAuditor = 8
	maxRowCount       = 100_000
)

// reader makes requests one at a time, each on a random node.
type reader struct {
	workload *Workload
	random   *rand.Rand
	pins     []string
}

func (w *Workload) newReader(index int) *reader {
	return &reader{workload: w, random: w.newRandom(index)}
}

// retry calls attempt on one node after another until it succeeds, and returns that node's URL. After a permanent
// refusal or the end of ctx it records a failure and returns "".
func (r *reader) retry(
	ctx context.Context, operation string, attempt func(context.Context, *client.Client) error,
) string {
	start := r.workload.recorder.GetElapsed()
	for index, timeout := r.random.IntN(1<<20), attemptTimeout; ; index++ {
		current := r.workload.clients.Load()
		url := current.urls[index%len(current.urls)]
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		err := attempt(attemptContext, current.nodes[index%len(current.urls)])
		if attemptContext.Err() != nil {
			timeout += attemptTimeout // A large read may need more time.
		}
		cancel()
		if err == nil {
			return url
		}
		if !isTransient(err) || admission.Sleep(ctx, retryInterval) != nil {
			r.workload.recordFailure(start, operation+" on node="+url, err)
			return ""
		}
	}
}

// createSnapshot records a snapshot that includes the last acknowledged batch of each of writers. It returns "" on
// failure.
func (r *reader) createSnapshot(ctx context.Context, writers []*writer, isFinal bool) string {
	event := history.Event{Snapshot: &history.Snapshot{IsFinal: isFinal}}
	var commitTokens []string
	for _, writer := range writers {
		if batch := writer.acknowledged.Load(); batch != nil {
			commitTokens, event.Snapshot.Required = append(commitTokens,
				batch.commitToken), append(event.Snapshot.Required, batch.position)
		}
	}
	if r.retry(ctx, "create snapshot", func(ctx context.Context, node *client.Client) error {
		event.Start = r.workload.recorder.GetElapsed()
		snapshot, err := node.CreateSnapshot(ctx, commitTokens...)
		event.Snapshot.ID, event.End = snapshot.ID, r.workload.recorder.GetElapsed()
		return err
	}) == "" {
		return ""
	}
	streams, isRead := r.readCoverage(ctx, event.Snapshot.ID)
	if !isRead {
		return ""
	}
	for _, stream := range streams {
		event.Snapshot.Coverage = append(event.Snapshot.Coverage, history.Position{
			Stream:   history.Stream{Source: stream.Source, Signal: string(stream.Signal)},
			Sequence: stream.Sequence, WatermarkNanos: stream.Watermark.UnixNano(),
		})
	}
	r.workload.recorder.Record(event)
	return event.Snapshot.ID
}

func (r *reader) releaseSnapshot(ctx context.Context, id string) {
	r.retry(ctx, "release snapshot="+id, func(ctx context.Context, node *client.Client) error {
		return node.ReleaseSnapshot(ctx, id)
	})
}

// recordRead records the request that attempt makes, which returns the response body and may complete read.
func (r *reader) recordRead(
	ctx context.Context, read *history.Read, attempt func(context.Context, *client.Client) ([]byte, error),
) bool {
	start := r.workload.recorder.GetElapsed()
	read.Node = r.retry(ctx, fmt.Sprintf("read snapshot=%s request=%s", read.Snapshot, read.Request),
		func(ctx context.Context, node *client.Client) error {
			body, err := attempt(ctx, node)
			digest := sha256.Sum256(body)
			read.Digest = hex.EncodeToString(digest[:8])
			return err
		})
	if read.Node != "" {
		r.workload.recorder.Record(history.Event{Start: start, Read: read})
	}
	return read.Node != ""
}

func (r *reader) readCoverage(ctx context.Context, id string) (streams []client.StreamCoverage, isRead bool) {
	isRead = r.recordRead(ctx, &history.Read{Snapshot: id, Request: "coverage"},
		func(ctx context.Context, node *client.Client) ([]byte, error) {
			all, err := node.ListCoverage(ctx, id, client.CoverageFilter{})
			streams = nil
			if err != nil {
				return nil, err
			}
			for _, stream := range all {
				if strings.HasPrefix(stream.Source, r.workload.runID) {
					streams = append(streams, stream)
				}
			}
			return json.Marshal(streams)
		})
	return streams, isRead
}

// readQuery records a query of the records of this run. summarize, if not nil, completes the event from the rows.
func (r *reader) readQuery(
	ctx context.Context, name string, request client.QueryRequest, summarize func(*history.Read, []aggregateRow),
) {
	var services []string
	for index := range serviceCount {
		services = append(services, r.workload.getServiceName(index))
	}
	request.Filter = []client.Filter{{Field: "service", Op: "in", Value: services}}
	request.Start, request.End = r.workload.startTime.Add(-time.Minute), r.workload.startTime.Add(24*time.Hour)
	read := &history.Read{Snapshot: request.Snapshot, Request: name + "/" + string(request.Signal)}
	r.recordRead(ctx, read, func(ctx context.Context, node *client.Client) ([]byte, error) {
		response, err := node.Call(ctx, http.MethodPost, "/api/v1/query", request, nil)
		if err != nil || summarize == nil {
			return response.Body, err
		}
		var result struct{ Rows []aggregateRow }
		if err := json.Unmarshal(response.Body, &result); err != nil {
			return nil, &client.Error{
				StatusCode: http.StatusOK, Message: fmt.Sprintf("malformed body=%.200q: %v", response.Body, err),
			}
		}
		read.Signal = string(request.Signal)
		summarize(read, result.Rows)
		return response.Body, nil
	})
}

type aggregateRow struct {
	Group  map[string]string
	Values [3]float64
}

// auditSignal reads one signal in three ways: a scan of every record, a count that summaries can answer, and records.
func (r *reader) auditSignal(ctx context.Context, id string, signal client.Signal) {
	checksumField := "attr.checksum"
	if signal == client.Metrics {
		checksumField = "value"
	}
	r.readQuery(ctx, "totals", client.QueryRequest{
		Snapshot: id, Signal: signal, GroupBy: []string{"source"}, Limit: maxRowCount,
		Aggregates: []client.Aggregate{
			{Op: "count"}, {Op: "sum", Field: checksumField}, {Op: "max", Field: "attr.sequence"},
		},
	}, func(read *history.Read, rows []aggregateRow) {
		read.SourceTotals = map[string]history.Totals{}
		for _, row := range rows {
			read.SourceTotals[row.Group["source"]] = history.Totals{
				RecordCount: int64(row.Values[0]), Checksum: int64(row.Values[1]), LastSequence: uint64(row.Values[2]),
			}
		}
	})
	r.readQuery(ctx, "counts", client.QueryRequest{
		Snapshot: id, Signal: signal, GroupBy: []string{"service"}, Step: "1m", Limit: maxRowCount,
		Aggregates: []client.Aggregate{{Op: "count"}},
	}, func(read *history.Read, rows []aggregateRow) {
		read.RecordCount = new(int64)
		for _, row := range rows {
			*read.RecordCount += int64(row.Values[0])
		}
	})
	r.readQuery(ctx, "records", client.QueryRequest{Snapshot: id, Signal: signal, Order: "desc", Limit: 200}, nil)
}

// readInvestigation compares two early windows of the run. Only the ID of the result may differ between calls.
func (r *reader) readInvestigation(ctx context.Context, id string) {
	start := r.workload.startTime
	request := client.InvestigationRequest{
		Snapshot: id, Service: r.workload.getServiceName(0),
		Baseline: client.Window{Start: start, End: start.Add(20 * time.Second)},
		Current:  client.Window{Start: start.Add(20 * time.Second), End: start.Add(time.Minute)},
	}
	r.recordRead(ctx, &history.Read{Snapshot: id, Request: "investigation"},
		func(ctx context.Context, node *client.Client) ([]byte, error) {
			result, err := node.Investigate(ctx, request)
			return bytes.ReplaceAll(result.Body, []byte(result.ID), nil), err
		})
}

func (r *reader) auditSnapshot(ctx context.Context, id string) {
	r.readCoverage(ctx, id)
	r.readInvestigation(ctx, id)
	for _, signal := range signals {
		r.auditSignal(ctx, id, signal)
	}
}

func (r *reader) sampleFreshness(ctx context.Context) {
	if id := r.createSnapshot(ctx, nil, false); id != "" {
		r.releaseSnapshot(ctx, id)
	}
}

// auditRandomSnapshot keeps its first pin for the whole run and replaces the others at random.
func (r *reader) auditRandomSnapshot(ctx context.Context) {
	if len(r.pins) > 0 && r.random.IntN(newPinInterval) > 0 {
		r.auditSignal(ctx, r.pins[r.random.IntN(len(r.pins))], signals[r.random.IntN(len(signals))])
		return
	}
	if len(r.pins) == maxPinsPerAuditor {
		index := 1 + r.random.IntN(len(r.pins)-1)
		r.auditSnapshot(ctx, r.pins[index])
		r.releaseSnapshot(ctx, r.pins[index])
		r.pins = append(r.pins[:index], r.pins[index+1:]...)
	}
	writerIndex := r.random.IntN(len(r.workload.writers))
	if id := r.createSnapshot(ctx, r.workload.writers[writerIndex:writerIndex+r.random.IntN(2)], false); id != "" {
		r.pins = append(r.pins, id)
		r.auditSnapshot(ctx, id)
	}
}

func (r *reader) finishAudits(ctx context.Context) {
	for _, id := range r.pins {
		r.auditSnapshot(ctx, id)
		r.releaseSnapshot(ctx, id)
	}
}

func (r *reader) auditFinalSnapshot(ctx context.Context) {
	if id := r.createSnapshot(ctx, r.workload.writers, true); id != "" {
		r.pins = append(r.pins, id)
		r.auditSnapshot(ctx, id)
	}
	r.finishAudits(ctx)
}
