package changes

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Change is the records of one release, configuration push or other event.
type Change struct {
	// Times encloses its records.
	Times model.TimeRange
	Kind  semconv.ChangeKind
	ID    string
	// Services are the sorted services and dependencies that it has changed. A dependency has its GetShortName.
	Services []string
	// IsUntargeted means that a tool has logged it without naming a service, so that it can have reached any.
	IsUntargeted bool
	// Hosts are the sorted instances that have logged it, or that its records name.
	Hosts []string
	// Records has the first record of each of a few templates, the most informative first.
	Records     []Record
	RecordCount int
	// Recordings are its declared records. The other fields also have what inferred records add to those.
	Recordings []Recording
	// UsualRate is about how many such changes of Services there are each second.
	UsualRate float64
	// IsPeriodic means that it has no ID, and that its statement recurs every few minutes.
	IsPeriodic bool
	// IsAmongRequests means that its record can be the log of an ordinary request, with the attributes of that: its
	// service logs requests, and its statement recurs or does not say that anything has changed.
	IsAmongRequests bool
}

// GetMainRecord returns the first of c.Records, or an empty record for a version that has only appeared.
func (c *Change) GetMainRecord() *Record {
	if len(c.Records) == 0 {
		return &Record{}
	}
	return &c.Records[0]
}

// GetText returns the texts of c.Records.
func (c *Change) GetText() string {
	texts := make([]string, len(c.Records))
	for index := range c.Records {
		texts[index] = c.Records[index].Text
	}
	return strings.Join(texts, "\n")
}

// Records belong to one change if they share an identifier, a template or a kind, and are at most this far apart.
const (
	maxIdentifierGap = int64(10 * time.Minute)
	maxTemplateGap   = int64(time.Minute)
	maxKindGap       = int64(15 * time.Second)
)

// group is a Change while its records are added.
type group struct {
	Change
	// countsBySource has the number of records of each service, host and template.
	countsBySource map[[3]string]int
	first          Record
	links          map[link]bool // Of all its records.
	// isNamed means that a record has named Services, or that they have logged it themselves.
	isNamed bool
	// isConfirmed means that another service, or another host with the same text, has logged it too.
	isConfirmed bool
	// isOnlyVague means that all its records are vague or messages, and from services that log requests.
	isOnlyVague bool
}

// link is a value that the records of a group have in common.
type link struct {
	value       string
	maxGapNanos int64
}

// groupRecords joins declared and inferred records separately, so that no inferred one can hide or alter a declared one.
func (s *Search) groupRecords(records []Record) []Change {
	var declared, inferred []Record
	for _, record := range records {
		if record.isDeclared {
			declared = append(declared, record)
		} else {
			inferred = append(inferred, record)
		}
	}
	s.markPossibleRequests(inferred)
	return s.measureRates(attachEvidence(s.joinRecords(declared), s.joinRecords(inferred)))
}

// joinRecords returns the groups of the sorted records, without the routine ones.
func (s *Search) joinRecords(records []Record) (groups []*group) {
	groupsByLink, firstNanosByTemplate := map[link]*group{}, map[[2]string]int64{}
	for _, record := range records {
		key := [2]string{record.Service, record.Template}
		firstNanosByTemplate[key] = cmp.Or(firstNanosByTemplate[key], record.changeNanos)
		added := s.newGroup(record)
		links := s.listLinks(added)
		index := slices.IndexFunc(links, func(l link) bool { return groupsByLink[l].canInclude(added, l) })
		if index < 0 {
			groups = append(groups, added)
		} else {
			added = groupsByLink[links[index]].includeGroup(added, links[index])
			added.adoptIdentifier(&record, links[index], s.indexes[added.first.Service].IsTool)
		}
		for _, l := range links {
			if added.links[l] = true; !record.canBeOfRequest || l.maxGapNanos < maxIdentifierGap {
				groupsByLink[l] = added
			}
		}
	}
	return slices.DeleteFunc(groups, func(g *group) bool {
		s.finishChange(g)
		return s.isRoutine(g, firstNanosByTemplate[[2]string{g.first.Service, g.first.Template}])
	})
}

