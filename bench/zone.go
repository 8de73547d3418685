package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/devcluster"
)

const (
	zoneCase  = "zone"
	zoneCount = 3
)

// zoneBenchmark measures users before, during and after the outage of the first of zoneCount zones.
type zoneBenchmark struct {
	*mainJob
	processorCount                                    int
	healthyDuration, outageDuration, recoveryDuration time.Duration
	killsNodes                                        bool
}

func newZoneCommand() *cobra.Command {
	b := &zoneBenchmark{mainJob: &mainJob{
		cases: []string{zoneCase}, results: mainJobResults{Rounds: map[string][]round{}},
	}}
	b.zone = b
	command := &cobra.Command{
		Use:   zoneCase,
		Short: "Measure investigations under live ingest while one of three zones fails and returns",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("nodes") {
				b.options.NodeCount = 3 * zoneCount
			}
			if err := b.load.plan(); err != nil {
				return err
			}
			if len(b.load.clientOptions.URLs) > 0 {
				return errors.New("--url is not supported, because the benchmark stops nodes")
			}
			err := b.run(func() error {
				b.assignZones()
				return b.runOnLocalCluster(command.Context())
			})
			b.results.printTable()
			return errors.Join(err, b.results.checkAnswers(), writeJSONFile(b.outputFile, &b.results))
		},
	}
	flags := command.Flags()
	b.register(flags)
	flags.Lookup("nodes").DefValue = fmt.Sprint(3 * zoneCount)
	b.load.register(flags)
	flags.IntVar(&b.processorCount, "processors", 2, "GOMAXPROCS of each node")
	flags.IntVar(&b.requestCount, "users", 200, "users who each ask about every 10 s")
	flags.BoolVar(&b.killsNodes, "kill", false, "kill and restart the zone's nodes instead of pausing them")
	flags.DurationVar(&b.warmup, "warmup", 30*time.Second, "live ingest before the first request")
	flags.DurationVar(&b.healthyDuration, "healthy", time.Minute, "time before the outage")
	flags.DurationVar(&b.outageDuration, "outage", 3*time.Minute, "length of the outage")
	flags.DurationVar(&b.recoveryDuration, "recovery", 2*time.Minute, "time after the outage")
	flags.DurationVar(&b.reportPeriod, "period", 10*time.Second, "time that each figure covers")
	return command
}

func (b *zoneBenchmark) assignZones() {
	pinNodes := b.options.BeforeStart
	b.options.BeforeStart = func(cluster *devcluster.Cluster) error {
		for index, node := range cluster.Nodes {
			node.Argv = append(node.Argv, "--zone", fmt.Sprint("zone-", index%zoneCount))
			node.Environment = append(slices.Clip(node.Environment), fmt.Sprint("GOMAXPROCS=", b.processorCount))
		}
		if pinNodes == nil {
			return nil
		}
		return pinNodes(cluster)
	}
}

// divideNodes returns the nodes of the zone that fails, and the URLs of the others, to which a load balancer sends.
func (b *zoneBenchmark) divideNodes() (failingNodes []*devcluster.Process, survivingURLs []string) {
	for index, node := range b.cluster.Nodes {
		if index%zoneCount == 0 {
			failingNodes = append(failingNodes, node)
		} else {
			survivingURLs = append(survivingURLs, node.URL)
		}
	}
	return failingNodes, survivingURLs
}

// measurePhases begins each phase on time, whether or not the requests of the previous one are answered.
func (b *zoneBenchmark) measurePhases(ctx context.Context) (err error) {
	var users errgroup.Group
	runPhase := func(name string, duration time.Duration) {
		log.Printf("phase=%s begins", name)
		users.Go(func() error { return b.runUsers(ctx, name, duration, userMix{userCount: b.requestCount}) })
		_ = admission.Sleep(ctx, duration) // runUsers returns the error of ctx.
	}
	failingNodes, _ := b.divideNodes()
	runPhase("healthy", b.healthyDuration)
	for _, node := range failingNodes {
		if b.killsNodes {
			node.Kill()
		} else {
			node.SendSignal(syscall.SIGSTOP)
		}
	}
	runPhase("outage", b.outageDuration)
	for _, node := range failingNodes {
		if b.killsNodes {
			err = errors.Join(err, node.Start())
		} else {
			node.SendSignal(syscall.SIGCONT)
		}
	}
	runPhase("recovery", b.recoveryDuration)
	return errors.Join(err, users.Wait())
}
