package tier

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// rowGroup identifies the rows of a batch with one origin and shortest time window. Parts keep those together, so if only
// some have an equal row, that is another batch's. The exception is the end of a merge's output, which divides the rows of
// a large service by time.
type rowGroup struct {
	origin      xxh3.Uint128
	windowStart int64
}

// partialGroup has the times of a group of which some rows are missing.
type partialGroup struct {
	missing model.TimeRange
	// earlier and later cover the stored rows on either side of missing.
	earlier, later model.TimeRange
}

type partialGroups map[rowGroup]*partialGroup

func (p partialGroups) addMissingRow(group rowGroup, rowTime int64) {
	if p[group] == nil {
		p[group] = &partialGroup{}
	}
	p[group].missing = p[group].missing.Union(model.TimeRange{Start: rowTime, End: rowTime + 1})
}

// addStoredRow must follow all calls of addMissingRow. g can be nil.
func (g *partialGroup) addStoredRow(rowTime int64) {
	switch instant := (model.TimeRange{Start: rowTime, End: rowTime + 1}); {
	case g == nil:
	case rowTime < g.missing.Start:
		g.earlier = g.earlier.Union(instant)
	case rowTime >= g.missing.End:
		g.later = g.later.Union(instant)
	}
}

// isBesideDivision reports whether a stored row belongs to a prefix or a suffix of the group that has all rows of two
// different times. A neighboring batch repeats only lines of the first or the last time.
func (g *partialGroup) isBesideDivision(rowTime int64) bool {
	hasTwoTimes := func(times model.TimeRange) bool { return times.End-times.Start > 1 }
	return rowTime <= g.missing.Start && hasTwoTimes(g.earlier) || rowTime >= g.missing.End-1 && hasTwoTimes(g.later)
}

// listDividedServices returns the services that a merge can have divided between one of survivingParts and a lost part:
// those with which one of its outputs ends and another starts. The outputs of one merge have the same AllRowsEpoch.
// So have all parts of a restore, which therefore show no division.
func listDividedServices(survivingParts []*catalog.Part, losses []lostParts) (services []string) {
	for _, lost := range losses {
		for _, lostPart := range lost.parts {
			for _, survivingPart := range survivingParts {
				if lostPart.Kind != catalog.Rewritten || survivingPart.Kind != catalog.Rewritten ||
					lostPart.AllRowsEpoch != survivingPart.AllRowsEpoch || canBeRestored(lostPart) {
					continue
				}
				services = appendSharedBoundary(services, lostPart, survivingPart)
				services = appendSharedBoundary(services, survivingPart, lostPart)
			}
		}
	}
	return services
}

func appendSharedBoundary(services []string, earlier, later *catalog.Part) []string {
	service := earlier.Segments[len(earlier.Segments)-1].LastService
	if service == later.Segments[0].FirstService && !slices.Contains(services, service) {
		return append(services, service)
	}
	return services
}
