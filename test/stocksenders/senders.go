package stocksenders

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
)

const (
	// The defaults of the Collector's retry_on_failure.
	collectorFirstBackoff = 5 * time.Second
	collectorMaxBackoff   = 30 * time.Second
	// maxHoldTime is the longest time for which a batch is held back while later ones are sent.
	maxHoldTime = 40 * time.Second
	// One batch in holdRatio is held back, and one in resendRatio is sent again after its acknowledgement.
	holdRatio, resendRatio = 15, 8
	pipelineLag            = 40 * time.Second
)

// sender has no sequence numbers, batch IDs or watermarks.
type sender struct {
	name      string
	instances []Instance // No other sender has their hosts.
	// isNamed sets X-Source-Id, and makes the batches so large that the store can spread them over its shards.
	isNamed         bool
	usesRemoteWrite bool
	usesAgent       bool // It then sends in order, as an SDK does.
	// burstSize, if set, is the number of batches that it queues and then sends in order, without a pause.
	burstSize int
}

var senders = []sender{
	{name: "gateway", instances: []Instance{
		{"orders", "orders-1", 0}, {"orders", "orders-2", 0}, {"refunds", "refunds-1", pipelineLag},
	}},
	{name: "named-gateway", isNamed: true, instances: []Instance{
		{"cards", "cards-1", 0}, {"cards", "cards-2", 0}, {"refunds", "refunds-2", 0},
	}},
	{name: "ordered-gateway", burstSize: 8, instances: []Instance{{"loans", "loans-1", 0}, {"loans", "loans-2", 0}}},
	{name: "host-collector", instances: []Instance{{"wallet", "wallet-1", 0}}},
	{name: "fast-clock", instances: []Instance{{"wallet", "wallet-2", -10 * time.Minute}}},
	{name: "prometheus", usesRemoteWrite: true, instances: []Instance{
		{"database", "database-1", 0}, {"queue", "queue-1", 0},
	}},
	{name: "late-prometheus", usesRemoteWrite: true, instances: []Instance{
		{"database", "database-2", pipelineLag}, {"database", "database-3", pipelineLag},
	}},
	{name: "application", usesAgent: true, instances: []Instance{{"payouts", "payouts-1", 0}}},
	{name: "late-application", usesAgent: true, instances: []Instance{{"reports", "reports-1", pipelineLag}}},
}

func (s sender) listSignals() []string {
	if s.usesRemoteWrite {
		return []string{"metrics"}
	}
	return signals
}

func (w *workload) buildWrite(source sender, stream *Stream, batchIndex int) (apiRequest request, err error) {
	apiRequest = request{
		method: http.MethodPost, path: "/v1/" + stream.Signal, signal: stream.Signal,
		header: map[string]string{"Content-Type": "application/x-protobuf"},
	}
	content := payload{history: &w.history, instances: stream.Instances, batchIndex: batchIndex}
	switch {
	case source.usesRemoteWrite:
		apiRequest.path, apiRequest.header["Content-Encoding"] = "/prometheus/api/v1/write", "snappy"
		apiRequest.body, err = content.encodeRemoteWrite()
		return apiRequest, err
	case source.usesAgent:
		apiRequest.url, apiRequest.signal = w.AgentURL, ""
	case source.burstSize > 0: // It retries at once, so that it goes on during a fault.
	case source.isNamed:
		apiRequest.header["X-Source-Id"], content.paddingBytes = source.name, 16<<10
		fallthrough
	default:
		apiRequest.backoff = collectorFirstBackoff
	}
	apiRequest.body, err = content.encodeOTLP(stream.Signal)
	return apiRequest, err
}

// runStream generates a batch each second until the load ends, and returns when all are delivered.
func (w *workload) runStream(ctx context.Context, source sender, stream *Stream) {
	var deliveries sync.WaitGroup
	defer deliveries.Wait()
	isOrdered := source.usesAgent || source.burstSize > 0
	for index := 0; ; index++ {
		batch := &Batch{GeneratedAt: w.history.Start.Add(time.Duration(index+1) * time.Second)}
		sendTime := batch.GeneratedAt
		if source.burstSize > 0 && index%source.burstSize == 0 {
			sendTime = sendTime.Add(time.Duration(source.burstSize-1) * time.Second)
		}
		if admission.Sleep(w.loadContext, time.Until(sendTime)) != nil {
			return
		}
		stream.Batches = append(stream.Batches, batch)
		sendBatch := func(isHeld bool) bool {
			if isHeld {
				_ = admission.Sleep(w.loadContext, rand.N(maxHoldTime))
			}
			if batch.SentAt.IsZero() {
				batch.SentAt = time.Now()
			}
			apiRequest, err := w.buildWrite(source, stream, index)
			if err == nil {
				_, err = w.send(ctx, apiRequest)
			}
			if err != nil {
				w.addFailure(fmt.Errorf("sender=%s batch_index=%d: %w", source.name, index, err))
			}
			return err == nil
		}
		deliverBatch := func() {
			if sendBatch(!isOrdered && rand.IntN(holdRatio) == 0) {
				batch.AcknowledgedAt = time.Now()
			}
			if rand.IntN(resendRatio) == 0 {
				deliveries.Go(func() { sendBatch(true) })
			}
		}
		if isOrdered {
			deliverBatch()
		} else {
			deliveries.Go(deliverBatch)
		}
	}
}

// residentHost is that of RunResidentProcess. Run ignores its records.
const residentHost = "resident-1"

// RunResidentProcess sends current records to the agent of options until ctx ends. It can precede Run.
func RunResidentProcess(ctx context.Context, options Options) error {
	w := &workload{Options: options, loadContext: ctx, history: History{Start: time.Now().Truncate(time.Second)}}
	defer w.client.CloseIdleConnections()
	for index := 0; admission.Sleep(ctx, time.Until(w.history.Start)+time.Duration(index+1)*time.Second) == nil; index++ {
		for _, signal := range signals {
			stream := &Stream{Signal: signal, Instances: []Instance{{"resident", residentHost, 0}}}
			apiRequest, err := w.buildWrite(sender{usesAgent: true}, stream, index)
			if err == nil {
				_, err = w.send(ctx, apiRequest)
			}
			if err != nil && ctx.Err() == nil {
				return err
			}
		}
	}
	return nil
}
