package config

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"go.yaml.in/yaml/v3"

	"github.com/epochstore/epochstore/internal/model"
)

// ByteCount is a number of bytes, written as a number or with a unit such as 512MiB.
type ByteCount int64

// ambiguousNumberPattern matches a comma, a point that may separate thousands, and a leading zero, which YAML reads as
// octal.
var ambiguousNumberPattern = regexp.MustCompile(`,|^[1-9]\d{0,2}\.\d{3}($|[^\deE])|^0\d+$`)

// normalizeNode checks the keys of node against target, the type of the setting at path. It rewrites durations, byte
// counts and integers in the form that the YAML decoder reads.
func normalizeNode(node *yaml.Node, target reflect.Type, path string) error {
	if node.Kind == yaml.AliasNode {
		*node = *node.Alias
	}
	if target.Kind() == reflect.Struct || target.Kind() == reflect.Map {
		return normalizeSection(node, target, path)
	}
	var normalize func(string) (string, error)
	switch {
	case target == reflect.TypeFor[time.Duration]():
		normalize = normalizeDuration
	case target == reflect.TypeFor[ByteCount](), strings.HasSuffix(path, "_bytes_per_second"):
		normalize = normalizeByteCount
	case target.Kind() == reflect.Int:
		normalize = normalizeInteger
	case target.Kind() == reflect.Float64:
		normalize = func(text string) (string, error) { return text, nil } // It removes the quotes.
	case target.Kind() == reflect.String && node.Kind == yaml.ScalarNode &&
		(strings.TrimSpace(node.Value) == "" || node.ShortTag() == "!!null"):
		// An unset template variable would otherwise disable keys, TLS or the cold tier.
		return fmt.Errorf("line %d: %s is empty; give it a value or remove the key", node.Line, path)
	default:
		return nil
	}
	value, err := normalize(strings.TrimSpace(node.Value))
	if ambiguousNumberPattern.MatchString(strings.TrimSpace(node.Value)) {
		err = fmt.Errorf("%q is ambiguous; write numbers as 100000, 100_000 or 1.5", node.Value)
	}
	if err != nil {
		return fmt.Errorf("line %d: %s: %w", node.Line, path, err)
	}
	*node = yaml.Node{Kind: yaml.ScalarNode, Value: value, Line: node.Line}
	return nil
}

func normalizeSection(node *yaml.Node, target reflect.Type, path string) error {
	if node.ShortTag() == "!!null" {
		return nil
	}
	// Decoding resolves merge keys and reports repeated keys.
	var entries map[string]yaml.Node
	if node.Kind != yaml.MappingNode {
		return fmt.Errorf(
			`line %d: expected a section of "key: value" entries, with an ordinary space after each colon`,
			node.Line)
	}
	if err := node.Decode(&entries); err != nil {
		return err
	}
	var problems []error
	var content []*yaml.Node
	fields := listFields(target)
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		value, field, keyPath := entries[key], fields[key], strings.TrimPrefix(path+"."+key, ".")
		if target.Kind() == reflect.Map {
			field = target.Elem()
		}
		if field == nil {
			problems = append(problems, fmt.Errorf("line %d: unknown key %q; expected one of %s",
				value.Line, redactValue(keyPath), strings.Join(slices.Sorted(maps.Keys(fields)), ", ")))
			continue
		}
		problems = append(problems, normalizeNode(&value, field, keyPath))
		if (key == "retention" || target == reflect.TypeFor[SignalRetention]()) && value.Value == "0s" { // Other stores read it as unlimited.
			problems = append(problems, fmt.Errorf("line %d: %s=0s must be positive; write 100y to keep all data",
				value.Line, keyPath))
		}
		content = append(content, &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: key}, &value)
	}
	node.Content = content
	return errors.Join(problems...)
}

// redactValue removes what follows a separator in a mistyped key, which can be a secret.
func redactValue(key string) string {
	if index := strings.IndexAny(key, ":= \u00a0"); index >= 0 {
		return key[:index] + ":…"
	}
	return key
}

// listFields returns the type of each key of a struct, or nothing for another kind.
func listFields(target reflect.Type) map[string]reflect.Type {
	fields := map[string]reflect.Type{}
	if target.Kind() == reflect.Struct {
		for _, field := range reflect.VisibleFields(target) {
			if key, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); key != "" && key != "-" {
				fields[key] = field.Type
			}
		}
	}
	return fields
}

func normalizeDuration(text string) (string, error) {
	duration, err := model.ParseDuration(text)
	return duration.String(), err
}

func normalizeInteger(text string) (string, error) {
	number, err := strconv.ParseFloat(strings.ReplaceAll(text, "_", ""), 64)
	if err != nil || number < 0 || number >= math.MaxInt64 || number != math.Trunc(number) {
		return "", fmt.Errorf("%q is not a whole number of at least 0", text)
	}
	return strconv.FormatInt(int64(number), 10), nil
}

func normalizeByteCount(text string) (string, error) {
	if number, err := normalizeInteger(text); err == nil {
		return number, nil
	}
	count, err := humanize.ParseBytes(text)
	if hasUnit := strings.TrimRight(text, "0123456789.") == text; err != nil || !hasUnit || count > math.MaxInt64 {
		return "", fmt.Errorf("%q is not a byte count such as 1000000 or 512MiB", text)
	}
	return strconv.FormatUint(count, 10), nil
}
