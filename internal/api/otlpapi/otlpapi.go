// Package otlpapi serves the ingest protocols: OTLP/HTTP, OTLP/gRPC, Prometheus remote write and Loki push.
// All admit a request before they read its body, and pass the body on still compressed.
package otlpapi

import (
	"context"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

const (
	// discardTimeout bounds how long the body of a refused request is read and discarded.
	discardTimeout = 5 * time.Second

	initialBodyBytes   = 64 << 10
	bodyGrowthFactor   = 4
	maxPooledBodyBytes = 1 << 20
)

// Ticket is the memory reserved for one request.
type Ticket interface {
	Grow(byteCount int64) error
	Release()
}

// Ingester stores batches. *ingest.Service implements it.
type Ingester[T Ticket] interface {
	Admit(ctx context.Context, tenant string, signal model.Signal, contentLength int64) (T, error)
	Write(ctx context.Context, request ingest.Request) (ingest.Result, error)
}

type handler struct {
	admit func(ctx context.Context, tenant string, signal model.Signal, contentLength int64) (Ticket, error)
	write func(ctx context.Context, request ingest.Request) (ingest.Result, error)
}

const remoteWritePath = "/prometheus/api/v1/write"

var httpPaths = [model.SignalCount]string{
	model.Metrics: "/v1/metrics", model.Traces: "/v1/traces", model.Logs: "/v1/logs",
}

// Register adds the routes of all ingest protocols. The gRPC routes need an HTTP/2 server, such as NewGRPCServer's.
func Register[T Ticket](router *api.Router, ingester Ingester[T]) {
	h := &handler{
		admit: func(ctx context.Context, tenant string, signal model.Signal, contentLength int64) (Ticket, error) {
			return ingester.Admit(ctx, tenant, signal, contentLength)
		},
		write: ingester.Write,
	}
	for _, signal := range model.Signals {
		router.Handle("POST "+httpPaths[signal], api.ScopeIngest, writeHTTPError,
			func(writer http.ResponseWriter, request *http.Request) error {
				return h.serveHTTP(writer, request, signal)
			})
		router.Handle("POST "+grpcPaths[signal], api.ScopeIngest, writeGRPCError,
			func(writer http.ResponseWriter, request *http.Request) error {
				return h.serveGRPC(writer, request, signal)
			})
	}
	router.Handle("POST "+remoteWritePath, api.ScopeIngest, writeRemoteWriteError, h.serveRemoteWrite)
	router.Handle("POST "+lokiPushPath, api.ScopeIngest, writeLokiPushError, h.serveLokiPush)
}

var bodyPool = sync.Pool{New: func() any { return new([]byte) }}

// storeBatch admits, reads and writes a batch, and sets the response headers of an acknowledgement.
// bodySize is the number of bytes to read from the request, or -1 to read all.
func (h *handler) storeBatch(
	writer http.ResponseWriter, request *http.Request, batch ingest.Request, bodySize int64,
) (ingest.Result, error) {
	batch.Tenant, batch.RemoteAddress = api.GetTenant(request), request.RemoteAddr
	if err := parseBatchHeaders(request.Header, &batch); err != nil {
		return ingest.Result{}, err
	}
	if bodySize > otlp.MaxPayloadBytes {
		return ingest.Result{}, model.Errorf(model.CodeTooLarge, "request size_bytes=%d exceeds limit_bytes=%d",
			bodySize, otlp.MaxPayloadBytes)
	}
	ticket, err := h.admit(request.Context(), batch.Tenant, batch.Signal, getInitialBodyBytes(bodySize))
	if err != nil {
		return ingest.Result{}, err
	}
	defer ticket.Release()

	buffer := bodyPool.Get().(*[]byte)
	batch.Body, err = readBody((*buffer)[:0], request.Body, bodySize, ticket)
	if err != nil {
		return ingest.Result{}, err
	}
	if byteCount, _ := io.ReadFull(request.Body, make([]byte, 1)); byteCount > 0 {
		return ingest.Result{}, model.Errorf(model.CodeInvalidArgument, "the unary call has more than one message")
	}
	result, err := h.write(request.Context(), batch)
	if result.PreferredURL != "" && (err == nil || model.HasCode(err, model.CodeRateLimited)) {
		writer.Header()["X-Preferred-Node-Url"] = []string{result.PreferredURL}
	}
	if err != nil {
		return ingest.Result{}, err
	}
	if cap(batch.Body) <= maxPooledBodyBytes {
		*buffer = batch.Body
		bodyPool.Put(buffer)
	}

	header, status := writer.Header(), "stored"
	if result.Duplicate {
		status = "duplicate"
	}
	header["X-Batch-Status"] = []string{status}
	if result.IsSpooled {
		return result, nil
	}
	header["X-Scope-Orgid"] = []string{batch.Tenant}
	if result.Limits != (otlp.Limits{}) {
		header["X-Max-Attributes"] = []string{strconv.Itoa(result.Limits.MaxAttributeCount)}
		header["X-Max-Nesting-Depth"] = []string{strconv.Itoa(result.Limits.MaxNestingDepth)}
	}
	header["X-Retention-Seconds"] = []string{strconv.Itoa(int(result.Retention.Seconds()))}
	for signal, period := range result.SignalRetention.ListPeriods() {
		if period < result.Retention { // An agent of release 0.4.0 applies X-Retention-Seconds to all signals.
			header.Set("X-Retention-Seconds-"+model.Signal(signal).String(), strconv.Itoa(int(period.Seconds())))
		}
	}
	header["X-Max-Decoded-Bytes"] = []string{strconv.Itoa(result.MaxDecodedBytes)}
	header["X-Cluster-Version"] = []string{strconv.Itoa(int(result.ClusterVersion))}
	if result.RedactionRevision != 0 {
		header["X-Redaction-Revision"] = []string{strconv.FormatUint(result.RedactionRevision, 10)}
	}
	header["X-Batch-Sequence"] = []string{strconv.FormatUint(result.Sequence, 10)}
	header["X-Commit-Token"] = []string{model.FormatCommitToken(result.Position)}
	if result.ShouldReconnect { // For HTTP/2, net/http sends GOAWAY instead, and finishes the open streams.
		header["Connection"] = []string{"close"}
	}
	if isExactHeaderValue(result.DerivedSource) {
		header["X-Source-Id"] = []string{result.DerivedSource}
	} else if result.DerivedSource != "" {
		header["X-Source-Id-Bin"] = []string{base64.RawStdEncoding.EncodeToString([]byte(result.DerivedSource))}
	}
	return result, nil
}

// isExactHeaderValue reports whether text is not empty, and both HTTP and gRPC carry it unchanged.
func isExactHeaderValue(text string) bool {
	isUnprintable := func(character rune) bool { return character < ' ' || character > '~' }
	return text != "" && strings.TrimSpace(text) == text && !strings.ContainsFunc(text, isUnprintable)
}

func parseBatchHeaders(header http.Header, batch *ingest.Request) error {
	batch.Source, batch.Session, batch.BatchID = header.Get("X-Source-Id"), header.Get("X-Source-Session"),
		header.Get("X-Batch-Id")
	batch.FormerSource = header.Get("X-Former-Source-Id")
	var err error
	if text := header.Get("X-Source-Id-Bin"); text != "" && batch.Source == "" {
		source, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(text, "="))
		if err != nil {
			return model.Errorf(model.CodeInvalidArgument, "X-Source-Id-Bin=%.80q is not base64", text)
		}
		batch.Source = string(source)
	}
	if text := header.Get("X-Batch-Sequence"); text != "" {
		batch.Sequence, err = strconv.ParseUint(text, 10, 63)
		if err != nil || batch.Sequence == 0 {
			return model.Errorf(model.CodeInvalidArgument,
				"X-Batch-Sequence=%.80q is not a positive integer below 2^63", text)
		}
	}
	if text := header.Get("X-Watermark"); text != "" {
		watermark, err := model.ParseTime(text[:min(len(text), 80)])
		if err != nil {
			return model.Errorf(model.CodeInvalidArgument, "X-Watermark: %v", err)
		}
		batch.Watermark, batch.HasWatermark = int64(watermark), true
	}
	if text := header.Get("X-Receive-Time"); text != "" {
		receiveTime, err := model.ParseTime(text[:min(len(text), 80)])
		if err != nil {
			return model.Errorf(model.CodeInvalidArgument, "X-Receive-Time: %v", err)
		}
		batch.ReceiveTime = int64(receiveTime)
	}
	if text := header.Get("X-Unmasked-Digest"); text != "" {
		digest, err := hex.DecodeString(text)
		if err != nil || len(digest) != len(batch.SentDigest) {
			return model.Errorf(model.CodeInvalidArgument, "X-Unmasked-Digest=%.80q is not 32 hexadecimal digits", text)
		}
		copy(batch.SentDigest[:], digest)
	}
	if text := header.Get("X-Source-Closed"); text != "" {
		batch.Closed, err = strconv.ParseBool(text)
		if err != nil {
			return model.Errorf(model.CodeInvalidArgument, "X-Source-Closed=%.80q is neither true nor false", text)
		}
	}
	return nil
}

