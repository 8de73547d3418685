package main

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/client"
)

func TestMixHasEveryKindAtItsShareDuringAWideFault(t *testing.T) {
	load, wideFaults := planWideWorkload(t)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(wideFaults[0].start.Add(time.Minute)))
		generator, counts := newRequestGenerator(load), map[string]int{}
		earlierRound := round{measurements: []measurement{{result: client.Investigation{Snapshot: "old"}}}}
		for _, request := range generator.drawMixedRequests(200, earlierRound) {
			counts[request.kind]++
			required := generator.truth.getExpectation(request, time.Now()).required
			if (request.kind == "earlier incident" || request.kind == "fleet-wide") && len(required) == 0 {
				t.Errorf("request=%+v requires no cause", request)
			}
			if (request.kind == "old snapshot") != (request.Snapshot == "old") {
				t.Errorf("request of kind=%q has snapshot=%q", request.kind, request.Snapshot)
			}
		}
		for _, entry := range requestMix {
			if counts[entry.kind] != 2*entry.percent {
				t.Errorf("kind=%q has request_count=%d of 200, expected %d%%", entry.kind, counts[entry.kind],
					entry.percent)
			}
		}
	})
}

func TestUnrelatedSymptomsAreOfDistinctHealthyServices(t *testing.T) {
	load, err := planWorkload(t, "--window 3m")
	if err != nil {
		t.Fatal(err)
	}
	generator, isSeen := newRequestGenerator(load), map[string]bool{}
	for _, request := range generator.drawUnrelatedSymptoms(200) {
		if isSeen[request.Service] || request.Symptom.IsZero() ||
			len(generator.truth.faultsByService[request.Service]) > 0 {
			t.Errorf("request=%+v repeats a service, names no symptom or has a fault in its scope", request)
		}
		isSeen[request.Service] = true
	}
}
