package wal_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/waittest"
	"github.com/epochstore/epochstore/internal/wal"
	"github.com/epochstore/epochstore/internal/wal/waltest"
)

const segmentBytes = 8 << 10

type testLog struct {
	*wal.Log
	t          *testing.T
	records    [][]byte // Replayed, then appended.
	failures   chan error
	spareBytes atomic.Int64
}

func tryOpenLog(t *testing.T, fileSystem wal.FileSystem) (_ *testLog, err error) {
	l := &testLog{t: t, failures: make(chan error, 1)}
	l.Log, err = wal.Open(wal.Options{
		FileSystem: fileSystem, SegmentBytes: segmentBytes, Logger: slog.New(slog.DiscardHandler),
		OnBatchDurable: func(int, time.Duration) {}, OnFailure: func(err error) { l.failures <- err },
		OnSpareChange: l.spareBytes.Store,
	}, func(_ wal.Location, record []byte) error {
		l.records = append(l.records, bytes.Clone(record))
		return nil
	})
	if err == nil {
		t.Cleanup(func() { _ = l.Close() })
	}
	return l, err
}

func openLog(t *testing.T, fileSystem wal.FileSystem) *testLog {
	t.Helper()
	l, err := tryOpenLog(t, fileSystem)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func (l *testLog) appendRecord(sizeBytes int) wal.Location {
	record := fmt.Appendf(bytes.Repeat([]byte{'x'}, sizeBytes), "%d", rand.Uint64())
	l.records = append(l.records, record)
	return l.Append(record[:1], record[1:])
}

func (l *testLog) waitUntil(condition func(wal.Status) bool) {
	l.t.Helper()
	l.Flush()
	waittest.WaitUntil(l.t, time.Minute, "the log has the expected status", func() bool {
		return condition(l.GetStatus())
	})
}

func (l *testLog) waitUntilDurable() {
	l.t.Helper()
	l.waitUntil(func(status wal.Status) bool { return status.Durable == status.End })
}

func (l *testLog) writeBatches(batchCount int) (locations []wal.Location) {
	l.t.Helper()
	for range batchCount {
		locations = append(locations, l.appendRecord(1500))
		l.waitUntilDurable()
	}
	return locations
}

func expectRecords(t *testing.T, actual, expected [][]byte) {
	t.Helper()
	if !slices.EqualFunc(actual, expected, bytes.Equal) {
		t.Fatalf("%d records differ from the %d expected", len(actual), len(expected))
	}
}

func TestRecordsAreReadableBeforeAndAfterReopening(t *testing.T) {
	directory, err := wal.OpenDirectory(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	l := openLog(t, directory)
	locations := append(l.writeBatches(12), l.appendRecord(10))
	for index, location := range locations {
		if record, err := l.Read(location); err != nil || !bytes.Equal(record, l.records[index]) {
			t.Errorf("record %d: size_bytes=%d error=%v", index, len(record), err)
		}
	}
	l.waitUntilDurable()
	expectRecords(t, openLog(t, directory).records, l.records)
}

func TestReleasedSegmentsAreRecycledAndNotReplayed(t *testing.T) {
	disk := waltest.NewFileSystem()
	l := openLog(t, disk)
	var locations []wal.Location
	var oldest wal.Position
	for range 20 {
		locations = append(locations, l.writeBatches(5)...)
		segments := l.ListSegments()
		oldest = segments[len(segments)-1]
		l.Release(oldest)
	}
	locations = append(locations, l.writeBatches(2)...)
	if _, err := l.Read(locations[0]); !errors.Is(err, wal.ErrReleased) {
		t.Errorf("error=%v, expected %v", err, wal.ErrReleased)
	}
	firstRetained := slices.IndexFunc(locations, func(location wal.Location) bool {
		return location.Position >= oldest
	})
	expectRecords(t, openLog(t, disk.CloneAfterPowerLoss(rand.New(rand.NewPCG(0, 0)))).records,
		l.records[firstRetained:])
	l.waitUntil(func(wal.Status) bool {
		names, _ := disk.ListFiles()
		return len(names) <= 4
	})
}

func TestSpareSegmentsAreReported(t *testing.T) {
	l := openLog(t, waltest.NewFileSystem())
	for len(l.ListSegments()) < 2 {
		l.writeBatches(1)
	}
	l.Release(l.ListSegments()[1])
	l.Flush()
	l.waitUntil(func(wal.Status) bool { return l.spareBytes.Load() == segmentBytes })
	for len(l.ListSegments()) < 2 {
		l.writeBatches(1)
	}
	if spareBytes := l.spareBytes.Load(); spareBytes != 0 {
		t.Errorf("spare_bytes=%d after the reuse, expected 0", spareBytes)
	}
}

func TestPowerLossKeepsEveryDurableRecord(t *testing.T) {
	for seed := range uint64(50) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), waltest.NewFileSystem()
		var durable, writtenRecords [][]byte
		for range 6 {
			l := openLog(t, disk)
			expectRecords(t, l.records[:min(len(l.records), len(durable))], durable)
			expectRecords(t, l.records, writtenRecords[:len(l.records)])
			l.writeBatches(random.IntN(5))
			durable = l.records
			for range 3 {
				l.appendRecord(random.IntN(2000))
			}
			writtenRecords = l.records
			disk.SetErrors(syscall.ENOSPC, nil) // Half of the batch is written, and some of its sectors survive.
			l.waitUntil(func(status wal.Status) bool { return status.WriteError != nil })
			disk = disk.CloneAfterPowerLoss(random)
		}
	}
}

