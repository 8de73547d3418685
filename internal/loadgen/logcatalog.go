package loadgen

import (
	"fmt"
	"strings"
)

// OTLP severity numbers.
const (
	severityDebug = 5
	severityInfo  = 9
	severityWarn  = 13
	severityError = 17
)

const (
	templatesPerOperation    = 5
	backgroundTemplateCount  = 6
	meanLogFieldCount        = 10
	traceContextProbability  = 0.33
	stackTraceProbability    = 0.5
	requestAttributeLogShare = 0.35
)

var severityNames = map[int]string{
	severityDebug: "DEBUG", severityInfo: "INFO", severityWarn: "WARN", severityError: "ERROR",
}

// In a phrasing, %[1]s is an action, %[2]s an entity and %[3]s an outcome.
var (
	phrasings = []string{
		"request to %[1]s %[2]s %[3]s", "%[2]s %[1]s step %[3]s", "handler for %[1]s on %[2]s %[3]s",
		"operation %[1]s of %[2]s record %[3]s",
	}
	successOutcomes = []string{
		"completed successfully", "accepted for asynchronous processing", "committed to the primary database",
		"served from the regional cache", "published to the events topic", "passed all policy checks",
		"forwarded to the acquiring bank", "written to the outbox", "signed with the active key",
		"matched a routing rule",
	}
	warningOutcomes = []string{
		"exceeded the latency budget", "will be retried with backoff", "fell back to the secondary provider",
		"was rate limited",
	}
	errorOutcomes = []string{
		"failed: context deadline exceeded", "failed: unexpected internal state",
		"rolled back: could not serialize access",
	}
	faultOutcomes = []string{
		"aborted: nil pointer dereference in fee calculation", "rejected: signature does not match the payload",
		"failed: unknown column in result set", "could not be parsed: unexpected end of input",
		"aborted: index out of range while mapping the response", "failed: certificate has expired",
		"dropped: checksum mismatch in journal entry", "failed: required configuration key is absent",
	}
	callErrorMessages   = []string{"call to %s failed", "upstream %s returned an error", "no valid response from %s"}
	poolTimeoutMessages = []string{
		"timed out waiting for a connection from the pool", "connection is not available, request timed out",
	}
	inheritedMessages = []string{
		"request failed because a downstream call failed", "responding with service unavailable",
	}
	startupMessages = []string{
		"application started and is accepting traffic", "configuration loaded, listener is ready",
	}
	backgroundActivities = []string{
		"health check", "configuration refresh", "lease renewal", "metrics export", "certificate rotation check",
		"outbox poll", "cache eviction pass", "connection keepalive",
	}
)

// logTemplate renders literals[0], fields[0], literals[1], ..., literals[len(fields)].
type logTemplate struct {
	severity          int
	severityText      string
	literals          []string
	fields            []*logField
	attributes        []byte // Encoded constant attributes.
	requestAttributes []int  // Indexes of the request attributes that a line carries.
	hasTraceContext   bool
}

// logCatalog is the templates of one service.
type logCatalog struct {
	requestTemplates    [][]*logTemplate // By operation index; earlier templates are more frequent.
	ownErrorTemplates   []*logTemplate   // By operation index.
	callErrorTemplates  []*logTemplate   // By peer index.
	backgroundTemplates []*logTemplate
	inheritedTemplate   *logTemplate
	warningTemplate     *logTemplate
	startupTemplate     *logTemplate
}

func (f *Fleet) newLogCatalog(owner *service) *logCatalog {
	r := newRandom(f.config.Seed, purposeLogCatalog, uint64(owner.index))
	catalog := &logCatalog{
		requestTemplates:  make([][]*logTemplate, len(owner.operations)),
		inheritedTemplate: f.newLogTemplate(r, owner, severityError, drawElement(r, inheritedMessages)),
		warningTemplate: f.newLogTemplate(r, owner, severityWarn,
			drawMessage(r, owner.operations[0], warningOutcomes)),
		startupTemplate: f.newLogTemplate(r, owner, severityInfo, drawElement(r, startupMessages)),
	}
	for index, endpoint := range owner.operations {
		for range templatesPerOperation {
			catalog.requestTemplates[index] = append(catalog.requestTemplates[index], f.newRequestTemplate(r, endpoint))
		}
		catalog.ownErrorTemplates = append(catalog.ownErrorTemplates,
			f.newLogTemplate(r, owner, severityError, drawMessage(r, endpoint, errorOutcomes)))
	}
	callErrorMessage := drawElement(r, callErrorMessages)
	for _, edge := range owner.peers {
		catalog.callErrorTemplates = append(catalog.callErrorTemplates,
			f.newLogTemplate(r, owner, severityWarn, fmt.Sprintf(callErrorMessage, edge.name)))
	}
	for _, activity := range drawPermutation(r, backgroundActivities)[:backgroundTemplateCount] {
		catalog.backgroundTemplates = append(catalog.backgroundTemplates,
			f.newLogTemplate(r, owner, severityDebug, activity+" finished"))
	}
	return catalog
}

