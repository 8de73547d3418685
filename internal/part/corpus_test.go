package part

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

var (
	corpusDirectory = flag.String("corpus", "",
		"directory with the metrics.otlp, traces.otlp and logs.otlp that the benchmarks read")
	shardCount    = flag.Int("shards", 8, "number of shards among which the benchmarks divide the sources")
	flushInterval = flag.Duration("flush", 30*time.Second, "time that one flushed part covers")
	pinInterval   = flag.Duration("pin", 500*time.Millisecond, "interval between pinned epochs")
	scatterCount  = flag.Int("scatter", 1, "number of log entries over which the rows of a batch are spread")
	churnInterval = flag.Duration("churn", 0,
		"if positive, the interval at which a tenth of the series of each host are replaced; it also "+
			"shuffles each batch")
)

// corpus is the memtables that a cluster would flush for one signal.
type corpus struct {
	memtables   []*block.Block
	epochs      model.CommitEpochs
	recordCount int // A histogram point counts once for each bucket, its sum and its count.
}

func loadCorpus(b *testing.B, signal model.Signal) corpus {
	if *corpusDirectory == "" {
		b.Skip("the -corpus flag is not set")
	}
	file, err := os.Open(filepath.Join(*corpusDirectory, signal.String()+".otlp"))
	checkNoError(b, err)
	defer file.Close()
	var result corpus
	builders := map[int64]*block.Builder{}
	input := bufio.NewReader(file)
	for logIndex := uint64(1); ; logIndex++ {
		var header struct {
			PayloadBytes, RecordCount uint32
			SendTime                  int64
			SourceBytes               uint16
		}
		if err := binary.Read(input, binary.LittleEndian, &header); errors.Is(err, io.EOF) {
			break
		}
		frame := make([]byte, int(header.SourceBytes)+int(header.PayloadBytes))
		_, err := io.ReadFull(input, frame)
		checkNoError(b, err)
		source := string(frame[:header.SourceBytes])
		batch, err := otlp.Decode(frame[header.SourceBytes:],
			otlp.Options{Signal: signal, Tenant: "tenant", Source: source})
		checkNoError(b, err)
		key := model.FloorTime(header.SendTime, int64(*flushInterval)) +
			int64(xxh3.HashString(source)%uint64(*shardCount))
		if builders[key] == nil {
			builders[key] = block.NewBuilder("tenant", signal)
		}
		rows := batch.Records.ToBlock()
		if *churnInterval > 0 && signal == model.Metrics {
			rows = churnSeries(rows, fmt.Sprint(source, header.SendTime/int64(*churnInterval)), logIndex)
		}
		rows = blocktest.AddLogIndex(rows, logIndex)
		random, indexes := rand.New(rand.NewPCG(logIndex, 0)), rows.FindColumn(block.ColumnLogIndex, block.Int).Ints
		for row := range indexes {
			indexes[row] += random.Int64N(int64(*scatterCount))
		}
		builders[key].AppendBlock(rows)
		epoch := model.EpochNumber(header.SendTime / int64(*pinInterval))
		if len(result.epochs) == 0 || result.epochs[len(result.epochs)-1].Epoch < epoch {
			result.epochs = append(result.epochs, model.EpochCut{Epoch: epoch})
		}
		result.epochs[len(result.epochs)-1].Cut = logIndex
		batch.Release()
		result.recordCount += int(header.RecordCount)
	}
	for _, key := range slices.Sorted(maps.Keys(builders)) {
		result.memtables = append(result.memtables, builders[key].Snapshot())
	}
	return result
}

// churnSeries returns the rows in random order, with an ID of generation as an attribute of a tenth of the series.
func churnSeries(source *block.Block, generation string, seed uint64) *block.Block {
	order := slices.Clone(block.GetRowSequence(source.RowCount))
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	result := source.Take(order)
	column := result.FindColumn(block.ColumnSeries, block.Bytes)
	var churnedDictionary block.Dictionary
	for index := range column.Codes {
		series := slices.Clone(column.GetBytes(index))
		if xxh3.Hash(series)%10 == 0 {
			series = block.AppendKeyValue(series, block.SeriesAttributeField,
				"worker.id", block.NewString(fmt.Sprintf("%016x", xxh3.HashString(generation))))
		}
		column.Codes[index] = churnedDictionary.Append(series)
	}
	column.Dictionary = churnedDictionary
	return result
}

func (c corpus) flush(b *testing.B) []File {
	var files []File
	for _, memtable := range c.memtables {
		files = append(files, encodeBlocks(b, memtable))
	}
	return files
}

func getProcessTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureCPU reports the least process CPU time, including garbage collection, of the iterations of run.
func measureCPU(b *testing.B, recordCount int, run func()) {
	var times []time.Duration
	b.ReportAllocs()
	for b.Loop() {
		start := getProcessTime()
		run()
		times = append(times, getProcessTime()-start)
	}
	b.ReportMetric(float64(slices.Min(times))/float64(recordCount), "cpu-ns/record")
}

