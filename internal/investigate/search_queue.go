package investigate

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/steptimer"
	"github.com/epochstore/epochstore/internal/model"
)

// Every investigation starts at once. One that turns out to be an expensive search, because it reads many services or has
// degradation to explain, then takes a turn in the queue of its cost. So a request never waits for one that costs many times as
// much. Projections and healthy scopes wait at the entry only while the processors do not even finish the cheap requests, which
// would then all miss their deadline together.

const (
	// maxSearchCount limits the running searches of a searchKind. See stageLimits.
	maxSearchCount = 64
	// turnPollInterval is how often a waiting search reads the load of the cluster, and recordPollInterval the newest record.
	turnPollInterval, recordPollInterval = 100 * time.Millisecond, 500 * time.Millisecond
	// degradedServiceCost is the cost of explaining one service, in units of the screen of one.
	degradedServiceCost = 8
	// maxCheapLatency is the age of half of a node's cheap requests from which, during overload, new ones wait at the entry.
	maxCheapLatency = 2 * time.Second
	// maxTurnWait leaves a quarter of requestTimeout for the search.
	maxTurnWait = 30 * time.Second
	// A search that has waited for maxTurnWait shows a lasting overload. Until the queue has drained, or for overloadMemory
	// after any refusal, a queue of minRefusingCount whose first search has waited for maxStandingWait refuses new ones at once.
	overloadMemory, maxStandingWait, minRefusingCount = time.Minute, 3 * time.Second, 8
	// The Retry-After of a refusal rises by 1 s for each refusalsPerRetrySecond recent ones, up to maxRetryAfter.
	refusalsPerRetrySecond, maxRetryAfter = 25, 10 * time.Second
)

// searchStage is what a turn permits. It includes the lower stages.
type searchStage int

const (
	stageEntry searchStage = iota + 1 // All that needs no other turn.
	stageScoped
	stageLarge
	stageWide // It costs about as much as a tick.
)

// stageLimits has the concurrency of each stage on a node, which runs minCount searches at any time. While the cluster is
// neither congested nor starved, it starts up to burstCount at once, replaces each that ends, and adds one per growthInterval.
// The load of the cluster is known only a second later, so the expensive stages start slowly.
var stageLimits = [...]struct {
	name                 string
	minCount, burstCount int
	growthInterval       time.Duration
}{
	stageEntry:  {"entry", 2, math.MaxInt, turnPollInterval},
	stageScoped: {"scoped", 2, 12, turnPollInterval},
	stageLarge:  {"large", 1, 4, 2 * turnPollInterval},
	stageWide:   {"wide", 1, 1, time.Second},
}

// selectStage returns the stage of a search whose cost is that of a screen of serviceCount services.
func selectStage(serviceCount int) searchStage {
	switch {
	case serviceCount <= smallScopeSize:
		return stageScoped
	case serviceCount < maxEstimatedTenantSize:
		return stageLarge
	default:
		return stageWide
	}
}

// searchKind selects a queue.
type searchKind struct {
	tenant string
	stage  searchStage
}

// searchQueues has the expensive searches that a node coordinates.
type searchQueues struct {
	getLoad           func() admission.ClusterLoad
	isAnalysisOverdue func(tenant string) bool // Can be nil.

	mutex  sync.Mutex
	queues map[searchKind]*searchQueue // Those with a search, or a refusal within overloadMemory.
}

type searchQueue struct {
	searchKind
	running, waiting []*searchTurn // The oldest first.
	grownAt          time.Time
	refusedAt        time.Time
	drainedAt        time.Time // When a search last found no other waiting.
	refusalCount     int       // It halves after each maxRetryAfter.
	refusalsHalvedAt time.Time
}

// searchTurn is the position of one investigation in the searchQueues.
type searchTurn struct {
	owner           *searchQueues
	tenant, service string

	// isSuperseded, which can be nil, reports whether a newer record answers the request without a search.
	isSuperseded func(context.Context) bool

	// lock has one element while one of the concurrent steps of the investigation waits, and guards stage and err.
	lock  chan struct{}
	stage searchStage
	err   error

	earlierWait           time.Duration // Of the request on other nodes. It counts for maxTurnWait.
	enqueuedAt, grantedAt time.Time
	granted               chan struct{}
	queue                 *searchQueue // Set while it has the turn.
}

type (
	searchTurnKey struct{}
	entryTurnKey  struct{}
)

// admitRequest waits for the turn of stageEntry, which lasts until release or waitForTurn. During a lasting overload, it refuses
// at once if a search of service waits, so that the refusal costs no pin.
func (s *searchQueues) admitRequest(
	ctx context.Context, tenant, service string, receivedAt time.Time,
) (_ context.Context, release func(), _ error) {
	if err := s.checkWaitingSearches(tenant, service); err != nil {
		return nil, nil, err
	}
	turn := s.newTurn(tenant, service)
	turn.earlierWait = time.Since(receivedAt)
	if err := turn.wait(ctx, stageEntry); err != nil {
		return nil, nil, err
	}
	return context.WithValue(ctx, entryTurnKey{}, turn), turn.release, nil
}

