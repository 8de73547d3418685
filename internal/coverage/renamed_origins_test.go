package coverage

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/shard"
)

func TestRenamedScrapeContinuesItsOrigin(t *testing.T) {
	newScrape := func(suffix, source string, first, last int) sender {
		return newRelayed("a", model.Metrics, first, last).with(func(s *sender) { s.process, s.gateway = suffix, source })
	}
	logs := newRelayed("a", model.Logs, 0, endOfTests)
	former, renamed := newScrape("", "first", 0, 1800), newScrape("@first", "first", 1805, endOfTests)
	const covered, stalled = "metrics:covered logs:covered", "metrics:lagging@1800 lagging(a@1800) logs:covered"
	checkCompleteness(t, []completenessCase{
		{"an upgrade", []sender{logs, former, renamed}, 2130, covered},
		{"its sender begins to state a source", []sender{logs, newScrape("", "", 0, 1800), renamed}, 2130, covered},
		{
			"two servers", []sender{
				logs, former, renamed, newScrape("", "second", 0, 1800), newScrape("@second", "second", 1805, endOfTests),
			}, 2130, covered,
		},
		{
			"the logs of its host stall", []sender{newRelayed("a", model.Logs, 0, 1840), former, renamed}, 2130,
			"metrics:covered logs:lagging@1840 lagging(a@1840)",
		},
		{"another sender stalls", []sender{logs, newScrape("", "gateway", 0, 1800), renamed}, 2130, stalled},
		{
			"an unnamed sender has stalled before",
			[]sender{logs, newScrape("", "", 0, 1800), newScrape("@first", "first", 1950, endOfTests)}, 2130, stalled,
		},
		{
			"an unnamed sender stalls later",
			[]sender{logs, newScrape("", "", 0, 1800), newScrape("@first", "first", 1000, endOfTests)}, 2130, stalled,
		},
	})
}

func TestScrapeOfAnInstanceSucceedsOnlyAnotherScrape(t *testing.T) {
	newScrape := func(host, suffix string, first, last int) sender {
		return newRelayed(host, model.Metrics, first, last).with(func(s *sender) { s.process, s.gateway = suffix, suffix })
	}
	stalled, running := newRelayed("a", model.Metrics, 0, 1900), newRelayed("b", model.Metrics, 0, endOfTests)
	const silent = "metrics:silent@1900 silent(a@1900) logs:covered"
	checkCompleteness(t, []completenessCase{
		{
			"its own instance stalls", []sender{stalled, newScrape("a", "@first", 1800, endOfTests)}, 2130,
			"metrics:lagging@1900 lagging(a@1900) logs:covered",
		},
		{"another instance stalls", []sender{stalled, running, newScrape("b", "@first", 1800, endOfTests)}, 2130, silent},
		{"a new target starts", []sender{stalled, newScrape("b", "@first", 1800, endOfTests)}, 2130, "metrics:covered logs:covered"},
		{
			"another server takes over",
			[]sender{running, newScrape("b", "@first", 0, 1900), newScrape("b", "@second", 1905, endOfTests)}, 2130,
			"metrics:covered logs:covered",
		},
	})
}

// collectSample returns the progress of one sample at cluster version 4.
func (s sender) collectSample(recordTime int64, header *shard.Header) (result progress.Progress) {
	name := "load"
	if s.isScrape {
		name = "up"
	}
	payload, err := otlp.ConvertJSON(model.Metrics, fmt.Appendf(nil, `{"resourceMetrics":[{"scopeMetrics":[{"metrics":`+
		`[{"name":%q,"gauge":{"dataPoints":[{"timeUnixNano":"%d","asInt":1}]}}]}]}]}`, name, recordTime))
	if err != nil {
		panic(err)
	}
	batch, err := otlp.Decode(payload, otlp.Options{Tenant: "tenant", Signal: model.Metrics})
	if err != nil {
		panic(err)
	}
	for origin := range progress.Collect(batch.Records, progress.Delivery{
		ReceiveTime: header.ReceiveTime, Tick: header.Delivery, MaxTime: header.ReceiveTime,
		TracksSeries: s.isRemoteWrite, TracksOTLPScrapes: !s.isRemoteWrite,
	}).Origins() {
		result = origin.Progress
	}
	return result
}

