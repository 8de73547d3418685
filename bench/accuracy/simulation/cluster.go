package simulation

import (
	"fmt"
	"slices"
)

var serviceQualifiers = []string{"", "card-", "partner-", "retail-"}

// DrawCluster is DrawFleet for a Kubernetes cluster with up to 100 servers. Its call graph is wide instead of deep, and
// its nodes are in three zones.
func DrawCluster(random *Random, serverCount int, duration float64) *Fleet {
	f := &Fleet{Duration: duration, random: random.Fork(), Dimensions: drawDimensions(random)}
	nodeFormat := DrawElement(random, "ip-10-%d-3-%d.ec2.internal", "gke-prod-pool-%d-n%d", "node-%d-%d")
	zoneFormat := DrawElement(random, "eu-west-1%c", "asia-south1-%c")
	for index := range 3 * (2 + serverCount/DrawElement(random, 8, 12, 20)) {
		f.Nodes = append(f.Nodes,
			&Node{Name: fmt.Sprintf(nodeFormat, index%3, 1+index), Zone: fmt.Sprintf(zoneFormat, 'a'+index%3)})
	}
	nounIndexes, suffix := random.Perm(len(serviceNouns)), DrawElement(random, serviceSuffixes...)
	addService := func(suffix string, role Role, instanceCount int, work float64, operationNames ...string) *Service {
		index := len(f.Services)
		name := serviceQualifiers[index/len(serviceNouns)] + serviceNouns[nounIndexes[index%len(serviceNouns)]]
		return f.drawService(random, name+suffix, role, instanceCount, work, operationNames)
	}
	for index := range serverCount {
		service := addService(suffix, RoleServer, 2+random.IntN(5), random.DrawLogUniform(0.002, 0.02),
			routeNames[:max(1+random.IntN(2), 4-3*index)]...)
		service.CoreCount, service.PoolSize = DrawElement(random, 1, 2, 4), DrawElement(random, 4, 5, 10)
		if index > 0 {
			connectServices(random, f.Services[index/8:1+index/4], service)
		}
	}
	servers := slices.Clone(f.Services)
	for range 2 + serverCount/12 {
		connectServices(random, servers, addService("-db", RoleDatabase, 1, random.DrawLogUniform(0.002, 0.015),
			"SELECT entries", "UPDATE balances"))
	}
	for range 1 + serverCount/30 {
		connectServices(random, servers, addService("-cache", RoleCache, 1, 0.0005, "GET"))
		connectServices(random, servers[1:],
			addService(".example.com", RoleExternal, 1, random.DrawLogUniform(0.02, 0.12), "POST"))
		connectServices(random, servers, addService("-worker", RoleConsumer, 2, random.DrawLogUniform(0.005, 0.03), "process"))
	}
	f.drawDemand(random)
	return f
}
