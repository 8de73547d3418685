package shard

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard/batchindex"
)

const (
	// gapTimeout is the time for which a batch waits for its predecessors, which can be in concurrent requests.
	gapTimeout = time.Second
)

// Receipt describes an acknowledged batch.
type Receipt struct {
	IsDuplicate   bool
	Sequence      uint64
	Position      model.LogPosition // At or after the entry of the batch.
	CommitLatency time.Duration     // From the end of the proposal's delay to its apply. Zero for a duplicate.
	Term          uint64            // Of the leader that proposed it. Zero for a duplicate.

	// leadership is zero if another shard has the batch, whose leader has then waited for its report.
	leadership control.Leadership
	isSpread   bool // For a duplicate, any attempt can have been.
}

// attempt is the state of one call of append.
type attempt struct {
	*replica
	batch      *Batch
	header     *Header
	session    string  // Of header before selectSessionLocked.
	encoded    *[]byte // From entryBuffers.
	searches   map[batchindex.Query]batchindex.Search
	unanswered []batchindex.Query
	gapTimer   <-chan time.Time
	isGapFinal bool // The wait is over, and the replica has confirmed its leadership since.
	plan       *resendPlan
	isResent   bool // See moveToResentSession.
}

// decision is the outcome of one check of a batch. With all fields zero, the batch is new and next in sequence.
type decision struct {
	duplicateSequence uint64
	mustWait          bool  // For an in-flight batch with the same ID, or for a predecessor if err is set.
	err               error // The refusal, at the end of the wait if mustWait is set.
}

// append deduplicates and commits a batch.
func (r *replica) append(ctx context.Context, batch *Batch) (Receipt, error) {
	if err := r.manager.waitForClock(ctx, batch); err != nil {
		return Receipt{}, err
	}
	if err := r.waitUntilSpreadIsHeld(ctx, batch); err != nil {
		return Receipt{}, err
	}
	r.limitAnonymousClaims(batch)
	state, header := r.manager.options.Catalog.State(), batch.entry.header
	batch.faultDuration = time.Duration(header.ReceiveTime -
		state.GetNewestEpoch().GetFaultStartTime(header.Stream.Tenant, header.Stream.Signal, header.ReceiveTime))
	batch.canSetNumbering = state.GetClusterVersion() >= model.Version060
	a := attempt{
		replica: r, batch: batch, header: header, session: header.Stream.Session, encoded: entryBuffers.Get().(*[]byte),
	}
	// The stamp precedes each lookup and plan, so that a concurrent removal can only make it outdated.
	batch.entry.removalStamp = r.manager.getRemovalStamp(batch)
	batch.entry.hasStamp = batch.entry.removalStamp != 0 && state.GetClusterVersion() >= model.Version070
	a.encodeBody()
	sequence := header.Sequence // See moveToResentSession.
	receipt, err := a.run(ctx)
	receipt.Sequence = cmp.Or(sequence, receipt.Sequence)
	return receipt, err
}

// encodeBody completes the header from the rows, and starts the encoding of the entry.
func (a *attempt) encodeBody() {
	a.batch.setDelivery(a.manager.clock.getTick())
	a.batch.entry.counts = a.batch.Counts.getStored()
	*a.encoded = a.batch.entry.appendBody((*a.encoded)[:0])
}

func (a *attempt) run(ctx context.Context) (Receipt, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	batch := a.batch
	for a.leader != nil && (batch.claimHolder == nil || batch.claimHolder == a.leader) {
		if err := a.checkRoutesLocked(); err != nil {
			return Receipt{}, err
		}
		a.unanswered = a.unanswered[:0]
		outcome := a.decideLocked()
		var check resendCheck
		if outcome.duplicateSequence != 0 {
			batch.firstCounts = a.findFirstCountsLocked()
		}
		if len(a.unanswered) == 0 && !outcome.mustWait {
			check = a.checkResendLocked(outcome)
		}
		var err error
		switch {
		case len(a.unanswered) > 0:
			filesVersion := a.getIndexVersionLocked()
			a.runWait(func() { err = a.readAnswers(ctx, filesVersion) })
		case check.isRequired():
			var receipt Receipt
			var isDone bool
			if receipt, isDone, err = a.continueResendLocked(ctx, outcome, check); isDone {
				return receipt, err
			}
		case outcome.duplicateSequence != 0:
			return a.newDuplicateReceiptLocked(outcome.duplicateSequence), nil
		case batch.RefusalIfNew != nil:
			err = batch.RefusalIfNew
		case outcome.mustWait && (outcome.err == nil || !a.isGapFinal):
			err = a.waitLocked(ctx, outcome.err != nil)
		case outcome.err != nil:
			err = outcome.err
		case batch.hasProvisionalKey:
			batch.dropProvisionalKey()
		default:
			return a.commitLocked()
		}
		if err != nil {
			return Receipt{}, err
		}
	}
	return Receipt{}, a.newNotLeaderError()
}