func TestRemoteWriteAndOTLPMetricsDoNotSucceedEachOther(t *testing.T) {
	newScrape := func(host, suffix string, first, last int) sender {
		return newRelayed(host, model.Metrics, first, last).with(func(s *sender) {
			s.process, s.gateway, s.isRemoteWrite = suffix, suffix, true
		})
	}
	stalled := newRelayed("a", model.Metrics, 0, 1900)
	process := stalled.with(func(s *sender) { s.process = "/7" })
	const covered, silent = "metrics:covered logs:covered", "metrics:silent@1900 silent(a@1900) logs:covered"
	checkCompleteness(t, []completenessCase{
		{
			"a process ID", []sender{process, newScrape("a", "@first", 1800, endOfTests)}, 2130,
			"metrics:lagging@1900 lagging(a/7@1900) logs:covered",
		},
		{"a port", []sender{stalled, newScrape("a:9100", "@first", 1800, endOfTests)}, 2130, silent},
		{"an address and an unnamed server", []sender{stalled, newScrape("10.0.0.1:9100", "", 1800, endOfTests)}, 2130, silent},
		{
			"the scrape stalls", []sender{newScrape("a", "", 0, 1900), newRelayed("b", model.Metrics, 1800, endOfTests)},
			2130, silent,
		},
		{
			"a rollout of a target",
			[]sender{newScrape("a:9100", "@first", 0, 1900), newScrape("b:9100", "@first", 1890, endOfTests)}, 2130, covered,
		},
		{
			"a rollout of a process with both", []sender{
				process, newScrape("a:9100", "@first", 0, 1905),
				newRelayed("b", model.Metrics, 1890, endOfTests), newScrape("b:9100", "@first", 1880, endOfTests),
			}, 2130, covered,
		},
	})
}

func TestScrapesAndOtherMetricsDoNotSucceedEachOther(t *testing.T) {
	asScrape := func(s *sender) { s.isScrape = true }
	asRemoteWrite := func(s *sender) { s.isRemoteWrite = true }
	stalled, started := newRelayed("a", model.Metrics, 0, 1900), newRelayed("10.0.0.1:9100", model.Metrics, 1800, endOfTests)
	const covered, silent = "metrics:covered logs:covered", "metrics:silent@1900 silent(a@1900) logs:covered"
	checkCompleteness(t, []completenessCase{
		{"both by OTLP", []sender{stalled, started.with(asScrape)}, 2130, silent},
		{"both by remote write", []sender{stalled.with(asRemoteWrite), started.with(asScrape).with(asRemoteWrite)}, 2130, silent},
		{"the scrape stalls", []sender{stalled.with(asScrape), started}, 2130, silent},
		{"scrapes of two protocols", []sender{stalled.with(asScrape), started.with(asScrape).with(asRemoteWrite)}, 2130, silent},
		{"a rollout of a target", []sender{stalled.with(asScrape), started.with(asScrape)}, 2130, covered},
	})
}

// The upgrade is finalized at second 1950. Origins record their protocol only from then.
func TestFinalizationOfTheUpgradeKeepsEarlierSuccessors(t *testing.T) {
	trackedTarget := newRelayed("b:9100", model.Metrics, 1955, endOfTests).with(func(s *sender) {
		s.isRemoteWrite, s.isScrape = true, true
	})
	earlierTarget := newRelayed("b:9100", model.Metrics, 1890, 1950)
	for name, testCase := range map[string]struct {
		senders    []sender
		isComplete bool
	}{
		"a target was replaced":   {[]sender{newRelayed("a", model.Metrics, 0, 1900), earlierTarget, trackedTarget}, true},
		"a host stalls later":     {[]sender{newRelayed("a", model.Metrics, 0, 1960), earlierTarget, trackedTarget}, false},
		"the scrape starts later": {[]sender{newRelayed("a", model.Metrics, 0, 1900), trackedTarget}, false},
	} {
		cluster := newClusterAtVersion(t, 3, buildLogs(testCase.senders), model.Version030)
		cluster.sealEpoch(getTime(1950))
		cluster.apply(catalog.Command{RaiseVersion: &catalog.RaiseVersionCommand{}})
		coverage := getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(2130)), "ledger")[0]
		if coverage.Complete != testCase.isComplete {
			t.Errorf("%s: coverage=%+v, expected complete=%t", name, coverage, testCase.isComplete)
		}
	}
}
