package loadgen

import (
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/internal/wire"
)

// OTLP enumeration values.
const (
	spanKindServer  = 2
	spanKindClient  = 3
	statusCodeError = 2
)

var userAgents = []string{
	"payments-android/7.14.2 okhttp/4.12.0", "payments-ios/7.13.0 CFNetwork/1498.700.2",
	"Mozilla/5.0 (Linux; Android 14) AppleWebKit/537.36 Chrome/126.0.0.0 Mobile Safari/537.36",
	"payments-java-sdk/3.2.1", "python-requests/2.32.3",
}

func (e *encoder) encodeSpans(state *hostState, spans []span) int {
	e.payload = appendExportRequest(e.payload, state.resource, "tracing", func(buffer []byte) []byte {
		for index := range spans {
			buffer = e.appendSpan(buffer, &spans[index])
		}
		return buffer
	})
	return len(spans)
}

func (e *encoder) appendSpan(buffer []byte, current *span) []byte {
	buffer, offset := wire.BeginDelimitedField(buffer, 2)
	buffer = appendIDField(buffer, 1, current.traceID[:]...)
	buffer = appendIDField(buffer, 2, current.spanID)
	if current.parentID != 0 {
		buffer = appendIDField(buffer, 4, current.parentID)
	}
	name := current.operation.name
	kind := spanKindServer
	attributes := current.operation.attributes
	endpoint := current.operation
	if current.call != nil {
		name, kind, attributes, endpoint = current.call.name, spanKindClient,
			current.call.attributes, current.call.target
	}
	buffer = wire.AppendVarintField(wire.AppendDelimitedField(buffer, 5, name), 6, uint64(kind))
	buffer = wire.AppendFixed64Field(buffer, 7, uint64(current.startNanos))
	buffer = wire.AppendFixed64Field(buffer, 8, uint64(current.endNanos))
	buffer = append(buffer, attributes...)
	if endpoint != nil && current.outcome != outcomeUnanswered {
		buffer = appendStatusCodeAttribute(buffer, endpoint.service.isGRPC, current.outcome)
	}
	if current.call == nil {
		buffer = e.appendServerAttributes(buffer, current)
	} else if current.call.peer.database != "" {
		buffer = appendIntegerAttribute(buffer, spanAttributesField, "db.response.returned_rows", e.drawSkewedIndex(8))
	}
	if current.outcome != outcomeSuccess {
		buffer = e.appendSpanError(buffer, current)
	}
	return wire.EndDelimitedField(buffer, offset)
}

func appendStatusCodeAttribute(buffer []byte, isGRPC bool, result outcome) []byte {
	if isGRPC {
		codes := [...]int{outcomeSuccess: 0, outcomeOwnError: 13, outcomeInheritedError: 14}
		return appendIntegerAttribute(buffer, spanAttributesField, "rpc.grpc.status_code", codes[result])
	}
	codes := [...]int{outcomeSuccess: 200, outcomeOwnError: 500, outcomeInheritedError: 503}
	return appendIntegerAttribute(buffer, spanAttributesField, "http.response.status_code", codes[result])
}

func (e *encoder) appendServerAttributes(buffer []byte, server *span) []byte {
	if server.callerHost != nil {
		buffer = appendStringAttribute(buffer, spanAttributesField, "client.address", server.callerHost.address)
	} else {
		e.text = appendPublicAddress(e.text[:0], e.random)
		buffer = appendStringAttribute(buffer, spanAttributesField, "client.address", e.text)
		buffer = appendStringAttribute(buffer, spanAttributesField,
			"user_agent.original", userAgents[e.drawSkewedIndex(len(userAgents))])
	}
	buffer = appendIntegerAttribute(buffer, spanAttributesField, "client.port", 32768+e.IntN(28232))
	for index, valueIndex := range server.attributes {
		attribute := &e.fleet.vocabulary.requestAttributes[index]
		buffer = appendStringAttribute(buffer, spanAttributesField, attribute.key, attribute.values[valueIndex])
	}
	if prefix, suffix, isHTTP := strings.Cut(server.operation.route, "{id}"); isHTTP {
		e.text = append(appendHex(append(e.text[:0], prefix...), e.Uint64(), 16), suffix...)
		buffer = appendStringAttribute(buffer, spanAttributesField, "http.route", server.operation.route)
		buffer = appendStringAttribute(buffer, spanAttributesField, "url.path", e.text)
		buffer = appendIntegerAttribute(buffer, spanAttributesField,
			"http.response.body.size", int(e.drawLognormal(700, 0.8)))
	}
	return buffer
}

// appendSpanError appends the error attribute, the exception event and the status.
func (e *encoder) appendSpanError(buffer []byte, failedSpan *span) []byte {
	errorType := errorTypes[e.drawSkewedIndex(len(errorTypes))]
	if failedSpan.outcome == outcomeUnanswered {
		errorType = "ConnectionRefused"
	}
	if cause := failedSpan.fault; cause != nil && cause.errorType != "" {
		errorType, e.text = cause.errorType, append(e.text[:0], cause.errorMessage...)
	} else {
		e.text = append(append(e.text[:0], errorType...), " after "...)
		e.text = append(strconv.AppendInt(e.text, (failedSpan.endNanos-failedSpan.startNanos)/1e6, 10), " ms"...)
	}
	buffer = appendStringAttribute(buffer, spanAttributesField, "error.type", errorType)

	buffer, offset := wire.BeginDelimitedField(buffer, 11)
	buffer = wire.AppendDelimitedField(wire.AppendFixed64Field(buffer, 1, uint64(failedSpan.endNanos)), 2, "exception")
	buffer = appendStringAttribute(buffer, eventAttributesField, "exception.type", errorType)
	buffer = wire.EndDelimitedField(appendStringAttribute(buffer, eventAttributesField, "exception.message", e.text),
		offset)

	buffer, offset = wire.BeginDelimitedField(buffer, 15)
	return wire.EndDelimitedField(
		wire.AppendVarintField(wire.AppendDelimitedField(buffer, 2, e.text), 3, statusCodeError), offset)
}
