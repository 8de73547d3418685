package admission

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

func startRemoteCall(ctx context.Context, worker *Controller, version model.ClusterVersion) (context.Context, *Request) {
	reader := wire.NewReader(AppendIdentity(ctx, nil, version))
	return worker.StartCall(context.Background(), &reader)
}

func TestCallsOfOneInvestigationShareATurn(t *testing.T) {
	controller, queue := NewController(Options{}), new(fairQueue)
	large, _ := controller.Start(t.Context(), Investigation, "tenant")
	small, smallRequest := controller.Start(t.Context(), Investigation, "tenant")
	for _, ctx := range append(slices.Repeat([]context.Context{large}, 100), small) {
		_, request := startRemoteCall(ctx, controller, model.Version050)
		queue.push(&waiter{request: request, tenant: request.tenant}, false)
	}
	queue.pop(queue.peek())
	if queue.peek().request.origin != smallRequest.origin {
		t.Error("the second turn is not that of the investigation with one call")
	}
}

func TestIdentityForRelease040HasNoOrigin(t *testing.T) {
	ctx, _ := NewController(Options{}).Start(t.Context(), Investigation, "t")
	if actual, expected := AppendIdentity(ctx, nil, model.Version040), []byte{5, 1, 't'}; !bytes.Equal(actual, expected) {
		t.Errorf("identity=%v, expected %v", actual, expected)
	}
}

func TestTaskLimitRefusesOnlyInvestigationsAboveTheirShare(t *testing.T) {
	controller := NewController(Options{})
	large, _ := controller.Start(t.Context(), Investigation, "tenant")
	var finishLast func()
	for range maxTaskCount {
		var err error
		if finishLast, err = StartTask(large); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := StartTask(large); !model.HasCode(err, model.CodeRateLimited) {
		t.Errorf("error=%v above maxTaskCount, expected CodeRateLimited", err)
	}
	small, _ := controller.Start(t.Context(), Investigation, "tenant")
	finishSmall, err := StartTask(small)
	if err != nil {
		t.Fatalf("the first task of another investigation has error=%v", err)
	}
	finishSmall()
	finishLast()
	if _, err := StartTask(large); err != nil {
		t.Errorf("error=%v below maxTaskCount", err)
	}
}

func TestRowBudgetRefusesOnlyYoungerInvestigationsDuringABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController(Options{ProcessorCount: 1})
		var investigations []context.Context
		for range maxOverBudgetCount + 2 {
			time.Sleep(time.Millisecond)
			ctx, _ := controller.Start(t.Context(), Investigation, "tenant")
			_, err := StartTask(ctx)
			if err := cmp.Or(err, ChargeRows(ctx, rowBudget+1)); err != nil {
				t.Fatalf("error=%v without a backlog", err)
			}
			investigations = append(investigations, ctx)
		}
		small, request := controller.Start(t.Context(), Investigation, "tenant")
		controller.scheduler.classes[Investigation].push(&waiter{request: request, tenant: "tenant"}, false)
		time.Sleep(minOverloadDuration)
		for index, ctx := range investigations {
			if err := ChargeRows(ctx, 1); model.HasCode(err, model.CodeRateLimited) != (index >= maxOverBudgetCount) {
				t.Errorf("investigation index=%d has error=%v", index, err)
			}
		}
		_, err := StartTask(small)
		if err := cmp.Or(err, ChargeRows(small, rowBudget)); err != nil {
			t.Errorf("error=%v within the budget", err)
		}
	})
}

func TestOldestInvestigationGetsEverySecondSlot(t *testing.T) {
	const investigationCount, grantCount = 10, 40
	queue, grantCounts := new(fairQueue), map[originID]int{}
	for index := range investigationCount * grantCount {
		request := &Request{origin: originID(investigationCount - index%investigationCount)}
		queue.push(&waiter{request: request, slot: new(slot)}, false)
	}
	for range grantCount {
		next := queue.peek()
		grantCounts[next.request.origin]++
		queue.pop(next)
	}
	if grantCounts[1] < grantCount/2 || len(grantCounts) != investigationCount {
		t.Errorf("grants by origin=%v, expected half for the oldest and some for each", grantCounts)
	}
}
