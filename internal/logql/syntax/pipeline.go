package syntax

import (
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
)

var matchTypes = map[string]labels.MatchType{
	"=": labels.MatchEqual, "==": labels.MatchEqual, "!=": labels.MatchNotEqual, "=~": labels.MatchRegexp,
	"!~": labels.MatchNotRegexp,
}

// limitPattern returns pattern, or "" after an error, such as regular expressions that are too large.
func (s *scanner) limitPattern(pattern string) string {
	s.check(s.patterns.Add(pattern))
	if s.err != nil {
		return ""
	}
	return pattern
}

func (s *scanner) readMatcherValue(name, operator string) *labels.Matcher {
	matchType, isValid := matchTypes[operator]
	if !isValid {
		s.fail("operator=%q needs a number, duration or size, not a string", operator)
	}
	value := s.readString()
	if matchType == labels.MatchRegexp || matchType == labels.MatchNotRegexp {
		value = s.limitPattern(value)
	}
	matcher, err := labels.NewMatcher(matchType, name, value)
	s.check(err)
	return matcher
}

func (s *scanner) readSelector() (matchers []*labels.Matcher) {
	for s.expect("{"); s.err == nil && s.accept("}") == ""; {
		if len(matchers) > 0 {
			s.expect(",")
		}
		name := s.readName()
		matchers = append(matchers, s.readMatcherValue(name, s.expect("=~", "!~", "!=", "=")))
	}
	return matchers
}

func (s *scanner) readStages() (stages []Stage) {
	for {
		switch operator := s.accept("|=", "!=", "|~", "!~", "|>", "!>", "|"); operator {
		case "":
			return stages
		case "|":
			stages = append(stages, s.readStage())
		default:
			stages = append(stages, s.readLineFilter(operator))
		}
	}
}

func (s *scanner) readLineFilter(operator string) *LineFilter {
	filter := &LineFilter{Kind: LineFilterKind(strings.IndexByte("=~>", operator[1])), IsNegated: operator[0] == '!'}
	for hasMore := true; hasMore; hasMore = s.acceptKeyword("or") {
		value := s.readString()
		filter.Values = append(filter.Values, value)
		if filter.Kind == LineRegexp {
			_, err := regexp.Compile(s.limitPattern(value))
			s.check(err)
		}
	}
	return filter
}

// comparisonPattern distinguishes a filter on a label that is named like a stage from that stage and a line filter.
var comparisonPattern = regexp.MustCompile(`^(\(|\w+\s*[=<>])`)

func (s *scanner) readStage() Stage {
	switch {
	case comparisonPattern.MatchString(s.peek()):
	case s.acceptKeyword("json"):
		return &JSONParser{Paths: s.readExtractions()}
	case s.acceptKeyword("logfmt"):
		parser := &LogfmtParser{}
		for strings.HasPrefix(s.peek(), "--") {
			flag := s.expect("--strict", "--keep-empty")
			parser.IsStrict, parser.KeepsEmpty = parser.IsStrict || flag == "--strict", parser.KeepsEmpty ||
				flag == "--keep-empty"
		}
		parser.Keys = s.readExtractions()
		return parser
	case s.acceptKeyword("regexp"):
		expression, err := regexp.Compile(s.limitPattern(s.readString()))
		if s.check(err); err == nil && strings.Join(expression.SubexpNames(), "") == "" {
			s.fail("regexp=%q has no named group such as (?P<name>.*)", expression)
		}
		return &RegexpParser{expression}
	case s.acceptKeyword("pattern"):
		return &PatternParser{s.readString()}
	case s.acceptKeyword("unpack"):
		return &Unpack{}
	case s.acceptKeyword("decolorize"):
		return &Decolorize{}
	case s.acceptKeyword("line_format"):
		return &LineFormat{s.readString()}
	case s.acceptKeyword("label_format"):
		return s.readLabelFormat()
	case s.acceptKeyword("drop"):
		return s.readLabelSelection(false)
	case s.acceptKeyword("keep"):
		return s.readLabelSelection(true)
	case s.acceptKeyword("unwrap"):
		return s.readUnwrap()
	}
	return s.readDisjunction(0)
}

