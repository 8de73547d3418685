package mover

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier/bucket"
	"github.com/epochstore/epochstore/internal/tier/disk"
	"github.com/epochstore/epochstore/internal/tier/member"
	"github.com/epochstore/epochstore/internal/tier/placer"
)

const (
	// A batch index stays in its tier for batchIndexResidency, because ingest reads it and its shard soon merges it.
	batchIndexResidency = 10 * time.Minute
	// maxAgeJitter is about the interval between two merges, whose outputs all reach a tier's age at once.
	maxAgeJitter = time.Minute
	// Moves by age read whole objects. They get about twice a node's share at full load, or the rate at which their backlog
	// would take ageBacklogTime, so that one from an outage does not compete with the recovery.
	ageBytesPerNodeSecond, ageBacklogTime = 16 << 20, 3 * time.Minute
)

// planMoves starts moves in the order of urgency: repair, age and draining, eviction, third files, upload, refill, and
// then rebalancing.
func (p *pass) planMoves() {
	p.rebalanceBudget.replenish(p.startTime, p.options.RebalanceBytesPerSecond)
	p.uploadBudget.replenish(p.startTime, uploadBytesPerNodeSecond*int64(len(p.placement.Nodes)))
	p.logReleases = p.buildLogReleasePolicy()
	var diskParts []*catalog.Part
	// The manifest is more current than the UsedBytes that nodes report, and omits the garbage that is about to be
	// deleted.
	clear(p.placement.UsedBytes)
	for _, entry := range p.parts {
		if entry.GetTier() == model.Cold {
			continue
		}
		diskParts = append(diskParts, entry)
		for _, location := range p.getFutureLocations(entry) {
			p.placement.UsedBytes[location.Node] += entry.SizeBytes
		}
	}
	for _, entry := range diskParts {
		p.planRequiredMove(entry)
	}
	p.ageBudget.replenish(p.startTime,
		max(ageBytesPerNodeSecond*int64(len(p.placement.Nodes)), p.backlogBytes[reasonAge]/int64(ageBacklogTime.Seconds())))
	p.planEvictions(diskParts)
	p.planThirdFiles(diskParts)
	p.planUploads(diskParts)
	p.planRefills()
	p.planRebalancing(model.Hot, diskParts)
	p.planRebalancing(model.Warm, diskParts)
}

// getFutureLocations returns the locations of a part after its running move, if any.
func (p *pass) getFutureLocations(entry *catalog.Part) []catalog.Location {
	if running := p.running[partKey{entry.ID, true}]; running != nil {
		return slices.Concat(running.move.Kept, running.move.Targets)
	}
	return entry.Locations
}

// getRequiredTier returns the tier for a part's age. It is never above the current one, which is left to refills.
// Parts that a rewrite will replace or has replaced do not move by age.
func (p *pass) getRequiredTier(entry *catalog.Part, policy agePolicy) model.Tier {
	if !entry.IsLive() || entry.Kind == catalog.Flushed ||
		(entry.Kind == catalog.BatchIndex && p.leaseTime-entry.CreatedAt < batchIndexResidency) {
		return entry.GetTier()
	}
	return max(entry.GetTier(), policy.getTier(entry.Times))
}

// getAgeJitter returns how much later than its age requires a large part moves, so that moves have a steady rate.
func (p *pass) getAgeJitter(entry *catalog.Part) time.Duration {
	if len(p.compactions) > 0 || entry.SizeBytes < p.options.TargetPartBytes/4 {
		return 0
	}
	// Multiples of the golden ratio spread any run of consecutive IDs evenly.
	_, fraction := math.Modf(float64(uint16(entry.ID)) * math.Phi)
	return time.Duration(fraction * float64(min(maxAgeJitter, p.policy.ShortestAge/windowsPerAge)))
}

// fileInventory classifies the files of a part by the state of their nodes.
type fileInventory struct {
	retainedArray [catalog.MaxFileCount]catalog.Location // A slice would cost an allocation per part and pass.

	retainedCount int // Of the files on distinct nodes that are neither lost nor draining.
	durableCount  int // Also counts those on draining nodes.
	drainingCount int
	awaitedCount  int // Of the files on lost nodes that are expected to return.
}

func (p *pass) classifyFiles(entry *catalog.Part) (files fileInventory) {
	for index, location := range entry.Locations {
		node := p.placement.NodesByID[location.Node]
		if _, sharesNode := placer.FindLocation(entry.Locations[:index], location.Node); node == nil || sharesNode {
			continue
		}
		if !node.Lost {
			files.durableCount++
		}
		switch {
		case node.Draining:
			files.drainingCount++
		case node.Lost && p.isAwaited(node):
			files.awaitedCount++
		case !node.Lost && files.retainedCount < len(files.retainedArray):
			files.retainedArray[files.retainedCount] = location
			files.retainedCount++
		}
	}
	return files
}

