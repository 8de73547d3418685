package wal_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/wal"
)

// BenchmarkDurableAppend waits for each record on a real disk, in segments that are not recycled.
func BenchmarkDurableAppend(b *testing.B) {
	for _, recordBytes := range []int{1 << 10, 8 << 10, 32 << 10, 60 << 10, 256 << 10} {
		b.Run(fmt.Sprint("record_bytes=", recordBytes), func(b *testing.B) {
			directory, err := wal.OpenDirectory(b.TempDir())
			if err != nil {
				b.Fatal(err)
			}
			results, record := make(chan error), make([]byte, recordBytes)
			log, err := wal.Open(wal.Options{
				FileSystem:     directory,
				OnBatchDurable: func(int, time.Duration) { results <- nil },
				OnFailure:      func(err error) { results <- err },
			}, nil)
			if err != nil {
				b.Fatal(err)
			}
			defer log.Close()
			var before, after syscall.Rusage
			_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
			for b.Loop() {
				log.Append(record)
				log.Flush()
				if err := <-results; err != nil {
					b.Fatal(err)
				}
			}
			_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
			b.ReportMetric(float64(after.Stime.Nano()-before.Stime.Nano())/1000/float64(b.N), "system-µs/op")
		})
	}
}
