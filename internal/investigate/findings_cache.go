package investigate

import (
	"context"
	"slices"
	"strings"
	"unsafe"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/totals"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/wire"
)

// findingsKey identifies all inputs of the findings of a service, or of all services of a partition. No cached value is
// ever stale, and one serves all snapshots between which its cells have not changed.
type findingsKey struct {
	task      xxh3.Uint128
	partition rollup.Partition
	service   string // Empty for the whole partition.
	version   rollup.Version
	omitted   summary.Tables
	progress  detect.Progress
}

// findingsEntry is the findings of one service. It is immutable.
type findingsEntry struct {
	service  string
	findings []byte // The result of detect.Findings.Encode.
	totals   totals.Vector
	// lacksBaseline is set by the regressionExamination.
	lacksBaseline bool
}

// examination is a pure function of the cells of each service.
type examination struct {
	name    string
	examine func(r reader, ctx context.Context, task servicesTask) ([]findingsEntry, error)
}

func newExaminedServices(registerer prometheus.Registerer) *prometheus.CounterVec {
	return promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "epochstore_investigation_examined_services_total",
		Help: "Services whose findings were computed from their rollups instead of found in the cache, by step.",
	}, []string{"step"})
}

// listKeys returns a key for each partition of task, or else for each service.
func (x examination) listKeys(ctx context.Context, r reader, task servicesTask) ([]findingsKey, error) {
	partitions := task.Partitions
	for _, service := range task.Services {
		partitions = append(partitions, rollup.GetPartition(r.snapshot.Tenant, service))
	}
	versions, err := r.Rollups.GetVersions(ctx, r.snapshot, partitions, task.Layout.Grids)
	inputs := []any{
		x.name, r.snapshot.Tenant, task.Layout, task.MinEvidence, task.ObservedFromNanos, task.OmitsDetails,
		task.IsOngoing,
		min(r.snapshot.Epoch.SealedAt, task.Layout.getBounds().End),
	}
	if task.Metric != "" { // Its points can precede the cells.
		inputs = append(inputs, task.Metric, task.Change, r.snapshot.Epoch.Number)
	}
	keys, hash := make([]findingsKey, len(versions)), xxh3.Hash128(wire.Marshal(inputs))
	for index := range keys {
		key := findingsKey{task: hash, partition: partitions[index], version: versions[index]}
		if len(task.Services) > 0 {
			key.service = task.Services[index]
			key.omitted, key.progress = task.Omitted[key.service], task.Progress[key.service]
		}
		keys[index] = key
	}
	return keys, err
}

// loadEntries returns the entries of each partition of task, sorted by service, or else the entry of each service.
func (x examination) loadEntries(ctx context.Context, r reader, task servicesTask) ([][]findingsEntry, error) {
	keys, err := x.listKeys(ctx, r, task)
	if err != nil {
		return nil, err
	}
	return r.findings.GetOrComputeBatch(ctx, keys, func(ctx context.Context, indexes []int) ([]cache.Sized[[]findingsEntry], error) {
		missingKeys := make([]findingsKey, len(indexes))
		for position, index := range indexes {
			missingKeys[position] = keys[index]
		}
		return x.computeEntries(ctx, r, task, missingKeys)
	})
}

// computeEntries returns the value of each of keys, which are among those of task.
func (x examination) computeEntries(
	ctx context.Context, r reader, task servicesTask, keys []findingsKey,
) ([]cache.Sized[[]findingsEntry], error) {
	isByService, indexes := len(task.Services) > 0, make(map[findingsKey]int, len(keys))
	task.Services, task.Partitions = nil, nil
	values := make([]cache.Sized[[]findingsEntry], len(keys))
	for index, key := range keys {
		indexes[findingsKey{partition: key.partition, service: key.service}] = index
		if values[index].SizeBytes = 2 * int64(unsafe.Sizeof(key)); isByService {
			task.Services = append(task.Services, key.service)
		} else {
			task.Partitions = append(task.Partitions, key.partition)
		}
	}
	entries, err := x.examine(r, ctx, task)
	if err != nil {
		return nil, err
	}
	r.examinedServices.WithLabelValues(x.name).Add(float64(len(entries)))
	slices.SortFunc(entries, func(left, right findingsEntry) int { return strings.Compare(left.service, right.service) })
	for _, entry := range entries {
		key := findingsKey{partition: rollup.GetPartition(r.snapshot.Tenant, entry.service)}
		if isByService {
			key.service = entry.service
		}
		value := &values[indexes[key]]
		value.Value = append(value.Value, entry)
		value.SizeBytes += int64(2*int(unsafe.Sizeof(entry)) + len(entry.service) + cap(entry.findings) +
			entry.totals.GetSizeBytes())
	}
	return values, nil
}

// loadFindings returns the encoded findings of the services of task.
func (x examination) loadFindings(r reader, ctx context.Context, task servicesTask) (findings [][]byte, _ error) { //nolint:revive // A remoteStep's run.
	if task.isSmall() {
		ctx = admission.WithoutQueueing(ctx)
	}
	lists, err := x.loadEntries(ctx, r, task)
	for _, entry := range slices.Concat(lists...) {
		findings = append(findings, entry.findings)
	}
	return findings, err
}

// isSmall reports whether the findings of t take a few milliseconds, which is less than the wait for a CPU slot in a burst.
func (t *servicesTask) isSmall() bool {
	const maxServiceCount, maxCellCount = 4, 256
	return len(t.Partitions) == 0 && len(t.Services) <= maxServiceCount && t.Metric == "" && t.Layout.Grids.CountCells() <= maxCellCount
}

// findEntry returns the entry of service in sorted entries, or nil.
func findEntry(entries []findingsEntry, service string) *findingsEntry {
	index, exists := slices.BinarySearchFunc(entries, service, func(entry findingsEntry, service string) int {
		return strings.Compare(entry.service, service)
	})
	if !exists {
		return nil
	}
	return &entries[index]
}

// findingsStep is a remoteStep whose elements are encoded findings.
type findingsStep struct{ remoteStep[[]byte] }

// runOnOwners returns findings that the caller may change.
func (s findingsStep) runOnOwners(ctx context.Context, r reader, task servicesTask) ([]*detect.Findings, error) {
	encodedFindings, err := s.remoteStep.runOnOwners(ctx, r, task)
	if err != nil {
		return nil, err
	}
	findings, services := make([]detect.Findings, len(encodedFindings)), make([]*detect.Findings, len(encodedFindings))
	for index, data := range encodedFindings {
		if services[index], err = &findings[index], findings[index].UnmarshalBinary(data); err != nil {
			return nil, err
		}
	}
	return services, nil
}