// newGroup returns the change that record alone describes.
func (s *Search) newGroup(record Record) *group {
	g := &group{first: record, isNamed: true, links: map[link]bool{}, Change: Change{
		Times: model.TimeRange{Start: record.changeNanos, End: record.changeNanos + 1}, Kind: record.Kind, ID: record.ID,
		Services: record.targets, Hosts: record.hosts, Records: []Record{record}, RecordCount: 1,
	}}
	g.countsBySource = map[[3]string]int{{record.Service, record.Host + strings.Join(record.hosts, ""), record.Template}: 1}
	g.isOnlyVague = (record.isVague || record.Kind == semconv.ChangeMessage) &&
		s.indexes[record.Service].hasRequestLogs()
	hasExactTargets := record.isDeclared && (len(record.targets) > 0 || record.Service == semconv.ChangeService)
	if !hasExactTargets {
		if g.Services = s.services.FindMentions(strings.Join(record.targets, " ")); len(g.Services) == 0 {
			g.Services = slices.DeleteFunc(s.services.FindMentions(truncateText(record.mentionText, 4*maxTextBytes)),
				func(name string) bool { return name == record.Service })
		}
	}
	switch isTool := s.indexes[record.Service].IsTool; {
	case hasExactTargets || record.isKubernetes:
		g.IsUntargeted = len(g.Services)+len(g.Hosts) == 0
	case s.isPeer[GetShortName(record.Host)] && !s.isPeer[record.Service]:
		g.Services = append(g.Services, GetShortName(record.Host)) // One service has the logs of many databases.
	case !isTool || s.isPeer[GetShortName(record.Service)] && !toolNames.Get([]byte(record.Service)):
		g.Services, g.Hosts = append(g.Services, record.Service), splitList(record.Host)
	case len(g.Services) == 0:
		// The name of a job often has that of its service.
		g.Services, g.Hosts = append(s.findOwners(record.Service), record.Service), splitList(record.Host)
		g.IsUntargeted = true
	}
	g.Services, g.isNamed = sortDistinct(slices.Clone(g.Services)), !g.IsUntargeted
	if record.isDeclared {
		hosts := sortDistinct(slices.Clone(record.hosts))
		g.Hosts, g.Recordings = slices.Clone(g.Hosts), []Recording{{record, record.declaredID, slices.Clone(g.Services), hosts}}
	}
	return g
}

// findOwners returns the services whose names are a proper part of service.
func (s *Search) findOwners(service string) []string {
	segments := splitSegments(service)
	if len(segments) < 2 || semconv.ClassifyChange(service+" run") == semconv.ChangeMessage {
		return nil
	}
	return s.services.FindMentions(strings.Join(segments[1:], "-") + " " + strings.Join(segments[:len(segments)-1], "-"))
}

// listLinks returns the links of a result of newGroup, the strongest first.
func (s *Search) listLinks(g *group) (links []link) {
	const minUniqueLength = 5
	record, family := &g.first, string(g.Kind)
	if g.Kind.IsLifecycle() {
		family = string(semconv.ChangeRelease)
	}
	if isVersion := strings.Contains(g.ID, ".") && g.Kind != semconv.ChangeFlag; len(g.ID) >= minUniqueLength && !isVersion {
		links = append(links, link{g.ID, maxIdentifierGap})
	}
	if !record.isKubernetes && g.ID == "" || !g.Kind.IsLifecycle() {
		for _, identifier := range listIdentifiers(record.Text) {
			if len(s.services.FindMentions(identifier)) == 0 {
				links = append(links, link{identifier, maxIdentifierGap})
			}
		}
	}
	for _, service := range g.Services {
		if g.ID != "" {
			links = append(links, link{service + "\x00" + g.ID, maxIdentifierGap})
		}
	}
	if g.ID != "" {
		links = append(links, link{family + "\x00" + g.ID, maxKindGap})
	}
	links = append(links, link{strings.Join([]string{record.Service, record.Template, family, g.getTargetKey()}, "\x00"),
		maxTemplateGap})
	for _, service := range g.Services {
		if g.Kind != semconv.ChangeMessage {
			links = append(links, link{service + "\x00" + family, maxKindGap})
		}
	}
	return links
}

// canInclude reports whether added, a result of newGroup that shares l with g, belongs to the same change.
func (g *group) canInclude(added *group, l link) bool {
	if g == nil || added.Times.Start-g.Times.End > l.maxGapNanos ||
		g.ID != added.ID && g.ID != "" && added.ID != "" && (l.maxGapNanos < maxIdentifierGap || g.hasTemplate(added)) {
		return false
	}
	if g.first.isDeclared {
		return added.Times.Start-g.Times.End <= maxTemplateGap && g.first.Text == added.first.Text &&
			g.first.Kind == added.Kind && g.ID == added.ID
	}
	// A later statement of the same process with other values is the next change, such as a further step of a flag.
	return added.Times.Start-g.Times.End <= maxKindGap || !slices.ContainsFunc(g.Records, func(record Record) bool {
		return record.Kind.IsDeliberate() && !record.isKubernetes && record.Service == added.first.Service &&
			record.Host == added.first.Host && record.Template == added.first.Template && record.Text != added.first.Text
	})
}

