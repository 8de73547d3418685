package main

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	maxSteadyRequestsInFlight = 4096
	steadyGeneratorCount      = 4
	gatewayBatchTimeout       = 200 * time.Millisecond // The default of the Collector's batch processor.
)

// steadyLoad is one partition of the fleet, sent in real time.
type steadyLoad struct {
	protocolName     string
	encoding         string
	scale            float64
	seed             uint64
	partitionCount   int
	batchRecordCount int
	connectionCount  int
	duration         time.Duration
	namesSources     bool

	mutex             sync.Mutex
	gatewayBatches    [model.SignalCount]steadyBatch
	gatewayBatchCount int
}

type steadyBatch struct {
	corpusRequest
	connectionIndex int
	sendTimeNanos   int64
}

// steadyTarget is a cluster with the connections to it.
type steadyTarget struct {
	name       string
	cluster    *localCluster
	urls       [model.SignalCount][]string
	transports []*http.Transport
	latencies  loadgen.LatencyRecorder
}

func (l *steadyLoad) register(flags *pflag.FlagSet) {
	flags.StringVar(&l.protocolName, "protocol", string(protocolProtobuf), "protobuf, grpc or remote-write")
	flags.StringVar(&l.encoding, "encoding", "zstd", "zstd or gzip; remote write uses snappy")
	flags.Float64Var(&l.scale, "scale", 1, "size of the fleet, as a fraction of 60,000 hosts and 4,000 services")
	flags.Uint64Var(&l.seed, "seed", 1, "seed of the simulated fleet")
	flags.IntVar(&l.partitionCount, "partitions", 8, "send the first of this many partitions of the hosts")
	flags.IntVar(&l.batchRecordCount, "batch-records", 0,
		"concatenate the batches of hosts up to this many records, as a gateway does")
	flags.IntVar(&l.connectionCount, "connections", 256, "number of independent clients")
	flags.DurationVar(&l.duration, "duration", 10*time.Minute, "duration of the load")
	flags.BoolVar(&l.namesSources, "name-sources", false, "send X-Source-Id with the batches of hosts")
}

func (l *steadyLoad) validate() error {
	if format := protocol(l.protocolName); protocolHeaders[format] == nil || format == protocolJSON {
		return fmt.Errorf("protocol=%q is not one of protobuf, grpc, remote-write", format)
	}
	if l.encoding != "zstd" && l.encoding != "gzip" {
		return fmt.Errorf("encoding=%q is not zstd or gzip", l.encoding)
	}
	if l.partitionCount < 1 || l.connectionCount < 1 {
		return fmt.Errorf("partitions=%d and connections=%d must be positive", l.partitionCount, l.connectionCount)
	}
	return nil
}

func (l *steadyLoad) newTarget(name string, cluster *localCluster) *steadyTarget {
	target := &steadyTarget{name: name, cluster: cluster}
	for _, signal := range model.Signals {
		target.urls[signal] = cluster.listIngestURLs(protocol(l.protocolName), signal)
	}
	for range l.connectionCount {
		transport := &http.Transport{
			MaxIdleConnsPerHost: 16, WriteBufferSize: 32 << 10, TLSClientConfig: cluster.GetClientTLS(),
		}
		if protocol(l.protocolName) == protocolGRPC {
			transport.Protocols = &http.Protocols{}
			transport.Protocols.SetUnencryptedHTTP2(true)
			transport.Protocols.SetHTTP2(true)
		}
		target.transports = append(target.transports, transport)
	}
	return target
}

// The Collector uses the standard library's gzip, at its default level.
var gzipWriters = sync.Pool{New: func() any { return gzip.NewWriter(nil) }}

// newEncoder returns the header of all requests, and a function that returns the body for a payload.
func (l *steadyLoad) newEncoder() (http.Header, func(payload []byte) []byte, error) {
	format := protocol(l.protocolName)
	header := protocolHeaders[format].Clone()
	if format == protocolRemoteWrite {
		return header, func(payload []byte) []byte { return snappy.Encode(nil, payload) }, nil
	}
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	appendCompressed := func(body, payload []byte) []byte {
		if l.encoding == "zstd" {
			return compressor.EncodeAll(payload, body)
		}
		writer, buffer := gzipWriters.Get().(*gzip.Writer), bytes.NewBuffer(body)
		defer gzipWriters.Put(writer)
		writer.Reset(buffer)
		_, _ = writer.Write(payload) // A bytes.Buffer accepts every write.
		_ = writer.Close()
		return buffer.Bytes()
	}
	if format != protocolGRPC {
		header.Set("Content-Encoding", l.encoding)
		return header, func(payload []byte) []byte { return appendCompressed(nil, payload) }, err
	}
	header.Set("Grpc-Encoding", l.encoding)
	return header, func(payload []byte) []byte {
		body := appendCompressed([]byte{1, 0, 0, 0, 0}, payload)
		binary.BigEndian.PutUint32(body[1:], uint32(len(body)-5))
		return body
	}, err
}

