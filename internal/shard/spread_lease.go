package shard

import (
	"maps"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// The batches of a named source go to one shard, its home shard. If they are too many for one leader, that shard commits
// a spread lease, under which other shards store its large batches.
//
// Invariants:
//   - Another shard stores such a batch only after a lookup in the home shard has found neither the batch nor a claim,
//     but a lease that covers its index time.
//   - The home shard claims such a batch before it reads the lease, and looks for it in the other shard if that covers it.

const (
	// A source gets a lease from either rate, and keeps it above half of that. One leader with two busy cores takes more.
	spreadRecordsPerSecond, spreadBytesPerSecond = 100_000, 32 << 20
	// overloadedRateDivisor lowers those rates for a source that its leader has refused for lack of capacity.
	overloadedRateDivisor = 8
	spreadRateWindow      = 5 * time.Second
	spreadLeaseDuration   = 2 * time.Minute
	// maxSpreadLeaseCount is the number of leases above which a table merges them into that of allSources.
	maxSpreadLeaseCount = 1024
	maxMeteredSources   = 16 << 10
	allSources          = 0
)

// SpreadLeases has, by the routing hash of a source, the index time through which its batches can be spread. An entry
// outlasts its lease, because a retry can have any age. The map is immutable.
type SpreadLeases map[uint64]int64

func (l SpreadLeases) coversBatch(sourceHash uint64, indexTime int64) bool {
	through := max(l[sourceHash], l[allSources])
	return through != 0 && indexTime <= through
}

func mergeSpreadLeases(a, b SpreadLeases) SpreadLeases {
	if len(b) == 0 {
		return a
	}
	merged := maps.Clone(b)
	for hash, through := range a {
		merged[hash] = max(merged[hash], through)
	}
	if len(merged) <= maxSpreadLeaseCount {
		return merged
	}
	var maxThrough int64
	for _, through := range merged {
		maxThrough = max(maxThrough, through)
	}
	return SpreadLeases{allSources: maxThrough}
}

// sourceMeters measures the large batches of each source in one spreadRateWindow.
type sourceMeters struct {
	startedAt time.Time
	byHash    map[uint64]*sourceMeter
}

type sourceMeter struct {
	load                   time.Duration // The sum of Batch.getLoad.
	isOverloaded, isLeased bool
}

func (m *sourceMeters) getMeter(sourceHash uint64) *sourceMeter {
	if time.Since(m.startedAt) >= spreadRateWindow {
		*m = sourceMeters{time.Now(), map[uint64]*sourceMeter{}}
	}
	meter := m.byHash[sourceHash]
	if meter == nil {
		if meter = new(sourceMeter); len(m.byHash) < maxMeteredSources {
			m.byHash[sourceHash] = meter
		}
	}
	return meter
}

// getLoad returns the time in which a source at the threshold of a lease sends b.
func (b *Batch) getLoad() time.Duration {
	return max(time.Duration(b.Counts.RecordCount)*time.Second/spreadRecordsPerSecond,
		time.Duration(b.payloadBytes)*time.Second/spreadBytesPerSecond)
}

// RecordOverload notes that this node, as the leader of shard, lacked the capacity for a batch of a source.
func (m *Manager) RecordOverload(shard model.ShardID, sourceHash uint64) {
	r, err := m.getReplica(shard, model.CodeNotLeader)
	if err != nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leader != nil {
		r.leader.meters.getMeter(sourceHash).isOverloaded = true
	}
}

// spreadUsage describes a batch that can be spread to the home shard of its source.
type spreadUsage struct {
	Load        time.Duration `cbor:"1,keyasint"`
	ReceiveTime int64         `cbor:"2,keyasint"`
}

// meterSourceLocked counts a batch on the leader, and proposes a lease if the source needs one. It reports whether the
// source has a current lease.
func (r *replica) meterSourceLocked(sourceHash uint64, usage spreadUsage, indexTime int64) (hasLease bool) {
	meter, remainingTime := r.leader.meters.getMeter(sourceHash), r.table.SpreadLeases[sourceHash]-usage.ReceiveTime
	minLoad := spreadRateWindow
	switch {
	case r.manager.options.SpreadsAtAnyRate:
		minLoad = 0
	case meter.isOverloaded:
		minLoad /= overloadedRateDivisor
	case remainingTime > 0:
		minLoad /= 2
	}
	meter.load += usage.Load
	if meter.load >= minLoad && !meter.isLeased && remainingTime < int64(spreadLeaseDuration/2) {
		leases := SpreadLeases{sourceHash: max(usage.ReceiveTime, indexTime) + int64(spreadLeaseDuration)}
		leases[sourceHash] = min(leases[sourceHash], usage.ReceiveTime+int64(maxIndexTimeLead))
		_, err := r.proposeCommandLocked(&Command{SpreadLeases: leases}) // The next window repeats a lost proposal.
		meter.isLeased = err == nil
	}
	return remainingTime > 0
}

// checkSpreadLease follows the claim of a batch with a SpreadRoute, and reports whether a lease covers it.
func (r *replica) checkSpreadLease(batch *Batch) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	indexTime := batch.entry.header.IndexTime
	if r.leader != nil {
		batch.HasSpreadLease = r.meterSourceLocked(batch.routingHash, batch.getSpreadUsage(), indexTime)
	}
	return r.table.SpreadLeases.coversBatch(batch.routingHash, indexTime)
}

func (b *Batch) getSpreadUsage() spreadUsage {
	return spreadUsage{b.getLoad(), b.entry.header.ReceiveTime}
}

// answerSpreadLocked completes the response of a home shard to the lookup for a spread batch.
func (r *replica) answerSpreadLocked(request *lookupRequest, response *lookupResponse) {
	response.HasLease = r.meterSourceLocked(request.Hash, *request.Spread, request.IndexTime)
	response.RefusesSpread = !r.table.SpreadLeases.coversBatch(request.Hash, request.IndexTime)
}
