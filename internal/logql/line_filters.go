package logql

import (
	"context"
	"fmt"

	"github.com/epochstore/epochstore/internal/logql/syntax"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

// ListLineFilters returns the line filters of source that a native query can express.
func ListLineFilters(ctx context.Context, source *syntax.LogQuery) (filters []query.Filter) {
	compiled, err := compilePipeline(ctx, source)
	if err != nil {
		return nil
	}
	for _, filter := range compiled.filters {
		if filter.Field == kernel.FieldBody {
			filters = append(filters, query.Filter{Field: filter.Field, Op: filter.Op, Value: fmt.Sprint(filter.Value)})
		}
	}
	return filters
}
