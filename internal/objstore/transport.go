package objstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
)

// maxErrorBodyBytes exceeds the size of an S3 error document.
const maxErrorBodyBytes = 64 << 10

// notFoundFilter fails a request that gets 404 without an S3 error document, as from a gateway without a route. The S3
// library would report that response as NoSuchKey or NoSuchBucket. The Client sends no HEAD request.
type notFoundFilter struct{ next http.RoundTripper }

func (f notFoundFilter) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := f.next.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusNotFound {
		return response, err
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return nil, err
	}
	if !bytes.Contains(body, []byte("<Code>")) {
		return nil, fmt.Errorf("the response has status=404 and body=%.100q, which is no S3 error", body)
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// requestBody reads the caller's memory only until detach. An HTTP client can read a body after the response.
type requestBody struct {
	mutex  sync.Mutex
	reader *bytes.Reader
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.reader.Read(buffer)
}

func (b *requestBody) detach() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.reader.Reset(nil)
}
