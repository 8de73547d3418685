package sim_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// measureFiring returns the longest time for which posts have kept their alert firing.
func measureFiring(posts []postedAlert) (longest time.Duration) {
	var start time.Time
	for _, post := range posts {
		if !post.ResolvedAt(post.time) {
			start = cmp.Or(start, post.time)
		} else if !start.IsZero() {
			longest, start = max(longest, post.time.Sub(start)), time.Time{}
		}
	}
	return longest
}

// A stall and the failure of a node can each begin and end before, within or after the episode.
func TestEachEpisodePagesDespiteStallsAndFailovers(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		f, stop := startAlertingFixture(t, true)
		defer stop()
		random := rand.New(rand.NewPCG(seed, 4))
		drawDuration := func(maxSeconds int) time.Duration {
			return time.Duration(random.IntN(maxSeconds*1000)) * time.Millisecond
		}
		for range 3 {
			startTime, failingDuration := time.Now(), 45*time.Second+drawDuration(30)
			var faults sync.WaitGroup
			schedule := func(flag *atomic.Bool, delay, duration time.Duration) {
				t.Logf("%s: delay=%s duration=%s", formatClock(), delay, duration)
				faults.Go(func() {
					time.Sleep(delay)
					flag.Store(true)
					time.Sleep(duration)
					flag.Store(false)
				})
			}
			stallDelay, stallDuration := drawDuration(50), drawDuration(80)
			schedule(&f.isFailing, 20*time.Second, failingDuration)
			schedule(&f.isCutOff, stallDelay, stallDuration)
			time.Sleep(stallDelay + stallDuration + drawDuration(3)) // The group catches up.
			failed := f.Nodes[random.IntN(len(f.Nodes))]
			failed.Kill()
			time.Sleep(drawDuration(20))
			failed.Start()
			faults.Wait()
			time.Sleep(time.Minute)
			isEarlier := func(post postedAlert) bool { return post.time.Before(startTime) }
			for name, minDuration := range map[string]time.Duration{
				"Errors": failingDuration, "LastingErrors": failingDuration - 30*time.Second,
				"FewSuccesses": failingDuration - 20*time.Second,
			} {
				posts := slices.DeleteFunc(f.listPosts(name, false), isEarlier)
				missed := slices.DeleteFunc(f.listPosts(name, true), isEarlier)
				duration := measureFiring(posts)
				t.Logf("alert=%s duration=%s missed_count=%d", name, duration, len(missed))
				if duration < minDuration && len(missed) == 0 || len(posts) == 0 || !posts[len(posts)-1].Resolved() {
					t.Errorf("alert=%s has duration=%s and posts=%v, expected %s or a further alert, and an end",
						name, duration, posts, minDuration)
				}
			}
		}
		f.expectResolvedIncidents(t)
	})
}
