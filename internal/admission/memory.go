package admission

import (
	"context"
	"math"
	"strings"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	// workingQueueTimeout bounds a query's wait for its turn in UseMemory, and poolTimeout its wait for a full pool.
	workingQueueTimeout = time.Minute
	poolTimeout         = 2 * time.Second
	// holderTimeout is how long background work that has its turn in UseMemory waits for the other reservations of its
	// class. It then proceeds, because their holders can be waiting for a turn themselves, also on another node.
	holderTimeout = 15 * time.Second
)

// memoryPool counts the reservations of a node.
type memoryPool struct {
	limitBytes int64
	working    [classCount]*Semaphore
	nested     [classCount]*Semaphore // For UseMemory within UseMemory. Nil unless the class is a query.

	mutex     sync.Mutex
	usedBytes int64
	classes   [classCount]classMemory
}

type classMemory struct {
	usedBytes    int64
	tenants      map[string]signalBytes // Only those that hold memory.
	refusalCount int64
	// oversizedBatch is the one request of Ingest or Upload that may exceed the limit of its class, or nil.
	oversizedBatch *Request
}

type signalBytes [model.SignalCount]int64

func (s *signalBytes) sum() int64 { return s[model.Metrics] + s[model.Traces] + s[model.Logs] }

func newMemoryPool(limitBytes int64) *memoryPool {
	p := &memoryPool{limitBytes: limitBytes}
	for class, policy := range policies {
		options := SemaphoreOptions{Capacity: p.getShare(policy.workingPercent)}
		if policy.isQuery {
			options.QueueLimits = QueueLimits{Resource: "memory", Timeout: workingQueueTimeout}
			p.nested[class] = NewSemaphore(SemaphoreOptions{Capacity: options.Capacity / 2, QueueLimits: options.QueueLimits})
		}
		p.working[class], p.classes[class].tenants = NewSemaphore(options), map[string]signalBytes{}
	}
	return p
}

func (p *memoryPool) getShare(percent int64) int64 { return p.limitBytes * percent / 100 }

func (p *memoryPool) getRequestLimit(class Class) int64 {
	return p.getShare(policies[class].memoryPercent) / 2
}

// requestLimitMarker identifies the error of a request's limit, also in the response of another node.
const requestLimitMarker = "the query needs more than query_memory_bytes="

// IsOverRequestLimit reports whether err is due to GetRequestLimit on any node, so that smaller steps can succeed.
func IsOverRequestLimit(err error) bool {
	return model.HasCode(err, model.CodeInvalidArgument) && strings.Contains(err.Error(), requestLimitMarker)
}

// checkLocked returns why account cannot hold sizeBytes more, or nil.
func (p *memoryPool) checkLocked(account *Account, sizeBytes int64) error {
	request := account.request
	policy, class := &policies[request.class], &p.classes[request.class]
	requestBytes, limitedBytes := request.heldBytes+sizeBytes, request.heldBytes+sizeBytes
	if account.isWorking {
		requestBytes, limitedBytes = request.heldBytes, account.heldBytes+sizeBytes
	}
	if limitBytes := p.getRequestLimit(request.class); policy.isQuery && limitedBytes > limitBytes {
		return model.Errorf(model.CodeInvalidArgument,
			"%s%d on one node: narrow its time range, filter, grouping or limit", requestLimitMarker, limitBytes)
	}
	freeBytes := min(p.getShare(policy.memoryPercent)-class.usedBytes, p.getShare(policy.poolPercent)-p.usedBytes)
	if request.class <= Upload {
		freeBytes = min(p.getShare(policy.memoryPercent)-class.usedBytes+p.getExcessLocked(request.class),
			p.getShare(policy.poolPercent)-p.usedBytes+p.getExcessLocked(Ingest)+p.getExcessLocked(Upload))
	}
	// Dynamic thresholds: the more that a request, its tenant and its signal hold, the higher headroomBytes is.
	// However many are busy, memory remains for one that is not, and no share needs to be configured.
	usage, headroomBytes := class.tenants[request.tenant], requestBytes/2
	if policy.isQuery {
		// A class has room for a lone request's limit, half of that, and the working share. Nested working memory is
		// soon released, and so is taken from that half.
		headroomBytes -= min(headroomBytes, request.workingBytes, p.nested[request.class].options.Capacity)
		headroomBytes += (usage.sum() - request.heldBytes - request.workingBytes) / 4
	} else if request.class <= Upload {
		headroomBytes += usage.sum() - request.heldBytes + (usage[request.signal]-request.heldBytes)/2
	}
	if p.admitOversizedLocked(request, requestBytes) || sizeBytes+headroomBytes <= freeBytes ||
		(!policy.isQuery && class.usedBytes == request.heldBytes+request.workingBytes) {
		return nil
	}
	class.refusalCount++
	return model.Errorf(model.CodeRateLimited,
		"tenant=%q has reserved_bytes=%d of a node's memory for class=%s and needs %d more, above available_bytes=%d",
		request.tenant, usage.sum(), request.class, sizeBytes, max(freeBytes-headroomBytes, 0))
}

