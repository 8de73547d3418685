package part

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

func mergeFiles(t failer, options MergeOptions, inputs ...File) []File {
	t.Helper()
	return mergeInputs(t, options, inputs, func(int, *MergeInput) {})
}

func mergeInputs(t failer, options MergeOptions, inputs []File, configure func(int, *MergeInput)) []File {
	t.Helper()
	readers := make([]MergeInput, len(inputs))
	for index, input := range inputs {
		readers[index].Reader = openFile(t, input)
		configure(index, &readers[index])
	}
	var outputs []File
	checkNoError(t, Merge(t.Context(), readers, options, func(output File) error {
		outputs = append(outputs, output)
		return nil
	}))
	return outputs
}

func TestMergeKeepsSelectedRows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		partitionNanos := int64(
			rapid.SampledFrom([]time.Duration{100 * time.Second, 24 * time.Hour}).Draw(t, "partition"))
		excludedService := rapid.SampledFrom([]string{"", "b", "ledger"}).Draw(t, "excluded_service")
		options := MergeOptions{
			Select: func(_ string, _ model.Signal, service string) bool { return service != excludedService },
			GetPartition: func(timeNanos int64) model.TimeRange {
				start := model.FloorTime(timeNanos, partitionNanos)
				return model.TimeRange{Start: start, End: start + partitionNanos}
			},
		}
		var inputs []File
		var expected []*block.Block
		for range rapid.IntRange(0, 3).Draw(t, "input_count") {
			blocks := drawBlocks(t)
			for index, source := range blocks {
				expected = append(expected, source.Take(
					slices.DeleteFunc(slices.Clone(block.GetRowSequence(source.RowCount)), func(row uint32) bool {
						return source.GetOrigin(int(row)).Service == excludedService
					})))
				blocks[index] = blocktest.AddLogIndex(source, uint64(index+1))
			}
			inputs = append(inputs, encodeBlocks(t, blocks...))
		}
		outputs := mergeFiles(t, options, inputs...)
		checkEqual(t, "rows", formatRowSet(expected), formatRowSet(readBlocks(t, outputs...)))
		for _, output := range outputs {
			checkFile(t, output)
			if len(output.Segments) != 1 || output.Times.End > options.GetPartition(output.Times.Start).End {
				t.Fatalf("an output has segments=%v, expected one within a partition", output.Segments)
			}
		}
	})
}

func TestMergeEndsOutputsAtTargetBytes(t *testing.T) {
	g := newGenerator(1)
	g.serviceCount = 3
	source := repeatBlock(g.drawBlock("tenant", model.Traces, 1000), 9)
	input := encodeBlocks(t, source)
	outputs := mergeFiles(t, MergeOptions{TargetBytes: 1}, input, input)
	if len(outputs) != g.serviceCount {
		t.Errorf("output_count=%d, expected one for each of %d services", len(outputs), g.serviceCount)
	}
	checkEqual(t, "rows", formatRowSet([]*block.Block{source, source}), formatRowSet(readBlocks(t, outputs...)))
}

func TestMergeReadsNoExcludedBlock(t *testing.T) {
	file := encodeBlocks(t, newGenerator(1).drawBlock("tenant", model.Logs, 100))
	source := &countingSource{MemorySource: file.Data}
	options := MergeOptions{Select: func(string, model.Signal, string) bool { return false }}
	err := Merge(t.Context(), []MergeInput{{Reader: openFile(t, file).WithSource(source)}}, options, func(File) error {
		return errors.New("unexpected output")
	})
	if checkNoError(t, err); source.readCount.Load() != 0 {
		t.Errorf("read_count=%d, expected 0", source.readCount.Load())
	}
}

func TestMergeReturnsTheErrorOfEmit(t *testing.T) {
	expected := errors.New("disk full")
	reader := openFile(t, encodeBlocks(t, newGenerator(1).drawBlock("tenant", model.Logs, 100)))
	err := Merge(t.Context(), []MergeInput{{Reader: reader}}, MergeOptions{}, func(File) error { return expected })
	if !errors.Is(err, expected) {
		t.Errorf("Merge returned error=%v, expected %v", err, expected)
	}
}

func TestMergeCopiesLargeBlocks(t *testing.T) {
	for _, signal := range []model.Signal{model.Traces, model.Logs} {
		t.Run(signal.String(), func(t *testing.T) {
			g := newGenerator(1)
			g.serviceCount = 5
			small := g.drawBlock("tenant", signal, 300)
			g.serviceCount = 1
			large := repeatBlock(g.drawBlock("tenant", signal, 1024), minDivisionRows[signal]/1024)
			largeFile := encodeBlocks(t, large)
			for _, targetBytes := range []int64{0, 1} {
				outputs := mergeFiles(t, MergeOptions{TargetBytes: targetBytes}, largeFile,
					encodeBlocks(t, small), largeFile)
				checkEqual(t, "rows", formatRowSet([]*block.Block{large, small, large}),
					formatRowSet(readBlocks(t, outputs...)))
				copyCount := 0
				for _, output := range outputs {
					checkFile(t, output)
					for _, info := range openFile(t, output).ListBlocks() {
						if info.SizeBytes == openFile(t, largeFile).ListBlocks()[0].SizeBytes {
							copyCount++
						}
					}
				}
				if copyCount != 2 {
					t.Errorf("target_bytes=%d: copy_count=%d, expected 2", targetBytes, copyCount)
				}
			}
			output := mergeFiles(t, MergeOptions{}, largeFile)[0]
			checkEqual(t, "bytes of a file of copied blocks", largeFile.Data, output.Data)
			flushedFile := encodeBlocks(t, blocktest.AddLogIndex(large, 7))
			output = mergeFiles(t, MergeOptions{}, flushedFile, flushedFile)[0]
			checkEqual(t, "bytes of copied blocks without their log indexes",
				mergeFiles(t, MergeOptions{}, largeFile, largeFile)[0].Data, output.Data)
		})
	}
}

