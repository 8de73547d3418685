package mover

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/tier"
)

const (
	mergeMethod     = "tier.merge"
	openConcurrency = 16
	// minUploadBytesPerSecond extends Options.UploadTimeout for the size of an output.
	minUploadBytesPerSecond = 16 << 20
)

// rowKey is the prefix of the row order by which a rewrite is split into tasks.
type rowKey struct {
	Tenant  string
	Signal  model.Signal
	Service string
}

func compareRowKeys(left, right rowKey) int {
	return cmp.Or(cmp.Compare(left.Tenant, right.Tenant), cmp.Compare(left.Signal, right.Signal),
		cmp.Compare(left.Service, right.Service))
}

// mergeTask asks a node to merge the rows of Inputs with keys in [From, To), and to store the outputs.
type mergeTask struct {
	Inputs       []*catalog.Part
	From         rowKey
	To           *rowKey // Nil is unbounded.
	Policy       agePolicy
	Horizon      model.EpochNumber // See catalog.MergePlan, also for CommitEpochs.
	CommitEpochs map[model.PartID]model.CommitEpochs
	// ExpiredTenants are omitted. See catalog.RewriteCommand.
	ExpiredTenants []string `cbor:",omitempty"`
	// DefersUploads commits hot and warm outputs without their objects, so that a slow bucket cannot sustain a backlog.
	DefersUploads bool `cbor:",omitempty"`
	// MaxPause is the time from its receipt during which the task pauses while its node is behind.
	MaxPause time.Duration `cbor:",omitempty"`
	// SeriesLevel is the seriesStage.level of a series merge, and otherwise zero.
	SeriesLevel uint8 `cbor:",omitempty"`
}

var layoutsByLevel = map[uint8]part.Layout{
	catalog.HourLevel: part.SeriesLayout, catalog.DayLevel: part.TimedSeriesLayout,
}

func (t *mergeTask) containsKey(tenant string, signal model.Signal, service string) bool {
	key := rowKey{tenant, signal, service}
	return compareRowKeys(t.From, key) <= 0 && (t.To == nil || compareRowKeys(key, *t.To) < 0)
}

// mergeRows runs one merge for each set of tenants that have the same time windows.
func (t *mergeTask) mergeRows(
	ctx context.Context, readers []*part.Reader, options part.MergeOptions, emit func(part.File) error,
) error {
	shortestAges := map[time.Duration]bool{}
	inputs := make([]part.MergeInput, len(readers))
	for index, reader := range readers {
		entry := t.Inputs[index]
		inputs[index] = part.MergeInput{
			Reader: reader, KeepsCommitEpochs: entry.KeepsCommitEpochs(t.Horizon),
			CommitEpochs: t.CommitEpochs[entry.ID], HasSeriesLayout: entry.Level == catalog.HourLevel,
		}
		for _, info := range reader.ListBlocks() {
			shortestAges[t.Policy.getShortestAge(info.Tenant)] = true
		}
	}
	options.Layout = layoutsByLevel[t.SeriesLevel]
	for shortestAge := range shortestAges {
		options.Select = func(tenant string, signal model.Signal, service string) bool {
			return t.containsKey(tenant, signal, service) && t.Policy.getShortestAge(tenant) == shortestAge &&
				!slices.Contains(t.ExpiredTenants, tenant)
		}
		options.GetPartition = func(timeNanos int64) model.TimeRange { return t.Policy.getWindow(shortestAge, timeNanos) }
		if err := part.Merge(ctx, inputs, options, emit); err != nil {
			return err
		}
	}
	return nil
}

func (m *Mover) openInputs(ctx context.Context, task *mergeTask) ([]*part.Reader, error) {
	inputs, ranges := task.Inputs, tier.NewRangeCache(m.getTaskBytes()*5/4)
	readers := make([]*part.Reader, len(inputs))
	return readers, admission.ForEach(ctx, len(inputs), openConcurrency,
		func(ctx context.Context, index int) (err error) {
			var inputRanges *tier.RangeCache
			if task.isCached(inputs[index]) {
				inputRanges = ranges
			}
			readers[index], err = m.store.OpenMergeInput(ctx, inputs[index], inputRanges)
			return err
		})
}

// isCached reports whether the remote reads of an input are cached. A merge reads it once per window, and a series
// merge reads its keys first.
func (t *mergeTask) isCached(entry *catalog.Part) bool {
	return t.SeriesLevel != 0 || t.Policy.spansWindows(entry) ||
		(entry.GetTier() == model.Cold && entry.SizeBytes <= tier.WholePartBytes)
}

