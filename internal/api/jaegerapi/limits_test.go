package jaegerapi

import (
	"context"
	"math"
	"net/http"
	"strings"
	"testing"
	"unique"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

func TestTraceIsRefusedBeforeItsConversionExceedsTheMemory(t *testing.T) {
	controller := admission.NewController(admission.Options{MemoryBytes: 40 << 20})
	ctx, request := controller.Start(t.Context(), admission.Read, "default")
	defer request.Finish()
	largeTrace := &trace{sizeBytes: int(controller.GetRequestLimit(admission.Read)) / 2}
	_, err := encodeEach(context.WithoutCancel(ctx), []*trace{largeTrace}, func(*trace) ([]byte, error) {
		t.Error("the trace is converted")
		return nil, nil
	})
	if !model.HasCode(err, model.CodeInvalidArgument) {
		t.Errorf("error=%v, expected invalid_argument", err)
	}

	var rows []blocktest.Row
	for spanID := range 300 {
		rows = append(rows, newSpan(1, 1, spanID+1, spanID, "api", "attr.text", strings.Repeat("x", 10_000)))
	}
	router := newLimitedRouter(controller, 0, append(rows, newSpan(1, 2, 1, 0, "web")))
	for _, prefix := range []string{"", "v3/"} {
		sendRequest(t, router, prefix+"traces/1", http.StatusBadRequest)
		sendRequest(t, router, prefix+"traces/2", http.StatusOK)
	}
}

func TestSampledCallCountDoesNotDependOnMapOrder(t *testing.T) {
	graph := callGraph{
		parents: map[spanKey]parentSpan{}, children: map[childSpan]struct{}{}, isSampledParent: map[spanKey]bool{},
	}
	for index := range uint64(1005) {
		key := spanKey{index, 1}
		graph.parents[key], graph.isSampledParent[key] = parentSpan{service: unique.Make("till")}, index >= 500
		graph.children[childSpan{key, spanKey{index, 2}, unique.Make("packer")}] = struct{}{}
	}
	for tenths := 11; tenths < 50; tenths += 2 { // 505 such weights and 500 ones add up to an integer and a half.
		graph.parentWeight = float64(tenths) / 10
		expected := int64(math.Round(500 + float64(505*graph.parentWeight)))
		for range 10 {
			if count := graph.listDependencies(1)[0].CallCount; count != expected {
				t.Fatalf("parent_weight=%v: call_count=%d, expected %d", graph.parentWeight, count, expected)
			}
		}
	}
}
