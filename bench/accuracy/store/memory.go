package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate"
	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/querytest"
	"github.com/epochstore/epochstore/internal/rollup"
)

const memoryTenant = "accuracy"

// maxBlockRowCount divides a large tenant, so that a query of one service skips most blocks.
const maxBlockRowCount = 1 << 18

// Memory is an engine in this process, and the snapshot of all its records.
type Memory struct {
	Engine   *investigate.Engine
	Snapshot catalog.Snapshot
	input    *Input
}

// LoadMemory decodes the batches of input.
func LoadMemory(input *Input) (*Memory, error) {
	var blocks []*block.Block
	for _, signal := range model.Signals {
		builder := block.NewBuilder(memoryTenant, signal)
		for index, batch := range input.Batches {
			if batch.Signal != signal {
				continue
			}
			decodedBatch, err := otlp.Decode(batch.Payload,
				otlp.Options{Format: batch.Format, Signal: signal, Tenant: memoryTenant})
			if err != nil {
				return nil, fmt.Errorf("decode batch index=%d: %w", index, err)
			}
			builder.AppendRecords(decodedBatch.Records, 0)
			if decodedBatch.Release(); builder.RowCount() >= maxBlockRowCount {
				blocks, builder = append(blocks, builder.Snapshot().Sort()), block.NewBuilder(memoryTenant, signal)
			}
		}
		if builder.RowCount() > 0 {
			blocks = append(blocks, builder.Snapshot().Sort())
		}
	}
	queries := querytest.NewEngine(blocks)
	return &Memory{
		input: input,
		Engine: investigate.NewEngine(investigate.EngineOptions{
			Queries: queries, Rollups: rollup.NewMemoryReader(queries), GetCoverage: input.getCoverage,
		}),
		Snapshot: catalog.Snapshot{
			ID: "memory", Tenant: memoryTenant,
			Epoch: &catalog.Epoch{
				Number: 1, SealedAt: input.Now.UnixNano(), OldestUnflushed: []int64{0}, ClusterVersion: model.Version060,
			},
		},
	}, nil
}

func (i *Input) getCoverage(
	_ context.Context, _ catalog.Snapshot, services []string, window model.TimeRange,
) (entries []coverage.Coverage, _ error) {
	for stream, watermark := range i.Watermarks {
		if len(services) > 0 && !slices.Contains(services, stream.Service) {
			continue
		}
		end := min(watermark.UnixNano(), window.End)
		entry := coverage.Coverage{
			Service: stream.Service, Signal: stream.Signal, Complete: end == window.End, Status: coverage.StatusCovered,
			CoveredThrough: end, DeliveredThrough: end,
		}
		if !entry.Complete && i.Now.Sub(watermark) <= i.BatchInterval {
			entry.Status, entry.TimelyCount = coverage.StatusNotYetDue, 1
			entry.CoveredWithoutStops, entry.DeliveredWithoutStops = end, end
		} else if !entry.Complete {
			entry.Status, entry.LaggingCount = coverage.StatusLagging, 1
			entry.Lagging = []coverage.SourceProgress{{Source: stream.Service, Watermark: end}}
		}
		entries = append(entries, entry)
	}
	slices.SortFunc(entries, func(left, right coverage.Coverage) int {
		return cmp.Or(cmp.Compare(left.Service, right.Service), cmp.Compare(left.Signal, right.Signal))
	})
	return entries, nil
}

// RunAnalyzer gives the snapshot the record that it would have in a cluster, which is one tick old. It runs only as
// many of the earlier ticks as cover window, up to a few.
func (m *Memory) RunAnalyzer(ctx context.Context, window client.Window) error {
	if m.input.OmitsAnalysis {
		return nil
	} else if m.input.BatchInterval > 0 {
		return m.runLiveTick(ctx)
	}
	const recordAge, tickSpacing, maxEarlierTickCount = 10 * time.Second, 4 * time.Minute, 3
	lastSeal, earlierTickCount := time.Unix(0, m.Snapshot.Epoch.SealedAt).Add(-recordAge), time.Duration(0)
	if !window.IsZero() {
		earlierTickCount = min(max(lastSeal.Sub(window.Start)/tickSpacing, 0), maxEarlierTickCount)
	}
	seals := slices.Clone(m.input.TickTimes)
	for ; earlierTickCount >= 0; earlierTickCount-- {
		seals = append(seals, lastSeal.Add(-earlierTickCount*tickSpacing))
	}
	var record *analysis.Record
	for _, seal := range seals {
		snapshot := m.Snapshot
		snapshot.Epoch = new(*snapshot.Epoch)
		snapshot.Epoch.SealedAt = seal.UnixNano()
		var err error
		if record, err = m.runTick(ctx, snapshot, record); err != nil {
			return err
		}
	}
	m.setRecord(record)
	return nil
}

func (m *Memory) setRecord(record *analysis.Record) {
	m.Engine.LoadRecord = func(context.Context, catalog.Snapshot) (*analysis.Record, bool, error) {
		return record, record != nil, nil
	}
}

// runTick returns the record of snapshot after its encoding, or nil.
func (m *Memory) runTick(
	ctx context.Context, snapshot catalog.Snapshot, previous *analysis.Record,
) (*analysis.Record, error) {
	content, err := m.Engine.AnalyzeFleet(ctx, snapshot, previous)
	if content == nil {
		return nil, err
	}
	data, err := content.Encode()
	if err != nil {
		return nil, err
	}
	record, _, err := analysis.Decode(data)
	return record, err
}

// Investigate returns the report for request as JSON.
func (m *Memory) Investigate(ctx context.Context, request client.InvestigationRequest) (json.RawMessage, error) {
	result, err := m.Engine.Analyze(ctx, m.Snapshot, request)
	if err != nil {
		return nil, err
	}
	return json.Marshal(result)
}

// VerifyEvidence returns an error unless the query of evidence returns exactly its rows.
func (m *Memory) VerifyEvidence(ctx context.Context, evidence client.Evidence) error {
	var request query.Request
	if err := json.Unmarshal(evidence.Query, &request); err != nil {
		return err
	}
	result, err := m.Engine.Queries.Execute(ctx, m.Snapshot, request)
	if err != nil {
		return fmt.Errorf("replay query=%s: %w", evidence.Query, err)
	}
	actual, actualErr := json.Marshal(result.Rows)
	expected, expectedErr := json.Marshal(evidence.Rows)
	if actualErr != nil || expectedErr != nil || !bytes.Equal(actual, expected) {
		return fmt.Errorf("query=%s returned rows=%.500s, expected %.500s", evidence.Query, actual, expected)
	}
	return nil
}
