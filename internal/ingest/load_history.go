package ingest

import (
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/wire"
)

// Senders burst when a leader fails. It therefore keeps telling the other voters what load is normal, so that its
// successor does not learn that from the burst.

const (
	historyMethod   = "ingest.load_history"
	historyInterval = 2 * time.Second
	historyLifetime = 10 * time.Minute
	// minSharedRate omits the tenants whose guaranteed rate hardly depends on their history.
	minSharedRate = minGuaranteedRate / guaranteedRateFactor / 4
)

// loadHistory is what the burstLimiter of a shard has learned.
type loadHistory struct {
	Shard            model.ShardID      `cbor:"1,keyasint"`
	Term             uint64             `cbor:"2,keyasint"`
	Age              time.Duration      `cbor:"3,keyasint"` // Since the learning began.
	BaselineSeconds  float64            `cbor:"4,keyasint"`
	BaselineCount    int                `cbor:"5,keyasint"`
	EstablishedRates map[string]float64 `cbor:"6,keyasint"`
}

// takeHistory returns the state of the limiter once in each historyInterval, and otherwise nil.
func (l *burstLimiter) takeHistory(shard model.ShardID) *loadHistory {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, baselineCount := time.Now(), l.baselines[0].count+l.baselines[1].count
	if now.Sub(l.historyTime) < historyInterval || l.baselineSeconds == 0 {
		return nil
	}
	history := &loadHistory{shard, l.term, now.Sub(l.termStart), l.baselineSeconds, baselineCount, map[string]float64{}}
	for tenant, rate := range l.tenants {
		if rate.established >= minSharedRate {
			history.EstablishedRates[tenant] = rate.established
		}
	}
	l.history, l.historyTime = history, now
	return history
}

func (l *burstLimiter) addHistory(history *loadHistory) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.history == nil || history.Term >= l.history.Term || time.Since(l.historyTime) > historyLifetime {
		l.history, l.historyTime = history, time.Now()
	}
}

func (l *burstLimiter) getRecentHistory() *loadHistory {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.historyTime) > historyLifetime {
		return nil
	}
	return l.history
}

// resumeHistoryLocked continues a recent history in a new term.
func (l *burstLimiter) resumeHistoryLocked(now time.Time) {
	if l.history == nil || now.Sub(l.historyTime) > historyLifetime {
		return
	}
	l.termStart = now.Add(-l.history.Age)
	for tenant, rate := range l.history.EstablishedRates {
		l.tenants[tenant] = &tenantRate{recent: rate, average: rate, established: rate}
	}
	baseline := &l.baselines[1]
	for baseline.count < min(l.history.BaselineCount, baselineGenerationSamples) {
		baseline.seconds.Add(l.history.BaselineSeconds)
		baseline.count++
	}
}

// shareHistoryIfDue follows a commit in shard.
func (s *Service) shareHistoryIfDue(shard model.ShardID, window *congestionWindow) {
	history, state := window.bursts.takeHistory(shard), s.options.Catalog
	if history == nil || state.GetShard(shard) == nil {
		return
	}
	message := wire.Marshal(history)
	for _, id := range state.GetShard(shard).Voters {
		if node := state.GetNode(id); node != nil && node.Up && id != s.options.Transport.Self().ID {
			_ = s.options.Transport.Send(node.Peer, rpc.Control, historyMethod, message) // The next one supersedes it.
		}
	}
}

func (s *Service) handleHistory(_ model.Peer, message []byte) {
	var history loadHistory
	if wire.Unmarshal(message, &history) == nil {
		s.getWindow(history.Shard).bursts.addHistory(&history)
	}
}
