package admission

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallIsLateAfterTwiceTheTimeOfTheQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var usual UsualLatency
		usual.addSample(time.Hour)
		detector := NewStragglerDetector(5, &usual)
		for second, expected := range []bool{false, false, false, false, false, true} {
			time.Sleep(time.Second)
			detector.RecordFinish()
			if actual := detector.IsLate(); actual != expected {
				t.Errorf("is_late=%t after %d s, expected %t", actual, second+1, expected)
			}
		}
	})
}

// The latencies are uniform up to maxLatency, so twice their 75th percentile is 1.5 times that.
func TestSingleCallIsLateAfterTwiceTheUsualLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var latencies UsualLatencies
		random := rand.New(rand.NewPCG(1, 2))
		for _, maxLatency := range []time.Duration{10 * time.Millisecond, time.Second, 10 * time.Millisecond} {
			for range 500 {
				detector := NewStragglerDetector(1, latencies.Get("method", false))
				time.Sleep(time.Duration(random.Int64N(int64(maxLatency))))
				detector.RecordFinish()
			}
			detector := NewStragglerDetector(1, latencies.Get("method", false))
			for _, expected := range []bool{false, true} {
				time.Sleep(maxLatency)
				if actual := detector.IsLate(); actual != expected {
					t.Errorf("max_latency=%s: is_late=%t, expected %t", maxLatency, actual, expected)
				}
			}
		}
	})
}
