package promquery

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
)

// A part that overlaps a bound of the range is read until each class of runs has a hit. A memtable is read whole.
func TestListingsOfPartialRangesEqualThoseOfMemtables(t *testing.T) {
	keys := []string{
		"service", "host", "scope", "scope_version", "scope.team", "unit", "resource.team", "resource.job",
		"resource.service.instance.id", "attr.team", "attr.job", "attr.instance", "attr.host.name", "attr.le",
		"attr.exported_job", "attr.otel_scope_name", "attr.__replica__",
	}
	names := []string{
		nameLabel, "job", "instance", "host_name", "team", "le", "exported_job", "exported_instance",
		"exported_host_name", "exported_le", "otel_scope_name", "otel_scope_team", "exported_otel_scope_name",
		"service_name", "__unit__", "__type__", "__temporality__", "__replica__",
	}
	for seed := range 25 * *differentialSeedCount {
		random := rand.New(rand.NewPCG(seed, 13))
		var rows []blocktest.Row
		drawnKeys := []string{"name"}
		for _, index := range random.Perm(len(keys))[:4] {
			drawnKeys = append(drawnKeys, keys[index])
		}
		for range 12 {
			template := blocktest.Row{"remote_write": random.IntN(4) == 0, "kind": block.Sum,
				"temporality": []block.Temporality{block.Delta, block.Cumulative}[random.IntN(2)]}
			for _, key := range drawnKeys {
				if value := []string{"", "a", "b", "c"}[random.IntN(4)]; value != "" {
					template[key] = value
				}
			}
			startSeconds := 60 * random.IntN(5)
			rows = append(rows, buildCounter(template, 1, startSeconds, startSeconds+90)...)
		}
		source, flushed, merged := blocktest.Build(testTenant, model.Metrics, rows...), newTestStore(), newTestStore()
		if err := errors.Join(flushed.AddPart(false, source),
			merged.AddMergedParts(part.SeriesLayout, source)); err != nil {
			t.Fatal(err)
		}
		engines := []*Engine{newTestEngine(newTestStore(source)), newTestEngine(flushed), newTestEngine(merged)}
		for _, name := range names {
			for _, matchers := range [][]*labels.Matcher{nil, {labels.MustNewMatcher(labels.MatchNotEqual, "team", "a")}} {
				selection := Selection{Start: 100_000, End: 200_000, Selectors: [][]*labels.Matcher{matchers}}
				var expected []string
				for index, engine := range engines {
					actual, err := newTestReader(engine).ListLabelValues(t.Context(), selection, name)
					if index == 0 {
						expected = actual
					}
					if err != nil || !slices.Equal(actual, expected) {
						t.Errorf("seed=%d engine_index=%d keys=%v name=%s matchers=%v: values=%q err=%v, expected %q",
							seed, index, drawnKeys, name, matchers, actual, err, expected)
					}
				}
			}
		}
	}
}
