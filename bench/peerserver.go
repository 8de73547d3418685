package main

import (
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// A peer's merges have settled once it uses less than idleCPUShare of a core for idleInterval.
	idleCPUShare = 0.05
	idleInterval = 2 * time.Second
)

// peerExecutables holds the binaries of VictoriaMetrics, VictoriaTraces and VictoriaLogs by signal. Empty omits a peer.
type peerExecutables [model.SignalCount]string

func (p *peerExecutables) register(flags *pflag.FlagSet) {
	for _, signal := range model.Signals {
		flags.StringVar(&p[signal], "victoria-"+signal.String(), "", "binary of the peer for "+signal.String())
	}
}

// peer is a running single-node server for one signal.
type peer struct {
	*devcluster.Process
	signal model.Signal
	client *client.Client
}

// withPeer starts an empty peer on the nodes' CPUs, calls use, and deletes its data.
func (l *launcher) withPeer(ctx context.Context, executable string, signal model.Signal, use func(*peer) error) error {
	port, reservation, err := devcluster.ReservePorts()
	if err != nil {
		return err
	}
	defer reservation.Close()
	address, directory := fmt.Sprint("127.0.0.1:", port), filepath.Join(l.workDirectory, "peer-"+signal.String())
	defer os.RemoveAll(directory)
	arguments := []string{
		executable, "-httpListenAddr=" + address, "-storageDataPath=" + directory,
		"-search.maxConcurrentRequests=32", "-search.maxQueueDuration=10m", "-search.maxQueryDuration=10m",
	}
	if signal == model.Metrics {
		// The peer's cheapest configuration: it keeps three of the resource attributes, whereas epochstore keeps all.
		arguments = append(arguments, "-opentelemetry.usePrometheusNaming",
			"-opentelemetry.promoteAllResourceAttributes=false",
			"-opentelemetry.promoteScopeMetadata=false",
			"-opentelemetry.promoteResourceAttributes=service.name,service.version,host.name",
			"-disablePerDayIndex", "-enableMetadata=false", "-search.maxUniqueTimeseries=1000000",
			"-search.latencyOffset=1ms")
	}
	server := &peer{signal: signal, Process: &devcluster.Process{
		Name: filepath.Base(executable), URL: "http://" + address, DataDirectory: directory,
		LogFile: directory + ".log",
		Argv:    slices.Concat(l.options.CommandPrefix, arguments), OnExit: l.options.OnExit,
	}}
	server.client, err = client.New(client.Options{
		URLs: []string{server.URL}, RetryTimeout: retryTimeout, MaxBackoff: 10 * time.Millisecond,
	})
	if err != nil {
		return err
	}
	defer server.client.Close()
	defer server.Kill()
	if err := server.restart(ctx); err != nil {
		return err
	}
	return use(server)
}

func (p *peer) restart(ctx context.Context) error {
	p.Stop(stopTimeout)
	if err := p.Start(); err != nil {
		return err
	}
	return p.callEndpoint(ctx, "/health")
}

func (p *peer) callEndpoint(ctx context.Context, path string) error {
	_, err := p.client.Call(ctx, http.MethodPost, path, nil, nil)
	return err
}

// getIngestURL returns the endpoint of OTLP protobuf or of remote write. The peers accept neither OTLP JSON nor gRPC.
func (p *peer) getIngestURL(format protocol) string {
	switch {
	case format == protocolRemoteWrite:
		return p.URL + "/api/v1/write"
	case p.signal == model.Metrics:
		return p.URL + "/opentelemetry/v1/metrics"
	default:
		return p.URL + "/insert/opentelemetry/v1/" + p.signal.String()
	}
}

// runUntilIdle calls a maintenance endpoint, and waits until the background work has ended.
func (p *peer) runUntilIdle(ctx context.Context, path string) error {
	if err := p.callEndpoint(ctx, path); err != nil {
		return err
	}
	for {
		startSeconds := getCPUSeconds(p.Process)
		err := admission.Sleep(ctx, idleInterval)
		if err != nil || getCPUSeconds(p.Process)-startSeconds < idleCPUShare*idleInterval.Seconds() {
			return err
		}
	}
}

func (p *peer) flush(ctx context.Context) error { return p.runUntilIdle(ctx, "/internal/force_flush") }

// load sends input and compacts it.
func (p *peer) load(ctx context.Context, input *corpus) error {
	if _, err := replayCorpus(ctx, input, protocolProtobuf, []string{p.getIngestURL(protocolProtobuf)},
		defaultConnectionCount); err != nil {
		return err
	}
	return p.compact(ctx)
}

// compact writes all data to disk and merges it.
func (p *peer) compact(ctx context.Context) error {
	if err := p.restart(ctx); err != nil {
		return err
	}
	return p.runUntilIdle(ctx, "/internal/force_merge")
}

// getStoredBytes returns the size of the data and indexes, without saved caches.
func (p *peer) getStoredBytes() (totalBytes int64, err error) {
	err = filepath.WalkDir(p.DataDirectory, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && slices.Contains([]string{"cache", "tmp"}, entry.Name()) {
			return filepath.SkipDir
		}
		info, err := entry.Info()
		if err == nil && !entry.IsDir() {
			totalBytes += info.Size()
		}
		return err
	})
	return totalBytes, err
}
