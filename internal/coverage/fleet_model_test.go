package coverage

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/shard"
)

// The seconds of a fleetModel. Its faults, starts and ends lie between modelFaultStart and modelFaultEnd.
const (
	modelStart, modelFaultStart, modelFaultEnd = 600, 1000, 1400
	modelSettled, modelEnd                     = 2100, 2200
)

// secondRange is the seconds in [first, end).
type secondRange struct{ first, end int }

func (r secondRange) contains(second int) bool { return r.first <= second && second < r.end }

// modelRecord is one record of the service ledger. Its seconds are those of getTime.
type modelRecord struct {
	host               string
	second, receivedAt int
	knownAt            int  // The first delivery of its stream with watermarks, or else of its pod.
	isDeclared         bool // Its stream has watermarks.
	isBounded          bool // It keeps the lateness bounds of docs/coverage.md.
}

// fleetModel is a random fleet whose senders deliver every record in the end, and break no watermark.
type fleetModel struct {
	random  *rand.Rand
	outage  secondRange // Of the store. It can be empty.
	batches []sender
	facts   []progress.Fact
	records []modelRecord
}

func newFleetModel(seed uint64) *fleetModel {
	m := &fleetModel{random: rand.New(rand.NewPCG(seed, 1))}
	if m.random.IntN(3) == 0 {
		m.outage.first = m.drawFaultSecond()
		m.outage.end = m.outage.first + 20 + m.random.IntN(200)
	}
	hasStockSenders := m.random.IntN(2) == 0
	m.addDeclaringHost("host-0", false)
	for index := range 1 + m.random.IntN(4) {
		if name := fmt.Sprint("host-", index+1); hasStockSenders && m.random.IntN(3) > 0 {
			m.addStockPod(name)
		} else {
			m.addDeclaringHost(name, true)
		}
	}
	return m
}

func (m *fleetModel) drawFaultSecond() int {
	return modelFaultStart + m.random.IntN(modelFaultEnd-modelFaultStart)
}

func (m *fleetModel) drawValue(values ...int) int { return values[m.random.IntN(len(values))] }

// newLink returns a function that gives the receive time of each next batch of a sender that delivers in order. For one
// period, the link can be slow or cut.
func (m *fleetModel) newLink(canFail bool) func(second int) int {
	fault := secondRange{first: m.drawFaultSecond()}
	if canFail && m.random.IntN(4) > 0 {
		fault.end = fault.first + 10 + m.random.IntN(300)
	}
	delay, previous := m.drawValue(0, 15, 40, 110, 110, 200), 0
	return func(second int) int {
		receivedAt := second
		if fault.contains(second) && delay == 0 {
			receivedAt = fault.end
		} else if fault.contains(second) {
			receivedAt += delay
		}
		if m.outage.contains(receivedAt) {
			receivedAt = m.outage.end + 1 + m.random.IntN(40)
		}
		previous = max(previous, receivedAt)
		return previous
	}
}

// keepsBound reports whether the sender, and not the outage, has delayed a record by at most boundSeconds.
func (m *fleetModel) keepsBound(second, receivedAt, boundSeconds int) bool {
	return receivedAt-second <= boundSeconds || m.outage.contains(second) && receivedAt <= m.outage.end+45
}

// addDeclaringHost adds a stream with watermarks that carries tax, and from some time on a pod of ledger.
func (m *fleetModel) addDeclaringHost(host string, canFail bool) {
	const runsOn, closes, endsByFact, restarts = 0, 1, 2, 3
	interval, podInterval, hold := m.drawValue(5, 10), m.drawValue(10, 10, 70), m.drawValue(0, 0, 50)
	podStart, end, lastSecond := modelStart, runsOn, modelEnd
	if canFail {
		podStart, end = m.drawValue(modelStart, m.drawFaultSecond(), m.drawFaultSecond()), m.random.IntN(4)
	}
	if end != runsOn {
		lastSecond = m.drawFaultSecond()
	}
	deliver, knownAt := m.newLink(canFail), 0
	for second := modelStart; second <= lastSecond; second += interval {
		batch := newDeclaring(host, model.Logs, second, second).withReceiveTime(deliver(second))
		if batch.hold = hold; knownAt == 0 {
			knownAt = batch.receivedAt
		}
		if second >= podStart && second%podInterval == 0 {
			m.records = append(m.records, modelRecord{
				host, second, batch.receivedAt, knownAt, true, m.keepsBound(second, batch.receivedAt, 115),
			})
		} else {
			batch.service, batch.isHeartbeat = "tax", second%30 != 0 && (hold == 0 || second+interval <= lastSecond)
		}
		batch.isClosed = end == closes && second+interval > lastSecond
		m.batches = append(m.batches, batch)
	}
	switch end {
	case endsByFact:
		m.facts = append(m.facts, newFact(host, progress.FactEnded, lastSecond))
	case restarts:
		deliver = m.newLink(false)
		for second := lastSecond + 1; second <= modelEnd; second += interval {
			batch := newDeclaring(host, model.Logs, second, second).withReceiveTime(deliver(second))
			batch.service = "tax"
			batch.session, batch.isHeartbeat = "new", second > lastSecond+1 // Its first record dates its start.
			m.batches = append(m.batches, batch)
		}
	}
}

