package changes

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
)

// The bounds of the reads of one Search.
const (
	maxReadCount, maxRowsPerRead = 128, 1000
	maxRowCount, maxScannedCount = 8000, 20_000_000
)

// Search plans the reads of a Lookup, and interprets their rows.
type Search struct {
	Lookup
	// IsTruncated means that the bounds have excluded recorded changes, or records whose words suggest a change.
	IsTruncated bool

	indexes  map[string]*ServiceIndex
	services Names // With the dependencies, by their short names.
	// firstNanos is the time from which the tenant has records.
	firstNanos int64
}

// Read is a query of the records of one service. The caller sets Rows.
type Read struct {
	Service string
	Request query.Request
	Rows    []query.Row

	priority     readPriority
	rowCount     int64 // Zero for a result of PlanFurtherReads.
	scannedCount float64
	// hasChanges means that the index alone shows changes among its records.
	hasChanges     bool
	isOfNewVariant bool
}

type readPriority int

const (
	priorityNamed  readPriority = iota // The service or a template has one of Lookup.Names.
	priorityChange                     // The service is a tool, or a template suggests a change.
	priorityRare
)

// NewSearch returns the search of lookup, given the indexes of all services.
func NewSearch(lookup Lookup, indexes []ServiceIndex) *Search {
	s := &Search{Lookup: lookup, indexes: map[string]*ServiceIndex{}, firstNanos: lookup.Times.End}
	var peers []string
	for position := range indexes {
		index := &indexes[position]
		s.indexes[index.Service], s.firstNanos = index, min(s.firstNanos, index.FirstNanos)
		for _, peer := range index.Peers {
			peers = append(peers, GetShortName(peer))
		}
	}
	s.services = NewNames(append(slices.Sorted(maps.Keys(s.indexes)), sortDistinct(peers)...)...)
	return s
}

// ListTools returns the first sorted tools whose records, also those of the history, suggest changes.
func (s *Search) ListTools() (tools []string) {
	for _, service := range slices.Sorted(maps.Keys(s.indexes)) {
		if index := s.indexes[service]; index.IsTool && index.HasLoggedChange && len(tools) < maxReadCount {
			tools = append(tools, service)
		}
	}
	return tools
}

// PlanReads returns the reads that fit the bounds, by priority and then by cost.
func (s *Search) PlanReads() (selected []*Read) {
	var reads []*Read
	names := NewNames(s.Names...)
	for _, service := range slices.Sorted(maps.Keys(s.indexes)) {
		index, rareCount, rowCount := s.indexes[service], 0, int64(0)
		statements := s.selectStatements(index, names)
		// Frequent statements have a read of their own, so that they displace no rare one.
		for _, statement := range statements {
			if rowCount += statement.Count; rowCount < maxRowsPerRead {
				rareCount++
			}
		}
		for _, part := range [...][]Statement{statements[:rareCount], statements[rareCount:]} {
			if len(part) > 0 {
				reads = append(reads, planRead(index, part, names))
			}
		}
	}
	slices.SortStableFunc(reads, func(left, right *Read) int {
		return cmp.Or(cmp.Compare(left.priority, right.priority), cmp.Compare(left.scannedCount, right.scannedCount))
	})
	var rowCount int64
	var scannedCount float64
	for _, read := range reads {
		if len(selected) == maxReadCount || rowCount >= maxRowCount || scannedCount >= maxScannedCount {
			s.IsTruncated = s.IsTruncated || read.hasChanges
			continue
		}
		s.IsTruncated = s.IsTruncated || read.hasChanges && read.rowCount > maxRowsPerRead
		rowCount, scannedCount = rowCount+min(read.rowCount, maxRowsPerRead), scannedCount+read.scannedCount
		selected = append(selected, read)
	}
	return selected
}

// selectStatements returns the statements of index that are worth their rows. A service with spans seldom logs the change
// of another, so unless it is named, its statements count only in a small tenant or by their words.
func (s *Search) selectStatements(index *ServiceIndex, names Names) []Statement {
	const maxSmallServiceCount, maxUnnamedCount, maxSteadyCount = 100, 50, 200
	if index.IsTool || len(index.Statements) == 0 {
		return index.Statements
	}
	isNamed := len(names.FindMentions(index.Service)) > 0
	return slices.DeleteFunc(slices.Clone(index.Statements), func(statement Statement) bool {
		isOfFlags := statement.Template == "" || strings.Contains(statement.Template, "flag")
		switch {
		case !statement.SuggestsChange && statement.isOngoing() && !isOfFlags:
			return true
		case isNamed:
			return statement.IsSteady && statement.Count > maxSteadyCount && !isOfFlags
		case len(s.Names) == 0:
			return statement.IsSteady && statement.Count > maxUnnamedCount && !(isOfFlags && s.HasAllMessages) ||
				!statement.SuggestsChange && !s.HasAllMessages
		default:
			return statement.Count > maxUnnamedCount ||
				len(s.indexes) > maxSmallServiceCount && (!statement.SuggestsChange || len(names.FindMentions(statement.Template)) == 0)
		}
	})
}

