package logql

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	"github.com/epochstore/epochstore/internal/logql/syntax"
)

// Field is structured metadata, or a label that a parser would extract.
type Field struct {
	Name    string
	Type    string   // boolean, int, float, duration, bytes or string.
	Parsers []string // Sorted. Empty for structured metadata.
	Values  []string // Sorted and distinct.
}

func detectType(value string) string {
	if value == "true" || value == "false" {
		return "boolean"
	}
	if _, err := strconv.ParseInt(value, 10, 64); err == nil {
		return "int"
	}
	for unit, name := range [...]string{
		syntax.UnitNone: "float", syntax.UnitSeconds: "duration", syntax.UnitBytes: "bytes",
	} {
		if _, err := syntax.Unit(unit).Parse(value); err == nil {
			return name
		}
	}
	return "string"
}

// combineTypes returns the type that has the values of both.
func combineTypes(a, b string) string {
	switch {
	case a == b:
		return a
	case min(a, b) == "float" && max(a, b) == "int":
		return "float"
	default:
		return "string"
	}
}

// DetectFields returns the fields of entries, sorted by name.
func DetectFields(entries []Entry) []*Field {
	byName := map[string]*Field{}
	for _, entry := range entries {
		isStored := func(name string) bool {
			index := findLabel(entry.Labels, name)
			return index >= 0 && entry.Labels[index].Category != CategoryParsed
		}
		addField := func(name, value string, parsers ...string) {
			if len(parsers) > 0 {
				name = findUnusedName(name, isStored)
			}
			if name == "" || value == "" {
				return
			}
			if byName[name] == nil {
				byName[name] = &Field{Name: name}
			}
			byName[name].Values, byName[name].Parsers = append(byName[name].Values,
				value), append(byName[name].Parsers, parsers...)
		}
		for _, label := range entry.Labels {
			if label.Category != CategoryStream {
				addField(label.Name, label.Value)
			}
		}
		if object, isJSON := parseObject(entry.Line); isJSON {
			visitJSON(object, func(name, value string) { addField(name, value, "json") })
		} else {
			visitLogfmt(entry.Line, &syntax.LogfmtParser{HasRulesOf060: true}, func(key, value string) {
				addField(normalizeName(key), value, "logfmt")
			})
		}
	}
	fields := slices.SortedFunc(maps.Values(byName), func(a, b *Field) int { return cmp.Compare(a.Name, b.Name) })
	for _, field := range fields {
		slices.Sort(field.Values)
		slices.Sort(field.Parsers)
		field.Values, field.Parsers, field.Type = slices.Compact(field.Values), slices.Compact(field.Parsers),
			detectType(field.Values[0])
		for _, value := range field.Values {
			field.Type = combineTypes(field.Type, detectType(value))
		}
	}
	return fields
}
