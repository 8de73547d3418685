package loadgen

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	servicesPerDomain = 40
	levelCount        = 5
	selfTimeSigma     = 0.6
	externalTimeSigma = 0.7
	networkDelayNanos = 3e5
)

// peer is an edge from a service to another service or to an uninstrumented dependency.
type peer struct {
	index    int // In caller.peers.
	name     string
	caller   *service
	callee   *service // Nil for an uninstrumented dependency.
	database string   // The database system, or empty.
	callRate float64  // Daily mean, per second.
	// maxAttemptCount, if above 1, lets the caller retry a failed call.
	maxAttemptCount int
}

type operation struct {
	index             int // In service.operations.
	service           *service
	name              string
	entity            string
	action            string
	route             string // Empty for gRPC.
	attributes        []byte // Encoded span attributes that the server span and its client span share.
	medianSelfNanos   float64
	meanDurationNanos float64
	requestRate       float64
	calls             []*call
}

type call struct {
	peer        *peer
	target      *operation // Nil for an uninstrumented dependency.
	name        string
	attributes  []byte
	probability float64
	medianNanos float64 // Of an uninstrumented dependency.
}

// buildTopology creates product domains of about servicesPerDomain services. Each is a layered call graph, and some
// of its services also call the last level of the first domain, which is the shared platform.
func (f *Fleet) buildTopology(r *random) {
	domainCount := max(1, f.config.ServiceCount/servicesPerDomain)
	var entryWeights []float64
	var platform []*service
	for domainIndex := range domainCount {
		size := f.config.ServiceCount*(domainIndex+1)/domainCount - len(f.services)
		domain := f.addDomain(r, domainIndex, size)
		for index, current := range domain {
			entryWeights = append(entryWeights, computeZipfWeight(domainIndex, 0.4)*computeZipfWeight(index, 1.3))
			if domainIndex > 0 && r.drawBool(0.02) {
				current.addCallee(drawElement(r, platform))
			}
		}
		if domainIndex == 0 {
			platform = selectLevels(domain, domain[size-1].level, levelCount)
			for _, current := range platform {
				f.addOperations(r, current)
			}
		}
		for _, current := range slices.Backward(domain) {
			if current.operations == nil {
				f.addOperations(r, current)
			}
		}
	}
	f.sortServices(entryWeights)
}

// sortServices puts callers before their callees. entryWeights has each service's share of the external requests, in
// the previous order.
func (f *Fleet) sortServices(entryWeights []float64) {
	slices.SortStableFunc(f.services, func(a, b *service) int { return a.level - b.level })
	sortedWeights := make([]float64, len(f.services))
	for index, current := range f.services {
		sortedWeights[index], current.index = entryWeights[current.index], index
	}
	f.entryDistribution = newDistribution(sortedWeights)
}

func (f *Fleet) addDomain(r *random, domainIndex, size int) []*service {
	suffix := ""
	if domainIndex > 0 {
		suffix = fmt.Sprintf("-%d", domainIndex)
	}
	entryCount := max(1, size/12)
	names := slices.Concat(drawPermutation(r, entryServiceNames)[:entryCount], drawPermutation(r, internalServiceNames))
	thirdParties := drawPermutation(r, thirdPartyNames)[:2+size/15]
	var domain []*service
	for index := range size {
		current := &service{
			index:            len(f.services),
			name:             names[index%len(names)] + strings.Repeat("-eu", index/len(names)) + suffix,
			language:         drawElement(r, []string{"java", "java", "go", "python"}),
			isGRPC:           index >= entryCount && r.drawBool(0.4),
			majorVersion:     1 + r.IntN(5),
			minorVersion:     r.IntN(60),
			errorProbability: min(0.01, r.drawLognormal(0.0015, 0.8)),
		}
		if r.drawBool(noisyServiceProbability) {
			current.burstPeriodNanos = int64(r.drawUniform(40, 110) * float64(time.Second))
		}
		if index >= entryCount {
			current.level = min(domain[index-1].level+1, 1+(index-entryCount)*(levelCount-1)/(size-entryCount))
			drawElement(r, selectLevels(domain, current.level-1, current.level)).addCallee(current)
			for range r.IntN(3) {
				drawElement(r, selectLevels(domain, 0, current.level)).addCallee(current)
			}
		}
		if r.drawBool(0.7) || index == size-1 {
			current.addPeer(&peer{
				name: current.name + "-db.internal", database: drawElement(r, []string{"postgresql", "mysql"}),
			})
		}
		if r.drawBool(0.3) {
			current.addPeer(&peer{name: fmt.Sprintf("cache%s-%c.internal", suffix, 'a'+r.IntN(3)), database: "redis"})
		}
		if index >= entryCount && r.drawBool(0.2) {
			current.addPeer(&peer{name: drawElement(r, thirdParties) + suffix})
		}
		domain = append(domain, current)
		f.services = append(f.services, current)
	}
	return domain
}

// selectLevels returns the services whose level is in [startLevel, endLevel).
func selectLevels(services []*service, startLevel, endLevel int) []*service {
	return selectElements(services, func(s *service) bool { return startLevel <= s.level && s.level < endLevel })
}

func selectElements[T any](elements []T, isSelected func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(elements), func(element T) bool { return !isSelected(element) })
}

func (s *service) addPeer(edge *peer) {
	edge.index, edge.caller = len(s.peers), s
	s.peers = append(s.peers, edge)
}

func (s *service) addCallee(callee *service) {
	if callee.level <= s.level || slices.ContainsFunc(s.peers, func(edge *peer) bool { return edge.callee == callee }) {
		return
	}
	edge := &peer{name: callee.name, callee: callee}
	s.addPeer(edge)
	callee.callers = append(callee.callers, edge)
}

