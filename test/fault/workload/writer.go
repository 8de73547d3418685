package workload

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/test/fault/history"
)

const (
	serviceCount = 4
	// One batch in repeatInterval is followed by an exact copy of a random earlier one.
	repeatInterval = 20
	// One batch in raceInterval is sent twice at once, as by a sender whose timeout fired too early.
	raceInterval  = 10
	checksumLimit = 1 << 20
)

// identityMode is how a stream identifies its batches.
type identityMode int

const (
	identifyBySequence identityMode = iota
	identifyByID
	identifyByPayload
)

var identityModes = []identityMode{
	identifyBySequence, identifyByID, identifyBySequence, identifyByPayload, identifyBySequence,
}

type acknowledgedBatch struct {
	position    history.Position
	commitToken string
}

// writer sends the batches of one stream, one at a time.
type writer struct {
	workload     *Workload
	index        int
	stream       history.Stream
	service      string
	recordCount  int
	random       *rand.Rand
	watermarks   []time.Time // Of each batch so far. The index and the watermark determine a batch.
	acknowledged atomic.Pointer[acknowledgedBatch]
}

func newWriter(workload *Workload, index int) *writer {
	sourceIndex, random := index/len(signals), workload.newRandom(-1-index)
	return &writer{
		workload: workload, index: index, random: random, recordCount: 2 + random.IntN(30),
		stream: history.Stream{
			Source: fmt.Sprintf("%s-host-%d", workload.runID, sourceIndex), Signal: string(signals[index%len(signals)]),
		},
		service: workload.getServiceName(sourceIndex % serviceCount),
	}
}

func (w *Workload) getServiceName(index int) string {
	return fmt.Sprintf("%s-service-%d", w.runID, index)
}

// sendNextBatch reports whether the batch was acknowledged.
func (w *writer) sendNextBatch(ctx context.Context) bool {
	watermark := time.Now()
	if len(w.watermarks) > 0 &&
		watermark.UnixNano() < w.watermarks[len(w.watermarks)-1].UnixNano()+int64(time.Millisecond) {
		watermark = w.watermarks[len(w.watermarks)-1].Add(time.Millisecond)
	}
	w.watermarks = append(w.watermarks, watermark)
	// start precedes both copies, because either can be the one that the cluster stores.
	sequence, start := uint64(len(w.watermarks)), w.workload.recorder.GetElapsed()
	if w.random.IntN(raceInterval) == 0 {
		batch, _ := w.createBatch(sequence)
		w.workload.tasks.Go(func() {
			if _, err := w.workload.clients.Load().cluster.SendBatch(ctx, batch); err != nil {
				w.workload.recordFailure(start,
					fmt.Sprintf("send a concurrent copy of stream=%s sequence=%d", w.stream, sequence), err)
			}
		})
	}
	return w.sendBatch(ctx, start, sequence, false) && (w.random.IntN(repeatInterval) > 0 ||
		w.sendBatch(ctx, w.workload.recorder.GetElapsed(), 1+w.random.Uint64N(sequence), true))
}

func (w *writer) sendBatch(ctx context.Context, start time.Duration, sequence uint64, isRepeat bool) bool {
	batch, totals := w.createBatch(sequence)
	acknowledgement, err := w.workload.clients.Load().cluster.SendBatch(ctx, batch)
	w.workload.recorder.Record(history.Event{Start: start, Send: &history.Send{
		Stream: w.stream, Totals: totals, WatermarkNanos: batch.Watermark.UnixNano(), IsRepeat: isRepeat,
		IsAcknowledged: err == nil,
		IsDuplicate:    acknowledgement.IsDuplicate, AckedSequence: acknowledgement.Sequence,
		RejectedRecords: acknowledgement.RejectedCount,
	}})
	if err != nil {
		w.workload.recordFailure(start,
			fmt.Sprintf("send stream=%s sequence=%d is_repeat=%t", w.stream, sequence, isRepeat), err)
	} else if !isRepeat {
		w.acknowledged.Store(&acknowledgedBatch{
			history.Position{Stream: w.stream, Sequence: sequence}, acknowledgement.CommitToken,
		})
	}
	return err == nil
}