func planRead(index *ServiceIndex, statements []Statement, names Names) *Read {
	read := &Read{Service: index.Service, priority: priorityRare}
	var templates []string
	var times model.TimeRange
	for _, statement := range statements {
		read.rowCount, times = read.rowCount+statement.Count, times.Union(statement.Times)
		if templates = append(templates, statement.Template); statement.SuggestsChange || index.IsTool {
			read.priority = priorityChange
		}
	}
	read.hasChanges = index.Service == semconv.ChangeService || (index.IsTool || read.rowCount < maxRowsPerRead) &&
		slices.ContainsFunc(statements, func(statement Statement) bool { return statement.SuggestsChange })
	if index.Service == semconv.ChangeService || len(names.FindMentions(index.Service)) > 0 ||
		read.priority == priorityChange && len(names.FindMentions(strings.Join(templates, " "))) > 0 {
		read.priority = priorityNamed
	}
	maxSeconds := min(maxScannedCount/4/index.LogRate, time.Duration(times.End-times.Start).Seconds()+1)
	times.Start = max(times.Start, times.End-int64(maxSeconds*float64(time.Second)))
	read.scannedCount = index.LogRate * time.Duration(times.End-times.Start).Seconds()
	read.Request = buildQuery(index.Service, templates, times)
	if slices.ContainsFunc(statements, func(statement Statement) bool { return statement.IsOverflow }) {
		others := slices.Clone(index.RoutineTemplates)
		for _, statement := range index.Statements {
			if !slices.Contains(templates, statement.Template) {
				others = append(others, statement.Template)
			}
		}
		read.Request = buildQuery(index.Service, others, times)
		if read.Request.Filter[1].Op = query.OpNotIn; len(others) == 0 {
			read.Request.Filter = read.Request.Filter[:1]
		}
	}
	read.Request.Order, read.Request.Limit = query.OrderDescending, maxRowsPerRead
	return read
}

// PlanFurtherReads returns the reads that reads need if they have evaluations of flags, or have reached their limit. The caller
// repeats it with its result, which is empty from the third call on.
func (s *Search) PlanFurtherReads(reads []*Read) (furtherReads []*Read) {
	for _, read := range reads {
		if len(read.Request.Aggregates) > 0 {
			furtherReads = append(furtherReads, planNewVariants(read)...)
		}
		if read.rowCount == 0 {
			continue
		}
		if counts := planVariantCount(read); counts != nil {
			furtherReads = append(furtherReads, counts)
		}
		if len(s.Names) > 0 && len(read.Rows) == maxRowsPerRead {
			furtherReads = append(furtherReads, s.planNamedReads(read)...)
		}
	}
	return furtherReads
}

// planNamedReads selects the earlier records of read that have one of s.Names, in the fields in which its rows name services.
func (s *Search) planNamedReads(read *Read) (namedReads []*Read) {
	const maxFieldCount, sampleSize = 3, 100
	var patterns []string
	for _, name := range s.Names {
		patterns = append(patterns, regexp.QuoteMeta(strings.ToValidUTF8(name[:min(len(name), maxValueBytes)], "")))
	}
	mentionCounts := map[string]int{}
	for position := range sampleSize {
		for key, text := range decodeMembers(read.Rows[position*maxRowsPerRead/sampleSize].JSON) {
			source, _, _ := strings.Cut(key, ".")
			if source == "body" {
				key = source
			}
			if (source == "body" || source == "attr" || source == "resource") &&
				slices.ContainsFunc(s.services.FindMentions(truncateText(text, maxTextBytes)),
					func(name string) bool { return name != read.Service }) {
				mentionCounts[key]++
			}
		}
	}
	fields := slices.SortedFunc(maps.Keys(mentionCounts), func(left, right string) int {
		return cmp.Or(cmp.Compare(mentionCounts[right], mentionCounts[left]), cmp.Compare(left, right))
	})
	for _, field := range fields[:min(len(fields), maxFieldCount)] {
		request := read.Request
		request.End = read.Rows[len(read.Rows)-1].Time + 1
		request.Filter = append(slices.Clip(request.Filter),
			query.Filter{Field: field, Op: query.OpRegex, Value: strings.Join(patterns, "|")})
		namedReads = append(namedReads, &Read{Service: read.Service, Request: request})
	}
	return namedReads
}

// ListChanges returns the changes in the rows of reads, in time order.
func (s *Search) ListChanges(reads []*Read) []Change {
	var records []Record
	for _, read := range reads {
		if len(read.Request.Aggregates) > 0 {
			continue
		}
		for _, row := range read.Rows {
			record := ParseRecord(row)
			isOfRequest := record.Kind == semconv.ChangeMessage && record.hasTrace ||
				record.isEvaluation && !read.isOfNewVariant
			if record.Kind != "" && !isOfRequest && s.Times.Contains(record.changeNanos) {
				records = append(records, record)
			}
		}
	}
	slices.SortStableFunc(records, compareRecords)
	// A receiver that polls sends an event again, and two reads can overlap.
	type identity struct {
		timeNanos           int64
		service, host, text string
	}
	isSeen := map[identity]bool{}
	changes, names := s.groupRecords(slices.DeleteFunc(records, func(r Record) bool {
		key := identity{r.changeNanos, r.Service, r.Host, r.Text}
		wasSeen := isSeen[key]
		isSeen[key] = true
		return wasSeen
	})), NewNames(s.Names...)
	return slices.DeleteFunc(changes, func(change Change) bool {
		return !s.HasAllMessages && !change.Kind.IsDeliberate() && !change.IsUntargeted && len(change.Services) > 0 &&
			len(names.FindMentions(strings.Join(change.Services, " "))) == 0
	})
}
