// Package changes finds releases, configuration pushes and other changes in log records. It does no I/O.
//
// The log templates of the rollups are the index. IndexService selects those that can be changes, PlanReads turns
// them into a bounded number of queries, ParseRecord interprets their rows, and ListChanges joins the records of one
// change.
//
// Invariants:
//   - Rarity and published conventions find a change. Words only choose its kind and the order of the reads.
//   - Every result is a function of the arguments, whatever their order.
package changes

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
)

// maxTextBytes limits Record.Text, and maxValueBytes each field in it.
const maxTextBytes, maxValueBytes = 600, 200

// Record is one log record.
type Record struct {
	TimeNanos int64
	// Service and Host have logged the record.
	Service, Host, Version string
	Template, Severity     string
	// Text is the message, followed by the other fields of the body and the attributes as key=value.
	Text string
	Kind semconv.ChangeKind
	// ID is the revision, version, flag or migration, if the record names one.
	ID string

	// changeNanos is the time of the change, which a Kubernetes event can state.
	changeNanos int64
	// targets and hosts are what a convention states to be changed. Without them, any name in mentionText is.
	targets, hosts []string
	mentionText    string
	// isDeclared means that the record has semconv.ChangeKindKey, so that targets are exact.
	isDeclared   bool
	isKubernetes bool
	isEvaluation bool // Of a feature flag.
	hasTrace     bool
	// hasKindFromWords means that no convention has given it its Kind. isVague means that, in addition, it has no ID and
	// does not say that anything has changed.
	hasKindFromWords, isVague bool
	// canBeOfRequest means that it is vague, and that its statement recurs among the logs of requests. Its identifiers,
	// such as that of a customer, then show no change by occurring on several instances.
	canBeOfRequest bool
	declaredID     string
}

// ParseRecord interprets a whole record of a query of logs.
func ParseRecord(row query.Row) Record {
	r := *parsedRecords.Get(row.JSON)
	r.TimeNanos, r.changeNanos = int64(row.Time), min(r.changeNanos, int64(row.Time))
	return r
}

// parsedRecords lets the searches of later snapshots, and of other incidents, parse only their new records.
var parsedRecords = block.NewParseCache(16<<20, parseRecord)

func parseRecord(data []byte) *Record {
	members := decodeMembers(data)
	r := &Record{
		changeNanos: math.MaxInt64, Service: members.getText("service"),
		Host: members.getText("host"), Version: members.getText("version"), Template: members.getText("template"),
		Severity: members.getText("severity"), hasTrace: members.getText("trace_id") != "",
	}
	if !r.parseKubernetes(members) {
		r.parseMessage(members)
	}
	r.Text, r.ID = truncateText(r.Text, maxTextBytes), truncateText(r.ID, maxValueBytes)
	return r
}

