// Package simtest runs clusters of whole nodes and an object store in virtual time, on package memnet. The clock
// advances only while every goroutine waits, so computation takes no time and a busy machine changes no timeout.
// The order of goroutines still varies, so a seed repeats the faults, but not the run.
package simtest

import (
	"fmt"
	"os"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
)

const (
	// inProcessVariable makes Run use the present process, as a profiler or a debugger needs. Select one test with it.
	inProcessVariable = "EPOCHSTORE_SIMULATE_IN_PROCESS"
	// stallTimeout is the real time in which the clock must advance by progressInterval.
	stallTimeout, progressInterval = 2 * time.Minute, 100 * time.Millisecond
	// drainDuration lets the timers of libraries and of crashed nodes expire after the test.
	drainDuration = time.Hour
)

// configureRuntime is nil unless the executable is built with buildFlags.
var configureRuntime func(*testing.T)

// startTime is later than the real time, which package variables and the modification times of files have.
// As on a real clock, times are no whole milliseconds, which the store would take for timestamps of low resolution.
var startTime = time.Date(2040, time.March, 6, 12, 0, 0, 123_457, time.UTC)

// Run calls test in virtual time, in parallel with other tests. test can call neither t.Run nor t.Parallel.
//
// It runs in a child process, which repeats TestMain and the test function up to this call. A synctest bubble must not
// use the channels of another one, which it would get from the process's pools and caches.
func Run(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if os.Getenv(inProcessVariable) == "" {
		t.Parallel()
		runChildProcess(t)
		return
	}
	if configureRuntime == nil {
		t.Fatalf("%s needs the build flags=%v", inProcessVariable, buildFlags)
	}
	configureRuntime(t)
	var tickCount atomic.Int64
	go detectStall(t, &tickCount)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(startTime))
		ended := make(chan struct{})
		t.Cleanup(func() {
			t.Logf("virtual_duration=%s", time.Since(startTime).Round(time.Second))
			if panicCount := admission.GetPanicCount(); panicCount > 0 {
				t.Errorf("the nodes have recovered from panic_count=%d", panicCount)
			}
			close(ended)
			time.Sleep(drainDuration)
		})
		go func() {
			for ticks := time.Tick(progressInterval); ; tickCount.Add(1) {
				select {
				case <-ticks:
				case <-ended:
					return
				}
			}
		}()
		test(t)
	})
}

// detectStall runs outside the bubble, and ends the process with the stacks of all goroutines.
func detectStall(t *testing.T, tickCount *atomic.Int64) {
	for {
		previousCount := tickCount.Load()
		select {
		case <-t.Context().Done():
			return
		case <-time.After(stallTimeout):
		}
		if tickCount.Load() == previousCount {
			debug.SetTraceback("all")
			panic(fmt.Sprintf("virtual time has stopped for stall_timeout=%s; look for a goroutine that is running, "+
				"or that waits for a real socket or a channel from outside the bubble", stallTimeout))
		}
	}
}
