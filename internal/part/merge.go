package part

import (
	"cmp"
	"container/heap"
	"context"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part/logbody"
)

const (
	defaultTargetBytes = 64 << 20
	// DefaultBufferBytes is that of MergeOptions.BufferBytes.
	DefaultBufferBytes = 32 << 20
)

// columnBodyReference replaces the String bodies during a merge, so that they keep their templates and are never
// rebuilt. A value is a key of bodySources in its high half, and the index of a body in its low half.
const columnBodyReference = "body.reference"

type bodySources map[uint32]*logbody.Bodies

// visitReferences calls visit with each value of a columnBodyReference.
func (s bodySources) visitReferences(column *block.Column, visit func(valueIndex int, reference logbody.Reference)) {
	var source *logbody.Bodies
	for valueIndex, value := range column.Ints {
		if valueIndex == 0 || value>>32 != column.Ints[valueIndex-1]>>32 {
			source = s[uint32(value>>32)]
		}
		visit(valueIndex, logbody.Reference{Source: source, Index: uint32(value)})
	}
}

// rowKey is a position in the order of the rows of a part.
type rowKey struct {
	tenant  string
	signal  model.Signal
	service string
}

func (k rowKey) compare(other rowKey) int {
	return cmp.Or(cmp.Compare(k.tenant, other.tenant), cmp.Compare(k.signal, other.signal),
		cmp.Compare(k.service, other.service))
}

// MergeOptions configures Merge.
type MergeOptions struct {
	// Select restricts the merge to the rows for which it is true. Blocks without such rows are not read.
	// Nil selects all.
	Select func(tenant string, signal model.Signal, service string) bool
	// GetPartition returns the time partition that contains timeNanos. Nil selects one partition.
	GetPartition func(timeNanos int64) model.TimeRange
	Layout       Layout
	// TargetBytes is the size from which an output ends. Zero selects 64 MiB.
	TargetBytes int64
	// BufferBytes limits the stored size of the blocks that are read ahead. The pending rows take up to twice as much,
	// and the indexes of an output 1.5 times. Zero selects DefaultBufferBytes.
	BufferBytes int64
	// Reserve, if set, is called before the decoded blocks of the inputs grow to totalBytes. After an error, the input
	// that needs the memory is left for a later pass, which has outputs of its own. If isRequired, no other input holds
	// memory, and the error ends the merge.
	Reserve func(totalBytes int64, isRequired bool) error
}

// Merge rewrites the rows of inputs, without sections, as parts of one tenant, signal and time
// partition each, and passes each to emit, which can retain it. It holds at most one decoded block per input,
// the buffers of options.BufferBytes and one output in memory. It copies large blocks of logs and spans without
// decoding them, and reads any other block once for each partition in which the block has rows.
func Merge(ctx context.Context, inputs []MergeInput, options MergeOptions, emit func(File) error) error {
	options.TargetBytes = cmp.Or(options.TargetBytes, defaultTargetBytes)
	options.BufferBytes = cmp.Or(options.BufferBytes, DefaultBufferBytes)
	memory, divider := &inputMemory{reserve: options.Reserve}, &serviceDivider{}
	reads := newPrefetcher(ctx, options.BufferBytes)
	defer reads.close()
	var cursors []*cursor
	for index, input := range inputs {
		current := newCursor(input, &options, memory)
		current.prefetcher, current.divider = reads, divider
		current.bodiesID, current.inputCount = uint32(index), uint32(len(inputs))
		chains := []*cursor{current}
		if options.Layout != OriginLayout {
			var err error
			if chains, err = current.divideIntoChains(ctx); err != nil {
				return err
			}
		}
		cursors = append(cursors, chains...)
	}
	defer func() {
		for _, current := range cursors {
			current.releaseMemory()
		}
	}()
	m := merger{
		targetBytes: options.TargetBytes, emit: emit, pending: block.NewBuilder("", model.Metrics),
		bodies: bodySources{}, bufferBytes: options.BufferBytes, layout: options.Layout,
	}
	m.cursors = cursors
	m.yield = func() error { return admission.Yield(ctx) }
	for {
		start := int64(math.MaxInt64)
		for _, current := range cursors {
			start = min(start, current.getOldestTime())
		}
		if start == math.MaxInt64 {
			return nil
		}
		partition := model.AllTime
		if options.GetPartition != nil {
			partition = options.GetPartition(start)
			if !partition.Contains(start) {
				return model.Errorf(model.CodeInvalidArgument, "partition=%v does not contain time=%d",
					partition, start)
			}
		}
		// Every row before start has been written, even if the partitions overlap.
		for hasRows := true; hasRows; {
			if err := m.mergePass(ctx, model.TimeRange{Start: start, End: partition.End}); err != nil {
				return err
			}
			hasRows = slices.ContainsFunc(cursors, func(current *cursor) bool { return current.isDeferred })
		}
	}
}

