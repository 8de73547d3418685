package ruler

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/porttest"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
)

func TestConcurrentListingsStayWithinTheMemoryPool(t *testing.T) {
	const requestCount = 20
	for _, testCase := range []struct{ alertCount, minAnswerCount, maxAnswerCount int }{
		{1, requestCount, requestCount}, {9000, 1, 2}, // The larger listing exceeds the limit of a request.
	} {
		var services [2]Service
		var controllers [2]*admission.Controller
		for index := range services {
			controllers[index] = admission.NewController(admission.Options{MemoryBytes: 8 << 20})
			transport := rpc.NewTransport(rpc.Options{
				Self: model.Peer{ID: model.NodeID(index + 1)}, Listener: porttest.Listen(t), Admission: controllers[index],
			})
			t.Cleanup(func() { transport.Close() })
			services[index].options.Transport = transport
		}
		owner, running := &services[1], &runner{}
		running.progress.Store(&progress{state: &groupState{Rules: []ruleState{{Alerts: make([]alert, testCase.alertCount)}}}})
		owner.tenants = map[string]*tenantRunners{"tenant": {byKey: map[string]*runner{"key": running}}}
		rpc.Register(owner.options.Transport, statusMethod, owner.handleStatus)
		answerCount := 0
		for range requestCount {
			ctx, request := controllers[0].Start(t.Context(), admission.Read, "tenant")
			t.Cleanup(request.Finish)
			statuses, err := services[0].fetchOwnerStatuses(
				ctx, owner.options.Transport.Self(), statusRequest{"tenant", []string{"key"}})
			if err == nil && len(statuses[0].State.Rules[0].Alerts) == testCase.alertCount {
				answerCount++
			} else if !model.HasCode(err, model.CodeRateLimited) {
				t.Fatalf("alert_count=%d: error=%v, expected all alerts or a refusal", testCase.alertCount, err)
			}
		}
		if answerCount < testCase.minAnswerCount || answerCount > testCase.maxAnswerCount {
			t.Errorf("answer_count=%d with %+v", answerCount, testCase)
		}
	}
}

func TestGroupFarBehindItsTimeIsNotHealthy(t *testing.T) {
	const maxWait = 150 * time.Second
	now := time.Date(2027, 1, 10, 12, 0, 0, 0, time.UTC)
	for _, testCase := range []struct {
		evaluationAge, editAge time.Duration
		expectsFailure         bool
	}{{time.Minute + maxWait, time.Hour, false}, {5 * time.Minute, time.Hour, true}, {time.Hour, time.Minute, false}} {
		current := group{Group: rulefile.Group{Interval: time.Minute}, updatedAt: now.Add(-testCase.editAge)}
		failure := current.describeDelay(&groupState{Time: now.Add(-testCase.evaluationAge).UnixMilli()}, now, maxWait)
		if (failure != "") != testCase.expectsFailure {
			t.Errorf("failure=%q with %+v", failure, testCase)
		}
	}
}
