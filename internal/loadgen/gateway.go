package loadgen

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

// The defaults of the OpenTelemetry Collector's batch processor and sending queue.
const (
	gatewayBatchRecordCount = 8192
	gatewayBatchTimeout     = int64(200 * time.Millisecond)
	gatewayConsumerCount    = 10
)

// gatewayPipeline is one signal of a simulated gateway Collector. It concatenates the batches of its hosts, and sends
// them concurrently, with gzip and without batch headers.
type gatewayPipeline struct {
	consumers *semaphore.Weighted
	mutex     sync.Mutex
	pending   Batch // Watermark is that of its first host batch, and SendTime the latest of all.
}

func newGatewayPipelines(gatewayCount int) []gatewayPipeline {
	pipelines := make([]gatewayPipeline, gatewayCount*model.SignalCount)
	for index := range pipelines {
		pipelines[index].consumers = semaphore.NewWeighted(gatewayConsumerCount)
	}
	return pipelines
}

func (r *Runner) addToGateway(ctx context.Context, senders *errgroup.Group, batch *Batch) error {
	if batch.RecordCount == 0 {
		return nil
	}
	gatewayIndex := int(hashKeys(uint64(batch.SourceIndex), 1) % uint64(r.options.GatewayCount))
	pipeline := &r.gatewayPipelines[gatewayIndex*model.SignalCount+int(batch.Signal)]
	pipeline.mutex.Lock()
	defer pipeline.mutex.Unlock()
	pending := &pipeline.pending
	if pending.RecordCount == 0 {
		pending.Signal, pending.Watermark = batch.Signal, batch.Watermark
	}
	pending.SendTime = max(pending.SendTime, batch.SendTime)
	pending.Payload = append(pending.Payload, batch.Payload...) // Concatenation merges protobuf messages.
	pending.RecordCount += batch.RecordCount
	if pending.RecordCount < gatewayBatchRecordCount {
		return nil
	}
	return r.flushPipelineLocked(ctx, senders, pipeline)
}

// flushGateways sends each pending batch that was started at or before timeNanos.
func (r *Runner) flushGateways(ctx context.Context, senders *errgroup.Group, timeNanos int64) (err error) {
	for index := 0; index < len(r.gatewayPipelines) && err == nil; index++ {
		pipeline := &r.gatewayPipelines[index]
		pipeline.mutex.Lock()
		if pipeline.pending.RecordCount > 0 && pipeline.pending.Watermark <= timeNanos {
			err = r.flushPipelineLocked(ctx, senders, pipeline)
		}
		pipeline.mutex.Unlock()
	}
	return err
}

func (r *Runner) flushPipelineLocked(ctx context.Context, senders *errgroup.Group, pipeline *gatewayPipeline) error {
	batch := pipeline.pending
	pipeline.pending = Batch{Payload: make([]byte, 0, len(batch.Payload)*5/4)}
	if err := r.reserveBacklog(ctx, &batch); err != nil {
		return err
	}
	senders.Go(func() error {
		if err := admission.Sleep(ctx, time.Until(time.Unix(0, batch.SendTime))); err != nil {
			return err
		}
		if err := pipeline.consumers.Acquire(ctx, 1); err != nil {
			return err
		}
		defer pipeline.consumers.Release(1)
		request := client.Batch{
			StreamKey: client.StreamKey{Signal: client.Signal(batch.Signal.String())},
			Payload:   client.Payload{Body: compressWithGzip(batch.Payload), Encoding: "gzip"},
		}
		if err := r.sendRequest(ctx, &batch, request); err != nil {
			return fmt.Errorf("send a gateway batch of signal=%s: %w", batch.Signal, err)
		}
		return nil
	})
	return nil
}

var gzipWriterPool = sync.Pool{New: func() any {
	writer, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // Fails only for an invalid level.
	return writer
}}

func compressWithGzip(payload []byte) []byte {
	writer := gzipWriterPool.Get().(*gzip.Writer)
	defer gzipWriterPool.Put(writer)
	buffer := bytes.NewBuffer(make([]byte, 0, len(payload)/4))
	writer.Reset(buffer)
	_, _ = writer.Write(payload) // A bytes.Buffer returns no error.
	_ = writer.Close()
	return buffer.Bytes()
}
