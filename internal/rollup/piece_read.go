package rollup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// scope is one service, or all services of a partition.
type scope struct {
	Partition Partition `cbor:"1,keyasint"`
	Service   string    `cbor:"2,keyasint"` // Or segment.AllServices.
}

// layerRange is whole cells of layers, of which each table has at most one.
type layerRange struct {
	Layers segment.Layers  `cbor:"1,keyasint"`
	Times  model.TimeRange `cbor:"2,keyasint"`
}

// servicePieces is the pieces of a service for each layerRange of a read.
type servicePieces struct {
	Service string            `cbor:"1,keyasint"`
	Pieces  [][]summary.Piece `cbor:"2,keyasint"`
}

// serviceList collects servicePieces in memory that it reuses.
type serviceList struct {
	list    []servicePieces
	indexes map[string]int
}

// getPieces returns the Pieces of service, which it adds if necessary.
func (l *serviceList) getPieces(service string, rangeCount int) [][]summary.Piece {
	if index, exists := l.indexes[service]; exists {
		return l.list[index].Pieces
	}
	if l.indexes == nil {
		l.indexes = map[string]int{}
	}
	l.indexes[service], l.list = len(l.list), slices.Grow(l.list, 1)[:len(l.list)+1]
	addedPieces := &l.list[len(l.list)-1]
	addedPieces.Service, addedPieces.Pieces = service, slices.Grow(addedPieces.Pieces[:0], rangeCount)[:rangeCount]
	return addedPieces.Pieces
}

func (l *serviceList) reset() {
	for _, foundPieces := range l.list {
		for index, pieces := range foundPieces.Pieces {
			clear(pieces)
			foundPieces.Pieces[index] = pieces[:0]
		}
	}
	clear(l.indexes)
	l.list = l.list[:0]
}

// pieceRead finds the pieces of scopes in this node's replicas, in those of other nodes, or in the rows.
type pieceRead struct {
	*Reader
	snapshot        catalog.Snapshot
	ranges          []layerRange
	metricName      string    // See Request.
	omittedSignals  signalSet // See Request.Signals.
	isRebuild       bool
	isRetry         bool // See retryOnStandbys.
	copiesUnchecked bool // See rebuildSource.isUnchecked.
	// visit is called once for each service, concurrently. The pieces are valid only during the call.
	visit func(*workspace, servicePieces) error
	// readLocal, if set, replaces readReplica.
	readLocal func(context.Context, *workspace, scope) (isRead bool, err error)
}

func (p *pieceRead) readAnywhere(ctx context.Context, scopes []scope) (err error) {
	hasStoredLayer := func(cells layerRange) bool { return cells.Layers&segment.StoredLayers != 0 }
	if p.store == nil || p.needsRows() && !slices.ContainsFunc(p.ranges, hasStoredLayer) {
		return p.readWithRows(ctx, scopes) // One scan serves the services of all owners.
	}
	var local []scope
	if !p.needsRows() {
		scopes, err = p.readStored(ctx, scopes)
		scopes = slices.DeleteFunc(scopes, func(selectedScope scope) bool {
			r := p.store.replicas[selectedScope.Partition].Load()
			isLocal := r != nil && r.attachedEpoch.Load() <= uint64(p.snapshot.Epoch.Number) &&
				!slices.ContainsFunc(p.planScope(selectedScope, nil), p.store.canPeerHave)
			if isLocal {
				local = append(local, selectedScope)
			}
			return isLocal
		})
		// The node after the standby can still have a partition that a new node is copying.
		for rank := 0; rank <= replicaCount && err == nil; rank++ {
			scopes, err = p.readFromRank(ctx, scopes, rank, false)
		}
	}
	if err == nil {
		scopes, err = p.readFromRank(ctx, scopes, 0, true)
	}
	if err != nil {
		return err
	}
	return p.readWithRows(ctx, append(scopes, local...))
}

func (p *pieceRead) needsRows() bool {
	return slices.ContainsFunc(p.ranges, func(cells layerRange) bool { return cells.Layers&^segment.StoredLayers != 0 })
}

// readStored reads the scopes for which a replica of this node has no gap, and returns the others.
func (p *pieceRead) readStored(ctx context.Context, scopes []scope) (remaining []scope, err error) {
	if err := p.store.waitForEpoch(ctx, scopes, p.snapshot.Epoch.Number, selectEpochTimeout(ctx)); err != nil {
		return nil, err
	}
	if err := p.checkCells(ctx, scopes); err != nil {
		return nil, err
	}
	local, remaining := p.selectLocalScopes(scopes)
	readLocal := p.readLocal
	if readLocal == nil {
		readLocal = p.readReplica
	}
	var mutex sync.Mutex
	err = computeEach(ctx, len(local), func(ctx context.Context, tools *workspace, index int) error {
		if isRead, err := readLocal(ctx, tools, local[index]); isRead || err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		remaining = append(remaining, local[index])
		return nil
	})
	return remaining, err
}

