package changes

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// members has the scalars of a record by their dotted paths, such as "attr.revision" or "body.object.kind". The
// elements of an array share one path, and are joined by listSeparator.
type members map[string]string

const listSeparator = "\x1f"

// decodeMembers also decodes a body that is the text of a JSON object.
func decodeMembers(data []byte) members {
	const usualCount = 32
	flattened := make(members, usualCount)
	for key, value := range gjson.ParseBytes(data).ForEach {
		if key.Str == "body" && strings.HasPrefix(strings.TrimSpace(value.Str), "{") {
			var object json.RawMessage // Other text can follow it.
			if json.NewDecoder(strings.NewReader(value.Str)).Decode(&object) == nil {
				value = gjson.ParseBytes(object)
			}
		}
		flattened.addValue(key.Str, value, 0)
	}
	return flattened
}

// addValue adds the scalars of value, which is inside depth arrays and objects.
func (m members) addValue(path string, value gjson.Result, depth int) {
	const maxPathBytes, maxListBytes, maxDepth = 256, 32 << 10, 128
	list, text := m[path], value.Raw
	if len(path) > maxPathBytes || len(list) > maxListBytes || depth > maxDepth {
		return
	}
	switch value.Type {
	case gjson.JSON:
		for key, element := range value.ForEach {
			if key.Type == gjson.String {
				m.addValue(path+"."+key.Str, element, depth+1)
			} else {
				m.addValue(path, element, depth+1)
			}
		}
		return
	case gjson.Null, gjson.String:
		text = value.Str
	}
	if text != "" && list != "" {
		m[path] = list + listSeparator + text
	} else if text != "" {
		m[path] = strings.Clone(text) // A Record would otherwise retain all of the row.
	}
}

func (m members) listKeys() []string { return slices.Sorted(maps.Keys(m)) }

// findKey returns the first of keys that m has, or "".
func (m members) findKey(keys ...string) string {
	for _, key := range keys {
		if m[key] != "" {
			return key
		}
	}
	return ""
}

func (m members) getText(keys ...string) string { return m[m.findKey(keys...)] }

// getAttribute returns the first of keys that is an attribute of the record, a field of its body, or in its resource.
func (m members) getAttribute(keys ...string) string {
	for _, key := range keys {
		if text := m.getText("attr."+key, "body."+key, "resource."+key); text != "" {
			return text
		}
	}
	return ""
}

func splitList(text string) []string {
	if text == "" {
		return nil
	}
	return strings.Split(text, listSeparator)
}
