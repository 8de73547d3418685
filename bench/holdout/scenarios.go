package main

import (
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"time"
)

type window struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// fault changes the requests and metrics that it matches from the incident's onset.
type fault struct {
	// A nil or empty selector matches everything.
	service              *service
	host                 *host
	dependency           *dependency
	zone, attributeValue string
	isUpgradedOnly       bool

	errorRate    float64
	addedLatency time.Duration
	logRate      float64 // probability of an error log for a request that succeeds
	resource     string  // cpu, memory, pool or backlog
	isCrash      bool
}

// expectedCause accepts a cause with any of Services, any of Kinds and all Attributes.
type expectedCause struct {
	Services, Kinds []string
	Attributes      map[string]string
}

// incident is one test case: a fleet, its faults, its senders and the expected answer.
type incident struct {
	*fleet
	random                         *rand.Rand
	scenario, tenant               string
	baseline, current              window
	onset                          time.Time
	requestRate, baselineRateRatio float64
	surgeFactor                    float64
	faults                         []fault
	target, harmlessRelease        *service
	symptomService                 string
	headerMode                     string // watermarks, closed or none
	isSingleSource                 bool
	lateSignal                     string
	isOnlyTargetLate               bool
	expected                       []expectedCause
	variations                     []variation
}

type scenario struct {
	name      string
	configure func(*incident)
}

var scenarios = []scenario{
	{"canary_release", func(c *incident) { c.addRelease(c.drawSymptom(c.target), true) }},
	{"full_release", func(c *incident) { c.addRelease(c.drawSymptom(c.target), false) }},
	{"host", func(c *incident) { c.addHostFault(c.target) }},
	{"zone", (*incident).addZoneFault},
	{"attribute", func(c *incident) { c.addAttributeFault(c.target) }},
	{"dependency_peer", func(c *incident) { c.addDependencyFault("peer.service", "sms-broker") }},
	{"dependency_address", func(c *incident) { c.addDependencyFault("server.address", "api.maps.example") }},
	{"dependency_database", func(c *incident) { c.addDependencyFault("db.system", "cassandra") }},
	{"cpu", func(c *incident) { c.addResourceFault("cpu") }},
	{"memory", func(c *incident) { c.addResourceFault("memory") }},
	{"pool", func(c *incident) { c.addResourceFault("pool") }},
	{"traffic", (*incident).addTrafficSurge},
	{"crash", func(c *incident) { c.addFault(fault{service: c.target, isCrash: true}, nil, "service") }},
	{"service", func(c *incident) { c.addFault(c.drawSymptom(c.target), nil, "service") }},
	{"logs_only", (*incident).addLogFault},
	{"metrics_only", (*incident).addMetricFault},
	{"two_faults", (*incident).addTwoFaults},
	{"harmless_release", (*incident).addFaultAndHarmlessRelease},
	{"late_signal", (*incident).addLateSignal},
	{"control", func(*incident) {}},
	{"control_release", func(c *incident) { c.addHarmlessRelease(c.target) }},
}

// maxWindowRequests bounds the size of a case: high rates get short windows.
const maxWindowRequests = 3000

// buildIncident derives a case from s and seed. Its current window ends shortly before anchor.
func buildIncident(s scenario, seed uint64, variationRate float64, anchor time.Time) *incident {
	hash := fnv.New64a()
	hash.Write([]byte(s.name))
	random := rand.New(rand.NewPCG(seed, hash.Sum64()))
	c := &incident{fleet: buildFleet(random), random: random, scenario: s.name, surgeFactor: 1, baselineRateRatio: 1}
	c.variations = drawVariations(rand.New(rand.NewPCG(hash.Sum64(), seed)), variationRate)
	c.requestRate = drawLogUniform(random, 2, 100)
	length := time.Duration(drawLogUniform(random, 30, min(600, maxWindowRequests/c.requestRate))) * time.Second
	end := anchor.Add(-trailingMargin - time.Duration(random.IntN(60_000))*time.Millisecond)
	c.current = window{end.Add(-length), end}
	offset := pickElement(random, []time.Duration{
		length, length, length, time.Hour, 5 * time.Hour, 24 * time.Hour, 7 * 24 * time.Hour, 21 * 24 * time.Hour,
	})
	c.baseline = window{c.current.Start.Add(-offset), end.Add(-offset)}
	if offset > length {
		c.baselineRateRatio = drawUniform(random, 0.8, 1.25)
	}
	c.onset = c.current.Start.Add(scaleDuration(length, pickElement(random, []float64{0, 0, 0.1, 0.25, 0.5})))
	c.headerMode = pickElement(random, []string{"watermarks", "closed", "none"})
	c.isSingleSource = random.Float64() < 0.35
	c.target = pickElement(random, c.services[1:])
	if random.Float64() < 0.8 {
		c.symptomService = c.services[0].name
	}
	c.varyFleet()
	s.configure(c)
	c.varyFaults()
	return c
}

