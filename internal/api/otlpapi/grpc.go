package otlpapi

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

// The unary gRPC calls are served as plain HTTP/2 requests, because grpc-go reads and inflates a message before its
// handler can learn the size. See journal/grpc-transport.md.

const (
	mediaTypeGRPC = "application/grpc"
	// A gRPC message starts with a byte that is 1 if it is compressed, and its big-endian 32-bit length.
	grpcPrefixSize = 5
	minRetryDelay  = time.Second
	// maxMetadataBytes is the default limit of gRPC's C core. Each of a connection's 250 streams can hold that much.
	maxMetadataBytes = 16 << 10
)

var grpcPaths = [model.SignalCount]string{
	model.Metrics: "/opentelemetry.proto.collector.metrics.v1.MetricsService/Export",
	model.Traces:  "/opentelemetry.proto.collector.trace.v1.TraceService/Export",
	model.Logs:    "/opentelemetry.proto.collector.logs.v1.LogsService/Export",
}

// NewGRPCServer returns an api.NewServer that serves the gRPC routes of router over HTTP/2, with and without TLS.
// It adds the routes of grpc.health.v1.
func NewGRPCServer(router *api.Router, tlsConfig *tls.Config, logger *slog.Logger) *http.Server {
	stopping, stop := context.WithCancel(context.Background())
	paths := append(registerHealth(stopping, router), grpcPaths[:]...)
	server := api.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		growStack(0)
		switch path := request.URL.Path; {
		case path == "/ready", request.ProtoMajor == 2 && slices.Contains(paths, path):
			router.ServeHTTP(writer, request)
		case request.ProtoMajor == 2:
			writeGRPCError(writer, request, model.Errorf(model.CodeUnsupportedMediaType, "unknown method=%.200q", path))
		default:
			writer.Header().Set("Connection", "close")
			http.Error(writer, "this port serves OTLP/gRPC; send OTLP/HTTP to the HTTP address", http.StatusBadRequest)
		}
	}), tlsConfig, logger)
	server.MaxHeaderBytes = maxMetadataBytes
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	server.RegisterOnShutdown(stop)
	return server
}

// growStack gives the new goroutine of an HTTP/2 stream the stack that decoding needs. Growing it there would take
// several steps, each of which adjusts every frame.
//
//go:noinline
func growStack(index int) byte {
	var frame [12 << 10]byte
	return frame[index]
}

func (h *handler) serveGRPC(writer http.ResponseWriter, request *http.Request, signal model.Signal) error {
	encoding, sizeBytes, err := readGRPCPrefix(request)
	if err != nil {
		return err
	}
	batch := ingest.Request{Signal: signal, Format: otlp.FormatOTLP, Encoding: encoding}
	result, err := h.storeBatch(writer, request, batch, sizeBytes)
	if err != nil {
		return err
	}
	writeGRPCMessage(writer, appendExportResponse(nil, result))
	return nil
}

// readGRPCPrefix reads a call up to the first byte of its message.
func readGRPCPrefix(request *http.Request) (encoding otlp.Encoding, sizeBytes int64, err error) {
	if mediaType := getMediaType(request); mediaType != mediaTypeGRPC && mediaType != mediaTypeGRPC+"+proto" {
		return 0, 0, model.Errorf(model.CodeUnsupportedMediaType, "content-type=%.200q is not %s",
			mediaType, mediaTypeGRPC)
	}
	var prefix [grpcPrefixSize]byte
	if byteCount, err := io.ReadFull(request.Body, prefix[:]); err != nil {
		return 0, 0, api.ClassifyReadError(err, byteCount)
	}
	if prefix[0] != 0 {
		name := request.Header.Get("Grpc-Encoding")
		encoding, _ = otlp.ParseEncoding(name)
		if encoding == otlp.EncodingIdentity {
			return 0, 0, model.Errorf(model.CodeUnsupportedMediaType,
				"grpc-encoding=%.80q of a compressed message is not a compression among %s", name, otlp.EncodingNames)
		}
	}
	return encoding, int64(binary.BigEndian.Uint32(prefix[1:])), nil
}

// writeGRPCMessage writes one message of a call that ends with the status OK.
func writeGRPCMessage(writer http.ResponseWriter, message []byte) {
	setGRPCHeaders(writer.Header())
	writer.Header().Set(http.TrailerPrefix+"Grpc-Status", "0")
	prefix := binary.BigEndian.AppendUint32(make([]byte, 1, grpcPrefixSize+len(message)), uint32(len(message)))
	_, _ = writer.Write(append(prefix, message...)) // An error means that the client has disconnected.
}

func setGRPCHeaders(header http.Header) {
	header.Set("Content-Type", mediaTypeGRPC)
	header.Set("Grpc-Accept-Encoding", otlp.EncodingNames)
	// Suppresses net/http's defaults on the HTTP port, which has these routes too.
	header["Content-Length"], header["Date"] = nil, nil
}

// writeGRPCError writes a trailers-only response.
func writeGRPCError(writer http.ResponseWriter, _ *http.Request, err error) {
	header, result := writer.Header(), newStatus(err)
	setGRPCHeaders(header)
	api.SetErrorHeaders(header, err)
	details, _ := proto.Marshal(result) // Fails only on invalid UTF-8, which newStatus replaces.
	header.Set("Grpc-Status", strconv.Itoa(int(result.GetCode())))
	header.Set("Grpc-Message", strings.ReplaceAll(url.PathEscape(result.GetMessage()), "%20", " "))
	header.Set("Grpc-Status-Details-Bin", base64.RawStdEncoding.EncodeToString(details))
	writer.WriteHeader(http.StatusOK)
}
