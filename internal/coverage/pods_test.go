package coverage

import (
	"testing"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
)

type podCase struct {
	senders  []sender
	facts    []progress.Fact
	expected [2]string // For seconds 1700 to 2000, and 2100 to 2200.
}

func checkPodCases(t *testing.T, testCases map[string]podCase) {
	t.Helper()
	for name, testCase := range testCases {
		cluster := newSenderCluster(t, testCase.senders)
		cluster.insertFacts(testCase.facts...)
		cluster.sealEpoch(getTime(1950))
		cluster.readCoverage(model.Traces, 0, 1) // The next view is derived.
		cluster.sealEpoch(getTime(2400))
		actual := [2]string{cluster.readCoverage(model.Traces, 1700, 2000), cluster.readCoverage(model.Traces, 2100, 2200)}
		if actual != testCase.expected {
			t.Errorf("%s: coverage=%q, expected %q", name, actual, testCase.expected)
		}
	}
}

var (
	bothCovered, bothLagging          = [2]string{"estimated", "estimated"}, [2]string{"lagging", "lagging"}
	bothUnaccounted, firstUnaccounted = [2]string{"unaccounted", "unaccounted"}, [2]string{"unaccounted", "estimated"}
)

func TestRunningPodThatDeliversUnderAnotherNameDoesNotLag(t *testing.T) {
	sibling, pod := newRelayed("ledger-0", model.Traces, 0, endOfTests), newRelayed("ledger-1", model.Traces, 0, endOfTests)
	facts := []progress.Fact{newFact("ledger-0", progress.FactRunning, 0), newFact("ledger-1", progress.FactRunning, 1800)}
	checkPodCases(t, map[string]podCase{
		"behind an agent":    {[]sender{sibling, newDeclaring("node-b", model.Traces, 0, endOfTests)}, facts, bothCovered},
		"as another service": {[]sender{sibling, pod.with(func(s *sender) { s.service = "canary" })}, facts, bothCovered},
		"it stalls":          {[]sender{sibling, pod.with(func(s *sender) { s.last = 1900 })}, facts, bothLagging},

		"it ends at once":        {[]sender{sibling}, append(facts[:2:2], newFact("ledger-1", progress.FactEnded, 1810)), bothCovered},
		"it delivers":            {[]sender{newRelayed("ledger-1", model.Traces, 1850, endOfTests), sibling}, facts, bothCovered},
		"another workload":       {[]sender{sibling}, []progress.Fact{facts[0], newFact("tax-1", progress.FactRunning, 1800)}, bothCovered},
		"its service pauses":     {[]sender{sibling.withInterval(100)}, facts, bothCovered},
		"instances name no pods": {[]sender{newRelayed("a", model.Traces, 0, endOfTests)}, facts, bothCovered},
	})
}

func TestFactSelectsOnlyThePodOfItsNamespace(t *testing.T) {
	newPod := func(namespace string) []sender {
		return []sender{newRelayed("ledger-0", model.Traces, 0, 1900).with(func(s *sender) { s.process, s.namespace = "/app", namespace })}
	}
	newFactIn := func(namespace, name string, kind progress.FactKind, second int) progress.Fact {
		fact := newFact(name, kind, second)
		fact.Namespace = progress.HashNamespace([]byte(namespace))
		return fact
	}
	deleted, observed := newFactIn("staging", "ledger-0", progress.FactObservedEnded, 1905), newFactIn("shop", "ledger-0", progress.FactObserved, 2390)
	unlisted := []progress.Fact{newFactIn("staging", "ledger-0"+"target-1", progress.FactUnlisted, 1905), newScrape("target-1", 1905)}
	checkPodCases(t, map[string]podCase{
		"its namesake is deleted":   {newPod("shop"), []progress.Fact{deleted}, bothUnaccounted},
		"its namesake is unlisted":  {newPod("shop"), unlisted, bothUnaccounted},
		"a container of that exits": {newPod("shop"), []progress.Fact{observed, newFactIn("staging", "ledger-0/app", progress.FactObservedEnded, 2390)}, bothLagging},
		"it is deleted":             {newPod("staging"), []progress.Fact{deleted, observed}, bothCovered},
		"it is unlisted":            {newPod("staging"), unlisted, bothCovered},
		"it states no namespace":    {newPod(""), []progress.Fact{deleted}, bothCovered},
		"either pod can be it":      {newPod(""), []progress.Fact{deleted, observed}, bothLagging},
		"the fact states none":      {newPod("shop"), []progress.Fact{newFact("ledger-0", progress.FactEnded, 1905)}, bothCovered},
	})
}

// The scrape at second 1850 has failed, and the pod has its last record at second 1900.
func TestPodEndsAtTheFirstScrapeAfterAFailure(t *testing.T) {
	pod := []sender{newRelayed("ledger-0", model.Traces, 0, 1900)}
	newScrapes := func(target string, first, last int) []progress.Fact {
		facts := []progress.Fact{newFact("ledger-0", progress.FactObserved, 1835), newFact("ledger-0"+"target-1", progress.FactUnlisted, 1850)}
		for second := first; second <= last; second += 15 {
			facts = append(facts, newScrape(target, second))
		}
		return facts
	}
	checkPodCases(t, map[string]podCase{
		"scrapes resume at once":     {pod, newScrapes("target-1", 1910, 2390), bothCovered},
		"it can have run for longer": {pod, newScrapes("target-1", 2050, 2390), firstUnaccounted},
		"its series can follow":      {pod, newScrapes("target-1", 2050, 2050), bothUnaccounted},
		"it is listed again":         {pod, append(newScrapes("target-1", 2050, 2390), newFact("ledger-0", progress.FactObserved, 2380)), bothLagging},
		"only another target is up":  {pod, newScrapes("target-2", 1910, 2390), bothUnaccounted},
	})
}

func TestEachInstanceOfAReusedNameHasItsOwnEnd(t *testing.T) {
	newProcess := func(process string, first, last int) sender {
		return newRelayed("ledger-0", model.Traces, first, last).with(func(s *sender) { s.process, s.interval = process, 1 })
	}
	newEnds := func(seconds ...int) (facts []progress.Fact) {
		for _, second := range seconds {
			facts = append(facts, newFact("ledger-0", progress.FactEnded, second))
		}
		return facts
	}
	first, last := newProcess("/1", 1500, 1800), newProcess("/3", 1910, 2050)
	checkPodCases(t, map[string]podCase{
		"two ends":                  {[]sender{first, last}, newEnds(1800, 2050), bothCovered},
		"three ends":                {[]sender{newProcess("/1", 1200, 1500), newProcess("/2", 1520, 1900), last}, newEnds(1500, 1900, 2050), bothCovered},
		"the first had a backlog":   {[]sender{first, last}, newEnds(1900, 2050), firstUnaccounted},
		"the last had a backlog":    {[]sender{first, newProcess("/3", 1810, 1950)}, newEnds(1800, 2050), firstUnaccounted},
		"the last has no records":   {[]sender{first}, newEnds(1800, 2050), firstUnaccounted},
		"both are of the first pod": {[]sender{first, last}, newEnds(2050), firstUnaccounted},
	})
}
