package promquery

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/query/dispatch"
)

const (
	hourMillis      = 3_600_000
	storedHourCount = 6
)

// drawLongCounters returns the rows of the even and of the odd half hours. Each host has its own kind of irregularity.
func drawLongCounters(random *rand.Rand) (rows [2][]blocktest.Row) {
	for host := range 8 {
		total := 0.0
		for seconds := 0; seconds < storedHourCount*3600; seconds += 15 {
			total += float64(random.IntN(1 << 30))
			row := blocktest.Row{
				"time": seconds*1e9 + host%3*499_999_999, "host": fmt.Sprint("h", host), "name": "sent_total",
				"value": total, "remote_write": true,
			}
			switch isRare := random.IntN(400) == 0; {
			case host == 1:
				row["value"] = int64(total)
			case host == 2 && isRare:
				total = 0
			case host == 3 && isRare:
				row["value"] = []float64{math.NaN(), staleMarker}[seconds%2]
			case host == 4 && isRare:
				row["flags"] = block.FlagNoRecordedValue
			case host == 5 && isRare:
				seconds += 15 * random.IntN(300)
			case host == 6 && isRare:
				row["value"] = int64(total)
			}
			rows[seconds/1800%2] = append(rows[seconds/1800%2], row)
		}
	}
	return rows
}

func TestStoredDigestsGiveTheResultsOfSamples(t *testing.T) {
	for seed := range *differentialSeedCount {
		random := rand.New(rand.NewPCG(seed, 3))
		rows := drawLongCounters(random)
		even, odd := blocktest.Build(testTenant, model.Metrics, rows[0]...),
			blocktest.Build(testTenant, model.Metrics, rows[1]...)
		whole, alternating := newTestStore(), newTestStore()
		if err := errors.Join(whole.AddMergedParts(part.TimedSeriesLayout, even, odd),
			alternating.AddMergedParts(part.SeriesLayout, even),
			alternating.AddMergedParts(part.OriginLayout, odd)); err != nil {
			t.Fatal(err)
		}
		reference, engines := newTestEngine(newTestStore(even, odd)),
			[]*Engine{newTestEngine(whole), newTestEngine(alternating)}
		drawMillis := func(maxHourCount int64) int64 { // Mostly whole hours, and otherwise close to them.
			return (1+random.Int64N(maxHourCount))*hourMillis + []int64{0, 0, 0, 0, -1, 1, 499, 60_000}[random.IntN(8)]
		}
		for index := range 150 {
			text := fmt.Sprintf("sum by (instance, host_name) (%s(sent_total[%dms]))",
				[]string{"rate", "increase"}[index%2], drawMillis(6))
			steps := Steps{Start: drawMillis(storedHourCount + 1)}
			if steps.End = steps.Start; index%3 > 0 {
				steps.Interval = drawMillis(2)
				steps.Start -= 3 * steps.Interval
			}
			expected, _ := evaluateInstant(t, reference, text, steps, true)
			for engineIndex, engine := range engines {
				if actual, _ := evaluateInstant(t, engine, text, steps, false); actual != expected {
					t.Fatalf("seed=%d: %s at %+v on engine_index=%d is\n%s\nexpected\n%s",
						seed, text, steps, engineIndex, actual, expected)
				}
			}
		}
		for engineIndex, engine := range engines {
			var statistics dispatch.Statistics
			_, _, err := newTestReader(engine).Evaluate(dispatch.WithStatistics(t.Context(), &statistics),
				"max(rate(sent_total[1h]))",
				Steps{Start: hourMillis, End: storedHourCount * hourMillis, Interval: hourMillis}, 0)
			rowCount := int64(even.RowCount + odd.RowCount)
			if scannedCount := statistics.Get(dispatch.CounterScannedRows); err != nil || scannedCount > rowCount/2 {
				t.Errorf("seed=%d engine_index=%d: err=%v scanned_row_count=%d, expected at most half of %d",
					seed, engineIndex, err, scannedCount, rowCount)
			}
		}
	}
}

// A response that is full leaves no block unread of which it has digests, so each row still counts once.
func TestSmallResponsesHaveEachDigestOnce(t *testing.T) {
	rows := drawLongCounters(rand.New(rand.NewPCG(1, 3)))
	store := newTestStore()
	if err := store.AddMergedParts(part.SeriesLayout,
		blocktest.Build(testTenant, model.Metrics, slices.Concat(rows[:]...)...)); err != nil {
		t.Fatal(err)
	}
	countSamples := func(responseBytes int64) (sampleCount int) {
		reader := newTestReader(newTestEngine(store))
		matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, nameLabel, "sent_total")}
		requests := reader.newScanRequests([][]*labels.Matcher{matchers}, 0, storedHourCount*hourMillis,
			selectorArgument{Reduction: reduceToDigests})
		requests[0].ResponseBytes = responseBytes
		chunks, _, err := reader.scanChunks(t.Context(), requests)
		var segments []segment
		for index := 0; err == nil && index < len(chunks); index++ {
			_, data := splitDigest(&chunks[index])
			segments, err = appendDecodedSegments(segments, data, 1)
		}
		if err != nil {
			t.Fatal(err)
		}
		for _, current := range segments {
			sampleCount += current.sampleCount
		}
		return sampleCount
	}
	if actual, expected := countSamples(1), countSamples(0); actual != expected {
		t.Errorf("sample_count=%d in responses of one byte, expected %d", actual, expected)
	}
}

func TestLiteralExpressionSelectsTheServicesOfItsJob(t *testing.T) {
	for pattern, expected := range map[string]string{"api": "api", `shop\.api`: "shop.api", "api|web": "",
		"(?i)api": "", "api.*": ""} {
		matcher := labels.MustNewMatcher(labels.MatchRegexp, jobLabel, pattern)
		if actual := findJob([]*labels.Matcher{matcher}); actual != expected {
			t.Errorf("pattern=%q: job=%q, expected %q", pattern, actual, expected)
		}
	}
}