func (w *writer) createBatch(sequence uint64) (client.Batch, history.Totals) {
	batch := client.Batch{
		StreamKey: client.StreamKey{Signal: client.Signal(w.stream.Signal), Source: w.stream.Source},
		Payload:   client.Payload{Watermark: w.watermarks[sequence-1]},
	}
	switch identityModes[w.index%len(identityModes)] {
	case identifyBySequence:
		batch.Session, batch.Sequence = "session", sequence
	case identifyByID:
		batch.ID = "batch-" + strconv.FormatUint(sequence, 10)
	case identifyByPayload:
	}
	totals := history.Totals{RecordCount: int64(w.recordCount), LastSequence: sequence}
	random := rand.New(rand.NewPCG(uint64(w.index), sequence))
	records := make([]record, w.recordCount)
	for index := range records {
		recordTime := batch.Watermark.Add(time.Duration(index-w.recordCount) * time.Microsecond)
		records[index] = record{time: pcommon.NewTimestampFromTime(recordTime), sequence: int64(sequence),
			checksum: random.Int64N(checksumLimit)}
		totals.Checksum += records[index].checksum
	}
	batch.Body = w.encodeRecords(records)
	return batch, totals
}

type record struct {
	time     pcommon.Timestamp
	sequence int64
	checksum int64
}

func (r record) putAttributes(attributes pcommon.Map) {
	attributes.PutInt("sequence", r.sequence)
	attributes.PutInt("checksum", r.checksum)
}

func (w *writer) putResource(resource pcommon.Resource) {
	resource.Attributes().PutStr("service.name", w.service)
	resource.Attributes().PutStr("host.name", w.stream.Source)
}

// encodeRecords ignores the errors of the protobuf marshalers, which are always nil.
func (w *writer) encodeRecords(records []record) (body []byte) {
	switch client.Signal(w.stream.Signal) {
	case client.Logs:
		logs := plog.NewLogs()
		resource := logs.ResourceLogs().AppendEmpty()
		w.putResource(resource.Resource())
		scope := resource.ScopeLogs().AppendEmpty()
		for _, r := range records {
			line := scope.LogRecords().AppendEmpty()
			line.SetTimestamp(r.time)
			line.Body().SetStr(fmt.Sprintf("payment %d of batch %d was settled", r.checksum, r.sequence))
			r.putAttributes(line.Attributes())
		}
		body, _ = new(plog.ProtoMarshaler).MarshalLogs(logs)
	case client.Traces:
		traces := ptrace.NewTraces()
		resource := traces.ResourceSpans().AppendEmpty()
		w.putResource(resource.Resource())
		scope := resource.ScopeSpans().AppendEmpty()
		for _, r := range records {
			span, id := scope.Spans().AppendEmpty(), binary.BigEndian.AppendUint64(nil, uint64(r.time))
			span.SetName("settle")
			span.SetSpanID(pcommon.SpanID(id))
			span.SetTraceID(pcommon.TraceID(binary.BigEndian.AppendUint64(id, uint64(w.index))))
			span.SetStartTimestamp(r.time - pcommon.Timestamp(r.checksum))
			span.SetEndTimestamp(r.time)
			r.putAttributes(span.Attributes())
		}
		body, _ = new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	case client.Metrics:
		metrics := pmetric.NewMetrics()
		resource := metrics.ResourceMetrics().AppendEmpty()
		w.putResource(resource.Resource())
		metric := resource.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
		metric.SetName("settled")
		points := metric.SetEmptyGauge().DataPoints()
		for _, r := range records {
			point := points.AppendEmpty()
			point.SetTimestamp(r.time)
			point.SetIntValue(r.checksum)
			// The checksum is the value, so that a batch is one series.
			point.Attributes().PutInt("sequence", r.sequence)
		}
		body, _ = new(pmetric.ProtoMarshaler).MarshalMetrics(metrics)
	}
	return body
}
