package summary

import "github.com/epochstore/epochstore/internal/block"

// Build returns the summaries of rows [firstRow, endRow) of source, sorted by service. The rows can be in any order.
func Build(source *block.Block, firstRow, endRow int) []ServiceSummary {
	return nil
}