// drawSymptom returns a fault that makes s fail, slow or both.
func (c *incident) drawSymptom(s *service) fault {
	f := fault{service: s}
	symptom := c.random.IntN(5)
	if symptom <= 2 {
		f.errorRate = drawUniform(c.random, 0.2, 0.7)
	}
	if symptom >= 2 {
		f.addedLatency = 40*time.Millisecond + scaleDuration(s.latency, drawUniform(c.random, 3, 12))
	}
	return f
}

func (c *incident) addFault(f fault, attributes map[string]string, kinds ...string) {
	c.faults = append(c.faults, f)
	c.expected = append(c.expected, expectedCause{[]string{f.service.name}, kinds, attributes})
}

// scheduleRollout upgrades the first hostCount hosts of s, at once or one after another.
func (c *incident) scheduleRollout(s *service, hostCount int) {
	interval := scaleDuration(c.current.End.Sub(c.onset), pickElement(c.random, []float64{0, 0.3})/float64(hostCount))
	for index, h := range s.hosts[:hostCount] {
		h.upgradeTime = c.onset.Add(time.Duration(index) * interval)
	}
}

func (c *incident) addRelease(f fault, isCanary bool) {
	hostCount := len(f.service.hosts)
	if isCanary {
		c.growHosts(c.random, f.service, 2)
		hostCount = 1 + c.random.IntN(len(f.service.hosts)/2)
	}
	c.scheduleRollout(f.service, hostCount)
	f.isUpgradedOnly = true
	c.addFault(f, map[string]string{"service.version": f.service.nextVersion}, "release")
}

func (c *incident) addHarmlessRelease(s *service) {
	c.harmlessRelease = s
	c.scheduleRollout(s, 1+c.random.IntN(len(s.hosts)))
}

func (c *incident) addHostFault(s *service) {
	if c.hasVariation(fewHosts) {
		c.growHosts(c.random, s, 2)
	} else {
		c.growHosts(c.random, s, len(c.zones)*2)
	}
	f := c.drawSymptom(s)
	f.host = pickElement(c.random, s.hosts)
	c.addFault(f, map[string]string{"host.name": f.host.name}, "host")
}

// addZoneFault affects one zone of the target or of every service. In the second case any
// service without an instrumented callee counts as the deepest.
func (c *incident) addZoneFault() {
	for _, s := range c.services {
		c.growHosts(c.random, s, len(c.zones)*2)
	}
	f := c.drawSymptom(c.target)
	f.zone = pickElement(c.random, c.zones)
	c.addFault(f, map[string]string{"cloud.availability_zone": f.zone}, "attribute")
	if c.random.IntN(2) == 0 {
		return
	}
	c.faults[0].service, c.expected[0].Services = nil, nil
	c.faults[0].errorRate /= 2
	for _, s := range c.services {
		if !slices.ContainsFunc(c.services, s.isCallerOf) {
			c.expected[0].Services = append(c.expected[0].Services, s.name)
		}
	}
}

func (c *incident) addAttributeFault(s *service) {
	f := c.drawSymptom(s)
	f.attributeValue = pickElement(c.random, c.domain.attributeValues)
	c.addFault(f, map[string]string{c.domain.attributeKey: f.attributeValue}, "attribute")
}

