package changes

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// members has the scalars of a record by their dotted paths, such as "attr.revision" or "body.object.kind". The
// elements of an array share one path, and are joined by listSeparator.
type members map[string]string

const listSeparator = "\x1f"

// decodeMembers also decodes a body that is the text of a JSON object.
func decodeMembers(data []byte) members {
	record, flattened := decodeObject(data), members{}
	if text, _ := record["body"].(string); strings.HasPrefix(strings.TrimSpace(text), "{") {
		if body := decodeObject([]byte(text)); body != nil {
			record["body"] = body
		}
	}
	for _, key := range slices.Sorted(maps.Keys(record)) {
		flattened.addValue(key, record[key])
	}
	return flattened
}

// decodeObject returns nil unless data starts with a JSON object.
func decodeObject(data []byte) (object map[string]any) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	if decoder.Decode(&object) != nil {
		return nil
	}
	return object
}

func (m members) addValue(path string, value any) {
	const maxPathBytes, maxListBytes = 256, 32 << 10
	if len(path) > maxPathBytes || len(m[path]) > maxListBytes {
		return
	}
	switch value := value.(type) {
	case nil:
	case map[string]any:
		for _, key := range slices.Sorted(maps.Keys(value)) {
			m.addValue(path+"."+key, value[key])
		}
	case []any:
		for _, element := range value {
			m.addValue(path, element)
		}
	default:
		if text := fmt.Sprint(value); text != "" {
			m[path] = strings.TrimPrefix(m[path]+listSeparator+text, listSeparator)
		}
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
