package investigate

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/block"
)

// The conditions under which an attribute value separates affected records from the others.
const (
	minSeparatedShare = 0.7  // Of all excess bad records.
	maxSparedRatio    = 0.25 // Of the excess rate of the other records to that of the value's.
	minSeparationZ    = 3.3  // For one hypothesis. See getMinZ.
	maxSeparators     = 8
	maxHostsInGroup   = 3
)

// probabilityScale makes the sums of probabilities integers, which the order of the records cannot change.
const probabilityScale = 1 << 20

// dimension classifies attributes. Among equally good separators, the lowest dimension is the cause.
type dimension uint8

const (
	dimensionVersion dimension = iota
	dimensionHost
	dimensionZone
	dimensionOther
	dimensionOperation
)

const versionKey = "service.version"

// The resource attributes of a dimension. An earlier one is preferred.
var (
	hostKeys = []string{"host.name", "host.id", "k8s.node.name", "k8s.pod.name", "service.instance.id", "container.id", "process.pid", "host.ip"}
	zoneKeys = []string{"cloud.availability_zone", "cloud.region"}
	// routeKeys name the operation of a request, which is the cause if the other operations are spared.
	routeKeys = []string{"http.route", "rpc.method", "url.path", "http.target", "operation", "endpoint", "route"}
	// operationPrefixes start the keys that restate what a span does, or where a log line was written.
	operationPrefixes = []string{
		"http.route", "http.target", "http.url", "http.method", "http.request.method", "url.", "rpc.", "db.", "messaging.", "graphql.",
		"code.", "peer.", "server.", "net.", "network.", "operation", "endpoint", "route", "method", "component", "log.", "log_", "logger", "thread", "event.", "otel.",
	}
)

// attribute is one value of a resource or record attribute.
type attribute struct {
	Key        string
	IsResource bool
	Type       block.Type // String, Int or Bool.
	Text       string
	Int        int64
}

func newAttribute(key string, isResource bool, value block.Value) (attribute, bool) {
	isScalar := value.Type == block.String || value.Type == block.Int || value.Type == block.Bool
	return attribute{key, isResource, value.Type, string(value.Bytes), value.Int}, isScalar
}

func newVersionAttribute(version string) attribute {
	return attribute{Key: versionKey, IsResource: true, Type: block.String, Text: version}
}

func newHostAttribute(host string) attribute {
	return attribute{Key: hostKeys[0], IsResource: true, Type: block.String, Text: host}
}

// getField returns the query field of the attribute.
func (a attribute) getField() string {
	if a.IsResource {
		return "resource." + a.Key
	}
	return block.AttributePrefix + a.Key
}

func (a attribute) getValue() any {
	switch a.Type {
	case block.Int:
		return a.Int
	case block.Bool:
		return a.Int != 0
	default:
		return a.Text
	}
}

// getDimension also returns the rank of the key within its dimension.
func (a attribute) getDimension() (dimension, int) {
	switch {
	case a.Key == versionKey:
		return dimensionVersion, 0
	case slices.Contains(hostKeys, a.Key):
		return dimensionHost, slices.Index(hostKeys, a.Key)
	case slices.Contains(zoneKeys, a.Key):
		return dimensionZone, slices.Index(zoneKeys, a.Key)
	case !a.IsResource && slices.ContainsFunc(operationPrefixes, func(prefix string) bool { return strings.HasPrefix(a.Key, prefix) }):
		return dimensionOperation, 0
	default:
		return dimensionOther, 0
	}
}

func (a attribute) isDimension(expected dimension) bool {
	actual, _ := a.getDimension()
	return actual == expected
}

func compareAttributes(left, right attribute) int {
	leftDimension, leftRank := left.getDimension()
	rightDimension, rightRank := right.getDimension()
	return cmp.Or(cmp.Compare(leftDimension, rightDimension), cmp.Compare(leftRank, rightRank), cmp.Compare(left.getField(), right.getField()),
		cmp.Compare(left.Type, right.Type), cmp.Compare(left.Text, right.Text), cmp.Compare(left.Int, right.Int))
}

// tally counts records, those that are bad (failed, slow, or of the anomalous template), and the bad ones that the
// baseline predicts, in units of 1/probabilityScale.
type tally struct {
	count, bad, expected int64
}

func (t *tally) add(other tally) {
	t.count, t.bad, t.expected = t.count+other.count, t.bad+other.bad, t.expected+other.expected
}