func (r *Record) parseMessage(members members) {
	messageKey := members.findKey("body", "body.msg", "body.message", "body.Message", "body.@m", "body.log")
	message := truncateText(members[messageKey], maxTextBytes)
	texts, mentions, isDeployment := []string{message}, []string{message}, false
	declaredKind := semconv.ChangeKind(members.getAttribute(semconv.ChangeKindKey))
	r.isDeclared = slices.Contains(semconv.ChangeKinds, declaredKind)
	for _, key := range members.listKeys() {
		source, name, _ := strings.Cut(key, ".")
		if key == messageKey || source != "body" && source != "attr" || semconv.IsLogMetadata(name) ||
			r.isDeclared && semconv.IsChangeKey(name) {
			continue
		}
		isDeployment = isDeployment || semconv.IsDeploymentKey(name)
		value := truncateText(members[key], maxValueBytes)
		if texts = append(texts, name+"="+value); semconv.ClassifyKey(name) != semconv.KeyEnvironment {
			mentions = append(mentions, value)
		}
	}
	if name := members["event_name"]; name != "" {
		texts = slices.Insert(texts, 1, name)
	}
	r.Text, r.mentionText = strings.TrimSpace(strings.Join(texts, " ")), strings.Join(mentions, " ")
	switch flag := members.getAttribute(semconv.FlagKeyKeys...); {
	case r.isDeclared:
		r.Kind, r.ID = declaredKind, members.getAttribute(semconv.ChangeIDKey)
		r.declaredID = truncateText(r.ID, maxValueBytes)
		r.targets = splitList(members.getAttribute(semconv.ChangeServicesKey))
		r.hosts = splitList(members.getAttribute(semconv.ChangeHostsKey))
	case flag != "":
		r.Kind, r.ID = semconv.ChangeFlag, strings.TrimSuffix(flag+"="+members.getAttribute(semconv.FlagVariantKeys...), "=")
		r.isEvaluation = strings.Contains(strings.ToLower(r.Text), "evaluat") ||
			r.ID != flag && (message == "" || message == "feature_flag" || r.hasTrace && !semconv.StatesChange(r.Text))
	case isDeployment:
		r.Kind = semconv.ChangeRelease
	case r.IsError():
		r.Kind = semconv.ChangeMessage
	default:
		if r.Kind = semconv.ClassifyChange(message); r.Kind == semconv.ChangeMessage {
			r.Kind = semconv.ClassifyChange(r.Text)
		}
		r.hasKindFromWords = r.Kind != semconv.ChangeMessage
	}
	if r.ID == "" {
		r.ID = findID(r.Kind, truncateText(r.Text, 2*maxTextBytes))
	}
	r.isVague = r.hasKindFromWords && r.ID == "" && !semconv.StatesChange(truncateText(r.Text, maxTextBytes))
}

// IsProblem reports whether r is a warning or worse.
func (r *Record) IsProblem() bool { return r.Severity == "warn" || r.IsError() }

// IsError reports whether r is an error or worse.
func (r *Record) IsError() bool { return r.Severity == "error" || r.Severity == "fatal" }

// BuildQuery returns a query whose rows include r.
func (r *Record) BuildQuery() query.Request {
	const maxSimultaneousRecords = 20
	request := buildQuery(r.Service, []string{r.Template}, model.TimeRange{Start: r.TimeNanos, End: r.TimeNanos + 1})
	if r.Host != "" {
		request.Filter = append(request.Filter, query.Filter{Field: "host", Op: query.OpEqual, Value: r.Host})
	}
	request.Limit = maxSimultaneousRecords
	return request
}

// buildQuery selects the records of service that have one of templates. A record without a body has the template "".
func buildQuery(service string, templates []string, times model.TimeRange) query.Request {
	var values []any
	for _, template := range templates {
		if values = append(values, template); template == "" {
			values = append(values, nil)
		}
	}
	return query.Request{
		Signal: model.Logs, Start: model.Time(times.Start), End: model.Time(times.End),
		Filter: []query.Filter{
			{Field: "service", Op: query.OpEqual, Value: service}, {Field: "template", Op: query.OpIn, Value: values},
		},
	}
}

func compareRecords(left, right Record) int {
	return cmp.Or(cmp.Compare(left.changeNanos, right.changeNanos), cmp.Compare(left.TimeNanos, right.TimeNanos),
		cmp.Compare(left.Service, right.Service), cmp.Compare(left.Host, right.Host), cmp.Compare(left.Text, right.Text),
		cmp.Compare(left.Kind, right.Kind), cmp.Compare(left.ID, right.ID), slices.Compare(left.targets, right.targets),
		slices.Compare(left.hosts, right.hosts))
}

// truncateText returns text on one line, with about maxBytes at most.
func truncateText(text string, maxBytes int) string {
	if len(text) > maxBytes {
		for maxBytes > 0 && !utf8.RuneStart(text[maxBytes]) {
			maxBytes--
		}
		text = text[:maxBytes] + "…"
	}
	return strings.Join(strings.Fields(strings.ReplaceAll(text, listSeparator, ",")), " ")
}
