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

func TestWideFanOutIsComparedWithItsFirstThird(t *testing.T) {
	for name, test := range map[string]struct{ thirdLatency, expectedDelay time.Duration }{
		"a third has the usual latency": {10 * time.Millisecond, 30 * time.Millisecond},
		"all calls are slow":            {200 * time.Millisecond, 400 * time.Millisecond},
		"no call finishes":              {time.Hour, time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			var usual UsualLatency
			usual.addSample(15 * time.Millisecond)
			detector, elapsed := NewStragglerDetector(12, &usual), time.Duration(0)
			for !detector.IsLate() {
				time.Sleep(10 * time.Millisecond)
				if elapsed += 10 * time.Millisecond; elapsed == test.thirdLatency {
					for range 4 {
						detector.RecordFinish()
					}
				}
			}
			if elapsed != test.expectedDelay {
				t.Errorf("%s: late after %s, expected %s", name, elapsed, test.expectedDelay)
			}
		})
	}
}
