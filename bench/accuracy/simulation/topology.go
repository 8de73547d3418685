package simulation

import (
	"fmt"
	"math"
	"slices"
)

var (
	serviceNouns = []string{
		"accounts", "audit", "basket", "billing", "booking", "catalog", "claims", "credit", "delivery", "disputes",
		"documents", "fares", "feed", "fraud", "geo", "identity", "inventory", "invoices", "ledger", "limits", "loyalty",
		"mandates", "media", "offers", "orders", "payouts", "pricing", "profile", "quotes", "ratings", "refunds", "risk",
		"routing", "search", "sessions", "settlement", "shipping", "tax", "tokens", "wallet",
	}
	serviceSuffixes = []string{"", "-api", "-service", "-svc"}
	routeNames      = []string{"GET /v1/items/{id}", "POST /v1/items", "GET /v1/search", "PUT /v1/state", "POST /v1/check"}
)

// DrawFleet returns a healthy fleet with serverCount servers, a consumer and dependencies, at one request per second.
// Only the names depend on nameRandom, and each starts with namePrefix.
func DrawFleet(random, nameRandom *Random, namePrefix string, serverCount int, duration float64) *Fleet {
	f := &Fleet{Duration: duration, random: random.Fork(), Dimensions: drawDimensions(random)}
	for index := range 3 * (2 + serverCount/8) {
		f.Nodes = append(f.Nodes, &Node{
			Name: fmt.Sprintf("%snode-%04x", namePrefix, nameRandom.IntN(1<<10)<<6|index),
			Zone: "ap-south-1" + string(rune('a'+index%3)),
		})
	}
	nounIndexes, suffix := nameRandom.Perm(len(serviceNouns)), DrawElement(nameRandom, serviceSuffixes...)
	addService := func(suffix string, role Role, instanceCount int, work float64, operationNames ...string) *Service {
		name := namePrefix + serviceNouns[nounIndexes[len(f.Services)]] + suffix
		return f.drawService(random, name, role, instanceCount, work, operationNames)
	}
	for index := range serverCount {
		firstRoute := random.IntN(3)
		routes := routeNames[firstRoute : firstRoute+max(1+random.IntN(3), 2-index)]
		service := addService(suffix, RoleServer, 2+random.IntN(3), random.DrawLogUniform(0.002, 0.025), routes...)
		service.CoreCount, service.PoolSize = DrawElement(random, 1, 2, 4), DrawElement(random, 4, 5, 10)
		service.Operations[0].RejectionShare = DrawElement(random, 0, 0, 0, random.DrawLogUniform(0.002, 0.03))
		if index > 0 {
			// Callers among the latest services give depth.
			connectServices(random, f.Services[max(0, index-5):index], service)
		}
	}
	servers := slices.Clone(f.Services)
	for range 1 + serverCount/8 {
		connectServices(random, servers, addService("-db", RoleDatabase, 1, random.DrawLogUniform(0.002, 0.015),
			"SELECT entries", "UPDATE balances"))
	}
	connectServices(random, servers, addService("-cache", RoleCache, 1, 0.0005, "GET"))
	connectServices(random, servers, addService(".example.com", RoleExternal, 1, random.DrawLogUniform(0.02, 0.12), "POST"))
	connectServices(random, servers, addService("-worker", RoleConsumer, 2, random.DrawLogUniform(0.005, 0.03), "process"))
	f.drawDemand(random)
	return f
}

// drawService adds a service whose operations each take about work.
func (f *Fleet) drawService(
	random *Random, name string, role Role, instanceCount int, work float64, operationNames []string,
) *Service {
	service := f.AddService(name, role, instanceCount)
	failureShare := DrawElement(random, 0, 0, random.DrawLogUniform(0.0003, 0.008))
	for _, name := range operationNames {
		service.Operations = append(service.Operations, &Operation{
			Name: name, Work: work * random.DrawLogNormal(0.5), WorkSigma: random.DrawUniform(0.2, 0.7),
			FailureShare: failureShare,
		})
	}
	return service
}

// drawDemand sends one request per second to the entry, in a random mix of its operations.
func (f *Fleet) drawDemand(random *Random) {
	for _, operation := range f.Services[0].Operations {
		operation.Rate = random.DrawLogUniform(1, 5)
	}
	f.Loads = []*Load{{Service: f.Services[0]}}
	f.SetRate(1)
}

func drawDimensions(random *Random) []Dimension {
	customers := Dimension{Key: DrawElement(random, "merchant.id", "tenant.id", "app.customer")}
	for index := range 12 {
		customers.Values = append(customers.Values, fmt.Sprintf("c-%d%02d", 100+random.IntN(900), index))
	}
	return []Dimension{
		customers,
		DrawElement(random, Dimension{Key: "payment.method", Values: []string{"upi", "card", "netbanking", "voucher"}},
			Dimension{Key: "client.platform", Values: []string{"android", "ios", "browser"}}),
		DrawElement(random, Dimension{Key: "card.issuer", Values: []string{"northbank", "unionbank", "metrobank", "coastbank"}},
			Dimension{Key: "app.partner", Values: []string{"acme", "globex", "initech", "hooli", "umbrella"}}),
	}
}

// connectServices lets up to three of callers call callee, so that each of its operations has a call.
func connectServices(random *Random, callers []*Service, callee *Service) {
	callerIndexes := random.Perm(len(callers))[:min(len(callers), DrawElement(random, 1, 1, 2, 3))]
	for index := range max(len(callerIndexes), len(callee.Operations)) {
		caller := callers[callerIndexes[index%len(callerIndexes)]]
		call := Call{
			Callee: callee, Operation: callee.Operations[index%len(callee.Operations)],
			Probability:  DrawElement(random, 1, 1, random.DrawUniform(0.3, 0.9)),
			AttemptCount: DrawElement(random, 1, 1, 1, 2, 3), IsOptional: callee.Role == RoleCache || random.DrawBool(0.08),
		}
		operation := DrawElement(random, caller.Operations...)
		operation.Calls, operation.IsParallel = append(operation.Calls, &call), random.DrawBool(0.2)
	}
}

// SetRate sets the usual demand in requests per second, and derives the rates, timeouts and capacities from it.
// Call it again after a change of the call graph or of Operation.Work.
func (f *Fleet) SetRate(rate float64) {
	f.Loads[0].Rate = rate
	scale := rate / f.Services[0].GetRate()
	for _, service := range f.Services {
		for _, operation := range service.Operations {
			operation.Rate *= scale
		}
		scale = 0
	}
	for _, service := range f.Services {
		const maxUtilization = 0.05
		busyCores := 0.0
		for _, operation := range service.Operations {
			busyCores += operation.Rate * operation.Work / float64(len(service.Instances))
			for _, call := range operation.Calls {
				call.Operation.Rate += operation.Rate * call.Probability
				call.Timeout = math.Ceil(2*call.Operation.GetLatency()*f.random.DrawLogUniform(10, 60)) / 2
			}
		}
		service.CoreCount = max(service.CoreCount, int(math.Ceil(busyCores/maxUtilization)))
		switch concurrency := service.GetRate() * service.GetLatency(); service.Role {
		case RoleServer:
			service.WorkerCount = DrawElement(f.random, 8, 16, 64) + int(6*concurrency)
		case RoleConsumer:
			service.WorkerCount = 1 + int(4*concurrency)
		}
	}
}
