package changes

import (
	"cmp"
	"fmt"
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
	// scannedCountPerRow bounds, with Lookup.EndsAtOnset, the request logs that a read scans for each row of its limit.
	scannedCountPerRow = 500
)

// Search plans the reads of a Lookup, and interprets their rows.
type Search struct {
	Lookup
	// IsTruncated means that the bounds have excluded recorded changes, or records whose words suggest a change.
	IsTruncated bool

	indexes  map[string]*ServiceIndex
	isPeer   map[string]bool // By short name.
	names    Names           // Those of the Lookup.
	services Names           // With the dependencies, by their short names.
	// firstNanos is the time from which the tenant has records.
	firstNanos int64
}

// Read is a query of the records of one service. The caller passes its rows to Search.SetRows.
type Read struct {
	Service string
	Request query.Request

	rows         []query.Row
	records      []Record // Those of rows that can be changes.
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
	s.names, s.isPeer = NewNames(lookup.listNames()...), map[string]bool{}
	for position := range indexes {
		index := &indexes[position]
		s.indexes[index.Service], s.firstNanos = index, min(s.firstNanos, cmp.Or(index.FirstNanos, s.firstNanos))
		for _, peer := range index.Peers {
			s.isPeer[GetShortName(peer)] = peer != ""
		}
	}
	s.services = NewNames(slices.Concat(directory.Services, slices.Sorted(maps.Keys(s.isPeer)))...)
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
	for _, service := range slices.Sorted(maps.Keys(s.indexes)) {
		reads = append(reads, s.planServiceReads(s.indexes[service])...)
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
		s.IsTruncated = s.IsTruncated || read.hasChanges && read.rowCount > maxRowsPerRead && len(s.names) == 0
		rowCount, scannedCount = rowCount+min(read.rowCount, int64(read.Request.Limit)), scannedCount+read.scannedCount
		selected = append(selected, read)
	}
	return selected
}

// planServiceReads gives the frequent statements of index reads of their own, so that they displace no rare one.
func (s *Search) planServiceReads(index *ServiceIndex) (reads []*Read) {
	isFocus, rowLimit := containsService(s.Names, index.Service) || s.Extent == AllServices, maxRowsPerService
	if isFocus || !index.hasRequestLogs() {
		rowLimit = maxRowsPerRead
	}
	var rare, frequent, evaluations []Statement
	var rowCount int64
	for _, statement := range s.selectStatements(index, isFocus) {
		isRoutine := statement.IsSteady && index.hasRequestLogs() && (!isFocus || statement.Count > maxRowsPerService)
		switch {
		case !isRoutine && rowCount+statement.Count < int64(rowLimit):
			rare, rowCount = append(rare, statement), rowCount+statement.Count
		case index.IsTool || !statement.IsSteady: // A push to many instances is frequent but not steady.
			frequent = append(frequent, statement)
		case statement.canBeEvaluation() && isFocus:
			evaluations = append(evaluations, statement)
		}
	}
	frequentLimit := rowLimit
	if index.IsTool && len(s.names) > 0 {
		frequentLimit = maxRowsPerService // They tell planNamedReads its fields.
		if index.hasRequestLogs() && !isFocus {
			frequentLimit /= 5
		}
	}
	for part, statements := range [...][]Statement{rare, frequent, evaluations} {
		for _, nearby := range s.divideByTime(index, statements, rowLimit) {
			reads = append(reads, s.planRead(index, nearby, [...]int{rowLimit, frequentLimit, evaluationSampleSize}[part]))
		}
	}
	return reads
}

