package investigate

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

// Every investigation starts at once. One that turns out to be an expensive search, because it reads many services or has
// degradation to explain, then takes a turn. So projections and healthy scopes never wait for those. They wait at the entry only
// while the processors do not even finish the cheap requests, which would then all miss their deadline together.

const (
	// A node runs minSearchCount searches of a searchKind at any time, or one of stageWide, which costs as much as a tick.
	// While the cluster is neither congested nor starved, it starts up to burstSearchCount at once,
	// replaces each that ends, and adds one per searchGrowthInterval up to maxSearchCount.
	minSearchCount, burstSearchCount, maxSearchCount = 2, 12, 64
	searchGrowthInterval                             = 100 * time.Millisecond
	// maxCheapLatency is the age of half of a node's cheap requests from which, during overload, new ones wait at the entry.
	maxCheapLatency = 2 * time.Second
	// maxTurnWait leaves a quarter of requestTimeout for the search.
	maxTurnWait = 30 * time.Second
	// A search that has waited for maxTurnWait shows a lasting overload. For overloadMemory after any refusal, a queue of
	// minRefusingCount whose first search has waited for maxStandingWait refuses new ones at once.
	overloadMemory, maxStandingWait, minRefusingCount = time.Minute, 3 * time.Second, 8
	// The Retry-After of a refusal rises by 1 s for each refusalsPerRetrySecond recent ones, up to maxRetryAfter.
	refusalsPerRetrySecond, maxRetryAfter = 25, 10 * time.Second
)

// searchStage is what a turn permits.
type searchStage string

const (
	stageEntry  searchStage = "entry" // All that needs no other turn.
	stageScoped searchStage = "scoped"
	stageWide   searchStage = "wide" // It costs as much as dozens of stageScoped, which must not wait for it.
)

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
	refusalCount     int // It halves after each maxRetryAfter.
	refusalsHalvedAt time.Time
}

// searchTurn is the position of one investigation in the searchQueues.
type searchTurn struct {
	owner           *searchQueues
	tenant, service string

	// The first of its concurrent steps sets isRequested, and closes decided once err is set.
	isRequested atomic.Bool
	decided     chan struct{}
	err         error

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
	for _, kind := range [...]searchKind{{tenant, stageScoped}, {tenant, stageWide}} {
		if queue := s.queues[kind]; queue != nil && queue.isRefusing() && slices.ContainsFunc(queue.waiting, hasService) {
			return queue.refuseSearch(kind)
		}
	}
	return nil
}

func (s *searchQueues) newTurn(tenant, service string) *searchTurn {
	return &searchTurn{owner: s, tenant: tenant, service: service, decided: make(chan struct{}), granted: make(chan struct{})}
}

// startTurn returns the context under which waitForTurn queues an analysis of service, and the function that ends its turn.
func (s *searchQueues) startTurn(ctx context.Context, tenant, service string) (_ context.Context, finish func()) {
	turn := s.newTurn(tenant, service)
	return context.WithValue(ctx, searchTurnKey{}, turn), turn.release
}

// waitForTurn returns once the investigation of ctx may search, or CodeRateLimited. Only its first call waits. Work without
// a request, such as the standing analysis, is not limited.
func waitForTurn(ctx context.Context, isWide bool) error {
	turn, exists := ctx.Value(searchTurnKey{}).(*searchTurn)
	if !exists {
		return nil
	}
	if entry, exists := ctx.Value(entryTurnKey{}).(*searchTurn); exists {
		entry.release()
	}
	if isWide {
		return turn.wait(ctx, stageWide)
	}
	return turn.wait(ctx, stageScoped)
}

func (t *searchTurn) wait(ctx context.Context, stage searchStage) error {
	if !t.isRequested.Swap(true) {
		defer admission.Suspend(ctx).Resume()
		defer close(t.decided)
		t.err = t.acquire(ctx, searchKind{t.tenant, stage})
	} else if err := admission.WaitForClose(ctx, t.decided); err != nil {
		return err
	}
	return t.err
}

func (t *searchTurn) acquire(ctx context.Context, kind searchKind) error {
	s := t.owner
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := s.getQueueLocked(kind)
	if queue.isRefusing() {
		return queue.refuseSearch(kind)
	}
	t.enqueuedAt, queue.waiting = time.Now(), append(queue.waiting, t)
	for s.grantTurnsLocked(queue, false); slices.Contains(queue.waiting, t); s.grantTurnsLocked(queue, false) {
		if ctx.Err() != nil || t.earlierWait+time.Since(t.enqueuedAt) >= maxTurnWait {
			queue.waiting = slices.DeleteFunc(queue.waiting, func(other *searchTurn) bool { return other == t })
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return queue.refuseSearch(kind)
		}
		s.mutex.Unlock()
		select {
		case <-t.granted:
		case <-ctx.Done():
		case <-time.After(searchGrowthInterval):
		}
		s.mutex.Lock()
	}
	t.queue = queue
	if wait := t.grantedAt.Sub(t.enqueuedAt); kind.stage != stageEntry || wait >= searchGrowthInterval {
		addStep(ctx, "limit", wait)
	}
	return nil
}

func (t *searchTurn) release() {
	if !t.isRequested.Swap(true) { // A canceled step can outlast its request.
		t.err = context.Canceled
		close(t.decided)
	}
	<-t.decided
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
		next, count := queue.waiting[0], len(queue.running)
		switch {
		case s.yieldsToAnalysis(queue):
			return
		case count == 0, count < minSearchCount && queue.stage != stageWide:
		case s.isFullLocked(queue):
			return
		// After a wait, a burst would congest the cluster again before its load is known.
		case canReplace, (count < burstSearchCount || queue.stage == stageEntry) && time.Since(next.enqueuedAt) < searchGrowthInterval:
		case time.Since(queue.grownAt) >= searchGrowthInterval:
			queue.grownAt = time.Now()
		default:
			return
		}
		close(next.granted)
		next.grantedAt, queue.waiting, queue.running, canReplace = time.Now(), queue.waiting[1:], append(queue.running, next), false
	}
}

// yieldsToAnalysis reports whether queue starts no search because the standing analysis is overdue. A stageWide search
// costs as much as the tick, whose record would replace it.
func (s *searchQueues) yieldsToAnalysis(queue *searchQueue) bool {
	return queue.stage == stageWide && s.isAnalysisOverdue != nil && s.isAnalysisOverdue(queue.tenant) &&
		(len(queue.running) > 0 || s.getLoad().IsCongested())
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

func (q *searchQueue) isRefusing() bool {
	return time.Since(q.refusedAt) < overloadMemory && len(q.waiting) >= minRefusingCount &&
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
		"waiting_count=%d with tenant=%q and stage=%s", len(q.waiting), kind.tenant, kind.stage))
	refusal.RetryAfter = min(time.Duration(1+q.refusalCount/refusalsPerRetrySecond)*time.Second, maxRetryAfter)
	return refusal
}
