package kernel

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/dfa"
	"github.com/epochstore/epochstore/internal/model"
)

// The operators of a Condition.
const (
	OpEqual          = "="
	OpNotEqual       = "!="
	OpLess           = "<"
	OpLessOrEqual    = "<="
	OpGreater        = ">"
	OpGreaterOrEqual = ">="
	OpIn             = "in"
	OpContains       = "contains"
	OpRegex          = "regex"
	OpExists         = "exists"
	OpSample         = "sample"
)

// Condition is a filter with typed literals: any number of them for OpIn, and one for the other operators.
// OpNotEqual can have several, and matches a value that equals none.
type Condition struct {
	Field    string
	Op       string
	Literals []block.Value
	// MatchesTextForm applies OpContains or OpRegex to a boolean, an array or a map as a whole, in the form of
	// block.Value.AppendText.
	MatchesTextForm bool `cbor:",omitempty"`
}

// Predicate is a compiled Condition. It is safe for concurrent use.
type Predicate struct {
	Condition
	field *field
	// The literals by type. A literal can have several types, such as "9007199254740993".
	texts    [][]byte // Sorted.
	numbers  []number // Sorted.
	booleans []int64
	// textFilter, for several texts, has the getFilterBit of each set. Most other strings then need no search.
	textFilter *[textFilterBits / 64]uint64

	acceptedOrders  [3]bool // Whether a value below, equal to or above the literal matches.
	isComparison    bool    // The operator is one of <, <=, > and >=.
	matchesNull     bool
	matchText       func([]byte) bool // OpContains, OpRegex and OpSample.
	requiredStrings [][]byte
	regex           *Regex
}

// CompilePredicate validates condition.
func CompilePredicate(signal model.Signal, condition Condition) (*Predicate, error) {
	conditionField, err := parseField(signal, condition.Field)
	if err != nil {
		return nil, err
	}
	p := &Predicate{Condition: condition, field: conditionField}
	if count := len(condition.Literals); condition.Op != OpIn && count != 1 && (condition.Op != OpNotEqual || count == 0) {
		return nil, p.newError("needs one value")
	}
	switch condition.Op {
	case OpExists:
		if condition.Literals[0].Type != block.Bool {
			return nil, p.newError("takes no value, true or false")
		}
		p.matchesNull = condition.Literals[0].Int == 0
		return p, nil
	case OpContains, OpRegex:
		return p, p.compileTextSearch()
	case OpSample:
		return p, p.compileSample()
	case OpEqual, OpIn:
		p.acceptedOrders[1] = true
	case OpNotEqual:
		p.acceptedOrders, p.matchesNull = [3]bool{true, false, true}, true
	case OpLess, OpLessOrEqual:
		p.acceptedOrders, p.isComparison = [3]bool{true, condition.Op == OpLessOrEqual, false}, true
	case OpGreater, OpGreaterOrEqual:
		p.acceptedOrders, p.isComparison = [3]bool{false, condition.Op == OpGreaterOrEqual, true}, true
	default:
		return nil, p.newError(
			"is not supported: expected =, !=, <, <=, >, >=, in, not in, contains, regex, exists or sample")
	}
	return p, p.compileLiterals()
}

func (p *Predicate) newError(problem string) error {
	return model.Errorf(model.CodeInvalidArgument, "filter on field=%q with op=%q %s", p.Field, p.Op, problem)
}

func (p *Predicate) compileTextSearch() error {
	literal := p.Literals[0]
	if literal.Type != block.String {
		return p.newError("needs a string, not value=" + string(appendJSON(nil, literal)))
	}
	if p.Op == OpContains {
		switch p.field.format {
		case formatName:
			literal.Bytes = bytes.ToLower(literal.Bytes)
		case formatID:
			literal.Bytes = []byte(model.NormalizeID(string(literal.Bytes)))
		}
		p.matchText, p.requiredStrings = func(text []byte) bool {
			return bytes.Contains(text, literal.Bytes)
		}, [][]byte{literal.Bytes}
		return nil
	}
	expression, err := CompileRegex(string(literal.Bytes))
	if err != nil {
		return p.newError("has an invalid value: " + err.Error())
	}
	p.regex, p.requiredStrings = expression, expression.requiredStrings
	*p = *p.WithContext(context.Background())
	return nil
}

// WithContext returns a predicate whose regular expression, if it has one, calls admission.YieldOrAbort with ctx.
func (p *Predicate) WithContext(ctx context.Context) *Predicate {
	if p.regex == nil {
		return p
	}
	bound := *p
	bound.matchText = func(text []byte) bool { return bound.regex.Match(ctx, text) }
	return &bound
}

