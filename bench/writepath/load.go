package main

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	maxRequestsInFlight = 4096
	// generatorTickMilliseconds is the resolution of the generator's send times. Real hosts share no clock, so the
	// batches of a tick are spread over it.
	generatorTickMilliseconds = 10
	// finalBatchMargin is generated and dropped, because all hosts send their final batch at one instant.
	finalBatchMargin = 5 * time.Second
)

// generateBatches returns compressed batches in the order of their SendTime, so that sending takes little CPU time.
func generateBatches(ctx context.Context) (warmupBatches, loadBatches []loadgen.Batch, err error) {
	fleet, err := loadgen.NewFleet(loadgen.Config{Seed: 1, Scale: *scale})
	if err != nil {
		return nil, nil, err
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false))
	if err != nil {
		return nil, nil, err
	}
	var mutex sync.Mutex
	var batches []loadgen.Batch
	start := time.Now().Truncate(10 * time.Second)
	loadStart, loadEnd := start.Add(*warmupDuration), start.Add(*warmupDuration+*loadDuration)
	times := model.TimeRange{Start: start.UnixNano(), End: loadEnd.Add(finalBatchMargin).UnixNano()}
	_, err = fleet.Generate(ctx, loadgen.GenerateOptions{Times: times, ConstantRate: true}, func(generated *loadgen.Batch) error {
		batch := *generated
		if batch.Payload = nil; len(generated.Payload) > 0 {
			batch.Payload = bytes.Clone(encoder.EncodeAll(generated.Payload, nil))
		}
		mutex.Lock()
		defer mutex.Unlock()
		batches = append(batches, batch)
		return nil
	})
	slices.SortStableFunc(batches, func(a, b loadgen.Batch) int { return cmp.Compare(a.SendTime, b.SendTime) })
	countBefore := func(end time.Time) int {
		count, _ := slices.BinarySearchFunc(batches, end.UnixNano(), func(batch loadgen.Batch, nanos int64) int {
			return cmp.Compare(batch.SendTime, nanos)
		})
		return count
	}
	return batches[:countBefore(loadStart)], batches[countBefore(loadStart):countBefore(loadEnd)], err
}

// sendBatches sends in real time, with the headers of the host agent.
func sendBatches(ctx context.Context, sender *client.Client, batches []loadgen.Batch) (loadgen.LatencySummary, error) {
	var latencies loadgen.LatencyRecorder
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(maxRequestsInFlight)
	start := time.Now()
	for index := 0; index < len(batches) && ctx.Err() == nil; index++ {
		batch := &batches[index]
		time.Sleep(time.Until(start.Add(time.Duration(batch.SendTime - batches[0].SendTime))))
		requests.Go(func() error {
			time.Sleep(time.Duration(index%generatorTickMilliseconds) * time.Millisecond)
			sendTime := time.Now()
			_, err := sender.SendBatch(ctx, client.Batch{
				StreamKey: client.StreamKey{Signal: client.Signal(batch.Signal.String()), Source: batch.Source, Session: "bench"},
				Payload:   client.Payload{Body: batch.Payload, Encoding: "zstd", Watermark: time.Unix(0, batch.Watermark)},
				Sequence:  batch.Sequence,
			})
			latencies.Record(time.Since(sendTime))
			return err
		})
	}
	err := requests.Wait()
	return latencies.Summarize(), err
}