func TestDamageIsTornOnlyInTheLastBatch(t *testing.T) {
	original := waltest.NewFileSystem()
	l := openLog(t, original)
	locations, segments := l.writeBatches(11), l.ListSegments()
	names, _ := original.ListFiles()
	for index, location := range locations {
		for _, position := range []wal.Position{location.Position - 20, location.Position + 4, location.End() - 1} {
			disk := original.CloneAfterPowerLoss(nil)
			segmentIndex, _ := slices.BinarySearch(segments, position)
			file, _ := disk.OpenFile(names[segmentIndex-1])
			_, _ = file.WriteAt([]byte{0xff}, int64(position-segments[segmentIndex-1]))
			reopenedLog, err := tryOpenLog(t, disk)
			if index < len(locations)-1 && !errors.Is(err, wal.ErrCorrupt) {
				t.Errorf("damage at position=%d: error=%v, expected %v", position, err, wal.ErrCorrupt)
			}
			if index == len(locations)-1 && (err != nil || len(reopenedLog.records) != index) {
				t.Errorf("damage at position=%d: record_count=%d error=%v, expected %d",
					position, len(reopenedLog.records), err, index)
			}
		}
	}
}

func TestMissingSegmentIsCorruption(t *testing.T) {
	original := waltest.NewFileSystem()
	openLog(t, original).writeBatches(16)
	names, _ := original.ListFiles()
	for _, name := range names[:len(names)-1] {
		disk := original.CloneAfterPowerLoss(nil)
		_ = disk.Remove(name)
		if _, err := tryOpenLog(t, disk); !errors.Is(err, wal.ErrCorrupt) {
			t.Errorf("without segment=%s: error=%v, expected %v", name, err, wal.ErrCorrupt)
		}
	}
}

func TestFullDiskResumes(t *testing.T) {
	disk := waltest.NewFileSystem()
	l := openLog(t, disk)
	disk.SetErrors(syscall.ENOSPC, nil)
	l.appendRecord(3000)
	l.waitUntil(func(status wal.Status) bool {
		return errors.Is(status.WriteError, syscall.ENOSPC) && status.Durable == 0
	})
	l.appendRecord(3000)
	disk.SetErrors(nil, nil)
	l.waitUntilDurable()
	expectRecords(t, openLog(t, disk.CloneAfterPowerLoss(nil)).records, l.records)
}