// addOperations requires that the callees of owner have their operations.
func (f *Fleet) addOperations(r *random, owner *service) {
	entities, actions := drawPermutation(r, entityNames), drawPermutation(r, actionNames)
	for index := range 3 + r.IntN(6) {
		current := &operation{
			index: index, service: owner, entity: entities[r.drawSkewedIndex(3)], action: actions[index],
			medianSelfNanos: r.drawLognormal(3e6, 0.7),
		}
		f.nameOperation(current)
		for _, edge := range owner.peers {
			// The operation with index 0, which has the highest rate, uses every edge, so that no edge is idle.
			if index == 0 || r.drawBool(0.5) {
				current.calls = append(current.calls, newCall(r, current, edge))
			}
		}
		owner.operations = append(owner.operations, current)
	}
	owner.operationDistribution = newZipfDistribution(len(owner.operations), 1)
}

func (f *Fleet) nameOperation(current *operation) {
	owner := current.service
	attributes := appendStringAttribute(nil, spanAttributesField, "server.address", owner.name+".svc.internal")
	if owner.isGRPC {
		method := current.action + "_" + current.entity
		current.name = fmt.Sprintf("%s.%s.v1/%s", f.vocabulary.company, owner.name, method)
		attributes = appendStringAttribute(attributes, spanAttributesField, "rpc.system", "grpc")
		current.attributes = appendStringAttribute(attributes, spanAttributesField, "rpc.method", method)
		return
	}
	method := "POST"
	if current.action == "get" || current.action == "list" {
		method = "GET"
	}
	current.route = fmt.Sprintf("/v1/%ss/{id}/%s", current.entity, current.action)
	current.name = method + " " + current.route
	attributes = appendStringAttribute(attributes, spanAttributesField, "http.request.method", method)
	current.attributes = appendStringAttribute(attributes, spanAttributesField, "network.protocol.version", "1.1")
}

func newCall(r *random, caller *operation, edge *peer) *call {
	result := &call{peer: edge, probability: r.drawUniform(0.3, 0.9)}
	addAttribute := func(key, value string) {
		result.attributes = appendStringAttribute(result.attributes, spanAttributesField, key, value)
	}
	switch {
	case edge.callee != nil:
		result.target = edge.callee.operations[edge.callee.operationDistribution.drawIndex(r)]
		result.name, result.attributes = result.target.name, slices.Clone(result.target.attributes)
		addAttribute("peer.service", edge.name)
	case edge.database != "":
		verb, query := "GET", "GET "+caller.entity+":?"
		result.medianNanos = r.drawLognormal(3e5, 0.3)
		if edge.database != "redis" {
			verb, query = "SELECT", "SELECT id, status, amount, currency FROM "+caller.entity+
				"s WHERE id = $1 AND merchant_id = $2"
			if r.drawBool(0.35) {
				verb, query = "UPDATE", "UPDATE "+caller.entity+"s SET status = $1, version = version + 1 WHERE id = $2"
			}
			result.medianNanos = r.drawLognormal(2e6, 0.5)
		}
		result.name = verb + " " + caller.entity + "s"
		addAttribute("db.system", edge.database)
		addAttribute("db.namespace", caller.service.name)
		addAttribute("db.operation.name", verb)
		addAttribute("db.query.text", query)
		addAttribute("server.address", edge.name)
	default:
		result.name, result.medianNanos = "POST /"+caller.entity+"s", r.drawLognormal(2.5e7, 0.4)
		addAttribute("peer.service", edge.name)
		addAttribute("server.address", "api."+edge.name+".example")
		addAttribute("http.request.method", "POST")
	}
	return result
}

func computeLognormalMean(median, sigma float64) float64 { return median * math.Exp(sigma*sigma/2) }

// computeRates propagates the entry traffic through the call graph and scales it to the configured rates.
func (f *Fleet) computeRates() {
	var spansPerTrace, requestsPerTrace float64
	for index, current := range f.services {
		for _, endpoint := range current.operations {
			endpoint.requestRate += f.entryDistribution.getProbability(index) *
				current.operationDistribution.getProbability(endpoint.index)
			current.requestRate += endpoint.requestRate
			for _, outbound := range endpoint.calls {
				callRate := endpoint.requestRate * outbound.probability
				outbound.peer.callRate += callRate
				spansPerTrace += callRate
				if outbound.target != nil {
					outbound.target.requestRate += callRate
				}
			}
		}
		requestsPerTrace += current.requestRate
	}
	f.tracesPerSecond = f.config.SpansPerSecond / (spansPerTrace + requestsPerTrace)
	f.logsPerRequest = (1 - backgroundLogShare) * f.config.LogsPerSecond / (requestsPerTrace * f.tracesPerSecond)
	for _, current := range slices.Backward(f.services) {
		for _, endpoint := range current.operations {
			endpoint.meanDurationNanos = computeLognormalMean(endpoint.medianSelfNanos, selfTimeSigma)
			for _, outbound := range endpoint.calls {
				callNanos := computeLognormalMean(outbound.medianNanos, externalTimeSigma)
				if outbound.target != nil {
					callNanos = outbound.target.meanDurationNanos + 2*networkDelayNanos
				}
				endpoint.meanDurationNanos += outbound.probability * callNanos
			}
			if current.requestRate > 0 {
				current.meanDurationNanos += endpoint.meanDurationNanos * endpoint.requestRate / current.requestRate
			}
		}
		current.requestRate *= f.tracesPerSecond
		for _, edge := range current.peers {
			edge.callRate *= f.tracesPerSecond
		}
	}
}