func (s *searchQueues) checkWaitingSearches(tenant, service string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hasService := func(turn *searchTurn) bool { return turn.service == service }
	for _, kind := range [...]searchKind{{tenant, stageScoped}, {tenant, stageLarge}, {tenant, stageWide}} {
		if queue := s.queues[kind]; queue != nil && s.isRefusingLocked(queue) && slices.ContainsFunc(queue.waiting, hasService) {
			return queue.refuseSearch(kind)
		}
	}
	return nil
}

func (s *searchQueues) newTurn(tenant, service string) *searchTurn {
	return &searchTurn{owner: s, tenant: tenant, service: service, lock: make(chan struct{}, 1)}
}

// startTurn returns the context under which waitForTurn queues an analysis of service, and the function that ends its turn.
// isSuperseded is that of searchTurn.
func (s *searchQueues) startTurn(
	ctx context.Context, tenant, service string, isSuperseded func(context.Context) bool,
) (_ context.Context, finish func()) {
	turn := s.newTurn(tenant, service)
	turn.isSuperseded = isSuperseded
	return context.WithValue(ctx, searchTurnKey{}, turn), turn.release
}

// waitForTurn returns once the investigation of ctx may do work of the cost of a screen of serviceCount services, or else
// CodeRateLimited or errSuperseded. It waits again only for a higher stage. Work without a request, such as the standing
// analysis, is not limited.
func waitForTurn(ctx context.Context, serviceCount int) error {
	turn, exists := ctx.Value(searchTurnKey{}).(*searchTurn)
	if !exists {
		return nil
	}
	if entry, exists := ctx.Value(entryTurnKey{}).(*searchTurn); exists {
		entry.release()
	}
	return turn.wait(ctx, selectStage(serviceCount))
}