func (f *fileInventory) listRetained() []catalog.Location {
	return append([]catalog.Location(nil), f.retainedArray[:f.retainedCount]...)
}

// hasUsableObject reports whether the object of entry can take the place of a file.
func (p *pass) hasUsableObject(entry *catalog.Part) bool {
	return entry.HasObject() && !p.isBucketMissing
}

// getFileCount returns the number of files that entry needs in a disk tier.
func (p *pass) getFileCount(entry *catalog.Part, tier model.Tier) int {
	if p.hasUsableObject(entry) {
		return placer.GetFileCountWithObject(entry.Kind, tier)
	}
	return placer.MinFileCount
}

// newRequest returns the request for all files of entry in tier.
func (p *pass) newRequest(entry *catalog.Part, tier model.Tier, maxLoad float64) placer.Request {
	request := placer.Request{
		Tier: tier, Count: p.getFileCount(entry, tier), SizeBytes: entry.SizeBytes, MaxLoad: maxLoad,
		FailureCounts: p.getFailureCounts(entry),
	}
	if !entry.HasObject() { // See planThirdFiles.
		request.OptionalCount = max(p.classifyFiles(entry).durableCount-request.Count, 0)
		request.IsOptionalSpare = p.thirdFilePolicy == bucket.SpareThirdFile
		request.IsSmall = entry.Kind == catalog.BatchIndex
	}
	// A move to fewer files needs the bucket. One that keeps their number frees the hot disks during an outage too.
	if tier > entry.GetTier() && (p.hasBucketJobFailed || len(request.FailureCounts) > 0) {
		request.Count = max(request.Count, min(len(entry.ListFiles()), placer.MinFileCount))
	}
	return request
}

// planRequiredMove replaces the files of a part that are on draining nodes, too many, or in the wrong tier. It replaces
// those on lost nodes only if the part has no usable object, and is no logged flush that is about to get one.
func (p *pass) planRequiredMove(entry *catalog.Part) {
	files, tier, hasObject := p.classifyFiles(entry), entry.GetTier(), p.hasUsableObject(entry)
	policy := p.policy
	policy.NowNanos -= int64(p.getAgeJitter(entry))
	var cause reason
	switch requiredTier := p.getRequiredTier(entry, policy); {
	case !hasObject && files.durableCount < placer.MinFileCount && p.chooseLogRelease(entry) != releaseByUpload:
		cause = reasonRepair
	case files.drainingCount > 0:
		cause = reasonDrain
	case requiredTier != tier && p.running[partKey{id: entry.ID}] == nil:
		cause, tier = reasonAge, requiredTier
	case hasObject && entry.IsLive() && files.retainedCount > p.getFileCount(entry, tier):
		cause = reasonAge
	default:
		return
	}
	p.backlogBytes[cause] += entry.SizeBytes
	if !p.isAvailable(partKey{entry.ID, true}) || p.isBudgetExhausted(cause) || p.isMoveDeferred(cause, entry, 0) {
		return
	}
	if plannedMove := p.chooseRequiredMove(cause, entry, tier, files.listRetained()); plannedMove != nil {
		p.startMove(cause, plannedMove)
	}
}

// chooseRequiredMove returns the move after which entry has its files in tier, or nil.
func (p *pass) chooseRequiredMove(
	cause reason, entry *catalog.Part, tier model.Tier, retainedFiles []catalog.Location,
) *move {
	if tier == model.Cold {
		return newMoveToObject(entry, nil)
	}
	if !p.hasUsableObject(entry) && (!p.hasCapacity(jobClass{reason: cause}) || p.findReadableNode(entry) == nil) {
		return nil
	}
	request := p.newRequest(entry, tier, disk.FullFraction)
	if tier == entry.GetTier() {
		request.Kept = p.selectBestFiles(retainedFiles, request.Count+request.OptionalCount)
	} else {
		request.Preferred = listNodeIDs(retainedFiles)
	}
	if plannedMove := p.completeRequest(entry, request); plannedMove != nil {
		return plannedMove
	}
	if p.isBucketMissing {
		return nil
	}
	if entry.HasObject() {
		return newMoveToObject(entry, request.Kept)
	}
	request.MaxLoad = math.Inf(1)
	if p.policy.LastTier == model.Cold && p.placement.ChooseLocations(request) != nil {
		return newMoveToObject(entry, nil) // Enough nodes are up, but their disks are full.
	}
	return nil
}

// completeRequest returns the move that satisfies request, or nil if too few nodes qualify.
func (p *pass) completeRequest(entry *catalog.Part, request placer.Request) *move {
	targets := p.placement.ChooseLocations(request)
	if len(request.Kept)+len(targets) < request.Count {
		return nil
	}
	return newMove(entry, request.Kept, targets)
}

