package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/shard/batchindex"
)

const (
	flushMethod = "shard.flush"
	// flushTimeout bounds the flush of one part, so that a stalled peer cannot block the later ones.
	flushTimeout = 2 * time.Minute
	// A part ends once it has flushLimitFactor times Options.FlushBytes.
	flushLimitFactor = 4
	// maxFlushBytes keeps a part well below the size limit of an RPC.
	maxFlushBytes = 512 << 20
	// minFileLimitBytes is the least size above which a part of several entries is divided.
	minFileLimitBytes = 16 << 20
)

var errPartNotStored = errors.New("the part could not be stored")

// getPartLimit returns the size of the rows at which a flushed part ends.
func (m *Manager) getPartLimit() int64 {
	return max(min(flushLimitFactor*m.options.FlushBytes, m.options.MemtableBytes/2, maxFlushBytes), 1)
}

// flush commits the applied entries that are not yet flushed, if any of them had an effect. A backlog becomes several
// parts. It is safe on a deposed leader: applied entries are committed, and the catalog accepts one flush per range.
func (r *replica) flush(ctx context.Context) error {
	for through := uint64(0); ; {
		isComplete, err := r.flushPrefix(ctx, &through)
		if isComplete || err != nil {
			return err
		}
	}
}

// flushPrefix commits one part of the entries up to through. If that is zero, it sets it to the applied index.
func (r *replica) flushPrefix(ctx context.Context, through *uint64) (isComplete bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	ctx, request := admission.Start(ctx, admission.Flush, "")
	defer request.Finish()
	if err := r.flushing.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer r.flushing.Release(1)
	if err := r.manager.flushSlots.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer r.manager.flushSlots.Release(1)

	if *through == 0 {
		*through = r.memtable.seal()
	}
	logRange := model.LogRange{Shard: r.shard, After: getFlushedIndex(r.manager.options.Catalog, r.shard)}
	state := r.manager.options.Catalog.State()
	logRange.Through = *through
	if point := state.GetRestorePoint(); point.IsCrossedBy(logRange) {
		logRange.Through = point.GetCut(r.shard)
	}
	endFlush, err := r.memtable.buildForFlush(ctx, logRange.After, logRange.Through)
	defer endFlush()
	if err != nil {
		return false, err
	}
	usualLimitBytes := r.manager.getPartLimit()
	limitBytes := cmp.Or(r.flushLimitBytes, usualLimitBytes)
	var leadingBytes, maxFileBytes int64
	logRange.Through, leadingBytes = r.memtable.findPrefixEnd(logRange.After, logRange.Through, limitBytes)
	if leadingBytes > 0 { // One entry cannot be divided.
		maxFileBytes = max(usualLimitBytes*3/2, minFileLimitBytes)
	}
	switch err = r.flushRange(ctx, logRange, maxFileBytes); {
	case err == nil:
		r.flushLimitBytes = min(2*limitBytes, usualLimitBytes)
	case model.HasCode(err, model.CodeConflict) && state.GetRestorePoint().IsCrossedBy(logRange):
		return false, nil // The restore point began during the flush.
	case errors.Is(err, context.DeadlineExceeded) || errors.Is(ctx.Err(), context.DeadlineExceeded) ||
		errors.Is(err, errPartNotStored):
		r.flushLimitBytes = max(leadingBytes/2, 1) // The same rows would time out, or exceed the free space, again.
	case model.HasCode(err, model.CodeTooLarge) && leadingBytes > 0:
		r.flushLimitBytes = max(leadingBytes/2, 1)
		return false, nil
	}
	return logRange.Through == *through, err
}

func (r *replica) flushRange(ctx context.Context, logRange model.LogRange, maxFileBytes int64) error {
	startedAt := time.Now()
	history, records, err := r.getFlushInput(ctx, logRange)
	if err != nil || len(history.Headers) == 0 && !r.isAwaitedByRestorePoint(logRange.After) || history.Base == nil {
		return err
	}
	command := catalog.FlushCommand{Log: logRange, Part: &catalog.Part{}, Term: r.getFlushTerm()}
	indexFiles, err := r.manager.batchIndex.BuildFiles(ctx, records)
	if err != nil {
		return fmt.Errorf("flush shard=%d: %w", r.shard, err)
	}
	command.BatchIndexes = make([]catalog.Part, len(indexFiles))
	group, groupContext := admission.NewGroup(ctx)
	for index, file := range indexFiles {
		group.Go(func() (err error) {
			command.BatchIndexes[index], err = r.manager.batchIndex.WriteFile(groupContext, file)
			return err
		})
	}
	group.Go(func() error {
		return r.memtable.visitAll(groupContext, logRange.After, logRange.Through, func(ranges []Rows) (err error) {
			*command.Part, err = r.writePart(groupContext, ranges, history, partOptions{
				maxFileBytes: maxFileBytes, canRetainLog: r.manager.options.Catalog.State().CanRetainLog(r.shard),
			})
			return err
		})
	})
	err = group.Wait()
	if err == nil {
		err = r.waitForSpreadCut(ctx, history.Headers)
	}
	if err == nil {
		err = r.manager.options.Catalog.CommitFlush(ctx, command)
	}
	if err != nil {
		locations := command.Part.Locations
		for _, file := range command.BatchIndexes {
			locations = slices.Concat(locations, file.Locations)
		}
		r.manager.options.Store.Abandon(ctx, locations)
		return fmt.Errorf("flush shard=%d after index=%d through index=%d: %w",
			r.shard, logRange.After, logRange.Through, err)
	}
	r.manager.metrics.flushSeconds.Observe(time.Since(startedAt).Seconds())
	r.manager.metrics.flushedBytes.Add(float64(command.Part.SizeBytes))
	return nil
}

