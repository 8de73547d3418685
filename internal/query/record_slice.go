package query

import (
	"context"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/query/scan"
	"github.com/epochstore/epochstore/internal/wire"
)

// readSlice returns the sorted records of times, whose bytes are in the result of allocate.
// isComplete is false, without records, if they exceed MaxSliceBytes.
func (c *coordinator) readSlice(
	ctx context.Context, times model.TimeRange, units []dispatch.Unit, order *kernel.Page,
	allocate func(sizeBytes int) []byte,
) (records []kernel.Record, isComplete bool, err error) {
	responses, err := c.dispatch(ctx, dispatch.Task{Kind: dispatch.KindReadSlice, Units: units,
		Ranges: []model.TimeRange{times}})
	if err != nil {
		return nil, false, err
	}
	groups, offsets, err := listGroupsOfRecords(responses)
	if err != nil || offsets[len(groups)] > scan.MaxSliceBytes {
		return nil, false, err
	}
	if err := c.memory.Reserve(int64(offsets[len(groups)])); err != nil {
		return nil, false, err
	}
	buffer, recordsByGroup := allocate(offsets[len(groups)]), make([][]kernel.Record, len(groups))
	err = admission.RunEach(ctx, len(groups), func(_ context.Context, index int) error {
		result, err := s2.Decode(buffer[offsets[index]:offsets[index+1]:offsets[index+1]], groups[index])
		if err != nil {
			return err
		}
		return scan.DecodeRecords(result, func(r kernel.Record) {
			recordsByGroup[index] = append(recordsByGroup[index], r)
		})
	})
	records = slices.Concat(recordsByGroup...)
	slices.SortFunc(records, order.CompareRecords)
	return records, err == nil, err
}

// listGroupsOfRecords returns the compressed groups, and the uncompressed size of those before each and then of all.
func listGroupsOfRecords(responses []dispatch.Response) (groups [][]byte, offsets []int, err error) {
	offsets = []int{0}
	for _, response := range responses {
		for reader := wire.NewReader(response.Payload); len(reader.Remaining()) > 0; {
			group := reader.ReadBytes()
			sizeBytes, err := s2.DecodedLen(group)
			if err != nil {
				return nil, nil, model.Errorf(model.CodeCorrupt, "decode a group of records with size_bytes=%d: %v",
					len(group), err)
			}
			groups, offsets = append(groups, group), append(offsets, offsets[len(groups)]+sizeBytes)
		}
	}
	return groups, offsets, nil
}