// addStockPod adds a pod of ledger behind a gateway, whose retries overtake each other.
func (m *fleetModel) addStockPod(host string) {
	interval, firstSecond := m.drawValue(2, 5, 40, 60), m.drawValue(modelStart, modelStart, m.drawFaultSecond())
	lastSecond := m.drawValue(modelEnd, max(m.drawFaultSecond(), firstSecond))
	deliver, firstRecord, knownAt := m.newLink(true), len(m.records), modelEnd
	for second := firstSecond; second <= lastSecond; second += interval {
		receivedAt := deliver(second)
		if retriedAt := receivedAt + m.random.IntN(45); second < modelFaultEnd && m.random.IntN(20) == 0 && !m.outage.contains(retriedAt) {
			receivedAt = retriedAt
		}
		knownAt = min(knownAt, receivedAt)
		m.batches = append(m.batches, newRelayed(host, model.Logs, second, second).withReceiveTime(receivedAt))
		m.records = append(m.records, modelRecord{host, second, receivedAt, 0, false, m.keepsBound(second, receivedAt, 115)})
	}
	for index := firstRecord; index < len(m.records); index++ {
		m.records[index].knownAt = knownAt
	}
	if lastSecond != modelEnd {
		m.facts = append(m.facts, newFact(host, progress.FactEnded, lastSecond))
	}
}

func (m *fleetModel) buildCluster(t *testing.T) *testCluster {
	cluster := newTestCluster(t, 1, buildLogs(m.batches))
	cluster.insertFacts(m.facts...)
	for _, fact := range m.facts {
		cluster.insertCommand(0, fact.Time,
			&shard.Command{Tenant: "tenant", RetiredSource: string(fact.Name), EndTime: fact.Time, IsLifecycleFact: true})
	}
	return cluster
}

// addDeadHosts adds count streams of tax that stop without a closure or a fact.
func (m *fleetModel) addDeadHosts(count int) {
	for index := range count {
		deliver, lastSecond := m.newLink(false), m.drawFaultSecond()
		for second := modelStart; second <= lastSecond; second += 10 {
			batch := newDeclaring(fmt.Sprint("dead-", index), model.Logs, second, second).withReceiveTime(deliver(second))
			batch.service = "tax"
			m.batches = append(m.batches, batch)
		}
	}
}

// isOutsideBounds reports whether at second now the stream of record has not carried ledger, and has delivered nothing for over
// LatenessBound. The current outage of the store, and the retries after it, do not count.
func (m *fleetModel) isOutsideBounds(record modelRecord, now int) bool {
	lastDelivery := 0
	for _, batch := range m.batches {
		if batch.host == record.host && batch.session != "new" && batch.receivedAt <= now {
			lastDelivery = max(lastDelivery, batch.receivedAt)
		}
	}
	hasCarriedService := slices.ContainsFunc(m.records, func(other modelRecord) bool { return other.host == record.host && other.receivedAt <= now })
	if m.outage.first <= now && now <= m.outage.end+45 {
		now = m.outage.first
	}
	return record.isDeclared && !hasCarriedService && now-lastDelivery > int(LatenessBound.Seconds())
}

// findViolation returns the index of a record that breaks the promise of coverage for window at second now, or -1.
func (m *fleetModel) findViolation(coverage string, window secondRange, now int) int {
	return slices.IndexFunc(m.records, func(record modelRecord) bool {
		return isCovered(coverage) && window.contains(record.second) && record.knownAt <= now && now < record.receivedAt &&
			(record.isBounded && !m.isOutsideBounds(record, now) || coverage == "complete")
	})
}

// checkFleet returns the time through which ledger is covered after all deliveries.
func checkFleet(t *testing.T, seed uint64, deadHostCount int) (coveredThrough int64) {
	m := newFleetModel(seed)
	m.addDeadHosts(deadHostCount)
	cluster := m.buildCluster(t)
	for now := modelFaultStart - 10; now < modelSettled; now += 1 + m.random.IntN(10) {
		if m.outage.contains(now) {
			cluster.sealEpoch(getTime(now), 3)
		} else {
			cluster.sealEpoch(getTime(now))
		}
		window := secondRange{end: now - m.random.IntN(m.drawValue(30, 150, 400))}
		window.first = window.end - 1 - m.random.IntN(120)
		coverage := cluster.readCoverage(model.Logs, window.first, window.end)
		if index := m.findViolation(coverage, window, now); index >= 0 {
			t.Fatalf("window=%v has coverage=%s at second=%d without record=%+v; outage=%v", window, coverage, now, m.records[index], m.outage)
		}
	}
	snapshot := cluster.sealEpoch(getTime(modelSettled))
	page := listOrigins(t, cluster.services[0])
	coverage := cluster.readCoverage(model.Logs, modelStart, modelSettled-130)
	if !isCovered(coverage) || page.Counts["lagging"] != deadHostCount || page.Counts["unaccounted"] > 0 || deadHostCount > 0 && coverage != "estimated" {
		t.Errorf("coverage=%s after all deliveries, with counts=%v and dead_host_count=%d", coverage, page.Counts, deadHostCount)
	}
	result, err := cluster.services[0].GetReadCoverage(t.Context(), snapshot, model.Logs, []string{"ledger"},
		model.TimeRange{Start: getTime(modelStart), End: getTime(modelSettled)})
	if err != nil {
		t.Fatal(err)
	}
	return result.CoveredThrough
}

func TestRandomFleetIsCoveredOnlyAndAlwaysAfterItsDeliveries(t *testing.T) {
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if expected, actual := checkFleet(t, seed, 0), checkFleet(t, seed, 1+int(seed%3)); actual != expected {
				t.Errorf("covered_through=%d beside dead hosts, expected %d as without them", actual, expected)
			}
		})
	}
}
