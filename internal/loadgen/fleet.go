// Package loadgen simulates a payments fleet and emits its telemetry as OTLP protobuf.
//
// Invariants:
//   - The output is a function of Config and GenerateOptions. It does not depend on the worker count, and the union
//     of all partitions equals the unpartitioned output.
//   - Every record of a batch is before the batch's watermark and not before the previous watermark of its stream.
//   - Request metrics and request logs are derived from the simulated spans.
//   - The telemetry contains no marker of the ground truth.
package loadgen

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/model"
)

// DefaultScale is 40 services on 600 hosts.
const DefaultScale = 0.01

const (
	fullServiceCount         = 4000
	hostsPerService          = 15
	minHostsPerService       = 3
	spansPerServiceSecond    = 100
	logsPerServiceSecond     = 375
	defaultSeriesPerHost     = 500
	minServiceCount          = 4
	zoneCount                = 3
	noisyServiceProbability  = 0.12
	steadyCanaryProbability  = 0.2
	backgroundLogShare       = 0.1
	hostAllocationRateWeight = 0.6 // Host counts are proportional to the request rate raised to this power.
)

// Config determines a fleet. A zero field is derived from ServiceCount, which is derived from Scale.
type Config struct {
	Seed           uint64  // Selects the topology, names, log wording and metric naming convention.
	Scale          float64 // Fraction of 4,000 services. Default: DefaultScale.
	ServiceCount   int     // At least 4.
	HostCount      int     // Default: 15 per service. At least 3 per service.
	SpansPerSecond float64 // Daily mean. Default: 100 per service.
	LogsPerSecond  float64 // Daily mean. Default: 375 per service.
	SeriesPerHost  int     // Default: 500. The 30 to 60 request and resource series are always present.
	// HasDeepGraph makes domains call each other, share an identity service, a database and a resolver, and retry
	// failed calls. It needs 8 services.
	HasDeepGraph bool
}

func (c Config) applyDefaults() (Config, error) {
	c.Scale = cmp.Or(c.Scale, DefaultScale)
	if !(c.Scale > 0) || c.SpansPerSecond < 0 || c.LogsPerSecond < 0 || c.SeriesPerHost < 0 {
		return c, model.Errorf(model.CodeInvalidArgument,
			"scale=%g, spans_per_second=%g, logs_per_second=%g and series_per_host=%d must not be negative",
			c.Scale, c.SpansPerSecond, c.LogsPerSecond, c.SeriesPerHost)
	}
	c.ServiceCount = cmp.Or(c.ServiceCount, max(minServiceCount, int(math.Round(c.Scale*fullServiceCount))))
	c.HostCount = cmp.Or(c.HostCount, hostsPerService*c.ServiceCount)
	c.SpansPerSecond = cmp.Or(c.SpansPerSecond, float64(spansPerServiceSecond*c.ServiceCount))
	c.LogsPerSecond = cmp.Or(c.LogsPerSecond, float64(logsPerServiceSecond*c.ServiceCount))
	c.SeriesPerHost = cmp.Or(c.SeriesPerHost, defaultSeriesPerHost)
	if c.ServiceCount < minServiceCount || c.HostCount < minHostsPerService*c.ServiceCount {
		return c, model.Errorf(model.CodeInvalidArgument,
			"service_count=%d must be at least %d, and host_count=%d at least %d per service",
			c.ServiceCount, minServiceCount, c.HostCount, minHostsPerService)
	}
	if c.HasDeepGraph && c.ServiceCount < minDeepServiceCount {
		return c, model.Errorf(model.CodeInvalidArgument, "service_count=%d must be at least %d for a deep graph",
			c.ServiceCount, minDeepServiceCount)
	}
	return c, nil
}

// Fleet is an immutable set of services, hosts and call edges. It is safe for concurrent use.
type Fleet struct {
	config            Config
	vocabulary        *vocabulary
	services          []*service // Callers precede their callees.
	hosts             []*host
	entryDistribution distribution // Over services.
	tracesPerSecond   float64
	logsPerRequest    float64
}

type service struct {
	index                 int
	name                  string
	language              string
	level                 int // Calls go to higher levels only.
	isGRPC                bool
	majorVersion          int
	minorVersion          int
	hosts                 []*host
	operations            []*operation
	operationDistribution distribution
	peers                 []*peer
	callers               []*peer // The edges that end at this service.
	requestRate           float64 // Daily mean, per second.
	meanDurationNanos     float64
	errorProbability      float64
	burstPeriodNanos      int64 // Nonzero for a noisy service: a periodic job raises its latency, CPU and warnings.
	getLogCatalog         func() *logCatalog
	getMetricLayout       func() *metricLayout
}

type host struct {
	index        int
	name         string
	address      string
	zone         string
	version      string
	service      *service
	speedFactor  float64 // Multiplies self time.
	metricOffset int64   // The host flushes metrics at this offset in each metricInterval.
}