func TestMergeKeepsAndDropsCommitEpochs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var inputs []File
		var withEpochs, withoutEpochs []*block.Block
		for shard := range uint64(3) {
			blocks := drawBlocks(t)
			if rapid.IntRange(0, 19).Draw(t, "copied_block_weight") == 7 {
				g := newGenerator(shard)
				g.serviceCount = 1
				blocks = append(blocks,
					repeatBlock(g.drawBlock("large", model.Logs, 1024), minDivisionRows[model.Logs]/1024))
			}
			withoutEpochs = append(withoutEpochs, blocks...)
			for index, source := range blocks {
				logIndex := rapid.Uint64Range(1, 20).Draw(t, "log_index")
				blocks[index] = blocktest.AddLogIndex(source, logIndex)
				if shard != 1 {
					source = blocktest.AddLogIndex(source, 100+(logIndex-1)/10)
					source.FindColumn(block.ColumnLogIndex, block.Int).Name = block.ColumnCommitEpoch
					source.SortColumns()
				}
				withEpochs = append(withEpochs, source)
			}
			inputs = append(inputs, encodeBlocks(t, blocks...))
		}
		mergedFiles := mergeInputs(t, MergeOptions{}, inputs, func(shard int, input *MergeInput) {
			input.KeepsCommitEpochs = shard != 1
			input.CommitEpochs = model.CommitEpochs{{Epoch: 100, Cut: 10}, {Epoch: 101, Cut: 20}}
		})
		mergedFiles = mergeInputs(t, MergeOptions{}, mergedFiles, func(_ int, input *MergeInput) {
			input.KeepsCommitEpochs = true
		})
		checkEqual(t, "rows with epochs", formatRowSet(withEpochs), formatRowSet(readBlocks(t, mergedFiles...)))
		mergedFiles = mergeFiles(t, MergeOptions{}, mergedFiles...)
		checkEqual(t, "rows without epochs", formatRowSet(withoutEpochs), formatRowSet(readBlocks(t, mergedFiles...)))
	})
}

func TestMergeKeepsPendingBodiesWhenTheNextRowsHaveNone(t *testing.T) {
	rows := []blocktest.Row{
		{"service": "b", "time": 1, "body": map[string]any{"event": "structured"}},
		{"service": "b", "time": 101, "body": "text in the second partition"},
	}
	for number := range minBlockRows[model.Logs] {
		rows = append(rows, blocktest.Row{
			"service": "a", "time": 1 + number%2*100, "body": fmt.Sprint("line ", number),
		})
	}
	source := blocktest.Build("tenant", model.Logs, rows...)
	outputs := mergeFiles(t, MergeOptions{GetPartition: func(timeNanos int64) model.TimeRange {
		return model.TimeRange{Start: timeNanos, End: timeNanos + 100}
	}}, encodeBlocks(t, source))
	checkEqual(t, "rows", formatRowSet([]*block.Block{source}), formatRowSet(readBlocks(t, outputs...)))
}

// barrierSource releases reads in groups of maxConcurrentPrefetches, after a delay in which an excess one can start.
type barrierSource struct {
	Source
	readCount, activeCount atomic.Int64
	barriers               []chan struct{}
}

func (s *barrierSource) ReadRange(ctx context.Context, offset, length int64) ([]byte, error) {
	defer s.activeCount.Add(-1)
	activeCount, readCount := s.activeCount.Add(1), int(s.readCount.Add(1))
	if activeCount > maxConcurrentPrefetches || readCount > len(s.barriers)*maxConcurrentPrefetches {
		return nil, model.Errorf(model.CodeCorrupt, "excess read: active_count=%d read_count=%d", activeCount, readCount)
	}
	barrier := s.barriers[(readCount-1)/maxConcurrentPrefetches]
	if readCount%maxConcurrentPrefetches == 0 {
		time.AfterFunc(50*time.Millisecond, func() { close(barrier) })
	}
	select {
	case <-barrier:
		return s.Source.ReadRange(ctx, offset, length)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// It cannot use synctest, because the pooled codecs would keep channels of the bubble.
func TestMergeReadsItsInputsConcurrently(t *testing.T) {
	file := encodeBlocks(t, blocktest.Build("tenant", model.Logs, blocktest.Row{block.ColumnBody: "line"}))
	source := &barrierSource{Source: MemorySource(file.Data)}
	for range 3 {
		source.barriers = append(source.barriers, make(chan struct{}))
	}
	inputs := slices.Repeat([]MergeInput{{Reader: openFile(t, file).WithSource(source)}}, 3*maxConcurrentPrefetches)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	checkNoError(t, Merge(ctx, inputs, MergeOptions{}, func(File) error { return nil }))
	checkEqual(t, "read count", []int64{int64(len(inputs))}, []int64{source.readCount.Load()})
}
