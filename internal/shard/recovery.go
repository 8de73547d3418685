package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
)

const (
	// unknownStreamResumeTimeout is the time after a recovery in which a stream that the table lacks can skip numbers.
	unknownStreamResumeTimeout = 10 * time.Minute
	// Until lateResumeTimeout, it can once it has lacked its first batch for minLateResumeWait.
	lateResumeTimeout, minLateResumeWait = 30 * model.Day, 10 * time.Second
	maxUnknownStreamCount                = 16 << 10
	// maxIndexTimeLead exceeds the time by which the records of a stored batch can be ahead of the cluster's clock.
	maxIndexTimeLead = 2 * time.Hour
	// maxBackfillPause is the time without a batch after which a backfill counts as finished.
	maxBackfillPause = time.Minute
)

// EncodeRecoverySnapshot returns the state from which a shard without a usable log continues at index. It has the
// streams of the local replica, if any, as of its last release: a later batch can be lost, and its header would make a
// resend a duplicate. They can lack flushed batches, which the leader finds in the batch index.
func (m *Manager) EncodeRecoverySnapshot(shard model.ShardID, index uint64) []byte {
	base := NewTable()
	if r, err := m.getReplica(shard, model.CodeMoved); err == nil {
		r.mutex.Lock()
		base = r.base
		r.mutex.Unlock()
	}
	table := base.Advance(nil, index).Compact()
	table.SpillIndex = index
	table.restoreFence(m.options.Catalog.State(), shard)
	table.spilledIndexTime = max(table.spilledIndexTime,
		m.options.Catalog.State().GetNewestEpoch().SealedAt+int64(maxIndexTimeLead))
	return History{Base: table}.Encode()
}

// canHaveLostBatchesLocked reports whether the stream of the batch has stored nothing since a recovery of the shard.
func (a *attempt) canHaveLostBatchesLocked() bool {
	state := a.manager.options.Catalog.State()
	shard := state.GetShard(a.shard)
	if shard == nil { // A restarted node can lead before it has the catalog.
		return false
	}
	recovery := shard.Recovery
	if stream := a.table.Streams[a.header.Stream]; stream != nil {
		// A retirement raises LastIndex too.
		return stream.LastIndex < recovery.Index || recovery.Index != 0 && stream.Delivery < progress.ToTick(recovery.LeaseTime)
	}
	switch age := state.GetLeaseTime() - recovery.LeaseTime; {
	case recovery.Index == 0 || age >= lateResumeTimeout:
		return false
	case age < unknownStreamResumeTimeout:
		return true
	}
	// The shard or the sender can have been down since. A new stream's first batch is rarely that late.
	return a.header.Sequence > a.header.BaseSequence+1 && a.leader.measureGap(a.header.Stream) >= minLateResumeWait
}

// canPrecedeRecoveryLocked reports whether the batch can have been stored before a recovery of the shard. A backup does
// not say whether its cluster had one.
func (a *attempt) canPrecedeRecoveryLocked() bool {
	if a.batch.getRowTimes().IsEmpty() || !a.canBeSpilledLocked() {
		return false
	}
	state := a.manager.options.Catalog.State()
	shard := state.GetShard(a.shard)
	return shard != nil && shard.Recovery.Index != 0 &&
		state.GetLeaseTime()-shard.Recovery.LeaseTime < lateResumeTimeout ||
		state.CountImports() > 0 && a.batch.GetOldestTime() <= state.GetRestoredThrough()+int64(maxIndexTimeLead)
}

// canBeSpilledLocked reports whether a stream that the table has lost can have stored the batch. A recovery bounds only
// the times of stored records, and the index time can be that of a rejected one.
func (a *attempt) canBeSpilledLocked() bool {
	return a.table.spilledIndexTime != 0 && a.batch.GetOldestTime() <= a.table.spilledIndexTime
}

