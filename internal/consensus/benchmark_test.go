package consensus

import (
	"errors"
	"flag"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/wal"
)

var (
	benchmarkNodeCount  = flag.Int("nodes", 6, "hosts of BenchmarkReplication")
	benchmarkGroupCount = flag.Int("groups", 96, "groups of BenchmarkReplication")
	benchmarkRate       = flag.Int("rate", 30_000, "entries per second of BenchmarkReplication")
	benchmarkEntryBytes = flag.Int("entry-bytes", 8<<10, "entry size of BenchmarkReplication")
)

// latencyMachine records the time from Propose to Apply, and compacts like a shard that flushes.
type latencyMachine struct {
	group     *Group
	latencies *[]time.Duration
	applied   *sync.WaitGroup
}

func (m latencyMachine) Apply(index, _ uint64, _ []byte, local any) any {
	if startTime, exists := local.(time.Time); exists {
		*m.latencies = append(*m.latencies, time.Since(startTime))
		m.applied.Done()
	}
	if (index+uint64(m.group.ID())*5)%512 == 0 && index > 64 {
		m.group.Compact(index-64, []byte("state"))
	}
	return nil
}

func (latencyMachine) Restore(uint64, []byte)          {}
func (latencyMachine) OnLeadershipChange(bool, uint64) {}
func (latencyMachine) Close()                          {}

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// createStampPath returns a path in memory if the system has /dev/shm.
func createStampPath(b *testing.B) string {
	file, err := os.CreateTemp("/dev/shm", "epochstore-benchmark-")
	if err != nil {
		return ""
	}
	b.Cleanup(func() { _ = errors.Join(file.Close(), os.Remove(file.Name())) })
	return file.Name()
}

// BenchmarkVolatileStamp times what the stamp file adds to each durable write.
func BenchmarkVolatileStamp(b *testing.B) {
	stampFile := loadVolatileStamp(createStampPath(b), newWitness(hostRecord{}, 0))
	for position := wal.Position(1); b.Loop(); position++ {
		if err := stampFile.setPosition(position); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkReplication proposes at a fixed rate over loopback TCP and real files. Its CPU time covers all three
// replicas.
func BenchmarkReplication(b *testing.B) {
	var applyGroup sync.WaitGroup
	var hosts []*Host
	latencies := make([][]time.Duration, *benchmarkGroupCount)
	for index := range *benchmarkNodeCount {
		host, err := Open(Options{
			Directory: b.TempDir(), Transport: rpctest.NewTransport(b, model.NodeID(index+1)),
			Logger:       slog.New(slog.DiscardHandler),
			SegmentBytes: 16 << 20, StampPath: createStampPath(b),
			NewStateMachine: func(group *Group) StateMachine {
				return latencyMachine{group, &latencies[group.ID()], &applyGroup}
			},
		})
		if err != nil {
			b.Fatal(err)
		}
		host.Start()
		b.Cleanup(func() { _ = host.Close() })
		hosts = append(hosts, host)
	}
	leaders := createBenchmarkGroups(b, hosts)
	data := make([]byte, *benchmarkEntryBytes)
	var refusedCount atomic.Int64
	startTime, startCPUTime := time.Now(), getProcessCPUTime()
	b.ResetTimer()
	for number := range b.N {
		dueTime := startTime.Add(time.Duration(number) * time.Second / time.Duration(*benchmarkRate))
		time.Sleep(time.Until(dueTime))
		applyGroup.Add(1)
		if _, err := leaders[number%len(leaders)].Propose(data, dueTime); err != nil {
			refusedCount.Add(1)
			applyGroup.Done()
		}
	}
	applyGroup.Wait()
	sortedLatencies := slices.Sorted(slices.Values(slices.Concat(latencies...)))
	b.ReportMetric(float64((getProcessCPUTime()-startCPUTime).Microseconds())/float64(len(sortedLatencies)),
		"cpu-µs/entry")
	b.ReportMetric(sortedLatencies[len(sortedLatencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(sortedLatencies[len(sortedLatencies)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(refusedCount.Load()), "refused")
}

func createBenchmarkGroups(b *testing.B, hosts []*Host) (leaders []*Group) {
	for id := range *benchmarkGroupCount {
		var members []model.Peer
		for offset := range 3 {
			members = append(members, hosts[(id+offset)%len(hosts)].options.Transport.Self())
		}
		for _, host := range hosts {
			if err := host.CreateGroup(GroupID(id), members); err != nil {
				b.Fatal(err)
			}
		}
	}
	for len(leaders) < *benchmarkGroupCount {
		time.Sleep(time.Millisecond)
		for _, host := range hosts {
			if group := host.GetGroup(GroupID(len(leaders))); group != nil && group.Status().IsLeader {
				leaders = append(leaders, group)
			}
		}
	}
	return leaders
}
