package summary

import (
	"bytes"
	"strings"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/semconv"
)

// A key is a class, a group and a member, with levelSeparator between them. A key without its member is the overflow
// key of the group, and a class alone is that of the class. docs/formats/summary.md lists the fields of each table.
const (
	levelSeparator = "\x00"
	fieldSeparator = "\x01"
	// numberOffset keeps a number of one byte from being a separator.
	numberOffset = '0'
)

// NameMask replaces the variable words of a span name, so that "GET /orders/8731" is not a series of its own.
const NameMask = "<*>"

// appendText appends a field of a key, with a space in place of each separator.
func appendText(key, text []byte) []byte {
	start := len(key)
	key = append(key, text...)
	for index, character := range key[start:] {
		if character <= fieldSeparator[0] {
			key[start+index] = ' '
		}
	}
	return key
}

// parsedKey is the levels of a key.
type parsedKey struct {
	class, group, member string
	isOverflow           bool
	metric               *Metric // If set, the result of parseMetric without cells.
}

func parseKey(key string) (parsed parsedKey) {
	var hasMember bool
	parsed.class, key, _ = strings.Cut(key, levelSeparator)
	parsed.group, parsed.member, hasMember = strings.Cut(key, levelSeparator)
	parsed.isOverflow = !hasMember
	return parsed
}

// cutNumber removes the first byte of text and returns its number, or 0 if text is empty.
func cutNumber(text *string) uint8 {
	if *text == "" {
		return 0
	}
	number := (*text)[0] - numberOffset
	*text = (*text)[1:]
	return number
}

// cutField removes the first field of text and returns it.
func cutField(text *string) (field string) {
	field, *text, _ = strings.Cut(*text, fieldSeparator)
	return field
}

// appendRoleKey appends a key of Spans. That of Activity is the one for the role 0.
func appendRoleKey(key []byte, role semconv.Role) []byte {
	return append(append(key, numberOffset+byte(role)), levelSeparator+levelSeparator...)
}

func appendPeerKey(key []byte, peer semconv.Peer) []byte {
	key = append(key, numberOffset+byte(peer.Kind), levelSeparator[0])
	return append(appendText(key, peer.Name), levelSeparator[0], numberOffset+byte(peer.Field))
}

func parsePeer(key parsedKey, _ []int64) Peer {
	kind, field := cutNumber(&key.class), cutNumber(&key.member)
	return Peer{key.group, semconv.PeerKind(kind), semconv.SpanField(field), key.isOverflow}
}

// countWords returns the byte that tells texts with different numbers of words apart.
func countWords(text []byte) byte {
	const maxWordCount = 32
	return numberOffset + byte(min(bytes.Count(text, []byte(" "))+bytes.Count(text, []byte("/")), maxWordCount))
}

func appendOperationKey(key []byte, class *SpanClass) []byte {
	kind := min(max(class.Kind, 0), semconv.KindConsumer+1)
	key = append(key, numberOffset+byte(class.Role), levelSeparator[0], numberOffset+byte(kind),
		numberOffset+byte(class.Peer.Kind), numberOffset+byte(class.Peer.Field), countWords(class.Name))
	return AppendMaskedName(append(appendText(key, class.Peer.Name), levelSeparator...), class.Name)
}

func parseOperation(key parsedKey, fields []int64) Operation {
	operation := Operation{IsOverflow: key.isOverflow, Cells: getCells[SpanCell](fields)}
	operation.Role = semconv.Role(cutNumber(&key.class))
	operation.Kind = int64(cutNumber(&key.group))
	operation.Peer.Kind = semconv.PeerKind(cutNumber(&key.group))
	operation.Peer.Field = semconv.SpanField(cutNumber(&key.group))
	cutNumber(&key.group)
	operation.Peer.Name, operation.Name = key.group, key.member
	return operation
}

// AppendMaskedName appends name with NameMask in place of each number, and of each word with at least 4 digits.
func AppendMaskedName(key, name []byte) []byte {
	for len(name) > 0 {
		length := bytes.IndexAny(name, "/ ?=&,():")
		if length < 0 {
			length = len(name)
		}
		digitCount := 0
		for _, character := range name[:length] {
			if '0' <= character && character <= '9' {
				digitCount++
			}
		}
		if digitCount >= 4 || (digitCount > 0 && digitCount == length) {
			key = append(key, NameMask...)
		} else {
			key = append(key, name[:length]...)
		}
		end := min(length+1, len(name))
		key, name = append(key, name[length:end]...), name[end:]
	}
	return key
}

func appendTemplateKey(key []byte, severity Severity, template []byte) []byte {
	length := bytes.IndexAny(template, " "+levelSeparator)
	if length < 0 {
		length = len(template)
	}
	key = append(key, numberOffset+byte(severity), countWords(template), levelSeparator[0])
	return append(append(append(key, template[:length]...), levelSeparator...), template[length:]...)
}

func parseTemplate(key parsedKey, fields []int64) Template {
	return Template{Severity(cutNumber(&key.class)), key.group + key.member, key.isOverflow, fields}
}

func appendInstanceKey(key []byte, identity *semconv.Identity) []byte {
	key = append(appendText(append(key, levelSeparator...), identity.Namespace), fieldSeparator...)
	key = append(appendText(key, identity.Environment), fieldSeparator...)
	return append(append(appendText(key, identity.Version), levelSeparator...), identity.Host...)
}

func parseInstance(key parsedKey, fields []int64) Instance {
	namespace, environment := cutField(&key.group), cutField(&key.group)
	return Instance{
		Namespace: namespace, Environment: environment, Version: key.group, Host: key.member,
		IsOverflow: key.isOverflow, Cells: getCells[InstanceCell](fields),
	}
}

// appendMetricKey appends the key of a metric without labels.
func appendMetricKey(key []byte, metric *semconv.Metric, name, unit []byte) []byte {
	key = appendText(append(key, numberOffset+byte(metric.Class), levelSeparator[0]), name)
	key = append(key, fieldSeparator[0], numberOffset+byte(metric.Instrument))
	return append(appendText(key, unit), levelSeparator...)
}

func appendLabel(key, name, value []byte) []byte {
	return append(appendText(append(appendText(key, name), fieldSeparator...), value), fieldSeparator...)
}

// healthMetricKeys saves parsing the same few keys of every service for each fleet-wide read.
var healthMetricKeys = block.NewParseCache(16<<20, func(key []byte) parsedKey {
	parsed := parseKey(string(key))
	parsed.metric = new(parseMetric(parsed, nil))
	return parsed
})

func parseMetric(key parsedKey, fields []int64) Metric {
	if key.metric != nil {
		metric := *key.metric
		metric.Cells = getCells[MetricCell](fields)
		return metric
	}
	metric := Metric{Name: cutField(&key.group), IsOverflow: key.isOverflow, Cells: getCells[MetricCell](fields)}
	metric.Instrument = semconv.Instrument(cutNumber(&key.group))
	metric.Unit = key.group
	for key.member != "" {
		metric.Labels = append(metric.Labels, Label{cutField(&key.member), cutField(&key.member)})
	}
	return metric
}