// getFlushTerm returns catalog.FlushCommand.Term for applied entries.
func (r *replica) getFlushTerm() uint64 {
	if r.manager.options.Catalog.State().GetClusterVersion() < model.Version070 {
		return 0
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leader != nil {
		return r.leader.term
	}
	return r.log.Status().Term
}

// isAwaitedByRestorePoint reports whether a backup needs the flush of some entries after flushedIndex, even if they
// had no effect.
func (r *replica) isAwaitedByRestorePoint(flushedIndex uint64) bool {
	return flushedIndex < r.manager.options.Catalog.State().GetRestorePoint().GetCut(r.shard)
}

// getFlushInput returns the history and the index records of logRange.
func (r *replica) getFlushInput(ctx context.Context, logRange model.LogRange) (History, []batchindex.Record, error) {
	if err := r.waitForApply(ctx, logRange.Through); err != nil || logRange.Through <= logRange.After {
		return History{}, nil, err
	}
	r.mutex.Lock()
	base, headers, records := r.base, r.headers, r.records
	r.mutex.Unlock()
	if logRange.After < base.Index {
		return History{}, nil, newMovedError(logRange.After, base.Index)
	}
	history := History{
		Base: base.Advance(headers, logRange.After), Headers: selectHeaders(headers, logRange.After, logRange.Through),
	}
	return history,
		records[countRecordsThrough(records, logRange.After):countRecordsThrough(records, logRange.Through)], nil
}

type partOptions struct {
	maxFileBytes int64 // Zero is unlimited.
	canRetainLog bool  // See catalog.Part.IsInLog.
}

func (r *replica) writePart(
	ctx context.Context, ranges []Rows, history History, options partOptions,
) (catalog.Part, error) {
	blocks := make([]*block.Block, len(ranges))
	sizeBytes := 0
	for index, rows := range ranges {
		blocks[index] = rows.Block.Slice(rows.FirstRow, rows.EndRow)
		sizeBytes += blocks[index].SizeBytes() + len(blocks[index].Columns)*block.ColumnOverheadBytes
	}
	for _, header := range history.Headers {
		sizeBytes += int(header.getSizeBytes())
	}
	var writtenPart catalog.Part
	// The sorted copy of the rows and the encoded headers take sizeBytes, and the compressed part up to half of that.
	err := admission.UseMemory(ctx, int64(sizeBytes)*3/2, func(ctx context.Context) error {
		var file part.File
		err := admission.Run(ctx, func(ctx context.Context) (err error) {
			file, err = part.Encode(blocks, part.Options{
				Sections: map[string][]byte{CoverageSection: history.Encode()},
				Yield:    func() error { return admission.Yield(ctx) },
				MaxBytes: options.maxFileBytes,
			})
			return err
		})
		if err != nil {
			return err
		}
		if store := r.manager.options.Store; options.canRetainLog {
			writtenPart, err = store.PutLoggedFlush(ctx, file)
		} else {
			writtenPart, err = store.PutPart(ctx, file, model.Hot)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", errPartNotStored, err)
		}
		// An HTTP client can read a request body after the response.
		if writtenPart.GetTier() != model.Cold {
			file.Release()
		}
		return nil
	})
	return writtenPart, err
}

// FlushAll returns once every batch that the cluster acknowledged before the call is in a committed part.
func (m *Manager) FlushAll(ctx context.Context) error {
	if err := m.callAllLeaders(ctx, flushMethod); err != nil {
		return model.Errorf(model.CodeUnavailable, "flush all shards: %v", err)
	}
	if err := m.options.Catalog.Sync(ctx); err != nil {
		return err
	}
	m.waitForHeldEpochs(ctx)
	return nil
}

func (m *Manager) handleFlush(ctx context.Context, shard model.ShardID) (struct{}, error) {
	r, err := m.getLeadingReplica(shard)
	if err != nil {
		return struct{}{}, err
	}
	if err := r.log.ConfirmLeadership(ctx); err != nil {
		return struct{}{}, fmt.Errorf("confirm the leadership of shard=%d: %w", shard, err)
	}
	return struct{}{}, r.flush(ctx)
}
