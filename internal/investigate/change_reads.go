package investigate

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/changes"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/wire"
)

var (
	directoryStep   = remoteStep[changes.DirectoryEntry]{"investigate.directory.1", reader.listDirectoryEntries}
	changeIndexStep = remoteStep[changes.ServiceIndex]{"investigate.change_index.3", reader.indexChanges}
	directoryRead   = ownedRead[summary.Grid, cbor.RawMessage]{"investigate.build_directory.1", reader.buildDirectory}
	changeRead      = ownedRead[changes.Lookup, changeList]{"investigate.changes.3", reader.searchChanges}
)

// changeList is the result of a changes.Search.
type changeList struct {
	Changes     []changes.Change
	IsTruncated bool
	Tools       []string // See changes.Search.ListTools.
}

// readChanges returns the changes of lookup. Equal lookups run on the same node, and share their reads. Those of
// simultaneous incidents run on different ones, because one node cannot parse the records of all.
func (r reader) readChanges(ctx context.Context, lookup changes.Lookup) (changeList, error) {
	return readOnce(ctx, func(ctx context.Context) (list changeList, _ error) {
		if lookup.Extent == changes.OnlyRecorded { // It reads one service, so another hop would cost more than it shares.
			encodedList, err := r.searchChanges(ctx, lookup)
			if err == nil {
				err = wire.Unmarshal(encodedList, &list)
			}
			return list, err
		}
		return changeRead.runOnOwner(ctx, r, fmt.Sprint(lookup.Names[:min(len(lookup.Names), 1)]), lookup)
	}, changeRead.method, lookup)
}

func (r reader) listDirectoryEntries(ctx context.Context, task servicesTask) ([]changes.DirectoryEntry, error) {
	return mapRollups(ctx, r, task, summary.Activity, func(rollups *summary.Summary) changes.DirectoryEntry {
		return changes.NewDirectoryEntry(rollups, task.Layout.Grids[0])
	})
}

func (r reader) indexChanges(ctx context.Context, task servicesTask) ([]changes.ServiceIndex, error) {
	var lookup changes.Lookup
	if err := wire.Unmarshal(task.Argument, &lookup); err != nil {
		return nil, err
	}
	return mapRollups(ctx, r, task, changes.IndexTables, lookup.IndexService)
}

// readDirectory returns the encoded changes.Directory of lookup. It is the only read of all services.
func (r reader) readDirectory(ctx context.Context, lookup changes.Lookup) (cbor.RawMessage, error) {
	if lookup.Extent == changes.OnlyRecorded {
		return wire.Marshal(changes.Directory{}), nil
	}
	grid := lookup.GetDirectoryGrid()
	return directoryRead.runOnOwner(ctx, r, fmt.Sprint(grid), grid)
}

func (r reader) buildDirectory(ctx context.Context, grid summary.Grid) (cbor.RawMessage, error) {
	task := servicesTask{Layout: cellLayout{Grids: summary.Grids{grid}}}
	key := readKey{request: r.hashWithEpoch("directory", task.Layout.Grids)}
	return r.getEncodedResult(ctx, key, func(ctx context.Context) (any, error) {
		entries, err := directoryStep.runOnOwners(ctx, r, task)
		return changes.NewDirectory(entries), err
	})
}

func (r reader) searchChanges(ctx context.Context, lookup changes.Lookup) (cbor.RawMessage, error) {
	key := readKey{request: r.hashWithEpoch("changes", lookup)}
	return r.getEncodedResult(ctx, key, func(ctx context.Context) (any, error) {
		encodedDirectory, err := r.readDirectory(ctx, lookup)
		if err != nil {
			return nil, err
		}
		var directory changes.Directory
		if err := wire.Unmarshal(encodedDirectory, &directory); err != nil {
			return nil, err
		}
		indexes, err := changeIndexStep.runOnOwners(ctx, r, servicesTask{
			Services: directory.SelectSources(lookup), Layout: cellLayout{Grids: lookup.ListGrids()},
			Argument: wire.Marshal(changes.Lookup{Times: lookup.Times}),
		})
		if err != nil {
			return nil, err
		}
		// The indexes count all records that are read, so the snapshots of one generation share the result.
		slices.SortFunc(indexes, func(left, right changes.ServiceIndex) int { return cmp.Compare(left.Service, right.Service) })
		key := readKey{xxh3.Hash128(wire.Marshal([]any{lookup, encodedDirectory, indexes})), [2]rowsID{{generation: r.getGeneration()}}}
		return r.getEncodedResult(ctx, key, func(ctx context.Context) (any, error) {
			return r.executeSearch(ctx, changes.NewSearch(lookup, directory, indexes))
		})
	})
}

func (r reader) executeSearch(ctx context.Context, search *changes.Search) (changeList, error) {
	var reads []*changes.Read
	for next := search.PlanReads(); len(next) > 0; next = search.PlanFurtherReads(next) {
		err := admission.ForEach(ctx, len(next), readConcurrency, func(ctx context.Context, index int) error {
			rows, err := r.queryOwner(ctx, next[index].Service, next[index].Request)
			if err != nil {
				return err
			}
			return admission.Run(ctx, func(context.Context) error {
				search.SetRows(next[index], rows[0])
				return nil
			})
		})
		if reads = append(reads, next...); err != nil {
			return changeList{}, err
		}
	}
	list := changeList{IsTruncated: search.IsTruncated, Tools: search.ListTools()}
	err := admission.Run(ctx, func(context.Context) error {
		list.Changes = search.ListChanges(reads)
		return nil
	})
	return list, err
}