func (g *group) hasTemplate(added *group) bool {
	return slices.ContainsFunc(g.Records, func(record Record) bool {
		return record.Service == added.first.Service && record.Template == added.first.Template
	})
}

// includeGroup adds a result of newGroup that shares l with g, and returns g.
func (g *group) includeGroup(added *group, l link) *group {
	if g.Kind.IsLifecycle() && added.Kind == semconv.ChangeRelease || !g.Kind.IsDeliberate() && added.Kind.IsDeliberate() {
		g.Kind, g.ID = added.Kind, cmp.Or(added.ID, g.ID)
	}
	g.Times.End, g.ID, g.RecordCount = added.Times.End, cmp.Or(g.ID, added.ID), g.RecordCount+1
	if isOwn := slices.Contains(added.Services, g.first.Service); added.isNamed && !g.isNamed && !isOwn {
		g.Services, g.Hosts = nil, nil // They were those of the tool.
	}
	if added.isNamed || !g.isNamed || slices.Contains(g.Services, added.first.Service) {
		g.Services, g.Hosts = sortDistinct(append(g.Services, added.Services...)), append(g.Hosts, added.Hosts...)
	}
	// The requests of two services can mention the same service or customer at about the same time.
	g.isOnlyVague = g.isOnlyVague && added.isOnlyVague
	canBeCoincidence := g.isOnlyVague &&
		(l.maxGapNanos < maxIdentifierGap || added.first.canBeOfRequest || added.first.Template != g.first.Template)
	g.isConfirmed = g.isConfirmed || added.first.Service != g.first.Service && !canBeCoincidence ||
		added.first.Host != g.first.Host && added.first.Text == g.first.Text
	g.isNamed = g.isNamed || added.isNamed
	g.IsUntargeted = !g.isNamed && g.IsUntargeted && added.first.Host == g.first.Host
	for source := range added.countsBySource {
		g.countsBySource[source]++
	}
	for _, recording := range added.Recordings {
		g.addRecording(recording)
	}
	g.addRecord(added.first)
	return g
}

// addRecord adds added to g.Records if it is among the most informative.
func (g *group) addRecord(added Record) {
	const maxRecordCount = 3
	if !slices.ContainsFunc(g.Records, func(record Record) bool { return record.Template == added.Template }) {
		g.Records = append(g.Records, added)
		slices.SortStableFunc(g.Records, func(left, right Record) int { return g.rankRecord(&right) - g.rankRecord(&left) })
		g.Records = g.Records[:min(len(g.Records), maxRecordCount)]
	}
}

// adoptIdentifier takes the ID of g from the link by which record has joined it. An identifier that spreads from a tool,
// or over the instances of a service, shows a change whatever the words are.
func (g *group) adoptIdentifier(record *Record, l link, isFromTool bool) {
	isOfInstances := record.Service == g.first.Service && record.Template == g.first.Template &&
		// Two requests of one customer differ in their other identifiers.
		(!g.isOnlyVague || slices.Equal(listIdentifiers(record.Text), listIdentifiers(g.first.Text)))
	if strings.Contains(l.value, "\x00") || record.Host == g.first.Host && record.Service == g.first.Service ||
		!isFromTool && !isOfInstances {
		return
	}
	if g.ID = cmp.Or(g.ID, l.value); g.Kind == semconv.ChangeMessage && !record.IsProblem() && !g.first.IsProblem() {
		g.Kind = semconv.ChangeOther
	}
}

// hasOneSender reports whether one service has logged all records of g.
func (g *group) hasOneSender() bool {
	for source := range g.countsBySource {
		if source[0] != g.first.Service {
			return false
		}
	}
	return true
}

// getTargetKey identifies the services of g or, without any, its nodes.
func (g *group) getTargetKey() string {
	return cmp.Or(strings.Join(g.Services, "\x00"), strings.Join(g.first.hosts, "\x00"))
}