// measureGap returns the time since the first call for a stream that the table lacks.
func (l *leaderState) measureGap(stream model.StreamKey) time.Duration {
	if _, exists := l.gapStartTimes[stream]; !exists {
		if l.gapStartTimes == nil || len(l.gapStartTimes) >= maxUnknownStreamCount {
			l.gapStartTimes = map[model.StreamKey]time.Time{}
		}
		l.gapStartTimes[stream] = time.Now()
	}
	return time.Since(l.gapStartTimes[stream])
}

// decideAfterLossLocked decides on a batch above the sequence of a stream for which canHaveLostBatchesLocked is true,
// and that has no batch in flight. Its sender need not have the acknowledged batches that the recovery has lost. So once
// the wait for them is over, the lowest waiting batch continues the stream.
func (a *attempt) decideAfterLossLocked() decision {
	header := a.header
	if a.findContentLocked(a.batch.entry.contentKey) != 0 {
		return decision{duplicateSequence: header.Sequence}
	}
	isPredecessor := func(other *Batch) bool {
		return other.entry.header.Stream == header.Stream && other.entry.header.Sequence < header.Sequence
	}
	isNext := header.Sequence == header.BaseSequence+1
	if !isNext && (!a.isGapFinal || slices.ContainsFunc(a.leader.listWaiting(a.batch), isPredecessor)) {
		return decision{mustWait: true, err: newGapError(header, header.BaseSequence+1)}
	}
	header.SkipsSequences = !isNext
	return decision{}
}

// describeSkippedSequences returns the other reason for which the batch index can lack a used sequence, or "". A stream
// forgets its skipped sequences when it is spilled.
func (a *attempt) describeSkippedSequences() string {
	shard, stream := a.manager.options.Catalog.State().GetShard(a.shard), a.table.Streams[a.header.Stream]
	if shard == nil || shard.Recovery.Index == 0 || a.table.SpillIndex <= shard.Recovery.Index ||
		stream != nil && stream.FirstIndex < a.table.IndexOffset+a.table.SpillIndex {
		return ""
	}
	return ", unless `admin recover` lost that batch and the stream has been idle since; then send it in a new session"
}

// ListOldestWatermarks returns, by tenant, the time from which the senders of the local replica of shard were about to
// continue: the oldest declared watermark of the open streams, or the progress of a backfill without declarations.
// With losesLog, it includes the oldest record of the unreleased entries.
func (m *Manager) ListOldestWatermarks(shard model.ShardID, losesLog bool) map[string]int64 {
	r, err := m.getReplica(shard, model.CodeMoved)
	if err != nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	newestSessions := map[model.StreamKey]*Stream{}
	var lastReceiveTime int64
	if epoch := m.options.Catalog.State().GetNewestEpoch(); epoch != nil && int(shard) < len(epoch.Cuts) {
		lastReceiveTime = epoch.ReportedAt[shard]
	}
	for key, stream := range r.table.Streams {
		lastReceiveTime = max(lastReceiveTime, stream.ReceiveTime)
		if !stream.IsAnonymous {
			key = getSourceKey(key)
		}
		if other := newestSessions[key]; stream.IsDeclared && (other == nil || other.FirstIndex < stream.FirstIndex) {
			newestSessions[key] = stream
		}
	}
	watermarks := map[string]int64{}
	addWatermark := func(tenant string, watermark int64) {
		watermarks[tenant] = min(cmp.Or(watermarks[tenant], watermark), watermark)
	}
	for key, stream := range newestSessions {
		if !stream.IsClosed && stream.Watermark != 0 {
			addWatermark(key.Tenant, stream.Watermark)
		}
	}
	for key, stream := range r.table.Streams {
		if stream.IsDelayed && !stream.IsClosed && lastReceiveTime-stream.ReceiveTime < int64(maxBackfillPause) {
			addWatermark(key.Tenant, stream.NewestRecordTime)
		}
	}
	for _, header := range r.headers {
		if losesLog && !header.Times.IsEmpty() {
			addWatermark(header.Stream.Tenant, header.Times.Start)
		}
	}
	return watermarks
}
