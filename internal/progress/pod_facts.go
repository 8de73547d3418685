package progress

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// scrapeKey identifies one scrape of one target.
type scrapeKey struct {
	resourceHash uint64
	time         int64
}

// addPodFacts adds the facts that the points of kube-state-metrics in records state. A failed scrape ends all series of its
// target, so a staleness marker ends a pod at once only if records has a sample about a pod from the same scrape. Prometheus
// divides a large scrape among requests, whose facts the reader joins.
func (b *Builder) addPodFacts(records *block.Records, delivery *Delivery) {
	if !bytes.Contains(records.Data, []byte(semconv.PodMetricPrefix)) {
		return
	}
	const maxResourceBytes = 4 << 10 // Bounds the work for each point.
	isSuccessful, unlistedPods := map[scrapeKey]bool{}, map[scrapeKey][]Fact{}
	for point := range records.Points() {
		name := block.GetSeriesName(point.Series)
		if !bytes.HasPrefix(name, []byte(semconv.PodMetricPrefix)) {
			continue
		}
		resource := block.GetOriginResource(point.Origin)
		if len(resource) > maxResourceBytes {
			continue
		}
		scrape := scrapeKey{xxh3.Hash(resource), point.Time}
		if !point.IsStale {
			isSuccessful[scrape] = true
		}
		if !semconv.DescribesPodState(name) {
			continue
		}
		labels := parsePodLabels(point.Series)
		fact := Fact{Name: labels.GetPod(), Kind: FactObservedEnded, Time: min(point.Time, delivery.MaxTime)}
		fact.Namespace = HashNamespace(labels.GetNamespace())
		switch labels.GetState(name, point.Value, point.IsStale) {
		case semconv.PodStateUnknown:
			continue
		case semconv.PodUnlisted:
			unlistedPods[scrape] = append(unlistedPods[scrape], fact)
			continue
		case semconv.PodRunning:
			fact.Kind = FactObserved
		case semconv.ContainerEnded:
			fact.Name = slices.Concat(fact.Name, []byte("/"), labels.Container)
		}
		b.AddFact(fact, delivery.Tick)
	}
	for scrape := range isSuccessful {
		name := FormatScrapeName(scrape.resourceHash, scrape.time)
		b.AddFact(Fact{Name: name, Kind: FactScraped, Time: min(scrape.time, delivery.MaxTime)}, delivery.Tick)
	}
	for scrape, facts := range unlistedPods {
		for _, fact := range facts {
			if !isSuccessful[scrape] {
				fact.Kind, fact.Name = FactUnlisted, binary.LittleEndian.AppendUint64(slices.Clone(fact.Name), scrape.resourceHash)
			}
			b.AddFact(fact, delivery.Tick)
		}
	}
}

func parsePodLabels(series []byte) (labels semconv.PodLabels) {
	_, _, attributes := block.ParseDescriptor(series)
	for message := wire.NewMessage(attributes); message.Next(); {
		key, value := block.ParseKeyValue(message.Bytes())
		labels.AddLabel(key, value.Bytes)
	}
	return labels
}
