package control

import (
	"context"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/model"
)

// The cut gate withholds the progress of a shard from the heartbeats until Options.PrepareCuts has processed it. A slow
// leader therefore delays the visibility of its own shards, and not the readers of the epoch.
//
// Invariants:
//   - A withheld report equals a delayed message: it keeps the time and the catalog index of its capture.
//   - The reports of a shard are sent in the order of their capture.
//   - No report is withheld for more than maxWithheldTime. An acknowledgement waits for the gate only in the first
//     fenceDuration of a leadership.

const (
	// maxWithheldTime leaves more than half of the 10 s of the freshness promise for the seal.
	maxWithheldTime = 4 * time.Second
	// maxFencedWithheldTime applies while a report that exceeds maxFencedReportAge would hold some tenant's snapshots.
	maxFencedWithheldTime = time.Second
	// minPreparationLead is the least time from a capture to the seal that is expected to include it.
	minPreparationLead = 60 * time.Millisecond
)

// capturedReport includes every batch that this node acknowledged before confirmedAt or before it applied catalogIndex.
type capturedReport struct {
	ShardReport
	confirmedAt  time.Time
	catalogIndex uint64
}

// cutGate is the state of the gate on one node.
type cutGate struct {
	requested chan struct{}              // Has an element while a flush or a new leadership waits for the start of a preparation.
	getCut    func(model.ShardID) uint64 // Of the newest epoch.

	mutex       sync.Mutex
	shards      map[model.ShardID]*gatedShard // Those that this node led at the last heartbeat.
	isPreparing bool
	isOverdue   bool // The running preparation has exceeded its time, so no report waits for it.
}

type gatedShard struct {
	released capturedReport // The newest that a heartbeat may send.
	// isNew is true until the first report of a leadership is released. released has the cut of the previous leader then.
	isNew         bool
	requiredIndex uint64 // An acknowledgement waits for a report with this AppliedIndex.
	// isBypassed is true if requiredIndex has released a report since the last preparation. Spread batches are likely to do
	// so again, and a cut inside a prepared range would make the preparation useless.
	isBypassed bool
}

// selectReports returns the reports to send for the results of capture. It withholds none for more than maxAge.
func (g *cutGate) selectReports(capture func() []capturedReport, maxAge time.Duration) (reports []capturedReport) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	shards := map[model.ShardID]*gatedShard{}
	for _, report := range capture() {
		shard := g.shards[report.Shard]
		if shard == nil || shard.released.Term != report.Term {
			shard = &gatedShard{released: report, isNew: true}
			shard.released.AppliedIndex = g.getCut(report.Shard)
			sendRequest(g.requested)
		}
		switch shards[report.Shard] = shard; {
		case shard.released.AppliedIndex >= report.AppliedIndex:
		case shard.released.AppliedIndex < shard.requiredIndex:
			shard.isBypassed = true
		case g.isOverdue || time.Since(shard.released.confirmedAt) >= maxAge:
			g.isOverdue = g.isPreparing
		case shard.isNew:
			continue
		default:
			shard.released.Voters = report.Voters
			report = shard.released
		}
		shard.released, shard.isNew, reports = report, false, append(reports, report)
	}
	g.shards = shards
	return reports
}

// requireReport makes the next heartbeat include position, which this node has applied.
func (g *cutGate) requireReport(position model.LogPosition) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if shard := g.shards[position.Shard]; shard != nil {
		shard.requiredIndex = max(shard.requiredIndex, position.Index)
	}
}

// beginPreparation returns the results of capture whose leadership a heartbeat has seen, and the entries that they add
// to the released reports.
func (g *cutGate) beginPreparation(capture func() []capturedReport) (reports []capturedReport, ranges []model.LogRange) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isPreparing = true
	for _, report := range capture() {
		shard := g.shards[report.Shard]
		if shard == nil || shard.released.Term != report.Term {
			continue
		}
		reports = append(reports, report)
		if after := shard.released.AppliedIndex; after < report.AppliedIndex && !shard.isBypassed {
			ranges = append(ranges, model.LogRange{Shard: report.Shard, After: after, Through: report.AppliedIndex})
		}
		shard.isBypassed = false
	}
	return reports, ranges
}

// finishPreparation releases the reports of beginPreparation, and returns whether one has advanced its shard.
func (g *cutGate) finishPreparation(reports []capturedReport) (hasAdvanced bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isPreparing, g.isOverdue = false, false
	for _, report := range reports {
		shard := g.shards[report.Shard]
		switch {
		case shard == nil || shard.released.Term != report.Term || shard.released.AppliedIndex >= report.AppliedIndex:
		case shard.isNew && g.getCut(report.Shard) > shard.released.AppliedIndex:
			// The last report of the previous leader has been sealed, so the prepared range starts before the cut.
			shard.released.AppliedIndex = g.getCut(report.Shard)
			sendRequest(g.requested)
		default:
			shard.released, shard.isNew, hasAdvanced = report, false, true
		}
	}
	return hasAdvanced
}

// getReleasedIndex returns the AppliedIndex that the heartbeats have for shard, if this node leads it.
func (g *cutGate) getReleasedIndex(shard model.ShardID) (index uint64, isLeader bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if gated := g.shards[shard]; gated != nil {
		return gated.released.AppliedIndex, true
	}
	return 0, false
}

func (c *reporter) getNewestCut(shard model.ShardID) uint64 {
	if epoch := c.state.GetNewestEpoch(); epoch != nil {
		return epoch.Cuts.GetIndex(shard)
	}
	return 0
}

