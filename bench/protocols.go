package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/prometheus/prompb"
	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

// protocol is a way to send a corpus.
type protocol string

const (
	protocolProtobuf    protocol = "protobuf"
	protocolJSON        protocol = "json"
	protocolGRPC        protocol = "grpc"
	protocolRemoteWrite protocol = "remote-write"
)

const refusalDelay = 100 * time.Millisecond

var protocolHeaders = map[protocol]http.Header{
	protocolProtobuf:    {"Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"zstd"}},
	protocolJSON:        {"Content-Type": {"application/json"}, "Content-Encoding": {"zstd"}},
	protocolGRPC:        {"Content-Type": {"application/grpc"}, "Grpc-Encoding": {"zstd"}, "Te": {"trailers"}},
	protocolRemoteWrite: {"Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"snappy"}},
}

// listIngestURLs returns the endpoint of each node.
func (c *localCluster) listIngestURLs(format protocol, signal model.Signal) (urls []string) {
	grpcServices := [model.SignalCount]string{
		"metrics.v1.MetricsService", "trace.v1.TraceService", "logs.v1.LogsService",
	}
	for _, node := range c.Nodes {
		switch format {
		case protocolGRPC:
			scheme, _, _ := strings.Cut(node.URL, ":")
			urls = append(urls,
				scheme+"://"+node.GRPCAddress+"/opentelemetry.proto.collector."+grpcServices[signal]+"/Export")
		case protocolRemoteWrite:
			urls = append(urls, node.URL+"/prometheus/api/v1/write")
		default:
			urls = append(urls, node.URL+"/v1/"+signal.String())
		}
	}
	return urls
}

// convertCorpus returns input with the bodies of another protocol. Remote write gets only gauges and sums.
func convertCorpus(input *corpus, format protocol, signal model.Signal) (*corpus, error) {
	if format == protocolProtobuf {
		return input, nil
	}
	compressor, err := zstd.NewWriter(nil)
	if err != nil {
		return nil, err
	}
	output := &corpus{requests: make([]*corpusRequest, len(input.requests)), recordCount: input.recordCount}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, request := range input.requests {
		convertedRequest := &corpusRequest{source: request.source}
		output.requests[index] = convertedRequest
		group.Go(func() error {
			if format == protocolGRPC {
				convertedRequest.body = append(binary.BigEndian.AppendUint32([]byte{1}, uint32(len(request.body))),
					request.body...)
				return nil
			}
			payload, err := otlp.Decompress(nil, otlp.EncodingZstd, request.body, otlp.MaxPayloadBytes)
			if err != nil {
				return err
			}
			if format == protocolJSON {
				payload, err = convertToJSON(signal, payload)
				convertedRequest.body = bytes.Clone(compressor.EncodeAll(payload, nil))
				return err
			}
			payload, sampleCount, err := convertToRemoteWrite(payload)
			convertedRequest.body = bytes.Clone(snappy.Encode(nil, payload))
			output.rowCount.Add(int64(sampleCount))
			return err
		})
	}
	err = group.Wait()
	if format == protocolRemoteWrite {
		output.recordCount = output.rowCount.Load()
	} else {
		output.rowCount.Store(input.rowCount.Load())
	}
	return output, err
}

func transcode[Data any](
	payload []byte, decode func([]byte) (Data, error), encode func(Data) ([]byte, error),
) ([]byte, error) {
	data, err := decode(payload)
	if err != nil {
		return nil, err
	}
	return encode(data)
}

func convertToJSON(signal model.Signal, payload []byte) ([]byte, error) {
	switch signal {
	case model.Metrics:
		return transcode(payload, (&pmetric.ProtoUnmarshaler{}).UnmarshalMetrics,
			(&pmetric.JSONMarshaler{}).MarshalMetrics)
	case model.Traces:
		return transcode(payload, (&ptrace.ProtoUnmarshaler{}).UnmarshalTraces, (&ptrace.JSONMarshaler{}).MarshalTraces)
	default:
		return transcode(payload, (&plog.ProtoUnmarshaler{}).UnmarshalLogs, (&plog.JSONMarshaler{}).MarshalLogs)
	}
}

// convertToRemoteWrite converts a request with one resource and one scope.
func convertToRemoteWrite(payload []byte) (data []byte, sampleCount int, err error) {
	metrics, err := (&pmetric.ProtoUnmarshaler{}).UnmarshalMetrics(payload)
	if err != nil {
		return nil, 0, err
	}
	resource := metrics.ResourceMetrics().At(0)
	getAttribute := func(key string) string {
		value, _ := resource.Resource().Attributes().Get(key)
		return value.Str()
	}
	var request prompb.WriteRequest
	for _, metric := range resource.ScopeMetrics().At(0).Metrics().All() {
		points := pmetric.NewNumberDataPointSlice()
		if metric.Type() == pmetric.MetricTypeSum {
			points = metric.Sum().DataPoints()
		} else if metric.Type() == pmetric.MetricTypeGauge {
			points = metric.Gauge().DataPoints()
		}
		for _, point := range points.All() {
			labels := []prompb.Label{
				{Name: "__name__", Value: strings.ReplaceAll(metric.Name(), ".", "_")},
				{Name: "job", Value: getAttribute("service.name")},
				{Name: "instance", Value: getAttribute("host.name")},
				{Name: "version", Value: getAttribute("service.version")},
			}
			point.Attributes().Range(func(key string, value pcommon.Value) bool {
				labels = append(labels, prompb.Label{Name: strings.ReplaceAll(key, ".", "_"), Value: value.AsString()})
				return true
			})
			slices.SortFunc(labels, func(a, b prompb.Label) int { return strings.Compare(a.Name, b.Name) })
			sample := prompb.Sample{
				Value:     point.DoubleValue() + float64(point.IntValue()),
				Timestamp: point.Timestamp().AsTime().UnixMilli(),
			}
			request.Timeseries = append(request.Timeseries,
				prompb.TimeSeries{Labels: labels, Samples: []prompb.Sample{sample}})
		}
	}
	data, err = request.Marshal()
	return data, len(request.Timeseries), err
}

// replayCorpus sends each source's requests in order, with X-Source-Id as the only batch header, to urls in rotation.
func replayCorpus(
	ctx context.Context, input *corpus, format protocol, urls []string, connectionCount int,
) (loadgen.LatencySummary, error) {
	transport := &http.Transport{MaxIdleConnsPerHost: connectionCount, WriteBufferSize: 64 << 10}
	defer transport.CloseIdleConnections()
	if format == protocolGRPC {
		transport.Protocols = &http.Protocols{}
		transport.Protocols.SetUnencryptedHTTP2(true)
	}
	queues := make([][]*corpusRequest, connectionCount)
	for _, request := range input.requests {
		index := xxh3.HashString(request.source) % uint64(len(queues))
		queues[index] = append(queues[index], request)
	}
	var latencies loadgen.LatencyRecorder
	group, ctx := errgroup.WithContext(ctx)
	for queueIndex, queue := range queues {
		group.Go(func() error {
			for index, request := range queue {
				url := urls[(queueIndex+index)%len(urls)]
				if err := postWithRetries(ctx, transport, url, protocolHeaders[format], request, &latencies); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := group.Wait()
	return latencies.Summarize(), err
}

var errRefused = errors.New("retryable refusal")

// postWithRetries repeats a refused request for retryTimeout, and records the time until its acknowledgement.
func postWithRetries(
	ctx context.Context, transport *http.Transport, url string, header http.Header, batch *corpusRequest,
	latencies *loadgen.LatencyRecorder,
) error {
	startTime := time.Now()
	err := postBatch(ctx, transport, url, header, batch)
	for errors.Is(err, errRefused) && time.Since(startTime) < retryTimeout && admission.Sleep(ctx, refusalDelay) == nil {
		err = postBatch(ctx, transport, url, header, batch)
	}
	if err == nil {
		latencies.Record(time.Since(startTime))
	}
	return err
}

func postBatch(
	ctx context.Context, transport *http.Transport, url string, header http.Header, batch *corpusRequest,
) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(batch.body))
	if err != nil {
		return err
	}
	request.Header = header.Clone()
	if batch.source != "" {
		request.Header.Set("X-Source-Id", batch.source)
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	const grpcOK, grpcUnavailable = "0", "14"
	grpcStatus := cmp.Or(response.Header.Get("Grpc-Status"), response.Trailer.Get("Grpc-Status"), grpcOK)
	switch {
	case response.StatusCode == http.StatusTooManyRequests || response.StatusCode == http.StatusServiceUnavailable ||
		grpcStatus == grpcUnavailable:
		return fmt.Errorf("%w from %s: %q", errRefused, url, body)
	case response.StatusCode/100 != 2 || grpcStatus != grpcOK:
		return fmt.Errorf("%s answered status=%d, grpc_status=%s: %q", url, response.StatusCode, grpcStatus, body)
	}
	return err
}