// selectBestFiles returns up to count of files, chosen like the nodes of new ones, or else the first ones.
func (p *pass) selectBestFiles(files []catalog.Location, count int) []catalog.Location {
	if len(files) <= count {
		return files
	}
	holders := *p.placement
	holders.Nodes = nil
	for _, location := range files {
		holders.Nodes = append(holders.Nodes, holders.NodesByID[location.Node])
	}
	bestFiles := holders.ChooseLocations(placer.Request{Tier: files[0].Tier, Count: count, MaxLoad: math.Inf(1)})
	if bestFiles == nil {
		return files[:count]
	}
	for index := range bestFiles {
		bestFiles[index], _ = placer.FindLocation(files, bestFiles[index].Node)
	}
	return bestFiles
}

func listNodeIDs(locations []catalog.Location) []model.NodeID {
	ids := make([]model.NodeID, len(locations))
	for index, location := range locations {
		ids[index] = location.Node
	}
	return ids
}

// getBudget returns the limit on the rate of the moves for cause, or nil.
func (p *pass) getBudget(cause reason) *transferBudget {
	switch cause {
	case reasonDrain, reasonRefill, reasonRebalance:
		return &p.rebalanceBudget
	case reasonUpload:
		return &p.uploadBudget
	case reasonAge:
		if len(p.compactions) > 0 {
			return nil
		}
		return &p.ageBudget
	default:
		return nil
	}
}

func (p *pass) isBudgetExhausted(cause reason) bool {
	budget := p.getBudget(cause)
	return budget != nil && budget.isExhausted()
}

// isFileDown reports whether location is a file on a node that is not up.
func (p *pass) isFileDown(location catalog.Location) bool {
	node := p.placement.NodesByID[location.Node]
	return !location.IsObject() && (node == nil || !node.Up)
}

// chooseExecutor prefers a node with a file of the part, and then a target. Any node can execute the move of a part with
// an object, so that one without access to the bucket blocks none.
func (p *pass) chooseExecutor(plannedMove *move) *catalog.Node {
	executor, failureCounts := p.findReadableNode(plannedMove.Part), p.getFailureCounts(plannedMove.Part)
	if !plannedMove.Part.HasObject() || (executor != nil && failureCounts[executor.ID] == 0) {
		return executor
	}
	return cmp.Or(p.placement.ChooseNode(placer.Request{
		Tier: plannedMove.Part.GetTier(), Preferred: listNodeIDs(plannedMove.Targets), FailureCounts: failureCounts,
		MaxLoad: math.Inf(1),
	}, nil), executor)
}

// startMove reports whether the move has started. It does not start if a kept file must be verified, but cannot be now.
func (p *pass) startMove(cause reason, plannedMove *move) bool {
	entry := plannedMove.Part
	class := jobClass{reason: cause, usesBucket: plannedMove.usesBucket() || p.findReadableNode(entry) == nil}
	if !p.isAvailable(partKey{entry.ID, true}) || !p.hasCapacity(class) || p.isBudgetExhausted(cause) {
		return false
	}
	executor := p.chooseExecutor(plannedMove)
	if executor == nil || p.isMoveDeferred(cause, entry, executor.ID) ||
		(plannedMove.removesCopies() && slices.ContainsFunc(plannedMove.Kept, p.isFileDown)) {
		return false
	}
	if budget := p.getBudget(cause); budget != nil {
		budget.consume(entry.SizeBytes)
	}
	for _, location := range entry.Locations {
		p.placement.UsedBytes[location.Node] -= entry.SizeBytes
	}
	for _, location := range slices.Concat(plannedMove.Kept, plannedMove.Targets) {
		p.placement.UsedBytes[location.Node] += entry.SizeBytes
	}
	mover := p.Mover
	p.startJob(&job{jobClass: class, inputs: []*catalog.Part{entry}, move: plannedMove, executor: executor.ID},
		func(ctx context.Context) error {
			ctx, request := class.startMoveRequest(ctx)
			defer request.Finish()
			if _, err := member.Invoke[*move, struct{}](ctx, mover.Node, executor.ID, moveMethod, plannedMove); err != nil {
				return err
			}
			mover.metrics.movedBytes.WithLabelValues(string(cause)).Add(float64(entry.SizeBytes))
			return mover.Catalog.Sync(ctx)
		})
	return true
}

// startMoveRequest gives the moves that wait for the bucket, those between disks and merges separate memory. Within
// that, the reasons take turns as tenants do, so that no repair waits behind all other moves. Moves take no CPU slot.
func (c jobClass) startMoveRequest(ctx context.Context) (context.Context, *admission.Request) {
	if c.usesBucket {
		return admission.Start(ctx, admission.ColdMove, string(c.reason))
	}
	return admission.Start(ctx, admission.Repair, string(c.reason))
}
