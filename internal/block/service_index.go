package block

import (
	"math"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/model"
)

// maxRunRows bounds a Run, so that its times stay selective in a block with one service.
const maxRunRows = 4096

// Run is the consecutive rows [FirstRow, EndRow) of one service.
type Run struct {
	FirstRow, EndRow uint32
	Times            model.TimeRange // Contains the time of every row.
}

// ServiceIndex locates the rows of each service in the snapshots of one Builder. It indexes a row at the first lookup
// that includes it, so appends cost nothing. The zero value is empty. It is safe for concurrent use.
type ServiceIndex struct {
	mutex            sync.Mutex
	rowCount         int
	runs             []Run // Ascending.
	services         map[string]*serviceRuns
	servicesByOrigin []*serviceRuns // By dictionary code.
}

type serviceRuns struct{ indexes []uint32 } // Into ServiceIndex.runs.

// ListRuns returns ascending runs that include all rows of snapshot with one of the distinct services, or all its rows
// if there are no services. A run can extend beyond snapshot. The caller must not modify the result.
func (x *ServiceIndex) ListRuns(snapshot *Block, services []string) []Run {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if snapshot.RowCount > x.rowCount {
		x.addRowsLocked(snapshot)
	}
	if len(services) == 0 {
		return slices.Clip(x.runs)
	}
	var indexes []uint32
	for _, service := range services {
		if foundRuns := x.services[service]; foundRuns != nil {
			indexes = append(indexes, foundRuns.indexes...)
		}
	}
	slices.Sort(indexes)
	return gather(x.runs, indexes)
}

func (x *ServiceIndex) addRowsLocked(snapshot *Block) {
	origins, times := snapshot.FindColumn(ColumnOrigin, Bytes), snapshot.GetTimes()
	if x.services == nil {
		x.services = map[string]*serviceRuns{}
	}
	for code := len(x.servicesByOrigin); code < origins.Dictionary.Len(); code++ {
		service := GetOriginService(origins.Dictionary.Get(uint32(code)))
		if x.services[string(service)] == nil {
			x.services[string(service)] = &serviceRuns{}
		}
		x.servicesByOrigin = append(x.servicesByOrigin, x.services[string(service)])
	}
	for firstRow := x.rowCount; firstRow < snapshot.RowCount; {
		service, endRow := x.servicesByOrigin[origins.Codes[firstRow]], firstRow+1
		for maxEndRow := min(firstRow+maxRunRows, snapshot.RowCount); endRow < maxEndRow &&
			x.servicesByOrigin[origins.Codes[endRow]] == service; {
			endRow++
		}
		runTimes := model.TimeRange{
			Start: slices.Min(times[firstRow:endRow]),
			End:   min(slices.Max(times[firstRow:endRow]), math.MaxInt64-1) + 1,
		}
		service.indexes = append(service.indexes, uint32(len(x.runs)))
		x.runs, firstRow = append(x.runs, Run{uint32(firstRow), uint32(endRow), runTimes}), endRow
	}
	x.rowCount = snapshot.RowCount
}