// selectLocalScopes separates the scopes that have a replica on this node from the others. It omits the partitions in
// which the tenant has no cell, which are most of those of a small tenant.
func (p *pieceRead) selectLocalScopes(scopes []scope) (local, others []scope) {
	var empty []scope
	previousFloors := p.store.floors.Load()
	for _, selectedScope := range scopes {
		switch r := p.store.replicas[selectedScope.Partition].Load(); {
		case r == nil:
			others = append(others, selectedScope)
		case selectedScope.Service == segment.AllServices && r.isEmpty(p.snapshot.Tenant, p.snapshot.Epoch.Number):
			empty = append(empty, selectedScope)
		default:
			local = append(local, selectedScope)
		}
	}
	floors := p.store.getReadFloors(p.snapshot.Tenant, p.omittedSignals)
	isBelowFloor := func(cells layerRange) bool { return cells.Times.Start < slices.Max(floors[:]) }
	if slices.ContainsFunc(p.ranges, isBelowFloor) || p.store.floors.Load() != previousFloors {
		local = append(local, empty...)
	}
	return local, others
}

// readReplica visits the services of selectedScope if this node's replica has all their cells, and otherwise none.
func (p *pieceRead) readReplica(ctx context.Context, tools *workspace, selectedScope scope) (isRead bool, err error) {
	references := p.openReferences()
	defer references.Close()
	plans := p.planScope(selectedScope, references)
	if slices.ContainsFunc(plans, cellPlan.hasMissingCells) {
		return false, nil
	}
	err = p.readPlans(ctx, tools, plans, nil)
	if errors.Is(err, errDamaged) {
		return false, nil
	}
	return err == nil, err
}

func (p *pieceRead) openReferences() *segment.References {
	if p.store == nil {
		return nil
	}
	return p.store.directory.OpenReferences()
}

// scanIdentity is the fields that the cells of one rowScan share.
type scanIdentity struct {
	missingCells
	isPartition bool
}

