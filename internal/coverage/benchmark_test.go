package coverage

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	fleetNodeCount, fleetShardCount   = 24, 96
	fleetHostCount, fleetServiceCount = 60_000, 4_000
	fleetBatchSeconds                 = 6
	// The logs are flushed through fleetFlushedSecond. The requests arrive half a flush interval later.
	fleetFlushedSecond, fleetRoundSecond = 300, 330
)

func getFleetService(index int) string { return fmt.Sprint("payments-service-", index) }

// fleet describes 60,000 hosts, each of which sends every signal once per fleetBatchSeconds.
type fleet struct {
	name string
	// originsPerBatch is the size of a gateway's batches. Zero selects hosts that declare watermarks.
	originsPerBatch int
	silentStride    int  // If set, every so many hosts have sent only once.
	podCount        int  // Of pods that have run for 15 s each, and have been replaced.
	isFleetWide     bool // A round has only the 40 requests for all services.
}

func (f fleet) getRequestCount() int {
	if f.isFleetWide {
		return 40
	}
	return 200
}

func (f fleet) newCluster(b *testing.B) *testCluster {
	cluster := newTestCluster(b, fleetNodeCount, make([]shard.History, fleetShardCount))
	for index := range cluster.logs {
		cluster.logs[index].Base = shard.NewTable()
	}
	var batchHash uint64
	var services []string
	for index := range fleetServiceCount {
		services = append(services, getFleetService(index))
	}
	slices.Sort(services)
	var batches [model.SignalCount]*shard.Header
	send := func(number int, s sender) {
		for _, s.signal = range model.Signals {
			header := s.getHeader(s.first)
			header.ReceiveTime += int64(
				number,
			) * fleetBatchSeconds * int64(
				time.Second,
			) / fleetHostCount % int64(
				time.Second,
			)
			if !s.isDeclared {
				if number%f.originsPerBatch != 0 {
					batches[s.signal].Origins = append(batches[s.signal].Origins, header.Origins...)
					continue
				}
				batchHash += 0x9e3779b97f4a7c15
				header.Stream.Source, header.IsShared = shard.SelectSharedSource(batchHash, fleetShardCount), true
				if s.first < fleetFlushedSecond { // Every shard has seen every service by then.
					header.Services = services
				}
			}
			hash := shard.HashSource("tenant", header.Stream.Source, fleetShardCount)
			log := &cluster.logs[model.FindHashRange(hash, fleetShardCount).Index]
			header.Index = log.Base.Index + uint64(len(log.Headers)+1)
			log.Headers, batches[s.signal] = append(log.Headers, header), header
		}
	}
	sendCycle := func(second int) {
		for host := range fleetHostCount {
			if second == 0 || f.silentStride == 0 || host%f.silentStride != 0 {
				send(host, sender{
					host: fmt.Sprint(
						"host-",
						host,
						".prod.internal",
					),
					service:    getFleetService(host % fleetServiceCount),
					first:      second + host*fleetBatchSeconds/fleetHostCount,
					isDeclared: f.originsPerBatch == 0,
				})
			}
		}
	}
	for _, age := range []int{0, 15} {
		for pod := range f.podCount {
			send(
				pod,
				sender{
					host:    fmt.Sprint("worker-", pod),
					service: getFleetService(pod % 40),
					first:   pod*1800/f.podCount - 1900 + age,
				},
			)
		}
	}
	sendCycle(0)
	cluster.transferOrigins(getTime(fleetFlushedSecond - 10))
	for index, log := range cluster.logs {
		cluster.logs[index] = shard.History{Base: log.Base.Advance(log.Headers, uint64(len(log.Headers))).Compact()}
	}
	for second := fleetFlushedSecond; second <= fleetRoundSecond; second += fleetBatchSeconds {
		sendCycle(second)
	}
	for second := fleetFlushedSecond + 5; second < fleetRoundSecond; second += 10 {
		cluster.transferOrigins(getTime(second))
	}
	for index, log := range cluster.logs { // A leader's checkpoint is 2 to 4 s old.
		count := countHeaders(log, getTime(fleetRoundSecond-3))
		checkpoint := log.Base.Advance(log.Headers, log.Base.Index+uint64(count)).Compact()
		cluster.logs[index] = shard.History{Base: checkpoint, Headers: log.Headers[count:]}
	}
	return cluster
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCoverageRound runs 200 concurrent requests with their own windows over three new epochs, on 24 nodes. A
// fifth of them select all 4,000 services. A cold round starts with empty caches, and a warm one with those of the
// previous epoch.
func BenchmarkCoverageRound(b *testing.B) {
	for _, f := range []fleet{
		{name: "agents"},
		{name: "agents_sixth_silent", silentStride: 6},
		{name: "gateways", originsPerBatch: 200},
		{name: "gateways_pod_churn", originsPerBatch: 200, podCount: 50_000},
	} {
		b.Run(f.name, func(b *testing.B) {
			cluster := f.newCluster(b)
			var snapshots []catalog.Snapshot
			for index := range int64(4) {
				snapshots = append(
					snapshots,
					cluster.sealEpoch(getTime(fleetRoundSecond)+index*int64(500*time.Millisecond)),
				)
			}
			f.runRound(b, cluster, snapshots) // Opens the connections.
			b.Run("cold", func(b *testing.B) { f.measureRounds(b, cluster, nil, snapshots[1:]) })
			b.Run("warm", func(b *testing.B) { f.measureRounds(b, cluster, snapshots[:1], snapshots[1:]) })
			f.isFleetWide = true
			b.Run("fleet_cold", func(b *testing.B) { f.measureRounds(b, cluster, nil, snapshots[1:2]) })
			b.Run("fleet_new_epoch", func(b *testing.B) { f.measureRounds(b, cluster, snapshots[:1], snapshots[1:2]) })
			b.Run("fleet_known_epoch", func(b *testing.B) { f.measureRounds(b, cluster, snapshots[:1], snapshots[:1]) })
		})
	}
}

func (f fleet) measureRounds(b *testing.B, cluster *testCluster, cachedSnapshots, snapshots []catalog.Snapshot) {
	var cpuTime, latency time.Duration
	var byteCount int64
	for b.Loop() {
		for _, service := range cluster.services {
			service.ClearCaches()
		}
		if cachedSnapshots != nil {
			f.runRound(b, cluster, cachedSnapshots)
		}
		cluster.transferredBytes.Store(0)
		startCPUTime, startedAt := getProcessCPUTime(b), time.Now()
		f.runRound(b, cluster, snapshots)
		cpuTime += getProcessCPUTime(b) - startCPUTime
		latency += time.Since(startedAt)
		byteCount += cluster.transferredBytes.Load()
	}
	b.ReportMetric(float64(latency)/float64(b.N), "ns/op")
	b.ReportMetric(cpuTime.Seconds()*1000/float64(b.N*f.getRequestCount()), "CPU-ms/request")
	b.ReportMetric(float64(byteCount)/1e6/float64(b.N*fleetNodeCount), "MB/node")
}

func (f fleet) runRound(b *testing.B, cluster *testCluster, snapshots []catalog.Snapshot) {
	expectedLaggingCount := 0
	if f.silentStride != 0 {
		expectedLaggingCount = model.SignalCount * fleetHostCount / f.silentStride
	}
	random := rand.New(rand.NewPCG(1, 2))
	var group sync.WaitGroup
	for request := range f.getRequestCount() {
		var services []string
		if request%5 != 0 && !f.isFleetWide {
			for range 20 + random.IntN(300) {
				services = append(services, getFleetService(random.IntN(fleetServiceCount)))
			}
			services = slices.Compact(slices.Sorted(slices.Values(services)))
		}
		end := getTime(fleetRoundSecond-10) - random.Int64N(int64(10*time.Second))
		snapshot := snapshots[random.IntN(len(snapshots))]
		group.Go(func() {
			coverages, err := cluster.services[request%fleetNodeCount].GetWindowCoverage(
				b.Context(), snapshot, services, model.TimeRange{Start: end - int64(15*time.Minute), End: end})
			laggingCount, incompleteCount := 0, 0
			for _, coverage := range coverages {
				laggingCount += coverage.LaggingCount
				if !coverage.Complete {
					incompleteCount += 1 + coverage.OmittedCount
				}
			}
			switch {
			case err != nil:
				b.Error(err)
			case services != nil && len(coverages) != 3*len(services):
				b.Errorf("coverage has %d entries for %d services", len(coverages), len(services))
			case services == nil && laggingCount != expectedLaggingCount:
				b.Errorf("coverage has %d lagging origins, expected %d", laggingCount, expectedLaggingCount)
			case services == nil && f.originsPerBatch > 0 && incompleteCount != 3*fleetServiceCount:
				b.Errorf("coverage has %d incomplete signals, expected %d", incompleteCount, 3*fleetServiceCount)
			}
		})
	}
	group.Wait()
}