// compileSample selects a fraction of the distinct strings by their hash. A smaller sample is a subset of a larger one.
func (p *Predicate) compileSample() error {
	fraction := p.Literals[0].Float()
	if !isNumber(p.Literals[0].Type) || !(fraction >= 0 && fraction <= 1) {
		return p.newError("needs a fraction in [0, 1], not value=" + string(appendJSON(nil, p.Literals[0])))
	}
	if p.Field == FieldTraceID {
		p.field = rawTraceIDField
	}
	threshold := uint64(fraction * (1 << 63))
	p.matchText = func(text []byte) bool { return len(text) > 0 && xxh3.Hash(text)>>1 < threshold }
	return nil
}

func (p *Predicate) compileLiterals() error {
	if err := p.normalizeLiterals(); err != nil {
		return err
	}
	for _, literal := range p.Literals {
		switch {
		case isNull(&literal) && p.isComparison:
			return p.newError("needs a value")
		case isNull(&literal):
			p.matchesNull = p.Op != OpNotEqual
		case literal.Type == block.Bool:
			p.booleans = append(p.booleans, literal.Int)
		case isNumber(literal.Type):
			p.numbers = append(p.numbers, getNumber(&literal))
		default:
			if err := p.addStringLiteral(literal.Bytes); err != nil {
				return err
			}
		}
	}
	if p.Field == FieldTraceID {
		p.decodeTraceIDs()
	}
	slices.SortFunc(p.texts, bytes.Compare)
	slices.SortFunc(p.numbers, compareNumbers)
	if p.Op == OpEqual {
		p.requiredStrings = p.texts
	}
	if len(p.texts) > 1 {
		p.textFilter = new([textFilterBits / 64]uint64)
		for _, text := range p.texts {
			bit := getFilterBit(text)
			p.textFilter[bit/64] |= 1 << (bit % 64)
		}
	}
	return nil
}

const textFilterBits = 1 << 14

// getFilterBit hashes the last bytes of text, in which identifiers differ.
func getFilterBit(text []byte) uint64 {
	if len(text) < 8 {
		return xxh3.Hash(text) % textFilterBits
	}
	return binary.LittleEndian.Uint64(text[len(text)-8:]) * hashMultiplier / (1 << 64 / textFilterBits)
}

// addStringLiteral also adds the number that text stands for in a response, such as an integer beyond 2^53.
func (p *Predicate) addStringLiteral(text []byte) error {
	integer, integerErr := strconv.ParseInt(string(text), 10, 64)
	float, floatErr := strconv.ParseFloat(string(text), 64)
	switch valueFormat := p.field.format; {
	case valueFormat == formatTime:
		parsedValue, err := model.ParseTime(string(text))
		if err != nil {
			return p.newError("has an invalid value: " + err.Error())
		}
		p.numbers = append(p.numbers, number{bits: int64(parsedValue)})
	case valueFormat == formatID:
		text = bytes.ToLower(text)
	case integerErr == nil && (valueFormat == formatNumber || integer > MaxSafeInteger || integer < -MaxSafeInteger):
		p.numbers = append(p.numbers, number{bits: integer})
	case floatErr == nil && (valueFormat == formatNumber ||
		slices.Contains([]string{"NaN", "Infinity", "-Infinity"}, string(text))):
		p.numbers = append(p.numbers, number{int64(math.Float64bits(float)), true})
	case p.Field == block.ColumnDuration:
		duration, err := model.ParseDuration(string(text))
		if err != nil {
			return p.newError("needs a number or a duration: " + err.Error())
		}
		p.numbers = append(p.numbers, number{bits: int64(duration)})
	case valueFormat == formatNumber:
		return p.newError("needs a number, not value=" + strconv.Quote(string(text)))
	}
	p.texts = append(p.texts, text)
	return nil
}

var rawTraceIDField = newRawField(block.ColumnTraceID)

// decodeTraceIDs makes the predicate compare stored bytes instead of converting every row to hexadecimal.
func (p *Predicate) decodeTraceIDs() {
	result := make([][]byte, len(p.texts))
	for index, text := range p.texts {
		var err error
		result[index], err = hex.AppendDecode(nil, text)
		if err != nil {
			return
		}
	}
	p.texts, p.field = result, rawTraceIDField
}

// AppendColumns appends the names of the columns that the predicate reads.
func (p *Predicate) AppendColumns(columns []string) []string { return p.field.appendColumns(columns) }

// GetAcceptedStrings returns the sorted strings of which a string value must equal one. Trace IDs are 16 bytes.
func (p *Predicate) GetAcceptedStrings() (acceptedTexts [][]byte, ok bool) {
	isEquality := (p.Op == OpEqual || p.Op == OpIn) && !p.matchesNull
	return p.texts, isEquality && (p.Field != FieldTraceID || p.field == rawTraceIDField)
}

