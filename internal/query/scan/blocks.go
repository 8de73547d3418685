package scan

import (
	"context"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/shard"
)

// blockLog presents blocks as the rows of every log range.
type blockLog []*block.Block

func (l blockLog) ReadLog(context.Context, model.LogRange, string, model.Signal) (rows []shard.Rows, err error) {
	for _, source := range l {
		rows = append(rows, shard.Rows{
			Block: source, EndRow: source.RowCount, Services: new(block.ServiceIndex), Schemas: new(block.SchemaIndex),
		})
	}
	return rows, nil
}

// RunOnBlocks returns the payload of work for the rows of blocks instead of its units. It uses no cache.
func (e *Executor) RunOnBlocks(
	ctx context.Context, work dispatch.Task, program *Program, blocks []*block.Block,
) ([]byte, error) {
	work.Units = []dispatch.Unit{{Log: model.LogRange{Through: 1}, Times: model.AllTime}}
	local := NewExecutor(Options{Catalog: e.options.Catalog, Logs: blockLog(blocks),
		ScannedRows: e.options.ScannedRows})
	payload, err := local.RunTask(ctx, &work, program)
	if err != nil {
		return nil, err
	}
	return payload[:len(payload)-dispatch.TrailerBytes], nil
}
