package coverage

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

// getTime converts the seconds in which the tests state times to Unix nanoseconds.
func getTime(seconds int) int64 { return int64(1_800_000_000+seconds) * int64(time.Second) }

func getSeconds(timeNanos int64) int64 { return (timeNanos - getTime(0)) / int64(time.Second) }

// sender describes a stream that sends one batch with one record every interval seconds in [first, last].
type sender struct {
	source, session, service string
	signal                   model.Signal
	first, last, interval    int
	isDeclared, isClosed     bool
	delay                    int  // From a record's time to its receive time.
	isBackfill               bool // All batches are received at first+delay.
	isHeartbeat              bool
	sharedShardCount         int // If set, the batches rotate over the shared sources of this many shards.
}

// listHeaders returns the logs of four shards.
func listHeaders(senders []sender) [][]*shard.Header {
	headers := make([][]*shard.Header, 4)
	for _, s := range senders {
		for number, second := 0, s.first; second <= s.last; number, second = number+1, second+s.interval {
			header := &shard.Header{
				Stream: model.StreamKey{Tenant: "tenant", Source: s.source, Session: s.session, Signal: s.signal}, ReceiveTime: getTime(second + s.delay),
				Watermark: getTime(second), IsDeclared: s.isDeclared, IsClosed: s.isClosed && second+s.interval > s.last,
			}
			if s.isBackfill {
				header.ReceiveTime = getTime(s.first + s.delay)
			}
			if !s.isHeartbeat {
				header.Times, header.Services = model.TimeRange{Start: getTime(second), End: getTime(second) + 1}, []string{cmp.Or(s.service, "ledger")}
			}
			shardIndex := 0
			if header.IsShared = s.sharedShardCount > 0; header.IsShared {
				shardIndex = number % s.sharedShardCount
				header.Stream.Source = fmt.Sprint("shared-", shardIndex)
			}
			header.Index = uint64(len(headers[shardIndex]) + 1)
			headers[shardIndex] = append(headers[shardIndex], header)
		}
	}
	return headers
}

// newSenderCluster returns three nodes and a snapshot of all batches of senders. The last shard reported at
// lastShardReportedAt, and the others at sealedAt.
func newSenderCluster(t *testing.T, senders []sender, sealedAt, lastShardReportedAt int) (*testCluster, catalog.Snapshot) {
	t.Helper()
	now := getTime(sealedAt)
	epoch := &catalog.Epoch{SealedAt: now, ReportedAt: []int64{now, now, now, getTime(lastShardReportedAt)}}
	var logs []shard.History
	for _, headers := range listHeaders(senders) {
		logs, epoch.Cuts = append(logs, shard.History{Base: shard.NewTable(), Headers: headers}), append(epoch.Cuts, uint64(len(headers)))
	}
	return newTestCluster(t, 3, logs), catalog.Snapshot{Tenant: "tenant", Epoch: epoch}
}

func listStreams(t *testing.T, service *Service, snapshot catalog.Snapshot, filter Filter) []Stream {
	t.Helper()
	streams, err := service.ListStreams(t.Context(), snapshot, filter)
	if err != nil {
		t.Fatal(err)
	}
	return streams
}

// testWindow is the window of all completeness tests. Their epochs are sealed at 2010.
var testWindow = model.TimeRange{Start: getTime(1700), End: getTime(2000)}

func getWindowCoverage(t *testing.T, service *Service, snapshot catalog.Snapshot, services ...string) string {
	t.Helper()
	coverages, err := service.GetWindowCoverage(t.Context(), snapshot, services, testWindow)
	if err != nil {
		t.Fatal(err)
	}
	return formatCoverage(coverages)
}

func formatCoverage(coverages []Coverage) string {
	var words []string
	for _, coverage := range coverages {
		words = append(words, fmt.Sprintf("%s:%t@%d", coverage.Signal, coverage.Complete, getSeconds(coverage.CoveredThrough)))
		for _, source := range coverage.Lagging {
			words = append(words, fmt.Sprintf("lagging(%s@%d)", source.Source, getSeconds(source.Watermark)))
		}
		for _, source := range coverage.Ended {
			words = append(words, fmt.Sprintf("ended(%s@%d)", source.Source, getSeconds(source.Watermark)))
		}
	}
	return strings.Join(words, " ")
}

