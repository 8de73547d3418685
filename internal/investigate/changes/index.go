package changes

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

const (
	// historyNanos is the time before a Lookup that tells how frequent a template usually is.
	historyNanos = int64(2 * time.Hour)
	// laterNanos is the time after a Lookup that tells whether a new template goes on.
	laterNanos = int64(3 * time.Minute)
	// maxRareCellCount is the number of cells of a Lookup in which a rare statement can occur.
	maxRareCellCount = 4
)

// Lookup selects changes.
type Lookup struct {
	Times model.TimeRange
	// Names are the services, hosts and other values whose changes are read first, and then those of Neighbours.
	Names, Neighbours []string
	// UsualValues are those of Names that many healthy requests have too, such as a card network or a zone.
	UsualValues []string
	Extent      Extent
	// HasMessages also selects the statements of services with spans whose words suggest no change.
	HasMessages bool
	// EndsAtOnset means that the newest changes matter most, so that a busy service is searched less far back.
	EndsAtOnset bool
}

// Extent is the services whose records a Lookup searches.
type Extent uint8

// The extents.
const (
	NamedAndTools Extent = iota // In a small tenant, all services.
	AllServices
	OnlyRecorded // Only semconv.ChangeService.
)

func (l Lookup) listNames() []string { return slices.Concat(l.Names, l.Neighbours) }

// ListGrids returns the cells of l.Times, preceded by its history and followed by the later time.
func (l Lookup) ListGrids() summary.Grids {
	const maxCellCount = 240
	stepNanos := summary.HourNanos
	for _, shorterNanos := range [...]int64{summary.FiveMinuteNanos, summary.MinuteNanos} {
		if l.Times.End-l.Times.Start <= maxCellCount*shorterNanos {
			stepNanos = shorterNanos
		}
	}
	historyStepNanos := max(stepNanos, summary.FiveMinuteNanos)
	start := model.FloorTime(l.Times.Start, historyStepNanos)
	return summary.Grids{
		summary.NewGrid(model.TimeRange{Start: start - historyNanos, End: start}, historyStepNanos),
		summary.NewGrid(model.TimeRange{Start: start, End: l.Times.End + laterNanos}, stepNanos),
	}
}

// IndexTables are the tables that IndexService needs.
const IndexTables = summary.Activity | summary.Peers | summary.Templates

// ServiceIndex is what the rollups of one service tell about a Lookup.
type ServiceIndex struct {
	Service string   `cbor:"1,keyasint"`
	Peers   []string `cbor:"2,keyasint,omitempty"`
	// FirstNanos is the start of its first cell with a record.
	FirstNanos int64 `cbor:"3,keyasint"`
	// IsTool is as in a Directory.
	IsTool bool `cbor:"4,keyasint,omitempty"`
	// LogRate is its log records per second, which a read has to scan.
	LogRate float64 `cbor:"5,keyasint,omitempty"`
	// Statements can be changes. The rarest is first.
	Statements []Statement `cbor:"6,keyasint,omitempty"`
	// RoutineTemplates are the other templates, if one of Statements is an overflow.
	RoutineTemplates []string `cbor:"7,keyasint,omitempty"`
	// HasLoggedChange means that one of its templates, also of the history, suggests a change.
	HasLoggedChange bool `cbor:"8,keyasint,omitempty"`
	HasSpans        bool `cbor:"9,keyasint,omitempty"`
}

// Statement is a log template.
type Statement struct {
	Template string `cbor:"1,keyasint,omitempty"`
	// Count is its records in the Lookup, and Times encloses them.
	Count        int64           `cbor:"2,keyasint"`
	Times        model.TimeRange `cbor:"3,keyasint"`
	HistoryCount int64           `cbor:"4,keyasint,omitempty"`
	// IsOngoing means that it continues after the Lookup, as the symptom of a fault does.
	IsOngoing bool `cbor:"5,keyasint,omitempty"`
	// SuggestsChange means that semconv.ClassifyChange gives Template a kind.
	SuggestsChange bool `cbor:"6,keyasint,omitempty"`
	// IsOverflow marks the sum of all templates beyond the limits of the rollups.
	IsOverflow bool `cbor:"7,keyasint,omitempty"`
	// IsSteady means that it occurs in most cells in which its service has records.
	IsSteady  bool `cbor:"8,keyasint,omitempty"`
	CellCount int  `cbor:"9,keyasint,omitempty"` // With a record, in the Lookup.
	// HistoryCellCount is the number of cells with a record before the Lookup.
	HistoryCellCount int `cbor:"10,keyasint,omitempty"`
}

var changeSuggestions = block.NewParseCache(8<<20, func(template []byte) bool {
	return semconv.ClassifyChange(string(template)) != semconv.ChangeMessage
})

