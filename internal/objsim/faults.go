package objsim

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/time/rate"
)

const (
	tailProbability    = 0.01
	transferChunkBytes = 256 << 10
	slowDownBody       = `<?xml version="1.0" encoding="UTF-8"?>` +
		`<Error><Code>SlowDown</Code><Message>Please reduce your request rate.</Message></Error>`
)

// ServeHTTP injects latency, errors and the bandwidth limit around the S3 handler.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/ready" {
		return
	}
	faults := s.faults.Load()
	select {
	case <-time.After(faults.drawLatency()):
	case <-r.Context().Done():
		return
	}
	fails := rand.Float64() < faults.ErrorRate
	truncates := fails && r.Method == http.MethodGet && rand.IntN(2) == 0
	if fails && !truncates {
		w.Header().Set("Content-Type", "application/xml")
		w.WriteHeader(http.StatusServiceUnavailable)
		_, _ = io.WriteString(w, slowDownBody)
		return
	}
	r.Body = &limitedBody{ReadCloser: r.Body, ctx: r.Context(), bandwidth: s.bandwidth}
	s.s3.ServeHTTP(&faultyResponse{ResponseWriter: w, ctx: r.Context(), bandwidth: s.bandwidth, truncates: truncates},
		r)
}

// drawLatency returns a delay that is uniform between 0.5 and 1.5 times Latency or TailLatency.
func (f *Faults) drawLatency() time.Duration {
	mean := f.Latency
	if rand.Float64() < tailProbability {
		mean = max(mean, f.TailLatency)
	}
	return time.Duration(float64(mean) * (0.5 + rand.Float64()))
}

// limitedBody charges a request body to the bandwidth limit.
type limitedBody struct {
	io.ReadCloser
	ctx       context.Context
	bandwidth *rate.Limiter
}

func (b *limitedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer[:min(len(buffer), transferChunkBytes)])
	if waitErr := b.bandwidth.WaitN(b.ctx, count); waitErr != nil {
		return count, waitErr
	}
	return count, err
}

// faultyResponse charges a response body to the bandwidth limit, and optionally closes the connection before its end.
type faultyResponse struct {
	http.ResponseWriter
	ctx       context.Context
	bandwidth *rate.Limiter
	truncates bool
}

func (r *faultyResponse) Write(data []byte) (int, error) {
	if r.truncates {
		_, _ = r.ResponseWriter.Write(data[:len(data)/2])
		r.abortConnection()
	}
	return r.ResponseWriter.Write(data)
}

// ReadFrom sends an object body. It keeps the source an *os.File, so that net/http uses sendfile.
func (r *faultyResponse) ReadFrom(source io.Reader) (int64, error) {
	if body, ok := source.(*objectBody); ok {
		source = body.file
	}
	length, err := strconv.ParseInt(r.Header().Get("Content-Length"), 10, 64)
	if err != nil {
		return io.Copy(r.ResponseWriter, source)
	}
	if r.truncates {
		length /= 2
		defer r.abortConnection()
	}
	var writtenBytes int64
	for writtenBytes < length {
		chunkBytes := min(length-writtenBytes, transferChunkBytes)
		if err := r.bandwidth.WaitN(r.ctx, int(chunkBytes)); err != nil {
			return writtenBytes, err
		}
		count, err := io.CopyN(r.ResponseWriter, source, chunkBytes)
		writtenBytes += count
		if err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

func (r *faultyResponse) abortConnection() {
	_ = http.NewResponseController(r.ResponseWriter).Flush()
	panic(http.ErrAbortHandler)
}
