package syntax

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	commonmodel "github.com/prometheus/common/model"

	"github.com/epochstore/epochstore/internal/dfa"
	"github.com/epochstore/epochstore/internal/model"
)

var (
	spacePattern      = regexp.MustCompile(`^(\s|#[^\n]*)*`)
	identifierPattern = regexp.MustCompile(`^[a-zA-Z_][a-zA-Z0-9_]*`)
	stringPattern     = regexp.MustCompile("^(\"(\\\\.|[^\"\\\\])*\"|`[^`]*`)")
	quantityPattern   = regexp.MustCompile(`^-?[0-9.]([eE][-+][0-9]|[0-9a-zA-Zµ.])*`)
)

// scanner reads tokens. After the first error it is at the end of the text, so every loop ends.
type scanner struct {
	text     string
	position int
	err      error
	patterns dfa.Budget
}

func (s *scanner) fail(format string, arguments ...any) {
	if s.err == nil {
		s.err = model.Errorf(model.CodeInvalidArgument, "parse error at offset=%d of the query: %s",
			s.position, fmt.Sprintf(format, arguments...))
	}
	s.position = len(s.text)
}

func (s *scanner) failExpecting(expected string) {
	if remaining := s.peek(); remaining == "" {
		s.fail("expected %s, found the end", expected)
	} else {
		s.fail("expected %s, found %.20q", expected, remaining)
	}
}

func (s *scanner) check(err error) {
	if err != nil {
		s.fail("%v", err)
	}
}

// peek skips spaces and comments, and returns the rest of the text.
func (s *scanner) peek() string {
	s.position += len(spacePattern.FindString(s.text[s.position:]))
	return s.text[s.position:]
}

// accept reads the first of symbols that is next, and returns it or "".
func (s *scanner) accept(symbols ...string) string {
	remaining := s.peek()
	for _, symbol := range symbols {
		if strings.HasPrefix(remaining, symbol) {
			s.position += len(symbol)
			return symbol
		}
	}
	return ""
}

func (s *scanner) expect(symbols ...string) string {
	symbol := s.accept(symbols...)
	if symbol == "" {
		s.failExpecting(strings.Join(symbols, " or "))
	}
	return symbol
}

func (s *scanner) peekIdentifier() string { return identifierPattern.FindString(s.peek()) }

func (s *scanner) acceptKeyword(keyword string) bool {
	isNext := strings.EqualFold(s.peekIdentifier(), keyword)
	if isNext {
		s.position += len(keyword)
	}
	return isNext
}

func (s *scanner) readToken(pattern *regexp.Regexp, description string) string {
	token := pattern.FindString(s.peek())
	s.position += len(token)
	if token == "" {
		s.failExpecting(description)
	}
	return token
}

func (s *scanner) readName() string { return s.readToken(identifierPattern, "a label name") }

func (s *scanner) isStringNext() bool { return stringPattern.MatchString(s.peek()) }

func (s *scanner) readString() string {
	if s.acceptKeyword("ip") {
		s.fail("the ip() filter is not supported")
	}
	token := s.readToken(stringPattern, "a quoted string")
	value, err := strconv.Unquote(token)
	if err != nil {
		s.fail("string=%.100s has an invalid escape sequence; backticks need none", token)
	}
	return value
}

func (s *scanner) readDuration() time.Duration {
	duration, err := ParseDuration(s.readToken(quantityPattern, "a duration"))
	s.check(err)
	return duration
}

// readQuantity reads a number, a duration or a size.
func (s *scanner) readQuantity() (float64, Unit) {
	token := s.readToken(quantityPattern, "a string, number, duration or size")
	for _, unit := range []Unit{UnitNone, UnitSeconds, UnitBytes} {
		if number, err := unit.Parse(token); err == nil {
			return number, unit
		}
	}
	s.fail("value=%q is not a number, duration or size", token)
	return 0, UnitNone
}

// ParseDuration accepts the forms of Go (1.5s) and of Prometheus (2d).
func ParseDuration(text string) (time.Duration, error) {
	if duration, err := time.ParseDuration(text); err == nil {
		return duration, nil
	}
	duration, err := commonmodel.ParseDurationAllowNegative(text)
	return time.Duration(duration), err
}

// Parse returns the number that text has in unit u.
func (u Unit) Parse(text string) (float64, error) {
	switch u {
	case UnitSeconds:
		duration, err := ParseDuration(text)
		return duration.Seconds(), err
	case UnitBytes:
		sizeBytes, err := humanize.ParseBytes(text)
		return float64(sizeBytes), err
	default:
		return strconv.ParseFloat(text, 64)
	}
}
