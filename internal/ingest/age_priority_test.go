package ingest

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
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

func TestOldBatchThatAQueueRefusesIsRetriedSoon(t *testing.T) {
	var priority agePriority
	old := batchAge{isKnown: true, age: time.Minute, lag: time.Minute}
	refusal := model.AsError(priority.scheduleQueueRetry("tenant", old, admission.IngestQueueLimits.NewRefusal("tenant", time.Second)))
	if refusal.Code != model.CodeRateLimited || !refusal.HasJitter || refusal.RetryAfter > minRetryAfter+baseRetryJitter {
		t.Errorf("refusal=%+v, expected a retry within %s", refusal, minRetryAfter+baseRetryJitter)
	}
	rateRefusal := &model.Error{Code: model.CodeRateLimited, RetryAfter: time.Minute}
	if delay := model.AsError(priority.scheduleQueueRetry("tenant", old, rateRefusal)).RetryAfter; delay != time.Minute {
		t.Errorf("the refusal of a configured rate has retry_after=%s, expected 1m", delay)
	}
}

const simulatedSenderCount, simulatedInterval, simulatedDuration = 2000, 5 * time.Second, 4 * time.Minute

// simulatedSender sends one batch for each simulatedInterval, in sequence, and ownDelay after its watermark at the earliest.
type simulatedSender struct{ watermark, nextAttempt, ownDelay, maxAdmissionDelay time.Duration }

// simulatedLeader commits capacityRatio of the load from a queue.
type simulatedLeader struct {
	capacityRatio float64
	stallDuration time.Duration // Added to the queue's delay every 10 s.

	idleTime                    time.Duration
	attemptCount, admittedCount int
}

// runSenders returns the senders after simulatedDuration. The first lateCount have an ownDelay of 35 s. They round
// Retry-After up to seconds, as HTTP does.
func (l *simulatedLeader) runSenders(lateCount int) []simulatedSender {
	const tick = 10 * time.Millisecond
	var priority agePriority
	var queueDelay time.Duration
	random, senders := rand.New(rand.NewPCG(1, 1)), make([]simulatedSender, simulatedSenderCount)
	for index := range senders {
		sender := &senders[index]
		if index < lateCount {
			sender.ownDelay = 35 * time.Second
		}
		sender.nextAttempt = time.Duration(random.Int64N(int64(simulatedInterval)))
		sender.watermark = sender.nextAttempt - sender.ownDelay
	}
	for now := time.Duration(0); now < simulatedDuration; now += tick {
		l.idleTime, queueDelay = l.idleTime+max(tick-queueDelay, 0), max(queueDelay-tick, 0)
		if now%(10*time.Second) == 0 {
			queueDelay += l.stallDuration
		}
		firstIndex := random.IntN(len(senders)) // Within a tick, the earlier attempts meet a shorter queue.
		for offset := range senders {
			sender := &senders[(firstIndex+offset)%len(senders)]
			if sender.nextAttempt > now {
				continue
			}
			l.attemptCount++
			batch := batchAge{isKnown: true, age: now - sender.watermark, lag: now - sender.watermark}
			if err := priority.admitBatch("tenant", batch, measureQueuePressure("tenant", queueDelay)); err != nil {
				sender.nextAttempt = now + (model.AsError(err).RetryAfter + time.Second).Truncate(time.Second)
				continue
			}
			l.admittedCount++
			queueDelay += time.Duration(float64(simulatedInterval) / simulatedSenderCount / l.capacityRatio)
			sender.maxAdmissionDelay = max(sender.maxAdmissionDelay, batch.age-sender.ownDelay)
			sender.watermark += simulatedInterval
			sender.nextAttempt = max(sender.watermark+sender.ownDelay, now+queueDelay)
		}
	}
	return senders
}

func TestDeficitDelaysAllSendersEqually(t *testing.T) {
	for _, capacityRatio := range []float64{0.93, 0.6} {
		leader := simulatedLeader{capacityRatio: capacityRatio}
		var maxLag, meanLag time.Duration
		for _, sender := range leader.runSenders(0) {
			lag := simulatedDuration - sender.watermark
			maxLag, meanLag = max(maxLag, lag), meanLag+lag/simulatedSenderCount
		}
		attemptsPerBatch := float64(leader.attemptCount) / float64(leader.admittedCount)
		t.Logf("capacity_ratio=%v: max_lag=%s mean_lag=%s idle_time=%s attempts_per_batch=%.2f",
			capacityRatio, maxLag, meanLag, leader.idleTime, attemptsPerBatch)
		if maxLag > meanLag+ageSpread+simulatedInterval || leader.idleTime > simulatedDuration/100 || attemptsPerBatch > 2.5 {
			t.Errorf("capacity_ratio=%v: expected equal lags, no idle time and few attempts", capacityRatio)
		}
	}
}

// The leader has spare capacity, and only its stalls cause pressure.
func TestLateSendersDoNotDelayPunctualOnes(t *testing.T) {
	for _, lateCount := range []int{simulatedSenderCount / 7, simulatedSenderCount * 2 / 3} {
		leader := simulatedLeader{capacityRatio: 1.5, stallDuration: 700 * time.Millisecond}
		var maxDelay time.Duration
		for _, sender := range leader.runSenders(lateCount)[lateCount:] {
			maxDelay = max(maxDelay, sender.maxAdmissionDelay)
		}
		t.Logf("late_count=%d: max_delay=%s refusal_count=%d", lateCount, maxDelay, leader.attemptCount-leader.admittedCount)
		if maxDelay > ageSpread {
			t.Errorf("late_count=%d: a punctual sender had max_delay=%s, expected at most %s", lateCount, maxDelay, ageSpread)
		}
	}
}
