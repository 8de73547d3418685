package shard

import (
	"fmt"
	"runtime/debug"
	"sync"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

func TestMemtableReusesOnlyBuffersWithoutReaders(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	key := builderKey{"tenant", model.Logs}
	getBody := func(rows []Rows) []byte { return rows[0].Block.FindColumn(block.ColumnBody, block.String).GetBytes(0) }
	for _, reader := range []string{"none", "retaining", "visiting"} {
		t.Run(reader, func(t *testing.T) {
			m := memtable{spares: new(spareBuilders), manager: &Manager{options: Options{
				FlushBytes: 1 << 20, MemtableBytes: 1 << 20,
			}}}
			m.reset(0)
			// writeSegment seals a segment of one row, releases its predecessor, and returns the row's body.
			writeSegment := func(index uint64) (body []byte) {
				records, expected := block.NewRecords(key.tenant, key.signal, 0), fmt.Sprint("body ", index)
				records.BeginRow(1)
				records.AppendBytes(block.FieldBody, block.String, []byte(expected))
				m.add(queuedEntry{index: index, records: &otlp.Batch{Records: records}}, true)
				err := m.visitAll(t.Context(), index-1, m.seal(), func(rows []Rows) error {
					body = getBody(rows)
					return nil
				})
				if err != nil || string(body) != expected {
					t.Fatalf("body=%q error=%v, expected %q", body, err, expected)
				}
				m.release(index - 1)
				return body
			}
			firstBody := writeSegment(1)
			writeMore := func([]Rows) error {
				writeSegment(2)
				writeSegment(3)
				return nil
			}
			var err error
			if reader == "retaining" {
				_, err = m.read(t.Context(), 0, 1, key)
			}
			if reader == "visiting" {
				err = m.visitAll(t.Context(), 0, 1, writeMore)
			} else if err == nil {
				err = writeMore(nil)
			}
			if isReused := string(firstBody) != "body 1"; err != nil || isReused != (reader == "none") {
				t.Errorf("the first buffer has body=%q, with error=%v", firstBody, err)
			}
		})
	}
}

func TestConcurrentReadsSeeAllRowsWhileSegmentsAreSplit(t *testing.T) {
	const roundCount, entryCount, readerCount = 100, 40, 4
	key := builderKey{"tenant", model.Logs}
	manager := &Manager{options: Options{FlushBytes: 1, MemtableBytes: 1 << 30}} // Each entry fills a segment.
	for range roundCount {
		m := memtable{spares: new(spareBuilders), manager: manager}
		m.reset(0)
		for index := range uint64(entryCount) {
			records := block.NewRecords(key.tenant, key.signal, 0)
			records.BeginRow(1)
			m.add(queuedEntry{index: index + 1, records: &otlp.Batch{Records: records}}, true)
		}
		var readers sync.WaitGroup
		for range readerCount {
			readers.Go(func() {
				if rows, err := m.read(t.Context(), 0, entryCount, key); err != nil || len(rows) != entryCount {
					t.Errorf("row_count=%d error=%v, expected %d", len(rows), err, entryCount)
				}
			})
		}
		if readers.Wait(); t.Failed() {
			return
		}
	}
}
