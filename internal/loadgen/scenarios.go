package loadgen

import (
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	rolloutDuration = time.Minute
	leakDuration    = 3 * time.Minute
)

// independentScenarios are the faults that ScenarioTwoFaults combines. Neither hides the traffic of the other.
var independentScenarios = []Scenario{
	ScenarioCanaryRelease, ScenarioFullRelease, ScenarioBadHost, ScenarioAttributeValue, ScenarioCPUExhaustion,
	ScenarioPoolExhaustion,
}

func (p *incidentPlanner) addFault(scenario Scenario, target *service) {
	p.changed = append(p.changed, target)
	cause := Cause{Service: target.name, Kind: "service"}
	switch scenario {
	case ScenarioCanaryRelease, ScenarioFullRelease:
		change, firstRestart := p.drawRequestFault(target), len(p.incident.restarts)
		version := p.addRelease(target, scenario == ScenarioFullRelease, p.times.Start, change)
		p.setSegment(target, change, float64(len(p.incident.restarts)-firstRestart)/float64(len(target.hosts)))
		cause.Kind, cause.Attributes = "release", map[string]string{"service.version": version}
	case ScenarioBadHost:
		badHost := drawElement(p.random, target.hosts)
		change := p.drawRequestFault(target)
		p.applyFault(change, badHost)
		p.setSegment(target, change, 1/float64(len(target.hosts)))
		cause.Kind, cause.Attributes = "host", map[string]string{"host.name": badHost.name}
	case ScenarioBadZone, ScenarioCrossServiceZone:
		zone := p.addZoneFault(target, scenario == ScenarioCrossServiceZone)
		cause.Kind, cause.Attributes = "attribute", map[string]string{"cloud.availability_zone": zone}
	case ScenarioAttributeValue:
		change := p.drawRequestFault(target)
		change.attribute = &attributeValue{attributeIndex: p.IntN(requestAttributeCount), valueIndex: uint16(p.IntN(3))}
		p.applyFault(change, target.hosts...)
		attribute := p.fleet.vocabulary.requestAttributes[change.attribute.attributeIndex]
		p.setSegment(target, change, attribute.distribution.getProbability(int(change.attribute.valueIndex)))
		cause.Kind, cause.Attributes = "attribute", map[string]string{
			attribute.key: attribute.values[change.attribute.valueIndex],
		}
	case ScenarioSlowDependency, ScenarioFailingDependency:
		cause.Kind, cause.Service = "dependency", p.addDependencyFault(target, scenario == ScenarioSlowDependency)
	case ScenarioCPUExhaustion, ScenarioPoolExhaustion, ScenarioMemoryLeak:
		p.addResourceFault(scenario, target)
		cause.Kind = "resource"
	case ScenarioTrafficSurge:
		p.incident.surges = append(p.incident.surges, surge{target, target.requestRate * p.drawUniform(2, 4), p.times})
		p.applyFault(p.drawOverload(target), target.hosts...)
		cause.Kind = "traffic"
	case ScenarioRetryAmplification:
		edge := findBusiestEdge(selectElements(target.peers, func(edge *peer) bool { return edge.callee != nil }))
		p.applyFault(&fault{peerName: edge.name, repeatCount: p.drawUniform(2, 4)}, target.hosts...)
		p.applyFault(p.drawOverload(edge.callee), edge.callee.hosts...)
		p.changed = append(p.changed, edge.callee)
		cause.Kind = "traffic"
	case ScenarioCrash, ScenarioSilentCrash:
		p.applyFault(&fault{isCrash: true, stopsHeartbeats: scenario == ScenarioSilentCrash}, target.hosts...)
	case ScenarioNewLogTemplate:
		template := p.fleet.newFaultTemplate(p.random, target)
		p.applyFault(&fault{requestTemplate: template, requestLogShare: p.drawUniform(0.1, 0.5)}, target.hosts...)
	case ScenarioMissingLogTemplate:
		p.applyFault(&fault{suppressedTemplate: target.getLogCatalog().requestTemplates[0][0]}, target.hosts...)
	case ScenarioMetricsOnly:
		p.applyFault(&fault{resource: resourceFailureCounter}, target.hosts...)
	default: // ScenarioTwoFaults
		p.addFault(drawElement(p.random, independentScenarios), target)
		scenario = drawElement(p.random, independentScenarios)
		p.addFault(scenario, p.drawTarget(scenario, p.selectUnchanged(p.path[len(p.path)-1].listScope())))
		return
	}
	p.incident.Causes = append(p.incident.Causes, cause)
}

func (p *incidentPlanner) applyFault(change *fault, hosts ...*host) {
	for _, current := range hosts {
		p.incident.faults = append(p.incident.faults, hostFault{change, current, p.times})
	}
}

