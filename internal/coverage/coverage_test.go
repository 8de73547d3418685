package coverage

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	gocmp "github.com/google/go-cmp/cmp"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/shard"
)

// getTime converts the seconds in which the tests state times to Unix nanoseconds.
func getTime(seconds int) int64 { return int64(1_800_000_000+seconds) * int64(time.Second) }

func getSeconds(timeNanos int64) int64 { return (timeNanos - getTime(0)) / int64(time.Second) }

// getTick returns the time of the lease clock at a time of the tests.
func getTick(seconds int) progress.Tick { return progress.Tick(30_000 + seconds) }

// sender describes an origin that sends one batch with one record every interval seconds in [first, last].
type sender struct {
	host, process, session, service  string
	signal                           model.Signal
	first, last, interval            int
	isDeclared, isClosed, isStale    bool
	delay                            int    // From a record's time to its receive time.
	receivedAt                       int    // If set, the receive time of all batches.
	gateway                          string // The named source of its spread batches.
	source                           string // Of its stream, if that is not its host.
	namespace                        string // In Kubernetes.
	hold                             int    // From its watermark to the time of its record.
	isHeartbeat, isLate, isAnonymous bool
	sharedShardCount                 int // If set, the batches rotate over the shared sources of this many shards.
}

func (s sender) getHeader(second int) *shard.Header {
	receivedAt, isLast := cmp.Or(s.receivedAt, second+s.delay), second+s.interval > s.last
	header := &shard.Header{
		Stream:      model.StreamKey{Tenant: "tenant", Source: cmp.Or(s.source, s.host), Session: s.session, Signal: s.signal},
		ReceiveTime: getTime(receivedAt), Delivery: getTick(receivedAt), Watermark: getTime(second - s.hold),
		IsDeclared: s.isDeclared, IsClosed: s.isClosed && isLast, IsShared: s.sharedShardCount > 0,
		IsAnonymous: s.isAnonymous, SetsStartTime: true,
	}
	if s.isHeartbeat {
		return header
	}
	service := cmp.Or(s.service, "ledger")
	header.Times = model.TimeRange{Start: getTime(second), End: getTime(second) + 1}
	if s.isDeclared {
		header.Services, header.IsLate = []string{service}, s.isLate
		return header
	}
	builder, origin := progress.NewBuilder(), progress.Origin{
		Service: []byte(service), Instance: []byte(s.host + s.process), HostLength: len(s.host),
		Progress: progress.New(getTime(second), header.ReceiveTime, header.Delivery),
	}
	origin.IsStale, origin.Namespace = s.isStale && isLast, progress.HashNamespace([]byte(s.namespace))
	if s.isLate {
		origin.LateDelivery = header.Delivery
	}
	if s.gateway != "" {
		origin.Sender = shard.GetSender(model.StreamKey{Source: s.gateway, Signal: s.signal})
	}
	builder.Add(&origin)
	header.Origins = builder.Finish()
	return header
}

// newSenderCluster returns three nodes with the batches of senders in four shards.
func newSenderCluster(t *testing.T, senders []sender) *testCluster {
	t.Helper()
	return newTestCluster(t, 3, buildLogs(senders))
}

func buildLogs(senders []sender) []shard.History {
	logs := make([]shard.History, 4)
	for _, s := range senders {
		for number, second := 0, s.first; second <= s.last; number, second = number+1, second+s.interval {
			header, index := s.getHeader(second), number%max(s.sharedShardCount, 1)
			if header.IsShared && s.gateway != "" {
				header.Stream.Source, header.Stream.Session = s.gateway, fmt.Sprint("@shared-", index)
			} else if header.IsShared {
				header.Stream.Source = fmt.Sprint("@shared-", index)
			}
			logs[index].Headers = append(logs[index].Headers, header)
		}
	}
	for index := range logs {
		log := &logs[index]
		log.Base = shard.NewTable()
		slices.SortStableFunc(
			log.Headers,
			func(a, b *shard.Header) int { return cmp.Compare(a.ReceiveTime, b.ReceiveTime) },
		)
		for position, header := range log.Headers {
			header.Index = uint64(position + 1)
		}
	}
	return logs
}

func listStreams(t *testing.T, service *Service, snapshot catalog.Snapshot, filter Filter) []Stream {
	t.Helper()
	streams, err := service.ListStreams(t.Context(), snapshot, filter)
	if err != nil {
		t.Fatal(err)
	}
	return streams
}