// isColdMerge reports whether a merge cannot proceed without the bucket, and replaces no flushed part.
func isColdMerge(inputs []*catalog.Part) bool {
	return slices.ContainsFunc(inputs, func(entry *catalog.Part) bool {
		return entry.Kind == catalog.Rewritten && entry.GetTier() == model.Cold
	})
}

// runMergeTask frees its merge slot before it waits for its last outputs to be stored.
func (m *Mover) runMergeTask(ctx context.Context, task mergeTask) (outputs []catalog.Part, err error) {
	ctx = admission.WithPauses(ctx, task.MaxPause)
	slots := m.mergeSlots
	if isColdMerge(task.Inputs) || task.SeriesLevel != 0 {
		slots = m.coldMergeSlots
	}
	if err := slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	releaseSlot := sync.OnceFunc(func() { slots.Release(1) })
	defer releaseSlot()
	err = m.useMergeMemory(ctx, &task, func(ctx context.Context, memory *inputAccount) (err error) {
		outputs, err = m.mergeAndStore(ctx, &task, memory, releaseSlot)
		return err
	})
	return outputs, err
}

// mergeAndStore stores outputs while it merges the next ones, and calls afterMerge once it has merged the last.
func (m *Mover) mergeAndStore(
	ctx context.Context, task *mergeTask, memory *inputAccount, afterMerge func(),
) ([]catalog.Part, error) {
	readers, err := m.openInputs(ctx, task)
	if err != nil {
		return nil, err
	}
	outputLevel := task.SeriesLevel
	limits := outputLimits{uploadDeadline: time.Now().Add(m.options.ColdWriteDuration), defersUploads: task.DefersUploads}
	for _, entry := range task.Inputs {
		if outputLevel = max(outputLevel, min(entry.Level, catalog.HourLevel-2)+1); entry.IsImportedFlush() {
			outputLevel = catalog.FinalLevel // That level marks the restored parts.
		}
		if entry.Kind == catalog.Rewritten {
			limits.minTier = max(limits.minTier, entry.GetTier())
		}
	}
	var mutex sync.Mutex
	var outputs []catalog.Part
	unstoredBytes := admission.NewSemaphore(admission.SemaphoreOptions{Capacity: m.options.TargetPartBytes})
	options := part.MergeOptions{TargetBytes: m.options.TargetPartBytes, BufferBytes: m.getBufferBytes(), Reserve: memory.reserve}
	writes, writeContext := admission.NewGroup(ctx)
	err = admission.Run(writeContext, func(ctx context.Context) error {
		return task.mergeRows(ctx, readers, options, func(file part.File) error {
			weight := max(int64(len(file.Data)), m.options.TargetPartBytes/(2*maxJobsPerNode))
			if err := unstoredBytes.Acquire(ctx, "", weight); err != nil {
				return err
			}
			writes.Go(func() error {
				defer unstoredBytes.Release("", weight)
				output, err := m.storeOutput(writeContext, file, task.Policy.getTier(file.Times), limits)
				output.Level = outputLevel
				mutex.Lock()
				defer mutex.Unlock()
				outputs = append(outputs, output)
				return err
			})
			return nil
		})
	})
	afterMerge()
	if err := errors.Join(writes.Wait(), err); err != nil {
		m.abandonParts(ctx, outputs)
		return nil, err
	}
	return outputs, nil
}

// outputLimits restricts the tiers of the outputs of a task.
type outputLimits struct {
	minTier model.Tier // The tier that rows of the inputs have reached. Only a refill raises it.
	// uploadDeadline ends the writes to the object store, because all outputs must commit within their reservations.
	// Each later one is uploaded by itself.
	uploadDeadline time.Time
	defersUploads  bool // See mergeTask.
}

// storeOutput writes a part to the tier for its age, with its object. During an object store outage, and after
// limits.uploadDeadline, it writes only files.
func (m *Mover) storeOutput(
	ctx context.Context, file part.File, tier model.Tier, limits outputLimits,
) (output catalog.Part, err error) {
	defer func() {
		if err == nil {
			file.Release()
		}
	}()
	if limits.minTier == model.Cold {
		return m.store.PutPart(ctx, file, model.Cold)
	}
	tier = max(tier, limits.minTier)
	var uploadTimeout time.Duration
	if time.Now().Before(limits.uploadDeadline) && (tier == model.Cold || !limits.defersUploads) {
		uploadTimeout = m.options.UploadTimeout + time.Duration(len(file.Data))*(time.Second/minUploadBytesPerSecond)
	}
	return m.store.PutMergeOutput(ctx, file, tier, uploadTimeout)
}

func (m *Mover) abandonParts(ctx context.Context, parts []catalog.Part) {
	var locations []catalog.Location
	for _, entry := range parts {
		locations = append(locations, entry.Locations...)
	}
	m.store.Abandon(ctx, locations)
}