func (t *searchTurn) wait(ctx context.Context, stage searchStage) error {
	defer admission.Suspend(ctx).Resume()
	select {
	case t.lock <- struct{}{}:
		defer func() { <-t.lock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if t.err == nil && stage > t.stage {
		t.leaveQueue()
		startTime := time.Now()
		t.stage, t.err = stage, t.acquire(ctx, searchKind{t.tenant, stage})
		wait := time.Since(startTime)
		// The record that ends the wait for an overdue analysis also starts the searches.
		if t.err == nil && wait >= turnPollInterval && t.isSuperseded != nil && t.isSuperseded(ctx) {
			t.err = errSuperseded
		}
		if stage != stageEntry || wait >= turnPollInterval {
			steptimer.AddStep(ctx, "limit", wait)
		}
	}
	return t.err
}

func (t *searchTurn) acquire(ctx context.Context, kind searchKind) error {
	s := t.owner
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := s.getQueueLocked(kind)
	if len(queue.waiting) == 0 {
		queue.drainedAt = time.Now()
	} else if s.isRefusingLocked(queue) {
		return queue.refuseSearch(kind)
	}
	t.enqueuedAt, t.granted, queue.waiting = time.Now(), make(chan struct{}), append(queue.waiting, t)
	recordCheckedAt, isSuperseded := t.enqueuedAt, false
	for s.grantTurnsLocked(queue, false); slices.Contains(queue.waiting, t); s.grantTurnsLocked(queue, false) {
		if ctx.Err() != nil || isSuperseded || t.earlierWait+time.Since(t.enqueuedAt) >= maxTurnWait {
			queue.waiting = slices.DeleteFunc(queue.waiting, func(other *searchTurn) bool { return other == t })
			if ctx.Err() != nil || isSuperseded {
				return cmp.Or(ctx.Err(), errSuperseded)
			}
			return queue.refuseSearch(kind)
		}
		func() {
			s.mutex.Unlock()
			defer s.mutex.Lock()
			select {
			case <-t.granted:
			case <-ctx.Done():
			case <-time.After(turnPollInterval):
				if t.isSuperseded != nil && time.Since(recordCheckedAt) >= recordPollInterval {
					recordCheckedAt, isSuperseded = time.Now(), t.isSuperseded(ctx)
				}
			}
		}()
	}
	t.queue = queue
	return nil
}

// release ends the turn. A canceled step can outlast its request, and then gets none.
func (t *searchTurn) release() {
	t.lock <- struct{}{}
	defer func() { <-t.lock }()
	t.err = context.Canceled
	t.leaveQueue()
}

func (t *searchTurn) leaveQueue() {
	t.owner.mutex.Lock()
	defer t.owner.mutex.Unlock()
	if queue := t.queue; queue != nil {
		t.queue, queue.running = nil, slices.DeleteFunc(queue.running, func(other *searchTurn) bool { return other == t })
		t.owner.grantTurnsLocked(queue, true)
	}
}

func (s *searchQueues) getQueueLocked(kind searchKind) *searchQueue {
	if s.queues == nil {
		s.queues = map[searchKind]*searchQueue{}
	}
	maps.DeleteFunc(s.queues, func(_ searchKind, queue *searchQueue) bool {
		return len(queue.running)+len(queue.waiting) == 0 && time.Since(queue.refusedAt) > overloadMemory
	})
	if s.queues[kind] == nil {
		s.queues[kind] = &searchQueue{searchKind: kind}
	}
	return s.queues[kind]
}

// grantTurnsLocked starts waiting searches. canReplace means that one has just ended.
func (s *searchQueues) grantTurnsLocked(queue *searchQueue, canReplace bool) {
	for len(queue.waiting) > 0 {
		next, count, limits := queue.waiting[0], len(queue.running), stageLimits[queue.stage]
		switch {
		case s.yieldsToAnalysis(queue):
			return
		case count < limits.minCount:
		case s.isFullLocked(queue):
			return
		// After a wait, a burst would congest the cluster again before its load is known.
		case canReplace, count < limits.burstCount && time.Since(next.enqueuedAt) < turnPollInterval:
		case min(time.Since(queue.grownAt), time.Since(queue.running[count-1].grantedAt)+turnPollInterval) >= limits.growthInterval:
			queue.grownAt = time.Now()
		default:
			return
		}
		close(next.granted)
		next.grantedAt, queue.waiting, queue.running, canReplace = time.Now(), queue.waiting[1:], append(queue.running, next), false
	}
}

// yieldsToAnalysis reports whether queue starts no search because the standing analysis is overdue, whose record would
// replace most. If the cluster also lacks CPU time, a node runs only one search, of stageScoped.
func (s *searchQueues) yieldsToAnalysis(queue *searchQueue) bool {
	if queue.stage == stageEntry || s.isAnalysisOverdue == nil || !s.isAnalysisOverdue(queue.tenant) {
		return false
	}
	load := s.getLoad()
	isBusy, isRunning := load.IsCongested() || load.IsStarved(), len(queue.running) > 0
	if queue.stage == stageScoped {
		return isBusy && isRunning
	}
	return isBusy || isRunning
}

// isFullLocked reports whether another turn of queue, which has a running one, would only delay those.
func (s *searchQueues) isFullLocked(queue *searchQueue) bool {
	if queue.stage == stageEntry && time.Since(queue.running[len(queue.running)/2].grantedAt) < maxCheapLatency {
		return false
	} else if queue.stage != stageEntry && len(queue.running) >= maxSearchCount {
		return true
	}
	load := s.getLoad()
	return load.IsCongested() || load.IsStarved()
}

// isRefusingLocked is false while the standing analysis is overdue, because its next record can answer the whole queue.
func (s *searchQueues) isRefusingLocked(queue *searchQueue) bool {
	return queue.isRefusing() && (queue.stage == stageEntry || s.isAnalysisOverdue == nil || !s.isAnalysisOverdue(queue.tenant))
}

func (q *searchQueue) isRefusing() bool {
	return time.Since(q.refusedAt) < overloadMemory && q.refusedAt.After(q.drainedAt) && len(q.waiting) >= minRefusingCount &&
		time.Since(q.waiting[0].enqueuedAt) > maxStandingWait
}

// hasDelayedSearch reports whether a search of any tenant waits, or has been refused within requestTimeout.
func (s *searchQueues) hasDelayedSearch() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, queue := range s.queues {
		if len(queue.waiting) > 0 || time.Since(queue.refusedAt) < requestTimeout {
			return true
		}
	}
	return false
}

// refuseSearch returns a refusal whose Retry-After grows with the rate of refusals, which take processors too.
func (q *searchQueue) refuseSearch(kind searchKind) error {
	if age := time.Since(q.refusalsHalvedAt); age > maxRetryAfter {
		q.refusalCount, q.refusalsHalvedAt = q.refusalCount>>(age/maxRetryAfter), time.Now()
	}
	q.refusalCount, q.refusedAt = q.refusalCount+1, time.Now()
	refusal := model.AsError(model.Errorf(model.CodeRateLimited, "investigations overload the cluster's processors, and this node has "+
		"waiting_count=%d with tenant=%q and stage=%s", len(q.waiting), kind.tenant, stageLimits[kind.stage].name))
	refusal.RetryAfter = min(time.Duration(1+q.refusalCount/refusalsPerRetrySecond)*time.Second, maxRetryAfter)
	return refusal
}
