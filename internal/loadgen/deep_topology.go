package loadgen

import "slices"

// The components that the services of Config.HasDeepGraph share.
const (
	identityServiceName = "identity-service"
	resolverServiceName = "dns-resolver"
	sharedDatabaseName  = "accounts-db.internal"
)

const (
	minDeepServiceCount = 8
	// A domain is in one of domainTierCount tiers, and calls only domains of later tiers.
	domainTierCount = 3
	// The probabilities that a service calls another domain, the identity service and the shared database. Every entry
	// service calls the identity service.
	crossDomainProbability    = 0.12
	identityCallerProbability = 0.2
	sharedDatabaseProbability = 0.2
	// identityCacheMissShare multiplies the probability of each call to the identity service.
	identityCacheMissShare = 0.4
	// maxEntryFanOut limits the services of other domains that an entry service calls.
	maxEntryFanOut    = 12
	retryingPeerShare = 0.4
)

// IsSharedComponent reports whether name is one of the components that WideScenarios degrade.
func IsSharedComponent(name string) bool {
	return name == identityServiceName || name == resolverServiceName || name == sharedDatabaseName
}

// getDomainTier puts the first domain in the last tier, a tenth of the domains in tier 1 and the rest in tier 0.
func getDomainTier(domainIndex, domainCount int) int {
	switch {
	case domainIndex == 0:
		return domainTierCount - 1
	case domainIndex <= (domainCount+7)/10:
		return 1
	default:
		return 0
	}
}

// buildDeepTopology creates domains that call each other, for up to domainTierCount times levelCount levels above an
// identity service. The resolver has no spans, and only the errors of its clients refer to it.
func (f *Fleet) buildDeepTopology(r *random) {
	identity := f.addSharedService(r, identityServiceName)
	identity.addPeer(&peer{name: "identity-db.internal", database: "postgresql"})
	f.addOperations(r, identity)
	resolver := f.addSharedService(r, resolverServiceName)
	resolver.operations = []*operation{{service: resolver, name: "query", entity: "record", action: "resolve"}}
	resolver.operationDistribution = newZipfDistribution(1, 1)

	entryWeights := make([]float64, len(f.services))
	domainCount := max(1, f.config.ServiceCount/servicesPerDomain)
	var interfaces [domainTierCount][]*service // The services that the domains of each tier may call.
	for domainIndex := range domainCount {
		size := f.config.ServiceCount*(domainIndex+1)/domainCount - len(f.services)
		domain, tier := f.addDomain(r, domainIndex, size), getDomainTier(domainIndex, domainCount)
		for callerTier := range tier {
			interfaces[callerTier] = append(interfaces[callerTier], selectLevels(domain, 0, 2)...)
		}
		for index, current := range domain {
			entryWeights = append(entryWeights, computeZipfWeight(domainIndex, 0.4)*computeZipfWeight(index, 1.3))
			current.level += tier * levelCount
			current.addSharedPeers(r, identity, interfaces[tier])
		}
		for _, current := range slices.Backward(domain) {
			f.addOperations(r, current)
		}
	}
	for _, current := range f.services {
		current.configureCalls(r, identity)
	}
	f.sortServices(entryWeights)
}

func (f *Fleet) addSharedService(r *random, name string) *service {
	shared := &service{
		index: len(f.services), name: name, language: "go", level: domainTierCount * levelCount, isGRPC: true,
		majorVersion: 1 + r.IntN(5), minorVersion: r.IntN(60), errorProbability: r.drawLognormal(0.0005, 0.5),
	}
	f.services = append(f.services, shared)
	return shared
}

func (s *service) addSharedPeers(r *random, identity *service, interfaces []*service) {
	isEntry, crossDomainCount := s.level%levelCount == 0, r.drawRounded(crossDomainProbability)
	if isEntry {
		crossDomainCount = r.drawSkewedIndex(maxEntryFanOut + 1)
	}
	for range min(crossDomainCount, len(interfaces)) {
		s.addCallee(interfaces[r.drawSkewedIndex(len(interfaces))])
	}
	if isEntry || r.drawBool(identityCallerProbability) {
		s.addCallee(identity)
	}
	if r.drawBool(sharedDatabaseProbability) {
		s.addPeer(&peer{name: sharedDatabaseName, database: "postgresql"})
	}
}

// configureCalls gives s its retry policies, and its cache of the identity service's answers.
func (s *service) configureCalls(r *random, identity *service) {
	for _, edge := range s.peers {
		if r.drawBool(retryingPeerShare) {
			edge.maxAttemptCount = 2 + r.IntN(2)
		}
	}
	for _, endpoint := range s.operations {
		for _, outbound := range endpoint.calls {
			if outbound.peer.callee == identity {
				outbound.probability *= identityCacheMissShare
			}
		}
	}
}
