package otlpapi

import (
	"cmp"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/api/httpserver"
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
)

var grpcPaths = [model.SignalCount]string{
	model.Metrics: "/opentelemetry.proto.collector.metrics.v1.MetricsService/Export",
	model.Traces:  "/opentelemetry.proto.collector.trace.v1.TraceService/Export",
	model.Logs:    "/opentelemetry.proto.collector.logs.v1.LogsService/Export",
}

// NewGRPCServer returns an HTTP/2 server of the gRPC routes of router. Start it with Serve if tlsConfig is nil, and
// otherwise with ServeTLS and empty file names.
func NewGRPCServer(router *api.Router, tlsConfig *tls.Config) *httpserver.Server {
	return httpserver.NewUnaryHTTP2(&http.Server{
		TLSConfig: tlsConfig.Clone(), ReadHeaderTimeout: 10 * time.Second, MaxHeaderBytes: 64 << 10,
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.ProtoMajor != 2:
				http.Error(writer, "this port serves OTLP/gRPC; send OTLP/HTTP to the node's HTTP address", http.StatusBadRequest)
			case !slices.Contains(grpcPaths[:], request.URL.Path):
				writeGRPCError(writer, request, model.Errorf(model.CodeUnsupportedMediaType, "unknown method=%.200q", request.URL.Path))
			default:
				router.ServeHTTP(writer, request)
			}
		}),
	})
}

func (h *handler) serveGRPC(writer http.ResponseWriter, request *http.Request, signal model.Signal) error {
	if mediaType := getMediaType(request); mediaType != mediaTypeGRPC && mediaType != mediaTypeGRPC+"+proto" {
		return model.Errorf(model.CodeUnsupportedMediaType, "content-type=%.200q is not %s", mediaType, mediaTypeGRPC)
	}
	var prefix [grpcPrefixSize]byte
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(bodyReadTimeout))
	if count, err := io.ReadFull(request.Body, prefix[:]); err != nil {
		return classifyReadError(err, count)
	}
	batch := ingest.Request{Signal: signal, Format: otlp.FormatOTLP}
	if prefix[0] != 0 {
		// The Collector's gRPC snappy is the framed format, unlike EncodingSnappy.
		name := request.Header.Get("Grpc-Encoding")
		if batch.Encoding, _ = otlp.ParseEncoding(name); batch.Encoding != otlp.EncodingGzip && batch.Encoding != otlp.EncodingZstd {
			return model.Errorf(model.CodeUnsupportedMediaType, "grpc-encoding=%.80q of a compressed message is neither gzip nor zstd",
				cmp.Or(name, "identity"))
		}
	}
	result, err := h.storeBatch(writer, request, batch, int64(binary.BigEndian.Uint32(prefix[1:])))
	if err != nil {
		return err
	}
	response := appendExportResponse(make([]byte, grpcPrefixSize), result)
	binary.BigEndian.PutUint32(response[1:], uint32(len(response)-grpcPrefixSize))
	setGRPCHeaders(writer.Header())
	writer.Header().Set(http.TrailerPrefix+"Grpc-Status", "0")
	_, _ = writer.Write(response) // An error means that the client has disconnected.
	return nil
}

func setGRPCHeaders(header http.Header) {
	header.Set("Content-Type", mediaTypeGRPC)
	header.Set("Grpc-Accept-Encoding", "gzip,zstd")
	header["Content-Length"], header["Date"] = nil, nil // Suppresses net/http's defaults on the HTTP port, which has these routes too.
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
