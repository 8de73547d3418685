package admission

import (
	"context"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	// maxTaskCount is the number of tasks of a tenant's investigations from which a node gives each only an equal share.
	maxTaskCount = 4096
	// rowBudget is the rows that an investigation can always summarize on a node, in about 100 ms.
	rowBudget = 250_000
	// maxOverBudgetCount investigations of a tenant may exceed rowBudget while its CPU queue has not been empty for
	// minOverloadDuration. They are the oldest, so all nodes choose alike and one investigation always finishes.
	maxOverBudgetCount  = 2
	minOverloadDuration = 2 * time.Second
	// originLifetime is how long a node remembers an investigation after its last task.
	originLifetime = time.Minute
)

// originID identifies an investigation on all nodes. It ascends with the start time, so a wrong clock changes only
// which investigations may exceed rowBudget.
type originID uint64

// randomBitCount is the number of bits of an originID below its milliseconds.
const randomBitCount = 20

func newOriginID() originID {
	return originID(time.Now().UnixMilli())<<randomBitCount | rand.N[originID](1<<randomBitCount) | 1
}

// originUsage is the work of one investigation on this node.
type originUsage struct {
	taskCount int
	rowCount  int64
	usedAt    time.Time
}

// tenantOrigins is the investigations of a tenant that have tasks on this node.
type tenantOrigins struct {
	taskCount int
	running   map[originID]*originUsage
}

// originTable has the usage of the recent investigations. The zero value is empty.
type originTable struct {
	taskRefusalCount, rowRefusalCount atomic.Int64

	mutex   sync.Mutex
	usages  map[originID]*originUsage
	tenants map[string]*tenantOrigins
	sweptAt time.Time
}

// StartTask counts a read of rows as a task of the investigation of ctx, if there is one, until finish. It returns
// CodeRateLimited if the tenant has maxTaskCount tasks on this node, and that investigation at least its share.
func StartTask(ctx context.Context) (finish func(), err error) {
	request := getScope(ctx).request
	if request.origin == 0 || request.controller == nil {
		return func() {}, nil
	}
	origins := &request.controller.origins
	return func() { origins.removeTask(request) }, origins.addTask(request)
}

func (t *originTable) addTask(request *Request) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.usages == nil {
		t.usages, t.tenants = map[originID]*originUsage{}, map[string]*tenantOrigins{}
	}
	if t.usages[request.origin] == nil {
		t.usages[request.origin] = &originUsage{}
	}
	if t.tenants[request.tenant] == nil {
		t.tenants[request.tenant] = &tenantOrigins{running: map[originID]*originUsage{}}
	}
	usage, tenant := t.usages[request.origin], t.tenants[request.tenant]
	hasItsShare := usage.taskCount*len(tenant.running) >= maxTaskCount
	if tenant.taskCount >= maxTaskCount && hasItsShare || tenant.taskCount >= 2*maxTaskCount {
		t.taskRefusalCount.Add(1)
		return model.Errorf(model.CodeRateLimited, "the investigations of tenant=%q have task_count=%d on a node",
			request.tenant, tenant.taskCount)
	}
	usage.taskCount++
	tenant.taskCount++
	tenant.running[request.origin] = usage
	return nil
}

func (t *originTable) removeTask(request *Request) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	usage, tenant, now := t.usages[request.origin], t.tenants[request.tenant], time.Now()
	if usage.taskCount--; usage.taskCount == 0 {
		usage.usedAt = now
		delete(tenant.running, request.origin)
	}
	if tenant.taskCount--; tenant.taskCount == 0 {
		delete(t.tenants, request.tenant)
	}
	if now.Sub(t.sweptAt) > originLifetime {
		t.sweptAt = now
		maps.DeleteFunc(t.usages, func(_ originID, old *originUsage) bool {
			return old.taskCount == 0 && now.Sub(old.usedAt) > originLifetime
		})
	}
}

// ChargeRows, after StartTask, counts rows that the investigation of ctx is about to summarize. It returns
// CodeRateLimited above rowBudget, unless the node has no backlog or few older investigations exceed theirs.
func ChargeRows(ctx context.Context, rowCount int) error {
	request := getScope(ctx).request
	if request.origin == 0 || request.controller == nil {
		return nil
	}
	origins, slots := &request.controller.origins, request.controller.scheduler
	if origins.addRows(request, int64(rowCount)) < maxOverBudgetCount {
		return nil
	}
	slots.mutex.Lock()
	_, backlogDuration := slots.classes[request.class].getBacklog(request.tenant)
	slots.mutex.Unlock()
	if backlogDuration < minOverloadDuration {
		return nil
	}
	origins.rowRefusalCount.Add(1)
	return model.Errorf(model.CodeRateLimited, "the investigation needs more than row_budget=%d rows that no rollup "+
		"has on a node, which the investigations of tenant=%q overload", rowBudget, request.tenant)
}

// addRows returns the number of older running investigations above rowBudget, or 0 if that of request is not.
func (t *originTable) addRows(request *Request, rowCount int64) (olderCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	usage, tenant := t.usages[request.origin], t.tenants[request.tenant]
	if usage == nil || tenant == nil {
		return 0
	}
	if usage.rowCount += rowCount; usage.rowCount <= rowBudget {
		return 0
	}
	for origin, other := range tenant.running {
		if origin < request.origin && other.rowCount > rowBudget {
			olderCount++
		}
	}
	return olderCount
}