// getInitialBodyBytes returns the memory that a body of the given size, or -1, has before its first byte arrives.
func getInitialBodyBytes(size int64) int64 {
	if size < 0 {
		return initialBodyBytes
	}
	return min(size, initialBodyBytes)
}

// readBody reads size bytes, or all of body if size is -1. It reserves memory in ticket as they arrive, so that a
// sender that only declares a size holds none.
func readBody(buffer []byte, body io.Reader, size int64, ticket Ticket) ([]byte, error) {
	limitBytes := int(size)
	if size < 0 {
		limitBytes = otlp.MaxPayloadBytes + 1
	}
	for reservedBytes := int(getInitialBodyBytes(size)); len(buffer) < limitBytes; {
		if len(buffer) == reservedBytes {
			reservedBytes = min(bodyGrowthFactor*reservedBytes, limitBytes)
			if err := ticket.Grow(int64(reservedBytes - len(buffer))); err != nil {
				return nil, err
			}
		}
		buffer = slices.Grow(buffer, reservedBytes-len(buffer))
		count, err := body.Read(buffer[len(buffer):reservedBytes])
		buffer = buffer[:len(buffer)+count]
		if size < 0 && errors.Is(err, io.EOF) {
			break
		}
		if err != nil && len(buffer) < limitBytes {
			return nil, api.ClassifyReadError(err, len(buffer))
		}
	}
	if len(buffer) > otlp.MaxPayloadBytes {
		return nil, model.Errorf(model.CodeTooLarge, "request body exceeds limit_bytes=%d", otlp.MaxPayloadBytes)
	}
	return buffer, nil
}

func expectsContinue(request *http.Request) bool {
	return strings.EqualFold(request.Header.Get("Expect"), "100-continue")
}

// discardBody reads the rest of a refused HTTP/1 request. Otherwise the server closes the connection, and a sender
// that is still writing sees a connection reset instead of the status.
func discardBody(writer http.ResponseWriter, request *http.Request) {
	if request.ProtoMajor == 1 && !expectsContinue(request) {
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(discardTimeout))
		// The response does not depend on the outcome.
		_, _ = io.CopyN(io.Discard, request.Body, 4*otlp.MaxPayloadBytes)
	}
}
