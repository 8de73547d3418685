package coverage

import (
	"fmt"
	"math/rand/v2"
	"testing"

	gocmp "github.com/google/go-cmp/cmp"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
)

// drawProcess returns the senders of a process of any kind on one of a few hosts, and perhaps a fact about it.
func drawProcess(random *rand.Rand, number int) (senders []sender, facts []progress.Fact) {
	first := 1000 + random.IntN(1100)
	process := sender{
		host: fmt.Sprint("host-", random.IntN(4)), service: fmt.Sprint("service-", random.IntN(2)), session: fmt.Sprint(number),
		first: first, last: first + random.IntN(700), isClosed: random.IntN(4) == 0, isDeclared: random.IntN(2) == 0,
	}
	if process.isDeclared {
		process.isAnonymous = random.IntN(3) > 0
	} else {
		process.process, process.sharedShardCount, process.isStale = fmt.Sprint("/", number), random.IntN(3), random.IntN(6) == 0
		if kind := progress.FactKind(random.IntN(6)); kind < progress.FactKindCount {
			facts = append(facts, newFact(process.host+process.process, kind, process.last+random.IntN(100)))
		}
	}
	for _, process.signal = range model.Signals {
		if process.interval, process.delay = 5+random.IntN(56), random.IntN(45); random.IntN(4) > 0 {
			senders = append(senders, process)
		}
	}
	return senders, facts
}

// Each service also has a host of its own that stalls at second 1800.
func TestInstanceChurnNeitherFailsNorHidesAStall(t *testing.T) {
	for seed := range uint64(25) {
		random := rand.New(rand.NewPCG(seed, 1))
		var senders []sender
		var facts []progress.Fact
		for number := range 20 {
			processSenders, processFacts := drawProcess(random, number)
			senders, facts = append(senders, processSenders...), append(facts, processFacts...)
		}
		for _, service := range []string{"service-0", "service-1"} {
			senders = append(senders, newRelayed("stalled", model.Traces, 1000, 1800).with(func(s *sender) { s.service = service }))
		}
		cluster := newTestCluster(t, 1, buildLogs(senders))
		cluster.insertFacts(facts...)
		service := cluster.services[0]
		for second := 1900; second < endOfTests; second += 1 + random.IntN(150) {
			snapshot := cluster.sealEpoch(getTime(second))
			derived, derivedOrigins := getWindowCoverage(t, service, snapshot), listOrigins(t, service)
			service.ClearCaches()
			difference := gocmp.Diff(getWindowCoverage(t, service, snapshot), derived) + gocmp.Diff(listOrigins(t, service), derivedOrigins)
			if difference != "" {
				t.Fatalf("seed=%d second=%d: cached views changed the result:\n%s", seed, second, difference)
			}
			stalledCount := 0
			for _, coverage := range derived {
				if coverage.Signal == model.Traces && coverage.UnaccountedCount > 0 && coverage.DeliveredThrough <= getTime(1800) {
					stalledCount++
				}
			}
			if second > 1940 && stalledCount != 2 {
				t.Fatalf("seed=%d second=%d has coverages=%+v, expected the stall in both services", seed, second, derived)
			}
		}
	}
}

func TestSummaryWhoseComputationPanickedIsNotServed(t *testing.T) {
	view := &partitionView{clock: epochClock{Reported: clock{Time: getTime(2000)}}}
	member := view.getInstance([]byte("ledger"), []byte("a"), 1)
	member.declarations = []declaration{{signal: model.SignalCount, carriesService: true}} // An index out of range.
	err := func() (err error) {
		defer func() { err = fmt.Errorf("%v", recover()) }()
		view.getSignalIndex(possibleOrigins)
		t.Fatal("the invalid signal causes no panic")
		return nil
	}()
	member.declarations[0].signal = model.Logs
	if index := view.getSignalIndex(possibleOrigins); len(index.overdue) != 1 {
		t.Errorf("index=%+v after panic=%v, expected the lagging logs", index, err)
	}
}
