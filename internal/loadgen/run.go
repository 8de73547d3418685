package loadgen

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	defaultMaxBacklogBytes = 256 << 20
	// batchOverheadBytes is charged to the backlog for each batch, so that heartbeats are bounded too.
	batchOverheadBytes = 256
	// resentPeriodNanos includes a batch of every stream.
	resentPeriodNanos = metricInterval
)

// RunOptions configures a Runner. GenerateOptions.BeforeTick is set by the Runner.
type RunOptions struct {
	GenerateOptions
	Client             client.Options
	Session            string // Default: random.
	DisableCompression bool   // Batches are otherwise compressed with zstd.
	// GatewayCount, if positive, sends the batches through that many simulated Collectors with default settings.
	// Session and DisableCompression then have no effect, and Lag delays each request with a batch that it selects.
	GatewayCount int
	// MaxBacklogBytes limits the batches that are generated but not acknowledged. At the limit, generation waits.
	// Default: 256 MiB.
	MaxBacklogBytes int64
	// ResendTime, if set, is when every source resends its batches of the preceding 10 s at once. Run fails unless
	// the store reports each as a duplicate. Gateways do not resend.
	ResendTime time.Time
	// FreshnessInterval is the time between freshness probes. Zero disables them.
	FreshnessInterval time.Duration
	// OnAcknowledged, if set, is called concurrently for each acknowledged batch, without its payload.
	OnAcknowledged func(batch *Batch, latency time.Duration)
}

// Runner sends a fleet's telemetry to a cluster. A batch is sent at its SendTime, so the part of the time range that
// lies in the past is backfilled at full speed and the rest is live.
type Runner struct {
	fleet      *Fleet
	options    RunOptions
	client     *client.Client
	backlog    *semaphore.Weighted
	streams    [][model.SignalCount]streamQueue // By source index.
	statistics statistics
	isLive     atomic.Bool // Whether generation has had to wait for the clock.
	// hasWaitedForBacklog is whether MaxBacklogBytes was reached since generation was last on time.
	hasWaitedForBacklog atomic.Bool
	compressors         sync.Pool
	// delayedBatchCount is the part of the backlog that GenerateOptions.Lag still delays.
	delayedBatchCount atomic.Int64
	stopped           context.Context
	stop              context.CancelFunc
	// probeRequests is ready to receive while the freshness prober is waiting for a batch.
	probeRequests    chan freshnessProbe
	gatewayPipelines []gatewayPipeline // By gateway, then by signal.
}

// streamQueue holds the unacknowledged batches of one stream. It has a sending goroutine exactly while it is not empty.
type streamQueue struct {
	mutex   sync.Mutex
	batches []*Batch
}

// NewRunner returns a Runner that can run once.
func NewRunner(fleet *Fleet, options RunOptions) (*Runner, error) {
	options.Session = cmp.Or(options.Session, client.NewSession())
	options.MaxBacklogBytes = cmp.Or(options.MaxBacklogBytes, defaultMaxBacklogBytes)
	r := &Runner{
		fleet: fleet, options: options, backlog: semaphore.NewWeighted(options.MaxBacklogBytes),
		streams: make([][model.SignalCount]streamQueue, len(fleet.hosts)), probeRequests: make(chan freshnessProbe),
		gatewayPipelines: newGatewayPipelines(options.GatewayCount),
	}
	r.compressors.New = newCompressor
	r.stopped, r.stop = context.WithCancel(context.Background())
	r.statistics.report.Start, r.statistics.report.End = model.Time(options.Times.Start),
		model.Time(options.Times.Start)
	r.statistics.commitIndexes = map[model.ShardID]uint64{}
	options.Client.OnRetry, options.Client.SequenceGapTimeout = r.statistics.recordRetry, math.MaxInt64
	var err error
	r.client, err = client.New(options.Client)
	return r, err
}

// compressor is pooled per processor, so that its match table stays in that core's cache.
type compressor struct {
	encoder *zstd.Encoder
	buffer  []byte
}

func newCompressor() any {
	// NewWriter fails only for invalid options.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithEncoderConcurrency(1))
	return &compressor{encoder: encoder}
}

