package ingest

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

func TestEstimateAge(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	getTime := func(age time.Duration) int64 { return now.Add(-age).UnixNano() }
	declare := func(age time.Duration) shard.Metadata {
		return shard.Metadata{IsDeclared: true, Watermark: getTime(age)}
	}
	newStream := func(startAge, recordAge time.Duration) *shard.Stream {
		return &shard.Stream{
			StartTime: getTime(startAge), NewestRecordTime: getTime(recordAge), ReceiveTime: getTime(time.Minute),
		}
	}
	const hour, minute = time.Hour, time.Minute
	for _, testCase := range []struct {
		name     string
		metadata shard.Metadata
		stream   *shard.Stream
		expected batchAge
	}{
		{"recent watermark", declare(minute), nil, batchAge{true, false, minute, minute}},
		{"clock that is ahead", declare(-minute), nil, batchAge{true, false, 0, 0}},
		{"lagging live sender", declare(hour), newStream(2*hour, hour), batchAge{true, false, hour, hour}},
		{"first batch of a backfill", declare(hour), nil, batchAge{true, true, hour, hour}},
		{"later batch of a backfill", declare(hour), newStream(10*minute, hour), batchAge{true, true, hour, hour}},
		{"first batch without a watermark", shard.Metadata{}, nil, batchAge{}},
		{"idle sender", shard.Metadata{}, newStream(hour, minute), batchAge{true, false, minute, 0}},
		{"import without watermarks", shard.Metadata{}, newStream(minute, hour), batchAge{true, true, hour, 59 * minute}},
	} {
		if actual := estimateAge(&testCase.metadata, now, func() *shard.Stream { return testCase.stream }); actual != testCase.expected {
			t.Errorf("%s: age=%+v, expected %+v", testCase.name, actual, testCase.expected)
		}
	}
}

func TestBackfillIsRefusedAtAnyPressure(t *testing.T) {
	var priority agePriority
	backfill, current := batchAge{isKnown: true, isBackfill: true, age: time.Hour, lag: time.Hour}, batchAge{isKnown: true}
	for range 10 * lagAveragingCount {
		if err := priority.admitBatch("tenant", backfill, pressure{}); err != nil {
			t.Fatal(err)
		}
	}
	slight := measureQueuePressure("tenant", 2*minQueueDelay)
	backfillCode, currentCode := getCode(priority.admitBatch("tenant", backfill, slight)), getCode(priority.admitBatch("tenant", current, slight))
	if backfillCode != model.CodeRateLimited || currentCode != "" {
		t.Errorf("codes are backfill=%q current=%q, expected a refusal of only the backfill", backfillCode, currentCode)
	}
}

// simulatedSender sends one batch for each 5 s, in sequence.
type simulatedSender struct{ watermark, nextAttempt time.Duration }

// The leader commits capacityRatio of the load from a queue. The senders round Retry-After up to seconds, as HTTP does.
func TestDeficitDelaysAllSendersEqually(t *testing.T) {
	const senderCount, interval, tick, duration = 2000, 5 * time.Second, 10 * time.Millisecond, 4 * time.Minute
	for _, capacityRatio := range []float64{0.93, 0.6} {
		var priority agePriority
		var queueDelay, idleTime time.Duration
		var attemptCount, admittedCount int
		random, senders := rand.New(rand.NewPCG(1, 1)), make([]simulatedSender, senderCount)
		for index := range senders {
			senders[index].watermark = time.Duration(random.Int64N(int64(interval)))
			senders[index].nextAttempt = senders[index].watermark
		}
		for now := time.Duration(0); now < duration; now += tick {
			idleTime, queueDelay = idleTime+max(tick-queueDelay, 0), max(queueDelay-tick, 0)
			firstIndex := random.IntN(senderCount) // Within a tick, the earlier attempts meet a shorter queue.
			for offset := range senders {
				sender := &senders[(firstIndex+offset)%senderCount]
				if sender.nextAttempt > now {
					continue
				}
				attemptCount++
				batch := batchAge{isKnown: true, age: now - sender.watermark, lag: now - sender.watermark}
				if err := priority.admitBatch("tenant", batch, measureQueuePressure("tenant", queueDelay)); err != nil {
					sender.nextAttempt = now + (model.AsError(err).RetryAfter + time.Second).Truncate(time.Second)
					continue
				}
				admittedCount++
				queueDelay += time.Duration(float64(interval) / senderCount / capacityRatio)
				sender.watermark += interval
				sender.nextAttempt = max(sender.watermark, now+queueDelay)
			}
		}
		var maxLag, meanLag time.Duration
		for _, sender := range senders {
			maxLag, meanLag = max(maxLag, duration-sender.watermark), meanLag+(duration-sender.watermark)/senderCount
		}
		attemptsPerBatch := float64(attemptCount) / float64(admittedCount)
		t.Logf("capacity_ratio=%v: max_lag=%s mean_lag=%s idle_time=%s attempts_per_batch=%.2f",
			capacityRatio, maxLag, meanLag, idleTime, attemptsPerBatch)
		if maxLag > meanLag+ageSpread+interval || idleTime > duration/100 || attemptsPerBatch > 2.5 {
			t.Errorf("capacity_ratio=%v: expected equal lags, no idle time and few attempts", capacityRatio)
		}
	}
}
