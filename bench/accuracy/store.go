package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/querytest"
	"github.com/epochstore/epochstore/internal/rollup"
)

// store is one empty tenant.
type store interface {
	// send stores batch. It does not retain the batch.
	send(ctx context.Context, batch *loadgen.Batch) error
	// investigate runs request under a snapshot of all that was sent, and fails unless every evidence query replays.
	investigate(ctx context.Context, request investigate.Request) (*report.Result, error)
}

type streamKey struct {
	service string
	signal  model.Signal
	source  string
}

// memoryStore runs the engine in this process.
type memoryStore struct {
	builders   map[model.Signal]*block.Builder
	watermarks map[streamKey]int64
	sealTime   int64 // Of the snapshot, in Unix nanoseconds.
}

const memoryTenant = "accuracy"

func newMemoryStore() *memoryStore {
	return &memoryStore{
		builders: map[model.Signal]*block.Builder{}, watermarks: map[streamKey]int64{}, sealTime: time.Now().UnixNano(),
	}
}

func (m *memoryStore) send(_ context.Context, batch *loadgen.Batch) error {
	return m.appendBatch(batch, otlp.FormatOTLP)
}

func (m *memoryStore) appendBatch(batch *loadgen.Batch, format otlp.Format) error {
	options := otlp.Options{Format: format, Signal: batch.Signal, Tenant: memoryTenant, Source: batch.Source}
	decodedBatch, err := otlp.Decode(batch.Payload, options)
	if err != nil {
		return err
	}
	defer decodedBatch.Release()
	if m.builders[batch.Signal] == nil {
		m.builders[batch.Signal] = block.NewBuilder(memoryTenant, batch.Signal)
	}
	m.builders[batch.Signal].AppendRecords(decodedBatch.Records, 0)
	if batch.Sequence > 0 {
		m.watermarks[streamKey{batch.Service, batch.Signal, batch.Source}] = batch.Watermark
	}
	return nil
}

func (m *memoryStore) getCoverage(
	_ context.Context, _ catalog.Snapshot, services []string, window model.TimeRange,
) (entries []coverage.Coverage, _ error) {
	keys := slices.SortedFunc(maps.Keys(m.watermarks), func(left, right streamKey) int {
		return cmp.Or(cmp.Compare(left.service, right.service), cmp.Compare(left.signal, right.signal),
			cmp.Compare(left.source, right.source))
	})
	for _, key := range keys {
		if len(services) > 0 && !slices.Contains(services, key.service) {
			continue
		}
		if last := len(entries) - 1; last < 0 || entries[last].Service != key.service ||
			entries[last].Signal != key.signal {
			entries = append(entries, coverage.Coverage{
				Service: key.service, Signal: key.signal, Complete: true, CoveredThrough: window.End,
			})
		}
		if entry, watermark := &entries[len(entries)-1], m.watermarks[key]; watermark < window.End {
			entry.Complete, entry.CoveredThrough = false, min(entry.CoveredThrough, watermark)
			entry.Status, entry.DeliveredThrough = coverage.StatusLagging, entry.CoveredThrough
			entry.Lagging = append(entry.Lagging, coverage.SourceProgress{Source: key.source, Watermark: watermark})
		}
	}
	return entries, nil
}

func (m *memoryStore) investigate(ctx context.Context, request investigate.Request) (*report.Result, error) {
	var blocks []*block.Block
	for _, builder := range m.builders {
		if builder.RowCount() > 0 {
			blocks = append(blocks, builder.Snapshot().Sort())
		}
	}
	queries := querytest.NewEngine(blocks)
	snapshot := catalog.Snapshot{
		ID: "memory", Tenant: memoryTenant, Epoch: &catalog.Epoch{
			Number: 1, SealedAt: m.sealTime, OldestUnflushed: []int64{0},
		},
	}
	engine := investigate.NewEngine(investigate.EngineOptions{
		Queries: queries, Rollups: rollup.NewMemoryReader(queries), GetCoverage: m.getCoverage,
	})
	result, err := engine.Analyze(ctx, snapshot, request)
	if err != nil {
		return nil, err
	}
	return result, replayEvidence(result, func(queryJSON json.RawMessage) (*query.Result, error) {
		var replayedRequest query.Request
		if err := json.Unmarshal(queryJSON, &replayedRequest); err != nil {
			return nil, err
		}
		return queries.Execute(ctx, snapshot, replayedRequest)
	})
}

func replayEvidence(result *report.Result, execute func(json.RawMessage) (*query.Result, error)) error {
	for _, cause := range result.Causes {
		if len(cause.Evidence) == 0 {
			return fmt.Errorf("cause rank=%d has no evidence", cause.Rank)
		}
		for _, evidence := range cause.Evidence {
			replayedResult, err := execute(evidence.Query)
			if err != nil {
				return fmt.Errorf("replay query=%s: %w", evidence.Query, err)
			}
			actual, actualErr := json.Marshal(replayedResult.Rows)
			expected, expectedErr := json.Marshal(evidence.Rows)
			if actualErr != nil || expectedErr != nil || !bytes.Equal(actual, expected) {
				return fmt.Errorf("query=%s returned rows=%s, expected %s", evidence.Query, actual, expected)
			}
		}
	}
	return nil
}

// clusterStore uses one tenant of a cluster over HTTP.
type clusterStore struct {
	client  *client.Client
	pending map[streamKey][]client.Batch
}

const maxConcurrentStreams = 32

func (c *clusterStore) send(_ context.Context, batch *loadgen.Batch) error {
	sentBatch := client.Batch{
		StreamKey: client.StreamKey{Source: batch.Source, Signal: client.Signal(batch.Signal.String())},
		Payload:   client.Payload{Body: bytes.Clone(batch.Payload)}, Sequence: batch.Sequence,
	}
	if batch.Sequence > 0 {
		sentBatch.Watermark = time.Unix(0, batch.Watermark)
	}
	key := streamKey{batch.Service, batch.Signal, batch.Source}
	c.pending[key] = append(c.pending[key], sentBatch)
	return nil
}

// flush sends the pending batches and returns their commit tokens. Batches without a source can go to different shards.
func (c *clusterStore) flush(ctx context.Context) ([]string, error) {
	streams := slices.Collect(maps.Values(c.pending))
	clear(c.pending)
	tokens := make([][]string, len(streams))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentStreams)
	for index, batches := range streams {
		group.Go(func() error {
			for _, batch := range batches {
				acknowledgement, err := c.client.SendBatch(ctx, batch)
				if err != nil {
					return err
				}
				tokens[index] = append(tokens[index], acknowledgement.CommitToken)
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.Concat(tokens...), err
}

func (c *clusterStore) investigate(ctx context.Context, request investigate.Request) (*report.Result, error) {
	tokens, err := c.flush(ctx)
	if err != nil {
		return nil, err
	}
	snapshot, err := c.client.CreateSnapshot(ctx, tokens...)
	if err != nil {
		return nil, err
	}
	request.Snapshot = snapshot.ID
	result := &report.Result{}
	if _, err := c.client.Call(ctx, http.MethodPost, "/api/v1/investigations", request, result); err != nil {
		return nil, err
	}
	err = replayEvidence(result, func(queryJSON json.RawMessage) (*query.Result, error) {
		var page struct{ Rows []query.Row }
		_, err := c.client.Call(ctx, http.MethodPost, "/api/v1/query", queryJSON, &page)
		return &query.Result{Rows: page.Rows}, err
	})
	return result, cmp.Or(err, c.client.ReleaseSnapshot(ctx, snapshot.ID))
}
