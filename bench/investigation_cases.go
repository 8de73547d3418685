package main

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
)

const (
	// settleDelay follows a restart, so that the leaders are balanced and the backlog is visible before a round.
	settleDelay = 5 * time.Second
	// killDelay lets the requests reach the node before it is killed.
	killDelay = 20 * time.Millisecond
	// idleDuration is one metrics interval and one step of the rollups.
	idleDuration       = 10 * time.Second
	sustainedUserCount = 1000
	// minQuietDuration is the shortest pause from which the CPU time of ingest is estimated.
	minQuietDuration = time.Second
	wideCase         = "wide"
)

// investigationCases is the default of --cases without --wide-faults. docs/benchmarks.md describes them.
var investigationCases = []string{
	"first", "own", "service", "default", "idle", "cold", "alone", "shifted", "long", "mixed", "symptoms", "users",
	"sustained", "session", "kill",
}

// measureCase runs the rounds of one element of investigationCases.
func (b *mainJob) measureCase(ctx context.Context, name string) error {
	b.isFaultFree.Store(name != "kill")
	defer b.isFaultFree.Store(false)
	ages := b.load.baselineAges
	rounds := roundSeries{name: name, count: b.repeatCount}
	setRequests := func(kind requestKind, baselineAges []time.Duration) {
		rounds.drawRequests = func() []plannedRequest {
			return b.requests.drawRequests(kind, b.requestCount, baselineAges)
		}
	}
	switch name {
	case "first":
		rounds.count = 1
		setRequests(requestOwnWindows, ages)
	case "own":
		rounds.replaysEvidence = true
		setRequests(requestOwnWindows, ages)
	case "service":
		setRequests(requestServiceOnly, nil)
	case "default":
		setRequests(requestDefaultWindows, nil)
	case "mixed":
		rounds.drawRequests = func() []plannedRequest {
			return b.requests.drawMixedRequests(b.requestCount, b.lastRound)
		}
	case "symptoms":
		rounds.drawRequests = func() []plannedRequest { return b.requests.drawUnrelatedSymptoms(b.requestCount) }
	case wideCase:
		return b.measureWideFaults(ctx)
	case "idle":
		return b.measureIdleUsage(ctx)
	case "session":
		return b.measureSessions(ctx)
	case "cold":
		rounds.emptiesCaches = true
		setRequests(requestOwnWindows, ages[len(ages)-1:])
	case "shifted":
		setRequests(requestShiftedWindows, ages)
	case "alone":
		return b.measureSingleRequests(ctx)
	case overloadCase:
		return b.overload.measurePhases(ctx)
	case zoneCase:
		return b.zone.measurePhases(ctx)
	case "long":
		return b.measureLongWindows(ctx)
	case "users", "sustained":
		mix := userMix{userCount: cmp.Or(b.userCount, b.requestCount)}
		if name == "sustained" {
			mix = userMix{userCount: cmp.Or(b.userCount, sustainedUserCount), omitsFleetWideWindows: true}
		}
		defer b.startProfiles(ctx, b.load.clientOptions, name, min(b.usersDuration, 20*time.Second))()
		return b.runUsers(ctx, name, b.usersDuration, mix)
	default:
		return b.measureNodeKills(ctx)
	}
	return b.measureRounds(ctx, rounds)
}

// roundSeries describes the rounds of one row of the results.
type roundSeries struct {
	name            string
	count           int
	emptiesCaches   bool // Of every node, before each round. The kernel's page cache stays.
	replaysEvidence bool // After the last round.
	drawRequests    func() []plannedRequest
}

func (b *mainJob) measureRounds(ctx context.Context, rounds roundSeries) error {
	for index := range rounds.count {
		var err error
		b.lastRound, err = b.measureRound(ctx, rounds, fmt.Sprint(rounds.name, index+1), b.roundInterval)
		if err != nil {
			return err
		}
	}
	if rounds.replaysEvidence {
		return b.verifyEvidence(ctx, b.lastRound)
	}
	return nil
}

// measureRound runs one of rounds after pause.
func (b *mainJob) measureRound(
	ctx context.Context, rounds roundSeries, profileName string, pause time.Duration,
) (round, error) {
	var quietStart clusterSample
	if pause >= minQuietDuration {
		quietStart = b.monitor.scrapeNodes(ctx, machineMetricsPath, roundScrapeTimeout)
	}
	if err := admission.Sleep(ctx, pause); err != nil {
		return round{}, err
	}
	if rounds.emptiesCaches {
		if err := b.emptyCaches(ctx); err != nil {
			return round{}, fmt.Errorf("empty the caches: %w", err)
		}
	}
	defer b.startProfiles(ctx, b.load.clientOptions, profileName, b.roundInterval)()
	if b.profileDirectory != "" {
		time.Sleep(300 * time.Millisecond) // The profilers start in this time.
	}
	options := roundOptions{name: rounds.name, requests: rounds.drawRequests(), quietStart: quietStart}
	return b.runRound(ctx, options), nil
}