// testWindow is the window of all completeness tests.
var testWindow = model.TimeRange{Start: getTime(1700), End: getTime(2000)}

func getWindowCoverage(t *testing.T, service *Service, snapshot catalog.Snapshot, services ...string) []Coverage {
	t.Helper()
	coverages, err := service.GetWindowCoverage(t.Context(), snapshot, services, testWindow)
	if err != nil {
		t.Fatal(err)
	}
	return coverages
}

func listOrigins(t *testing.T, service *Service) OriginPage {
	t.Helper()
	snapshot := catalog.Snapshot{Tenant: "tenant", Epoch: service.options.Catalog.State().GetNewestEpoch()}
	page, err := service.ListOrigins(t.Context(), snapshot, OriginFilter{})
	if err != nil {
		t.Fatal(err)
	}
	return page
}

func TestRequestForAllServicesOmitsOnlyTimelySignals(t *testing.T) {
	const serviceCount = 600
	senders := []sender{{host: "stalled", service: "service-0", signal: model.Logs, first: 1600, last: 1800, interval: 20}}
	var services []string
	for index := range serviceCount {
		services = append(services, fmt.Sprint("service-", index))
		senders = append(senders,
			sender{
				host: "host", service: services[index], signal: model.Logs, first: 1800 + index%20, last: 2010, interval: 20,
			})
	}
	cluster := newSenderCluster(t, senders)
	snapshot := cluster.sealEpoch(getTime(2010))
	listedCoverages, incompleteCount := map[string]Coverage{}, 0
	minTimelyTime := testWindow.End
	for _, coverage := range getWindowCoverage(t, cluster.services[0], snapshot) {
		listedCoverages[coverage.Service], incompleteCount = coverage, incompleteCount+1+coverage.OmittedCount
		if coverage.OmittedCount > 0 {
			minTimelyTime = min(minTimelyTime, coverage.CoveredThrough)
		}
	}
	if incompleteCount != serviceCount || len(listedCoverages) > 1+shard.PartitionCount*maxTimelySignals {
		t.Errorf("incomplete_count=%d in %d entries, expected %d", incompleteCount, len(listedCoverages), serviceCount)
	}
	for _, expected := range getWindowCoverage(t, cluster.services[0], snapshot, services...) {
		actual, isListed := listedCoverages[expected.Service]
		actual.OmittedCount = 0
		if isListed && !gocmp.Equal(actual, expected) {
			t.Errorf("coverage=%+v, expected %+v", actual, expected)
		}
		if !isListed && (expected.Status != StatusNotYetDue || expected.CoveredThrough < minTimelyTime) {
			t.Errorf("coverage=%+v is omitted", expected)
		}
	}
}

func TestCoverageDependsOnlyOnEpoch(t *testing.T) {
	var senders []sender
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 60 {
		first := 1000 + random.IntN(900)
		s := sender{
			host: fmt.Sprint(
				"host-",
				index/2,
			),
			service:    fmt.Sprint("service-", index/10),
			signal:     model.Signals[index%3],
			first:      first,
			last:       first + random.IntN(600),
			interval:   1 + random.IntN(40),
			delay:      random.IntN(30),
			isDeclared: index%7 == 0,
			isClosed:   index%5 == 0,
		}
		if !s.isDeclared {
			s.sharedShardCount = random.IntN(5)
		}
		senders = append(senders, s)
	}
	cluster, reference := newSenderCluster(t, senders), newSenderCluster(t, senders)
	spill := &shard.Command{Spills: []shard.Spill{{BeforeTime: math.MaxInt64, BeforeTick: math.MaxInt32}}}
	for _, c := range []*testCluster{cluster, reference} {
		for index := range c.logs {
			c.insertCommand(model.ShardID(index), getTime(1500), spill)
		}
	}
	for second := 1100; second < 2300; second += 70 {
		cluster.transferOrigins(getTime(second))
		if second <= 1520 { // The first transfer after the spill also has origins from before it.
			reference.transferOrigins(getTime(second))
		}
	}
	coordinators := cluster.services
	for second := 1090; second < 2300; second++ {
		if second == 2000 {
			if err := coordinators[0].options.Transport.Close(); err != nil {
				t.Fatal(err)
			}
			coordinators = coordinators[1:]
		}
		if second%70 < 49 || second%70 > 53 { // The transfers take from second 50 to 52.
			continue
		}
		for _, service := range reference.services {
			service.ClearCaches()
		}
		expected := getWindowCoverage(t, reference.services[0], reference.sealEpoch(getTime(second)))
		expectedOrigins := listOrigins(t, reference.services[0])
		snapshot := cluster.sealEpoch(getTime(second))
		for _, service := range coordinators {
			if difference := gocmp.Diff(expected, getWindowCoverage(t, service, snapshot)); difference != "" {
				t.Fatalf("second=%d: transfers or cached views changed the coverage:\n%s", second, difference)
			}
			if difference := gocmp.Diff(expectedOrigins, listOrigins(t, service)); difference != "" {
				t.Fatalf("second=%d: transfers or cached views changed the origins:\n%s", second, difference)
			}
		}
	}
}

