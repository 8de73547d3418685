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
	// maxRowsPerService replaces maxRowsPerRead for a service that is neither named nor a tool.
	maxRowsPerService, evaluationSampleSize = 100, 8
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

// NewSearch returns the search of lookup, given the indexes of its sources.
func NewSearch(lookup Lookup, directory Directory, indexes []ServiceIndex) *Search {
	s := &Search{Lookup: lookup, indexes: map[string]*ServiceIndex{}, firstNanos: lookup.Times.End}
	var peers []string
	for position := range indexes {
		index := &indexes[position]
		s.indexes[index.Service], s.firstNanos = index, min(s.firstNanos, cmp.Or(index.FirstNanos, s.firstNanos))
		for _, peer := range index.Peers {
			peers = append(peers, GetShortName(peer))
		}
	}
	s.services = NewNames(slices.Concat(directory.Services, sortDistinct(peers))...)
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
	names, allNames := NewNames(s.Names...), NewNames(s.listNames()...)
	for _, service := range slices.Sorted(maps.Keys(s.indexes)) {
		index, rowLimit := s.indexes[service], maxRowsPerService
		isNamed := len(names.FindMentions(service)) > 0
		if index.IsTool || isNamed || s.Extent == AllServices {
			rowLimit = maxRowsPerRead
		}
		// Frequent statements have a read of their own, so that they displace no rare one.
		var rare, frequent []Statement
		var rowCount int64
		for _, statement := range s.selectStatements(index, isNamed) {
			if isRoutine := statement.IsSteady && !index.IsTool && (!isNamed || statement.Count > maxRowsPerService); isRoutine ||
				rowCount+statement.Count >= int64(rowLimit) {
				frequent = append(frequent, statement)
			} else {
				rare, rowCount = append(rare, statement), rowCount+statement.Count
			}
		}
		if len(rare) > 0 {
			reads = append(reads, planRead(index, rare, allNames, rowLimit))
		}
		// A push to many instances is frequent but not steady. Of a steady statement, a few rows tell evaluations of flags.
		bursts := slices.DeleteFunc(slices.Clone(frequent), func(statement Statement) bool { return statement.IsSteady })
		if !index.IsTool && len(bursts) > 0 {
			reads = append(reads, planRead(index, bursts, allNames, rowLimit))
		}
		if !index.IsTool {
			frequent, rowLimit = slices.DeleteFunc(frequent, func(statement Statement) bool {
				return !statement.IsSteady || !statement.canBeEvaluation() || !isNamed && s.Extent != AllServices
			}), evaluationSampleSize
		}
		if len(frequent) > 0 {
			reads = append(reads, planRead(index, frequent, allNames, rowLimit))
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
		s.IsTruncated = s.IsTruncated || read.hasChanges && read.rowCount > maxRowsPerRead && read.Request.Limit == maxRowsPerRead
		rowCount, scannedCount = rowCount+min(read.rowCount, int64(read.Request.Limit)), scannedCount+read.scannedCount
		selected = append(selected, read)
	}
	return selected
}

// selectStatements returns the statements of index that are worth their rows. Of a service with requests, those are the
// ones whose words suggest a change, and the last few that are new. Unless isNamed, several instances must log those.
func (s *Search) selectStatements(index *ServiceIndex, isNamed bool) (selected []Statement) {
	const maxMessageCount = 8
	var messages []Statement
	for _, statement := range index.Statements {
		switch {
		case index.IsTool || statement.SuggestsChange || statement.canBeEvaluation():
			selected = append(selected, statement)
		case s.HasMessages && !statement.isOngoing() && (isNamed || statement.IsBurst || s.Extent == AllServices):
			messages = append(messages, statement)
		}
	}
	slices.SortStableFunc(messages, func(left, right Statement) int {
		return cmp.Or(cmp.Compare(min(left.HistoryCount, 1), min(right.HistoryCount, 1)),
			cmp.Compare(right.Times.End, left.Times.End))
	})
	return append(selected, messages[:min(len(messages), maxMessageCount)]...)
}

func planRead(index *ServiceIndex, statements []Statement, names Names, rowLimit int) *Read {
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
	read.Request.Order, read.Request.Limit = query.OrderDescending, rowLimit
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
		if len(s.listNames()) > 0 && len(read.Rows) == maxRowsPerRead {
			furtherReads = append(furtherReads, s.planNamedReads(read)...)
		}
	}
	return furtherReads
}

// planNamedReads selects the earlier records of read that have one of s.Names, in the fields in which its rows name services.
func (s *Search) planNamedReads(read *Read) (namedReads []*Read) {
	const maxFieldCount, sampleSize = 3, 100
	var patterns []string
	for _, name := range s.listNames() {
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
	})), NewNames(s.listNames()...)
	return slices.DeleteFunc(changes, func(change Change) bool {
		return s.Extent != AllServices && !change.Kind.IsDeliberate() && !change.IsUntargeted && len(change.Services) > 0 &&
			len(names.FindMentions(strings.Join(change.Services, " "))) == 0
	})
}
