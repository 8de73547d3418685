package logql

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

func buildFields(fieldCount int) map[string]any {
	fields := map[string]any{}
	for index := range fieldCount {
		fields[fmt.Sprint("f", index)] = "v"
	}
	return fields
}

func readLabels(ctx context.Context, attribute any) (labels []Label, err error) {
	defer admission.RecoverPanic(&err)
	source := blocktest.Build("tenant", model.Logs, blocktest.Row{"time": 1, "service": "api", "attr.cart": attribute})
	reader := newLineReader(ctx, source, &demand{needsMetadata: true})
	defer reader.close()
	return reader.readLine(0).labels, nil
}

func TestLineWithManyAttributesObservesCancellation(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if labels, err := readLabels(ctx, buildFields(5000)); err != nil || len(labels) < 5000 {
		t.Errorf("label_count=%d err=%v, expected 5000 attributes", len(labels), err)
	}
	cancel()
	if _, err := readLabels(ctx, buildFields(5000)); !errors.Is(err, context.Canceled) {
		t.Errorf("err=%v, expected context.Canceled", err)
	}
}

func TestFlattenedNamesAreBounded(t *testing.T) {
	longKey := strings.Repeat("k", 100*maxNameBytes)
	labels, err := readLabels(t.Context(), map[string]any{longKey: buildFields(100), "short": "v"})
	object, _ := parseObject(`{"` + longKey + `":{"a":1,"b":2},"short":"v"}`)
	visitJSON(object, func(name, value string) { labels = append(labels, Label{Name: name, Value: value}) })
	if err != nil || getLabel(labels, "cart_short") != "v" || getLabel(labels, "short") != "v" {
		t.Errorf("err=%v, or a label with a short name is missing", err)
	}
	for _, label := range labels {
		if len(label.Name) > maxNameBytes {
			t.Fatalf("name_bytes=%d, expected at most %d", len(label.Name), maxNameBytes)
		}
	}
}
