package admission

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	// A tenant is overloaded once two of its fleet-wide investigations that wait for a slot are overloadDelay older than a
	// new one, and so about to time out. Until overloadTimeout after the last refusal, maxWaitingCount of them keep the slots
	// in use.
	overloadDelay, overloadTimeout = 25 * time.Second, 5 * time.Second
	maxWaitingCount                = 12
)

// fleetWideTable has the recent investigations that read all services. The zero value is empty.
type fleetWideTable struct {
	refusalCount atomic.Int64

	mutex        sync.Mutex
	admittedAt   map[originID]time.Time
	overloadedAt map[string]time.Time // By tenant.
}

// CheckOverload precedes the first read of all services by the investigation of ctx. It returns CodeRateLimited while older
// ones of its tenant overload this node. If all were admitted, each would use CPU time until its deadline.
func CheckOverload(ctx context.Context) error {
	request := getScope(ctx).request
	if request.origin == 0 || request.controller == nil {
		return nil
	}
	slots := request.controller.scheduler
	slots.mutex.Lock()
	waitingOrigins := slots.classes[request.class].listOrigins(request.tenant)
	slots.mutex.Unlock()
	return request.controller.fleetWide.admitRequest(request, waitingOrigins)
}

func (t *fleetWideTable) admitRequest(request *Request, waitingOrigins []originID) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.admittedAt == nil {
		t.admittedAt, t.overloadedAt = map[originID]time.Time{}, map[string]time.Time{}
	}
	now, olderCount, delayedCount := time.Now(), 0, 0
	maps.DeleteFunc(t.admittedAt, func(_ originID, admitted time.Time) bool { return now.Sub(admitted) > originLifetime })
	maps.DeleteFunc(t.overloadedAt, func(_ string, last time.Time) bool { return now.Sub(last) > overloadTimeout })
	for _, origin := range waitingOrigins {
		if _, isFleetWide := t.admittedAt[origin]; isFleetWide && origin < request.origin {
			if olderCount++; origin < request.origin.subtractTime(overloadDelay) {
				delayedCount++
			}
		}
	}
	_, isAdmitted := t.admittedAt[request.origin]
	_, isOverloaded := t.overloadedAt[request.tenant]
	if isAdmitted || olderCount < maxWaitingCount || !isOverloaded && delayedCount < 2 {
		t.admittedAt[request.origin] = now
		return nil
	}
	t.overloadedAt[request.tenant] = now
	t.refusalCount.Add(1)
	return model.Errorf(model.CodeRateLimited, "tenant=%q has investigation_count=%d of all services waiting on a node",
		request.tenant, olderCount)
}
