package explain

import (
	"fmt"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/changes"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/semconv"
)

// faultTerms is what the bad records of a fault say. A change whose records say the same is linked by more than time.
type faultTerms struct {
	// values are the host, flag or other value that the bad records have.
	values changes.Names
	// words are those of the error messages and of the exhausted resource, except those that name a service.
	words map[string]bool
}

func newFaultTerms(scope *localize.Scope, d *attribution.Diagnosis) faultTerms {
	var values []string
	texts := []string{getErrorText(d)}
	if d.Separator != nil {
		values = listSeparatorNames(d.Separator)
	}
	if len(d.CallPaths) > 0 {
		callPath := d.CallPaths[0]
		texts = append(texts, originWords[callPath.Type])
		if callPath.Type == localize.OriginDependency {
			texts = append(texts, callPath.Example.Name) // That of a statement has its table.
		}
		if node, isFound := block.FindAttribute(callPath.Example.GetOrigin().Attributes, "k8s.node.name"); isFound &&
			d.Kind == attribution.KindHost && d.Separator != nil && !d.Separator.IsIndirect {
			values = append(values, node.String())
		}
	}
	if d.Mechanism != nil {
		texts = append(texts, d.Mechanism.Name)
	}
	terms := faultTerms{changes.NewNames(values...), map[string]bool{}}
	for _, word := range semconv.ListDistinctiveWords(strings.Join(texts, " ")) {
		terms.words[word] = scope.Services[word] == nil
	}
	return terms
}

// getErrorText returns the error messages of the spans and the logs in which the fault of d shows.
func getErrorText(d *attribution.Diagnosis) string {
	var texts []string
	if len(d.CallPaths) > 0 {
		_, errorType := d.CallPaths[0].Example.FindField(semconv.FieldErrorType)
		texts = append(texts, d.CallPaths[0].Example.GetErrorMessage(), errorType)
	}
	for _, link := range d.Links {
		if link.Kind == detect.ErrorLogs && link.Service == d.GetSymptom().Service {
			texts = append(texts, link.Name)
		}
	}
	return strings.Join(texts, " ")
}

// originWords has the settings that produce each type of origin.
var originWords = map[localize.OriginType]string{
	localize.OriginPool: "pool", localize.OriginTimeout: "timeout deadline", localize.OriginRepeats: "retry retries attempts",
}

// listSeparatorNames returns the names with which a record can refer to the affected records of separator.
func listSeparatorNames(separator *attribution.Separator) (names []string) {
	if separator.Class == semconv.KeyFlag {
		_, flag, _ := strings.Cut(separator.Name, ".")
		names = append(names, flag)
	}
	for _, value := range separator.Values {
		// A short or plain value, such as the variant "on", occurs in unrelated records.
		if text := fmt.Sprint(value); len(text) > 3 && (separator.Class != semconv.KeyFlag || strings.ContainsAny(text, "-_")) &&
			text != "true" && text != "false" {
			names = append(names, text)
		}
	}
	return names
}

// findValue returns one of t.values that the records of change name, or "".
func (t faultTerms) findValue(change *changes.Change) string {
	if len(t.values) == 0 {
		return ""
	}
	text := change.GetText()
	if len(change.Services) == 0 {
		text += " " + strings.Join(change.Hosts, " ")
	}
	return append(t.values.FindMentions(text+" "+change.ID), "")[0]
}

// changeWords lets all investigations of an incident divide the text of a change once.
var changeWords = block.NewParseCache(4<<20, func(text []byte) []string { return semconv.ListDistinctiveWords(string(text)) })

// findWord returns the longest of t.words in the records of change, or "".
func (t faultTerms) findWord(change *changes.Change) (longest string) {
	if len(t.words) == 0 {
		return ""
	}
	ownWords := semconv.ListDistinctiveWords(strings.Join(change.Services, " "))
	for _, word := range changeWords.Get([]byte(change.GetText())) {
		if t.words[word] && len(word) > len(longest) && !slices.Contains(ownWords, word) {
			longest = word
		}
	}
	return longest
}