func (a *attempt) newDuplicateReceiptLocked(sequence uint64) Receipt {
	receipt := a.newReceiptLocked(a.header.Stream.Tenant, sequence)
	receipt.IsDuplicate = a.batch.entry.contentKey != batchindex.Key{} // Otherwise only the forwarding was repeated.
	return receipt
}

// newReceiptLocked returns the receipt of a batch of tenant that the leader has applied earlier.
func (r *replica) newReceiptLocked(tenant string, sequence uint64) Receipt {
	return Receipt{
		IsDuplicate: true, Sequence: sequence, Position: model.LogPosition{Shard: r.shard, Index: r.table.Index},
		leadership: r.leader.leadership, isSpread: r.hasSpreadBatchLocked(tenant),
	}
}

// checkRoutesLocked refuses the batch if a split has moved it, or the route of another attempt, to another shard.
func (a *attempt) checkRoutesLocked() error {
	if route := a.batch.localRoute; route != nil && a.checkFenceLocked(route.Hash) != nil {
		return model.Errorf(model.CodeUnavailable, "shard=%d is handing batches of the source over to a new shard", a.shard)
	}
	return a.checkFenceLocked(a.batch.routingHash)
}

func (r *replica) runUnlocked(run func()) {
	r.mutex.Unlock()
	defer r.mutex.Lock()
	run()
}

func (a *attempt) runWait(wait func()) {
	a.runUnlocked(func() {
		if a.batch.BeforeWait != nil {
			a.batch.BeforeWait()
		}
		wait()
	})
}

func (r *replica) newNotLeaderError() error {
	status, message := r.log.Status(), fmt.Sprintf("this node does not lead shard=%d", r.shard)
	if status.IsDiskStalled {
		message = fmt.Sprintf(
			"the replica of shard=%d at address=%s cannot write to its disk, which is full or failing",
			r.shard, r.manager.options.Transport.Self().Address)
	}
	return &model.Error{Code: model.CodeNotLeader, Message: message, Leader: status.Leader}
}

func newGapError(header *Header, expectedSequence uint64) error {
	return &model.Error{
		Code: model.CodeUnavailable, ExpectedSequence: expectedSequence,
		Message: fmt.Sprintf("batch has sequence=%d, but source=%q session=%q signal=%s expects sequence=%d",
			header.Sequence, header.Stream.Source, header.Stream.Session, header.Stream.Signal, expectedSequence),
	}
}

// decideLocked checks the batch against the applied and the in-flight batches. The decision is void if it leaves
// queries in a.unanswered.
func (a *attempt) decideLocked() decision {
	a.selectSessionLocked()
	stream := a.table.Streams[a.header.Stream]
	if stream != nil {
		a.header.BaseSequence = stream.Sequence
	} else if a.header.BaseSequence = a.findSpilledLocked(hashStreamKey(a.header.Stream)); a.header.BaseSequence == 0 {
		a.header.BaseSequence = a.inheritSequenceLocked()
	}
	var outcome decision
	if a.header.Sequence != 0 {
		outcome = a.decideBySequenceLocked()
	} else {
		outcome = a.decideByKeyLocked()
	}
	tenant, limit := a.header.Stream.Tenant, a.manager.options.MaxStreamsPerTenant
	if outcome != (decision{}) {
		return outcome
	}
	outcome.err = a.checkTableSizeLocked()
	if stream == nil && a.leader.streamCounts[tenant] >= limit {
		outcome.err = model.Errorf(model.CodeRateLimited,
			"tenant=%q has reached max_streams=%d in shard=%d; reuse the source IDs and sessions of its senders",
			tenant, limit, a.shard)
	}
	return outcome
}

