package cli

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/porttest"
)

func TestOnlyTheLiveTrafficOfTheDemoOutlastsAnOutage(t *testing.T) {
	const outageDuration = 5 * time.Minute
	stoppedCluster := &devcluster.Cluster{Nodes: []*devcluster.Process{{URL: "http://" + porttest.ReserveAddress(t)}}}
	for _, testCase := range []struct {
		name                  string
		endNanos              int64
		shouldExit, isRetried bool
	}{
		{"live traffic", math.MaxInt64, false, true},
		{"live traffic with --exit", math.MaxInt64, true, false},
		{"baseline", 1, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			d := &demo{cluster: stoppedCluster, shouldExit: testCase.shouldExit}
			connection, err := client.New(d.getSenderOptions(testCase.endNanos))
			if err != nil {
				t.Fatal(err)
			}
			defer connection.Close()
			ctx, cancel := context.WithTimeout(t.Context(), outageDuration)
			defer cancel()
			_, err = connection.SendBatch(ctx, client.Batch{StreamKey: client.StreamKey{Signal: client.Logs}, ID: "1"})
			if err == nil || (ctx.Err() != nil) != testCase.isRetried {
				t.Errorf("%s: error=%v context_error=%v, expected is_retried=%t for outage_duration=%s",
					testCase.name, err, ctx.Err(), testCase.isRetried, outageDuration)
			}
		})
	}
}