// finishChange removes what only all records together show to be no part of the change.
func (s *Search) finishChange(g *group) {
	isOnlySuggested := !g.isConfirmed && g.ID == "" && !g.first.isDeclared && !g.first.isKubernetes
	isOfTool := s.indexes[g.first.Service].IsTool && !g.first.canBeOfRequest
	if isOnlySuggested && !isOfTool && (g.isOnlyVague || !semconv.StatesChange(g.GetText())) {
		g.Kind = semconv.ChangeMessage
	}
	isSingleSource := true
	for source := range g.countsBySource {
		isSingleSource = isSingleSource && (source[0] != g.first.Service || source[1] == g.first.Host)
	}
	if isAnnounced := !g.isNamed && !g.IsUntargeted && isSingleSource; isAnnounced { // By a tool, to services without spans.
		g.Services = slices.DeleteFunc(g.Services, func(name string) bool { return name == g.first.Service })
		g.Hosts = slices.DeleteFunc(g.Hosts, func(name string) bool { return name == g.first.Host })
	}
	if g.Hosts = sortDistinct(g.Hosts); g.Kind.IsLifecycle() && g.Kind != semconv.ChangeRelease && !g.first.isDeclared {
		g.ID = "" // It is the version that the instances have anyway.
	}
}

// rankRecord is greater for a record that tells more about g.
func (g *group) rankRecord(record *Record) (rank int) {
	for _, isInformative := range [...]bool{record.Kind == g.Kind, record.ID != "", record.IsProblem(), record.isDeclared} {
		if isInformative {
			rank++
		}
	}
	return rank
}

// isRoutine reports whether g is a statement that a process repeats. That is a change only if it has a new ID.
// templateNanos is the time of the first record with its template.
func (s *Search) isRoutine(g *group, templateNanos int64) bool {
	const maxRepeatCount = 2
	repeatCount := 0
	for _, count := range g.countsBySource {
		repeatCount = max(repeatCount, count)
	}
	statement := s.indexes[g.first.Service].findStatement(g.first.Template)
	switch {
	case g.first.isDeclared || g.first.isKubernetes:
		return false
	case g.Kind == semconv.ChangeMessage:
		isOwn := slices.Contains(g.Services, g.first.Service)
		return g.first.hasTrace || repeatCount > maxRepeatCount ||
			isOwn && statement.IsOngoing
	case repeatCount <= maxRepeatCount:
		return false
	}
	observedNanos := templateNanos
	if statement.HistoryCount == 0 && statement.Count < maxRowsPerRead {
		observedNanos = max(s.indexes[g.first.Service].FirstNanos+maxTemplateGap, s.Times.Start)
	}
	return g.Times.Start-observedNanos < 5*(g.Times.End-g.Times.Start)/int64(repeatCount-1)
}

// measureRates returns the changes of groups. The UsualRate of one is that of its template for its services, times the
// number of templates with its kind. A routine statement thus hides no new one.
func (s *Search) measureRates(groups []*group) []Change {
	type class struct {
		targetKey string
		kind      semconv.ChangeKind
	}
	counts := map[class]map[[2]string]float64{}
	getCounts := func(g *group) map[[2]string]float64 {
		key := class{g.getTargetKey(), g.Kind}
		if counts[key] == nil {
			counts[key] = map[[2]string]float64{}
		}
		return counts[key]
	}
	for _, g := range groups {
		statement := s.indexes[g.first.Service].findStatement(g.first.Template)
		getCounts(g)[[2]string{g.first.Service, g.first.Template}] +=
			1 + float64(statement.HistoryCount)/float64(max(statement.Count, 1))
	}
	changes := make([]Change, len(groups))
	for index, g := range groups {
		const minPeriodicCount, maxPeriodSeconds = 4, 600
		count := getCounts(g)[[2]string{g.first.Service, g.first.Template}]
		source := s.indexes[g.first.Service]
		statement := source.findStatement(g.first.Template)
		g.IsAmongRequests = source.hasRequestLogs() && !g.first.isDeclared && !g.first.isKubernetes && g.hasOneSender() &&
			(statement.CellCount > maxRareCellCount || !semconv.StatesChange(g.GetText()))
		if g.IsUntargeted = g.IsUntargeted && !g.IsAmongRequests; g.IsAmongRequests && statement.CellCount > maxRareCellCount &&
			!statement.IsOverflow && g.ID == "" {
			count = max(count, float64(statement.CellCount)) // Only its newest records can have been read.
		}
		rate := count / max(time.Duration(s.Times.End-s.firstNanos), time.Minute).Seconds()
		g.UsualRate = rate * float64(len(getCounts(g)))
		g.IsPeriodic = g.ID == "" && !g.first.isDeclared && !g.first.isKubernetes &&
			count >= minPeriodicCount && rate*maxPeriodSeconds > 1
		changes[index] = g.Change
	}
	return changes
}
