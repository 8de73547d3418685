package shard

import (
	"cmp"
	"context"
	"reflect"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

// rowFinder returns the ascending indexes of those of rows that are stored.
type rowFinder func(rows *block.Block) ([]uint32, error)

// searchDecodings calls find with the rows of payload, and then with those of each older decoder version that differ,
// since an earlier release can have stored its first attempt. It returns the longest result.
func searchDecodings(ctx context.Context, payload Payload, find rowFinder) (storedRows []uint32, _ error) {
	var rows *block.Block
	rowCount, newestVersion := 0, cmp.Or(payload.Options.Version, otlp.Version)
	for payload.Options.Version = newestVersion; payload.Options.Version > 0; payload.Options.Version-- {
		records, err := payload.decodeAgain(ctx)
		if rows != nil && model.HasCode(err, model.CodeTooLarge) {
			break
		} else if err != nil {
			return nil, err
		}
		olderRows := records.Records.ToBlock()
		if records.Release(); rows == nil {
			rowCount = olderRows.RowCount
		} else if olderRows.RowCount == 0 || reflect.DeepEqual(removeOrdinals(olderRows), removeOrdinals(rows)) {
			continue
		}
		rows = olderRows
		switch foundRows, err := find(rows); {
		case err != nil:
			return nil, err
		case len(foundRows) == rows.RowCount:
			return listRowIndexes(rowCount), nil
		case len(foundRows) > len(storedRows) && rows.RowCount == rowCount:
			storedRows = foundRows
		}
	}
	return storedRows, nil
}

// removeOrdinals returns rows without the column that no search compares.
func removeOrdinals(rows *block.Block) *block.Block {
	return rows.Project(func(name string) bool { return name != block.ColumnOrdinal })
}

func listRowIndexes(rowCount int) []uint32 {
	rows := make([]uint32, rowCount)
	for row := range rows {
		rows[row] = uint32(row)
	}
	return rows
}

// decodeAgain is decode, within the node's limit on processors, for a payload whose memory is already reserved.
func (p *Payload) decodeAgain(ctx context.Context) (records *otlp.Batch, err error) {
	p.Options.Reserve = nil
	err = admission.Run(ctx, func(context.Context) (err error) {
		records, err = p.decode()
		return err
	})
	return records, err
}
