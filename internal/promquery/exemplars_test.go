package promquery

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/wire"
)

func TestExemplarIsFoundByItsOwnTime(t *testing.T) {
	const exemplarTime = 2 * time.Hour
	for _, delay := range []time.Duration{-time.Minute, 9 * time.Minute, time.Hour} {
		engine := newRowEngine([]blocktest.Row{{
			"time": int(exemplarTime + delay), "name": "m", "value": 1,
			block.ColumnExtra: wire.AppendDelimitedField(nil, 5, wire.AppendFixed64Field(nil, 2, uint64(exemplarTime))),
		}})
		results, err := newTestReader(engine).ListExemplars(t.Context(), Selection{
			Start: exemplarTime.Milliseconds(), End: exemplarTime.Milliseconds(),
			Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, nameLabel, "m")}},
		})
		if err != nil || len(results) != 1 {
			t.Errorf("delay=%s: results=%v, error=%v; expected one series", delay, results, err)
		}
	}
}