// reportSizes reports the bytes per record, and with -v their division among columns.
func reportSizes(b *testing.B, files []File, recordCount int) {
	sizes, totalBytes := map[string]int64{}, 0
	for _, file := range files {
		totalBytes += len(file.Data)
		sizes["(index)"] += file.TailBytes
		reader := openFile(b, file)
		for _, info := range reader.blocks {
			for _, column := range info.Columns {
				sizes[column.Name] += column.chunk.sizeBytes
			}
		}
		for _, filterPage := range slices.Concat(reader.filterPages[:]...) {
			sizes["(filters)"] += filterPage.sizeBytes
		}
		for _, info := range reader.sections {
			sizes["(sections)"] += info.sizeBytes
		}
	}
	b.ReportMetric(float64(totalBytes)/float64(recordCount), "bytes/record")
	if testing.Verbose() {
		line, footerBytes := "", int64(totalBytes)
		for _, name := range slices.SortedFunc(maps.Keys(sizes), func(x, y string) int {
			return cmp.Compare(sizes[y], sizes[x])
		}) {
			line, footerBytes = line+fmt.Sprintf("%s=%.3f ", name, float64(sizes[name])/float64(recordCount)),
				footerBytes-sizes[name]
		}
		b.Logf("%s(footer)=%.3f", line, float64(footerBytes)/float64(recordCount))
	}
}

// BenchmarkCorpus measures flush, merge and reads per record. journal/part-layout.md has its command.
func BenchmarkCorpus(b *testing.B) {
	for _, signal := range model.Signals {
		b.Run(signal.String(), func(b *testing.B) {
			input := loadCorpus(b, signal)
			flushedFiles := input.flush(b)
			mergedFiles := mergeFiles(b, MergeOptions{}, flushedFiles...)
			b.Run("flush", func(b *testing.B) {
				measureCPU(b, input.recordCount, func() { input.flush(b) })
				reportSizes(b, flushedFiles, input.recordCount)
			})
			b.Run("merge", func(b *testing.B) {
				measureCPU(b, input.recordCount, func() { mergeFiles(b, MergeOptions{}, flushedFiles...) })
				reportSizes(b, mergedFiles, input.recordCount)
			})
			configure := func(_ int, mergedInput *MergeInput) {
				mergedInput.KeepsCommitEpochs, mergedInput.CommitEpochs = true, input.epochs
			}
			withEpochs := mergeInputs(b, MergeOptions{}, flushedFiles, configure)
			b.Run("merge_with_epochs", func(b *testing.B) {
				measureCPU(b, input.recordCount, func() { mergeInputs(b, MergeOptions{}, flushedFiles, configure) })
				reportSizes(b, withEpochs, input.recordCount)
			})
			b.Run("second_merge", func(b *testing.B) {
				measureCPU(b, input.recordCount, func() { mergeFiles(b, MergeOptions{}, mergedFiles...) })
				reportSizes(b, mergeFiles(b, MergeOptions{}, mergedFiles...), input.recordCount)
			})
			benchmarkReads(b, signal, withEpochs)
		})
	}
}

func benchmarkReads(b *testing.B, signal model.Signal, files []File) {
	run := func(name string, read func(reader *Reader, blockIndex int) error) {
		b.Run(name, func(b *testing.B) {
			var readers []*Reader
			rowCount := 0
			for _, file := range files {
				readers, rowCount = append(readers, openFile(b, file)), rowCount+int(file.Segments[0].RowCount)
			}
			measureCPU(b, rowCount, func() {
				for _, reader := range readers {
					for blockIndex := range reader.blocks {
						checkNoError(b, read(reader, blockIndex))
					}
				}
			})
		})
	}
	fewColumns := [model.SignalCount][]string{
		model.Metrics: {block.ColumnTime, block.ColumnOrigin, block.ColumnSeries, block.ColumnValue},
		model.Traces:  {block.ColumnTime, block.ColumnOrigin, block.ColumnName, block.ColumnDuration},
		model.Logs:    {block.ColumnTime, block.ColumnOrigin, block.ColumnSeverityNumber, block.ColumnTemplate},
	}[signal]
	for _, names := range [][]string{fewColumns, append(fewColumns, block.ColumnLogIndex), nil} {
		run(fmt.Sprintf("read_columns=%d", len(names)), func(reader *Reader, blockIndex int) error {
			_, err := reader.ReadBlock(b.Context(), blockIndex, names)
			return err
		})
	}
	run("read_rows=2", func(reader *Reader, blockIndex int) error {
		_, err := reader.ReadRows(b.Context(), blockIndex, nil,
			[]uint32{0, uint32(reader.blocks[blockIndex].RowCount - 1)})
		return err
	})
	if signal != model.Logs {
		return
	}
	for _, substring := range []string{
		"connection reset", "8a533bf9-bd12-4608-a8eb-606890982448", "pay_0123456789abcd", "31415926",
	} {
		run("search="+substring, func(reader *Reader, blockIndex int) error {
			_, err := searchBodies(b.Context(), reader, blockIndex, []byte(substring))
			return err
		})
	}
}
