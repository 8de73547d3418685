// Package usage attributes the stored bytes of a tenant to its services. It reads the catalog and the indexes of a bounded
// sample of parts, and no row.
package usage

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
)

const (
	readConcurrency = 32
	// readTimeout bounds a measurement while the bucket is unreachable.
	readTimeout = 20 * time.Second
	cacheBytes  = 8 << 20 // Each of the two caches.
	// A Measurement is reused for exactLifetime, or for sampleLifetime if the next would read other parts.
	exactLifetime, sampleLifetime = 2 * time.Second, 5 * time.Minute
)

// SignalBytes has a size for each signal.
type SignalBytes [model.SignalCount]float64

// Measurement counts one copy of each part with rows that new snapshots of a tenant read. It is immutable.
type Measurement struct {
	Services map[string]SignalBytes
	// Unattributed is the size of the parts and manifest files that were unreadable.
	Unattributed SignalBytes
	IsSampled    bool
}

// Options configures a Meter.
type Options struct {
	GetState        func() *catalog.State
	ListListedParts func(ctx context.Context, manifest *catalog.Part) ([]catalog.Part, error)
	OpenPart        func(context.Context, *catalog.Part) (*part.Reader, error)
}

// Meter computes Measurements. It is safe for concurrent use.
type Meter struct {
	options      Options
	limits       sampleLimits
	measurements *cache.Cache[measurementKey, *Measurement]
	shares       *cache.Cache[shareKey, []share]
}

type measurementKey struct {
	tenant   string
	lifetime time.Duration
	period   int64 // The lease time divided by lifetime.
}

// NewMeter returns a Meter.
func NewMeter(options Options) *Meter {
	return &Meter{
		options: options, limits: defaultLimits,
		measurements: cache.New[measurementKey, *Measurement](cacheBytes), shares: cache.New[shareKey, []share](cacheBytes),
	}
}

// MeasureTenant returns a recent Measurement of tenant.
func (m *Meter) MeasureTenant(ctx context.Context, tenant string) (*Measurement, error) {
	state := m.options.GetState()
	getKey := func(lifetime time.Duration) measurementKey {
		return measurementKey{tenant, lifetime, int64(state.GetLeaseTime() / lifetime)}
	}
	if measurement, isCached := m.measurements.Get(getKey(sampleLifetime)); isCached {
		return measurement, nil
	}
	return m.measurements.GetOrCompute(ctx, getKey(exactLifetime), func(ctx context.Context) (*Measurement, int64, error) {
		selector, epoch := catalog.Selector{Tenant: tenant, Times: model.AllTime}, state.GetVisibleEpoch(tenant)
		measurement := m.measureParts(ctx, tenant, state.ListParts(func(entry *catalog.Part) bool {
			// An expiry takes effect at the next epoch. Until then, new snapshots read and retain the part.
			isRead := epoch != nil && !entry.IsMerged && entry.EndEpoch > epoch.Number
			return (entry.IsLive() || isRead) && selector.Matches(entry)
		}))
		sizeBytes := int64(entryBytes)
		for service := range measurement.Services {
			sizeBytes += int64(entryBytes + len(service))
		}
		if measurement.IsSampled && measurement.Unattributed == (SignalBytes{}) {
			m.measurements.Put(getKey(sampleLifetime), measurement, sizeBytes)
		}
		return measurement, sizeBytes, ctx.Err()
	})
}

const entryBytes = 64 // Of memory for a service, without its name.

// tally is a Measurement in progress.
type tally struct {
	Measurement
	tenant string
	mutex  sync.Mutex
}

func (m *Meter) measureParts(ctx context.Context, tenant string, entries []*catalog.Part) *Measurement {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	total := &tally{Measurement: Measurement{Services: map[string]SignalBytes{}}, tenant: tenant}
	var manifests, parts []weightedPart
	addPart := func(entry *catalog.Part, weight float64) {
		if service, isOnly := getOnlyService(entry); isOnly {
			total.addShares(weight, []share{{service, entry.Segments[0].Signal, 1}})
		} else {
			parts = append(parts, weightedPart{entry, weight})
		}
	}
	for _, entry := range entries {
		if entry.Kind == catalog.Manifest {
			manifests = append(manifests, weightedPart{entry, float64(entry.Listed.Bytes)})
		} else {
			addPart(entry, float64(entry.SizeBytes))
		}
	}
	total.visitSample(ctx, manifests, m.limits.manifestCount, func(ctx context.Context, manifest weightedPart) error {
		listedParts, err := m.options.ListListedParts(ctx, manifest.Part)
		total.mutex.Lock()
		defer total.mutex.Unlock()
		for index := range listedParts {
			addPart(&listedParts[index], manifest.weight*float64(listedParts[index].SizeBytes)/float64(manifest.Listed.Bytes))
		}
		return err
	})
	total.visitSample(ctx, parts, m.limits.partCount, func(ctx context.Context, sampled weightedPart) error {
		shares, err := m.loadShares(ctx, tenant, sampled.Part)
		total.mutex.Lock()
		defer total.mutex.Unlock()
		total.addShares(sampled.weight, shares)
		return err
	})
	return &total.Measurement
}

func (t *tally) addShares(sizeBytes float64, shares []share) {
	for _, added := range shares {
		serviceBytes := t.Services[added.service]
		serviceBytes[added.signal] += sizeBytes * added.fraction
		t.Services[added.service] = serviceBytes
	}
}

// visitSample calls visit, concurrently, for up to maxCount parts of each stratum. Those for which it fails are unattributed.
func (t *tally) visitSample(ctx context.Context, parts []weightedPart, maxCount int, visit func(context.Context, weightedPart) error) {
	var sample []weightedPart
	for _, stratum := range divideIntoStrata(parts) {
		t.IsSampled = t.IsSampled || len(stratum) > maxCount
		sample = append(sample, drawSample(stratum, maxCount)...)
	}
	// The end of ctx must not skip a part.
	_ = admission.ForEach(context.WithoutCancel(ctx), len(sample), readConcurrency, func(_ context.Context, index int) error {
		if ctx.Err() != nil || visit(ctx, sample[index]) != nil {
			t.addUnattributed(sample[index])
		}
		return nil
	})
}

// addUnattributed divides a part by the uncompressed sizes of its segments.
func (t *tally) addUnattributed(unreadable weightedPart) {
	var totalRawBytes int64
	for _, segment := range unreadable.Segments {
		totalRawBytes += max(segment.RawBytes, 1)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, segment := range unreadable.Segments {
		if segment.Tenant == t.tenant {
			t.Unattributed[segment.Signal] += unreadable.weight * float64(max(segment.RawBytes, 1)) / float64(totalRawBytes)
		}
	}
}

// Sum returns the size of all signals, in whole bytes.
func (b SignalBytes) Sum() (totalBytes int64) {
	for _, sizeBytes := range b {
		totalBytes += int64(math.Round(sizeBytes))
	}
	return totalBytes
}

// ListServices returns the services of m, the largest first.
func (m *Measurement) ListServices() []string {
	return slices.SortedFunc(maps.Keys(m.Services), func(left, right string) int {
		return cmp.Or(cmp.Compare(m.Services[right].Sum(), m.Services[left].Sum()), cmp.Compare(left, right))
	})
}