func (c *reporter) isGateEnabled() bool {
	return c.options.PrepareCuts != nil && c.state.GetClusterVersion() >= model.Version070
}

// captureReports dates each report at the last confirmation of its leadership.
func (c *reporter) captureReports(host *consensus.Host) (reports []capturedReport) {
	// The times and catalogIndex are read first, so that each report includes every batch acknowledged before them.
	now, catalogIndex := time.Now(), c.state.GetIndex()
	statuses := map[consensus.GroupID]consensus.Status{}
	for _, group := range host.ListGroups() {
		statuses[group.ID()] = group.Status()
	}
	for _, report := range c.options.ReportShards() {
		if status := statuses[GetShardGroup(report.Shard)]; status.IsLeader {
			// The report can have entries of a later leader.
			if group := host.GetGroup(GetShardGroup(report.Shard)); group != nil {
				report.Term = group.Status().Term
			}
			report.Leader, report.Voters = c.Self().ID, listPeerIDs(status.Voters)
			reports = append(reports, capturedReport{report, now.Add(-max(now.Sub(status.ConfirmedAt), 0)), catalogIndex})
		}
	}
	return reports
}

// listReports returns the reports of message, and sets its ReportIndex. reportTime is the cluster time at now.
func (c *reporter) listReports(
	host *consensus.Host, message *heartbeat, now time.Time, reportTime int64,
) (reports []ShardReport) {
	if c.options.ReportShards == nil || reportTime == 0 {
		return nil
	}
	maxAge := maxWithheldTime
	if !c.isGateEnabled() {
		maxAge = 0
	} else if c.state.HasSpreadSenders() || c.state.FencesAllTenants() {
		maxAge = maxFencedWithheldTime
	}
	for _, report := range c.gate.selectReports(func() []capturedReport { return c.captureReports(host) }, maxAge) {
		report.ReportedAt = reportTime - int64(max(now.Sub(report.confirmedAt), 0))
		if report.catalogIndex < message.getReportIndex() {
			message.ReportIndex = &report.catalogIndex
		}
		reports = append(reports, report.ShardReport)
	}
	return reports
}

// getReportIndex returns the catalog index that the sender had applied before it captured any of m.Shards.
func (m *heartbeat) getReportIndex() uint64 {
	if m.ReportIndex != nil {
		return *m.ReportIndex
	}
	return m.CatalogIndex
}

// prepareCuts releases one report of each shard for each seal, and more for CommitFlush, until ctx ends.
func (c *reporter) prepareCuts(ctx context.Context, host *consensus.Host) {
	var typicalDuration time.Duration
	for ctx.Err() == nil {
		startedAt := time.Now()
		if c.isGateEnabled() {
			reports, ranges := c.gate.beginPreparation(func() []capturedReport { return c.captureReports(host) })
			if len(ranges) > 0 {
				c.options.PrepareCuts(ctx, ranges)
			}
			if c.gate.finishPreparation(reports) {
				sendRequest(c.fence.requested)
			}
		}
		elapsedTime := time.Since(startedAt)
		typicalDuration = max(min(elapsedTime, sealInterval), typicalDuration-typicalDuration/8)
		delay := sealInterval
		if epoch := c.state.GetNewestEpoch(); epoch != nil {
			delay = getPreparationDelay(time.Duration(c.clock.GetLowerBound()-epoch.SealedAt), elapsedTime, typicalDuration)
		}
		select {
		case <-time.After(delay):
		case <-c.gate.requested:
		case <-ctx.Done():
		}
	}
}

// getPreparationDelay returns the pause after a preparation that took elapsedTime, such that the next one ends shortly
// before a seal. A later capture has newer batches, but one that misses its seal has to wait for the following one.
func getPreparationDelay(epochAge, elapsedTime, typicalDuration time.Duration) time.Duration {
	if elapsedTime >= sealInterval {
		return 0
	}
	lead := min(minPreparationLead+typicalDuration*3/2, sealInterval)
	delay := sealInterval - (max(epochAge, 0)+lead)%sealInterval
	if elapsedTime+delay < sealInterval/2 { // The previous preparation was for the same seal.
		delay += sealInterval
	}
	return delay
}

// CommitFlush adds a flushed part. It returns CodeConflict unless command.Log.After is the shard's flushed index. A flush
// raises the next cut to its end, so it first waits until the catalog's leader has a report that includes it.
func (c *reporter) CommitFlush(ctx context.Context, command catalog.FlushCommand) error {
	waitContext, cancel := context.WithTimeout(ctx, maxWithheldTime)
	defer cancel()
	suspension := admission.Suspend(waitContext)
	_ = c.fence.confirmed.waitUntil(waitContext, func() bool { // After the timeout, readers wait for the preparation.
		releasedIndex, isLeader := c.gate.getReleasedIndex(command.Log.Shard)
		if !isLeader || !c.isGateEnabled() {
			return true
		}
		if releasedIndex < command.Log.Through {
			sendRequest(c.gate.requested)
		}
		return c.fence.getShard(command.Log.Shard).confirmedIndex >= command.Log.Through
	})
	suspension.Resume()
	return c.commit(ctx, catalog.Command{Flush: &command})
}

// sendRequest adds an element to requests, unless that is full.
func sendRequest(requests chan<- struct{}) {
	select {
	case requests <- struct{}{}:
	default:
	}
}
