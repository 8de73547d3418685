package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/progress"
)

func TestReplacedOriginIsForgottenWithoutAMarker(t *testing.T) {
	const age = 2 * longIdleTime
	builder := progress.NewBuilder()
	for instance, times := range map[string][]time.Duration{"old": {0, time.Hour}, "new": {time.Hour, age}} {
		for _, at := range times {
			builder.Add(&progress.Origin{
				Service: []byte("ledger"), Instance: []byte(instance),
				Progress: progress.New(int64(at), int64(at), progress.ToTick(at)),
			})
		}
	}
	table := NewTable().Advance([]*Header{{
		Index: 1, Stream: testStream, ReceiveTime: int64(age), Delivery: progress.ToTick(age), Origins: builder.Finish(),
	}}, 1)
	command := planSpill(table, int64(age), progress.ToTick(age), 100, true)
	if command == nil {
		t.Fatal("planSpill() = nil, expected the removal of the old instance")
	}
	var violation error
	if len(command.Transfers) > 0 {
		violation = fmt.Errorf("transfers=%+v mark an origin that its successor had ended", command.Transfers)
	}
	knownbugtest.ExpectFailure(t, "replaced_origins_are_reported_as_forgotten", violation)
}