func (a *attempt) decideBySequenceLocked() decision {
	header := a.header
	if header.Sequence <= header.BaseSequence {
		if a.batch.precedesRetention() || a.findContentLocked(a.batch.entry.contentKey) != 0 {
			return decision{duplicateSequence: header.Sequence}
		}
		return decision{err: model.Errorf(model.CodeConflict,
			"sequence=%d of source=%q session=%q signal=%s was used for a different payload%s",
			header.Sequence, header.Stream.Source, header.Stream.Session, header.Stream.Signal, a.describeSkippedSequences())}
	}
	expectedSequence := header.BaseSequence + 1
	for _, other := range a.leader.listInFlight(a.batch) {
		if other.entry.header.Stream == header.Stream {
			expectedSequence++
		}
	}
	if expectedSequence == header.BaseSequence+1 && a.canHaveLostBatchesLocked() {
		return a.decideAfterLossLocked()
	}
	if header.Sequence > expectedSequence {
		return decision{mustWait: true, err: newGapError(header, expectedSequence)}
	}
	return decision{mustWait: header.Sequence < expectedSequence}
}

func (a *attempt) decideByKeyLocked() decision {
	logEntry := &a.batch.entry
	hasContentKey, hasID := logEntry.contentKey != batchindex.Key{}, logEntry.idKey != batchindex.Key{}
	for _, other := range a.leader.listInFlight(a.batch) {
		if (hasContentKey && other.entry.contentKey == logEntry.contentKey) ||
			(hasID && other.entry.idKey == logEntry.idKey) {
			return decision{mustWait: true}
		}
	}
	var idSequence uint64
	if hasID {
		idSequence = a.findLocked(logEntry.idKey, batchindex.RecentlyFlushed)
	}
	switch {
	case !hasContentKey, idSequence != 0 && a.batch.precedesRetention():
		return decision{duplicateSequence: idSequence}
	case idSequence != 0:
		if sequence := a.findContentLocked(logEntry.contentKey); sequence != 0 {
			return decision{duplicateSequence: sequence}
		}
		return decision{err: model.Errorf(model.CodeConflict,
			"batch_id=%q of source=%q signal=%s was used for a different payload",
			a.batch.batchID, a.header.Stream.Source, a.header.Stream.Signal)}
	case a.batch.records.NewestSentTime <= batchindex.Untimed:
		return decision{duplicateSequence: a.findContentLocked(logEntry.contentKey)}
	case a.header.IndexTime > a.leader.maxIndexTimes[getSourceKey(a.header.Stream)] && !a.canBeSpilledLocked():
		return decision{} // The common case: the batch is newer than all others of its source, so it is not a retry.
	default:
		return decision{duplicateSequence: a.findLocked(logEntry.contentKey, batchindex.GetInstant(a.header.IndexTime))}
	}
}

// findContentLocked is findLocked for a key that is filed like the content key of the batch.
func (a *attempt) findContentLocked(key batchindex.Key) uint64 {
	sequence := a.findLocked(key, batchindex.GetInstant(a.header.IndexTime))
	if sequence == 0 && len(a.unanswered) == 0 && a.batch.records.NewestSentTime <= batchindex.Untimed {
		// The index time came from the watermark, which a sender can change or add in a retry.
		return max(a.findLocked(key, batchindex.RecentlyFlushed),
			a.findLocked(key, batchindex.GetInstant(batchindex.Untimed)))
	}
	return sequence
}

// findLocked returns the sequence number of key, or zero. If that takes the index files, it adds an unanswered query.
func (a *attempt) findLocked(key batchindex.Key, times model.TimeRange) uint64 {
	if sequence, exists := a.leader.sequences[key]; exists || a.getIndexVersionLocked() == (batchindex.Version{}) {
		return sequence
	}
	query := batchindex.Query{Key: key, Times: times}
	search := a.searches[query]
	if search.Version != a.getIndexVersionLocked() {
		a.unanswered = append(a.unanswered, query)
		return 0
	}
	return search.Sequence
}

