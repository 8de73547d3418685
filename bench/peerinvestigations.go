package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// peerWindow is a third of the main job's window, which the peers could not finish in a practical time.
	peerWindow       = 5 * time.Minute
	peerShiftSeconds = 15
	// With peers, both sides get the default fleet of the load generator.
	peerServiceCount  = 40
	peerIncidentCount = 2
	gaugeNamePattern  = `.*(utilization|usage|limit|used|ratio|lag|max|state|open|size|active|` +
		`waiters|connections|bytes|connection_count|tasks|messages|requests)`
)

// peerJob approximates an investigation on the peers by the aggregations that it needs. It ranks nothing.
type peerJob struct {
	*mainJob
	servers [model.SignalCount]*peer
	end     time.Time
}

// measurePeers loads two adjacent windows into each peer, and measures one request alone and a round without ingest.
func (b *mainJob) measurePeers(ctx context.Context) error {
	job := &peerJob{mainJob: b, end: time.Now().UTC().Truncate(time.Minute).Add(-time.Minute)}
	return job.loadAndMeasure(ctx, model.Signals[:])
}

// loadAndMeasure starts and loads the peer of each of signals, and measures while all of them run.
func (j *peerJob) loadAndMeasure(ctx context.Context, signals []model.Signal) error {
	if len(signals) == 0 {
		return j.measure(ctx)
	}
	signal := signals[0]
	log.Printf("loading the peer for %s", signal)
	input, err := generateCorpusRange(ctx, j.load.config.Seed, j.end.Add(-2*peerWindow), j.end, signal)
	if err != nil {
		return err
	}
	return j.withPeer(ctx, j.peers[signal], signal, func(server *peer) error {
		if err := server.load(ctx, input); err != nil {
			return err
		}
		j.servers[signal] = server
		return j.loadAndMeasure(ctx, signals[1:])
	})
}

func (j *peerJob) measure(ctx context.Context) error {
	for range j.repeatCount {
		alone, err := j.runRound(ctx, 1)
		if err != nil {
			return err
		}
		concurrent, err := j.runRound(ctx, j.requestCount)
		if err != nil {
			return err
		}
		j.results.addRound("peers, alone", alone)
		j.results.addRound("peers, 5-minute windows, no ingest", concurrent)
	}
	return nil
}

func (j *peerJob) runRound(ctx context.Context, requestCount int) (round, error) {
	processes := []*devcluster.Process{
		j.servers[model.Metrics].Process, j.servers[model.Traces].Process, j.servers[model.Logs].Process,
	}
	var recorder measurementRecorder
	var group errgroup.Group
	requests := j.requests.drawRequests(requestShiftedWindows, requestCount, j.load.baselineAges)
	startCPUSeconds, startTime := getCPUSeconds(processes...), time.Now()
	for _, request := range requests {
		group.Go(func() error {
			defer func() { recorder.addMeasurement(measurement{request: request, latency: time.Since(startTime)}) }()
			return j.investigate(ctx, j.load.fleet.ListScope(request.Service))
		})
	}
	err := group.Wait()
	return summarizeMeasurements(recorder.measurements, clusterUsage{
		Seconds: time.Since(startTime).Seconds(), NodeCount: len(processes),
		CPUSeconds: getCPUSeconds(processes...) - startCPUSeconds,
	}), err
}

// investigate sends all queries of both windows in parallel. An empty scope is the whole fleet.
func (j *peerJob) investigate(ctx context.Context, scope []string) error {
	services := ".+"
	if len(scope) > 0 {
		services = strings.Join(scope, "|")
	}
	var group errgroup.Group
	send := func(signal model.Signal, path string, parameters url.Values) {
		group.Go(func() error {
			response, err := j.servers[signal].client.Call(ctx, http.MethodGet, path+"?"+parameters.Encode(), nil, nil)
			if err == nil && (len(response.Body) == 0 || strings.Contains(string(response.Body), `"result":[]`)) {
				return fmt.Errorf("the peer has no result for query=%s", parameters.Get("query"))
			}
			return err
		})
	}
	newest := j.end.Add(-time.Duration(rand.IntN(peerShiftSeconds)) * time.Second)
	for _, end := range []time.Time{newest.Add(-peerWindow), newest} {
		for signal, format := range map[model.Signal]string{
			model.Traces: `{"resource_attr:service.name"=~%q} | stats by ("resource_attr:service.name", name, ` +
				`"resource_attr:service.version") ` +
				`count() n, count() if (status_code:=2) errors, histogram(duration) h`,
			model.Logs: `{service.name=~%q} | stats by (service.name, severity_text, logger.name, ` +
				`code.line.number) count() n`,
		} {
			send(signal, "/select/logsql/query", url.Values{
				"query": {fmt.Sprintf(format, services)}, "start": {end.Add(-peerWindow).Format(time.RFC3339)},
				"end": {end.Format(time.RFC3339)},
			})
		}
		for _, format := range []string{
			`avg(avg_over_time({__name__=~%q, service_name=~%q}[5m]) keep_metric_names) by (__name__, service_name)`,
			`sum(rate({__name__!~%q, service_name=~%q}[5m]) keep_metric_names) by (__name__, service_name, le)`,
		} {
			send(model.Metrics, "/api/v1/query", url.Values{
				"query": {fmt.Sprintf(format, gaugeNamePattern, services)}, "time": {fmt.Sprint(end.Unix())},
			})
		}
	}
	return group.Wait()
}
