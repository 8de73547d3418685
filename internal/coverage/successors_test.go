package coverage

import (
	"testing"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

func TestNewInstanceWithALateFirstWatermarkIsOneSuccessor(t *testing.T) {
	carried := sender{
		host: "b", process: "/7", signal: model.Logs, first: 1880, last: 1880, interval: 5, gateway: "new", source: "new",
	}
	declaring := newDeclaring("new", model.Logs, 1885, endOfTests).with(func(s *sender) { s.session = "declared" })
	sameStream := newDeclaring("new", model.Logs, 1885, endOfTests)
	spans := newRelayed("b", model.Traces, 1885, endOfTests).with(func(s *sender) { s.process = "/7" })
	replaced, stalled := newRelayed("a", model.Logs, 0, 1900), newRelayed("c", model.Logs, 0, 1870)
	direct := carried.with(func(s *sender) { s.gateway, s.source = "b", "" })
	agent := declaring.with(func(s *sender) { s.host = "b" })
	const silent = "logs:silent@1870 silent(c@1870)"
	checkCompleteness(t, []completenessCase{
		{"a new session", []sender{replaced, carried, declaring}, 2130, "logs:covered"},
		{"the same stream", []sender{replaced, carried, sameStream}, 2130, "logs:covered"},
		{"its own agent", []sender{replaced, direct, agent}, 2130, "logs:covered"},
		{"another host stalls beside that", []sender{replaced, stalled, direct, agent}, 2130, silent},
		{"another host stalls", []sender{replaced, stalled, carried, sameStream}, 2130, silent},
		{"another host stalls beside a new session", []sender{replaced, stalled, carried, declaring}, 2130, silent},
		{
			"its process also sends directly", []sender{replaced, stalled, carried, sameStream, spans}, 2130,
			"traces:covered " + silent,
		},
	})
}

func TestShortLivedProcessSucceedsNoStalledOne(t *testing.T) {
	withClosure := func(s *sender) { s.isClosed = true }
	for name, newProcess := range map[string]func(name string, first, last int) sender{
		"sessions": func(name string, first, last int) sender {
			return newDeclaring("a", model.Logs, first, last).with(func(s *sender) { s.session, s.isAnonymous = name, true })
		},
		"hosts": func(name string, first, last int) sender {
			return sender{host: name, signal: model.Logs, first: first, last: last, interval: 10}
		},
	} {
		stopped, job := newProcess("stopped", 0, 1900), newProcess("job", 1920, 1940).with(withClosure)
		for caseName, testCase := range map[string]struct {
			senders    []sender
			isComplete bool
		}{
			"a job has ended":     {[]sender{stopped, job}, false},
			"its next run begins": {[]sender{stopped, job, newProcess("next", 2220, endOfTests)}, false},
			"two restarts":        {[]sender{stopped, job, newProcess("next", 1950, endOfTests)}, true},
			"a restart and a later scale-down": {
				[]sender{stopped, newProcess("next", 1920, 2230).with(withClosure)}, true,
			},
			"a run of the job has crashed": {[]sender{newProcess("crashed", 1620, 1640), job}, true},
		} {
			cluster := newSenderCluster(t, testCase.senders)
			coverage := getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(2240)), "ledger")[0]
			if isComplete := coverage.LaggingCount+coverage.SilentCount == 0; isComplete != testCase.isComplete {
				t.Errorf("%s, %s: coverage=%+v, expected complete=%t", name, caseName, coverage, testCase.isComplete)
			}
		}
	}
}