// measureIdleUsage measures ingest and background work, without requests.
func (b *mainJob) measureIdleUsage(ctx context.Context) error {
	defer b.startProfiles(ctx, b.load.clientOptions, "idle", idleDuration)()
	for range b.repeatCount {
		getUsage := b.monitor.startUsageMeasurement(ctx, roundScrapeTimeout)
		if err := admission.Sleep(ctx, idleDuration); err != nil {
			return err
		}
		b.results.addRound("idle", round{Usage: getUsage()})
	}
	return nil
}

func (b *mainJob) emptyCaches(ctx context.Context) error {
	return forEachNode(b.load.clientOptions, func(_ int, connection *client.Client) error {
		_, err := connection.Call(ctx, http.MethodDelete, "/api/v1/admin/caches", nil, nil)
		return err
	})
}

func (b *mainJob) measureSingleRequests(ctx context.Context) error {
	for index, name := range []string{"alone, scoped", "alone, fleet-wide"} {
		drawRequests := func() []plannedRequest {
			request := b.requests.drawRequest(requestOwnWindows, index == 1, b.load.baselineAges[:1])
			return []plannedRequest{request}
		}
		rounds := roundSeries{name: name, count: b.repeatCount, emptiesCaches: true, drawRequests: drawRequests}
		if err := b.measureRounds(ctx, rounds); err != nil {
			return err
		}
	}
	return nil
}

func (b *mainJob) measureLongWindows(ctx context.Context) error {
	for _, length := range b.load.longWindows {
		if fault := b.load.findFaultBefore(time.Now().Add(-length * 9 / 10)); fault != nil {
			return fmt.Errorf("the baselines of --long-windows=%s would overlap the incidents, whose onset=%s",
				length, fault.start.Format(time.RFC3339))
		}
		rounds := roundSeries{
			name: fmt.Sprint("long, ", length), count: b.repeatCount, emptiesCaches: true,
			drawRequests: func() []plannedRequest {
				return b.requests.drawLongRequests(b.requestCount, length)
			},
		}
		if err := b.measureRounds(ctx, rounds); err != nil {
			return err
		}
	}
	return nil
}

// measureNodeKills kills a node of a local cluster under each round, which reads one snapshot, and compares the answers
// with those after its restart.
func (b *mainJob) measureNodeKills(ctx context.Context) error {
	for index := 0; index < b.repeatCount && b.cluster != nil; index++ {
		requests := b.requests.drawRequests(requestOwnWindows, b.requestCount, b.load.baselineAges)
		snapshot, err := b.client.CreateSnapshot(ctx)
		if err != nil {
			return err
		}
		for index := range requests {
			requests[index].Snapshot = snapshot.ID
		}
		killNode := func() {
			time.Sleep(killDelay)
			b.cluster.Nodes[2*index%len(b.cluster.Nodes)].Kill()
		}
		current := b.runRound(ctx, roundOptions{
			name: "kill", requests: requests, connection: b.client, afterStart: killNode,
		})
		if err := b.recoverFromKill(ctx); err != nil {
			return err
		}
		repeatedRound := b.runRound(ctx, roundOptions{name: "kill, repeated", requests: requests, connection: b.client})
		if err := compareAnswers(current, repeatedRound); err != nil {
			return err
		}
	}
	return nil
}

// recoverFromKill restarts the killed node and waits until the load has caught up.
func (b *mainJob) recoverFromKill(ctx context.Context) error {
	if err := b.cluster.startStoppedNodes(ctx); err != nil {
		return err
	}
	if err := b.runner.WaitUntilLive(ctx); err != nil {
		return err
	}
	return admission.Sleep(ctx, settleDelay)
}

func (b *mainJob) validateCases() error {
	for _, name := range b.cases {
		if name == wideCase && len(b.load.wideScenarios) == 0 {
			return fmt.Errorf("--cases: name=%q needs --wide-faults", name)
		} else if name != wideCase && !slices.Contains(investigationCases, name) {
			return fmt.Errorf("--cases: name=%q is not %s or one of %v", name, wideCase, investigationCases)
		}
	}
	slices.Sort(b.burstOffsets)
	if slices.Contains(b.cases, wideCase) && slices.ContainsFunc(b.burstOffsets, func(offset time.Duration) bool {
		return offset < 0 || offset >= b.load.wideDuration
	}) {
		return fmt.Errorf("--burst-offsets=%v must be within --wide-duration=%s", b.burstOffsets, b.load.wideDuration)
	}
	return nil
}
