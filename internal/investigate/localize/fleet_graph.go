package localize

import (
	"cmp"
	"maps"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// peerIndex finds the peers that can stand for a service, without resolving the others.
type peerIndex struct {
	services map[string]*detect.Findings
	buckets  []int32 // By hashFirstLabel: the last entry's index plus 1.
	entries  []peerEntry
}

// peerEntry is one call of the screen. It does not refer to the findings of caller, which the details replace.
type peerEntry struct {
	caller   string
	peer     *summary.Peer
	previous int32 // As in peerIndex.buckets.
}

// hashFirstLabel returns the same value for a peer name as for the service that it stands for.
func hashFirstLabel(name string) uint64 {
	name = strings.TrimLeft(name, "[")
	length := 0
	for length < len(name) && name[length] != '.' && name[length] != ':' && name[length] != ']' {
		length++
	}
	return xxh3.HashString(name[:length])
}

// SetFleet makes services, which are results of the screen, those of s, with the calls that ConnectPeers would add.
func (s *Scope) SetFleet(services []*detect.Findings) {
	const usualPeerCount = 4
	index := &peerIndex{
		services: make(map[string]*detect.Findings, len(services)),
		buckets:  make([]int32, usualPeerCount*len(services)+1),
		entries:  make([]peerEntry, 0, usualPeerCount*len(services)),
	}
	s.notable = map[string]*detect.Findings{}
	for _, service := range services {
		index.services[service.Service] = service
		if service.HasScreeningSigns() {
			s.notable[service.Service] = service
		}
		for position, peer := range service.Peers {
			bucket := index.getBucket(peer.Name)
			index.entries = append(index.entries, peerEntry{service.Service, &service.Peers[position], *bucket})
			*bucket = int32(len(index.entries))
		}
	}
	s.fleet = services
	s.Services, s.Graph.ListImpliedEdges = index.services, index.listEdges
}

// RemoveServices removes the services for which isRemoved is true. Their calls stay in Graph.
func (s *Scope) RemoveServices(isRemoved func(name string, service *detect.Findings) bool) {
	s.Services, s.fleet, s.notable = maps.Clone(s.Services), nil, nil // A peerIndex can share the map.
	maps.DeleteFunc(s.Services, isRemoved)
}

func (x *peerIndex) getBucket(name string) *int32 {
	return &x.buckets[hashFirstLabel(name)%uint64(len(x.buckets))]
}

func (x *peerIndex) resolvePeer(peer summary.Peer) string {
	isService := func(name string) bool { return x.services[name] != nil }
	return cmp.Or(semconv.MatchService(peer.Name, peer.Kind, isService), peer.Name)
}

func (x *peerIndex) listEdges(service string) (callees, callers []string) {
	for _, peer := range cmp.Or(x.services[service], &detect.Findings{}).Peers {
		if peer.Name != "" {
			callees = append(callees, x.resolvePeer(peer))
		}
	}
	for next := *x.getBucket(service); next > 0 && service != ""; next = x.entries[next-1].previous {
		if entry := x.entries[next-1]; x.resolvePeer(*entry.peer) == service {
			callers = append(callers, entry.caller)
		}
	}
	return callees, callers
}
