package api

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// A body of any size may take any time, while it moves at a minimum rate. Setting a deadline fails only if the
// connection is closed, which the next read or write reports, or if the ResponseWriter is a test's recorder.
const (
	readProgressBytes    = 16 << 10
	readProgressTimeout  = 15 * time.Second
	writeProgressBytes   = 256 << 10
	writeProgressTimeout = 30 * time.Second
	// minExtensionInterval saves most deadline updates, each of which wakes the goroutine of an HTTP/2 connection.
	minExtensionInterval = time.Second
	// bufferedResponseBytes is a response size that net/http buffers until the handler returns or flushes.
	bufferedResponseBytes = 1 << 10
)

// progressReader is a request body that fails unless readProgressBytes arrive in each readProgressTimeout.
type progressReader struct {
	io.ReadCloser
	writer        http.ResponseWriter
	extendedAt    time.Time
	requiredBytes int // Before the next extension.
	// hasEnded prevents a deadline after the body, whose expiry would cancel an HTTP/1 request.
	hasEnded bool
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	if r.requiredBytes <= 0 && !r.hasEnded && time.Since(r.extendedAt) >= minExtensionInterval {
		r.extendedAt, r.requiredBytes = time.Now(), readProgressBytes
		_ = http.NewResponseController(r.writer).SetReadDeadline(r.extendedAt.Add(readProgressTimeout))
	}
	byteCount, err := r.ReadCloser.Read(buffer)
	r.requiredBytes -= byteCount
	r.hasEnded = err != nil
	return byteCount, err
}

// ClassifyReadError returns the API error for a failed read of a request body. A timeout is retryable.
func ClassifyReadError(err error, receivedBytes int) error {
	if _, isRefusal := errors.AsType[*model.Error](err); isRefusal {
		return err
	}
	if networkError, isFound := errors.AsType[net.Error](err); isFound && networkError.Timeout() {
		return model.Errorf(model.CodeUnavailable,
			"request body stalled at received_bytes=%d: fewer than %d bytes arrived within timeout=%s",
			receivedBytes, readProgressBytes, readProgressTimeout)
	}
	code := model.CodeInvalidArgument
	// The error of net/http for a truncated trailer has the text of io.ErrUnexpectedEOF, but does not wrap it.
	isTruncated := strings.Contains(err.Error(), io.ErrUnexpectedEOF.Error())
	if _, isNetworkError := errors.AsType[net.Error](err); isNetworkError || isTruncated {
		code = model.CodeUnavailable // A proxy can have closed the connection, so a retry can succeed.
	}
	return model.Errorf(code, "request body is truncated after received_bytes=%d: %v", receivedBytes, err)
}

// progressWriter is a response that fails unless the client accepts writeProgressBytes in each writeProgressTimeout.
// The time between writes does not count. It also fails once the request's key has been revoked.
type progressWriter struct {
	http.ResponseWriter
	ctx         context.Context
	sizeBytes   int
	isTruncated bool // By a revocation.
}

// Unwrap is called by http.ResponseController.
func (w *progressWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *progressWriter) Write(data []byte) (int, error) {
	w.sizeBytes += len(data)
	if w.sizeBytes <= bufferedResponseBytes {
		return w.ResponseWriter.Write(data)
	}
	defer clearWriteDeadline(w.ResponseWriter)
	for offset := 0; offset < len(data); offset += writeProgressBytes {
		if err := GetRevocation(w.ctx); err != nil {
			w.isTruncated = true
			return offset, err
		}
		extendWriteDeadline(w.ResponseWriter)
		byteCount, err := w.ResponseWriter.Write(data[offset:min(offset+writeProgressBytes, len(data))])
		if err != nil {
			return offset + byteCount, err
		}
	}
	return len(data), nil
}

// FlushError is called by http.ResponseController.
func (w *progressWriter) FlushError() error {
	extendWriteDeadline(w.ResponseWriter)
	defer clearWriteDeadline(w.ResponseWriter)
	return http.NewResponseController(w.ResponseWriter).Flush()
}

func extendWriteDeadline(writer http.ResponseWriter) {
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(writeProgressTimeout))
}

// clearWriteDeadline is needed because HTTP/2 resets a stream at its deadline even if no write is in progress.
func clearWriteDeadline(writer http.ResponseWriter) {
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Time{})
}
