package model

import "github.com/zeebo/xxh3"

// ComputeRendezvousHash returns the weight of the node for key. Nodes that order their peers by it agree without
// coordination, and a change of the members moves few keys. The placement of stored rollups depends on its values.
func (id NodeID) ComputeRendezvousHash(key []byte) uint64 { return xxh3.HashSeed(key, uint64(id)) }