func (s *scanner) readExtractions() (extractions []Assignment) {
	for hasMore := s.peekIdentifier() != ""; hasMore; hasMore = s.accept(",") != "" {
		name := s.readName()
		extraction := Assignment{Name: name, Value: name}
		if s.accept("=") != "" {
			extraction.Value = s.readString()
		}
		extractions = append(extractions, extraction)
	}
	return extractions
}

func (s *scanner) readLabelFormat() *LabelFormat {
	format := &LabelFormat{}
	for hasMore := true; hasMore; hasMore = s.accept(",") != "" {
		assignment := Assignment{Name: s.readName()}
		if s.expect("="); s.isStringNext() {
			assignment.Value = s.readString()
		} else {
			assignment.Value, assignment.IsName = s.readName(), true
		}
		if slices.ContainsFunc(format.Assignments, func(other Assignment) bool {
			return other.Name == assignment.Name
		}) {
			s.fail("label_format sets label=%s twice", assignment.Name)
		}
		format.Assignments = append(format.Assignments, assignment)
	}
	return format
}

func (s *scanner) readLabelSelection(isKeep bool) *LabelSelection {
	selection := &LabelSelection{IsKeep: isKeep}
	for hasMore := true; hasMore; hasMore = s.accept(",") != "" {
		matcher := labels.MustNewMatcher(labels.MatchRegexp, s.readName(), ".*")
		if operator := s.accept("=~", "!~", "!=", "="); operator != "" {
			matcher = s.readMatcherValue(matcher.Name, operator)
		}
		selection.Matchers = append(selection.Matchers, matcher)
	}
	return selection
}

func (s *scanner) readUnwrap() *Unwrap {
	name := s.readName()
	if s.accept("(") == "" {
		return &Unwrap{Name: name}
	}
	unit, isKnown := map[string]Unit{"duration": UnitSeconds, "duration_seconds": UnitSeconds, "bytes": UnitBytes}[name]
	if !isKnown {
		s.fail("unwrap conversion=%s is not one of duration, duration_seconds, bytes", name)
	}
	unwrap := &Unwrap{Name: s.readName(), Unit: unit}
	s.expect(")")
	return unwrap
}

func combineFilters(operator string, operands []*LabelFilter) *LabelFilter {
	if len(operands) == 1 {
		return operands[0]
	}
	return &LabelFilter{Operator: operator, Operands: operands}
}

// acceptImplicitConjunction reads a comma, or reports whether another filter follows after a space.
func (s *scanner) acceptImplicitConjunction() bool {
	return s.accept(",") != "" || strings.HasPrefix(s.peek(), "(") ||
		s.peekIdentifier() != "" && !strings.EqualFold(s.peekIdentifier(), "or")
}

func (s *scanner) readDisjunction(depth int) *LabelFilter {
	var alternatives []*LabelFilter
	for hasAlternative := true; hasAlternative; hasAlternative = s.acceptKeyword("or") {
		conditions := []*LabelFilter{s.readComparison(depth)}
		for {
			isKeyword := s.acceptKeyword("and")
			if !isKeyword && !s.acceptImplicitConjunction() {
				break
			}
			if isKeyword {
				conditions = append(conditions, s.readComparison(depth))
			} else { // As in Loki, "a, b or c" is "a and (b or c)".
				conditions = append(conditions, s.readDisjunction(depth))
			}
		}
		alternatives = append(alternatives, combineFilters("and", conditions))
	}
	return combineFilters("or", alternatives)
}

func (s *scanner) readComparison(depth int) *LabelFilter {
	if depth > maxNestingDepth {
		s.fail("parentheses are nested more than %d deep", maxNestingDepth)
	}
	if s.accept("(") != "" {
		filter := s.readDisjunction(depth + 1)
		s.expect(")")
		return filter
	}
	name := s.readToken(identifierPattern, "a pipeline stage or a label filter")
	operator := s.accept("==", "=~", "!~", "!=", ">=", "<=", "=", ">", "<")
	switch {
	case operator == "":
		s.fail("stage=%s is not supported: expected json, logfmt, regexp, pattern, unpack, decolorize, line_format, "+
			"label_format, drop, keep, unwrap or a label filter", name)
	case s.isStringNext() || s.peekIdentifier() == "ip" || strings.HasSuffix(operator, "~"):
		return &LabelFilter{Matcher: s.readMatcherValue(name, operator)}
	}
	filter := &LabelFilter{Operator: operator, Name: name}
	filter.Number, filter.Unit = s.readQuantity()
	return filter
}
