package coverage

import (
	"fmt"
	"testing"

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

// newRemoteWriteProgress returns the progress of one sample whose series is tracked, as for remote write.
func newRemoteWriteProgress(recordTime int64, header *shard.Header) (result progress.Progress) {
	payload, err := otlp.ConvertJSON(model.Metrics, fmt.Appendf(nil, `{"resourceMetrics":[{"scopeMetrics":[{"metrics":`+
		`[{"name":"load","gauge":{"dataPoints":[{"timeUnixNano":"%d","asInt":1}]}}]}]}]}`, recordTime))
	if err != nil {
		panic(err)
	}
	batch, err := otlp.Decode(payload, otlp.Options{Tenant: "tenant", Signal: model.Metrics})
	if err != nil {
		panic(err)
	}
	for origin := range progress.Collect(batch.Records, progress.Delivery{
		ReceiveTime: header.ReceiveTime, Tick: header.Delivery, MaxTime: header.ReceiveTime, TracksSeries: true,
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