func (c *incident) addDependencyFault(attributeKey, name string) {
	d := &dependency{name, attributeKey, scaleDuration(time.Millisecond, drawLogUniform(c.random, 2, 40))}
	c.target.calls = append(c.target.calls, call{dependency: d, probability: 1})
	if other := pickElement(c.random, c.services); other != c.target && c.random.IntN(2) == 0 {
		other.calls = append(other.calls, call{dependency: d, probability: 0.5})
	}
	f := c.drawSymptom(&service{name: name, latency: d.latency})
	f.dependency = d
	c.addFault(f, nil, "dependency")
}

func (c *incident) addResourceFault(resource string) {
	c.hasMetrics = true
	f := c.drawSymptom(c.target)
	f.resource, f.errorRate = resource, f.errorRate/4
	f.addedLatency = max(f.addedLatency, 4*c.target.latency)
	c.addFault(f, nil, "resource")
}

// addTrafficSurge multiplies the requests at the entry point, which overloads the target.
func (c *incident) addTrafficSurge() {
	c.surgeFactor = drawUniform(c.random, 3, 6)
	c.requestRate = max(2, c.requestRate/2)
	if c.random.IntN(2) == 0 {
		c.target = c.services[0]
	}
	c.faults = append(c.faults, fault{
		service: c.target, addedLatency: 3 * c.target.latency, errorRate: pickElement(c.random, []float64{0, 0.08}),
	})
	c.expected = append(c.expected, expectedCause{
		Services: []string{c.services[0].name, c.target.name}, Kinds: []string{"traffic"},
	})
}

func (c *incident) addLogFault() {
	c.hasLogs = true
	f := fault{service: c.target, logRate: drawUniform(c.random, 0.3, 0.8)}
	if c.random.IntN(2) == 0 {
		c.addRelease(f, c.random.IntN(2) == 0)
		return
	}
	c.addFault(f, nil, "service")
}

func (c *incident) addMetricFault() {
	c.hasMetrics = true
	f := fault{service: c.target, resource: pickElement(c.random, []string{"memory", "cpu", "backlog"})}
	if f.resource == "backlog" {
		c.addFault(f, nil, "resource", "service")
		return
	}
	c.addFault(f, nil, "resource")
}

func (c *incident) pickOtherService() *service {
	return pickElement(c.random,
		slices.DeleteFunc(slices.Clone(c.services[1:]), func(s *service) bool { return s == c.target }))
}

func (c *incident) addTwoFaults() {
	c.addRelease(c.drawSymptom(c.target), c.random.IntN(2) == 0)
	c.target = c.pickOtherService()
	c.addNonReleaseFault()
}

func (c *incident) addNonReleaseFault() {
	switch c.random.IntN(3) {
	case 0:
		c.addHostFault(c.target)
	case 1:
		c.addAttributeFault(c.target)
	default:
		c.addDependencyFault("peer.service", "licence-registry")
	}
}

func (c *incident) addFaultAndHarmlessRelease() {
	c.addNonReleaseFault()
	if c.hasVariation(targetCanary) && c.faults[0].host == nil {
		c.growHosts(c.random, c.target, 2)
		c.harmlessRelease = c.target
		c.scheduleRollout(c.target, len(c.target.hosts)/2)
		return
	}
	if c.faults[0].dependency != nil {
		c.addHarmlessRelease(c.target)
		return
	}
	c.addHarmlessRelease(c.target.parent)
}

// addLateSignal starts a fault where the delayed signal, which carries it, is cut off.
func (c *incident) addLateSignal() {
	c.requestRate = max(c.requestRate, 5)
	c.onset = c.current.End.Add(trailingMargin - signalDelay)
	c.lateSignal = pickElement(c.random, signals)
	c.isOnlyTargetLate = !c.isSingleSource && c.random.IntN(2) == 0
	c.addHarmlessRelease(c.pickOtherService())
	switch c.lateSignal {
	case "logs":
		c.addLogFault()
	case "metrics":
		c.hasMetrics = true
		c.addFault(fault{service: c.target, resource: "cpu"}, nil, "resource")
	default:
		c.addFault(c.drawSymptom(c.target), nil, "service")
	}
}