// divideByTime returns the statements of each read. Of a service with many request logs, it selects the last minutes,
// and before those only a few new statements that are confined to a short time.
func (s *Search) divideByTime(index *ServiceIndex, statements []Statement, rowLimit int) (parts [][]Statement) {
	const minSeconds, maxEarlierCount, maxEarlierDuration = 180, 2, 2 * time.Minute
	recent := s.Times
	if s.EndsAtOnset && index.hasRequestLogs() {
		seconds := min(max(float64(scannedCountPerRow*rowLimit)/index.LogRate, minSeconds), time.Duration(recent.End-recent.Start).Seconds())
		recent.Start = model.FloorTime(recent.End-int64(seconds)*int64(time.Second), int64(time.Minute))
	}
	var recentStatements []Statement
	for _, statement := range statements {
		if statement.Times.Overlaps(recent) {
			statement.Times = statement.Times.Intersect(recent)
			recentStatements = append(recentStatements, statement)
		} else if len(parts) < maxEarlierCount && (statement.isBurst() || statement.SuggestsChange && statement.HistoryCount == 0) &&
			time.Duration(statement.Times.End-statement.Times.Start) <= maxEarlierDuration {
			parts = append(parts, []Statement{statement})
		}
	}
	if len(recentStatements) > 0 {
		parts = append(parts, recentStatements)
	}
	return parts
}

// selectStatements returns the statements of index that are worth their rows. Among the logs of requests, those are the
// rarest few whose words suggest a change, and the last few new ones. Unless isFocus, several instances must log those.
func (s *Search) selectStatements(index *ServiceIndex, isFocus bool) []Statement {
	const maxSuggestedCount, maxMessageCount = 12, 8
	if !index.hasRequestLogs() {
		return index.Statements
	}
	var suggested, messages, evaluations []Statement
	for _, statement := range index.Statements {
		switch {
		case statement.IsSteady && statement.canBeEvaluation():
			evaluations = append(evaluations, statement)
		case statement.SuggestsChange || statement.canBeEvaluation():
			suggested = append(suggested, statement)
		case s.HasMessages && !statement.IsOngoing && (isFocus || index.IsTool || statement.isBurst()):
			messages = append(messages, statement)
		}
	}
	slices.SortStableFunc(suggested, func(left, right Statement) int {
		return cmp.Compare(left.measureSpread(), right.measureSpread())
	})
	slices.SortStableFunc(messages, func(left, right Statement) int {
		return cmp.Or(cmp.Compare(min(left.HistoryCount, 1), min(right.HistoryCount, 1)),
			cmp.Compare(right.Times.End, left.Times.End))
	})
	return slices.Concat(suggested[:min(len(suggested), maxSuggestedCount)], messages[:min(len(messages), maxMessageCount)],
		evaluations)
}

func (s *Search) planRead(index *ServiceIndex, statements []Statement, rowLimit int) *Read {
	read := &Read{Service: index.Service, priority: priorityRare}
	var templates []string
	var times model.TimeRange
	for _, statement := range statements {
		read.rowCount, times = read.rowCount+statement.Count, times.Union(statement.Times)
		if templates = append(templates, statement.Template); statement.SuggestsChange || index.IsTool {
			read.priority = priorityChange
		}
	}
	read.hasChanges = index.Service == semconv.ChangeService || (!index.hasRequestLogs() || read.rowCount < maxRowsPerRead) &&
		slices.ContainsFunc(statements, func(statement Statement) bool { return statement.SuggestsChange })
	if index.Service == semconv.ChangeService || len(s.names.FindMentions(index.Service)) > 0 ||
		read.priority == priorityChange && len(s.names.FindMentions(strings.Join(templates, " "))) > 0 {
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
			s.IsTruncated = s.IsTruncated || read.hasChanges && len(read.rows) == read.Request.Limit
			continue
		}
		if counts := planVariantCount(read); counts != nil {
			furtherReads = append(furtherReads, counts)
		}
		if len(s.names) > 0 && s.indexes[read.Service].IsTool && len(read.rows) == read.Request.Limit {
			furtherReads = append(furtherReads, s.planNamedReads(read)...)
		}
	}
	return furtherReads
}

