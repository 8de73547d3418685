package loadgen

import (
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// The scenarios that degrade a large part of a fleet with Config.HasDeepGraph.
const (
	// ScenarioSharedDatabase slows the queries of a fifth of the services, and cancels 30 to 60% at a timeout.
	ScenarioSharedDatabase Scenario = "shared_database"
	// ScenarioAuthentication slows the identity service, and fails 30 to 60% of its requests.
	ScenarioAuthentication Scenario = "authentication"
	// ScenarioZoneNetwork loses packets in one zone: its hosts answer late, and 15 to 35% of their calls time out.
	ScenarioZoneNetwork Scenario = "zone_network"
	// ScenarioDNS overloads the resolver. 15 to 35% of the calls of the services without a cache of names, which are
	// all but those in Java, time out before they are sent.
	ScenarioDNS Scenario = "dns"
)

// WideScenarios lists the scenarios that need Config.HasDeepGraph.
var WideScenarios = []Scenario{ScenarioSharedDatabase, ScenarioAuthentication, ScenarioZoneNetwork, ScenarioDNS}

// resolverErrorRate is the error lines per second of each host of a failing resolver.
const resolverErrorRate = 20

// networkError is how the runtime of one language reports a failure. In message, %[1]s is the peer and %[2]s the
// address of the resolver.
type networkError struct{ errorType, message string }

var (
	timeoutErrors = map[string]networkError{
		"java":   {"java.net.SocketTimeoutException", "Read timed out from %[1]s"},
		"go":     {"*net.OpError", "read tcp %[1]s: i/o timeout"},
		"python": {"TimeoutError", "connection to %[1]s timed out"},
	}
	lookupErrors = map[string]networkError{
		"go":     {"*net.DNSError", "dial tcp: lookup %[1]s on %[2]s:53: i/o timeout"},
		"python": {"socket.gaierror", "failed to resolve %[1]s: [Errno -3] Temporary failure in name resolution"},
	}
	statementErrorTypes = map[string]string{
		"java": "org.postgresql.util.PSQLException", "go": "*pgconn.PgError", "python": "psycopg.errors.QueryCanceled",
	}
)

func (p *incidentPlanner) planWideIncident() (*Incident, error) {
	if !p.fleet.config.HasDeepGraph {
		return nil, model.Errorf(model.CodeInvalidArgument, "scenario=%q needs a fleet with a deep graph",
			p.options.Scenario)
	}
	incident := p.incident
	incident.FailureRates = map[string]float64{}
	switch p.options.Scenario {
	case ScenarioSharedDatabase:
		incident.Causes = []Cause{p.addSharedDatabaseFault()}
	case ScenarioAuthentication:
		incident.Causes = []Cause{p.addAuthenticationFault()}
	case ScenarioZoneNetwork:
		incident.Causes = []Cause{p.addZoneNetworkFault()}
	default:
		incident.Causes = []Cause{p.addDNSFault()}
	}
	var target *service
	for _, current := range p.fleet.services {
		if rate := incident.FailureRates[current.name]; rate > 0 &&
			(target == nil || rate > incident.FailureRates[target.name]) {
			target = current
		}
	}
	if target == nil {
		return nil, model.Errorf(model.CodeInvalidArgument, "scenario=%q affects none of service_count=%d",
			p.options.Scenario, len(p.fleet.services))
	}
	p.drawPath(target)
	incident.SymptomService = p.path[len(p.path)-1].name
	return incident, nil
}

// applyCallFault applies change to the calls of hosts along edge. A failed call is logged with change.errorMessage.
func (p *incidentPlanner) applyCallFault(change fault, edge *peer, hosts []*host) {
	caller := edge.caller
	change.peerName = edge.name
	change.errorTemplate = p.fleet.newLogTemplate(p.random, caller, severityError,
		fmt.Sprintf("call to %s failed: %s", edge.name, change.errorMessage))
	p.applyFault(&change, hosts...)
	p.incident.FailureRates[caller.name] += edge.callRate * change.errorProbability * float64(len(hosts)) /
		float64(len(caller.hosts))
}

// drawTimeoutNanos returns one of the timeouts that services commonly configure.
func (p *incidentPlanner) drawTimeoutNanos() int64 {
	return int64(drawElement(p.random, []time.Duration{250, 500, 1000, 2000}) * time.Millisecond)
}

func (p *incidentPlanner) addSharedDatabaseFault() Cause {
	change := fault{
		addedLatencyNanos: p.drawUniform(40e6, 120e6), errorProbability: p.drawUniform(0.3, 0.6),
		errorMessage: "ERROR: canceling statement due to statement timeout (SQLSTATE 57014)",
	}
	for _, current := range p.fleet.services {
		for _, edge := range current.peers {
			if edge.name == sharedDatabaseName {
				change.errorType, change.timeoutNanos = statementErrorTypes[current.language], p.drawTimeoutNanos()
				p.applyCallFault(change, edge, current.hosts)
			}
		}
	}
	return Cause{Service: sharedDatabaseName, Kind: "dependency"}
}

func (p *incidentPlanner) addAuthenticationFault() Cause {
	const message = "token verification failed: no signing key has the token's key ID"
	identity := p.fleet.findService(identityServiceName)
	change := &fault{
		addedLatencyNanos: p.drawUniform(50e6, 200e6), errorProbability: p.drawUniform(0.3, 0.6),
		errorType: "*jwks.KeyNotFoundError", errorMessage: message,
		errorTemplate: p.fleet.newLogTemplate(p.random, identity, severityError, message),
	}
	p.applyFault(change, identity.hosts...)
	p.incident.FailureRates[identity.name] = identity.requestRate * change.errorProbability
	for _, edge := range identity.callers {
		p.incident.FailureRates[edge.caller.name] = edge.callRate * change.errorProbability
	}
	return Cause{Service: identity.name, Kind: "service"}
}

func (p *incidentPlanner) addZoneNetworkFault() Cause {
	zone := drawElement(p.random, p.fleet.hosts).zone
	retransmissions := &fault{addedLatencyNanos: p.drawUniform(20e6, 60e6)}
	change := fault{errorProbability: p.drawUniform(0.15, 0.35), isUnanswered: true}
	for _, current := range p.fleet.services {
		hosts := selectElements(current.hosts, func(h *host) bool { return h.zone == zone })
		p.applyFault(retransmissions, hosts...)
		p.incident.FailureRates[current.name] = 0
		failure := timeoutErrors[current.language]
		for _, edge := range current.peers {
			change.errorType, change.errorMessage = failure.errorType, fmt.Sprintf(failure.message, edge.name)
			change.timeoutNanos = p.drawTimeoutNanos()
			p.applyCallFault(change, edge, hosts)
		}
	}
	return Cause{Attributes: map[string]string{"cloud.availability_zone": zone}}
}

func (p *incidentPlanner) addDNSFault() Cause {
	resolver := p.fleet.findService(resolverServiceName)
	p.applyFault(&fault{
		resource: resourceCPU, backgroundLogRate: resolverErrorRate,
		backgroundTemplate: p.fleet.newLogTemplate(p.random, resolver, severityError,
			"dropped a DNS query: too many concurrent queries, the lookup will time out"),
	}, resolver.hosts...)
	p.incident.FailureRates[resolver.name] = 0
	change := fault{errorProbability: p.drawUniform(0.15, 0.35), isUnanswered: true, timeoutNanos: int64(time.Second)}
	for _, current := range p.fleet.services {
		failure, isAffected := lookupErrors[current.language]
		if !isAffected {
			continue
		}
		address := drawElement(p.random, resolver.hosts).address
		for _, edge := range current.peers {
			change.errorType, change.errorMessage = failure.errorType, fmt.Sprintf(failure.message, edge.name, address)
			p.applyCallFault(change, edge, current.hosts)
		}
	}
	return Cause{Service: resolver.name}
}