func (r *Runner) compressPayload(payload []byte) []byte {
	c := r.compressors.Get().(*compressor)
	defer r.compressors.Put(c)
	c.buffer = c.encoder.EncodeAll(payload, c.buffer[:0])
	return bytes.Clone(c.buffer)
}

// Stop ends the time range at the current simulated time. Run then returns once the backlog is acknowledged.
func (r *Runner) Stop() { r.stop() }

// Run returns once every batch is acknowledged. It fails on a permanent refusal or a rejected record, and when ctx
// ends.
func (r *Runner) Run(ctx context.Context) error {
	defer r.client.Close()
	senders, ctx := errgroup.WithContext(ctx)
	probeContext, stopProbes := context.WithCancel(ctx)
	defer stopProbes()
	if r.options.FreshnessInterval > 0 {
		senders.Go(func() error { return r.probeFreshness(probeContext) })
	}
	options := r.options.GenerateOptions
	options.BeforeTick = func(endNanos int64) bool {
		r.statistics.recordProgress(endNanos - tickInterval)
		if endNanos > time.Now().UnixNano() {
			r.isLive.Store(true)
			r.hasWaitedForBacklog.Store(false)
		} else if r.isLive.Load() {
			r.statistics.recordDelay(time.Since(time.Unix(0, endNanos)), r.hasWaitedForBacklog.Load())
		}
		timeout := 2 * metricInterval // A gateway that catches up fills its batches.
		if r.isLive.Load() {
			timeout = gatewayBatchTimeout
		}
		return admission.Sleep(r.stopped, time.Until(time.Unix(0, endNanos))) == nil &&
			r.flushGateways(ctx, senders, endNanos-timeout) == nil
	}
	senders.Go(func() error {
		defer stopProbes()
		endNanos, err := r.fleet.Generate(ctx, options, func(batch *Batch) error {
			if r.options.GatewayCount > 0 {
				return r.addToGateway(ctx, senders, batch)
			}
			return r.enqueueBatch(ctx, senders, *batch)
		})
		r.statistics.recordProgress(endNanos)
		return cmp.Or(err, r.flushGateways(ctx, senders, math.MaxInt64))
	})
	defer context.AfterFunc(ctx, r.stop)()
	return senders.Wait()
}

func (r *Runner) getBacklogCost(batch *Batch) int64 {
	return min(r.options.MaxBacklogBytes, int64(len(batch.Payload))+batchOverheadBytes)
}

// reserveBacklog waits for space for batch, which sendRequest releases.
func (r *Runner) reserveBacklog(ctx context.Context, batch *Batch) error {
	if cost := r.getBacklogCost(batch); !r.backlog.TryAcquire(cost) {
		if err := r.backlog.Acquire(ctx, cost); err != nil {
			return err
		}
		r.hasWaitedForBacklog.Store(true) // A punctual tick during the wait would clear an earlier store.
	}
	r.statistics.recordEnqueued(batch)
	if delay := time.Until(time.Unix(0, batch.SendTime)); delay > 0 {
		r.delayedBatchCount.Add(1)
		time.AfterFunc(delay, func() { r.delayedBatchCount.Add(-1) })
	}
	return nil
}

func (r *Runner) enqueueBatch(ctx context.Context, senders *errgroup.Group, batch Batch) error {
	if payload := batch.Payload; r.options.DisableCompression || len(payload) == 0 {
		batch.Payload = bytes.Clone(payload)
	} else {
		batch.Payload = r.compressPayload(payload)
	}
	// All streams close at one instant. In a live run that burst would dominate the latency quantiles.
	if batch.Closed && r.isLive.Load() {
		batch.SendTime += int64(
			hashToFraction(uint64(batch.SourceIndex), uint64(batch.Signal)) * float64(flushInterval))
	}
	if err := r.reserveBacklog(ctx, &batch); err != nil {
		return err
	}
	queue := &r.streams[batch.SourceIndex][batch.Signal]
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.batches = append(queue.batches, &batch)
	if len(queue.batches) == 1 {
		senders.Go(func() error { return r.drainQueue(ctx, senders, queue, &batch) })
	}
	return nil
}

