package investigate

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPartIsLateAfterTwiceTheTimeOfTheQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		detector := stragglerDetector{startTime: time.Now(), quorumCount: 2}
		for second, expected := range []bool{false, false, false, true} {
			time.Sleep(time.Second)
			detector.recordFinish()
			if actual := detector.isLate(); actual != expected {
				t.Errorf("is_late=%t after %d s, expected %t", actual, second+1, expected)
			}
		}
	})
}
