package main

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
)

const (
	writeTimeout = 6 * time.Second
	readTimeout  = 20 * time.Second
	// failedURLDelay is the time for which a URL is avoided after a request without a response.
	failedURLDelay = 2 * time.Second

	protobufContentType = "application/x-protobuf"
)

// request is an HTTP request, with the event that records it.
type request struct {
	event
	method, path string
	header       map[string]string
	// body is compressed when it is sent, as the Content-Encoding in header says.
	body []byte
	// parse adds the content of a 200 response to the event.
	parse func(historyEvent *event, header http.Header, body []byte) error
}

func computeDigest(content []byte) string {
	hash := sha256.Sum256(content)
	return hex.EncodeToString(hash[:8])
}

func isRetryable(status int) bool {
	return status == 0 || status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable
}

func pickRandom[T any](values []T) T {
	return values[rand.IntN(len(values))]
}

func (w *workload) pickURL(urls []string) string {
	url := pickRandom(urls)
	for range urls {
		failedAt, hasFailed := w.failureTimes.Load(url)
		if !hasFailed || time.Since(failedAt.(time.Time)) > failedURLDelay {
			break
		}
		url = pickRandom(urls)
	}
	return url
}

// getTime returns Unix nanoseconds that follow the monotonic clock.
func (w *workload) getTime() int64 {
	return w.startTime.UnixNano() + int64(time.Since(w.startTime))
}

// send makes one attempt, at sentRequest.URL or else at a random node, and records it.
func (w *workload) send(sentRequest request) *event {
	historyEvent := &sentRequest.event
	urls, fetch := w.urls, w.fetchResponse
	if len(w.grpcAddresses) > 0 && sentRequest.header["Content-Type"] == protobufContentType && rand.IntN(3) == 0 {
		urls, fetch = w.grpcAddresses, w.fetchGRPCResponse
	}
	if historyEvent.URL == "" {
		historyEvent.URL = w.pickURL(urls)
	}
	historyEvent.Start = w.getTime()
	status, header, body, err := fetch(sentRequest)
	historyEvent.End, historyEvent.Status = w.getTime(), status
	switch {
	case err != nil:
		historyEvent.Error = err.Error()
		w.failureTimes.Store(historyEvent.URL, time.Now())
	case status >= http.StatusMultipleChoices:
		historyEvent.Error = strings.ToValidUTF8(string(body[:min(len(body), 400)]), "")
		historyEvent.ExpectedSequence = parseInteger(header.Get("X-Expected-Sequence"))
		err = validateError(sentRequest.path, status, header, body)
	case sentRequest.parse != nil:
		historyEvent.Digest = computeDigest(body)
		err = sentRequest.parse(historyEvent, header, body)
	}
	if err != nil && status != 0 {
		historyEvent.Malformed = err.Error()
	}
	w.history.appendEvent(historyEvent)
	return historyEvent
}

// sendWithRetries repeats a request on random nodes until its status is final or the settle timeout ends.
func (w *workload) sendWithRetries(sentRequest request) *event {
	for {
		historyEvent := w.send(sentRequest)
		if !isRetryable(historyEvent.Status) || time.Now().After(w.settleDeadline) {
			return historyEvent
		}
		sentRequest.RetryingSince = cmp.Or(sentRequest.RetryingSince, historyEvent.Start)
		time.Sleep(50*time.Millisecond + rand.N(300*time.Millisecond))
	}
}

// NewWriter fails only for invalid options.
var zstdEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))

func compressBody(body []byte, encoding string) []byte {
	switch encoding {
	case "zstd":
		return zstdEncoder.EncodeAll(body, nil)
	case "gzip":
		var compressedBuffer bytes.Buffer
		writer, _ := gzip.NewWriterLevel(&compressedBuffer, gzip.BestSpeed)
		_, _ = writer.Write(body) // A bytes.Buffer accepts every write.
		_ = writer.Close()
		return compressedBuffer.Bytes()
	}
	return body
}

func (w *workload) fetchResponse(sentRequest request) (status int, header http.Header, body []byte, err error) {
	httpRequest, err := http.NewRequest(sentRequest.method, sentRequest.URL+sentRequest.path,
		bytes.NewReader(compressBody(sentRequest.body, sentRequest.header["Content-Encoding"])))
	if err != nil {
		return 0, nil, nil, err
	}
	httpRequest.Header.Set("X-Scope-OrgID", w.tenant)
	httpRequest.Header.Set("Content-Type", "application/json")
	for name, value := range sentRequest.header {
		httpRequest.Header.Set(name, value)
	}
	client := http.Client{Transport: w.transport, Timeout: readTimeout}
	if sentRequest.Kind == kindWrite || sentRequest.Kind == kindConflict {
		client.Timeout = writeTimeout
	}
	response, err := client.Do(httpRequest)
	if err != nil {
		return 0, nil, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	if err != nil {
		return 0, nil, nil, err
	}
	return response.StatusCode, response.Header, body, nil
}

func validateError(path string, status int, header http.Header, body []byte) error {
	isNative := strings.HasPrefix(path, "/api/v1/")
	if isRetryable(status) && header.Get("Retry-After") == "" && (isNative || strings.HasPrefix(path, "/v1/")) {
		return fmt.Errorf("status=%d lacks Retry-After", status)
	}
	if !isNative {
		return nil
	}
	var response struct {
		Error struct {
			Code, Message string
			Retryable     bool
		}
	}
	if err := json.Unmarshal(body, &response); err != nil {
		return err
	}
	if response.Error.Code == "" || response.Error.Message == "" || response.Error.Retryable != isRetryable(status) {
		return fmt.Errorf("status=%d has error=%+v", status, response.Error)
	}
	return nil
}
