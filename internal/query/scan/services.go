package scan

import (
	"context"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/wire"
)

// listServices answers KindListServices. A part's index has the first and last time of each service, so it reads rows
// only for the services for which both lie outside the range.
func (w *worker) listServices(ctx context.Context) (payload []byte, err error) {
	chunks, err := w.listAllChunks(ctx)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	isListed, times := map[string]bool{}, w.Ranges[0]
	addService := func(service string) {
		mutex.Lock()
		defer mutex.Unlock()
		if !isListed[service] {
			isListed[service], payload = true, wire.AppendBytes(payload, service)
		}
	}
	for index := range chunks {
		if c := &chunks[index]; w.Units[c.unitIndex].IsWholePart() {
			for _, rows := range c.getInfo().Services {
				if times.Contains(rows.Times.Start) || times.Contains(rows.Times.End-1) {
					addService(rows.Service)
				}
			}
		}
	}
	chunks = slices.DeleteFunc(chunks, func(c chunk) bool {
		for index := 0; c.memtable == nil && index < len(c.getInfo().Services); index++ {
			if !isListed[c.getInfo().Services[index].Service] {
				return false
			}
		}
		return c.memtable == nil
	})
	err = w.forEachChunk(ctx, chunks, func(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) error {
		source, rows, err := w.selectRowsWithColumns(ctx, evaluator, c, w.program, w.Ranges, w.program.Columns)
		if err != nil || len(rows) == 0 {
			return err
		}
		origins := source.FindColumn(block.ColumnOrigin, block.Bytes)
		for index, row := range rows {
			if index == 0 || origins.Codes[row] != origins.Codes[rows[index-1]] {
				addService(string(block.GetOriginService(origins.GetBytes(int(row)))))
			}
		}
		return nil
	})
	return payload, err
}
