package coverage

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

func TestCoveredTimesAgreeWithRules(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawTime := func() int64 { return getTime(60 * random.IntN(12)) }
	afterClosedCount := 0
	for range 50_000 {
		var streams source
		for range 1 + random.IntN(6) {
			stream := &shard.Stream{
				Key:       model.StreamKey{Source: "host", Session: string(rune('a' + random.IntN(2))), Signal: model.Signals[random.IntN(model.SignalCount)]},
				Watermark: drawTime(), ReceiveTime: drawTime(), IsDeclared: random.IntN(2) == 0, IsClosed: random.IntN(2) == 0,
			}
			if random.IntN(4) > 0 {
				stream.Services = []shard.ServiceProgress{{Name: "ledger", FirstTime: min(drawTime(), stream.Watermark), Watermark: stream.Watermark}}
			}
			streams = append(streams, stream)
		}
		start := drawTime()
		check := serviceCheck{service: "ledger", window: model.TimeRange{Start: start, End: start + getTime(60+60*random.IntN(3)) - getTime(0)}}
		covered := streams.getCoveredTimes(check.service)
		if !covered.contains(check.window) {
			continue
		}
		if check.window.End > covered.through {
			afterClosedCount++
		}
		if check.addSource(streams, getTime(800)); !reflect.DeepEqual(check.findings, findings{}) {
			t.Fatalf("covered=%+v contains window=%v, but the rules give findings=%+v", covered, check.window, check.findings)
		}
	}
	if afterClosedCount == 0 {
		t.Error("no window after a closed stream was covered")
	}
}
