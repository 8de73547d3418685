package otlpapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	collectorpb "go.opentelemetry.io/proto/otlp/collector/logs/v1"
	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	grpcgzip "google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/wire"
)

// oneValidLog has one valid record and one whose time is in milliseconds.
const oneValidLog = `{"resourceLogs":[{"scopeLogs":[{"logRecords":[
	{"timeUnixNano":1.8e18},{"timeUnixNano":1.8e12}]}]}]}`

func mustSucceed[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// decodingIngester decodes batches without storing them. The tenant name selects an error of Admit.
type decodingIngester struct {
	openTicketCount atomic.Int64

	mutex       sync.Mutex
	lastRequest ingest.Request
}

var admissionErrors = map[string]error{
	"throttled": &model.Error{
		Code: model.CodeRateLimited, Message: "over 100% of the rate é\xff", RetryAfter: 3 * time.Second,
	},
	"gap":       &model.Error{Code: model.CodeUnavailable, Message: "sequence gap", ExpectedSequence: 7},
	"conflict":  model.Errorf(model.CodeConflict, "different payload"),
	"disk-full": errors.New("no space left on device"),
}

func (i *decodingIngester) Admit(_ context.Context, tenant string, _ model.Signal, _ int64) (*decodingIngester, error) {
	if err := admissionErrors[tenant]; err != nil {
		return nil, err
	}
	i.openTicketCount.Add(1)
	return i, nil
}

func (i *decodingIngester) Grow(int64) error { return nil }
func (i *decodingIngester) Release()         { i.openTicketCount.Add(-1) }

func (i *decodingIngester) Write(_ context.Context, request ingest.Request) (ingest.Result, error) {
	payload, err := otlp.Decompress(nil, request.Encoding, request.Body, otlp.MaxPayloadBytes)
	if err == nil {
		payload, err = request.Syntax.Convert(request.Signal, payload, nil, nil)
	}
	if err != nil {
		return ingest.Result{}, err
	}
	batch, err := otlp.Decode(payload, otlp.Options{Format: request.Format, Signal: request.Signal, MinTime: 1e18})
	if err != nil {
		return ingest.Result{}, err
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.lastRequest, i.lastRequest.Body = request, nil
	return ingest.Result{
		Duplicate: request.BatchID == "retry", Sequence: request.Sequence,
		Position:      model.LogPosition{Shard: 1, Index: 2},
		RejectedCount: batch.RejectedCount, RejectedMessage: batch.RejectedMessage, SampleCount: batch.SampleCount,
		PreferredURL: "http://leader", ShouldReconnect: request.BatchID == "reconnect",
	}, nil
}

func (i *decodingIngester) expectLastRequest(t *testing.T, expected ingest.Request) {
	t.Helper()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	expected.RemoteAddress = i.lastRequest.RemoteAddress
	if difference := cmp.Diff(expected, i.lastRequest); difference != "" {
		t.Errorf("request (-expected +actual):\n%s", difference)
	}
}

func startServers(
	t *testing.T, keyring *auth.Keyring,
) (ingester *decodingIngester, url string, logs collectorpb.LogsServiceClient) {
	t.Helper()
	ingester = &decodingIngester{}
	router := api.NewRouter(api.Options{Keyring: keyring})
	Register(router, ingester)
	t.Cleanup(func() {
		if count := ingester.openTicketCount.Load(); count != 0 {
			t.Errorf("%d tickets were not released", count)
		}
	})
	httpServer := httptest.NewServer(router)
	t.Cleanup(httpServer.Close)
	_, connection := startGRPCServer(t, router)
	return ingester, httpServer.URL, collectorpb.NewLogsServiceClient(connection)
}

func startGRPCServer(t *testing.T, router *api.Router) (*httptest.Server, *grpc.ClientConn) {
	server := httptest.NewUnstartedServer(nil)
	server.Config = NewGRPCServer(router, nil, slog.Default())
	server.Listener = CoalesceWrites(server.Listener)
	server.Start()
	connection := mustSucceed(grpc.NewClient("passthrough:///"+server.Listener.Addr().String(),
		grpc.WithTransportCredentials(insecure.NewCredentials())))
	t.Cleanup(func() {
		connection.Close()
		server.Close()
	})
	return server, connection
}

type response struct {
	statusCode int
	header     http.Header
	body       []byte
}

// sendRequest takes header names and values in turn.
func sendRequest(t *testing.T, url string, body io.Reader, headers ...string) response {
	t.Helper()
	request := mustSucceed(http.NewRequestWithContext(t.Context(), http.MethodPost, url, body))
	request.Header.Set("Content-Type", mediaTypeProtobuf)
	for ; len(headers) > 0; headers = headers[2:] {
		request.Header.Set(headers[0], headers[1])
	}
	httpResponse, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer httpResponse.Body.Close()
	return response{httpResponse.StatusCode, httpResponse.Header, mustSucceed(io.ReadAll(httpResponse.Body))}
}

func compressGzip(payload []byte) []byte {
	var compressedBody bytes.Buffer
	writer := gzip.NewWriter(&compressedBody)
	mustSucceed(writer.Write(payload))
	writer.Close()
	return compressedBody.Bytes()
}

func compressZstd(payload []byte) []byte {
	return mustSucceed(zstd.NewWriter(nil)).EncodeAll(payload, nil)
}

func TestHTTPAcknowledgement(t *testing.T) {
	ingester, url, _ := startServers(t, nil)
	payload := mustSucceed(otlp.ConvertJSON(model.Logs, []byte(oneValidLog)))
	// Without Content-Length.
	reply := sendRequest(t, url+"/v1/logs", io.MultiReader(bytes.NewReader(compressZstd(payload))),
		"Content-Encoding", "zstd", "X-Scope-OrgID", "payments", "X-Source-Id", "host", "X-Source-Session", "session",
		"X-Batch-Sequence", "5", "X-Watermark", "2027-01-15T13:30:00+05:30", "X-Source-Closed", "true")
	ingester.expectLastRequest(t, ingest.Request{
		Tenant: "payments", Signal: model.Logs, Encoding: otlp.EncodingZstd, Source: "host",
		Session: "session", Sequence: 5,
		Watermark: 1.8e18, HasWatermark: true, Closed: true,
	})
	var exportResponse collectorpb.ExportLogsServiceResponse
	if reply.header.Get("X-Batch-Status") != "stored" || reply.header.Get("X-Batch-Sequence") != "5" ||
		reply.header.Get("X-Commit-Token") == "" ||
		reply.header.Get("X-Preferred-Node-Url") != "http://leader" ||
		proto.Unmarshal(reply.body, &exportResponse) != nil ||
		exportResponse.GetPartialSuccess().GetRejectedLogRecords() != 1 {
		t.Errorf("protobuf response = %+v", reply)
	}

	reply = sendRequest(t, url+"/v1/logs", bytes.NewReader(compressGzip([]byte(oneValidLog))),
		"Content-Type", "Application/JSON; charset=utf-8", "Content-Encoding", "GZIP", "X-Batch-Id", "retry")
	if reply.header.Get("X-Batch-Status") != "duplicate" || protojson.Unmarshal(reply.body, &exportResponse) != nil ||
		exportResponse.GetPartialSuccess().GetRejectedLogRecords() != 1 ||
		!strings.Contains(exportResponse.GetPartialSuccess().GetErrorMessage(), "expected Unix nanoseconds") {
		t.Errorf("JSON response = %+v", reply)
	}
	for contentType, expectedBody := range map[string]string{mediaTypeProtobuf: "", mediaTypeJSON: "{}\n", "": ""} {
		reply = sendRequest(t, url+"/v1/traces", nil, "Content-Type", contentType)
		if reply.statusCode != http.StatusOK || string(reply.body) != expectedBody {
			t.Errorf("empty body of Content-Type=%q: %+v", contentType, reply)
		}
	}
}

func TestHTTPRefusals(t *testing.T) {
	_, url, _ := startServers(t, nil)
	payload := mustSucceed(otlp.ConvertJSON(model.Logs, []byte(oneValidLog)))
	oversizedPayload := make([]byte, otlp.MaxPayloadBytes+1)
	testCases := []struct {
		name            string
		body            io.Reader
		headers         []string
		expectedStatus  int
		expectedMessage string
	}{
		{"truncated protobuf", bytes.NewReader(payload[:len(payload)-1]), nil, 400, "truncated or malformed"},
		{"JSON labeled as protobuf", strings.NewReader(oneValidLog), nil, 400, "truncated or malformed"},
		{"truncated JSON", strings.NewReader(oneValidLog[:40]), []string{"Content-Type", mediaTypeJSON},
			400, "offset=40"},
		{"truncated gzip", bytes.NewReader(compressGzip(payload)[:20]), []string{"Content-Encoding", "gzip"},
			400, "not valid gzip"},
		{"uncompressed zstd", bytes.NewReader(payload), []string{"Content-Encoding", "zstd"}, 400, "not valid zstd"},
		{"sequence zero", nil, []string{"X-Batch-Sequence", "0"}, 400, `X-Batch-Sequence="0"`},
		{"watermark", nil, []string{"X-Watermark", "noon"}, 400, `X-Watermark: time="noon"`},
		{"closed", nil, []string{"X-Source-Closed", "yes"}, 400, `X-Source-Closed="yes"`},
		{"unknown encoding", nil, []string{"Content-Encoding", "br"}, 415, `Content-Encoding="br"`},
		{"unknown media type", nil, []string{"Content-Type", "text/plain"}, 415, `Content-Type="text/plain"`},
		{"oversized", bytes.NewReader(oversizedPayload), nil, 413, "limit_bytes=67108864"},
		{"oversized and chunked", io.MultiReader(bytes.NewReader(oversizedPayload)), nil, 413, "limit_bytes=67108864"},
		{"gzip bomb", bytes.NewReader(compressGzip(oversizedPayload)), []string{"Content-Encoding", "gzip"},
			413, "decompressed"},
		{"zstd bomb", bytes.NewReader(compressZstd(oversizedPayload)), []string{"Content-Encoding", "zstd"},
			413, "decompressed"},
		{"conflict", nil, []string{"X-Scope-OrgID", "conflict"}, 409, "different payload"},
		{"throttled with a large body",
			bytes.NewReader(oversizedPayload[:8<<20]), []string{"X-Scope-OrgID", "throttled"}, 429, "rate"},
		{"sequence gap", nil, []string{"X-Scope-OrgID", "gap"}, 503, "gap"},
		{"unclassified error", nil, []string{"X-Scope-OrgID", "disk-full"}, 503, "no space"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			reply := sendRequest(t, url+"/v1/logs", testCase.body, testCase.headers...)
			unmarshal, statusMessage := proto.Unmarshal, &statuspb.Status{}
			if reply.header.Get("Content-Type") == mediaTypeJSON {
				unmarshal = protojson.Unmarshal
			}
			isRetryable := testCase.expectedStatus == 429 || testCase.expectedStatus == 503
			if unmarshal(reply.body, statusMessage) != nil || reply.statusCode != testCase.expectedStatus ||
				!strings.Contains(statusMessage.GetMessage(), testCase.expectedMessage) ||
				(reply.header.Get("Retry-After") != "") != isRetryable ||
				(reply.header.Get("X-Expected-Sequence") == "7") != (testCase.name == "sequence gap") {
				t.Errorf("response = %d %v %q, expected %d with %q",
					reply.statusCode, reply.header, reply.body, testCase.expectedStatus, testCase.expectedMessage)
			}
		})
	}
}

func TestBodyShorterThanContentLengthIsRefused(t *testing.T) {
	_, url, _ := startServers(t, nil)
	connection := mustSucceed(
		new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(url, "http://"))).(*net.TCPConn)
	defer connection.Close()
	mustSucceed(fmt.Fprint(connection,
		"POST /v1/logs HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: 100\r\n\r\n{}"))
	if err := connection.CloseWrite(); err != nil {
		t.Fatal(err)
	}
	reply := string(mustSucceed(io.ReadAll(connection)))
	if !strings.HasPrefix(reply, "HTTP/1.1 503") || !strings.Contains(reply, "received_bytes=2") {
		t.Errorf("response = %q, expected 503 with received_bytes=2", reply)
	}
}

