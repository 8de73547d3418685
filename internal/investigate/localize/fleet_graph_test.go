package localize

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

func TestSetFleetImpliesTheCallsOfConnectPeers(t *testing.T) {
	random, names := rand.New(rand.NewPCG(1, 0)), []string{"cart", "cart.v2", "tax", "shop/tax", "db:main", "ledger"}
	formats := []string{
		"%s", "%s:80", "[%s]:80", "%s.shop", "%s.shop.svc.cluster.local.", "%s.example.com", "%s-db.internal", "%.0s",
	}
	var services []*detect.Findings
	vertices := slices.Clone(names)
	for _, name := range names {
		service := &detect.Findings{Service: name}
		for _, format := range formats {
			peer := summary.Peer{Name: fmt.Sprintf(format, names[random.IntN(len(names))]), Kind: semconv.PeerAddress}
			if random.IntN(2) == 0 {
				service.Peers, vertices = append(service.Peers, peer), append(vertices, peer.Name)
			}
		}
		services = append(services, service)
	}
	var actual Scope
	actual.SetFleet(services)
	expected := Scope{Services: actual.Services}
	expected.ConnectPeers()
	actual.Graph.AddCall("tax", "queue")
	expected.Graph.AddCall("tax", "queue")
	for _, name := range vertices {
		describeEdges := func(s *Scope) string {
			return fmt.Sprint(s.Graph.ListCallees(name), s.Graph.ListCallers(name))
		}
		if describeEdges(&actual) != describeEdges(&expected) {
			t.Errorf("service=%q has edges=%s, expected %s", name, describeEdges(&actual), describeEdges(&expected))
		}
	}
}