// IndexService returns the index of rollups, which has the cells of l.ListGrids.
func (l Lookup) IndexService(rollups *summary.Summary) ServiceIndex {
	index, grids := ServiceIndex{Service: rollups.Service}, l.ListGrids()
	var total summary.ActivityCell
	var activeCellCount int
	for cell, activity := range slices.Backward(rollups.Activity) {
		if times := grids.GetCellTimes(cell); activity != (summary.ActivityCell{}) {
			if index.FirstNanos = times.Start; times.Overlaps(l.Times) {
				total.Add(&activity)
				activeCellCount++
			}
		}
	}
	index.LogRate = float64(total.LogCount) / time.Duration(int64(max(activeCellCount, 1))*grids[1].StepNanos).Seconds()
	index.IsTool, index.HasSpans = rankTool(index.Service, &total, index.LogRate) > 0, total.SpanCount > 0
	for _, peer := range rollups.Peers {
		index.Peers = append(index.Peers, peer.Name)
	}
	index.HasLoggedChange = slices.ContainsFunc(rollups.Templates, func(template summary.Template) bool {
		return changeSuggestions.Get([]byte(template.Text))
	})
	for _, statement := range l.listStatements(rollups.Templates, grids) {
		statement.SuggestsChange = changeSuggestions.Get([]byte(statement.Template))
		if statement.IsSteady = 2*statement.CellCount > activeCellCount; index.canBeChange(statement) {
			index.Statements = append(index.Statements, *statement)
		} else {
			index.RoutineTemplates = append(index.RoutineTemplates, statement.Template)
		}
	}
	if !slices.ContainsFunc(index.Statements, func(statement Statement) bool { return statement.IsOverflow }) {
		index.RoutineTemplates = nil
	}
	slices.SortStableFunc(index.Statements, func(left, right Statement) int { return cmp.Compare(left.Count, right.Count) })
	return index
}

// hasRequestLogs reports whether most records of s can be those of its own requests.
func (s *ServiceIndex) hasRequestLogs() bool {
	return !s.IsTool || s.HasSpans && !slices.Contains(dedicatedSources, s.Service)
}

// canBeChange is false for the statements of requests and of background tasks.
func (s *ServiceIndex) canBeChange(statement *Statement) bool {
	const maxToolCount = 100
	switch {
	case slices.Contains(dedicatedSources, s.Service) || statement.canBeEvaluation():
		return true
	case !s.hasRequestLogs():
		return statement.SuggestsChange || statement.IsOverflow || statement.Count <= maxToolCount
	default:
		return statement.SuggestsChange || !statement.IsSteady && statement.CellCount <= maxRareCellCount
	}
}

// listStatements sums the severities of each of templates, and returns those with a record in l.Times.
func (l Lookup) listStatements(templates []summary.Template, grids summary.Grids) (statements []*Statement) {
	statementsByKey, laterCounts := map[Statement]*Statement{}, map[*Statement]int64{}
	for _, template := range templates {
		key := Statement{Template: template.Text}
		if template.IsOverflow {
			key = Statement{IsOverflow: true}
		}
		statement := statementsByKey[key]
		if statement == nil {
			statement = new(key)
			statementsByKey[key], statements = statement, append(statements, statement)
		}
		for cell, count := range template.Cells {
			if count == 0 {
				continue
			}
			switch times := grids.GetCellTimes(cell); {
			case times.End <= l.Times.Start:
				statement.HistoryCount += count
				statement.HistoryCellCount++
			case times.Start >= l.Times.End:
				laterCounts[statement] += count
			default:
				statement.Count, statement.Times = statement.Count+count, statement.Times.Union(times.Intersect(l.Times))
				statement.CellCount++
			}
		}
	}
	for statement, laterCount := range laterCounts {
		statement.IsOngoing = laterCount >= max(statement.Count, 2)
	}
	return slices.DeleteFunc(statements, func(statement *Statement) bool { return statement.Count == 0 })
}

func (s *Statement) canBeEvaluation() bool {
	return s.Template == "" && !s.IsOverflow || strings.Contains(s.Template, "flag")
}

// isBurst reports whether s has several records in each of its cells, as if each instance logged it once.
func (s *Statement) isBurst() bool { return s.Count >= 2*int64(s.CellCount) }

// measureSpread is small if the records of s are concentrated in few cells, unlike those of requests.
func (s *Statement) measureSpread() float64 {
	return float64(s.CellCount*s.CellCount) * float64(s.Count+s.HistoryCount) / float64(s.Count) / float64(min(s.Count, 10))
}

// findStatement returns the statement that counts the records with template.
func (s *ServiceIndex) findStatement(template string) (found Statement) {
	for _, statement := range s.Statements {
		if statement.IsOverflow {
			found = statement
		} else if statement.Template == template {
			return statement
		}
	}
	return found
}
