package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"github.com/epochstore/epochstore/internal/admission"
)

const (
	entryService   = "storefront"
	initialVersion = "1.4.2"
	drainDuration  = 2 * time.Second
	nodeCount      = 4
)

// instance is one process of an instrumented service.
type instance struct {
	service string
	number  int
}

func (i instance) getHost() string { return fmt.Sprintf("%s-%d", i.service, i.number) }

func (i instance) getNode() string {
	return fmt.Sprint("worker-", slices.Index(instances, i)%nodeCount)
}

var (
	instances = []instance{
		{"mailer", 1}, {"payments", 1}, {"payments", 2}, {"cart", 1}, {"cart", 2}, {"orders", 1}, {"orders", 2},
		{"catalog", 1}, {"catalog", 2}, {"catalog", 3}, {entryService, 1}, {entryService, 2},
	}
	nodeServices = []string{entryService, "cart", "payments"}
)

// settings is the service registry and the dynamic configuration, which the services read from a file.
type settings struct {
	Ports               map[string][]int  `json:"ports"`
	Revisions           map[string]string `json:"revisions"` // By service.
	FuzzyRankerPercent  int               `json:"fuzzyRankerPercent"`
	ExportWorkerCount   int               `json:"exportWorkerCount"`
	TokenIterationCount int               `json:"tokenIterationCount"`
	ChargeTimeoutMillis int               `json:"chargeTimeoutMillis"`
	AuditPercent        int               `json:"auditPercent"`

	mutex sync.Mutex
	path  string
}

// publishChange calls change with the mutex held, and replaces the file.
func (s *settings) publishChange(change func(*settings)) error {
	s.mutex.Lock()
	change(s)
	data, err := json.Marshal(s)
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	return renameio.WriteFile(s.path, data, 0o644)
}

func (s *settings) pickPort(service string) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return pickRandom(s.Ports[service]...)
}

func pickRandom[Value any](values ...Value) Value { return values[rand.IntN(len(values))] }

func (f *fleet) startServices(ctx context.Context) error {
	f.settings.path, f.settings.ExportWorkerCount = filepath.Join(f.directory, "settings.json"), 1
	f.settings.TokenIterationCount, f.settings.ChargeTimeoutMillis, f.bank.declinedRatio = 100, 4000, 0.03
	f.settings.Revisions = map[string]string{}
	f.settings.Ports = map[string][]int{
		"api.bank.example": {f.startExternalAPI(&f.bank, 40*time.Millisecond)},
		"api.mail.example": {f.startExternalAPI(&f.mail, 25*time.Millisecond)},
	}
	if err := f.settings.publishChange(func(*settings) {}); err != nil {
		return err
	}
	for _, target := range instances {
		if err := f.startInstance(ctx, target, initialVersion); err != nil {
			return err
		}
	}
	return nil
}

// startInstance starts target and adds it to the registry.
func (f *fleet) startInstance(ctx context.Context, target instance, version string) error {
	process := f.getServer(target.getHost())
	process.Environment = []string{
		"OTEL_SERVICE_NAME=" + target.service,
		"OTEL_RESOURCE_ATTRIBUTES=host.name=" + target.getHost() + ",k8s.node.name=" + target.getNode() +
			",service.version=" + version,
		"OTEL_EXPORTER_OTLP_ENDPOINT=http://" + f.getAddress("collector"),
		// The default list includes cloud detectors, which connect to metadata addresses.
		"OTEL_NODE_RESOURCE_DETECTORS=host,os,process,serviceinstance,env",
		"PORT=" + strconv.Itoa(process.port), "VERSION=" + version, "SETTINGS_FILE=" + f.settings.path,
		"DATABASE_URL=" + f.getDatabaseURL(), "REDIS_ADDRESS=" + f.getAddress("redis"), "GOMAXPROCS=2",
	}
	argv := []string{f.programs["goservices"]}
	if slices.Contains(nodeServices, target.service) {
		const register = "node_modules/@opentelemetry/auto-instrumentations-node/build/src/register.js"
		directory := f.programs["nodeservices"]
		argv = []string{
			f.programs["node"], "--require", filepath.Join(directory, register), filepath.Join(directory, "main.js"),
		}
	}
	if err := process.startCommand(ctx, argv...); err != nil {
		return err
	}
	return f.settings.publishChange(func(s *settings) {
		s.Ports[target.service] = append(s.Ports[target.service], process.port)
	})
}

// replaceInstance drains target and restarts it at version.
func (f *fleet) replaceInstance(ctx context.Context, target instance, version string) error {
	process := f.getServer(target.getHost())
	err := f.settings.publishChange(func(s *settings) {
		s.Ports[target.service] = slices.DeleteFunc(s.Ports[target.service],
			func(port int) bool { return port == process.port })
	})
	if err != nil {
		return err
	}
	if err := admission.Sleep(ctx, drainDuration); err != nil {
		return err
	}
	process.Stop(stopTimeout)
	return f.startInstance(ctx, target, version)
}

// deployVersion replaces the instances of services one at a time.
func (f *fleet) deployVersion(ctx context.Context, version string, services ...string) error {
	for _, target := range instances {
		if slices.Contains(services, target.service) {
			if err := f.replaceInstance(ctx, target, version); err != nil {
				return err
			}
		}
	}
	return nil
}
