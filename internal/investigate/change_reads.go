package investigate

import (
	"context"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/changes"
	"github.com/epochstore/epochstore/internal/wire"
)

var (
	changeIndexStep = remoteStep[changes.ServiceIndex]{"investigate.change_index.1", reader.indexChanges}
	changeRead      = ownedRead[changes.Lookup, changeList]{"investigate.changes.1", reader.searchChanges}
)

// changeList is the result of a changes.Search.
type changeList struct {
	Changes     []changes.Change
	IsTruncated bool
	Tools       []string // See changes.Search.ListTools.
}

// readChanges returns the changes of lookup in all services. Equal lookups run on the same node, and share one search.
func (r reader) readChanges(ctx context.Context, lookup changes.Lookup) (changeList, error) {
	return changeRead.runOnOwner(ctx, r, fmt.Sprint(lookup.Times), lookup)
}

func (r reader) indexChanges(ctx context.Context, task servicesTask) ([]changes.ServiceIndex, error) {
	var lookup changes.Lookup
	if err := wire.Unmarshal(task.Argument, &lookup); err != nil {
		return nil, err
	}
	return mapRollups(ctx, r, task, changes.IndexTables, lookup.IndexService)
}

func (r reader) searchChanges(ctx context.Context, lookup changes.Lookup) (cbor.RawMessage, error) {
	key := readKey{request: r.hashWithEpoch("changes", lookup)}
	return r.getEncodedResult(ctx, key, func(ctx context.Context) (any, error) {
		indexes, err := r.readChangeIndexes(ctx, changes.Lookup{Times: lookup.Times, Sources: lookup.Sources})
		if err != nil {
			return nil, err
		}
		search := changes.NewSearch(lookup, indexes)
		var reads []*changes.Read
		for next := search.PlanReads(); len(next) > 0; next = search.PlanFurtherReads(next) {
			if err := r.executeChangeReads(ctx, next); err != nil {
				return nil, err
			}
			reads = append(reads, next...)
		}
		list := changeList{IsTruncated: search.IsTruncated, Tools: search.ListTools()}
		err = admission.Run(ctx, func(context.Context) error {
			list.Changes = search.ListChanges(reads)
			return nil
		})
		return list, err
	})
}

// readChangeIndexes reads only rollups. The searches of all incidents with the same times share its result.
func (r reader) readChangeIndexes(ctx context.Context, lookup changes.Lookup) (indexes []changes.ServiceIndex, _ error) {
	key := readKey{request: r.hashWithEpoch("change indexes", lookup)}
	encodedIndexes, err := r.getEncodedResult(ctx, key, func(ctx context.Context) (any, error) {
		return changeIndexStep.runOnOwners(ctx, r, servicesTask{
			Services: lookup.Sources, Layout: cellLayout{Grids: lookup.ListGrids()}, Argument: wire.Marshal(lookup),
		})
	})
	if err == nil {
		err = wire.Unmarshal(encodedIndexes, &indexes)
	}
	return indexes, err
}

func (r reader) executeChangeReads(ctx context.Context, reads []*changes.Read) error {
	return admission.ForEach(ctx, len(reads), readConcurrency, func(ctx context.Context, index int) error {
		rows, err := r.queryOwner(ctx, reads[index].Service, reads[index].Request)
		if err == nil {
			reads[index].Rows = rows[0]
		}
		return err
	})
}