// addToGatewayBatch returns the concatenated batch of signal once it is full or has timed out, and else an empty one.
func (l *steadyLoad) addToGatewayBatch(signal model.Signal, batch steadyBatch) (full steadyBatch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	pending := &l.gatewayBatches[signal]
	pending.sendTimeNanos = cmp.Or(pending.sendTimeNanos, batch.sendTimeNanos)
	pending.body, pending.recordCount = append(pending.body, batch.body...), pending.recordCount+batch.recordCount
	if pending.recordCount >= l.batchRecordCount || batch.sendTimeNanos-pending.sendTimeNanos >= int64(gatewayBatchTimeout) {
		l.gatewayBatchCount++
		full, *pending = *pending, steadyBatch{connectionIndex: l.gatewayBatchCount}
	}
	return full
}

// send returns the number of records once every target has acknowledged all of them.
func (l *steadyLoad) send(ctx context.Context, targets []*steadyTarget) (int64, error) {
	fleet, err := loadgen.NewFleet(loadgen.Config{Seed: l.seed, Scale: l.scale})
	if err != nil {
		return 0, err
	}
	header, encodeBody, err := l.newEncoder()
	if err != nil {
		return 0, err
	}
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(maxSteadyRequestsInFlight)
	startTime := time.Now()
	var recordCount atomic.Int64
	_, err = fleet.Generate(ctx, loadgen.GenerateOptions{
		Times:        model.TimeRange{Start: startTime.UnixNano(), End: startTime.Add(l.duration).UnixNano()},
		ConstantRate: true, Partition: loadgen.Partition{Count: l.partitionCount}, WorkerCount: steadyGeneratorCount,
		BeforeTick: func(endNanos int64) bool { return admission.Sleep(ctx, time.Until(time.Unix(0, endNanos))) == nil },
	}, func(generated *loadgen.Batch) error {
		batch, err := l.convertBatch(generated)
		if err != nil || batch.recordCount == 0 {
			return err
		}
		recordCount.Add(int64(batch.recordCount))
		batch.body = encodeBody(batch.body)
		signal := generated.Signal
		for index := range targets { // Neither target is always the first.
			target := targets[(index+batch.connectionIndex)%len(targets)]
			requests.Go(func() error { return target.post(ctx, signal, header, &batch) })
		}
		return nil
	})
	err = errors.Join(requests.Wait(), err)
	return recordCount.Load(), err
}

// convertBatch returns the uncompressed batch to send next, which can be empty.
func (l *steadyLoad) convertBatch(generated *loadgen.Batch) (batch steadyBatch, err error) {
	isRemoteWrite := protocol(l.protocolName) == protocolRemoteWrite
	if generated.RecordCount == 0 || isRemoteWrite && generated.Signal != model.Metrics {
		return batch, nil
	}
	batch.body, batch.recordCount = generated.Payload, generated.RecordCount
	batch.connectionIndex, batch.sendTimeNanos = generated.SourceIndex/l.partitionCount, generated.SendTime
	if l.namesSources {
		batch.source = generated.Source
	}
	if isRemoteWrite {
		batch.body, batch.recordCount, err = convertToRemoteWrite(generated.Payload)
	}
	if err == nil && l.batchRecordCount > 0 {
		batch = l.addToGatewayBatch(generated.Signal, batch)
	}
	return batch, err
}

func (t *steadyTarget) post(ctx context.Context, signal model.Signal, header http.Header, batch *steadyBatch) error {
	index, urls := batch.connectionIndex%len(t.transports), t.urls[signal]
	return postWithRetries(ctx, t.transports[index], urls[index%len(urls)], header, &batch.corpusRequest, &t.latencies)
}
