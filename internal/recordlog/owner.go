package recordlog

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// ChooseOwner returns the node that should append to the streams of key: of the healthiest, that with the highest
// rendezvous hash.
func ChooseOwner(nodes []*catalog.Node, key string) model.Peer {
	if len(nodes) == 0 {
		return model.Peer{}
	}
	getHealth := func(node *catalog.Node) int {
		switch {
		case !node.Up:
			return 0
		case node.Lost || node.IsDegraded():
			return 1
		default:
			return 2
		}
	}
	return slices.MaxFunc(nodes, func(a, b *catalog.Node) int {
		return cmp.Or(cmp.Compare(getHealth(a), getHealth(b)),
			cmp.Compare(a.ID.ComputeRendezvousHash([]byte(key)), b.ID.ComputeRendezvousHash([]byte(key))))
	}).Peer
}
