package rollup

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

const (
	// streamIdleTime exceeds summary.LookbackNanos by the delay with which a new stream can start without a gap.
	streamIdleTime = 12 * time.Minute
	bytesPerStream = 64
)

// counterState is the cumulative streams of a partition, with which each new point gets its increase. A point that
// arrives out of order, or whose predecessor is unknown, causes a gap instead. The zero value is that of a partition
// without rows.
type counterState struct {
	mutex    sync.Mutex
	services map[serviceKey]*serviceCounters
	horizons map[string]int64 // By tenant: the summary.Streams.HorizonNanos of the other services.
}

type serviceKey struct{ tenant, service string }

type serviceCounters struct {
	summary.Streams
	endNanos int64 // Exceeds the time of each point that Streams has seen.
}

func (c *counterState) getHorizonLocked(tenant string) int64 {
	if horizon, exists := c.horizons[tenant]; exists {
		return horizon
	}
	return math.MinInt64
}

func (c *counterState) setHorizonLocked(tenant string, horizonNanos int64) {
	if c.horizons == nil {
		c.horizons = map[string]int64{}
	}
	c.horizons[tenant] = horizonNanos
}

func (c *counterState) getServiceLocked(key serviceKey) *serviceCounters {
	if c.services == nil {
		c.services = map[serviceKey]*serviceCounters{}
	}
	if c.services[key] == nil {
		c.services[key] = &serviceCounters{
			Streams: summary.Streams{HorizonNanos: c.getHorizonLocked(key.tenant)}, endNanos: math.MinInt64,
		}
	}
	return c.services[key]
}

// appendPieces combines the partials that next adds to a service. gap is nil unless their increases can be wrong.
func (c *counterState) appendPieces(
	pieces []summary.Piece, combiner *summary.Combiner, key serviceKey, partials []summary.Partial, next *position,
) (_ []summary.Piece, gap *segment.Region, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	service := c.getServiceLocked(key)
	service.CountsEachReplica = !next.MergesServers
	pieces, err = combiner.AppendPieces(pieces, partials, &service.Streams, summary.MinuteNanos)
	for _, partial := range partials {
		service.endNanos = max(service.endNanos, partial.Times.End)
	}
	var ranges []model.TimeRange
	for _, times := range service.Disorder {
		times.End = min(times.End+summary.LookbackNanos, max(service.endNanos, service.HorizonNanos))
		ranges = append(ranges, times)
	}
	if service.Disorder = nil; len(ranges) > 0 {
		gap = newGap(key.tenant, key.service, summary.HealthMetrics, segment.NewTimeSet(ranges...).Simplify())
	}
	return pieces, gap, err
}

// forgetPointsBefore states that the streams of a service can lack the points before endNanos that it has seen.
func (c *counterState) forgetPointsBefore(key serviceKey, endNanos int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if service := c.services[key]; service != nil {
		service.HorizonNanos = max(service.HorizonNanos, min(service.endNanos, endNanos))
	}
}

// forgetAllPoints is forgetPointsBefore for all services and times.
func (c *counterState) forgetAllPoints() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, service := range c.services {
		service.HorizonNanos = max(service.HorizonNanos, service.endNanos)
	}
}

// raiseHorizons states that each tenant can have unseen points before its element of horizons.
func (c *counterState) raiseHorizons(horizons map[string]int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for tenant, horizon := range horizons {
		c.setHorizonLocked(tenant, max(c.getHorizonLocked(tenant), horizon))
	}
	for key, service := range c.services {
		if horizon, exists := horizons[key.tenant]; exists {
			service.HorizonNanos = max(service.HorizonNanos, horizon)
		}
	}
}

// storedCounters is a counterState in a manifest.
type storedCounters struct {
	Horizons map[string]int64 `cbor:"1,keyasint"`
	Services []storedStreams  `cbor:"2,keyasint"`
}

type storedStreams struct {
	Tenant       string `cbor:"1,keyasint"`
	Service      string `cbor:"2,keyasint"`
	HorizonNanos int64  `cbor:"3,keyasint"`
	EndNanos     int64  `cbor:"4,keyasint"`
	Points       []byte `cbor:"5,keyasint"` // A result of summary.Streams.EncodePoints.

	Replicas map[uint64][]summary.ReplicaState `cbor:"6,keyasint,omitempty"`
}

func (c *counterState) captureState() storedCounters {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	storedState := storedCounters{Horizons: maps.Clone(c.horizons)}
	for key, service := range c.services {
		replicas := maps.Clone(service.Replicas)
		for id, states := range replicas {
			replicas[id] = slices.Clone(states)
		}
		storedState.Services = append(storedState.Services, storedStreams{
			key.tenant, key.service, service.HorizonNanos, service.endNanos, service.EncodePoints(), replicas,
		})
	}
	return storedState
}

func (c *counterState) restoreState(storedState storedCounters) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.horizons = storedState.Horizons
	for _, streams := range storedState.Services {
		service := c.getServiceLocked(serviceKey{streams.Tenant, streams.Service})
		service.HorizonNanos, service.endNanos = streams.HorizonNanos, streams.EndNanos
		service.Replicas = streams.Replicas
		service.RestorePoints(streams.Points)
	}
}

// forgetIdleStreams calls summary.Streams.ForgetIdleStreams for the services with at least minStreamCount streams.
func (c *counterState) forgetIdleStreams(endNanos int64, minStreamCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, service := range c.services {
		if service.CountStreams() < minStreamCount {
			continue
		}
		service.ForgetIdleStreams(endNanos)
		if service.CountStreams() == 0 && service.HorizonNanos <= endNanos && minStreamCount == 0 {
			c.setHorizonLocked(key.tenant, max(c.getHorizonLocked(key.tenant), service.HorizonNanos))
			delete(c.services, key)
		}
	}
}

// countStreams returns the number of all streams, and of those of the largest service.
func (c *counterState) countStreams() (totalCount, largestCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, service := range c.services {
		totalCount, largestCount = totalCount+service.CountStreams(), max(largestCount, service.CountStreams())
	}
	return totalCount, largestCount
}

// lowerHorizons confines each horizon after nowNanos to the services with such a record. One host with a wrong clock
// would otherwise cause gaps in all services of its tenant until that time.
func (r *replica) lowerHorizons(ctx context.Context, nowNanos int64) {
	c := &r.counters
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isCurrent := r.getPosition(); !isCurrent {
		return // The view lacks the gaps for which the horizons were raised.
	}
	newest := r.getNewestView()
	for tenant, horizon := range c.horizons {
		future := model.TimeRange{Start: nowNanos + 2*summary.BucketNanos, End: horizon}
		times := summary.AlignTimes(future, summary.BucketNanos)
		selector := segment.Selector{Tenant: tenant, Layer: segment.GetFinestLayer(summary.Activity), Times: times}
		if times.IsEmpty() || newest.gaps.GetTimes(tenant, segment.AllServices, selector.Layer).Overlaps(times) {
			continue
		}
		hasLaterRecords := map[*serviceCounters]bool{}
		err := newest.segments.Read(ctx, selector, new(segment.Buffer), func(service string, _ summary.Piece) {
			hasLaterRecords[c.getServiceLocked(serviceKey{tenant, service})] = true
		})
		if err != nil {
			continue
		}
		c.horizons[tenant] = times.Start
		for key, service := range c.services {
			if key.tenant == tenant && !hasLaterRecords[service] && service.HorizonNanos <= horizon {
				service.HorizonNanos = min(service.HorizonNanos, times.Start)
			}
		}
	}
}