func (r *Runner) drainQueue(ctx context.Context, senders *errgroup.Group, queue *streamQueue, batch *Batch) error {
	for batch != nil {
		if err := r.sendBatch(ctx, senders, batch); err != nil {
			return fmt.Errorf("send source=%s signal=%s sequence=%d: %w",
				batch.Source, batch.Signal, batch.Sequence, err)
		}
		queue.mutex.Lock()
		queue.batches, batch = queue.batches[1:], nil
		if len(queue.batches) > 0 {
			batch = queue.batches[0]
		}
		queue.mutex.Unlock()
	}
	return nil
}

func (r *Runner) sendBatch(ctx context.Context, senders *errgroup.Group, batch *Batch) error {
	if err := admission.Sleep(ctx, time.Until(time.Unix(0, batch.SendTime))); err != nil {
		return err
	}
	request := client.Batch{
		StreamKey: client.StreamKey{
			Signal: client.Signal(batch.Signal.String()), Source: batch.Source, Session: r.options.Session,
		},
		Payload:  client.Payload{Body: batch.Payload, Watermark: time.Unix(0, batch.Watermark), Closed: batch.Closed},
		Sequence: batch.Sequence,
	}
	if !r.options.DisableCompression {
		request.Encoding = "zstd"
	}
	leadTime := r.options.ResendTime.Sub(time.Unix(0, batch.SendTime))
	err := r.sendRequest(ctx, batch, request)
	if err == nil && leadTime > 0 && int64(leadTime) <= resentPeriodNanos {
		senders.Go(func() error { return r.resendRequest(ctx, request) })
	}
	return err
}

func (r *Runner) resendRequest(ctx context.Context, request client.Batch) error {
	if err := admission.Sleep(ctx, time.Until(r.options.ResendTime)); err != nil {
		return err
	}
	acknowledgement, err := r.client.SendBatch(ctx, request)
	if err != nil {
		return err
	}
	if !acknowledgement.IsDuplicate {
		return fmt.Errorf("the store accepted stream=%+v sequence=%d twice", request.StreamKey, request.Sequence)
	}
	r.statistics.recordResent(time.Since(r.options.ResendTime))
	return nil
}

func (r *Runner) sendRequest(ctx context.Context, batch *Batch, request client.Batch) error {
	startTime := time.Now()
	acknowledgement, err := r.client.SendBatch(ctx, request)
	if err != nil {
		return err
	}
	if acknowledgement.RejectedCount > 0 {
		return fmt.Errorf("the store rejected record_count=%d: %s",
			acknowledgement.RejectedCount, acknowledgement.RejectedMessage)
	}
	latency := time.Since(startTime)
	r.statistics.recordAcknowledged(batch, len(request.Body), acknowledgement, latency)
	r.backlog.Release(r.getBacklogCost(batch))
	request.Body, batch.Payload = nil, nil
	select {
	case r.probeRequests <- freshnessProbe{request, acknowledgement.CommitToken, startTime.Add(latency)}:
	default:
	}
	if r.options.OnAcknowledged != nil {
		r.options.OnAcknowledged(batch, latency)
	}
	return nil
}

// GetMaxLag returns how far the slowest sender is behind: the time since the oldest unacknowledged batch was due,
// whether or not it has been generated. It omits the batches in gateways. Run must be in progress.
func (r *Runner) GetMaxLag() time.Duration {
	oldestNanos := int64(r.GetReport().End)
	for sourceIndex := range r.streams {
		for _, signal := range model.Signals {
			queue := &r.streams[sourceIndex][signal]
			queue.mutex.Lock()
			if len(queue.batches) > 0 {
				oldestNanos = min(oldestNanos, queue.batches[0].SendTime)
			}
			queue.mutex.Unlock()
		}
	}
	return max(0, time.Since(time.Unix(0, oldestNanos)))
}

// WaitUntilLive returns once the backfill is over: generation has reached the present, and the backlog is less than one
// flush interval of batches. Run must be in progress.
func (r *Runner) WaitUntilLive(ctx context.Context) error {
	const pollInterval = 50 * time.Millisecond
	for {
		report, now := r.GetReport(), time.Now()
		backlogLimit := int64(cmp.Or(2*len(r.gatewayPipelines), len(r.streams)))
		dueBatchCount := report.BacklogBatches - r.delayedBatchCount.Load()
		if now.UnixNano()-int64(report.End) < int64(time.Second) && dueBatchCount < backlogLimit {
			return nil
		}
		if err := admission.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}
