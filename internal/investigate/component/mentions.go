package component

import (
	"fmt"
	"maps"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/epochstore/epochstore/internal/investigate/changes"
	"github.com/epochstore/epochstore/internal/semconv"
)

// SampledRecord is a log record, and the number of records per second that it stands for.
type SampledRecord struct {
	changes.Record
	Rate float64
}

// Mention is a callee that the problems in the log of a service name.
type Mention struct {
	Callee  string
	Example changes.Record
	// Share is that of the additional problems which name Callee.
	Share float64
	// IsTentative means that Callee only has the form of a host, or that few problems name it. Its own telemetry decides.
	IsTentative bool
}

var (
	// namePattern matches a name, with the key or the URL scheme that precedes it and the character that follows it.
	namePattern   = regexp.MustCompile(`(?:([\w.-]+)="?)?(\w+://)?([A-Za-z0-9][\w.-]*\w)(=)?`)
	numberPattern = regexp.MustCompile(`\d+(\.\d+)?`)
)

// canBeHost reports whether name is an IP address, or has the hyphen that most unqualified hosts have, and few words.
func canBeHost(name string) bool {
	_, err := netip.ParseAddr(name)
	return err == nil || strings.Contains(name, "-") && !unicode.IsDigit(rune(name[0]))
}

// listMentions returns the services and the hosts that text names. With isTentative, those include canBeHost.
func listMentions(text string, isService func(string) bool, isTentative bool) (names []string) {
	for _, match := range namePattern.FindAllStringSubmatch(text, -1) {
		key, hasScheme, name, isKey := match[1], match[2] != "", match[3], match[4] != ""
		if service := semconv.MatchService(name, semconv.PeerAddress, isService); service != "" && !isKey {
			names = append(names, service)
		} else if !isKey && (hasScheme || semconv.IsDomainName(name) || isTentative && canBeHost(name) ||
			key != "" && semconv.IsPeerKey(key) && numberPattern.FindString(name) == "") {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// visitNumbers calls visit with each number in r, and a key that is the same for that number in like records.
func visitNumbers(r *SampledRecord, mentions []string, visit func(key string, value float64)) {
	numbers := numberPattern.FindAllString(r.Text, -1)
	for index, number := range numbers {
		value, _ := strconv.ParseFloat(number, 64) // An overflow gives infinity, which is as good.
		visit(fmt.Sprint(r.Template, mentions, index, len(numbers)), value)
	}
}

// FindBlamedCallee returns the name that most additional problems in the log of a service have, or nil. A problem is a
// warning, an error, a new message, or a record with a number, such as a duration or a status, that is twice as high as
// in any like record of the baseline. isService tells the names of services, and canBeCallee excludes the callers.
func FindBlamedCallee(baseline, current []SampledRecord, isService, canBeCallee func(string) bool) *Mention {
	if mention := findMention(baseline, current, isService, canBeCallee, false); mention != nil {
		return mention
	}
	return findMention(baseline, current, isService, canBeCallee, true)
}

func findMention(baseline, current []SampledRecord, isService, canBeCallee func(string) bool, isTentative bool) *Mention {
	const minCount, minLikeCount, minRatio, minShare = 5, 10, 3, 1.0 / 3
	maxima, likeCounts, isUsual := map[string]float64{}, map[string]int{}, map[string]bool{}
	// The rates and counts of the name "" are those of all problems.
	rates, counts, examples := [2]map[string]float64{{}, {}}, map[string]int{}, map[string]changes.Record{}
	for window, records := range [...][]SampledRecord{baseline, current} {
		for index := range records {
			r := &records[index]
			mentions := slices.DeleteFunc(listMentions(r.Text, isService, isTentative), func(name string) bool { return !canBeCallee(name) })
			isBad := r.IsProblem() || window == 1 && !isUsual[r.Template] && len(baseline) > 0 && r.Severity != "debug"
			isUsual[r.Template] = isUsual[r.Template] || window == 0
			visitNumbers(r, mentions, func(key string, value float64) {
				if window == 0 {
					maxima[key], likeCounts[key] = max(maxima[key], value), likeCounts[key]+1
				}
				isBad = isBad || likeCounts[key] >= minLikeCount && value > 2*maxima[key]
			})
			if !isBad {
				continue
			}
			for _, name := range append(mentions, "") {
				rates[window][name] += r.Rate
				if counts[name] += window; counts[name] == 1 {
					examples[name] = r.Record
				}
			}
		}
	}
	getExcess := func(name string) float64 { return max(rates[1][name]-rates[0][name], 0) }
	best := ""
	for _, name := range slices.Sorted(maps.Keys(rates[1])) {
		// Of two names in the same records, the qualified one is more likely the address.
		if best == "" || getExcess(name) > getExcess(best) || getExcess(name) == getExcess(best) && strings.Contains(name, ".") {
			best = name
		}
	}
	// Timeouts of a pool or a queue can outnumber the failed calls that have filled it.
	if best == "" || counts[best] < minCount || rates[1][best] < minRatio*rates[0][best] || !isTentative && getExcess(best) < minShare*getExcess("") {
		return nil
	}
	return &Mention{best, examples[best], getExcess(best) / max(getExcess(""), getExcess(best)), isTentative}
}