// admitOversizedLocked lets one batch of any size run beside the others of its class, unless those fill a quarter of it.
// On a node in use, the batch would never find the class empty.
func (p *memoryPool) admitOversizedLocked(request *Request, requestBytes int64) bool {
	class, halfBytes := &p.classes[request.class], p.getRequestLimit(request.class)
	if request.class <= Upload && class.oversizedBatch == nil && requestBytes > halfBytes &&
		class.usedBytes-request.heldBytes <= halfBytes/2 {
		class.oversizedBatch = request
	}
	return class.oversizedBatch == request
}

// getExcessLocked returns what the oversized batch of class holds beyond half of its limit. That does not count against
// other batches, so that one slow request does not stop all tenants.
func (p *memoryPool) getExcessLocked(class Class) int64 {
	if request := p.classes[class].oversizedBatch; request != nil {
		return max(request.heldBytes-p.getRequestLimit(class), 0)
	}
	return 0
}

func (p *memoryPool) addLocked(account *Account, sizeBytes int64) {
	request := account.request
	class := &p.classes[request.class]
	if account.isWorking {
		request.workingBytes += sizeBytes
	} else {
		request.heldBytes += sizeBytes
	}
	account.heldBytes += sizeBytes
	class.usedBytes += sizeBytes
	p.usedBytes += sizeBytes
	if class.oversizedBatch == request && request.heldBytes == 0 {
		class.oversizedBatch = nil
	}
	usage := class.tenants[request.tenant]
	usage[request.signal] += sizeBytes
	if usage.sum() == 0 {
		delete(class.tenants, request.tenant)
	} else {
		class.tenants[request.tenant] = usage
	}
}

// Account is a part of a request's memory that is released together. It is safe for concurrent use.
type Account struct {
	request   *Request
	isWorking bool // It does not count toward the limit of one request, which applies to it alone.

	// The pool's mutex guards these.
	heldBytes int64
	isClosed  bool
}

// NewAccount returns an empty Account of the request of ctx. The caller must call Close.
func NewAccount(ctx context.Context) *Account { return &Account{request: getScope(ctx).request} }

// NewWorkingAccount is NewAccount for one step of a request. GetRequestLimit applies to the account alone, so whether
// it is exceeded does not depend on the steps that run at the same time.
func NewWorkingAccount(ctx context.Context) *Account {
	return &Account{request: getScope(ctx).request, isWorking: true}
}

// Reserve reserves sizeBytes until the request of ctx finishes. See Account.Reserve.
func Reserve(ctx context.Context, sizeBytes int64) error {
	return getScope(ctx).request.Reserve(sizeBytes)
}

// ReserveResponse is Reserve for a response that its client cannot narrow. Only up to three quarters of GetRequestLimit
// count, so a response of any size can succeed, but a large one beside few others.
func ReserveResponse(ctx context.Context, sizeBytes int64) error {
	request := getScope(ctx).request
	if request.controller == nil {
		return nil
	}
	pool := request.controller.memory
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	sizeBytes = min(sizeBytes, pool.getRequestLimit(request.class)*3/4-request.heldBytes)
	if sizeBytes <= 0 || request.account.isClosed {
		return nil
	}
	err := pool.checkLocked(&request.account, sizeBytes)
	if err == nil {
		pool.addLocked(&request.account, sizeBytes)
	}
	return err
}

