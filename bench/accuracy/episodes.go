package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/bench/accuracy/store"
	"github.com/epochstore/epochstore/bench/accuracy/suite"
	"github.com/epochstore/epochstore/internal/investigate/analysis"
)

// episodeLog is the ongoing episodes of consecutive ticks.
type episodeLog struct {
	// episodes has each as its first tick found it.
	episodes                  []*analysis.Episode
	tickCountsByID            map[string]int
	tickCount, causeTickCount int
	serviceCount              int
}

func (l *episodeLog) addRecord(record *analysis.Record) {
	ongoing := slices.DeleteFunc(slices.Clone(record.Episodes), func(e *analysis.Episode) bool { return e.HasEnded })
	l.tickCount, l.causeTickCount = l.tickCount+1, l.causeTickCount+min(len(ongoing), 1)
	l.serviceCount = len(record.Fleet.Services)
	for _, episode := range ongoing {
		if l.tickCountsByID[episode.ID]++; l.tickCountsByID[episode.ID] == 1 {
			l.episodes = append(l.episodes, episode)
		}
	}
}

// logEpisodes runs the ticks of the last duration of c, at least interval apart.
func logEpisodes(ctx context.Context, c suite.Case, duration, interval time.Duration) (*episodeLog, error) {
	input, _, err := c.Load()
	if err != nil {
		return nil, err
	}
	memory, err := store.LoadMemory(input)
	if err != nil {
		return nil, err
	}
	input.Batches = nil // The ticks need their memory.
	log := &episodeLog{tickCountsByID: map[string]int{}}
	return log, memory.VisitTicks(ctx, duration, interval, log.addRecord)
}

// countEpisodes writes the episodes of the selected cases, and their rate. Those of a healthy case are all false.
func countEpisodes(ctx context.Context, o options, output io.Writer) error {
	cases, err := selectCases(o)
	if err != nil {
		return err
	}
	logs := make([]*episodeLog, len(cases))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(o.workerCount, 1))
	for index, c := range cases {
		group.Go(func() (err error) {
			logs[index], err = logEpisodes(ctx, c, o.tickDuration, o.tickInterval)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	var episodeCount, tickCount, causeTickCount, serviceCount int
	for index, log := range logs {
		episodeCount, serviceCount = episodeCount+len(log.episodes), serviceCount+log.serviceCount
		tickCount, causeTickCount = tickCount+log.tickCount, causeTickCount+log.causeTickCount
		for _, episode := range log.episodes {
			if !cases[index].IsHeldOut {
				_, _ = fmt.Fprintln(output, cases[index].ID, describeEpisode(episode, log.tickCountsByID[episode.ID]))
			}
		}
	}
	hours := o.tickDuration.Hours() * float64(len(cases))
	_, err = fmt.Fprintf(output, "%d episodes in %.1f hours of %d services: %.2f an hour. %d of %d ticks had one.\n",
		episodeCount, hours, serviceCount/len(cases), float64(episodeCount)/hours, causeTickCount, tickCount)
	return err
}

func describeEpisode(episode *analysis.Episode, tickCount int) string {
	diagnosis, symptom := episode.Diagnosis, episode.Diagnosis.GetSymptom()
	var links []string
	for _, link := range diagnosis.Links[:min(len(diagnosis.Links), 4)] {
		links = append(links, fmt.Sprintf("%s/%s:%.0f", link.Signal, link.Kind, link.Evidence))
	}
	return fmt.Sprintf("onset=%s age=%s ticks=%d cause=%s/%s probability=%.2f symptom=%s/%s/%q levels=%.3g,%.3g "+
		"evidence=%.1f harmless=%.2f links=%q", time.Unix(0, episode.Times.Start).UTC().Format(time.TimeOnly),
		time.Duration(episode.Times.End-episode.Times.Start), tickCount, diagnosis.Service, diagnosis.Kind,
		diagnosis.Probability, symptom.Signal, symptom.Kind, symptom.Name+symptom.Peer+symptom.Host, symptom.Baseline,
		symptom.Current, symptom.Evidence, diagnosis.HarmlessProbability, links)
}
