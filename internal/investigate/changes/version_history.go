package changes

import (
	"cmp"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// VersionHistory is the number of records of each version of a service over time.
type VersionHistory struct {
	Service string
	cells   []versionCell // In time order. Each has a record.
}

type versionCell struct {
	times        model.TimeRange
	recordCounts map[string]int64 // By version.
}

// NewVersionHistory returns the history of rollups, which has summary.Instances in the ascending cells of grids.
func NewVersionHistory(rollups *summary.Summary, grids summary.Grids) *VersionHistory {
	cells := make([]versionCell, grids.CountCells())
	for _, instance := range rollups.Instances {
		for index := instance.FirstCell; index < instance.EndCell && instance.Version != ""; index++ {
			counts, cell := &instance.Cells[index], &cells[index]
			if *counts == (summary.InstanceCell{}) {
				continue
			}
			if cell.recordCounts == nil {
				*cell = versionCell{grids.GetCellTimes(index), map[string]int64{}}
			}
			cell.recordCounts[instance.Version] += max(counts.RequestCount+counts.LogCount+counts.PointCount, 1)
		}
	}
	cells = slices.DeleteFunc(cells, func(cell versionCell) bool { return cell.recordCounts == nil })
	return &VersionHistory{rollups.Service, cells}
}

// HasSeveralVersions reports whether h can have a release.
func (h *VersionHistory) HasSeveralVersions() bool {
	return slices.ContainsFunc(h.cells, func(cell versionCell) bool {
		return len(cell.recordCounts) > 1 || !cell.hasSameVersions(h.cells[0])
	})
}

func (c versionCell) hasSameVersions(other versionCell) bool {
	return maps.EqualFunc(c.recordCounts, other.recordCounts, func(int64, int64) bool { return true })
}

// ListCoarseCells returns the cells longer than a minute that can contain a release: those on both sides of a change of
// the set of versions, and those with several versions, unless that is the usual state of the service.
func (h *VersionHistory) ListCoarseCells() (coarseCells []model.TimeRange) {
	const maxMixedCellCount = 24
	mixedCellCount := 0
	for _, cell := range h.cells {
		mixedCellCount += min(len(cell.recordCounts)-1, 1)
	}
	for index, cell := range h.cells {
		isStable := cell.hasSameVersions(h.cells[max(index-1, 0)]) &&
			cell.hasSameVersions(h.cells[min(index+1, len(h.cells)-1)]) &&
			(len(cell.recordCounts) == 1 || mixedCellCount > maxMixedCellCount)
		if !isStable && cell.times.End-cell.times.Start > summary.MinuteNanos {
			coarseCells = append(coarseCells, cell.times)
		}
	}
	return coarseCells
}

// ReplaceCell replaces coarseCell, a result of ListCoarseCells, by the cells of minutes.
func (h *VersionHistory) ReplaceCell(coarseCell model.TimeRange, minutes *VersionHistory) {
	index := slices.IndexFunc(h.cells, func(cell versionCell) bool { return cell.times == coarseCell })
	h.cells = slices.Replace(h.cells, index, index+1, minutes.cells...)
}

// versionPresence counts, for one version, the minutes in which its service has records.
type versionPresence struct {
	// presentMinutes and pausedMinutes are those with and without a record of the version while it ran.
	presentMinutes, pausedMinutes int64
	// absentMinutes, and the otherRecordCount in them, follow its last record.
	absentMinutes, otherRecordCount int64
	// isReplaced means that another version has started since it did.
	isReplaced bool
}

// startsAgain reports whether a record after the absence of p is a start of the version, and not the end of one of its
// usual pauses. isSustained means that the version also has records in the next cell.
func (p *versionPresence) startsAgain(isSustained bool) bool {
	const minOtherRecordCount, minUnexplainedMinutes = 8, 10
	const maxReplacedProbability, maxUnexplainedProbability = 1e-2, 1e-4
	if p.presentMinutes == 0 {
		return p.absentMinutes > 0
	}
	pauseShare := float64(p.pausedMinutes+1) / float64(p.presentMinutes+p.pausedMinutes+1)
	probability := portable.Exp(portable.Log(pauseShare) * float64(p.absentMinutes))
	isRollback := p.isReplaced && isSustained && p.otherRecordCount >= minOtherRecordCount
	return isRollback && probability < maxReplacedProbability ||
		p.absentMinutes >= minUnexplainedMinutes && probability < maxUnexplainedProbability
}

// ListReleases returns a release without Records for each version that starts, or returns, after another in times.
func (h *VersionHistory) ListReleases(times model.TimeRange) (releases []Change) {
	presences := map[string]*versionPresence{}
	for _, cell := range h.cells {
		for version := range cell.recordCounts {
			presences[version] = cmp.Or(presences[version], &versionPresence{})
		}
	}
	versions := slices.Sorted(maps.Keys(presences))
	for index, cell := range h.cells {
		var recordCount int64
		for _, count := range cell.recordCounts {
			recordCount += count
		}
		minuteCount := min(recordCount, (cell.times.End-cell.times.Start)/summary.MinuteNanos)
		var startedVersions []string
		for _, version := range versions {
			p, ownCount := presences[version], cell.recordCounts[version]
			if ownCount == 0 {
				p.absentMinutes, p.otherRecordCount = p.absentMinutes+minuteCount, p.otherRecordCount+recordCount
				continue
			}
			if p.startsAgain(h.cells[min(index+1, len(h.cells)-1)].recordCounts[version] > 0) {
				startedVersions = append(startedVersions, version)
			} else {
				p.pausedMinutes += p.absentMinutes
			}
			p.presentMinutes += min(ownCount, minuteCount)
			p.pausedMinutes += max(minuteCount-ownCount, 0)
			p.absentMinutes, p.otherRecordCount = 0, 0
		}
		for _, started := range startedVersions {
			for version, p := range presences {
				p.isReplaced = version != started
			}
			if cell.times.Overlaps(times) {
				releases = append(releases,
					Change{Times: cell.times, Kind: semconv.ChangeRelease, ID: started, Services: []string{h.Service}})
			}
		}
	}
	return releases
}
