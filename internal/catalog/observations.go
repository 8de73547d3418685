package catalog

import (
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// Observations is what the catalog's leader knows beside the replicated state. Its methods decide which voters and
// copies count as redundancy.
type Observations struct {
	CatalogVoters   []model.NodeID `cbor:"1,keyasint,omitempty"` // Empty if unknown.
	CatalogLearners []model.NodeID `cbor:"2,keyasint,omitempty"`
	// Failures has the reason of each node that sends heartbeats, but whose replicas and copies must not count.
	Failures          map[model.NodeID]string `cbor:"3,keyasint,omitempty"`
	CatalogVoterCount int                     `cbor:"4,keyasint,omitempty"` // See GetCatalogVoterCount.
	// CatchingUp has the nodes whose rollups are not yet current, as after a restart or an outage.
	CatchingUp      []model.NodeID `cbor:"5,keyasint,omitempty"`
	ShardVoterCount int            `cbor:"6,keyasint,omitempty"` // See GetShardVoterCount.

	// The other fields are what the nodes themselves have told this node.

	DamagedCopies map[model.CopyID]bool              `cbor:"-"` // They have failed their verification.
	UnusableNodes map[model.NodeID]bool              `cbor:"-"` // They do not answer, or report a damaged log.
	Rejoining     map[model.NodeID]RejoiningReplicas `cbor:"-"`
	// IsBucketUnusable means that the bucket is unreachable, is configured on no node, or lacks the objects.
	IsBucketUnusable bool `cbor:"-"`
	HasBucket        bool `cbor:"-"` // One is configured.
}

// RejoiningReplicas names the replicas of a node that have restarted and cannot vote yet.
type RejoiningReplicas struct {
	HasCatalog bool            `cbor:"1,keyasint,omitempty"`
	Shards     []model.ShardID `cbor:"2,keyasint,omitempty"`
}

// HasCatalogReplica reports whether a node is a voter or a learner of the catalog.
func (o Observations) HasCatalogReplica(id model.NodeID) bool {
	return slices.Contains(o.CatalogVoters, id) || slices.Contains(o.CatalogLearners, id)
}

// IsHealthy reports whether the replicas and copies of node count. node may be nil.
func (o Observations) IsHealthy(node *Node) bool {
	return node != nil && node.Up && !node.Lost && o.Failures[node.ID] == "" && !o.UnusableNodes[node.ID]
}

// ListCatalogVoters returns the catalog's voters that are on healthy nodes and can vote.
func (o Observations) ListCatalogVoters(nodes map[model.NodeID]*Node) []model.NodeID {
	return slices.DeleteFunc(slices.Clone(o.CatalogVoters), func(id model.NodeID) bool {
		return !o.IsHealthy(nodes[id]) || o.Rejoining[id].HasCatalog
	})
}

// CountCatalogVoters is the length of ListCatalogVoters.
func (o Observations) CountCatalogVoters(nodes map[model.NodeID]*Node) int {
	return len(o.ListCatalogVoters(nodes))
}

// ListShardVoters is ListCatalogVoters for a shard.
func (o Observations) ListShardVoters(shard *Shard, nodes map[model.NodeID]*Node) []model.NodeID {
	return slices.DeleteFunc(slices.Clone(shard.Voters), func(id model.NodeID) bool {
		return !o.IsHealthy(nodes[id]) || slices.Contains(o.Rejoining[id].Shards, shard.ID)
	})
}

// CountShardVoters is the length of ListShardVoters.
func (o Observations) CountShardVoters(shard *Shard, nodes map[model.NodeID]*Node) int {
	return len(o.ListShardVoters(shard, nodes))
}

// HasUsableObject reports whether part has an object that counts.
func (o Observations) HasUsableObject(part *Part) bool {
	return !o.IsBucketUnusable && part.HasObject()
}

// CountFiles returns the number of the nodes that isCounted selects, and that have an undamaged file of part.
func (o Observations) CountFiles(part *Part, isCounted func(model.NodeID) bool) (count int) {
	isIntactFile := func(location Location) bool { return !location.IsObject() && !o.DamagedCopies[location.Copy] }
	for index, location := range part.Locations {
		sharesNode := slices.ContainsFunc(part.Locations[:index], func(other Location) bool {
			return other.Node == location.Node && isIntactFile(other)
		})
		if isIntactFile(location) && !sharesNode && isCounted(location.Node) {
			count++
		}
	}
	return count
}

// IsReplicated reports whether part stays readable after the failure of one of the nodes that isCounted selects.
func (o Observations) IsReplicated(part *Part, isCounted func(model.NodeID) bool) bool {
	return o.HasUsableObject(part) || o.CountFiles(part, isCounted) > 1
}
