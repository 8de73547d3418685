package templates

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"regexp"
	"regexp/syntax"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/internal/admission"
)

const (
	chargeFunction, chargeCallFunction = "_charge", "_chargeCall"

	// maxProcessedBytes limits the sum of the sizes of all values that one expansion reads or computes.
	maxProcessedBytes = 8 << 20
	// valueBytes is added to the size of each value, so the budget also limits the steps. callBytes limits the stack.
	valueBytes, callBytes = 32, 4 << 10

	maxPatternBytes = 4 << 10
	// maxMatchSteps limits the worst case of one regular expression, which nothing can interrupt, to a few seconds.
	maxMatchSteps = 1 << 29
	// maxPadding is the highest width or precision that fmt accepts.
	maxPadding = 1_000_000
)

// budget is the limit of one expansion.
type budget struct {
	ctx       context.Context
	freeBytes int64
	err       error // The first limit that was exceeded, or the error of ctx.
}

// listFunctions returns the functions that Compile adds, and replacements of those whose result can be far larger than
// their arguments.
func (b *budget) listFunctions() map[string]any {
	return map[string]any{
		chargeFunction: func(value any) (any, error) {
			b.chargeValue(reflect.ValueOf(value))
			return value, b.chargeBytes(0)
		},
		chargeCallFunction: func() (string, error) { return "", b.chargeBytes(callBytes) },
		"printf":           b.formatValues,
		"match":            b.matchPattern,
		"reReplaceAll":     b.replacePattern,
	}
}

func (b *budget) chargeBytes(sizeBytes int64) error {
	if b.freeBytes -= sizeBytes; b.freeBytes < 0 && b.err == nil {
		b.err = fmt.Errorf("a template has read and computed values of more than limit_bytes=%d", maxProcessedBytes)
	}
	b.err = cmp.Or(b.err, admission.Yield(b.ctx))
	return b.err
}

// chargeValue subtracts the size of value, and stops once b.freeBytes is negative.
func (b *budget) chargeValue(value reflect.Value) {
	if b.freeBytes -= valueBytes; b.freeBytes < 0 {
		return
	}
	switch value.Kind() {
	case reflect.String:
		b.freeBytes -= int64(value.Len())
	case reflect.Pointer, reflect.Interface:
		b.chargeValue(value.Elem())
	case reflect.Slice:
		for index := range value.Len() {
			b.chargeValue(value.Index(index))
		}
	case reflect.Struct:
		for _, field := range value.Fields() {
			b.chargeValue(field)
		}
	case reflect.Map:
		for entries := value.MapRange(); entries.Next(); {
			b.chargeValue(entries.Key())
			b.chargeValue(entries.Value())
		}
	}
}

var verbPattern, paddingPattern = regexp.MustCompile(`%[^a-zA-Z%]*`), regexp.MustCompile(`\*|\d+`)

// formatValues is fmt.Sprintf. With explicit indexes, each verb can print all arguments, and it pads each of their elements.
func (b *budget) formatValues(format string, arguments ...any) (string, error) {
	freeBytes := b.freeBytes
	b.chargeValue(reflect.ValueOf(arguments))
	argumentBytes := freeBytes - b.freeBytes
	for _, verb := range verbPattern.FindAllString(format, maxProcessedBytes/valueBytes) {
		var padding int64
		for _, number := range paddingPattern.FindAllString(verb, -1) {
			width, err := strconv.ParseInt(number, 10, 64)
			if err != nil {
				width = maxPadding
			}
			padding = max(padding, min(width, maxPadding))
		}
		b.freeBytes -= argumentBytes + argumentBytes/valueBytes*padding
	}
	if err := b.chargeBytes(0); err != nil {
		return "", err
	}
	return fmt.Sprintf(format, arguments...), nil
}

// compilePattern fails if the pattern can take over maxMatchSteps to scan scannedBytes.
func (b *budget) compilePattern(pattern string, scannedBytes int64) (*regexp.Regexp, error) {
	if len(pattern) > maxPatternBytes {
		b.err = fmt.Errorf("a template has a pattern of size_bytes=%d, above the limit %d", len(pattern), maxPatternBytes)
		return nil, b.err
	}
	parsed, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return nil, err
	}
	program, err := syntax.Compile(parsed.Simplify())
	if err != nil {
		return nil, err
	}
	if scannedBytes > maxMatchSteps/int64(len(program.Inst)) {
		b.err = fmt.Errorf("a template's pattern=%.100q can take over step_count=%d for its text", pattern, maxMatchSteps)
	}
	if err := b.chargeBytes(int64(len(program.Inst)) * valueBytes); err != nil {
		return nil, err
	}
	return regexp.Compile(pattern)
}

func (b *budget) matchPattern(pattern, text string) (bool, error) {
	compiled, err := b.compilePattern(pattern, int64(len(text)))
	return err == nil && compiled.MatchString(text), err
}

// replacePattern assumes a match at each position, whose search scans the rest of text. Each reference to a group repeats
// at most all of text.
func (b *budget) replacePattern(pattern, replacement, text string) (string, error) {
	length := int64(len(text)) + 1
	compiled, err := b.compilePattern(pattern, length*length/2)
	if err == nil {
		err = b.chargeBytes(length * int64(len(replacement)+strings.Count(replacement, "$")))
	}
	if err != nil {
		return "", err
	}
	return compiled.ReplaceAllString(text, replacement), nil
}
