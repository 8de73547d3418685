// Package stocksenders sends telemetry as Collectors, Prometheus and an agent's applications do, and checks that each
// record is stored once and that no window is called complete while it lacks one. It uses only the public HTTP API.
package stocksenders

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
)

const (
	attemptTimeout = 5 * time.Second
	retryInterval  = 200 * time.Millisecond
)

var signals = []string{"logs", "traces", "metrics"}

// Options configures Run.
type Options struct {
	ListURLs func() []string // Returns the current nodes.
	Tenant   string          // Must have no other data.
	AgentURL string          // Of an agent that delivers to Tenant. Optional.
	// SettleTimeout is the time after the load within which the last writes and reads must succeed.
	SettleTimeout time.Duration
}

type workload struct {
	Options
	client      http.Client
	loadContext context.Context // Ends with the load. Requests outlast it.

	tasks sync.WaitGroup

	mutex       sync.Mutex // Guards pinnedReads, and the Failures, Observations, Repeats and Refusals of history.
	history     History
	pinnedReads map[string][]pinnedRead // By snapshot, until its release.
}

// Run sends and reads until ctx ends. It then delivers the pending batches and reads a final snapshot, unless
// requestContext has ended too.
func Run(ctx, requestContext context.Context, options Options) *History {
	w := &workload{
		Options: options, loadContext: ctx, history: History{Start: time.Now().Truncate(time.Second)},
		pinnedReads: map[string][]pinnedRead{},
		client:      http.Client{Timeout: attemptTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: 32}},
	}
	defer w.client.CloseIdleConnections()
	requestContext, cancel := context.WithCancel(requestContext)
	defer cancel()
	context.AfterFunc(ctx, func() { time.AfterFunc(options.SettleTimeout, cancel) })
	for _, source := range senders {
		if source.usesAgent && options.AgentURL == "" {
			continue
		}
		for _, signal := range source.listSignals() {
			stream := &Stream{
				Sender: source.name, Signal: signal, UsesAgent: source.usesAgent, Instances: source.instances,
			}
			w.history.Streams = append(w.history.Streams, stream)
			w.tasks.Go(func() { w.runStream(requestContext, source, stream) })
		}
	}
	w.tasks.Go(func() {
		for admission.Sleep(ctx, rand.N(observationInterval)) == nil {
			w.addObservations(w.observeNewestEpoch(requestContext))
		}
	})
	for admission.Sleep(ctx, rand.N(2*observationInterval)) == nil {
		w.addObservations(w.observeSnapshot(requestContext))
	}
	w.tasks.Wait()
	w.observeFinalSnapshot(requestContext)
	return &w.history
}

func (w *workload) addFailure(err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.history.Failures = append(w.history.Failures, err.Error())
}

type request struct {
	method, path string
	url          string // Empty selects a random node for each attempt.
	signal       string // Set in a write to a node.
	header       map[string]string
	body         []byte
	// backoff is the first pause after a failure, as the Collector's initial_interval. Zero selects retryInterval.
	backoff time.Duration
}

// send repeats a request until it succeeds, gets a permanent error, or ctx ends.
func (w *workload) send(ctx context.Context, apiRequest request) ([]byte, error) {
	for backoff := apiRequest.backoff; ; backoff = min(backoff*3/2, collectorMaxBackoff) {
		status, body, err := w.sendOnce(ctx, apiRequest)
		if err == nil && status < http.StatusMultipleChoices {
			return body, nil
		}
		isRetryable := err != nil || isRefusal(status)
		if !isRetryable || admission.Sleep(ctx, retryInterval) != nil {
			err = cmp.Or(err, fmt.Errorf("status=%d body=%.400q", status, body))
			return nil, fmt.Errorf("%s %s: %w", apiRequest.method, apiRequest.path, err)
		}
		_ = admission.Sleep(w.loadContext, backoff/2+rand.N(backoff+1))
	}
}

func (w *workload) sendOnce(ctx context.Context, apiRequest request) (status int, body []byte, err error) {
	urls, sentAt := w.ListURLs(), time.Now()
	if apiRequest.url == "" {
		apiRequest.url = pickRandom(urls)
	}
	httpRequest, err := http.NewRequestWithContext(ctx, apiRequest.method, apiRequest.url+apiRequest.path,
		bytes.NewReader(apiRequest.body))
	if err != nil {
		return 0, nil, err
	}
	httpRequest.Header.Set("X-Scope-OrgID", w.Tenant)
	for name, value := range apiRequest.header {
		httpRequest.Header.Set(name, value)
	}
	response, err := w.client.Do(httpRequest)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	if apiRequest.signal != "" && isRefusal(response.StatusCode) {
		w.mutex.Lock()
		w.history.Refusals = append(w.history.Refusals,
			Refusal{apiRequest.signal, apiRequest.url, len(urls), sentAt, time.Now()})
		w.mutex.Unlock()
	}
	body, err = io.ReadAll(response.Body)
	return response.StatusCode, body, err
}

func isRefusal(status int) bool {
	return status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable
}

func pickRandom[Element any](elements []Element) Element { return elements[rand.IntN(len(elements))] }
