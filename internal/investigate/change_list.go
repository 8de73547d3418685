package investigate

import (
	"cmp"
	"context"
	"slices"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/investigate/changes"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// The limits of a ChangeFilter.
const maxListedChanges, maxChangeServices = 10_000, 256

var versionStep = remoteStep[changes.Change]{"investigate.versions.1", reader.findNewVersions}

// ChangeFilter selects changes.
type ChangeFilter struct {
	Times    model.TimeRange
	Services []string             // Empty selects all.
	Kinds    []semconv.ChangeKind // Empty selects all but rare messages and periodic changes.
	Limit    int
}

// ListChanges returns the newest changes that filter selects.
func (e *Engine) ListChanges(ctx context.Context, snapshot catalog.Snapshot, filter ChangeFilter) (*client.ChangeList, error) {
	if _, err := (OverviewRequest{Times: filter.Times}).selectGrid(); err != nil {
		return nil, err
	}
	filter.Services = slices.Compact(slices.Sorted(slices.Values(filter.Services)))
	filter.Services = slices.DeleteFunc(filter.Services, func(name string) bool { return name == "" })
	if filter.Limit < 1 || filter.Limit > maxListedChanges || len(filter.Services) > maxChangeServices {
		return nil, model.Errorf(model.CodeInvalidArgument, "limit=%d must be in [1, %d], and service_count=%d at most %d",
			filter.Limit, maxListedChanges, len(filter.Services), maxChangeServices)
	}
	r, lookup := reader{e, snapshot}, changes.Lookup{Times: filter.Times, Names: filter.Services}
	if lookup.HasMessages = true; len(filter.Services) == 0 {
		lookup.Extent = changes.AllServices
	}
	logged, err := r.readChanges(ctx, lookup)
	if err != nil {
		return nil, err
	}
	versions, err := versionStep.runOnOwners(ctx, r, servicesTask{
		Services: filter.Services, Layout: cellLayout{Grids: lookup.ListGrids()}, Argument: wire.Marshal(lookup),
	})
	if err != nil {
		return nil, err
	}
	selected := slices.DeleteFunc(changes.AddVersions(logged.Changes, versions), filter.excludesChange)
	slices.SortStableFunc(selected, func(left, right changes.Change) int {
		return cmp.Or(cmp.Compare(right.Times.Start, left.Times.Start), slices.Compare(left.Services, right.Services),
			cmp.Compare(left.ID, right.ID))
	})
	list := &client.ChangeList{
		Snapshot: snapshot.ID, IsTruncated: logged.IsTruncated || len(selected) > filter.Limit,
		Changes: make([]client.Change, min(len(selected), filter.Limit)),
	}
	for index := range list.Changes {
		if list.Changes[index], err = report.ConvertChange(&selected[index], snapshot.ID); err != nil {
			return nil, err
		}
	}
	return list, nil
}

func (f ChangeFilter) excludesChange(change changes.Change) bool {
	hasKind := slices.Contains(f.Kinds, change.Kind) ||
		len(f.Kinds) == 0 && change.Kind != semconv.ChangeMessage && !change.IsPeriodic
	return !hasKind || len(f.Services) > 0 &&
		!slices.ContainsFunc(change.Services, func(name string) bool { return slices.Contains(f.Services, name) })
}

func (r reader) findNewVersions(ctx context.Context, task servicesTask) ([]changes.Change, error) {
	var lookup changes.Lookup
	if err := wire.Unmarshal(task.Argument, &lookup); err != nil {
		return nil, err
	}
	versions, err := mapRollups(ctx, r, task, summary.Instances, lookup.ListNewVersions)
	return slices.Concat(versions...), err
}