func TestNewDeclaringGatewaySucceedsNoStalledHost(t *testing.T) {
	newSource := func(name string, host shard.HostHash, first, last int) sender {
		return newDeclaring(name, model.Logs, first, last).with(func(s *sender) { s.carriedHost = host })
	}
	newGateway := func(host shard.HostHash) sender { return newSource("gateway", host, 1915, endOfTests) }
	a, b, c := shard.HashHost("a"), shard.HashHost("b"), shard.HashHost("c")
	stalled, running := newRelayed("a", model.Logs, 0, 1900), newRelayed("b", model.Logs, 0, endOfTests)
	const covered, silent = "logs:covered", "logs:silent@1900 silent(a@1900)"
	checkCompleteness(t, []completenessCase{
		{"it carries several hosts", []sender{stalled, newGateway(shard.SeveralHosts)}, 2130, silent},
		{"it carries one in each batch", []sender{stalled, newGateway(b), newSource("gateway", c, 1940, 1940)}, 2130, silent},
		{"it carries a running host", []sender{stalled, running, newGateway(b)}, 2130, silent},
		{"another gateway carries that", []sender{stalled, newSource("first", b, 0, endOfTests), newGateway(b)}, 2130, silent},
		{"it carries a new host", []sender{stalled, running, newGateway(c)}, 2130, covered},
		{"it later carries another", []sender{stalled, newGateway(c), newSource("gateway", b, 2100, 2100)}, 2130, covered},
		{"it carries the host itself", []sender{stalled, newGateway(a)}, 2130, covered},
	})
}

func TestProcessesOfAnOlderHostSucceedNoStalledHost(t *testing.T) {
	newProcess := func(host, process string, first, last int) sender {
		return newRelayed(host, model.Logs, first, last).with(func(s *sender) { s.process = process })
	}
	stalled, running := newProcess("a", "/1", 0, 1900), newProcess("b", "/1", 0, endOfTests)
	crashed, restarted := newProcess("b", "/1", 0, 1880), newProcess("b", "/2", 1885, endOfTests)
	replacement := newProcess("c", "/1", 1890, endOfTests)
	const covered, silent = "logs:covered", "logs:silent@1900 silent(a/1@1900)"
	checkCompleteness(t, []completenessCase{
		{"a job on a live host", []sender{stalled, running, newProcess("b", "/2", 1910, 1920)}, 2200, silent},
		{"a job on its own host", []sender{stalled, running, newProcess("c", "/2", 2010, 2020)}, 2200, silent},
		{"a restart", []sender{stalled, crashed, restarted}, 2200, silent},
		{"the restart of a sparse logger", []sender{stalled, crashed.withInterval(40), restarted}, 2200, silent},
		{"a restart 15 minutes ago", []sender{stalled, crashed, restarted}, 2900, silent},
		{"the first log without a process", []sender{stalled, running, newProcess("b", "", 1910, endOfTests)}, 2200, silent},
		{"a further process of a live host", []sender{stalled, running, restarted}, 2200, covered},
		{
			"a restart beside a replacement",
			[]sender{stalled, newProcess("b", "/1", 0, 1905), restarted, replacement}, 2200, covered,
		},
		{
			"one restart and one further process",
			[]sender{stalled, crashed, restarted, newProcess("b", "/3", 1890, endOfTests)}, 2200, covered,
		},
		{
			"a host that was vacated earlier",
			[]sender{stalled, newProcess("b", "/1", 0, 1200), newProcess("c", "/1", 1190, endOfTests), restarted}, 2200, covered,
		},
		{
			"a process of the replacement logs only at its start",
			[]sender{stalled, newProcess("a", "/2", 0, 1900), replacement, newProcess("c", "/2", 1900, 1905)}, 2200, covered,
		},
		{
			"a replacement crashes, and the next starts after 3 minutes",
			[]sender{stalled, newProcess("b", "/1", 1900, 1940), newProcess("c", "/1", 2120, endOfTests)}, 2450, covered,
		},
	})
}

func TestReplacementOfAClosedInstanceSucceedsNoOther(t *testing.T) {
	newClosed := func(first, last int) sender {
		return sender{host: "b", signal: model.Logs, first: first, last: last, interval: 5, isClosed: true}
	}
	stopped, replacement := newRelayed("a", model.Logs, 0, 1900), newRelayed("c", model.Logs, 1830, endOfTests)
	checkCompleteness(t, []completenessCase{
		{"one replacement", []sender{stopped, newClosed(0, 1840), replacement}, 2200, "logs:silent@1900 silent(a@1900)"},
		{
			"two replacements", []sender{stopped, newClosed(0, 1840), replacement, newRelayed("d", model.Logs, 1835, endOfTests)},
			2200, "logs:covered",
		},
		{"a job has closed", []sender{stopped, newClosed(1800, 1820), replacement}, 2200, "logs:covered"},
		{"an earlier scale-down", []sender{stopped, newClosed(0, 1600), replacement}, 2200, "logs:covered"},
	})
}
