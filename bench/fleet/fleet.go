package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/devcluster"
)

const stopTimeout = 10 * time.Second

// fleet is one copy of the shop with its databases and its telemetry pipeline. It runs one scenario.
type fleet struct {
	programs  programPaths
	directory string
	nextPort  int
	servers   map[string]*server // By host name.
	cleanups  []func()

	settings      settings
	auditLog      *log.Logger
	bank, mail    externalAPI
	trafficFactor atomic.Int64
	hasAndroidBug atomic.Bool // Android clients encode userId as a string.
}

// server is a child process that listens on a port.
type server struct {
	devcluster.Process
	port int
}

// runScenarios runs all scenarios concurrently, each on its own fleet and in its own tenant.
func (p programPaths) runScenarios(ctx context.Context, scenarios []scenario, scores *scorer) error {
	// All fleets start before any has traffic, so that their startup disturbs no baseline.
	var startedGroup, finishedGroup sync.WaitGroup
	startedGroup.Add(len(scenarios))
	failures := make([]error, len(scenarios))
	for index, current := range scenarios {
		finishedGroup.Go(func() {
			f := &fleet{
				programs: p, directory: filepath.Join(scores.outputDirectory, current.name),
				servers: map[string]*server{},
			}
			defer f.stop()
			proxy, err := f.start(ctx, scores.url, current.name)
			startedGroup.Done()
			if err == nil {
				startedGroup.Wait()
				err = f.runScenario(ctx, current, proxy, scores)
			}
			if err != nil {
				failures[index] = fmt.Errorf("scenario=%s: %w", current.name, err)
				log.Print(failures[index])
			}
		})
	}
	finishedGroup.Wait()
	return errors.Join(failures...)
}

func (f *fleet) start(ctx context.Context, clusterURL, tenant string) (*recorder, error) {
	if err := os.Mkdir(f.directory, 0o755); err != nil {
		return nil, err
	}
	if err := f.reservePorts(); err != nil {
		return nil, err
	}
	proxy, err := startRecorder(filepath.Join(f.directory, recordingFileName), clusterURL, tenant)
	if err != nil {
		return nil, err
	}
	f.cleanups = append(f.cleanups, proxy.close)
	if err := f.startDatabases(ctx); err != nil {
		return nil, err
	}
	if err := f.startTelemetryPipeline(ctx, proxy.server.URL); err != nil {
		return nil, err
	}
	if err := f.startLogForwarder("postgres", "postgres-1", f.getServer("postgres").LogFile); err != nil {
		return nil, err
	}
	if err := f.startConfigServer(); err != nil {
		return nil, err
	}
	return proxy, f.startServices(ctx)
}

func (f *fleet) stop() {
	for _, cleanup := range slices.Backward(f.cleanups) {
		cleanup()
	}
}

func (f *fleet) runScenario(ctx context.Context, current scenario, proxy *recorder, scores *scorer) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var responses responseLog
	f.trafficFactor.Store(1)
	background.Go(func() { f.generateTraffic(ctx, &responses) })
	background.Go(func() { cancel(f.pushHarmlessSettings(ctx)) })
	if admission.Sleep(ctx, scores.warmupDuration) != nil {
		return context.Cause(ctx)
	}
	onset := time.Now()
	log.Printf("%s: onset; clients saw %s", current.name, responses.takeSummary())
	background.Go(func() {
		if err := current.inject(ctx, f); err != nil {
			cancel(err)
		}
	})
	for _, delay := range current.listCheckDelays() {
		if admission.Sleep(ctx, time.Until(onset.Add(delay))) != nil {
			return context.Cause(ctx)
		}
		log.Printf("%s +%s: clients saw %s", current.name, delay, responses.takeSummary())
		if err := proxy.appendEvent(event{CheckDelay: delay}); err != nil {
			return err
		}
		if err := scores.runChecks(ctx, current, current.name, delay); err != nil {
			return err
		}
	}
	return nil
}

// getServer returns the server with this host name. The first call assigns its port.
func (f *fleet) getServer(host string) *server {
	if f.servers[host] == nil {
		addedServer := &server{port: f.nextPort}
		addedServer.Name, addedServer.LogFile, addedServer.OnExit = host, filepath.Join(f.directory,
			host+".log"), logExit
		f.servers[host] = addedServer
		f.cleanups = append(f.cleanups, func() { addedServer.Stop(stopTimeout) })
		f.nextPort++
	}
	return f.servers[host]
}

func (f *fleet) getAddress(host string) string { return formatAddress(f.getServer(host).port) }

// startCommand runs argv and waits until it listens.
func (s *server) startCommand(ctx context.Context, argv ...string) error {
	s.Argv = argv
	if err := s.Start(); err != nil {
		return err
	}
	if err := waitUntilListening(ctx, s.port); err != nil {
		return fmt.Errorf("start %s: %w; the end of its log:\n%s", s.Name, err, s.ReadLogTail())
	}
	return nil
}