func newTally(isBad bool, probability float64) tally {
	created := tally{count: 1, expected: int64(probability * probabilityScale)}
	if isBad {
		created.bad = 1
	}
	return created
}

// tallies is a tally for each window.
type tallies [2]tally

func (t tallies) subtract(other tallies) tallies {
	for window := range t {
		t[window].add(tally{-other[window].count, -other[window].bad, -other[window].expected})
	}
	return t
}

// getExcess returns the bad records beyond those that the group's own baseline predicts. A merchant that is always slow
// therefore has none.
func (t tallies) getExcess() float64 {
	const priorCount = 2
	factor := (float64(t[baseline].bad) + priorCount) / (float64(t[baseline].expected)/probabilityScale + priorCount)
	return float64(t[current].bad) - min(factor*float64(t[current].expected)/probabilityScale, float64(t[current].count))
}

// population is the tallies of a set of records, in total and for each attribute value.
type population struct {
	total  tallies
	values map[attribute]*tallies
}

func (p *population) addValue(value attribute, window int, added tally) {
	group := p.values[value]
	if group == nil {
		group = &tallies{}
		p.values[value] = group
	}
	group[window].add(added)
}

func (p *population) addAttributes(attributes []block.Attribute, isResource bool, window int, added tally) {
	for _, element := range attributes {
		if value, isScalar := newAttribute(element.Key, isResource, element.Value); isScalar {
			p.addValue(value, window, added)
		}
	}
}

// addBlock adds the tally of each row of source. A row with a zero tally is not in the population.
func (p *population) addBlock(source *block.Block, window int, rows []tally) {
	origins := source.FindColumn(block.ColumnOrigin, block.Bytes)
	for code, added := range sumByCode(origins, rows) {
		if added.count > 0 {
			p.total[window].add(added)
			p.addAttributes(block.ParseOrigin(origins.Dictionary.Get(uint32(code))).Attributes, true, window, added)
		}
	}
	columns := source.GetAttributeColumns()
	for index := range columns {
		column := &columns[index]
		key := strings.TrimPrefix(column.Name, block.AttributePrefix)
		if containsAny(strings.ToLower(key), outcomeWords) {
			continue
		}
		switch column.Type {
		case block.String:
			for code, added := range sumByCode(column, rows) {
				if added.count > 0 {
					p.addValue(attribute{Key: key, Type: block.String, Text: string(column.Dictionary.Get(uint32(code)))}, window, added)
				}
			}
		case block.Int, block.Bool:
			for valueIndex, value := range column.Ints {
				if added := rows[column.GetRow(valueIndex)]; added.count > 0 {
					p.addValue(attribute{Key: key, Type: column.Type, Int: value}, window, added)
				}
			}
		default:
		}
	}
}

func sumByCode(column *block.Column, rows []tally) []tally {
	sums := make([]tally, column.Dictionary.Len())
	for valueIndex, code := range column.Codes {
		sums[code].add(rows[column.GetRow(valueIndex)])
	}
	return sums
}

// separator is an attribute value whose records are affected while the others are not.
type separator struct {
	Attribute attribute
	// Others has further hosts that are affected together with Attribute.
	Others []attribute
	G      float64 // The likelihood-ratio statistic of the separation.
	// The shares of bad records with and without the value.
	BadShare, OtherBadShare float64
}

// explanation is what the attributes of the affected records show.
type explanation struct {
	Separators []separator // The best first.
	// SoleVersion is the version of practically all records, so that no other version can serve as a control.
	SoleVersion string
	BadShare    float64 // Of all records.
}

// testSeparation returns the separator for the records of group, or false.
func (p *population) testSeparation(group tallies, minZ float64) (separator, bool) {
	rest := p.total.subtract(group)
	inside, outside := float64(group[current].count), float64(rest[current].count)
	excess, otherExcess := group.getExcess(), max(rest.getExcess(), 0)
	if excess <= 0 || outside == 0 || excess < minSeparatedShare*(excess+otherExcess) || otherExcess/outside > maxSparedRatio*excess/inside {
		return separator{}, false
	}
	// Both groups get the population's expected share, so that only the excess differs.
	usualShare := float64(p.total[current].expected) / probabilityScale / float64(p.total[current].count)
	bad, otherBad := min(excess+usualShare*inside, inside), min(otherExcess+usualShare*outside, outside)
	g := computeCountG(cell{inside, bad}, cell{outside, otherBad}) + computeCountG(cell{inside, inside - bad}, cell{outside, outside - otherBad})
	return separator{G: g, BadShare: float64(group[current].bad) / inside, OtherBadShare: float64(rest[current].bad) / outside}, g >= minZ*minZ
}

