package shard

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/rpc"
)

func TestFactEndsAStreamWhoseFirstBatchFollowsIt(t *testing.T) {
	const leaseTime = time.Hour
	now := time.Now()
	endTime := now.Add(-10 * time.Minute).UnixNano()
	ended := progress.Fact{Name: []byte(testStream.Source), Kind: progress.FactEnded, Time: endTime}
	running := progress.Fact{Name: ended.Name, Kind: progress.FactRunning, Time: endTime + 1}
	for name, testCase := range map[string]struct {
		facts           []progress.Fact
		change          func(*Stream)
		expectedEndTime int64
	}{
		"its records precede the end": {[]progress.Fact{ended}, func(*Stream) {}, endTime},
		"no fact":                     {nil, func(*Stream) {}, 0},
		"it runs again":               {[]progress.Fact{ended, running}, func(*Stream) {}, 0},
		"it has later records":        {[]progress.Fact{ended}, func(s *Stream) { s.NewestRecordTime += int64(time.Minute) }, 0},
		"it has only a watermark":     {[]progress.Fact{ended}, func(s *Stream) { s.NewestRecordTime, s.Services = 0, nil }, 0},
		"it still delivers":           {[]progress.Fact{ended}, func(s *Stream) { s.Delivery = progress.ToTick(2 * leaseTime) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f, builder := newSpreadFixture(t), progress.NewBuilder()
			rpc.Register(f.transport, newerOriginsMethod, f.manager.handleNewerOrigins)
			builder.AddFact(progress.Fact{Name: []byte("another source"), Kind: progress.FactEnded, Time: endTime}, 1)
			for _, fact := range testCase.facts {
				builder.AddFact(fact, 1)
			}
			leader, stream := f.leader.replica, &Stream{
				Key: testStream, IsDeclared: true, Delivery: 2, Watermark: endTime, NewestRecordTime: endTime,
				Services: []ServiceProgress{{"checkout", endTime}},
			}
			testCase.change(stream)
			idleKey := testStream
			idleKey.Signal = model.Traces
			leader.base.Streams[testStream], leader.base.Streams[idleKey] = stream, &Stream{Key: idleKey, IsDeclared: true, Delivery: 2}
			leader.base.Transferred[model.StreamKey{Tenant: testTenant, Signal: model.Metrics}] = newRunList(1, builder.Finish())
			f.applyCommand(catalog.Command{Seal: &catalog.SealCommand{WallTime: now.UnixNano(), Elapsed: leaseTime}})
			f.leader.followCatalog()
			f.manager.clock.update(now, leaseTime)
			if err := leader.maintainTable(t.Context(), now); err != nil {
				t.Fatal(err)
			}
			table := leader.base.Advance(leader.headers, leader.table.Index)
			for _, key := range []model.StreamKey{testStream, idleKey} {
				if actual := table.Streams[key].EndTime; actual != testCase.expectedEndTime {
					t.Errorf("stream=%+v has end_time=%d, expected %d", key, actual, testCase.expectedEndTime)
				}
			}
		})
	}
}