// readWithRows reads the scopes from the replicas of this node, and the cells that those lack from the rows.
func (p *pieceRead) readWithRows(ctx context.Context, scopes []scope) error {
	if len(scopes) == 0 {
		return nil
	}
	references := p.openReferences()
	defer references.Close()
	plans, err := p.planAfterFill(ctx, scopes, references)
	if err != nil {
		return p.retryOnStandbys(ctx, scopes, err)
	}
	// Whether the caller exceeds its limit must not depend on which cells are stored.
	scanContext, scanRequest := admission.StartChild(ctx)
	defer scanRequest.Finish()
	scannedResults, err := p.scanMissingCells(scanContext, slices.Concat(plans...))
	if half := len(scopes) / 2; half > 0 && admission.IsOverRequestLimit(err) {
		scanRequest.Finish()
		if err := p.readWithRows(ctx, scopes[:half]); err != nil {
			return err
		}
		return p.readWithRows(ctx, scopes[half:])
	} else if err != nil {
		return p.retryOnStandbys(ctx, scopes, err)
	}
	var mutex sync.Mutex
	var damagedScopes []scope
	err = computeEach(ctx, len(scopes), func(ctx context.Context, tools *workspace, index int) error {
		if err := p.readPlans(ctx, tools, plans[index], scannedResults); !errors.Is(err, errDamaged) {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		damagedScopes = append(damagedScopes, scopes[index])
		return nil
	})
	if err != nil {
		return err
	}
	scanRequest.Finish()
	return p.readWithRows(ctx, damagedScopes)
}

// planAfterFill returns the plans of each scope, once its replica has caught up and fillGaps has run.
func (p *pieceRead) planAfterFill(
	ctx context.Context, scopes []scope, references *segment.References,
) ([][]cellPlan, error) {
	planScopes := func() (plans [][]cellPlan) {
		for _, selectedScope := range scopes {
			plans = append(plans, p.planScope(selectedScope, references))
		}
		return plans
	}
	if p.store == nil || p.isRebuild {
		return planScopes(), nil
	}
	// A replica that is behind for lack of CPU time would fall further behind if each read scanned its rows.
	if err := p.store.waitForAttachment(ctx, scopes, maxFollowLag); err != nil {
		return nil, err
	}
	if err := p.store.waitForEpoch(ctx, scopes, p.snapshot.Epoch.Number, maxFollowLag); err != nil {
		return nil, err
	}
	if err := p.checkCells(ctx, scopes); err != nil {
		return nil, err
	}
	return p.store.fillGaps(ctx, p.snapshot.Tenant, planScopes)
}

// scanMissingCells derives the missing cells of plans from rows, with one scan for adjacent ones.
// The results stay reserved for the request of ctx.
func (p *pieceRead) scanMissingCells(ctx context.Context, plans []cellPlan) (map[scanIdentity]scanResult, error) {
	scans := map[scanIdentity]rowScan{}
	for _, plan := range plans {
		for _, cells := range plan.listScannedCells() {
			identity := scanIdentity{cells, plan.Service == segment.AllServices}
			scan := scans[identity]
			if identity.isPartition {
				scan.Partitions = append(scan.Partitions, plan.Partition)
			} else {
				scan.Services = append(scan.Services, plan.Service)
			}
			scans[identity] = scan
		}
	}
	var mutex sync.Mutex
	identities, results := slices.Collect(maps.Keys(scans)), map[scanIdentity]scanResult{}
	runScan := func(ctx context.Context, index int) error {
		identity, scan := identities[index], scans[identities[index]]
		slices.Sort(scan.Partitions)
		slices.Sort(scan.Services)
		scan.Tables, scan.Times, scan.StepNanos = identity.tables, identity.times, identity.stepNanos
		scan.OmittedSignals = p.omittedSignals
		// A gap in half of the owned partitions follows an event that affects all owners, such as an upgrade.
		scan.IsShared = p.isRebuild && 2*replicaCount*len(scan.Partitions) >= len(p.store.listReplicas())
		if scan.Tables == summary.Metrics {
			scan.MetricName = p.metricName
		} else if p.store != nil && !p.isRebuild {
			p.store.metrics.rowScans.Inc()
			p.store.addDemand(p.snapshot.Tenant, segment.TimeSet{scan.Times})
		}
		result, err := p.scanRows(ctx, p.snapshot, scan)
		if err == nil {
			err = admission.Reserve(ctx, measureResult(result))
		}
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		results[identity] = result
		return nil
	}
	const scanConcurrency = 8
	err := admission.ForEach(ctx, len(scans), scanConcurrency, runScan)
	if len(scans) > 1 && admission.IsOverRequestLimit(err) {
		identities = slices.DeleteFunc(identities, func(identity scanIdentity) bool { return results[identity] != nil })
		err = admission.ForEach(ctx, len(identities), 1, runScan)
	}
	return results, err
}

// errDamaged states that a file has become a gap or its disk has stalled, so that the plans are outdated.
var errDamaged = errors.New("a rollup file is damaged")

// readPlans visits the services of the plans of one scope, or none of them if it returns errDamaged.
func (p *pieceRead) readPlans(
	ctx context.Context, tools *workspace, plans []cellPlan, scannedResults map[scanIdentity]scanResult,
) error {
	services := &tools.services
	defer services.reset()
	if service := plans[0].Service; service != segment.AllServices {
		services.getPieces(service, len(p.ranges))
	}
	tools.buffer.Reserve = tools.reserveBuffers
	for planIndex, plan := range plans {
		addPiece := func(rangeIndex int, service string, piece summary.Piece) {
			isOwnPlan := func(other cellPlan) bool { return other.Service == service }
			if planIndex == 0 && slices.ContainsFunc(plans[1:], isOwnPlan) {
				return
			}
			pieces := services.getPieces(service, len(p.ranges))
			pieces[rangeIndex] = append(pieces[rangeIndex], piece)
		}
		err := plan.visitPieces(ctx, &tools.buffer, scannedResults, addPiece)
		if damage, isDamaged := errors.AsType[*segment.DamageError](err); isDamaged {
			p.store.dropDamagedFile(plan.source.replica, damage)
			return errDamaged
		} else if errors.Is(err, segment.ErrStalled) {
			return errDamaged
		} else if err != nil {
			return err
		}
	}
	for index, foundPieces := range services.list {
		if err := cmp.Or(yieldAfterFirst(ctx, index), p.visit(tools, foundPieces)); err != nil {
			return err
		}
	}
	return nil
}

// yieldAfterFirst yields between the services of a scope. A goroutine that waits for a CPU slot keeps its workspace,
// so a yield after a single service would give every running request one workspace for each slot.
func yieldAfterFirst(ctx context.Context, index int) error {
	if index == 0 {
		return nil
	}
	return admission.Yield(ctx)
}
