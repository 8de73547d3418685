package changes

import (
	"bytes"
	"net/netip"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// maxNameSegments limits the words of a name that a text can mention.
const maxNameSegments = 12

// Names finds the services or other names that a text mentions. Case and the separators "-", "_" and "." are ignored.
type Names map[string]string

// NewNames returns the set of names.
func NewNames(names ...string) Names {
	set := make(Names, len(names))
	for _, name := range names {
		set.addName(name)
	}
	return set
}

func (n Names) addName(name string) {
	if key := string(appendNameKey(nil, name)); key != "" && n[key] == "" {
		n[key] = name
	}
}

// appendNameKey appends the segments of name in lowercase, joined by "-", to buffer, which is empty.
func appendNameKey(buffer []byte, name string) []byte {
	for _, character := range name {
		if !isJoiner(character) {
			buffer = utf8.AppendRune(buffer, unicode.ToLower(character))
		} else if len(buffer) > 0 && buffer[len(buffer)-1] != '-' {
			buffer = append(buffer, '-')
		}
	}
	return bytes.TrimSuffix(buffer, []byte("-"))
}

// cutSegments returns the first segmentCount segments of a result of appendNameKey.
func cutSegments(key []byte, segmentCount int) []byte {
	for index, character := range key {
		if character == '-' {
			if segmentCount--; segmentCount == 0 {
				return key[:index]
			}
		}
	}
	return key
}

// GetShortName returns the first label of a DNS name, and any other name unchanged.
func GetShortName(address string) string {
	host, _, _ := strings.Cut(address, ":")
	if _, err := netip.ParseAddr(host); err != nil {
		host, _, _ = strings.Cut(host, ".")
	}
	return host
}

// FindMentions returns the sorted names in text, also as a part of a longer word such as the name of a pod. Of
// overlapping names it takes the longest.
func (n Names) FindMentions(text string) (mentions []string) {
	buffer := make([]byte, 0, 128)
	for token := range strings.FieldsFuncSeq(text, isTokenSeparator) {
		buffer = appendNameKey(buffer[:0], token)
		for remaining := buffer; len(remaining) > 0; {
			key := cutSegments(remaining, maxNameSegments)
			for n[string(key)] == "" && bytes.IndexByte(key, '-') >= 0 {
				key = key[:bytes.LastIndexByte(key, '-')]
			}
			if name := n[string(key)]; name != "" {
				mentions = append(mentions, name)
			}
			remaining = remaining[min(len(key)+1, len(remaining)):]
		}
	}
	return sortDistinct(mentions)
}

func sortDistinct(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}
