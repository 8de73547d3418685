package coverage

import (
	"testing"

	"github.com/epochstore/epochstore/internal/model"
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