// isOutcome reports whether a value of a record attribute occurs only on bad records, as an error code does.
// A merchant whose requests all fail differs from it by having good records in the baseline.
func (p *population) isOutcome(group tallies) bool {
	const minBadShare, maxBaselineShare = 0.8, 0.1
	expectedCount := float64(group[current].count) * float64(p.total[baseline].count) / float64(p.total[current].count)
	return float64(group[current].bad) >= minBadShare*float64(group[current].count) &&
		float64(group[baseline].count-group[baseline].bad) <= maxBaselineShare*expectedCount
}

// getMinZ returns the threshold for the best of hypothesisCount separations.
func getMinZ(hypothesisCount float64) float64 {
	return math.Sqrt(minSeparationZ*minSeparationZ + 2*math.Log(max(hypothesisCount, 1)))
}

// explain returns the separators of the population.
func (p *population) explain() (found explanation) {
	found.BadShare = float64(p.total[current].bad) / float64(max(p.total[current].count, 1))
	// A value with fewer records cannot reach the threshold, so it is no hypothesis.
	const minTestedCount = 3
	testedCount := 0
	for _, group := range p.values {
		if group[current].count >= minTestedCount {
			testedCount++
		}
	}
	var hosts []attribute
	for value, group := range p.values {
		if group[current].bad == 0 {
			continue
		}
		valueDimension, _ := value.getDimension()
		const soleShare = 0.9
		if valueDimension == dimensionVersion && float64(group[current].count) >= soleShare*float64(p.total[current].count) {
			found.SoleVersion = max(found.SoleVersion, value.Text)
		}
		if valueDimension == dimensionHost {
			hosts = append(hosts, value)
		}
		minZ := minSeparationZ
		if valueDimension > dimensionZone {
			minZ = getMinZ(float64(testedCount))
		}
		if separating, isSeparator := p.testSeparation(*group, minZ); isSeparator && (value.IsResource || !p.isOutcome(*group)) {
			separating.Attribute = value
			found.Separators = append(found.Separators, separating)
		}
	}
	if group, isSeparator := p.findHostGroup(hosts); isSeparator {
		found.Separators = append(found.Separators, group)
	}
	slices.SortFunc(found.Separators, func(left, right separator) int {
		return cmp.Or(cmp.Compare(math.Round(right.G), math.Round(left.G)), compareAttributes(left.Attribute, right.Attribute), cmp.Compare(len(left.Others), len(right.Others)))
	})
	// The best of each dimension is kept, because the choice among dimensions also depends on other services.
	var keptCounts [dimensionOperation + 1]int
	found.Separators = slices.DeleteFunc(found.Separators, func(candidate separator) bool {
		candidateDimension, _ := candidate.Attribute.getDimension()
		keptCounts[candidateDimension]++
		return keptCounts[candidateDimension] > maxSeparators
	})
	return found
}

// findHostGroup tests the few worst hosts together, if they are a minority and each is clearly affected.
func (p *population) findHostGroup(hosts []attribute) (best separator, isSeparator bool) {
	if len(hosts) == 0 {
		return best, false
	}
	key := slices.MinFunc(hosts, compareAttributes).getField()
	hosts = slices.DeleteFunc(hosts, func(host attribute) bool { return host.getField() != key })
	slices.SortFunc(hosts, func(left, right attribute) int {
		return cmp.Or(cmp.Compare(p.values[right].getExcess(), p.values[left].getExcess()), compareAttributes(left, right))
	})
	var group tallies
	for index, host := range hosts[:min(len(hosts), maxHostsInGroup)] {
		group[baseline].add(p.values[host][baseline])
		group[current].add(p.values[host][current])
		if 2*group[current].count > p.total[current].count || p.values[host].getExcess() < p.values[hosts[0]].getExcess()/3 {
			break
		}
		if separating, isValid := p.testSeparation(group, getMinZ(math.Pow(float64(len(hosts)), float64(index+1)))); isValid && index > 0 && separating.G > best.G {
			best, isSeparator = separating, true
			best.Attribute, best.Others = hosts[0], slices.Clone(hosts[1:index+1])
		}
	}
	return best, isSeparator
}
