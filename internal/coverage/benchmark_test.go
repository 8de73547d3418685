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

// buildFleetLogs returns the logs of a fleet. getDelay returns the distance of a host's watermark from the receive
// time, and whether the host has been silent since its first batch.
func buildFleetLogs(getDelay func(host int) (delay time.Duration, isSilent bool)) []shard.History {
	logs := make([]shard.History, fleetShardCount)
	appendCycle := func(second int) {
		for host := range fleetHostCount {
			delay, isSilent := getDelay(host)
			if isSilent && second > 0 {
				continue
			}
			source := fmt.Sprint("host-", host, ".prod.internal")
			log := &logs[shard.LocateSource("tenant", source, fleetShardCount)]
			receiveTime := getTime(second) + int64(host)*fleetBatchSeconds*int64(time.Second)/fleetHostCount
			watermark := receiveTime - int64(delay)
			for _, signal := range model.Signals {
				log.Headers = append(log.Headers, &shard.Header{
					Index: uint64(len(log.Headers) + 1), Stream: model.StreamKey{Tenant: "tenant", Source: source, Session: "0f3a9c71", Signal: signal},
					ReceiveTime: receiveTime, Watermark: watermark, IsDeclared: true, Services: []string{getFleetService(host % fleetServiceCount)},
					Times: model.TimeRange{Start: watermark - fleetBatchSeconds*int64(time.Second), End: watermark},
				})
			}
		}
	}
	appendCycle(0)
	for index, log := range logs {
		logs[index].Base = shard.NewTable().Advance(log.Headers, uint64(len(log.Headers)))
	}
	for second := fleetFlushedSecond; second <= fleetRoundSecond; second += fleetBatchSeconds {
		appendCycle(second)
	}
	for index, log := range logs {
		logs[index].Headers = log.Headers[log.Base.Index:]
	}
	return logs
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCoverageRound runs 200 concurrent requests over three epochs on 24 nodes with empty caches. A fifth of them
// select all 4,000 services. ns/op is the latency of the slowest request.
func BenchmarkCoverageRound(b *testing.B) {
	testCases := []struct {
		name                 string
		getDelay             func(host int) (time.Duration, bool)
		expectedLaggingCount int
	}{
		{"healthy", func(int) (time.Duration, bool) { return time.Second, false }, 0},
		{"hundredth_lagging", func(host int) (time.Duration, bool) { return time.Duration(host%100/99) * time.Minute, false }, 3 * fleetHostCount / 100},
		{"sixth_silent", func(host int) (time.Duration, bool) { return time.Second, host%6 == 0 }, 3 * fleetHostCount / 6},
	}
	for _, testCase := range testCases {
		b.Run(testCase.name, func(b *testing.B) {
			cluster := newTestCluster(b, fleetNodeCount, buildFleetLogs(testCase.getDelay))
			var snapshots []catalog.Snapshot
			for index := range int64(3) {
				snapshots = append(snapshots, cluster.sealEpoch(getTime(fleetRoundSecond)+index*int64(500*time.Millisecond)))
			}
			runCoverageRound(b, cluster, snapshots, testCase.expectedLaggingCount) // Opens the connections.
			cluster.transferredBytes.Store(0)
			startCPUTime := getProcessCPUTime(b)
			for b.Loop() {
				runCoverageRound(b, cluster, snapshots, testCase.expectedLaggingCount)
			}
			b.ReportMetric((getProcessCPUTime(b)-startCPUTime).Seconds()/float64(b.N*fleetNodeCount), "CPU-s/node")
			b.ReportMetric(float64(cluster.transferredBytes.Load())/1e6/float64(b.N*fleetNodeCount), "MB/node")
		})
	}
}

func runCoverageRound(b *testing.B, cluster *testCluster, snapshots []catalog.Snapshot, expectedLaggingCount int) {
	for _, service := range cluster.services {
		service.ClearCaches()
	}
	random := rand.New(rand.NewPCG(1, 2))
	var group sync.WaitGroup
	for request := range 200 {
		var services []string
		if request%5 != 0 {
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
			laggingCount := 0
			for _, coverage := range coverages {
				laggingCount += len(coverage.Lagging)
			}
			switch {
			case err != nil:
				b.Error(err)
			case services != nil && len(coverages) != 3*len(services):
				b.Errorf("coverage has %d entries for %d services", len(coverages), len(services))
			case services == nil && (len(coverages) != 3*fleetServiceCount || laggingCount != expectedLaggingCount):
				b.Errorf("coverage has %d entries and %d lagging streams, expected %d and %d", len(coverages), laggingCount, 3*fleetServiceCount, expectedLaggingCount)
			}
		})
	}
	group.Wait()
}
