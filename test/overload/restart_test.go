package overload

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/waittest"
)

// More users than the initial limit of analyses keep investigating while senders deliver their backlog.
func TestClusterRecoversFromRestartsOfAllNodesUnderLoad(t *testing.T) {
	const userCount, restartCount, recoveryTimeout = 48, 2, 3 * time.Minute
	options := devcluster.Options{NodeCount: 3, Environment: []string{"GOMAXPROCS=1"}}
	cluster, connection := devclustertest.Start(t, options, fmt.Sprintf("node: {memory_bytes: %d}", budgetBytes))
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	times := model.TimeRange{Start: time.Now().Add(-time.Minute).UnixNano(), End: time.Now().Add(time.Hour).UnixNano()}
	runner := mustSucceed(loadgen.NewRunner(mustSucceed(loadgen.NewFleet(loadgen.Config{Scale: 0.0005})), loadgen.RunOptions{
		Client:          client.Options{URLs: cluster.ListURLs(), RetryTimeout: recoveryTimeout},
		GenerateOptions: loadgen.GenerateOptions{Times: times, ConstantRate: true},
	}))
	runResult := make(chan error, 1)
	tasks.Go(func() { runResult <- runner.Run(ctx) })

	var answerCount atomic.Int64
	userContext, stopUsers := context.WithCancel(ctx)
	defer stopUsers()
	for range userCount {
		tasks.Go(func() {
			for admission.Sleep(userContext, time.Second) == nil {
				_, err := connection.Investigate(userContext, client.InvestigationRequest{})
				if err == nil {
					answerCount.Add(1)
				} else if userContext.Err() == nil { // The client repeats each retryable failure.
					t.Errorf("an investigation has failed with error=%v", err)
					return
				}
			}
		})
	}
	for index := range restartCount + 1 {
		if index > 0 {
			for _, node := range cluster.Nodes {
				node.Kill()
			}
			for _, node := range cluster.Nodes {
				if err := node.Start(); err != nil {
					t.Fatal(err)
				}
			}
		}
		// Each user can have had one answer on its way.
		expectedCount := answerCount.Load() + userCount + 1
		waittest.WaitForSuccess(t, recoveryTimeout, func() error {
			if count := answerCount.Load(); count < expectedCount {
				return fmt.Errorf("answer_count=%d after restart_count=%d, expected %d", count, index, expectedCount)
			}
			return nil
		})
	}
	stopUsers()
	runner.Stop()
	if err := errors.Join(<-runResult, runner.VerifyCounts(ctx)); err != nil {
		t.Fatal(err)
	}
	for _, nodeURL := range cluster.ListURLs() {
		member := mustSucceed(client.New(client.Options{URLs: []string{nodeURL}}))
		defer member.Close()
		waittest.WaitForSuccess(t, recoveryTimeout, func() error {
			if count := sumMetrics(ctx, member)["epochstore_rollup_incomplete_partitions"]; count > 0 {
				return fmt.Errorf("url=%s has incomplete_partitions=%.0f", nodeURL, count)
			}
			return nil
		})
	}
}
