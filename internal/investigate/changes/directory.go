package changes

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// maxSmallServiceCount is the number of services up to which a Lookup searches all of them.
const maxSmallServiceCount = 100

// Directory is the services of a tenant. A tool is one whose records can all be about other services.
type Directory struct {
	Services []string `cbor:"1,keyasint"` // Sorted.
	Tools    []string `cbor:"2,keyasint"` // The likeliest first.
}

// DirectoryEntry is one service of a Directory.
type DirectoryEntry struct {
	Service string `cbor:"1,keyasint"`
	// ToolRank is 0 unless it is a tool, and greater for a likelier one.
	ToolRank int `cbor:"2,keyasint,omitempty"`
}

// GetDirectoryGrid returns the cells of NewDirectoryEntry, which lookups of similar times share.
func (l Lookup) GetDirectoryGrid() summary.Grid {
	if l.Times.End-l.Times.Start > historyNanos {
		return summary.NewGrid(l.Times, summary.HourNanos)
	}
	return summary.NewGrid(l.Times, 2*summary.FiveMinuteNanos)
}

// NewDirectoryEntry returns the entry of the service whose summary.Activity in grid is rollups.
func NewDirectoryEntry(rollups *summary.Summary, grid summary.Grid) DirectoryEntry {
	var total summary.ActivityCell
	for cell := range rollups.Activity {
		total.Add(&rollups.Activity[cell])
	}
	if total.LogCount == 0 {
		return DirectoryEntry{Service: rollups.Service}
	}
	logRate := float64(total.LogCount) / time.Duration(int64(grid.CellCount)*grid.StepNanos).Seconds()
	return DirectoryEntry{rollups.Service, rankTool(rollups.Service, &total, logRate)}
}

var toolNames = block.NewParseCache(4<<20, func(name []byte) bool { return semconv.IsToolName(string(name)) })

// dedicatedSources have the recorded changes, and the Kubernetes events of a Collector that names no service.
var dedicatedSources = []string{semconv.ChangeService, semconv.UnknownService}

// The values of DirectoryEntry.ToolRank.
const (
	rankQuiet        = 1 + iota // It has no spans, and few log records.
	rankOnlyLogs                // It has neither spans nor metrics.
	rankTracedByName            // Its name suggests a tool, but it has spans, so most of its records are those of requests.
	rankByName
)

func rankTool(service string, total *summary.ActivityCell, logRate float64) int {
	const maxToolLogRate = 1
	switch hasToolName := toolNames.Get([]byte(service)); {
	case slices.Contains(dedicatedSources, service) || hasToolName && total.SpanCount == 0:
		return rankByName
	case hasToolName:
		return rankTracedByName
	case total.SpanCount+total.PointCount == 0:
		return rankOnlyLogs
	case total.SpanCount == 0 && logRate <= maxToolLogRate:
		return rankQuiet
	default:
		return 0
	}
}

// NewDirectory returns the directory of entries, which it reorders.
func NewDirectory(entries []DirectoryEntry) (directory Directory) {
	const maxTracedCount = 8
	slices.SortFunc(entries, func(left, right DirectoryEntry) int {
		return cmp.Or(right.ToolRank-left.ToolRank, len(left.Service)-len(right.Service), cmp.Compare(left.Service, right.Service))
	})
	countsByRank := map[int]int{}
	for _, entry := range entries {
		directory.Services = append(directory.Services, entry.Service)
		if countsByRank[entry.ToolRank]++; entry.ToolRank > 0 &&
			(entry.ToolRank != rankTracedByName || countsByRank[entry.ToolRank] <= maxTracedCount) {
			directory.Tools = append(directory.Tools, entry.Service)
		}
	}
	slices.Sort(directory.Services)
	return directory
}

// SelectSources returns the sorted services whose records lookup searches. It is never empty.
func (d Directory) SelectSources(lookup Lookup) []string {
	const maxToolCount, maxNamedToolCount = 48, 16
	sources, names := []string{semconv.ChangeService}, lookup.listNames()
	mentionable := NewNames(names...)
	for index, tool := range d.Tools {
		if index < maxToolCount || len(sources) <= maxToolCount+maxNamedToolCount && len(mentionable.FindMentions(tool)) > 0 {
			sources = append(sources, tool)
		}
	}
	for _, service := range d.Services {
		if len(d.Services) <= maxSmallServiceCount || lookup.Extent == AllServices || containsService(names, service) {
			sources = append(sources, service)
		}
	}
	return sortDistinct(sources)
}

func containsService(names []string, service string) bool {
	return slices.Contains(names, service) || strings.Contains(service, ".") && slices.Contains(names, GetShortName(service))
}
