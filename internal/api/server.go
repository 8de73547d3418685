package api

import (
	"crypto/tls"
	"log/slog"
	"net/http"
	"time"
)

const (
	readHeaderTimeout = 15 * time.Second
	// idleTimeout exceeds that of common clients, so that they close an idle connection first.
	idleTimeout = 10 * time.Minute
	// maxHeaderBytes leaves room for a long query in the URL.
	maxHeaderBytes = 256 << 10
	// maxFrameBytes is the size of the read buffer that each HTTP/2 connection can keep.
	maxFrameBytes = 32 << 10
)

// NewServer returns a server with the timeouts that Router relies on. Start it with Serve if tlsConfig is nil, and
// otherwise with ServeTLS and empty file names.
func NewServer(handler http.Handler, tlsConfig *tls.Config, logger *slog.Logger) *http.Server {
	return trackHandlers(&http.Server{
		Handler:           handler,
		TLSConfig:         tlsConfig.Clone(),
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       readProgressTimeout, // progressReader extends it.
		ConnContext:       addConnectionToContext,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		HTTP2:             &http.HTTP2Config{MaxReadFrameSize: maxFrameBytes, WriteByteTimeout: writeProgressTimeout},
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	})
}
