package rollup

import (
	"cmp"
	"context"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/wire"
)

// advance is what moves replicas from one epoch through some later ones. It is also the record of the journal.
type advance struct {
	PreviousEpoch model.EpochNumber  `cbor:"1,keyasint"`
	Partitions    []Partition        `cbor:"2,keyasint"` // Ascending.
	Positions     []*position        `cbor:"3,keyasint"` // Ascending, and not empty.
	Responses     []partialsResponse `cbor:"4,keyasint"`
}

// partialsResponse is one node's delivery, or its response to a partialsRequest.
type partialsResponse struct {
	EpochIndexes []int  `cbor:"1,keyasint"` // By range: an index into advance.Positions, or unusedRange.
	Compressed   []byte `cbor:"2,keyasint"`
}

// unusedRange marks a range of a delivery that belongs to no position of the advance.
const unusedRange = -1

type epochPartial struct {
	epochIndex int
	tenantPartial
}

// epochRange is the entries that an epoch adds to a shard.
type epochRange struct {
	epochIndex int
	entries    model.LogRange
}

// advanceGroup moves group, which is sorted and at previous, through positions. It calls other nodes only for the
// partials that they have not delivered, and changes no replica unless it gets all.
func (f *follower) advanceGroup(ctx context.Context, group []*replica, previous *position, positions []*position) error {
	if f.directory.IsStalled() { // No checkpoint could free the memory of the new cells.
		return segment.ErrStalled
	}
	ctx, request := admission.Start(ctx, admission.Flush, "")
	defer request.Finish()
	record := &advance{PreviousEpoch: previous.Epoch, Positions: positions}
	for _, r := range group {
		record.Partitions = append(record.Partitions, r.partition)
	}
	fetchPartials := func(ctx context.Context, node model.Peer, ranges []epochRange) (partialsResponse, error) {
		request := partialsRequest{Ranges: listEntries(ranges), Partitions: record.Partitions}
		for _, next := range ranges {
			request.NormalizesPoints = append(request.NormalizesPoints, positions[next.epochIndex].NormalizesPoints)
		}
		compressedData, err := f.options.Transport.Call(ctx, node, rpc.Bulk, partialsMethod, wire.Marshal(request))
		if err != nil {
			return partialsResponse{}, err
		}
		f.metrics.receivedBytes.Add(float64(len(compressedData)))
		response := partialsResponse{Compressed: compressedData}
		for _, next := range ranges {
			response.EpochIndexes = append(response.EpochIndexes, next.epochIndex)
		}
		return response, nil
	}
	missingRanges := f.addDeliveredPartials(record, group, listEpochRanges(previous, positions))
	f.metrics.requestedRanges.Add(float64(len(missingRanges)))
	responses, err := callLogHolders(ctx, f.replicaSet, missingRanges, nil, fetchPartials)
	if err != nil {
		return err
	}
	record.Responses = append(record.Responses, responses...)
	if err := f.applyAdvance(ctx, record, group); err != nil {
		return err
	}
	f.notifyProgress() // No read needs the journal.
	f.checkpoints.appendToJournal(record)
	return nil
}

func listEpochRanges(previous *position, positions []*position) (ranges []epochRange) {
	for shard := range model.ShardID(len(positions[len(positions)-1].Cuts)) { // It can exceed len(previous.Cuts).
		after := previous.Cuts.GetIndex(shard)
		for index, next := range positions {
			if cut := next.Cuts.GetIndex(shard); cut > after {
				ranges = append(ranges, epochRange{index, model.LogRange{Shard: shard, After: after, Through: cut}})
				after = cut
			}
		}
	}
	return ranges
}

// applyAdvance applies record to group, whose replicas it includes and which are at its PreviousEpoch.
func (f *follower) applyAdvance(ctx context.Context, record *advance, group []*replica) error {
	memory, partials := admission.NewAccount(ctx), map[Partition][]epochPartial{}
	defer memory.Close()
	for _, response := range record.Responses {
		if err := response.decodePartials(memory, partials); err != nil {
			return err
		}
	}
	var changedReplicas []*replica
	for _, r := range group {
		if len(partials[r.partition]) > 0 {
			changedReplicas = append(changedReplicas, r)
		} else if err := f.applyPartials(nil, r, record.Positions, nil); err != nil {
			return err
		}
	}
	// A cancellation would leave the replicas at different epochs, from each of which the next start has to catch up.
	ctx = context.WithoutCancel(ctx)
	return computeEach(ctx, len(changedReplicas), func(_ context.Context, tools *workspace, index int) error {
		return f.applyPartials(tools, changedReplicas[index], record.Positions,
			partials[changedReplicas[index].partition])
	})
}

