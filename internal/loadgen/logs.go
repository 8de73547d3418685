package loadgen

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	warningProbability      = 0.02 // Per request.
	burstWarningProbability = 0.5
)

type logLine struct {
	timeNanos int64
	template  *logTemplate
	span      *span // Nil for a background line.
}

func (e *encoder) encodeLogs(state *hostState, spans []span, times model.TimeRange) int {
	catalog := state.service.getLogCatalog()
	e.lines = e.lines[:0]
	if state.hasJustStarted {
		e.lines = append(e.lines, logLine{times.Start, catalog.startupTemplate, nil})
		state.hasJustStarted = false
	}
	for index := range spans {
		e.addSpanLines(state, catalog, &spans[index], times.Start)
	}
	backgroundRate := backgroundLogShare * e.fleet.config.LogsPerSecond / float64(len(e.fleet.hosts))
	for range e.drawPoisson(backgroundRate * time.Duration(times.End-times.Start).Seconds()) {
		template := catalog.backgroundTemplates[e.drawSkewedIndex(backgroundTemplateCount)]
		e.lines = append(e.lines, logLine{times.Start + e.Int64N(times.End-times.Start), template, nil})
	}
	e.addBackgroundFaultLines(state, times)
	slices.SortFunc(e.lines, func(a, b logLine) int { return cmp.Compare(a.timeNanos, b.timeNanos) })
	e.payload = appendExportRequest(e.payload, state.resource, "logging", func(buffer []byte) []byte {
		for _, line := range e.lines {
			buffer = e.appendLogRecord(buffer, line)
		}
		return buffer
	})
	return len(e.lines)
}

func (e *encoder) addBackgroundFaultLines(state *hostState, times model.TimeRange) {
	for index := range state.faults {
		active := &state.faults[index]
		startNanos, endNanos := max(times.Start, active.times.Start), min(times.End, active.times.End)
		if active.backgroundTemplate == nil || startNanos >= endNanos {
			continue
		}
		for range e.drawPoisson(active.backgroundLogRate * time.Duration(endNanos-startNanos).Seconds()) {
			e.lines = append(e.lines,
				logLine{startNanos + e.Int64N(endNanos-startNanos), active.backgroundTemplate, nil})
		}
	}
}

// addSpanLines adds the lines of one span. Their times are within the span, and not before the previous watermark.
func (e *encoder) addSpanLines(state *hostState, catalog *logCatalog, current *span, minNanos int64) {
	if current.outcome != outcomeSuccess {
		e.lines = append(e.lines, logLine{current.endNanos, catalog.getErrorTemplate(current), current})
	}
	if current.call != nil {
		return
	}
	startNanos := max(minNanos, current.startNanos)
	addLine := func(template *logTemplate) {
		e.lines = append(e.lines, logLine{startNanos + e.Int64N(current.endNanos-startNanos+1), template, current})
	}
	var suppressedTemplate *logTemplate
	for index := range state.faults {
		if active := &state.faults[index]; active.times.Contains(current.startNanos) {
			suppressedTemplate = cmp.Or(suppressedTemplate, active.suppressedTemplate)
			if active.requestTemplate != nil && e.drawBool(active.requestLogShare) {
				addLine(active.requestTemplate)
			}
		}
	}
	templates := catalog.requestTemplates[current.operation.index]
	for range e.drawRounded(e.fleet.logsPerRequest) {
		if template := templates[e.drawSkewedIndex(len(templates))]; template != suppressedTemplate {
			addLine(template)
		}
	}
	if e.drawBool(warningProbability) ||
		(state.service.isInBurst(current.startNanos) && e.drawBool(burstWarningProbability)) {
		addLine(catalog.warningTemplate)
	}
}

func (c *logCatalog) getErrorTemplate(failedSpan *span) *logTemplate {
	switch {
	case failedSpan.fault != nil && failedSpan.fault.errorTemplate != nil:
		return failedSpan.fault.errorTemplate
	case failedSpan.call != nil:
		return c.callErrorTemplates[failedSpan.call.peer.index]
	case failedSpan.outcome == outcomeInheritedError:
		return c.inheritedTemplate
	default:
		return c.ownErrorTemplates[failedSpan.operation.index]
	}
}

func (e *encoder) appendLogRecord(buffer []byte, line logLine) []byte {
	template := line.template
	buffer, recordOffset := wire.BeginDelimitedField(buffer, 2)
	buffer = wire.AppendFixed64Field(buffer, 1, uint64(line.timeNanos))
	buffer = wire.AppendDelimitedField(wire.AppendVarintField(buffer, 2, uint64(template.severity)),
		3, template.severityText)

	body := e.text[:0]
	for index, field := range template.fields {
		body = field.appendValue(append(body, template.literals[index]...), e.random)
	}
	body = append(body, template.literals[len(template.fields)]...)
	buffer, bodyOffset := wire.BeginDelimitedField(buffer, 5)
	buffer = wire.EndDelimitedField(wire.AppendDelimitedField(buffer, 1, body), bodyOffset)

	e.text = strconv.AppendInt(append(body[:0], "worker-"...), e.Int64N(32), 10)
	buffer = appendStringAttribute(append(buffer, template.attributes...), logAttributesField, "thread.name", e.text)
	if line.span != nil {
		for _, index := range template.requestAttributes {
			attribute := &e.fleet.vocabulary.requestAttributes[index]
			buffer = appendStringAttribute(buffer, logAttributesField, attribute.key,
				attribute.values[line.span.attributes[index]])
		}
		if template.hasTraceContext {
			buffer = appendIDField(appendIDField(buffer, 9, line.span.traceID[:]...), 10, line.span.spanID)
		}
	}
	buffer = wire.AppendFixed64Field(buffer, 11, uint64(line.timeNanos+5000+e.Int64N(40000)))
	return wire.EndDelimitedField(buffer, recordOffset)
}
