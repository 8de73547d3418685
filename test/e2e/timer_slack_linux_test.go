package e2e

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
)

func TestEveryServerThreadHasTheTimerSlack(t *testing.T) {
	t.Parallel()
	if inherited, _ := os.ReadFile("/proc/self/timerslack_ns"); string(inherited) != "50000\n" {
		t.Skipf("the server keeps an inherited timerslack_ns=%q", inherited)
	}
	cluster, _ := devclustertest.Start(t, devcluster.Options{Directory: t.TempDir(), NodeCount: 3}, fastObjectStore)
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", cluster.Nodes[0].PID))
	requireNoError(t, err)
	for _, thread := range threads {
		slack, err := os.ReadFile(fmt.Sprintf("/proc/%s/timerslack_ns", thread.Name()))
		if errors.Is(err, os.ErrPermission) {
			t.Skip("reading the timer slack of another process needs CAP_SYS_NICE")
		}
		requireNoError(t, err)
		if actual := strings.TrimSpace(string(slack)); actual != "1000000" {
			t.Errorf("thread=%s has timerslack_ns=%s, expected 1000000", thread.Name(), actual)
		}
	}
}
