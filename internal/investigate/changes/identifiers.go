package changes

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/epochstore/epochstore/internal/semconv"
)

// listTokens returns the names, numbers and versions in text.
func listTokens(text string) (tokens []string) {
	for token := range strings.FieldsFuncSeq(text, isTokenSeparator) {
		if token = strings.TrimFunc(token, isJoiner); token != "" {
			tokens = append(tokens, token)
		}
	}
	return tokens
}

func isTokenSeparator(character rune) bool {
	return !unicode.IsLetter(character) && !unicode.IsDigit(character) && !isJoiner(character)
}

func isJoiner(character rune) bool { return character == '-' || character == '_' || character == '.' }

func splitSegments(token string) []string {
	return strings.FieldsFunc(strings.ToLower(token), isJoiner)
}

func hasDigit(text string) bool { return strings.ContainsAny(text, "0123456789") }

// isCompoundName reports whether token is in snake case, kebab case or camel case, unlike a word of a sentence.
func isCompoundName(token string) bool {
	return strings.ContainsFunc(token, isJoiner) ||
		strings.ContainsFunc(token[1:], unicode.IsUpper) && strings.ContainsFunc(token, unicode.IsLower)
}

// haveSameForm reports whether first and second can be an old and a new value.
func haveSameForm(first, second string) bool {
	return hasDigit(second) && max(len(first)-len(second), len(second)-len(first)) <= 1 &&
		(len(first) > 5 || unicode.IsDigit(rune(first[0])) == unicode.IsDigit(rune(second[0])))
}

// idLabels are the words that precede the identifier of a change, in order of precedence.
var idLabels = strings.Fields(`migration revision rev commit sha version release tag image generation serial changeset
	checksum etag hash build deployment change`)

var arrowReplacer = strings.NewReplacer("->", " to ", "→", " to ", "=>", " to ")

// findID returns the identifier that text gives to a change of kind, or "".
func findID(kind semconv.ChangeKind, text string) (id string) {
	tokens := listTokens(arrowReplacer.Replace(text))
	bestRank := len(idLabels)
	for index := 0; index+1 < len(tokens); index++ {
		label, values := splitSegments(tokens[index]), tokens[index+1:]
		if len(label) > 1 && slices.Contains([]string{"id", "key", "name"}, label[len(label)-1]) {
			label = label[:len(label)-1]
		}
		word := label[len(label)-1]
		if kind == semconv.ChangeFlag && slices.Contains([]string{"flag", "toggle", "feature", "experiment"}, word) &&
			isCompoundName(values[0]) && !strings.Contains(text, values[0]+"=") {
			return values[0]
		}
		rank := slices.Index(idLabels, word)
		if rank < 0 || rank >= bestRank {
			continue
		}
		for len(values) > 1 && slices.Contains([]string{"changed", "updated", "is", "now", "from", "to"}, values[0]) {
			values = values[1:]
		}
		if len(values) > 2 && values[1] == "to" && haveSameForm(values[0], values[2]) {
			values = values[2:]
		}
		isFormer := slices.ContainsFunc(append(label, strings.ToLower(tokens[max(index-1, 0)])), func(word string) bool {
			return word == "previous" || word == "prev" || word == "old" || word == "base"
		})
		if hasDigit(values[0]) && !isFormer {
			id, bestRank = values[0], rank
		}
	}
	if id != "" || kind != semconv.ChangeRelease {
		return id
	} else if index := slices.IndexFunc(tokens, versionPattern.MatchString); index >= 0 {
		return tokens[index]
	}
	return ""
}

var versionPattern = regexp.MustCompile(`^(v[0-9]+(\.[0-9]+)*|[0-9]+\.[0-9]+\.[0-9]+)(-.+)?$`)

// identifierPattern matches a hash, or a numbered name such as r1842 or cfg-20391.
var identifierPattern = regexp.MustCompile(`^([0-9a-f]{7,}|[0-9a-f-]{36}|[A-Za-z]{1,8}[-_]?[0-9]{4,}[-_.0-9a-z]*)$`)

// listIdentifiers returns the tokens of text that two unrelated records are unlikely to share.
func listIdentifiers(text string) []string {
	return slices.DeleteFunc(listTokens(text), func(token string) bool {
		return !hasDigit(token) || strings.HasSuffix(token, "000") || !identifierPattern.MatchString(token)
	})
}
