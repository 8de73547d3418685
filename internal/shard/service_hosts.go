package shard

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
)

// firstHostDuration is the time from the first record of a service in which batches add to ServiceProgress.FirstHost. An
// agent that later carries further hosts has still started as that of one.
const firstHostDuration = 2 * time.Minute

// HostHash identifies the one host of some records. It is zero if they have none, or before cluster version 4.
type HostHash uint32

// SeveralHosts is the HostHash of records with different hosts.
const SeveralHosts HostHash = 2

// HashHost returns an odd HostHash, or zero for an empty host.
func HashHost(host string) HostHash {
	if len(host) == 0 {
		return 0
	}
	return HostHash(xxh3.HashString(host)) | 1
}

// Join returns the HostHash of the records of both h and other.
func (h HostHash) Join(other HostHash) HostHash {
	if h == 0 || other == 0 || h == other {
		return max(h, other)
	}
	return SeveralHosts
}

// listServiceHosts returns the HostHash of each of services, which is sorted and has those of all records.
func listServiceHosts(records *block.Records, services []string) []HostHash {
	hosts := make([]HostHash, len(services))
	for rows := range records.OriginRows() {
		identity := block.GetOriginIdentity(rows.Origin)
		if index, exists := slices.BinarySearch(services, string(identity.Service)); exists {
			hosts[index] = hosts[index].Join(HashHost(string(identity.Host)))
		}
	}
	return hosts
}
