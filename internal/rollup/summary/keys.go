package summary

import (
	"bytes"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/logtemplate"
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
const NameMask = logtemplate.Placeholder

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

// parsedKey is the levels of a key. It is immutable.
type parsedKey struct {
	encoded              string
	encodedBytes         []byte
	class, group, member string
	isOverflow           bool
	template             string  // Empty outside Templates.
	metric               *Metric // Without cells. Nil outside MetricTables.
}

// parsedKeys is indexed by Tables.GetIndex, so that a table with many keys displaces none of another.
var parsedKeys = func() (caches [TableCount]*block.ParseCache[*parsedKey]) {
	for table := range AllTables.All() {
		caches[table.GetIndex()] = block.NewParseCache(8<<20, func(key []byte) *parsedKey {
			return parseKey(table, key)
		})
	}
	return caches
}()

// getParsedKey mostly returns the same pointer for equal keys, which makes their comparison cheap.
func getParsedKey(table Tables, key []byte) *parsedKey { return parsedKeys[table.GetIndex()].Get(key) }

func parseKey(table Tables, key []byte) *parsedKey {
	encodedText := string(key)
	class, remainder, _ := strings.Cut(encodedText, levelSeparator)
	group, member, hasMember := strings.Cut(remainder, levelSeparator)
	newKey := &parsedKey{encodedText, key, class, group, member, !hasMember, "", nil}
	if table == Templates {
		newKey.template = group + member
	}
	if table&MetricTables != 0 {
		newKey.metric = &Metric{Name: cutField(&group), IsOverflow: newKey.isOverflow, KeyHash: xxh3.Hash128(key)}
		newKey.metric.Instrument = semconv.Instrument(cutNumber(&group))
		newKey.metric.Unit = group
		for member != "" {
			newKey.metric.Labels = append(newKey.metric.Labels, Label{cutField(&member), cutField(&member)})
		}
	}
	return newKey
}

func compareKeys(left, right *parsedKey) int {
	if left == right {
		return 0
	}
	return strings.Compare(left.encoded, right.encoded)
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

func parsePeer(peer *Peer, key *parsedKey, _ []int64) {
	kind, field := cutNumber(new(key.class)), cutNumber(new(key.member))
	*peer = Peer{key.group, semconv.PeerKind(kind), semconv.SpanField(field), key.isOverflow}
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

func parseOperation(operation *Operation, key *parsedKey, fields []int64) {
	*operation = Operation{IsOverflow: key.isOverflow, Cells: getCells[SpanCell](fields)}
	group := key.group
	operation.Role = semconv.Role(cutNumber(new(key.class)))
	operation.Kind = int64(cutNumber(&group))
	operation.Peer.Kind = semconv.PeerKind(cutNumber(&group))
	operation.Peer.Field = semconv.SpanField(cutNumber(&group))
	cutNumber(&group)
	operation.Peer.Name, operation.Name = group, key.member
}

// AppendMaskedName appends name with NameMask in place of its variable words.
func AppendMaskedName(key, name []byte) []byte { return logtemplate.AppendSpanName(key, name) }

func appendTemplateKey(key []byte, severity Severity, template []byte) []byte {
	length := bytes.IndexAny(template, " "+levelSeparator)
	if length < 0 {
		length = len(template)
	}
	key = append(key, numberOffset+byte(severity), countWords(template), levelSeparator[0])
	return append(append(append(key, template[:length]...), levelSeparator...), template[length:]...)
}

func parseTemplate(template *Template, key *parsedKey, fields []int64) {
	*template = Template{Severity(cutNumber(new(key.class))), key.template, key.isOverflow, fields}
}

func appendInstanceKey(key []byte, identity *semconv.Identity) []byte {
	key = append(appendText(append(key, levelSeparator...), identity.Namespace), fieldSeparator...)
	key = append(appendText(key, identity.Environment), fieldSeparator...)
	return append(append(appendText(key, identity.Version), levelSeparator...), identity.Host...)
}

func parseInstance(instance *Instance, key *parsedKey, fields []int64) {
	group := key.group
	namespace, environment := cutField(&group), cutField(&group)
	*instance = Instance{
		Namespace: namespace, Environment: environment, Version: group, Host: key.member,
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

func parseMetric(metric *Metric, key *parsedKey, fields []int64) {
	*metric = *key.metric
	metric.Cells = getCells[MetricCell](fields)
}