// planNamedReads selects the earlier records of read that have one of s.Names, in the fields in which its rows name services.
func (s *Search) planNamedReads(read *Read) (namedReads []*Read) {
	const maxFieldCount, sampleSize = 3, 40
	var patterns []string
	// The logs of requests have every value of their attributes, and the name of their own service.
	hasRequestLogs := s.indexes[read.Service].hasRequestLogs()
	isOtherService := func(name string) bool {
		return name != read.Service && (!hasRequestLogs || !strings.HasPrefix(read.Service, name))
	}
	for _, name := range s.listNames() {
		if !hasRequestLogs || !slices.Contains(s.UsualValues, name) && isOtherService(name) {
			patterns = append(patterns, regexp.QuoteMeta(strings.ToValidUTF8(name[:min(len(name), maxValueBytes)], "")))
		}
	}
	if len(patterns) == 0 {
		return nil
	}
	mentionCounts := map[string]int{}
	if read.Service == semconv.ChangeService {
		mentionCounts["attr."+semconv.ChangeServicesKey], mentionCounts["attr."+semconv.ChangeHostsKey] = 2*sampleSize, 2*sampleSize
	}
	for position := range sampleSize {
		for key, text := range decodeMembers(read.rows[position*len(read.rows)/sampleSize].JSON) {
			source, _, _ := strings.Cut(key, ".")
			if source == "body" {
				key = source
			}
			if (source == "body" || source == "attr" || source == "resource") &&
				slices.ContainsFunc(s.services.FindMentions(truncateText(text, maxTextBytes)),
					isOtherService) {
				mentionCounts[key]++
			}
		}
	}
	maps.DeleteFunc(mentionCounts, func(_ string, count int) bool { return hasRequestLogs && 4*count < sampleSize })
	fields := slices.SortedFunc(maps.Keys(mentionCounts), func(left, right string) int {
		return cmp.Or(cmp.Compare(mentionCounts[right], mentionCounts[left]), cmp.Compare(left, right))
	})
	var selections [][]query.Filter
	for _, field := range fields[:min(len(fields), maxFieldCount)] {
		selections = append(selections, []query.Filter{{Field: field, Op: query.OpRegex, Value: strings.Join(patterns, "|")}})
	}
	if read.Service == semconv.ChangeService { // A change without targets applies to any service.
		selections = append(selections, []query.Filter{
			{Field: "attr." + semconv.ChangeServicesKey, Op: query.OpIn, Value: []any{nil}},
			{Field: "attr." + semconv.ChangeHostsKey, Op: query.OpIn, Value: []any{nil}},
		})
	}
	for _, selection := range selections {
		request := read.Request
		request.End, request.Limit = read.rows[len(read.rows)-1].Time+1, maxRowsPerRead
		request.Filter = slices.Concat(request.Filter, selection)
		namedReads = append(namedReads, &Read{Service: read.Service, Request: request, hasChanges: read.hasChanges})
	}
	return namedReads
}

// SetRows gives read its rows, and parses them. It can run concurrently for different reads.
func (s *Search) SetRows(read *Read, rows []query.Row) {
	if read.rows = rows; len(read.Request.Aggregates) > 0 {
		return
	}
	for _, row := range rows {
		record := ParseRecord(row)
		isOfRequest := s.isOfRequest(&record) || record.isEvaluation && !read.isOfNewVariant
		if record.Kind != "" && !isOfRequest && s.Times.Contains(record.changeNanos) {
			read.records = append(read.records, record)
		}
	}
}

// ListChanges returns the changes in the rows of reads, in time order.
func (s *Search) ListChanges(reads []*Read) []Change {
	var records []Record
	for _, read := range reads {
		records = append(records, read.records...)
	}
	slices.SortStableFunc(records, compareRecords)
	// A receiver that polls sends an event again, and two reads can overlap.
	type identity struct {
		timeNanos           int64
		service, host, text string
		statedFields        string
	}
	isSeen := map[identity]bool{}
	changes := s.groupRecords(slices.DeleteFunc(records, func(r Record) bool {
		key := identity{r.changeNanos, r.Service, r.Host, r.Text, ""}
		if r.isDeclared { // Text lacks these.
			key.statedFields = fmt.Sprintf("%q %q %q %q", r.Kind, r.ID, r.targets, r.hosts)
		}
		wasSeen := isSeen[key]
		isSeen[key] = true
		return wasSeen
	}))
	return slices.DeleteFunc(changes, func(change Change) bool {
		return s.Extent != AllServices && !change.Kind.IsDeliberate() && !change.IsUntargeted && len(change.Services) > 0 &&
			len(s.names.FindMentions(strings.Join(change.Services, " "))) == 0
	})
}
