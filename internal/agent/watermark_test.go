package agent

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
)

func TestWatermarkFollowsTheSlowestProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 10 * time.Second
		tracker := newWatermarkTracker(delay, newProcessList())
		tracker.clock.observeTime(time.Now())
		for _, step := range []struct {
			name        string
			elapsed     time.Duration
			processLags map[string]time.Duration
			expectedLag time.Duration
		}{
			{"other processes may not have sent yet", 0, map[string]time.Duration{"a": 0}, progress.LatenessBound},
			{"one current process", 5 * time.Minute, map[string]time.Duration{"a": 0}, delay},
			{"one late process", time.Minute, map[string]time.Duration{"a": 0, "b": 40 * time.Second},
				50 * time.Second},
			{"an old record", 0, map[string]time.Duration{"b": time.Hour}, 50 * time.Second},
			{"one idle process", 5 * time.Minute, map[string]time.Duration{"a": 0}, progress.LatenessBound},
			{"the idle process is forgotten", processRetention, map[string]time.Duration{"a": 0}, delay},
			{"a record of tomorrow", time.Minute, map[string]time.Duration{"a": -model.Day}, delay},
			{"no process", 2 * processRetention, nil, progress.LatenessBound},
		} {
			time.Sleep(step.elapsed)
			for key, lag := range step.processLags {
				tracker.observeRequest(map[string]int64{key: time.Now().Add(-lag).UnixNano()})
			}
			if lag := time.Since(time.Unix(0, tracker.advanceWatermark())); lag != step.expectedLag {
				t.Errorf("%s: lag=%s, expected %s", step.name, lag, step.expectedLag)
			}
		}
	})
}

func TestStallOfTheAgentHoldsTheWatermark(t *testing.T) {
	for stallDuration, isHeld := range map[time.Duration]bool{maxStallDuration: false, 200 * time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			tracker := newWatermarkTracker(DefaultWatermarkDelay, newProcessList())
			tracker.clock.observeTime(time.Now())
			tracker.observeRunning()
			previous := tracker.advanceWatermark()
			time.Sleep(stallDuration)
			for elapsed := time.Duration(0); elapsed <= watermarkHold; elapsed += time.Second {
				// A heartbeat can precede the first observeRunning after the stall.
				if actual, expected := tracker.advanceWatermark() == previous, isHeld && elapsed < watermarkHold; actual != expected {
					t.Fatalf("stall_duration=%s: is_held=%t after %s, expected %t", stallDuration, actual, elapsed, expected)
				}
				tracker.observeRunning()
				time.Sleep(time.Second)
			}
		})
	}
}

func TestRestartHoldsTheWatermarkUntilGRPCClientsHaveReconnected(t *testing.T) {
	for downtime, expectedHold := range map[time.Duration]time.Duration{
		time.Second: watermarkHold + time.Second, 100 * time.Second: watermarkHold + 100*time.Second,
		model.Day: watermarkHold + maxReconnectDelay,
	} {
		directory := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			startRun := func() *spool {
				tracker := newWatermarkTracker(DefaultWatermarkDelay, newProcessList())
				queue, err := openSpool(directory+"/logs", "host", testLimitBytes, tracker, slog.Default())
				if err != nil {
					t.Fatal(err)
				}
				holdAfterRestart([]*spool{queue})
				tracker.clock.observeTime(time.Now())
				return queue
			}
			first := startRun()
			if first.tracker.advanceWatermark() == 0 {
				t.Error("the first run holds its watermark")
			}
			time.Sleep(time.Hour)
			first.observeRunning()
			time.Sleep(downtime)
			shortRun := startRun() // It ends before any gRPC client has reconnected.
			shortRun.observeRunning()
			if err := shortRun.append(batchHeader{}, []byte("from an HTTP client"), nil); err != nil {
				t.Fatal(err)
			}
			second, restartTime := startRun(), time.Now()
			second.holdWatermark() // A refusal must not shorten the hold.
			for second.tracker.advanceWatermark() == 0 {
				time.Sleep(time.Second)
			}
			if hold := time.Since(restartTime); hold != expectedHold {
				t.Errorf("downtime=%s: hold=%s, expected %s", downtime, hold, expectedHold)
			}
		})
	}
}