func TestListOrigins(t *testing.T) {
	cluster := newSenderCluster(t, []sender{
		{host: "Restarted", session: "old", last: 1950, interval: 10, isDeclared: true},
		{host: "Restarted", session: "new", first: 1960, last: 2000, interval: 10, isDeclared: true},
		{host: "slow", service: "other", last: 1950, interval: 10, delay: 50, sharedShardCount: 4},
		{host: "slower", last: 1900, interval: 10, delay: 100, sharedShardCount: 4},
		{host: "gone", last: 1000, interval: 10},
	})
	snapshot := cluster.sealEpoch(getTime(2000))
	testCases := []struct {
		filter               OriginFilter
		expected             string
		expectedLaggingCount int
	}{
		{OriginFilter{Limit: 1}, "slower:lagging:100 slow:lagging:50 gone:unaccounted:1000 Restarted:current:0", 2},
		{OriginFilter{States: []string{"unaccounted"}}, "gone:unaccounted:1000", 2},
		{OriginFilter{Search: "rESt"}, "Restarted:current:0", 0},
		{OriginFilter{Search: "oth"}, "slow:lagging:50", 1},
	}
	for _, testCase := range testCases {
		var words []string
		for filter := testCase.filter; ; {
			page, err := cluster.services[0].ListOrigins(t.Context(), snapshot, filter)
			if err != nil || page.Counts["lagging"] != testCase.expectedLaggingCount {
				t.Fatalf("filter=%+v has counts=%v and error=%v", filter, page.Counts, err)
			}
			if len(page.Origins) == 0 {
				break
			}
			for _, origin := range page.Origins {
				words, filter.After = append(
					words,
					fmt.Sprint(origin.Instance, ":", origin.State, ":", origin.DelaySeconds),
				), &origin
			}
		}
		if actual := strings.Join(words, " "); actual != testCase.expected {
			t.Errorf("filter=%+v lists %q, expected %q", testCase.filter, actual, testCase.expected)
		}
	}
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
		{"estimated behind its cadence", sender{interval: 5}, 655, 655, StateLagging},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			testCase.sender.last = 600
			cluster := newSenderCluster(t, []sender{testCase.sender})
			snapshot := cluster.sealEpoch(getTime(testCase.sealedAt))
			snapshot.Epoch.ReportedAt[0] = getTime(testCase.reportedAt)
			if actual := listStreams(t, cluster.services[1], snapshot, Filter{})[0].State; actual != testCase.expected {
				t.Errorf("state=%s, expected %s", actual, testCase.expected)
			}
		})
	}
}

func TestListStreamsPagesAcrossShards(t *testing.T) {
	cluster := newSenderCluster(t, []sender{
		{
			signal:           model.Logs,
			last:             3,
			interval:         1,
			sharedShardCount: 4,
		},
		{signal: model.Metrics, last: 3, interval: 1, sharedShardCount: 2},
		{host: "z", service: "other", interval: 1},
		{host: "a", interval: 1},
	})
	snapshot := cluster.sealEpoch(getTime(10))
	service := cluster.services[0]
	const expected = "@shared-0/metrics @shared-0/logs @shared-1/metrics @shared-1/logs " +
		"@shared-2/logs @shared-3/logs a/metrics"
	for limit := 1; limit <= 8; limit++ {
		var names []string
		filter := Filter{Service: "ledger", Limit: limit}
		listPage := func() []Stream { return listStreams(t, service, snapshot, filter) }
		for page := listPage(); len(page) > 0; page = listPage() {
			for _, stream := range page {
				names, filter.After = append(
					names,
					stream.Source+"/"+stream.Signal.String(),
				), &model.StreamKey{
					Source: stream.Source,
					Signal: stream.Signal,
				}
			}
		}
		if actual := strings.Join(names, " "); actual != expected {
			t.Errorf("limit=%d lists %q, expected %q", limit, actual, expected)
		}
	}
}
