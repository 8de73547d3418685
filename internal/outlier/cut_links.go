package outlier

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/model"
)

const maxListedPeerCount = 3

// coverCutLinks returns the reasons of a few members without which all others reach each other. It returns nil if it
// finds no such minority.
func coverCutLinks(members []*Member) map[model.NodeID]string {
	cutPeers := map[*Member][]*Member{}
	for index, member := range members {
		for _, peer := range members[:index] {
			if slices.Contains(member.Unreachable, peer.ID) || slices.Contains(peer.Unreachable, member.ID) {
				cutPeers[member], cutPeers[peer] = append(cutPeers[member], peer), append(cutPeers[peer], member)
			}
		}
	}
	reasons := map[model.NodeID]string{}
	for len(cutPeers) > 0 {
		chosen := slices.MaxFunc(members, func(a, b *Member) int {
			return cmp.Or(len(cutPeers[a])-len(cutPeers[b]), a.getTiePriority(cutPeers[a])-b.getTiePriority(cutPeers[b]))
		})
		if len(cutPeers[chosen]) == 0 {
			break
		}
		reasons[chosen.ID] = describeCutLinks(cutPeers[chosen])
		for _, peer := range cutPeers[chosen] {
			cutPeers[peer] = slices.DeleteFunc(cutPeers[peer], func(other *Member) bool { return other == chosen })
		}
		delete(cutPeers, chosen)
	}
	if 2*len(reasons) >= len(members) {
		return nil
	}
	return reasons
}

// getTiePriority is highest for the end of a cut link whose choice moves the fewest leaderships.
func (m *Member) getTiePriority(cutPeers []*Member) int {
	switch {
	case m.IsDegraded():
		return 2
	case slices.ContainsFunc(cutPeers, func(peer *Member) bool { return peer.LeadsCatalog }):
		return 1
	}
	return 0
}

func describeCutLinks(peers []*Member) string {
	var names []string
	for _, peer := range peers[:min(len(peers), maxListedPeerCount)] {
		names = append(names, peer.Name)
	}
	description := "it has no working link to " + strings.Join(names, ", ")
	if len(peers) > len(names) {
		description += fmt.Sprintf(" and %d more", len(peers)-len(names))
	}
	return description
}
