package query

import (
	"context"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/wire"
)

// ListServices returns the sorted names of the services that have a row of signal in times.
func (e *Engine) ListServices(
	ctx context.Context, snapshot catalog.Snapshot, times model.TimeRange, signal model.Signal,
) (services []string, err error) {
	compiled, err := e.compileProgram(shape{Signal: signal, Columns: []string{block.ColumnOrigin}})
	if err != nil {
		return nil, err
	}
	c := e.newCoordinator(ctx, snapshot, compiled)
	defer c.memory.Close()
	units, release, err := c.planHeldUnits(ctx, compiled.buildSelector(c.tenant, times))
	defer release()
	if err != nil {
		return nil, err
	}
	responses, err := c.dispatch(ctx, task{Kind: taskListServices, Units: units, Ranges: []model.TimeRange{times}})
	for _, received := range responses {
		reader := wire.NewReader(received.payload)
		for len(reader.Remaining()) > 0 {
			services = append(services, reader.ReadString())
		}
		if err := reader.Err(); err != nil {
			return nil, err
		}
	}
	slices.Sort(services)
	return slices.Compact(services), err
}

// listServices answers taskListServices. A part's index has the first and last time of each service, so it reads rows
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
		if c := &chunks[index]; w.Units[c.unitIndex].isWholePart() {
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
