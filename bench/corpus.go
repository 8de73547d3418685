package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

const frameHeaderBytes = 18

// corpus is the zstd-compressed requests of one signal, in send order.
type corpus struct {
	requests    []*corpusRequest
	recordCount int64        // As the corpus counts them: in a corpus file, a histogram point is 15 records.
	rowCount    atomic.Int64 // As the store counts them.
}

type corpusRequest struct {
	source       string
	body         []byte
	payloadBytes int // Decompressed.
	recordCount  int
}

// buildCorpus calls produce, which passes each request to add, and waits for the compression.
func buildCorpus(
	signal model.Signal, produce func(add func(source string, payload []byte, recordCount int)) error,
) (*corpus, error) {
	compressor, err := zstd.NewWriter(nil)
	if err != nil {
		return nil, err
	}
	c := &corpus{}
	var mutex sync.Mutex
	var compressors errgroup.Group
	compressors.SetLimit(runtime.GOMAXPROCS(0))
	err = produce(func(source string, payload []byte, recordCount int) {
		request := &corpusRequest{source: source, payloadBytes: len(payload), recordCount: recordCount}
		mutex.Lock()
		c.requests, c.recordCount = append(c.requests, request), c.recordCount+int64(recordCount)
		mutex.Unlock()
		compressors.Go(func() error {
			request.body = bytes.Clone(compressor.EncodeAll(payload, nil))
			if signal != model.Metrics {
				c.rowCount.Add(int64(recordCount))
				return nil
			}
			metrics, err := (&pmetric.ProtoUnmarshaler{}).UnmarshalMetrics(payload)
			if err == nil {
				c.rowCount.Add(int64(metrics.DataPointCount()))
			}
			return err
		})
	})
	return c, errors.Join(err, compressors.Wait())
}

// readCorpus reads <directory>/<signal>.otlp, whose format the package comment describes.
func readCorpus(directory string, signal model.Signal) (*corpus, error) {
	file, err := os.Open(filepath.Join(directory, signal.String()+".otlp"))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return buildCorpus(signal, func(add func(string, []byte, int)) error {
		for reader := bufio.NewReader(file); ; {
			var header [frameHeaderBytes]byte
			if _, err := io.ReadFull(reader, header[:]); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return fmt.Errorf("read a frame header of %s: %w", file.Name(), err)
			}
			sourceLength := int(binary.LittleEndian.Uint16(header[16:]))
			body := make([]byte, sourceLength+int(binary.LittleEndian.Uint32(header[0:])))
			if _, err := io.ReadFull(reader, body); err != nil {
				return fmt.Errorf("read a frame of %s: %w", file.Name(), err)
			}
			add(string(body[:sourceLength]), body[sourceLength:], int(binary.LittleEndian.Uint32(header[4:])))
		}
	})
}

// generateCorpus returns the last duration of the default fleet.
func generateCorpus(ctx context.Context, seed uint64, duration time.Duration, signal model.Signal) (*corpus, error) {
	end := time.Now().Truncate(time.Minute)
	return generateCorpusRange(ctx, seed, end.Add(-duration), end, signal)
}

func generateCorpusRange(ctx context.Context, seed uint64, start, end time.Time, signal model.Signal) (*corpus, error) {
	fleet, err := loadgen.NewFleet(loadgen.Config{Seed: seed})
	if err != nil {
		return nil, err
	}
	options := loadgen.GenerateOptions{
		Times: model.TimeRange{Start: start.UnixNano(), End: end.UnixNano()}, ConstantRate: true,
	}
	return buildCorpus(signal, func(add func(string, []byte, int)) error {
		_, err := fleet.Generate(ctx, options, func(batch *loadgen.Batch) error {
			if batch.Signal == signal && batch.RecordCount > 0 {
				add(batch.Source, bytes.Clone(batch.Payload), batch.RecordCount)
			}
			return nil
		})
		return err
	})
}
