package otlp

import (
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/wire"
)

// removeRefusedRows applies Options.RefusedRows to the decoded block.
func (d *decoder) removeRefusedRows() {
	var kept []uint32
	for row := range uint32(d.block.RowCount) {
		if _, isRefused := slices.BinarySearch(d.options.RefusedRows, row); !isRefused {
			kept = append(kept, row)
			continue
		}
		if d.batch.RejectedCount++; d.options.Format != FormatOTLP {
			d.subtractRemoteWriteRow(int(row))
		}
	}
	d.block = *d.block.Take(kept)
}

func (d *decoder) subtractRemoteWriteRow(row int) {
	if _, isSample := d.block.FindValue(block.ColumnValue, row); isSample {
		d.batch.SampleCount--
	} else if _, isHistogram := d.block.FindValue(block.ColumnCount, row); isHistogram {
		d.batch.HistogramCount--
	}
	for extra := wire.NewMessage(d.block.FindColumn(block.ColumnExtra, block.Bytes).GetRowBytes(row)); extra.Next(); {
		if extra.Tag == GetExemplarTag(d.block.GetSeries(row).Kind) {
			d.batch.ExemplarCount--
		}
	}
}
