package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	tickInterval   = int64(10 * time.Millisecond)
	flushInterval  = int64(5 * time.Second) // Of spans and logs.
	metricInterval = 2 * flushInterval
	jobQueueLength = 64
)

// Partition selects the hosts whose index modulo Count is Index. The zero value selects all hosts.
type Partition struct {
	Index int
	Count int
}

// ParsePartition parses "index/count", such as "0/4".
func ParsePartition(text string) (Partition, error) {
	var partition Partition
	_, err := fmt.Sscanf(text+"\n", "%d/%d\n", &partition.Index, &partition.Count)
	if err != nil || partition.Index < 0 || partition.Index >= partition.Count {
		return Partition{}, model.Errorf(model.CodeInvalidArgument,
			"partition=%q is not index/count with 0 <= index < count", text)
	}
	return partition, nil
}

func (p Partition) containsHost(h *host) bool { return p.Count <= 1 || h.index%p.Count == p.Index }

// Lag delays the batches of some signals and sources. It changes Batch.SendTime only.
type Lag struct {
	Signals        []model.Signal
	Delay          time.Duration
	SourceFraction float64 // The share of the sources that lag. Zero means all.
}

// GenerateOptions selects the telemetry to generate.
type GenerateOptions struct {
	// Times is the range of the record times. Cumulative metrics start from zero at Times.Start.
	Times     model.TimeRange
	Incidents []*Incident
	Partition Partition
	Lag       Lag
	// InstanceLifetime, if positive, is the mean time after which a new instance of the same version replaces that of
	// a host. Lifetimes are geometrically distributed, and no lifecycle fact is sent.
	InstanceLifetime time.Duration
	// CloseStreams marks the last batch of each stream as closed.
	CloseStreams bool
	// ConstantRate disables the daily variation, so that the rates are those of Config at any time of day.
	ConstantRate bool
	// WorkerCount is the number of goroutines that encode batches and call emit. Default: GOMAXPROCS.
	WorkerCount int
	// BeforeTick, if set, is called with the end of each 10 ms step before it is simulated. It may block to pace the
	// simulation. If it returns false, the range ends at the start of that step.
	BeforeTick func(endNanos int64) bool
}

// Batch is one OTLP export request. A stream is (Source, Signal).
type Batch struct {
	Source      string // The host name.
	SourceIndex int    // In [0, Config.HostCount).
	Service     string
	Signal      model.Signal
	Sequence    uint64
	Watermark   int64 // Unix nanoseconds.
	SendTime    int64 // Watermark plus the lag: a snapshot taken at time t holds the batches with SendTime <= t.
	Closed      bool
	RecordCount int    // A histogram point is one record. A heartbeat has none.
	Payload     []byte // Uncompressed protobuf, valid only until emit returns. Empty for a heartbeat.
}

// flushJob is the work of one host for one flush interval.
type flushJob struct {
	host     *host
	endNanos int64
	spans    []span
	isLast   bool
}

// Generate simulates the fleet and calls emit for each batch. Calls for one source are sequential and in sequence
// order; calls for different sources are concurrent unless WorkerCount is 1. It returns the end of the generated range.
func (f *Fleet) Generate(ctx context.Context, options GenerateOptions, emit func(*Batch) error) (int64, error) {
	if options.Times.IsEmpty() || options.Times.Start <= 0 {
		return 0, model.Errorf(model.CodeInvalidArgument, "start=%s must be after 1970 and before end=%s",
			model.Time(options.Times.Start), model.Time(options.Times.End))
	}
	simulation := &simulator{fleet: f, partition: options.Partition, faults: make([][]hostFault, len(f.hosts))}
	restarts := make([][]restart, len(f.hosts))
	for _, incident := range options.Incidents {
		simulation.surges = append(simulation.surges, incident.surges...)
		for _, current := range incident.faults {
			simulation.faults[current.host.index] = append(simulation.faults[current.host.index], current)
		}
		for _, current := range incident.restarts {
			restarts[current.host.index] = append(restarts[current.host.index], current)
		}
	}
	// Each element of states is used only by the worker that receives the jobs of its host.
	states := make([]*hostState, len(f.hosts))
	group, ctx := errgroup.WithContext(ctx)
	queues := make([]chan flushJob, cmp.Or(options.WorkerCount, runtime.GOMAXPROCS(0)))
	for index := range queues {
		queues[index] = make(chan flushJob, jobQueueLength)
		group.Go(func() error {
			worker := &encoder{random: newRandom(), fleet: f, options: &options, emit: emit}
			for job := range queues[index] {
				hostIndex := job.host.index
				if states[hostIndex] == nil {
					slices.SortFunc(restarts[hostIndex], func(a, b restart) int {
						return cmp.Compare(a.timeNanos, b.timeNanos)
					})
					states[hostIndex] = worker.newHostState(job.host, simulation.faults[hostIndex], restarts[hostIndex])
				}
				if err := worker.flushHost(states[hostIndex], job); err != nil {
					return err
				}
			}
			return nil
		})
	}
	endNanos := simulation.runTicks(ctx, &options, func(job flushJob) {
		select {
		case queues[hashKeys(uint64(job.host.index))%uint64(len(queues))] <- job:
		case <-ctx.Done():
		}
	})
	interruption := context.Cause(ctx)
	for _, queue := range queues {
		close(queue)
	}
	return endNanos, cmp.Or(group.Wait(), interruption)
}

// runTicks simulates options.Times and dispatches each flush. It returns the end of the simulated range.
func (s *simulator) runTicks(ctx context.Context, options *GenerateOptions, dispatch func(flushJob)) int64 {
	hostsBySlot := make([][]*host, flushInterval/tickInterval)
	getSlot := func(timeNanos int64) int64 { return timeNanos % flushInterval / tickInterval }
	for _, current := range selectElements(s.fleet.hosts, s.partition.containsHost) {
		hostsBySlot[getSlot(current.metricOffset)] = append(hostsBySlot[getSlot(current.metricOffset)], current)
	}
	pendingSpans := make([][]span, len(s.fleet.hosts))
	flushHosts := func(hosts []*host, endNanos int64, isLast bool) {
		for _, current := range hosts {
			job := flushJob{host: current, endNanos: endNanos, isLast: isLast}
			job.spans, pendingSpans[current.index] = splitSpans(pendingSpans[current.index], endNanos)
			dispatch(job)
		}
	}
	startNanos, endNanos := -model.FloorTime(-options.Times.Start, tickInterval), options.Times.End
	pipeline := startTickPipeline(*s, options, startNanos, runtime.GOMAXPROCS(0))
	defer pipeline.waitForChunks()
	for tickNanos := startNanos; tickNanos < endNanos; tickNanos += tickInterval {
		if ctx.Err() != nil || (options.BeforeTick != nil && !options.BeforeTick(tickNanos+tickInterval)) {
			endNanos = tickNanos
			break
		}
		// A span ends after the start of its trace, so no flush contains one of a later tick.
		if (tickNanos-startNanos)%(ticksPerChunk*tickInterval) == 0 {
			pipeline.appendNextChunk(pendingSpans)
		}
		if flushNanos := tickNanos + tickInterval; flushNanos < endNanos {
			flushHosts(hostsBySlot[getSlot(flushNanos)], flushNanos, false)
		}
	}
	for _, hosts := range hostsBySlot {
		flushHosts(hosts, endNanos, true)
	}
	return endNanos
}
