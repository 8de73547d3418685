package scantest

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/admission"
)

// NewControllerWithoutRefusals returns a controller with one processor, whose reads may reserve limitBytes each. The test
// fails if a reservation had to wait or was refused because memory was in use.
func NewControllerWithoutRefusals(t *testing.T, limitBytes int64) *admission.Controller {
	t.Helper()
	registry := prometheus.NewRegistry()
	t.Cleanup(func() {
		families, err := registry.Gather()
		classCount, refusalCount := 0, 0.0
		for _, family := range families {
			for _, metric := range family.GetMetric() {
				if strings.HasSuffix(family.GetName(), "memory_refusals_total") {
					classCount, refusalCount = classCount+1, refusalCount+metric.GetCounter().GetValue()
				}
			}
		}
		if err != nil || classCount == 0 || refusalCount > 0 {
			t.Errorf("refusal_count=%v in class_count=%d err=%v, expected no refusal", refusalCount, classCount, err)
		}
	})
	return admission.NewController(admission.Options{MemoryBytes: 4 * limitBytes, ProcessorCount: 1, Registerer: registry})
}