func drawMessage(r *random, endpoint *operation, outcomes []string) string {
	return fmt.Sprintf(drawElement(r, phrasings), endpoint.action, endpoint.entity, drawElement(r, outcomes))
}

func (f *Fleet) newRequestTemplate(r *random, endpoint *operation) *logTemplate {
	return f.newLogTemplate(r, endpoint.service, severityInfo, drawMessage(r, endpoint, successOutcomes))
}

func (f *Fleet) newFaultTemplate(r *random, owner *service) *logTemplate {
	return f.newLogTemplate(r, owner, severityError, drawMessage(r, owner.operations[0], faultOutcomes))
}

// newLogTemplate writes plain text, logfmt or JSON, depending on owner.
func (f *Fleet) newLogTemplate(r *random, owner *service, severity int, message string) *logTemplate {
	template := &logTemplate{
		severity: severity, severityText: severityNames[severity],
		hasTraceContext: severity >= severityWarn || r.drawBool(traceContextProbability),
	}
	for _, index := range r.Perm(len(logFields))[:meanLogFieldCount-2+r.IntN(5)] {
		template.fields = append(template.fields, &logFields[index])
	}
	logger := fmt.Sprintf("com.%s.%s.%s_handler", f.vocabulary.company, drawElement(r, entityNames),
		drawElement(r, actionNames))
	switch hashKeys(f.config.Seed, purposeLogCatalog, uint64(owner.index)) % 3 {
	case 0:
		template.setJSONLiterals(message)
	case 1:
		prefix := fmt.Sprintf("level=%s msg=%q ", strings.ToLower(template.severityText), message)
		template.setTextLiterals(prefix, " ", "=", "")
	default:
		suffix := ""
		if severity == severityError && r.drawBool(stackTraceProbability) {
			suffix = drawStackTrace(r, logger)
		}
		template.setTextLiterals(message+" with ", ", ", " ", suffix)
	}
	template.attributes = appendStringAttribute(nil, logAttributesField, "logger.name", logger)
	template.attributes = appendIntegerAttribute(template.attributes, logAttributesField,
		"code.line.number", 20+r.IntN(600))
	for index := range requestAttributeCount {
		if r.drawBool(requestAttributeLogShare) {
			template.requestAttributes = append(template.requestAttributes, index)
		}
	}
	return template
}

func (t *logTemplate) setTextLiterals(prefix, fieldSeparator, valueSeparator, suffix string) {
	for _, field := range t.fields {
		t.literals = append(t.literals, prefix+field.name+valueSeparator)
		prefix = fieldSeparator
	}
	t.literals = append(t.literals, suffix)
}

func (t *logTemplate) setJSONLiterals(message string) {
	prefix := fmt.Sprintf(`{"level":%q,"msg":%q`, t.severityText, message)
	for _, field := range t.fields {
		quote := `"`
		if field.isNumeric {
			quote = ""
		}
		t.literals = append(t.literals, prefix+`,"`+field.name+`":`+quote)
		prefix = quote
	}
	t.literals = append(t.literals, prefix+"}")
}

func drawStackTrace(r *random, logger string) string {
	var trace strings.Builder
	fmt.Fprintf(&trace, "\n%s.%sException", logger, drawElement(r, errorTypes))
	for range 6 + r.IntN(12) {
		fmt.Fprintf(&trace, "\n\tat %s.%s(Service.java:%d)", logger, drawElement(r, actionNames), 20+r.IntN(700))
	}
	return trace.String()
}
