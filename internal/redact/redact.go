// Package redact masks sensitive values in text, in request payloads and in the rows of blocks.
//
// Invariants:
//   - Masking is a pure function of the input, the rules and the key, and masking a result again does not change it.
//   - It keeps every record, and its times, IDs and metric values.
//   - Distinct origins, series and attribute keys stay distinct, because their masks have a keyed hash of the value.
package redact

import (
	"crypto/rand"
	"errors"
	"fmt"
	"index/suffixarray"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/dfa"
	"github.com/epochstore/epochstore/internal/model"
)

// The limits on the rules of one Masker.
const (
	MaxRuleCount = 64
	MaxRuleBytes = 1024 // Of each field of a Rule.

	maxInstructionCount = 50000 // Of one compiled pattern.
)

// KeyBytes is the size of a key.
const KeyBytes = 32

// valueGroupName is the name of the groups of a pattern that limit what is masked.
const valueGroupName = "value"

// Rule selects what to mask. It has Attribute, or Value, or at least one of Pattern and Luhn.
type Rule struct {
	Name string `json:"name,omitempty"`
	// Pattern is an RE2 expression. Each match is masked, or only its groups (?P<value>...) if it has some.
	Pattern string `json:"pattern,omitempty"`
	// Luhn limits Pattern to matches whose digits pass the Luhn check. Without Pattern it selects payment card numbers.
	Luhn bool `json:"luhn,omitempty"`
	// Value is a text that is masked in any case, also percent-encoded or escaped and, if it is a long number, with separators.
	// It is not masked inside a longer word or number.
	Value string `json:"value,omitempty"`
	// Attribute is a key whose whole value is masked, at any depth and in JSON or key=value text.
	// Case is ignored, and '.', '_' and '-' are equal.
	Attribute string `json:"attribute,omitempty"`
}

// Masker applies rules. It is immutable. A nil Masker masks nothing.
type Masker struct {
	key           []byte
	findsCards    bool
	patterns      []pattern
	attributeKeys []string
	// terms has one for each pattern and attribute key, unless lacksTerms.
	terms      []term
	lacksTerms bool
	// quotedValues are those of an erasure, and documentValues those of the current document.
	quotedValues, documentValues valueSet
	collectedValues              valueSet                  // quotedValues, and the short numbers that it lacks.
	collectedMatches             valueSet                  // Of KindMatch.
	trimmedMatches               valueSet                  // collectedMatches and collectedValues after trimPunctuation, without short numbers.
	getPartIndex                 func() *suffixarray.Index // Optional. See isPartOfValue.
	unmatchedSuffixes            []string                  // Of the current document. See findUnmatchedSuffixes.
	collector                    *ValueCollector           // Optional.
	tenantRules                  *Masker                   // Optional. See WithTenantRules.
	scope                        Scope
	isProse                      bool       // See MaskProse.
	isUntruncated                bool       // See MaskNote.
	prefixRule                   prefixRule // In prose.
}

type pattern struct {
	expression *regexp.Regexp
	automaton  *dfa.Automaton // It accepts at least the texts with a match. Nil if it would be too large.
	groups     []int          // The groups to mask.
	needsLuhn  bool
	program    *syntax.Prog
	ruleIndex  int
	value      string // The Value of its rule, or empty.
	digitCount int    // Of a Value that is a number.
	// needsContext is true if it can miss a value that it has matched in a row, once a report quotes that alone.
	needsContext bool
}

// NewKey returns a random key for Compile.
func NewKey() []byte {
	key := make([]byte, KeyBytes)
	_, _ = rand.Read(key) // It never fails.
	return key
}

// Compile returns nil for no rules. key is the secret of the hashes in masks. An error is CodeInvalidArgument, and does
// not quote a pattern, which can be the sensitive value itself.
func Compile(rules []Rule, key []byte) (*Masker, error) {
	if len(rules) == 0 {
		return nil, nil //nolint:nilnil // A nil Masker is valid.
	}
	if len(rules) > MaxRuleCount {
		return nil, model.Errorf(model.CodeInvalidArgument, "rule_count=%d exceeds limit=%d", len(rules), MaxRuleCount)
	}
	m := &Masker{key: slices.Clone(key)}
	for index, rule := range rules {
		patternCount := len(m.patterns)
		if err := m.addRule(rule); err != nil {
			return nil, model.Errorf(model.CodeInvalidArgument, "rules[%d]: %v", index, err)
		}
		if len(m.patterns) > patternCount {
			added := &m.patterns[patternCount]
			added.ruleIndex, added.value, added.digitCount = index, TrimValue(rule.Value), len(extractDigits(TrimValue(rule.Value)))
		}
	}
	return m, nil
}