func TestWindowCompleteness(t *testing.T) {
	declared := func(source string, signal model.Signal, first, last int) sender {
		return sender{source: source, signal: signal, first: first, last: last, interval: 10, isDeclared: true}
	}
	estimated := func(source string, signal model.Signal, last, interval int) sender {
		return sender{source: source, signal: signal, first: last - 10*interval, last: last, interval: interval}
	}
	with := func(s sender, change func(*sender)) sender {
		change(&s)
		return s
	}
	delayed := func(s sender, delay int) sender { return with(s, func(s *sender) { s.delay = delay }) }
	irregular := func(last int) []sender { // Intervals of 8 s, then of 2 s.
		return []sender{estimated("a", model.Logs, last-6, 8), {source: "a", signal: model.Logs, first: last - 4, last: last, interval: 2}}
	}
	shared := func(service string, signal model.Signal, last int) sender {
		return sender{service: service, signal: signal, first: 1000, last: last, interval: 10, sharedShardCount: 4}
	}
	metrics, logs := declared("a", model.Metrics, 0, 2000), declared("a", model.Logs, 0, 2000)
	testCases := []struct {
		name       string
		senders    []sender
		reportedAt int
		expected   string
	}{
		{"watermarks at the end", []sender{metrics, logs}, 2010, "metrics:true@2000 logs:true@2000"},
		{"logs 40 s behind", []sender{metrics, declared("a", model.Logs, 0, 1960)}, 2010, "metrics:true@2000 logs:false@1960 lagging(a@1960)"},
		{
			"replay through a checkpoint", []sender{{source: "a", signal: model.Logs, first: 1999 - 2*checkpointInterval, last: 1999, interval: 1, isDeclared: true}},
			2010, "logs:false@1999 lagging(a@1999)",
		},
		{"another shard is cut off", []sender{logs}, 1990, "logs:false@1990"},
		{"another service lags", []sender{logs, with(declared("b", model.Logs, 0, 1900), func(s *sender) { s.service = "other" })}, 2010, "logs:true@2000"},
		{"closed source", []sender{logs, with(declared("b", model.Logs, 0, 1800), func(s *sender) { s.isClosed = true })}, 2010, "logs:true@2000 ended(b@1800)"},
		{"silent source", []sender{logs, declared("b", model.Logs, 0, 800)}, 2010, "logs:false@800 lagging(b@800)"},
		{"source silent for over 15 minutes", []sender{logs, declared("b", model.Logs, 0, 790)}, 2010, "logs:true@2000"},
		{"source that sends 20 minutes behind", []sender{logs, delayed(declared("b", model.Logs, 0, 700), 1300)}, 2010, "logs:false@700 lagging(b@700)"},
		{"source that stopped 20 minutes behind", []sender{logs, delayed(declared("b", model.Logs, 0, 700), 1190)}, 2010, "logs:true@2000"},
		{"backfill of an old source", []sender{logs, with(delayed(declared("b", model.Logs, 0, 700), 2005), func(s *sender) { s.isBackfill = true })}, 2010, "logs:true@2000"},
		{"declared stream of a live source never expires", []sender{metrics, declared("a", model.Logs, 0, 100)}, 2010, "metrics:true@2000 logs:false@100 lagging(a@100)"},
		{"estimated stream of a live source expires", []sender{metrics, estimated("a", model.Logs, 100, 10)}, 2010, "metrics:true@2000 logs:true@2000"},
		{"source that starts after the window", []sender{metrics, logs, declared("b", model.Metrics, 2000, 2000)}, 2010, "metrics:true@2000 logs:true@2000"},
		{"new source without logs", []sender{metrics, logs, declared("b", model.Metrics, 1900, 2000)}, 2010, "metrics:true@2000 logs:false@1900 lagging(b@1900)"},
		{"source without logs for 2 minutes", []sender{metrics, logs, declared("b", model.Metrics, 1880, 2000)}, 2010, "metrics:true@2000 logs:true@2000"},
		{
			"new source with log heartbeats",
			[]sender{metrics, logs, declared("b", model.Metrics, 1900, 2000), with(declared("b", model.Logs, 1900, 2000), func(s *sender) { s.isHeartbeat = true })},
			2010, "metrics:true@2000 logs:true@2000",
		},
		{"estimated and idle within its cadence", []sender{metrics, estimated("a", model.Logs, 1960, 60)}, 2010, "metrics:true@2000 logs:true@2000"},
		{"irregular and idle", append(irregular(1975), metrics), 2010, "metrics:true@2000 logs:true@2000"},
		{"regular and idle for as long", []sender{metrics, estimated("a", model.Logs, 1975, 8)}, 2010, "metrics:true@2000 logs:false@1975 lagging(a@1975)"},
		{"irregular and 40 s behind", append(irregular(1960), metrics), 2010, "metrics:true@2000 logs:false@1960 lagging(a@1960)"},
		{"estimated and behind its cadence", []sender{metrics, estimated("a", model.Logs, 1960, 5)}, 2010, "metrics:true@2000 logs:false@1960 lagging(a@1960)"},
		{
			"one outage is not a cadence", []sender{metrics, estimated("a", model.Logs, 1000, 5), {source: "a", signal: model.Logs, first: 1955, last: 1960, interval: 5}},
			2010, "metrics:true@2000 logs:false@1960 lagging(a@1960)",
		},
		{"recently superseded session", []sender{with(declared("a", model.Logs, 0, 1900), func(s *sender) { s.session = "old" }), logs}, 2010, "logs:false@1900 lagging(a@1900)"},
		{"ended session", []sender{with(declared("a", model.Logs, 0, 1890), func(s *sender) { s.session = "old" }), logs}, 2010, "logs:true@2000"},
		{"shared sources count together", []sender{shared("", model.Logs, 2000)}, 2010, "logs:true@2000"},
		{
			"one service lags in the shared sources", []sender{shared("", model.Metrics, 2000), shared("", model.Logs, 1960), shared("other", model.Logs, 2000)},
			2010, "metrics:true@2000 logs:false@1960 lagging(shared-0@1960)",
		},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			cluster, snapshot := newSenderCluster(t, testCase.senders, 2010, testCase.reportedAt)
			if actual := getWindowCoverage(t, cluster.services[1], snapshot, "ledger"); actual != testCase.expected {
				t.Errorf("coverage is %q, expected %q", actual, testCase.expected)
			}
		})
	}
}