func TestOneFastClockDoesNotAdvanceTheWatermark(t *testing.T) {
	for _, storeOffset := range []time.Duration{-model.Day, -30 * time.Minute, model.Day} {
		synctest.Test(t, func(t *testing.T) {
			tracker := newWatermarkTracker(time.Second, newProcessList())
			if watermark := tracker.advanceWatermark(); watermark != 0 {
				t.Errorf("watermark=%d before the time of the store is known, expected 0", watermark)
			}
			tracker.clock.observeTime(time.Now().Add(storeOffset))
			time.Sleep(time.Hour)
			tracker.observeRequest(map[string]int64{"a": time.Now().Add(model.Day).UnixNano()})
			limit := time.Now().Add(min(storeOffset, 0))
			if lag := limit.Sub(time.Unix(0, tracker.advanceWatermark())); lag < 0 || lag > time.Second {
				t.Errorf("store_offset=%s: the watermark is %s behind the slower clock, expected 0 to 1s",
					storeOffset, lag)
			}
		})
	}
}

func TestMaxRecordTime(t *testing.T) {
	const skew = 3 * time.Hour
	for _, testCase := range []struct {
		name           string
		storeOffsets   []time.Duration // From this host's clock, in the order of the answers.
		expectedOffset time.Duration
	}{
		{"one node is behind", []time.Duration{0, -skew}, 0},
		{"this host is ahead", []time.Duration{-skew, -skew}, -skew},
		{"this host is behind", []time.Duration{skew}, skew},
		{"one node was ahead", []time.Duration{skew, 0}, 0},
	} {
		var clock storeClock
		for _, offset := range testCase.storeOffsets {
			clock.observeTime(time.Now().Add(offset))
		}
		offset := (time.Until(time.Unix(0, clock.getMaxRecordTime())) - maxClockSkew).Round(time.Minute)
		if offset != testCase.expectedOffset {
			t.Errorf("%s: offset=%s, expected %s", testCase.name, offset, testCase.expectedOffset)
		}
	}
}

func TestDefaultWatermarkPassesNoLateRecord(t *testing.T) {
	sendNow := func(tracker *watermarkTracker, key string) {
		tracker.observeRequest(map[string]int64{key: time.Now().UnixNano()})
	}
	for _, testCase := range []struct {
		name string
		// runSecond simulates the late process for one second of an agent that runs for 5 minutes.
		runSecond   func(second int, logs, traces *watermarkTracker)
		maxLateness time.Duration
	}{
		{"a process that has never sent", func(int, *watermarkTracker, *watermarkTracker) {}, progress.ReorderBound},
		{
			"a process that has sent only spans",
			func(_ int, _, traces *watermarkTracker) { sendNow(traces, "late") }, progress.LatenessBound,
		},
		{
			"a process that has logged 110 s ago",
			func(second int, logs, _ *watermarkTracker) {
				if second == 190 {
					sendNow(logs, "late")
				}
			}, progress.LatenessBound,
		},
		{
			"a Collector that was refused 49 s ago",
			func(second int, logs, _ *watermarkTracker) {
				if second == 251 {
					logs.holdWatermark()
				}
			}, 2 * progress.ReorderBound,
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			processes := newProcessList()
			logs := newWatermarkTracker(DefaultWatermarkDelay, processes)
			traces := newWatermarkTracker(DefaultWatermarkDelay, processes)
			logs.clock.observeTime(time.Now())
			for second := 1; second <= 300; second++ {
				time.Sleep(time.Second)
				sendNow(logs, "current")
				testCase.runSecond(second, logs, traces)
				logs.advanceWatermark()
			}
			if age := time.Since(time.Unix(0, logs.advanceWatermark())); age != testCase.maxLateness {
				t.Errorf("%s: the watermark has age=%s, expected %s", testCase.name, age, testCase.maxLateness)
			}
		})
	}
}
