package kernel

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// normalizeFunc returns the value that a field shows for a literal in any of its spellings. It fails for a literal that
// the field can never have, which would silently match nothing.
type normalizeFunc func(text string) (block.Value, error)

func (f *field) withNormalizer(normalize normalizeFunc) *field {
	f.normalize = normalize
	return f
}

func newNameError(text string, names []string) error {
	return fmt.Errorf("value=%.80q is not one of %s", text, strings.Join(names, ", "))
}

// newNameNormalizer accepts names in any case, with or without underscores and the prefix of their OTLP constants.
func newNameNormalizer(prefix string, names ...string) normalizeFunc {
	foldName := func(name string) string { return strings.ReplaceAll(strings.ToLower(name), "_", "") }
	return func(text string) (block.Value, error) {
		foldedName := strings.TrimPrefix(strings.TrimPrefix(foldName(text), foldName(prefix)), ".")
		index := slices.IndexFunc(names, func(name string) bool { return foldName(name) == foldedName })
		if index < 0 {
			return null, newNameError(text, names)
		}
		return block.NewString(names[index]), nil
	}
}

// newEnumNormalizer is newNameNormalizer that also accepts OTLP's numbers, which are the indexes of names.
func newEnumNormalizer(prefix string, names ...string) normalizeFunc {
	normalizeName := newNameNormalizer(prefix, names...)
	return func(text string) (block.Value, error) {
		number, err := strconv.Atoi(text)
		switch {
		case err != nil:
			return normalizeName(text)
		case number >= 0 && number < len(names):
			return block.NewString(names[number]), nil
		default:
			return block.NewString(text), nil
		}
	}
}

// newIDNormalizer returns null for an empty ID and for one of zeros, which OTLP defines as no ID.
func newIDNormalizer(sizeBytes int) normalizeFunc {
	return func(text string) (block.Value, error) {
		if text == "" {
			return null, nil
		}
		id, err := model.ParseID(text, sizeBytes)
		if len(bytes.TrimLeft(id, "\x00")) == 0 {
			return null, err
		}
		return newString(hex.AppendEncode(nil, id)), nil
	}
}

// levelValues has the value of the field severity for each semconv.Level.
var levelValues = func() []block.Value {
	values := []block.Value{semconv.LevelUnknown: null}
	for level := semconv.LevelTrace; level <= semconv.LevelFatal; level++ {
		values = append(values, block.NewString(level.String()))
	}
	return values
}()

func deriveLevel(storedValue block.Value, _ *[]byte) block.Value {
	return levelValues[semconv.GetLevel(storedValue.Int, storedValue.Bytes)]
}

func normalizeLevel(text string) (block.Value, error) {
	level := semconv.ParseLevel([]byte(text))
	if level == semconv.LevelUnknown {
		return null, fmt.Errorf("%w; the fields severity_text and severity_number have the values as sent",
			newNameError(text, []string{"trace", "debug", "info", "warn", "error", "fatal"}))
	}
	return levelValues[level], nil
}

// normalizeLiterals applies the normalizeFunc of the field, and turns a comparison of levels into a list of them.
func (p *Predicate) normalizeLiterals() error {
	p.Literals = slices.Clone(p.Literals)
	for index, literal := range p.Literals {
		switch {
		case isNull(&literal):
		case p.field.normalize != nil && (!p.isComparison || p.Field == fieldSeverity):
			normalValue, err := p.field.normalize(strings.TrimSpace(literal.String()))
			if err != nil {
				return p.newError("has an invalid value: " + err.Error())
			}
			p.Literals[index] = normalValue
		case p.field.format == formatName:
			return p.newError("is not supported, because the values have no order: use =, != or in")
		case literal.Type != block.String && (p.field.format == formatText || p.field.format == formatID):
			return p.newError("needs a string, not value=" + literal.String())
		case literal.Type == block.Bool && p.field.format != formatAny:
			return p.newError("needs a number, not value=" + literal.String())
		}
	}
	if p.isComparison && p.Field == fieldSeverity && !isNull(&p.Literals[0]) {
		bound := semconv.ParseLevel(p.Literals[0].Bytes)
		p.Literals = nil
		for order, levels := range [][]block.Value{levelValues[1:bound], {levelValues[bound]}, levelValues[bound+1:]} {
			if p.acceptedOrders[order] {
				p.Literals = append(p.Literals, levels...)
			}
		}
		p.Op, p.isComparison, p.acceptedOrders = OpIn, false, [3]bool{1: true}
	}
	return nil
}