func TestGRPCAcknowledgement(t *testing.T) {
	ingester, _, logs := startServers(t, nil)
	var request collectorpb.ExportLogsServiceRequest
	if err := protojson.Unmarshal([]byte(oneValidLog), &request); err != nil {
		t.Fatal(err)
	}
	var header metadata.MD
	ctx := metadata.AppendToOutgoingContext(t.Context(), "x-source-id", "host", "x-batch-sequence", "9")
	reply := mustSucceed(logs.Export(ctx, &request, grpc.UseCompressor(grpcgzip.Name), grpc.Header(&header)))
	ingester.expectLastRequest(t, ingest.Request{
		Tenant: "default", Signal: model.Logs, Encoding: otlp.EncodingGzip, Source: "host", Sequence: 9,
	})
	if reply.GetPartialSuccess().GetRejectedLogRecords() != 1 || !cmp.Equal(header["x-batch-sequence"], []string{"9"}) {
		t.Errorf("response = %v with metadata %v", reply, header)
	}
	reply = mustSucceed(logs.Export(ctx, &collectorpb.ExportLogsServiceRequest{}))
	if reply.GetPartialSuccess() != nil {
		t.Errorf("response to an empty request = %v", reply)
	}
}

func TestGRPCRefusals(t *testing.T) {
	_, _, logs := startServers(t, nil)
	testCases := []struct {
		tenant        string
		sizeBytes     int
		compressor    string
		expectedCode  codes.Code
		expectedDelay time.Duration
	}{
		{"throttled", 4 << 20, "", codes.Unavailable, 3 * time.Second},
		{"disk-full", 0, "", codes.Unavailable, time.Second},
		{"conflict", 0, "", codes.AlreadyExists, 0},
		{"large", 8 << 20, "", codes.OK, 0},
		{"oversized", otlp.MaxPayloadBytes, "", codes.ResourceExhausted, 0},
		{"bomb", otlp.MaxPayloadBytes, grpcgzip.Name, codes.ResourceExhausted, 0},
	}
	for _, testCase := range testCases {
		request := collectorpb.ExportLogsServiceRequest{ResourceLogs: []*logspb.ResourceLogs{{}}}
		request.ProtoReflect().SetUnknown(wire.AppendDelimitedField(nil, 100, make([]byte, testCase.sizeBytes)))
		_, err := logs.Export(metadata.AppendToOutgoingContext(t.Context(), "x-scope-orgid", testCase.tenant), &request,
			grpc.UseCompressor(testCase.compressor))
		var delay time.Duration
		for _, detail := range status.Convert(err).Details() {
			delay = detail.(*errdetails.RetryInfo).GetRetryDelay().AsDuration()
		}
		if status.Code(err) != testCase.expectedCode || delay != testCase.expectedDelay {
			t.Errorf("tenant=%s: %v with delay=%s, expected %s with %s",
				testCase.tenant, err, delay, testCase.expectedCode, testCase.expectedDelay)
		}
	}
}