// After a failed fsync the page cache holds a batch that is not on disk. Open replays it, so it must make it durable.
func TestFailedSyncEndsTheLogAndOpenRewritesTheBatch(t *testing.T) {
	disk := waltest.NewFileSystem()
	l := openLog(t, disk)
	l.writeBatches(1)
	disk.SetErrors(nil, syscall.EIO)
	location := l.appendRecord(100)
	l.Flush()
	if err := <-l.failures; !errors.Is(err, syscall.EIO) || l.GetStatus().Durable > location.Position {
		t.Fatalf("error=%v status=%+v, expected %v before position=%d",
			err, l.GetStatus(), syscall.EIO, location.Position)
	}
	disk.SetErrors(nil, nil)
	expectRecords(t, openLog(t, disk).records, l.records)
	expectRecords(t, openLog(t, disk.CloneAfterPowerLoss(nil)).records, l.records)
}

func FuzzOpen(f *testing.F) {
	f.Add(uint16(0), []byte{1})
	f.Add(uint16(2100), []byte("damage"))
	f.Fuzz(func(t *testing.T, offset uint16, damage []byte) {
		disk := waltest.NewFileSystem()
		l := openLog(t, disk)
		l.writeBatches(3)
		disk = disk.CloneAfterPowerLoss(nil)
		names, _ := disk.ListFiles()
		file, _ := disk.OpenFile(names[0])
		_, _ = file.WriteAt(damage, int64(offset%segmentBytes))
		if reopenedLog, err := tryOpenLog(t, disk); err == nil {
			expectRecords(t, reopenedLog.records, l.records[:len(reopenedLog.records)])
		}
	})
}

// openFailingDisk fails OpenFile once. It then ends the write errors of FileSystem.
type openFailingDisk struct {
	*waltest.FileSystem
	failsNextOpen atomic.Bool
}

func (d *openFailingDisk) OpenFile(name string) (wal.File, error) {
	if d.failsNextOpen.Swap(false) {
		d.SetErrors(nil, nil)
		return nil, syscall.EMFILE
	}
	return d.FileSystem.OpenFile(name)
}

func TestFailedOpenOfARenamedSpareLosesNoRecord(t *testing.T) {
	disk := &openFailingDisk{FileSystem: waltest.NewFileSystem()}
	l := openLog(t, disk)
	l.writeBatches(5) // The last starts the second segment.
	l.records = l.records[4:]
	l.Release(l.ListSegments()[1])
	l.writeBatches(1)
	disk.failsNextOpen.Store(true)
	disk.SetErrors(syscall.ENOSPC, nil)
	l.writeBatches(1)
	if disk.failsNextOpen.Load() {
		t.Fatal("the writer did not start a segment")
	}
	_ = disk.SyncDirectory() // A snapshot file does this at any time.
	expectRecords(t, openLog(t, disk.CloneAfterPowerLoss(rand.New(rand.NewPCG(1, 1)))).records, l.records)
}

// Release 0.3.0 continued in the previous segment after it had failed to open a renamed spare.
func TestUnusedSegmentFileIsIgnored(t *testing.T) {
	for _, batchCount := range []int{3, 10} { // The file has the last name, or precedes later segments.
		disk := waltest.NewFileSystem()
		l := openLog(t, disk)
		l.writeBatches(1)
		unusedFile, _ := disk.OpenFile(fmt.Sprintf("%016x.wal", l.GetStatus().Durable))
		_, _ = unusedFile.WriteAt(bytes.Repeat([]byte{'x'}, segmentBytes), 0)
		_ = errors.Join(unusedFile.Sync(), disk.SyncDirectory())
		l.writeBatches(batchCount - 1)
		expectRecords(t, openLog(t, disk.CloneAfterPowerLoss(rand.New(rand.NewPCG(1, 1)))).records, l.records)
	}
}
