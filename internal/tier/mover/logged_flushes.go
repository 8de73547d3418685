package mover

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// maxLogRetention limits the time for which a log takes the place of a third file, and thereby the size of the log.
	maxLogRetention = 2 * time.Minute
	// maxUploadedFlushAge is the age at which a logged flush gets files although it awaits an upload.
	maxUploadedFlushAge = maxLogRetention + time.Minute
	// maxLoggedOutage is how long a voter is down before its shard stops retaining flushed entries. The voter then returns
	// with a snapshot, instead of minutes of log that the saturated survivors of a zone outage would have to send.
	maxLoggedOutage = 30 * time.Second
	// Logged flushes are uploaded at one and a half times a node's flushes at the full load, or at the rate at which their
	// backlog would take loggedBacklogTime. A burst would add to the lag of the senders.
	loggedBytesPerNodeSecond, loggedBacklogTime = 9 << 20, time.Minute
)

// logRelease is how a logged flush lets its shard truncate the log. See catalog.Part.IsInLog.
type logRelease uint8

const (
	releaseByFiles  logRelease = iota // It gets three files. This is also the result for any other part.
	releaseByMerge                    // Its merge is due within maxLogRetention, and not overdue.
	releaseByUpload                   // While merges wait, the next backup needs its object anyway.
)

// logReleasePolicy has the inputs of chooseLogRelease that are the same for all parts.
type logReleasePolicy struct {
	// canUpload outlasts a few failures, such as conflicts with merges. One pass without it would copy all flushes.
	hasRunningErasure, canUpload, isCatchingUp bool
	hasAbsentVoter                             map[model.ShardID]bool // See maxLoggedOutage.
}

func (p *pass) buildLogReleasePolicy() logReleasePolicy {
	state := p.Catalog.State()
	policy := logReleasePolicy{
		hasRunningErasure: slices.ContainsFunc(state.ListErasures(), func(erasure catalog.Erasure) bool {
			return erasure.IsRunning()
		}),
		canUpload:    p.bucket.IsWriteThrough() && p.uploadFailure.count < maxUploadFailures,
		isCatchingUp: p.isCatchingUp(), hasAbsentVoter: map[model.ShardID]bool{},
	}
	for _, shard := range state.ListShards() {
		policy.hasAbsentVoter[shard.ID] = slices.ContainsFunc(shard.Voters, func(id model.NodeID) bool {
			downSince, isDown := p.downSince[id]
			node := p.placement.NodesByID[id]
			return node != nil && node.Lost || isDown && p.leaseTime-downSince >= maxLoggedOutage
		})
	}
	return policy
}

// chooseLogRelease selects releaseByFiles during an erasure, which waits for the truncation of the logs.
func (p *pass) chooseLogRelease(entry *catalog.Part) logRelease {
	policy, delay, age := &p.logReleases, p.options.MergeDelay, p.leaseTime-entry.CreatedAt
	if !entry.IsInLog || !entry.IsLive() || delay >= maxLogRetention || policy.hasRunningErasure {
		return releaseByFiles
	}
	hasAbsentVoter := policy.hasAbsentVoter[entry.Log.Shard]
	switch {
	case !hasAbsentVoter && age < min(overdueMergeDelays*delay, maxLogRetention):
		return releaseByMerge
	case (hasAbsentVoter || policy.isCatchingUp) && policy.canUpload && age < maxUploadedFlushAge:
		return releaseByUpload
	}
	return releaseByFiles
}

// planLoggedUploads starts the uploads of flushes, which are sorted from the oldest, because a log is truncated from its start.
func (p *pass) planLoggedUploads(flushes []*catalog.Part) {
	backlogBytes := sumSizes(flushes)
	p.backlogBytes[reasonUpload] += backlogBytes
	p.loggedBudget.replenish(p.startTime,
		max(loggedBytesPerNodeSecond*int64(len(p.placement.Nodes)), backlogBytes/int64(loggedBacklogTime.Seconds())))
	for _, entry := range flushes {
		if !p.loggedBudget.isExhausted() && p.startUpload(entry) {
			p.loggedBudget.consume(entry.SizeBytes)
		}
	}
}