func (p *incidentPlanner) drawAddedLatency(target *service) float64 {
	return target.meanDurationNanos * p.drawUniform(1.5, 6)
}

func (p *incidentPlanner) drawErrorProbability() float64 { return p.drawUniform(0.1, 0.45) }

// drawRequestFault returns a fault with added latency, errors or both.
func (p *incidentPlanner) drawRequestFault(target *service) *fault {
	change := &fault{
		addedLatencyNanos: p.drawAddedLatency(target),
		errorProbability:  p.drawErrorProbability(),
		errorTemplate:     p.fleet.newFaultTemplate(p.random, target),
	}
	if p.options.AffectsAllSignals {
		return change
	}
	switch p.IntN(3) {
	case 0:
		change.addedLatencyNanos = 0
	case 1:
		change.errorProbability = 0
	}
	if p.drawBool(0.3) {
		change.errorTemplate = nil
	}
	return change
}

// drawOverload returns the effect of excess requests. The metrics derive the CPU increase from the request count.
func (p *incidentPlanner) drawOverload(target *service) *fault {
	return &fault{
		addedLatencyNanos: target.meanDurationNanos * p.drawUniform(0.5, 2), errorProbability: p.drawUniform(0, 0.05),
	}
}

// addRelease restarts all or a quarter of the hosts of target with a new version, which it returns.
func (p *incidentPlanner) addRelease(target *service, isFull bool, startNanos int64, change *fault) string {
	version := target.formatVersion(1+p.IntN(3), p.IntN(4))
	hosts := drawPermutation(p.random, target.hosts)
	if !isFull {
		hosts = hosts[:max(2, len(hosts)/4)]
	}
	for index, current := range hosts {
		earliest := startNanos + int64(index)*(int64(rolloutDuration)-metricInterval)/int64(len(hosts))
		restartNanos := model.FloorTime(earliest-current.metricOffset-1, metricInterval) +
			metricInterval + current.metricOffset
		p.incident.restarts = append(p.incident.restarts, restart{current, restartNanos, version})
		times := model.TimeRange{Start: restartNanos, End: p.times.End}
		p.incident.faults = append(p.incident.faults, hostFault{change, current, times})
	}
	return version
}

// addHarmlessRelease adds a rollout whose only effect is a new informational log template.
func (p *incidentPlanner) addHarmlessRelease(target *service) {
	startNanos := p.times.Start + int64(p.drawUniform(-30, 30)*float64(time.Second))
	change := &fault{
		requestTemplate: p.fleet.newRequestTemplate(p.random, target.operations[0]),
		requestLogShare: p.drawUniform(0, 0.3),
	}
	version := p.addRelease(target, p.drawBool(0.5), startNanos, change)
	p.incident.HarmlessReleases = append(p.incident.HarmlessReleases,
		Release{target.name, version, model.Time(startNanos)})
}

// addZoneFault affects one zone of target, and with isCrossService also of its callers up to the symptom service.
func (p *incidentPlanner) addZoneFault(target *service, isCrossService bool) string {
	zone := drawElement(p.random, target.hosts).zone
	services := []*service{target}
	if isCrossService {
		services = p.path
	}
	change := p.drawRequestFault(target)
	for _, current := range services {
		p.changed = append(p.changed, current)
		p.applyFault(change, selectElements(current.hosts, func(h *host) bool { return h.zone == zone })...)
	}
	return zone
}

// addDependencyFault affects every caller of an uninstrumented dependency of target, whose name it returns.
func (p *incidentPlanner) addDependencyFault(target *service, isSlow bool) string {
	name := drawElement(p.random,
		selectElements(target.peers, func(edge *peer) bool { return edge.callee == nil })).name
	change := &fault{peerName: name, errorProbability: p.drawErrorProbability()}
	if isSlow {
		change = &fault{peerName: name, addedLatencyNanos: p.drawAddedLatency(target)}
	}
	for _, current := range p.fleet.services {
		for _, edge := range current.peers {
			if edge.name == name {
				p.applyFault(change, current.hosts...)
			}
		}
	}
	return name
}

func (p *incidentPlanner) addResourceFault(scenario Scenario, target *service) {
	change := &fault{resource: resourceCPU, addedLatencyNanos: p.drawAddedLatency(target)}
	if scenario == ScenarioPoolExhaustion {
		change.resource, change.errorProbability = resourcePool, p.drawUniform(0.02, 0.15)
		change.errorTemplate = p.fleet.newLogTemplate(p.random, target, severityError,
			drawElement(p.random, poolTimeoutMessages))
	}
	if scenario == ScenarioMemoryLeak {
		change.resource, change.rampNanos = resourceMemory, int64(leakDuration)
	}
	p.applyFault(change, target.hosts...)
}
