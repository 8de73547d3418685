package changes

import (
	"maps"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// ListNewVersions returns a release without Records for each version that starts, or returns, after another. rollups
// has the instances in the cells of l.ListGrids.
func (l Lookup) ListNewVersions(rollups *summary.Summary) (releases []Change) {
	const minAbsentCellCount = 10 // A canary with few requests has shorter pauses.
	grids, isActive := l.ListGrids(), map[string][]bool{}
	for _, instance := range rollups.Instances {
		if instance.Version == "" {
			continue
		}
		if isActive[instance.Version] == nil {
			isActive[instance.Version] = make([]bool, grids.CountCells())
		}
		for cell := instance.FirstCell; cell < instance.EndCell; cell++ {
			if instance.Cells[cell] != (summary.InstanceCell{}) {
				isActive[instance.Version][cell] = true
			}
		}
	}
	versions := slices.Sorted(maps.Keys(isActive))
	for _, version := range versions {
		absentCount, neededCount := 0, 1
		for cell, isOwn := range isActive[version] {
			if times := grids.GetCellTimes(cell); isOwn && absentCount >= neededCount && times.Overlaps(l.Times) {
				releases = append(releases,
					Change{Times: times, Kind: semconv.ChangeRelease, ID: version, Services: []string{rollups.Service}})
			}
			if isOwn {
				absentCount, neededCount = 0, minAbsentCellCount
			} else if slices.ContainsFunc(versions, func(other string) bool { return isActive[other][cell] }) {
				absentCount++
			}
		}
	}
	return releases
}

// AddVersions appends to logged those results of ListNewVersions that none of its releases describes.
func AddVersions(logged, versions []Change) []Change {
	releasesByService := map[string][]*Change{}
	for index := range logged {
		for _, service := range logged[index].Services {
			releasesByService[service] = append(releasesByService[service], &logged[index])
		}
	}
	return append(logged, slices.DeleteFunc(versions, func(version Change) bool {
		return slices.ContainsFunc(releasesByService[version.Services[0]], func(release *Change) bool {
			isNear := release.Times.Start < version.Times.End+maxIdentifierGap &&
				version.Times.Start < release.Times.End+maxIdentifierGap
			return isNear && release.Kind == semconv.ChangeRelease && release.MentionsVersion(version.ID)
		})
	})...)
}

// MentionsVersion reports whether version is the ID of c, or a word of its records, with or without a leading "v".
func (c *Change) MentionsVersion(version string) bool {
	return slices.ContainsFunc(append(listTokens(c.GetText()), c.ID), func(token string) bool {
		return strings.TrimPrefix(token, "v") == strings.TrimPrefix(version, "v")
	})
}

// MergeLists adds the changes of another search to known. Each search can have seen only some services of a change.
func MergeLists(known, added []Change) []Change {
	knownCount := len(known)
	for _, change := range added {
		index := slices.IndexFunc(known[:knownCount], func(other Change) bool {
			gapNanos := max(other.Times.Start-change.Times.Start, change.Times.Start-other.Times.Start)
			return other.ID == change.ID && change.ID != "" && other.Kind == change.Kind && gapNanos <= maxKindGap ||
				gapNanos == 0 && other.Records[0].Text == change.Records[0].Text
		})
		if index < 0 {
			known = append(known, change)
		} else if merged := &known[index]; merged.IsUntargeted && !change.IsUntargeted {
			*merged = change
		} else if !change.IsUntargeted {
			merged.Services = sortDistinct(append(merged.Services, change.Services...))
			merged.Hosts = sortDistinct(append(merged.Hosts, change.Hosts...))
		}
	}
	return known
}
