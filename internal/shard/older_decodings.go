package shard

import (
	"context"
	"reflect"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

// searchDecodings calls search with the rows of the batch, and then with those of each older decoder version that
// differ, since an earlier release can have stored its first attempt. It ends once search has found them all.
func (b *Batch) searchDecodings(
	ctx context.Context, search func(rows *block.Block, isCurrent bool) (areAllFound bool, err error),
) (areAllFound bool, err error) {
	rows, payload := b.GetBlock(), b.entry.payload
	areAllFound, err = search(rows, true)
	for payload.Options.Version--; payload.Options.Version > 0 && err == nil && !areAllFound; payload.Options.Version-- {
		var records *otlp.Batch
		if records, err = payload.decodeAgain(ctx); model.HasCode(err, model.CodeTooLarge) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		olderRows := records.Records.ToBlock()
		records.Release()
		if olderRows.RowCount > 0 && !reflect.DeepEqual(olderRows, rows) {
			rows = olderRows
			areAllFound, err = search(rows, false)
		}
	}
	return areAllFound && err == nil, err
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
