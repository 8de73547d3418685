// Package sim_test checks clusters of whole nodes in virtual time.
package sim_test

import (
	"context"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/simtest"
	"github.com/epochstore/epochstore/test/fault/history"
	"github.com/epochstore/epochstore/test/fault/workload"
)

const maxStaleness = 10 * time.Second

// checkedLoad is writers and pinned readers whose history is recorded.
type checkedLoad struct {
	t           *testing.T
	cluster     *simtest.Cluster
	historyPath string
	recorder    *history.Recorder
	stop        func()
}

func startLoad(t *testing.T, cluster *simtest.Cluster, options workload.Options) *checkedLoad {
	load := &checkedLoad{t: t, cluster: cluster, historyPath: filepath.Join(t.TempDir(), "history.jsonl")}
	var err error
	load.recorder, err = history.NewRecorder(load.historyPath)
	requireSuccess(t, err)
	options.URLs, options.Transport = cluster.ListURLs(), cluster.Transport
	clients, err := workload.New(options, load.recorder)
	requireSuccess(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { clients.Run(ctx) })
	load.stop = func() {
		cancel()
		running.Wait()
	}
	return load
}

// runFault returns when the cluster has recovered from inject. Snapshots may be stale until then.
func (l *checkedLoad) runFault(description string, inject func()) {
	l.t.Helper()
	start := l.recorder.GetElapsed()
	l.t.Logf("%s: %s", formatClock(), description)
	inject()
	l.cluster.WaitUntilHealthy()
	l.recorder.Record(history.Event{Start: start, Fault: &history.Fault{Description: description}})
}

// checkHistory ends the load. It fails the test unless each acknowledged batch is stored exactly once, each snapshot
// has a prefix of each stream and is fresh outside faults, and each repeated read under a pin is identical.
func (l *checkedLoad) checkHistory() history.Report {
	l.t.Helper()
	l.stop()
	requireSuccess(l.t, l.recorder.Close())
	events, err := history.ReadFile(l.historyPath)
	requireSuccess(l.t, err)
	report := history.Check(events, maxStaleness)
	if l.t.Log(report); len(report.Violations) > 0 {
		l.t.Fail()
	}
	return report
}

// formatClock returns the virtual time of day, as the nodes log it.
func formatClock() string { return time.Now().UTC().Format("15:04:05.000") }

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