func (m *Masker) addRule(rule Rule) error {
	attribute, value := strings.TrimSpace(rule.Attribute), TrimValue(rule.Value)
	hasExpression := rule.Pattern != "" || rule.Luhn
	switch {
	case max(len(rule.Name), len(rule.Pattern), len(rule.Value), len(rule.Attribute)) > MaxRuleBytes:
		return fmt.Errorf("name, pattern, value or attribute exceeds limit_bytes=%d", MaxRuleBytes)
	case attribute != "" && (hasExpression || value != ""), value != "" && hasExpression:
		return errors.New("a rule has only one of attribute, value, and pattern or luhn")
	case !utf8.ValidString(rule.Value):
		return errors.New("value is not valid UTF-8")
	case attribute != "":
		m.attributeKeys = append(m.attributeKeys, attribute)
		m.addTerm(attribute[strings.LastIndexAny(attribute, "._-")+1:]) // The rest can be the keys of enclosing maps.
	case value != "":
		text, filter := buildValuePattern(value)
		return m.addPattern(text, filter, false)
	case rule.Pattern != "":
		return m.addPattern(rule.Pattern, rule.Pattern, rule.Luhn)
	case rule.Luhn:
		m.findsCards = true
	default:
		return errors.New("expected pattern, luhn, value or attribute")
	}
	return nil
}

// addPattern skips the texts in which the pattern filter has no match.
func (m *Masker) addPattern(text, filter string, needsLuhn bool) error {
	result, tree, err := compilePattern(text)
	if err != nil {
		return err
	}
	filterTree, _ := syntax.Parse(filter, syntax.Perl) // It is as valid as text.
	result.automaton, result.needsLuhn = dfa.Compile(filterTree), needsLuhn
	m.patterns = append(m.patterns, result)
	m.addTerm(findRequiredText(tree))
	return nil
}

func compilePattern(text string) (result pattern, _ *syntax.Regexp, _ error) {
	tree, err := syntax.Parse(text, syntax.Perl)
	if syntaxError, isSyntaxError := errors.AsType[*syntax.Error](err); isSyntaxError {
		return result, nil, errors.New("pattern is not a valid RE2 expression: " + syntaxError.Code.String())
	}
	program, err := syntax.Compile(tree.Simplify())
	if err != nil || len(program.Inst) > maxInstructionCount {
		return result, nil, fmt.Errorf("pattern compiles to more than instruction_limit=%d", maxInstructionCount)
	}
	result.program = program
	if result.expression = regexp.MustCompile(text); result.expression.MatchString("") {
		return result, nil, errors.New("pattern matches the empty text")
	}
	for group, name := range result.expression.SubexpNames() {
		if name == valueGroupName {
			result.groups = append(result.groups, group)
		}
	}
	result.needsContext = result.groups != nil || slices.ContainsFunc(program.Inst, isAnchor)
	if result.groups == nil {
		result.groups = []int{0}
	}
	return result, tree, nil
}

func isAnchor(instruction syntax.Inst) bool {
	return instruction.Op == syntax.InstEmptyWidth && syntax.EmptyOp(instruction.Arg)&^syntax.EmptyWordBoundary != 0
}

// HasAttributeRule reports whether a rule selects values by their key, so that MaskText finds them only beside that.
func (m *Masker) HasAttributeRule() bool { return m != nil && len(m.attributeKeys) > 0 }

// HashKey returns a hash that is equal for the spellings of the key of an attribute rule.
func HashKey(key string) uint64 {
	folded := []byte(strings.TrimSpace(key))
	for index, character := range folded {
		folded[index] = foldKeyByte(character)
	}
	return xxh3.Hash(folded)
}

// HasContextPattern reports whether a Pattern can miss a value that a document quotes without its context.
func (m *Masker) HasContextPattern() bool {
	return slices.ContainsFunc(m.patterns, func(current pattern) bool { return current.needsContext && current.value == "" })
}

// MatchesKey reports whether the whole value of the attribute with key is masked.
func (m *Masker) MatchesKey(key string) bool { return m != nil && matchesKey(m.attributeKeys, key) }

func matchesKey[Key string | []byte](attributeKeys []string, key Key) bool {
	return findKey(attributeKeys, key) >= 0
}

// findKey returns the index of key in attributeKeys, or -1.
func findKey[Key string | []byte](attributeKeys []string, key Key) int {
	for index, expectedKey := range attributeKeys {
		if len(key) == len(expectedKey) && isSameKey(key, expectedKey) {
			return index
		}
	}
	return -1
}

// isSameKey needs keys of one length.
func isSameKey[Key string | []byte](key Key, expectedKey string) bool {
	for index := range len(key) {
		if foldKeyByte(key[index]) != foldKeyByte(expectedKey[index]) {
			return false
		}
	}
	return true
}

func foldKeyByte(character byte) byte {
	switch {
	case character == '_' || character == '-':
		return '.'
	case 'A' <= character && character <= 'Z':
		return character + 'a' - 'A'
	default:
		return character
	}
}

// ConvertRules returns the rules of the public API. Those have no Value, because they are stored and sent to agents.
func ConvertRules(publicRules []client.RedactionRule) (rules []Rule) {
	for _, rule := range publicRules {
		rules = append(rules, Rule{Name: rule.Name, Pattern: rule.Pattern, Luhn: rule.Luhn, Attribute: rule.Attribute})
	}
	return rules
}
