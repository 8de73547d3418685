package query

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/query/scan"
	"github.com/epochstore/epochstore/internal/wire"
)

// ListServices returns the sorted names of the services that have a row of signal in times.
func (e *Engine) ListServices(
	ctx context.Context, snapshot catalog.Snapshot, times model.TimeRange, signal model.Signal,
) (services []string, err error) {
	program, err := e.executor.Compile(scan.Shape{Signal: signal, Columns: []string{block.ColumnOrigin}})
	if err != nil {
		return nil, err
	}
	c := e.newCoordinator(ctx, snapshot, program)
	defer c.memory.Close()
	err = c.visitSteps(ctx, times, kernel.Page{}, func(step *dispatch.Plan) error {
		defer c.memory.ReleaseAll()
		responses, err := c.dispatch(ctx, dispatch.Task{
			Kind: dispatch.KindListServices, Units: step.Units, Ranges: []model.TimeRange{step.Times},
		})
		for _, response := range responses {
			reader := wire.NewReader(response.Payload)
			for len(reader.Remaining()) > 0 {
				services = append(services, reader.ReadString())
			}
			if err := reader.Err(); err != nil {
				return err
			}
		}
		slices.Sort(services)
		services = slices.Compact(services)
		return err
	})
	return services, err
}