// Reserve reserves sizeBytes until Finish. See Account.Reserve.
func (r *Request) Reserve(sizeBytes int64) error { return r.account.Reserve(sizeBytes) }

// GetReservedBytes returns the memory that the accounts of the request hold. No goroutine may change them meanwhile.
func (r *Request) GetReservedBytes() int64 { return r.heldBytes }

// Reserve adds sizeBytes, which the caller is about to allocate, or releases a negative size. It never waits.
// On an error it adds nothing: CodeRateLimited if memory is in use, CodeInvalidArgument above GetRequestLimit.
func (a *Account) Reserve(sizeBytes int64) error {
	if a.request.controller == nil || sizeBytes == 0 {
		return nil
	}
	pool := a.request.controller.memory
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if a.isClosed {
		return nil
	}
	if sizeBytes > 0 {
		if err := pool.checkLocked(a, sizeBytes); err != nil {
			return err
		}
	}
	pool.addLocked(a, max(sizeBytes, -a.heldBytes))
	return nil
}

// AddAllocated adds sizeBytes that cannot be refused, because they are already allocated or on their way. They make
// other reservations fail sooner.
func (a *Account) AddAllocated(sizeBytes int64) {
	if a.request.controller == nil {
		return
	}
	pool := a.request.controller.memory
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if !a.isClosed {
		pool.addLocked(a, sizeBytes)
	}
}

// Release returns sizeBytes, or all that the account holds if that is less.
func (a *Account) Release(sizeBytes int64) { _ = a.Reserve(-sizeBytes) }

// ReleaseAll empties the account.
func (a *Account) ReleaseAll() { a.Release(math.MaxInt64) }

// Close empties the account for good, so that a goroutine that outlives its request cannot leak a reservation.
func (a *Account) Close() {
	if a.request.controller == nil {
		return
	}
	pool := a.request.controller.memory
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	a.isClosed = true
	if a.heldBytes > 0 {
		pool.addLocked(a, -a.heldBytes)
	}
}

// GetRequestLimit returns the memory that one request of the class of ctx may reserve.
func GetRequestLimit(ctx context.Context) int64 {
	request := getScope(ctx).request
	return request.controller.GetRequestLimit(request.class)
}

// GetRequestLimit returns the memory that one request of class may reserve.
func (c *Controller) GetRequestLimit(class Class) int64 {
	if c == nil {
		return math.MaxInt64
	}
	return c.memory.getRequestLimit(class)
}

// UseMemory waits for sizeBytes of working memory, such as a decoded block or the inputs of a merge, and holds it while
// it calls work. Under load it therefore limits concurrency where Reserve would fail.
func UseMemory(ctx context.Context, sizeBytes int64, work func(ctx context.Context) error) error {
	holding := *getScope(ctx)
	request := holding.request
	if request.controller == nil {
		return work(ctx)
	}
	queue := request.controller.memory.working[request.class]
	sizeBytes = min(sizeBytes, queue.options.Capacity) // It then runs alone.
	if holding.workingDepth == 1 {                     // A holder that waited in the same queue again could deadlock.
		queue = request.controller.memory.nested[request.class]
	}
	if queue != nil && holding.workingDepth <= 1 {
		weight := min(sizeBytes, queue.options.Capacity)
		if err := queue.Acquire(ctx, request.tenant, weight); err != nil {
			return err
		}
		defer queue.Release(request.tenant, weight)
	}
	account := Account{request: request, isWorking: true}
	defer account.Close()
	backoff, startedAt := Backoff{Initial: 2 * time.Millisecond, Max: 100 * time.Millisecond}, time.Now()
	hasTimeout := policies[request.class].isQuery || holding.workingDepth > 0
	for err := account.Reserve(sizeBytes); err != nil; err = account.Reserve(sizeBytes) {
		if !model.HasCode(err, model.CodeRateLimited) || (hasTimeout && time.Since(startedAt) > poolTimeout) {
			return err
		}
		if time.Since(startedAt) > holderTimeout {
			account.AddAllocated(sizeBytes)
			break
		}
		if err := backoff.Wait(ctx); err != nil {
			return err
		}
	}
	holding.Context, holding.workingDepth = ctx, holding.workingDepth+1
	return work(&holding)
}
