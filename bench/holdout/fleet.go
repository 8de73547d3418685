package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// domain is the vocabulary of one kind of business.
type domain struct {
	serviceNames    []string
	attributeKey    string
	attributeValues []string
}

var domains = []domain{
	{strings.Fields("player-edge manifest drm-license transcoder subtitles recommender watch-history ad-stitcher " +
		"thumbnails entitlements cdn-steering playlists ratings encoder-farm profiles"),
		"device.platform", strings.Fields("roku tizen webos android ios")},
	{strings.Fields("ClinicPortal Scheduling LabResults Pharmacy Imaging Triage Referrals Consent PatientIndex " +
		"Claims Formulary Vitals Discharge BedBoard Allergies"),
		"facility", strings.Fields("north-wing st-anne riverside mobile-unit eastgate childrens oncology")},
	{strings.Fields("dispatch_api route_planner geocoder eta fleet_state customs tariffs label_printer depot_sync " +
		"tracking manifests driver_app slots fuel proof_of_delivery"),
		"carrier.code", strings.Fields("DHX UPX FDX PNL")},
	{strings.Fields("lobby matchmaker leaderboard loot guilds chat anticheat replay presence quests shards avatars " +
		"seasons mailbox telemetry-relay"),
		"game.mode", strings.Fields("ranked casual arena coop raid tutorial duel custom")},
}

// metricNames is one naming convention for the metrics of a host.
type metricNames struct {
	requests, duration, cpu, memory, pool, backlog string
	cpuScale, memoryScale                          float64
	isCPUCounter                                   bool
}

var metricConventions = []metricNames{
	{"rpc.server.calls", "rpc.server.duration", "system.cpu.utilization", "jvm.memory.used",
		"db.client.connections.usage", "outbox.backlog", 1, 1 << 20, false},
	{"handled_total", "handler_seconds", "process_cpu_seconds_total", "process_resident_memory_bytes",
		"hikaricp_connections_active", "consumer_lag_messages", 1, 1 << 20, true},
	{"app.hits", "app.elapsed", "node.cpu.pct", "runtime.heap_mb", "workers.pool.busy", "jobs.waiting", 100, 1, false},
}

type host struct {
	name, zone    string
	service       *service
	latencyFactor float64
	clockOffset   time.Duration
	// upgradeTime is when the host starts its service's nextVersion; zero means never.
	upgradeTime time.Time
}

// dependency is an uninstrumented callee that client spans identify by attributeKey.
type dependency struct {
	name, attributeKey string
	latency            time.Duration
}

// call is an edge to either callee or dependency.
type call struct {
	callee      *service
	dependency  *dependency
	probability float64
}

type service struct {
	name, version, nextVersion string
	hosts                      []*host
	calls                      []call
	parent                     *service
	latency                    time.Duration
	latencySigma, errorRate    float64
	cpu, memoryMebibytes       float64
}

// fleet is a topology with its instrumentation. services[0] is the entry point.
type fleet struct {
	domain                                                 domain
	metricNames                                            metricNames
	services                                               []*service
	zones                                                  []string
	hasClientSpans, hasPeerAttributes, hasMetrics, hasLogs bool
}

func pickElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func drawUniform(random *rand.Rand, low, high float64) float64 {
	return low + random.Float64()*(high-low)
}

func drawLogUniform(random *rand.Rand, low, high float64) float64 {
	return low * math.Pow(high/low, random.Float64())
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

func buildFleet(random *rand.Rand) *fleet {
	f := &fleet{
		domain: pickElement(random, domains), metricNames: pickElement(random, metricConventions),
		zones:          pickElement(random, [][]string{{"fra-1", "fra-2", "fra-3"}, {"dc-left", "dc-right"}}),
		hasClientSpans: random.Float64() < 0.7, hasPeerAttributes: random.Float64() < 0.6,
		hasMetrics: random.Float64() < 0.75, hasLogs: random.Float64() < 0.75,
	}
	names := slices.Clone(f.domain.serviceNames)
	random.Shuffle(len(names)-1, func(i, j int) { names[i+1], names[j+1] = names[j+1], names[i+1] })
	for index, name := range names[:3+random.IntN(13)] {
		build := 100 + random.IntN(800)
		s := &service{
			name: name, version: fmt.Sprintf("r%d", build), nextVersion: fmt.Sprintf("r%d", build+1),
			latency:      scaleDuration(time.Millisecond, drawLogUniform(random, 2, 60)),
			latencySigma: drawUniform(random, 0.15, 0.7),
			errorRate:    pickElement(random, []float64{0, 0, 0.001, 0.003, 0.01}),
			cpu:          drawUniform(random, 0.1, 0.4), memoryMebibytes: drawUniform(random, 200, 900),
		}
		f.growHosts(random, s, 1+random.IntN(8))
		if index > 0 {
			s.parent = pickElement(random, f.services)
			s.parent.calls = append(s.parent.calls,
				call{callee: s, probability: pickElement(random, []float64{1, 1, 1, 0.8, 0.6})})
			if other := pickElement(random, f.services); other != s.parent && random.Float64() < 0.25 {
				other.calls = append(other.calls, call{callee: s, probability: 0.4})
			}
		}
		if random.Float64() < 0.25 {
			s.calls = append(s.calls, call{
				dependency:  &dependency{strings.ToLower(name) + "-kv.internal", "server.address", time.Millisecond},
				probability: 1,
			})
		}
		f.services = append(f.services, s)
	}
	return f
}

// growHosts adds hosts to s, alternating zones, until it has hostCount.
func (f *fleet) growHosts(random *rand.Rand, s *service, hostCount int) {
	for len(s.hosts) < hostCount {
		s.hosts = append(s.hosts, &host{
			name: fmt.Sprintf("vm-%08x", random.Uint32()), zone: f.zones[len(s.hosts)%len(f.zones)],
			service: s, latencyFactor: drawUniform(random, 0.9, 1.15),
		})
	}
}

func (h *host) isUpgraded(at time.Time) bool {
	return !h.upgradeTime.IsZero() && !at.Before(h.upgradeTime)
}

// isCallerOf reports whether s calls other directly or transitively.
func (s *service) isCallerOf(other *service) bool {
	return slices.ContainsFunc(s.calls, func(c call) bool {
		return c.callee != nil && (c.callee == other || c.callee.isCallerOf(other))
	})
}