func TestCoverageDependsOnlyOnEpoch(t *testing.T) {
	senders := []sender{
		{source: "a", signal: model.Logs, last: 1960, interval: 10, isDeclared: true},
		{source: "b", service: "other", signal: model.Metrics, last: 1800, interval: 10, isDeclared: true, isClosed: true},
		{signal: model.Metrics, first: 1000, last: 1900, interval: 10, sharedShardCount: 4},
	}
	const expected = "metrics:false@1900 lagging(shared-2@1900) logs:false@1960 lagging(a@1960) metrics:true@2000 ended(b@1800)"
	cluster, snapshot := newSenderCluster(t, senders, 2010, 2010)
	// Each view derives from that of an earlier cut.
	for cut := range snapshot.Epoch.Cuts[0] {
		earlier := *snapshot.Epoch
		earlier.Cuts = []uint64{cut, 0, 0, 0}
		getWindowCoverage(t, cluster.services[0], catalog.Snapshot{Tenant: "tenant", Epoch: &earlier})
	}
	checkCoordinators := func(services []*Service) {
		t.Helper()
		for index, service := range services {
			for _, selection := range [][]string{nil, {"other", "unknown", "ledger", "other"}} {
				if actual := getWindowCoverage(t, service, snapshot, selection...); actual != expected {
					t.Errorf("node=%d services=%q: coverage is %q, expected %q", index, selection, actual, expected)
				}
			}
		}
	}
	checkCoordinators(cluster.services)
	if err := cluster.services[0].options.Transport.Close(); err != nil {
		t.Fatal(err)
	}
	checkCoordinators(cluster.services[1:])
}

func TestStreamState(t *testing.T) {
	testCases := []struct {
		name                 string
		sender               sender
		sealedAt, reportedAt int
		expected             State
	}{
		{"recent watermark", sender{interval: 10, isDeclared: true}, 620, 620, StateCurrent},
		{"watermark over 20 s old", sender{interval: 10, isDeclared: true}, 621, 621, StateLagging},
		{"no batch for 2 minutes", sender{interval: 10, isDeclared: true}, 720, 720, StateStale},
		{"shard cut off", sender{interval: 10, isDeclared: true}, 900, 610, StateLagging},
		{"closed", sender{interval: 10, isClosed: true}, 900, 900, StateClosed},
		{"estimated within its cadence", sender{interval: 60}, 659, 659, StateCurrent},
		{"estimated behind its cadence", sender{interval: 5}, 640, 640, StateLagging},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			testCase.sender.last = 600
			cluster, snapshot := newSenderCluster(t, []sender{testCase.sender}, testCase.sealedAt, testCase.sealedAt)
			snapshot.Epoch.ReportedAt[0] = getTime(testCase.reportedAt)
			if actual := listStreams(t, cluster.services[1], snapshot, Filter{})[0].State; actual != testCase.expected {
				t.Errorf("state=%s, expected %s", actual, testCase.expected)
			}
		})
	}
}

func TestListStreamsPagesAcrossShards(t *testing.T) {
	cluster, snapshot := newSenderCluster(t, []sender{
		{signal: model.Logs, last: 3, interval: 1, sharedShardCount: 4}, {signal: model.Metrics, last: 3, interval: 1, sharedShardCount: 2},
		{source: "z", service: "other", interval: 1}, {source: "a", interval: 1},
	}, 0, 0)
	service := cluster.services[0]
	const expected = "a/metrics shared-0/metrics shared-0/logs shared-1/metrics shared-1/logs shared-2/logs shared-3/logs"
	for limit := 1; limit <= 8; limit++ {
		var names []string
		filter := Filter{Service: "ledger", Limit: limit}
		for page := listStreams(t, service, snapshot, filter); len(page) > 0; page = listStreams(t, service, snapshot, filter) {
			for _, stream := range page {
				names, filter.After = append(names, stream.Source+"/"+stream.Signal.String()), &model.StreamKey{Source: stream.Source, Signal: stream.Signal}
			}
		}
		if actual := strings.Join(names, " "); actual != expected {
			t.Errorf("limit=%d lists %q, expected %q", limit, actual, expected)
		}
	}
}