// ListAttributeTexts returns the text forms of the literals of an equality on an attribute, with each number as an
// integer. It returns nil for any other predicate, and if a literal is null, a boolean or no integer.
func (p *Predicate) ListAttributeTexts() [][]byte {
	texts, isEquality := p.GetAcceptedStrings()
	if !isEquality || len(p.booleans) > 0 ||
		!strings.HasPrefix(p.Field, block.AttributePrefix) && !strings.HasPrefix(p.Field, resourcePrefix) {
		return nil
	}
	texts = slices.Clone(texts)
	for _, literal := range p.numbers {
		if literal = literal.normalize(); literal.isFloat {
			return nil
		}
		texts = append(texts, strconv.AppendInt(nil, literal.bits, 10))
	}
	return texts
}

// GetRequiredStrings returns strings that every matching String value contains. If there is one, null does not match.
func (p *Predicate) GetRequiredStrings() [][]byte { return p.requiredStrings }

// GetAutomaton returns the automaton of an OpRegex predicate, or nil if it has none.
func (p *Predicate) GetAutomaton() *dfa.Automaton {
	if p.regex == nil {
		return nil
	}
	return p.regex.getAutomaton()
}

// MayMatchIntegers reports whether a value in [low, high] can match, if the field is the Int column with its name.
func (p *Predicate) MayMatchIntegers(low, high int64) bool {
	if len(p.numbers) == 0 || p.Op == OpNotEqual || p.matchesNull || p.matchValue(&p.field.fallback) {
		return true
	}
	if p.isComparison {
		return p.matchNumber(number{bits: low}) || p.matchNumber(number{bits: high})
	}
	index, _ := slices.BinarySearchFunc(p.numbers, number{bits: low}, compareNumbers)
	return index < len(p.numbers) && compareNumbers(p.numbers[index], number{bits: high}) <= 0
}

// MatchString reports whether the predicate accepts a String value.
func (p *Predicate) MatchString(text string) bool { return p.MatchBytes([]byte(text)) }

// MatchBytes is MatchString. For the field trace_id, text is the stored bytes if GetAcceptedStrings succeeds.
func (p *Predicate) MatchBytes(text []byte) bool {
	switch {
	case p.matchText != nil:
		return p.matchText(text)
	case p.Op == OpExists:
		return !p.matchesNull
	case p.textFilter != nil:
		if bit := getFilterBit(text); p.textFilter[bit/64]>>(bit%64)&1 == 0 {
			return p.Op == OpNotEqual
		}
	case p.Op == OpEqual || p.Op == OpIn:
		return len(p.texts) == 1 && bytes.Equal(text, p.texts[0])
	}
	return matchOrdered(p, p.texts, text, bytes.Compare)
}

func (p *Predicate) matchValue(value *block.Value) bool {
	switch {
	case isNull(value):
		return p.matchesNull
	case p.Op == OpExists:
		return !p.matchesNull
	case value.Type == block.String:
		return p.MatchBytes(value.Bytes)
	case p.MatchesTextForm && p.matchText != nil:
		return p.matchText(value.AppendText(nil))
	case isNumber(value.Type):
		return p.matchNumber(getNumber(value))
	case value.Type == block.Bool && p.matchText == nil:
		return !p.isComparison && slices.Contains(p.booleans, value.Int) != (p.Op == OpNotEqual)
	case value.Type == block.Bytes:
		return p.MatchString(value.String())
	case value.IsArray():
		for element := range value.Elements() {
			if p.matchValue(&element) {
				return true
			}
		}
		return false
	case p.matchText != nil:
		return p.matchText(appendJSON(nil, *value))
	default:
		return p.Op == OpNotEqual
	}
}

// VisitSearchedTexts calls visit with each text form of value in which matchValue can find a required string.
func VisitSearchedTexts(value block.Value, visit func(text []byte)) {
	text := value.AppendText(nil)
	visit(text)
	if value.IsArray() {
		for element := range value.Elements() {
			VisitSearchedTexts(element, visit)
		}
	} else if encoded := appendJSON(nil, value); value.Type != block.String && !bytes.Equal(encoded, text) {
		visit(encoded)
	}
}

func (p *Predicate) matchNumber(value number) bool {
	switch {
	case p.Op == OpExists:
		return !p.matchesNull
	case p.matchText != nil:
		return p.matchText(value.toValue().AppendText(nil))
	case p.isComparison && (value.isNaN() || (len(p.numbers) == 1 && p.numbers[0].isNaN())):
		return false
	default:
		return matchOrdered(p, p.numbers, value, compareNumbers)
	}
}

// matchOrdered compares value with the sorted literals of its type.
func matchOrdered[Value any](p *Predicate, literals []Value, value Value, compare func(a, b Value) int) bool {
	switch len(literals) {
	case 0:
		return p.Op == OpNotEqual
	case 1:
		return p.acceptedOrders[compare(value, literals[0])+1]
	default:
		_, exists := slices.BinarySearchFunc(literals, value, compare)
		return exists != (p.Op == OpNotEqual)
	}
}
