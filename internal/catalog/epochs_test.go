package catalog

import (
	"testing"
	"time"
)

func TestBackwardClockStepKeepsTheAgeOfAnUnreachableShard(t *testing.T) {
	const offset, outageDuration = -3 * time.Hour, 20 * time.Second
	f := newFixture(t)
	f.seal(time.Second, ShardReport{Shard: 0, ReportedAt: testStartTime},
		ShardReport{Shard: 1, ReportedAt: testStartTime})
	for range outageDuration / time.Second {
		wallTime := f.getTrueTime() + int64(time.Second+offset)
		f.mustApply(Command{Seal: &SealCommand{
			WallTime: wallTime, Elapsed: time.Second, Shards: []ShardReport{{Shard: 0, ReportedAt: wallTime}},
		}})
	}
	epoch := f.state.GetNewestEpoch()
	if age := time.Duration(epoch.SealedAt - epoch.ReportedAt[1]); age < outageDuration || !epoch.IsRecovering() {
		t.Errorf("report_age=%s is_recovering=%t, expected %s and true", age, epoch.IsRecovering(), outageDuration)
	}
}