// merger collects runs of rows in order, and writes them as blocks and files.
type merger struct {
	targetBytes int64
	bufferBytes int64
	emit        func(File) error
	yield       func() error
	pending     *block.Builder
	bodies      bodySources // Of pending.
	cursors     []*cursor
	bodyBytes   int
	// retainedBytes bounds the memory of the bodies that pending refers to after their cursors have left them.
	retainedBytes int64
	firstKey      rowKey // Of pending.
	key           rowKey // Of the last run.
	origin        []byte // Of the last run.
	output        *writer

	layout     Layout
	lastSeries seriesKey // The greatest of pending, in a layout of series.
}

// mergePass merges the remaining rows of a partition, except for those of the inputs that it defers.
func (m *merger) mergePass(ctx context.Context, times model.TimeRange) error {
	var queue cursorQueue
	for _, current := range m.cursors {
		current.startPass(times)
	}
	for _, current := range m.cursors {
		if err := current.advance(ctx); err != nil {
			return err
		}
		if !current.isFinished {
			queue = append(queue, current)
		}
	}
	for heap.Init(&queue); len(queue) > 0; {
		current := queue[0]
		if err := m.addRun(ctx, current); err != nil {
			return err
		}
		if err := cmp.Or(current.advance(ctx), m.yield()); err != nil {
			return err
		}
		if current.isFinished {
			heap.Pop(&queue)
		} else {
			heap.Fix(&queue, 0)
		}
	}
	if err := m.writePending(); err != nil {
		return err
	}
	return m.emitOutput(0)
}

// isPendingComplete reports whether the pending rows are written before run is added. It waits longer for the end of
// an origin's points, so that its series stay whole.
func (m *merger) isPendingComplete(run *cursor) bool {
	sizeBytes := int64(m.pending.SizeBytes() + m.bodyBytes)
	switch {
	case run.isCopy: // Only the rows of its own service can follow it.
		return m.firstKey != run.key
	case run.key != m.key && m.pending.RowCount() >= minBlockRows[m.key.signal]:
		return true
	case m.key.signal == model.Metrics && string(run.origin) == string(m.origin):
		return sizeBytes >= 2*m.bufferBytes
	default:
		return sizeBytes >= m.bufferBytes/2
	}
}

func (m *merger) addRun(ctx context.Context, run *cursor) error {
	if m.layout != OriginLayout {
		return m.addSeriesRun(run)
	}
	minOutputBytes := m.targetBytes
	if run.key.tenant != m.key.tenant || run.key.signal != m.key.signal {
		minOutputBytes = 0
	}
	if minOutputBytes == 0 || m.isPendingComplete(run) {
		if err := m.writePending(); err != nil {
			return err
		}
	}
	if err := m.emitOutput(minOutputBytes); err != nil {
		return err
	}
	m.key, m.origin = run.key, append(m.origin[:0], run.origin...)
	if run.isCopy {
		return m.getOutput().copyBlock(ctx, run)
	}
	if m.pending.RowCount() == 0 {
		m.firstKey = run.key
	}
	if run.bodies != nil {
		m.bodies[run.bodiesID], m.bodyBytes = run.bodies, m.bodyBytes+
			(run.endRow-run.firstRow)*run.bodies.GetMeanBytes()
	}
	m.pending.AppendRange(run.block, run.firstRow, run.endRow)
	if run.bodies != nil && run.isAtBlockEnd() {
		m.retainedBytes += run.blockBytes[run.nextBlock-1]
	}
	if m.retainedBytes >= 2*m.bufferBytes {
		return m.writePending()
	}
	return nil
}

func (m *merger) getOutput() *writer {
	if m.output == nil {
		m.output = newWriter(m.yield)
		m.output.isMerge, m.output.layout = true, m.layout
	}
	return m.output
}

func (m *merger) writePending() error {
	if m.pending.RowCount() == 0 {
		return nil
	}
	rows := *m.pending.Snapshot()
	rows.Tenant, rows.Signal = m.key.tenant, m.key.signal
	err := m.getOutput().appendRows(&rows, m.bodies)
	if m.pending.IsReusable() {
		m.pending.Reset()
	} else {
		m.pending = block.NewBuilder("", model.Metrics)
	}
	for id, bodies := range m.bodies {
		if m.cursors[int(id)%len(m.cursors)].bodies != bodies && bodies.IsReusable() {
			mergedBodies.Put(bodies)
		}
	}
	m.bodies, m.bodyBytes, m.retainedBytes = bodySources{}, 0, 0
	return err
}

// emitOutput ends the output if it has at least minBytes, or large indexes, however well its rows compress.
func (m *merger) emitOutput(minBytes int64) error {
	if m.output == nil || int64(len(m.output.data)) < minBytes && int64(m.output.getMetadataBytes()) < m.bufferBytes*3/2 {
		return nil
	}
	file, err := m.output.finish(nil)
	m.output = nil
	if err != nil || len(file.Segments) == 0 { // An output without rows was started for a block that was not copied.
		return err
	}
	return m.emit(file)
}
