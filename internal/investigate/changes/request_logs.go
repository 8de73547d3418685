package changes

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/semconv"
)

// isOfRequest reports whether record is the log of an ordinary request, although words such as "release" or "policy" can
// have given it a kind. That takes two of three signs: it has a trace ID, its statement is logged in most minutes, and
// it is vague. The requests of a tool make changes, so its record must be vague, and naming a service outweighs a sign.
func (s *Search) isOfRequest(record *Record) bool {
	source := s.indexes[record.Service]
	if record.Kind == semconv.ChangeMessage {
		return record.hasTrace
	}
	if !record.hasKindFromWords || !source.hasRequestLogs() || source.IsTool && !record.isVague {
		return false
	}
	statement := source.findStatement(record.Template)
	// The counts of an overflow tell nothing about one of its templates.
	isUsual := !statement.IsOverflow && statement.IsSteady &&
		statement.CellCount+statement.HistoryCellCount > maxRareCellCount &&
		float64(2*statement.Count) >= time.Duration(statement.Times.End-statement.Times.Start).Minutes()
	signCount := 0
	for _, hasSign := range [...]bool{record.hasTrace, isUsual, record.isVague} {
		if hasSign {
			signCount++
		}
	}
	if source.IsTool && signCount == 2 {
		return !slices.ContainsFunc(s.services.FindMentions(truncateText(record.mentionText, 4*maxTextBytes)),
			func(name string) bool { return name != record.Service })
	}
	return signCount >= 2
}

// markPossibleRequests sets canBeOfRequest for the sorted records. A slow rollout also has records in many minutes, but
// they repeat one identifier.
func (s *Search) markPossibleRequests(records []Record) {
	type usage struct {
		identifiers   []string // Of the last record.
		occasionCount int
	}
	usages := map[[2]string]usage{}
	for _, record := range records {
		if !record.isVague {
			continue
		}
		key, identifiers := [2]string{record.Service, record.Template}, listIdentifiers(record.Text)
		if last := usages[key]; !slices.Equal(last.identifiers, identifiers) {
			usages[key] = usage{identifiers, last.occasionCount + 1}
		}
	}
	for index := range records {
		record := &records[index]
		if source := s.indexes[record.Service]; record.isVague && source.hasRequestLogs() {
			statement := source.findStatement(record.Template)
			record.canBeOfRequest = !statement.IsOverflow && statement.HistoryCellCount > maxRareCellCount ||
				usages[[2]string{record.Service, record.Template}].occasionCount > maxRareCellCount
		}
	}
}
