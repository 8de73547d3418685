// Package workload writes and reads through the public client, and records everything in a history.
package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/test/fault/history"
)

const (
	auditorCount = 2
	// attemptTimeout moves a request off a paused node.
	attemptTimeout = 5 * time.Second
)

var signals = []client.Signal{client.Metrics, client.Traces, client.Logs}

// Options configures Run. Only URLs is required.
type Options struct {
	URLs          []string
	APIKey        string
	Tenant        string
	Seed          uint64
	SourceCount   int               // Each has one stream per signal. Default 12.
	BatchInterval time.Duration     // Per stream. Default 200 ms.
	DrainTimeout  time.Duration     // For the requests in flight and the final reads. Default 3 minutes.
	Transport     http.RoundTripper // Default: TCP.
}

// Workload is a set of writers and readers.
type Workload struct {
	options   Options
	recorder  *history.Recorder
	runID     string // Separates the sources of this run from other data of the tenant.
	startTime time.Time
	writers   []*writer
	clients   atomic.Pointer[clients]
	tasks     sync.WaitGroup
}

type clients struct {
	cluster *client.Client // Retries on all nodes.
	urls    []string
	nodes   []*client.Client // Without retries.
}

// New returns a Workload that records in recorder.
func New(options Options, recorder *history.Recorder) (*Workload, error) {
	options.SourceCount = cmp.Or(options.SourceCount, 12)
	options.BatchInterval = cmp.Or(options.BatchInterval, 200*time.Millisecond)
	options.DrainTimeout = cmp.Or(options.DrainTimeout, 3*time.Minute)
	w := &Workload{options: options, recorder: recorder, runID: fmt.Sprintf("check-%08x", rand.Uint32())}
	w.startTime = time.Now()
	for index := range options.SourceCount * len(signals) {
		w.writers = append(w.writers, newWriter(w, index))
	}
	return w, w.SetURLs(options.URLs)
}

// SetURLs changes the nodes of later requests.
func (w *Workload) SetURLs(urls []string) (err error) {
	options := client.Options{
		URLs: urls, APIKey: w.options.APIKey, Tenant: w.options.Tenant, IngestTimeout: attemptTimeout,
		Transport: w.options.Transport,
	}
	createdClients := &clients{urls: urls, nodes: make([]*client.Client, len(urls))}
	createdClients.cluster, err = client.New(options)
	if err != nil {
		return err
	}
	for index, url := range urls {
		options.URLs, options.RetryTimeout = []string{url}, -1
		createdClients.nodes[index], err = client.New(options)
		if err != nil {
			return err
		}
	}
	w.clients.Store(createdClients)
	return nil
}

// ListURLs returns the current nodes.
func (w *Workload) ListURLs() []string { return w.clients.Load().urls }

// Run writes and reads until ctx ends. It then finishes the requests in flight, reads every pinned snapshot once more,
// and reads a final snapshot. Errors are events of the history.
func (w *Workload) Run(ctx context.Context) {
	requestContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	context.AfterFunc(ctx, func() { time.AfterFunc(w.options.DrainTimeout, cancel) })
	tasks := &w.tasks
	for _, writer := range w.writers {
		tasks.Go(func() {
			for isRunning := admission.Sleep(ctx, rand.N(w.options.BatchInterval)) == nil; isRunning; {
				isRunning = writer.sendNextBatch(requestContext) && admission.Sleep(ctx, w.options.BatchInterval) == nil
			}
		})
	}
	tasks.Go(func() {
		for sampler := w.newReader(0); admission.Sleep(ctx, snapshotInterval) == nil; {
			sampler.sampleFreshness(requestContext)
		}
	})
	for index := range auditorCount {
		tasks.Go(func() {
			auditor := w.newReader(index + 1)
			for admission.Sleep(ctx, auditInterval) == nil {
				auditor.auditRandomSnapshot(requestContext)
			}
			auditor.finishAudits(requestContext)
		})
	}
	tasks.Wait()
	w.newReader(auditorCount + 1).auditFinalSnapshot(requestContext)
}

func (w *Workload) newRandom(index int) *rand.Rand {
	return rand.New(rand.NewPCG(w.options.Seed, uint64(index)))
}

func (w *Workload) recordFailure(start time.Duration, operation string, err error) {
	w.recorder.Record(history.Event{Start: start, Failure: &history.Failure{Operation: operation, Error: err.Error()}})
}

// isTransient reports whether the API contract allows err as the answer to a valid request.
func isTransient(err error) bool {
	_, isResponse := errors.AsType[*client.Error](err)
	return !isResponse || client.HasStatus(err, 429) || client.HasStatus(err, 503)
}