// decodePartials adds the partials of p to partials.
func (p partialsResponse) decodePartials(memory *admission.Account, partials map[Partition][]epochPartial) error {
	sizeBytes, _ := s2.DecodedLen(p.Compressed) // Decode reports a malformed length.
	if err := memory.Reserve(int64(sizeBytes)); err != nil {
		return err
	}
	decodedData, err := s2.Decode(nil, p.Compressed)
	if err != nil {
		return err
	}
	var tenant string
	reader := wire.NewReader(decodedData)
	for _, epochIndex := range p.EpochIndexes {
		list := wire.NewReader(reader.ReadBytes())
		for epochIndex != unusedRange && len(list.Remaining()) > 0 {
			if name := list.ReadBytes(); string(name) != tenant {
				tenant = string(name)
			}
			partial := summary.ReadPartial(&list)
			partition := GetPartition(tenant, partial.Service)
			partials[partition] = append(partials[partition],
				epochPartial{epochIndex, tenantPartial{partition, tenant, partial}})
		}
		if err := list.Err(); err != nil {
			return err
		}
	}
	return reader.Err()
}

func compareServices(left, right epochPartial) int {
	return cmp.Or(left.epochIndex-right.epochIndex, cmp.Compare(left.tenant, right.tenant),
		cmp.Compare(left.Service, right.Service))
}

func (f *follower) applyPartials(tools *workspace, r *replica, positions []*position, remaining []epochPartial) error {
	r.advanceMutex.Lock()
	defer r.advanceMutex.Unlock()
	defer func() {
		if current, _ := r.getPosition(); current != positions[len(positions)-1] {
			f.replicas[r.partition].CompareAndSwap(r, nil) // Its streams are ahead of its position.
		}
	}()
	slices.SortFunc(remaining, compareServices)
	previous, _ := r.getPosition()
	erasures := f.options.Catalog.State().ListRowChanges(previous.Epoch, positions[len(positions)-1].Epoch)
	var partials []summary.Partial
	var pieces []summary.Piece
	for epochIndex, next := range positions {
		var delta *segment.Segment
		r.forgetRenamedStreams(next)
		gaps := r.discardMaskedRows(erasures, next)
		hasRows := len(remaining) > 0 && remaining[0].epochIndex == epochIndex
		for len(remaining) > 0 && remaining[0].epochIndex == epochIndex {
			first := remaining[0]
			for partials = partials[:0]; len(remaining) > 0 && compareServices(first, remaining[0]) == 0; {
				partials, remaining = append(partials, remaining[0].Partial), remaining[1:]
			}
			key := serviceKey{first.tenant, first.Service}
			combinedPieces, gap, err := r.counters.appendPieces(pieces[:0], &tools.combiner, key, partials, next)
			if err != nil {
				return err
			}
			if gap != nil {
				gaps = append(gaps, gap)
			}
			pieces = combinedPieces
			if err := addDividedPieces(tools, key, pieces); err != nil {
				return err
			}
		}
		if hasRows {
			delta = tools.builder.BuildDelta()
		}
		r.addEpoch(next, delta, gaps)
	}
	return nil
}

// addDividedPieces adds pieces to the delta of tools. It divides a piece of more than an hour, because a read under an
// earlier epoch derives all times of the delta from rows, and one late record would extend those to days.
func addDividedPieces(tools *workspace, key serviceKey, pieces []summary.Piece) (err error) {
	for index := 0; index < len(pieces) && err == nil; index++ {
		divided := pieces[index : index+1]
		if times := divided[0].Times; uint64(times.End-times.Start) > uint64(summary.HourNanos) {
			divided, err = tools.merger.AppendMerged(nil, divided, divided[0].StepNanos, summary.HourNanos)
		}
		tools.builder.AddDelta(key.tenant, key.service, divided)
	}
	return err
}