func TestGRPCAuthentication(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys")
	ingestKey := mustSucceed(auth.CreateKey(path, "writer", "payments", []auth.Scope{auth.ScopeIngest}))
	readKey := mustSucceed(auth.CreateKey(path, "reader", "payments", []auth.Scope{auth.ScopeRead}))
	ingester, _, logs := startServers(t, mustSucceed(auth.OpenKeyring(path)))
	for key, expectedCode := range map[string]codes.Code{
		"": codes.Unauthenticated, readKey: codes.PermissionDenied, ingestKey: codes.OK,
	} {
		_, err := logs.Export(metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+key),
			&collectorpb.ExportLogsServiceRequest{})
		if status.Code(err) != expectedCode {
			t.Errorf("Export() = %v, expected %s", err, expectedCode)
		}
	}
	ingester.expectLastRequest(t, ingest.Request{Tenant: "payments", Signal: model.Logs})
}

func TestRemoteWriteStatuses(t *testing.T) {
	_, url, _ := startServers(t, nil)
	const version2 = mediaTypeProtobuf + ";proto=io.prometheus.write.v2.Request"
	valid1 := snappy.Encode(nil, mustSucceed((&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{
		{Labels: []prompb.Label{{Name: "__name__", Value: "m"}}, Samples: []prompb.Sample{{Timestamp: 1.8e12}}},
	}}).Marshal()))
	partial2 := snappy.Encode(nil,
		mustSucceed((&writev2.Request{Symbols: []string{"", "__name__", "m"}, Timeseries: []writev2.TimeSeries{
			{LabelsRefs: []uint32{1, 2}, Samples: []writev2.Sample{{Timestamp: 1.8e12}, {Timestamp: 1.8e12 + 1}}},
			{LabelsRefs: []uint32{1, 9}, Samples: []writev2.Sample{{Timestamp: 1.8e12}}},
		}}).Marshal()))
	testCases := []struct {
		body                          []byte
		headers                       []string
		expectedStatus                int
		expectedWritten, expectedText string
	}{
		{valid1, []string{"Content-Encoding", "snappy"}, 200, "1", ""},
		{partial2, []string{"Content-Type", version2}, 400,
			"2", "rejected_count=1, the first because symbol reference=9"},
		{valid1, []string{"Content-Type", version2}, 400, "0", "version 1.0"},
		{valid1, []string{"Content-Type", mediaTypeProtobuf + ";proto=v3"}, 415, "0", "proto=v3"},
		{valid1, []string{"X-Scope-OrgID", "throttled"}, 503, "0", "rate"},
		{[]byte{0xff, 0xff, 0xff, 0x7f, 0}, nil, 413, "0", "decompressed"},
	}
	for _, testCase := range testCases {
		reply := sendRequest(t, url+"/prometheus/api/v1/write", bytes.NewReader(testCase.body), testCase.headers...)
		if reply.statusCode != testCase.expectedStatus ||
			reply.header.Get(samplesWrittenHeader) != testCase.expectedWritten ||
			!bytes.Contains(reply.body, []byte(testCase.expectedText)) {
			t.Errorf("response = %d %v %q, expected %+v", reply.statusCode, reply.header, reply.body, testCase)
		}
	}
}

func TestSecondMessageOfAUnaryCallIsRefused(t *testing.T) {
	ingester := &decodingIngester{}
	router := api.NewRouter(api.Options{})
	Register(router, ingester)
	request := httptest.NewRequest(http.MethodPost, grpcPaths[model.Logs], bytes.NewReader(make([]byte, 2*grpcPrefixSize)))
	request.Header.Set("Content-Type", mediaTypeGRPC)
	response := httptest.NewRecorder()
	router.ServeHTTP(response, request)
	if actual := response.Header().Get("Grpc-Status"); actual != fmt.Sprint(int(codes.InvalidArgument)) {
		t.Errorf("grpc-status=%q, expected %d", actual, codes.InvalidArgument)
	}
}
