package changes

import (
	"net/netip"
	"slices"
	"strings"
)

// maxNameSegments limits the words of a name that a text can mention.
const maxNameSegments = 12

// Names finds the services or other names that a text mentions. Case and the separators "-", "_" and "." are ignored.
type Names map[string]string

// NewNames returns the set of names.
func NewNames(names ...string) Names {
	set := Names{}
	for _, name := range names {
		set.addName(name)
	}
	return set
}

func (n Names) addName(name string) {
	if key := strings.Join(splitSegments(name), "-"); key != "" && n[key] == "" {
		n[key] = name
	}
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
	for _, token := range listTokens(text) {
		for segments := splitSegments(token); len(segments) > 0; {
			length := min(len(segments), maxNameSegments)
			for key := strings.Join(segments[:length], "-"); length > 0; length-- {
				if n[key] != "" {
					mentions = append(mentions, n[key])
					break
				}
				key = key[:max(strings.LastIndexByte(key, '-'), 0)]
			}
			segments = segments[max(length, 1):]
		}
	}
	return sortDistinct(mentions)
}

func sortDistinct(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}
