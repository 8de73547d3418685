package httpserver

import (
	"net/http"
	"time"
)

// response is an http.ResponseWriter that buffers everything until the handler returns.
type response struct {
	statusCode int // Zero until WriteHeader.
	header     http.Header
	body       []byte
	// readDeadline takes effect only when a read has to wait, because a small request is already buffered whole.
	readDeadline time.Time
}

// Header implements http.ResponseWriter.
func (r *response) Header() http.Header { return r.header }

// WriteHeader implements http.ResponseWriter.
func (r *response) WriteHeader(statusCode int) {
	if r.statusCode == 0 {
		r.statusCode = statusCode
	}
}

// Write implements http.ResponseWriter.
func (r *response) Write(data []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	r.body = append(r.body, data...)
	return len(data), nil
}

// SetReadDeadline is called by http.ResponseController.
func (r *response) SetReadDeadline(deadline time.Time) error {
	r.readDeadline = deadline
	return nil
}

func getDeadline(timeout time.Duration) time.Time {
	if timeout <= 0 {
		return time.Time{}
	}
	return time.Now().Add(timeout)
}
