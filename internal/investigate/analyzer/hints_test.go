package analyzer

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/waittest"
)

func TestTheAnalyzerTakesEachHintOnceAndOnlyAFewAtATime(t *testing.T) {
	transport := rpctest.NewTransport(t, 1)
	findAnalyzer := func(string) (model.Peer, bool) { return transport.Self(), true }
	analyzer, other := NewHints(transport, findAnalyzer), NewHints(rpctest.NewTransport(t, 2), findAnalyzer)
	expected := []string{"a", "b", "c", "d", "e"}
	other.Send("other tenant", "a")
	for _, service := range expected {
		other.Send("tenant", service)
		analyzer.Send("tenant", service)
	}
	waittest.WaitUntil(t, time.Minute, "all hints have arrived", func() bool {
		analyzer.mutex.Lock()
		defer analyzer.mutex.Unlock()
		return len(analyzer.pending) > len(expected)
	})
	first := analyzer.Take("tenant")
	taken := slices.Sorted(slices.Values(slices.Concat(first, analyzer.Take("tenant"))))
	if len(first) != maxTakenCount || !slices.Equal(taken, expected) || analyzer.hasPending("tenant") ||
		!analyzer.hasPending("other tenant") {
		t.Errorf("first=%q, taken=%q, expected %d and then all of %q", first, taken, maxTakenCount, expected)
	}
}