// NewFleet builds the fleet that config determines.
func NewFleet(config Config) (*Fleet, error) {
	config, err := config.applyDefaults()
	if err != nil {
		return nil, err
	}
	r := newRandom(config.Seed, purposeFleet)
	fleet := &Fleet{config: config, vocabulary: newVocabulary(r)}
	if config.HasDeepGraph {
		fleet.buildDeepTopology(r)
	} else {
		fleet.buildTopology(r)
	}
	fleet.computeRates()
	fleet.allocateHosts(r)
	for _, current := range fleet.services {
		// A partition or a short run touches few services, so the log catalogs and metric layouts are built on first
		// use.
		current.getLogCatalog = sync.OnceValue(func() *logCatalog { return fleet.newLogCatalog(current) })
		current.getMetricLayout = sync.OnceValue(func() *metricLayout { return fleet.newMetricLayout(current) })
	}
	return fleet, nil
}

// GetConfig returns the configuration with every default applied.
func (f *Fleet) GetConfig() Config { return f.config }

// GetErrorCounterName returns the name of the metric that counts each service's failed requests.
func (f *Fleet) GetErrorCounterName() string {
	return roleDefinitions[roleServerErrors].names[f.vocabulary.metricConvention]
}

// ServiceInfo describes one service.
type ServiceInfo struct {
	Name         string   `json:"name"`
	HostCount    int      `json:"host_count"`
	RequestRate  float64  `json:"request_rate"` // Daily mean, per second.
	IsNoisy      bool     `json:"is_noisy"`
	Callees      []string `json:"callees"`      // Instrumented services.
	Dependencies []string `json:"dependencies"` // Uninstrumented databases and third parties.
}

// ListServices returns every service, callers before their callees.
func (f *Fleet) ListServices() []ServiceInfo {
	result := make([]ServiceInfo, len(f.services))
	for index, current := range f.services {
		info := ServiceInfo{
			Name: current.name, HostCount: len(current.hosts), RequestRate: current.requestRate,
			IsNoisy: current.burstPeriodNanos != 0,
		}
		for _, edge := range current.peers {
			if edge.callee != nil {
				info.Callees = append(info.Callees, edge.name)
			} else {
				info.Dependencies = append(info.Dependencies, edge.name)
			}
		}
		result[index] = info
	}
	return result
}

func (f *Fleet) findService(name string) *service {
	if index := slices.IndexFunc(f.services, func(current *service) bool { return current.name == name }); index >= 0 {
		return f.services[index]
	}
	return nil
}

// ListScope returns the named service and every instrumented service that it calls, directly or indirectly.
func (f *Fleet) ListScope(serviceName string) []string {
	root := f.findService(serviceName)
	if root == nil {
		return nil
	}
	var names []string
	for _, current := range root.listScope() {
		names = append(names, current.name)
	}
	return names
}

// ListSources returns the source IDs, which are the host names, of a partition.
func (f *Fleet) ListSources(partition Partition) []string {
	var names []string
	for _, current := range f.hosts {
		if partition.containsHost(current) {
			names = append(names, current.name)
		}
	}
	return names
}

func (s *service) listScope() []*service {
	scope := []*service{s}
	for index := 0; index < len(scope); index++ {
		for _, edge := range scope[index].peers {
			if edge.callee != nil && !slices.Contains(scope, edge.callee) {
				scope = append(scope, edge.callee)
			}
		}
	}
	return scope
}

func (s *service) formatVersion(minorIncrement, patch int) string {
	return fmt.Sprintf("%d.%d.%d", s.majorVersion, s.minorVersion+minorIncrement, patch)
}

// isInBurst reports whether the periodic job of a noisy service runs at timeNanos.
func (s *service) isInBurst(timeNanos int64) bool {
	return s.burstPeriodNanos != 0 && timeNanos%s.burstPeriodNanos < s.burstPeriodNanos/5
}

func (f *Fleet) allocateHosts(r *random) {
	minCount := max(minHostsPerService, 2*f.config.HostCount/(5*len(f.services)))
	weights := make([]float64, len(f.services))
	for index, current := range f.services {
		weights[index] = math.Pow(current.requestRate, hostAllocationRateWeight)
	}
	sizeDistribution := newDistribution(weights)
	// Host numbers are shuffled so that a name does not reveal its service.
	numbers := r.Perm(f.config.HostCount)
	for index := range f.config.HostCount {
		owner := f.services[index%len(f.services)]
		if index >= minCount*len(f.services) {
			owner = f.services[sizeDistribution.drawIndex(r)]
		}
		number := numbers[index]
		current := &host{
			index:        index,
			name:         fmt.Sprintf("%s-%05d", f.vocabulary.hostPrefix, number),
			address:      fmt.Sprintf("10.%d.%d.%d", 16+number/62500, number/250%250, 1+number%250),
			zone:         f.vocabulary.region + string(rune('a'+(owner.index+len(owner.hosts))%zoneCount)),
			version:      owner.formatVersion(0, 0),
			service:      owner,
			speedFactor:  r.drawLognormal(1, 0.04),
			metricOffset: r.Int64N(metricInterval/tickInterval) * tickInterval,
		}
		owner.hosts = append(owner.hosts, current)
		f.hosts = append(f.hosts, current)
	}
	for _, current := range f.services {
		if r.drawBool(steadyCanaryProbability) {
			for index := 1; index < len(current.hosts); index += 4 {
				current.hosts[index].version = current.formatVersion(0, 1)
			}
		}
	}
}
