package promquery

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/wire"
)

func TestExemplarIsFoundByItsOwnTime(t *testing.T) {
	const exemplarTime = 2 * time.Hour
	checkExemplar := func(delay time.Duration) error {
		engine := newRowEngine([]blocktest.Row{{
			"time": int(exemplarTime + delay), "name": "m", "value": 1,
			block.ColumnExtra: wire.AppendDelimitedField(nil, 5, wire.AppendFixed64Field(nil, 2, uint64(exemplarTime))),
		}})
		results, err := newTestReader(engine).ListExemplars(t.Context(), Selection{
			Start: exemplarTime.Milliseconds(), End: exemplarTime.Milliseconds(),
			Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, nameLabel, "m")}},
		})
		if err != nil {
			t.Fatal(err)
		} else if len(results) != 1 {
			return fmt.Errorf("delay=%s: results=%v, expected one series", delay, results)
		}
		return nil
	}
	for _, delay := range []time.Duration{-time.Minute, 9 * time.Minute, time.Hour} {
		if err := checkExemplar(delay); err != nil {
			t.Error(err)
		}
	}
	knownbugtest.ExpectFailure(t, "exemplar_far_from_its_point_is_omitted", checkExemplar(2*time.Hour))
}
