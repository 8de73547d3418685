package catalog

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// RollupManifest identifies an object that lists the uploaded rollup files of one node. Because the catalog has
// committed it, its epochs are those of this catalog's history, and no listing of the bucket is needed to find it.
type RollupManifest struct {
	Key       string
	SizeBytes int64
	Node      model.NodeID
	LeaseTime time.Duration // Of the upload.
	// Scores has, for each partition, the lease time of the replica's epoch minus the length of its gaps.
	Scores map[uint16]time.Duration
}

// RollupsCommand changes the list of RollupManifests.
type RollupsCommand struct {
	Added       RollupManifest
	RemovedKeys []string `cbor:",omitempty"`
}

func (c *contents) updateRollups(command *RollupsCommand) {
	manifests := slices.DeleteFunc(slices.Clone(c.RollupManifests), func(entry RollupManifest) bool {
		return entry.Key == command.Added.Key || slices.Contains(command.RemovedKeys, entry.Key)
	})
	c.RollupManifests = slices.Insert(manifests, 0, command.Added)
}

// ListRollupManifests returns the manifests from the newest to the oldest. The result is immutable.
func (s *State) ListRollupManifests() []RollupManifest { return s.getScalars().RollupManifests }
