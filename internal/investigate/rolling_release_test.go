package investigate

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/semconv"
)

// rollingRelease replaces six instances of payments one by one, from -480 s.
type rollingRelease struct {
	*testTelemetry
	duration float64
	// isConfined gives the fault to v2 alone. Otherwise all versions get it halfway through the rollout.
	isConfined bool
}

// drawInstance returns the instance that handles a request at seconds, and whether it has the fault.
func (r rollingRelease) drawInstance(seconds float64) (_ testInstance, isFaulty bool) {
	instance := testInstance{service: "payments", index: r.IntN(6)}
	if seconds >= -480+r.duration*float64(instance.index)/6 {
		instance.index, instance.version = instance.index+6, "v2"
	}
	return instance, selectValue(r.isConfined, instance.version == "v2", seconds > -480+r.duration/2)
}

func (r rollingRelease) addSkippedStep() {
	for seconds := range r.generateTimes(-1500, 0, 6) {
		instance, isFaulty := r.drawInstance(seconds)
		if r.addLog(instance, seconds, "request received", false); !isFaulty {
			r.addLog(instance, seconds, "ledger entry written", false)
		}
	}
}

func (r rollingRelease) addLostRequests() {
	for seconds := range r.generateTimes(-1200, 0, 8) {
		if instance, isFaulty := r.drawInstance(seconds); !isFaulty || r.IntN(10) == 0 {
			r.addRequest(seconds, testHop{testInstance: instance})
		}
	}
}

func (r rollingRelease) addQueueDelay() {
	for seconds := range r.generateTimes(-1500, -0.1, 2) {
		instance, isFaulty := r.drawInstance(seconds)
		sendTime := seconds - selectValue(isFaulty, 30, 0.05)
		producer := r.addSpan(testInstance{service: "orders"}, nil,
			blocktest.Row{"name": "publish", "kind": semconv.KindProducer}, sendTime-0.005, sendTime)
		r.addSpan(instance, producer, blocktest.Row{"name": "process", "kind": semconv.KindConsumer}, seconds, seconds+0.02)
	}
}

func (r rollingRelease) addRejectedCalls() {
	for seconds := range r.generateTimes(-1000, 0, 4) {
		instance, isFaulty := r.drawInstance(seconds)
		fraud := r.drawHop("fraud", 6, 0)
		fraud.status = selectValue(isFaulty && r.Float64() < 0.4, 400, 200)
		r.addRequest(seconds, testHop{testInstance: instance}, fraud)
	}
}

func TestAnalyzeBlamesARollingReleaseOnlyIfItAloneHasTheFault(t *testing.T) {
	for name, test := range map[string]struct {
		addRecords      func(rollingRelease)
		unconfinedCause string
	}{
		"skipped step":   {rollingRelease.addSkippedStep, paymentsCause},
		"lost requests":  {rollingRelease.addLostRequests, "payments traffic map[]"},
		"queue delay":    {rollingRelease.addQueueDelay, paymentsCause},
		"rejected calls": {rollingRelease.addRejectedCalls, "fraud service map[]"},
	} {
		for seed, duration := range []float64{60, 180, 180, 400} {
			for _, isConfined := range []bool{true, false} {
				if !isConfined && seed%2 == 0 {
					continue
				}
				t.Run(fmt.Sprint(name, " ", duration, " ", isConfined), func(t *testing.T) {
					t.Parallel()
					data := &testTelemetry{Rand: rand.New(rand.NewPCG(uint64(seed), 0))}
					test.addRecords(rollingRelease{data, duration, isConfined})
					checkCauses(t, data.analyze(t, Request{Service: "payments"}),
						selectValue(isConfined, "payments release map[service.version:v2]", test.unconfinedCause))
				})
			}
		}
	}
}
