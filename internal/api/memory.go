package api

import (
	"io"
	"net/http"

	"github.com/epochstore/epochstore/internal/admission"
)

const (
	// handlerBytes is the memory of a request's goroutine and of its connection's or stream's buffers.
	handlerBytes = 32 << 10
	// bodyCopyCount is the memory per byte of a query's body: a growing buffer, and the values parsed from it.
	bodyCopyCount = 4
)

// estimateRequestBytes returns the memory that request holds before its body is read.
func estimateRequestBytes(request *http.Request) int64 {
	sizeBytes := handlerBytes + len(request.RequestURI)
	for name, values := range request.Header {
		for _, value := range values {
			sizeBytes += len(name) + len(value)
		}
	}
	return int64(sizeBytes)
}

// reservingReader is a request body that reserves memory as it arrives, so that a declared length costs nothing.
type reservingReader struct {
	io.ReadCloser
	request *admission.Request
}

func (r *reservingReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.ReadCloser.Read(buffer)
	if err := r.request.Reserve(bodyCopyCount * int64(byteCount)); err != nil {
		return 0, err
	}
	return byteCount, err
}
