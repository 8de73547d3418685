package redact

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// An erasure with Scope.Services masks only the collected values in the documents and alerts of other services.

const alertsField = "alerts" // Of an incident, as in structuralKeys.

// isNotesField reports whether a field of an incident has what people have written. That belongs to no service.
func isNotesField(context jsonContext) bool { return context.name == "entries" || context.isNote }

// namesServiceOutside is CanBeQuotedBy without the occurrences inside otherServices, as of "pay" in "pay-worker".
func (m *Masker) namesServiceOutside(encodedText string, otherServices []gjson.Result) bool {
	return slices.ContainsFunc(m.scope.Services, func(service string) bool {
		text := encodedText
		for _, other := range otherServices {
			_, jobService, _ := strings.Cut(other.Str, "/") // The job "shop/pay" is the service "pay".
			if other.Str != service && jobService != service && strings.Contains(other.Str, service) {
				text = strings.ReplaceAll(text, strings.Trim(other.Raw, `"`), " ")
			}
		}
		encodedName, _ := json.Marshal(service) //nolint:errchkjson // A string always encodes.
		return strings.Contains(text, string(encodedName[1:len(encodedName)-1]))
	})
}

// namesScopedService is CanBeQuotedBy for the fields of document that the store has written.
func (m *Masker) namesScopedService(document gjson.Result) bool {
	hasName := len(m.scope.Services) == 0
	if !hasName {
		alertServices := document.Get("Alerts.#.service").Array()
		m.visitChildren(document, jsonContext{}, func(_, value gjson.Result, context jsonContext) {
			hasName = hasName || !isNotesField(context) && m.namesServiceOutside(value.Raw, alertServices)
		})
	}
	return hasName
}

// isUnrelatedAlert reports whether value is an alert of a service outside the scope, and names none of the scope apart
// from its cause.
func (m *Masker) isUnrelatedAlert(value gjson.Result, context jsonContext) bool {
	if len(m.scope.Services) == 0 || context.name != alertsField || !value.IsObject() {
		return false
	}
	service := value.Get("service")
	isUnrelated := service.Str != ""
	for key, field := range value.ForEach {
		isUnrelated = isUnrelated && (key.Str == "cause" || !m.namesServiceOutside(field.Raw, []gjson.Result{service}))
	}
	return isUnrelated
}

// forCollectedValues returns a Masker of documents that masks only what the rows of the scope have had.
func (m *Masker) forCollectedValues() *Masker {
	result := m.WithScope(Scope{needsCollectedMatch: !m.scope.LacksMatches})
	result.attributeKeys, result.documentValues, result.tenantRules = nil, nil, nil
	return result
}

func (m *Masker) maskUnrelatedAlert(alert gjson.Result, context jsonContext) []byte {
	return m.maskObjectFields(alert, context, func(value gjson.Result, _ jsonContext) *Masker {
		if m.namesServiceOutside(value.Raw, []gjson.Result{alert.Get("service")}) {
			return m
		}
		return m.forCollectedValues()
	})
}

// maskUnrelatedDocument masks an object that names no service of the scope. Its findings lose only the collected
// values. An alert need not name its service, so the patterns apply to the other fields too.
func (m *Masker) maskUnrelatedDocument(document gjson.Result) []byte {
	resultMasker := m.WithScope(Scope{Services: m.scope.Services, HasAllValues: true, LacksMatches: m.scope.LacksMatches, isResult: true})
	findingsMasker := m.forCollectedValues()
	findingsMasker.documentValues = m.documentValues
	return m.maskObjectFields(document, jsonContext{}, func(value gjson.Result, context jsonContext) *Masker {
		switch {
		case isNotesField(context):
			return m.WithValuesOf([]byte(value.Raw))
		case strings.HasSuffix(context.name, "findings"):
			return findingsMasker
		default:
			return resultMasker
		}
	})
}

func (m *Masker) maskObjectFields(
	object gjson.Result, context jsonContext, selectMasker func(gjson.Result, jsonContext) *Masker,
) []byte {
	var fields [][]byte
	m.visitChildren(object, context, func(key, value gjson.Result, fieldContext jsonContext) {
		fields = append(fields, selectMasker(value, fieldContext).appendValue([]byte(key.Raw+":"), value, fieldContext))
	})
	return slices.Concat([]byte("{"), bytes.Join(fields, []byte(",")), []byte("}"))
}