func (a *attempt) readAnswers(ctx context.Context, version batchindex.Version) error {
	if a.searches == nil {
		a.searches = map[batchindex.Query]batchindex.Search{}
	}
	for _, query := range a.unanswered {
		search := a.searches[query]
		if search.CanSkipLostObjects = a.batch.canSkipLostObjects(); !search.CanSkipLostObjects {
			search.Rows = a.batch.selectEarlierRows()
		}
		if err := a.manager.batchIndex.ContinueSearch(ctx, a.shard, version, query, &search); err != nil {
			return err
		}
		a.searches[query] = search
	}
	return nil
}

// waitLocked waits until the in-flight batches of the source change, and for a gap at most until gapTimeout has passed
// since the first such wait.
func (a *attempt) waitLocked(ctx context.Context, isGap bool) (err error) {
	var changeSignal <-chan struct{}
	var timeout <-chan time.Time
	if isGap {
		if a.gapTimer == nil {
			a.gapTimer = time.After(a.manager.gapTimeout)
		}
		timeout = a.gapTimer
	}
	leader := a.leader
	leader.updatePending(a.batch, func(pending *pendingBatches) {
		pending.waiting = append(pending.waiting, a.batch)
		changeSignal = getNotification(&pending.changed)
	})
	a.runWait(func() {
		select {
		case <-changeSignal:
		case <-timeout:
			a.isGapFinal, err = true, a.log.ConfirmLeadership(ctx)
		case <-ctx.Done():
			err = ctx.Err()
		}
	})
	leader.updatePending(a.batch, func(pending *pendingBatches) {
		pending.waiting = slices.DeleteFunc(pending.waiting, func(other *Batch) bool { return other == a.batch })
	})
	return err
}

// commitLocked proposes the batch and waits for its outcome. The request's context does not end the wait, because a
// retry must find the batch in flight until it applies or the term ends.
func (a *attempt) commitLocked() (Receipt, error) {
	leader := a.leader
	a.batch.entry.term, a.batch.entry.checkedIndex, a.header.LateCount = leader.term, a.table.Index,
		a.countLateRecordsLocked()
	a.header.IsLate = a.header.LateCount > 0
	proposedAt := time.Now()
	var delay time.Duration
	stream := a.table.Streams[a.header.Stream]
	a.header.SetsStartTime = stream == nil
	if !a.batch.IsUrgent && stream != nil &&
		a.header.ReceiveTime-stream.ReceiveTime >= int64(minGroupedStreamInterval) {
		delay = a.manager.groupCommit.computeDelay(proposedAt)
	}
	*a.encoded = a.batch.entry.appendTrailer(*a.encoded)
	pendingProposal, err := a.log.propose(*a.encoded, a.batch, delay)
	if err != nil {
		return Receipt{}, err
	}
	leader.addInFlight(a.batch)
	var result any
	a.runUnlocked(func() { result, err = pendingProposal.Wait(context.Background()) })
	if err != nil {
		leader.removeInFlight(a.batch)
		return Receipt{}, err
	}
	if cap(*a.encoded) <= maxPooledBufferBytes {
		entryBuffers.Put(a.encoded)
	}
	if refusal, isRefused := result.(error); isRefused {
		return Receipt{}, refusal
	}
	receipt := result.(Receipt)
	receipt.CommitLatency, receipt.Term = max(time.Since(proposedAt)-delay, 1), leader.term
	receipt.leadership, receipt.isSpread = leader.leadership, a.header.IsShared
	return receipt, nil
}

// countLateRecordsLocked counts the records before the watermark that the stream has once its in-flight batches apply.
func (a *attempt) countLateRecordsLocked() (lateCount uint64) {
	var projectedStream Stream
	if stream := a.table.Streams[a.header.Stream]; stream != nil {
		projectedStream.Watermark, projectedStream.IsDeclared = stream.Watermark, stream.IsDeclared
	}
	for _, other := range a.leader.listInFlight(a.batch) {
		if other.entry.header.Stream == a.header.Stream {
			projectedStream.advanceWatermark(other.entry.header)
		}
	}
	if a.header.getOldestRecordTime() >= projectedStream.Watermark {
		return 0
	}
	for _, recordTime := range a.batch.records.Records.Times {
		if recordTime < projectedStream.Watermark {
			lateCount++
		}
	}
	return lateCount
}
