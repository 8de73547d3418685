package investigate

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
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

var versionStep = remoteStep[changes.Change]{"investigate.versions.2", reader.findNewVersions}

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
	selected := slices.DeleteFunc(changes.SplitRecordings(changes.AddVersions(logged.Changes, versions)),
		filter.excludesChange)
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
	isForAnyService := change.IsUntargeted && change.Recordings != nil
	return !hasKind || len(f.Services) > 0 && !isForAnyService &&
		!slices.ContainsFunc(change.Services, func(name string) bool { return slices.Contains(f.Services, name) })
}

func (r reader) findNewVersions(ctx context.Context, task servicesTask) ([]changes.Change, error) {
	var lookup changes.Lookup
	if err := wire.Unmarshal(task.Argument, &lookup); err != nil {
		return nil, err
	}
	histories, err := readVersionHistories(ctx, r, task)
	if err != nil {
		return nil, err
	}
	releases := make([][]changes.Change, len(histories))
	err = admission.Run(ctx, func(context.Context) error {
		for index, history := range histories {
			releases[index] = history.ListReleases(lookup.Times)
		}
		return nil
	})
	return slices.Concat(releases...), err
}

// readVersionHistories returns the histories of the services of task that have several versions. Their cells are minutes
// wherever a release can be, so that the range of a listing does not decide what it finds.
func readVersionHistories(ctx context.Context, r reader, task servicesTask) ([]*changes.VersionHistory, error) {
	histories, err := mapRollups(ctx, r, task, summary.Instances, func(rollups *summary.Summary) *changes.VersionHistory {
		if history := changes.NewVersionHistory(rollups, task.Layout.Grids); history.HasSeveralVersions() {
			return history
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	histories = slices.DeleteFunc(histories, func(history *changes.VersionHistory) bool { return history == nil })
	historiesByService, servicesByCell := map[string]*changes.VersionHistory{}, map[model.TimeRange][]string{}
	for _, history := range histories {
		historiesByService[history.Service] = history
		for _, cell := range history.ListCoarseCells() {
			servicesByCell[cell] = append(servicesByCell[cell], history.Service)
		}
	}
	cells := slices.Collect(maps.Keys(servicesByCell))
	var mutex sync.Mutex
	return histories, admission.ForEach(ctx, len(cells), readConcurrency, func(ctx context.Context, index int) error {
		cell := cells[index]
		grids := summary.Grids{summary.NewGrid(cell, summary.MinuteNanos)}
		cellTask := servicesTask{Services: servicesByCell[cell], Layout: cellLayout{Grids: grids}, isReadOnce: true}
		details, err := mapRollups(ctx, r, cellTask, summary.Instances, func(rollups *summary.Summary) *changes.VersionHistory {
			return changes.NewVersionHistory(rollups, grids)
		})
		mutex.Lock()
		defer mutex.Unlock()
		for _, minutes := range details {
			historiesByService[minutes.Service].ReplaceCell(cell, minutes)
		}
		return err
	})
}
