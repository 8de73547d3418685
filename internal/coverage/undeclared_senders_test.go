package coverage

import (
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

func TestSenderWithoutWatermarksMakesOnlyItsSignalEstimated(t *testing.T) {
	for signal, expected := range map[model.Signal]string{model.Logs: "estimated", model.Traces: "complete"} {
		stock := newRelayed("b", signal, 0, endOfTests).with(func(s *sender) { s.service = "stock" })
		cluster := newSenderCluster(t, []sender{newDeclaring("a", model.Logs, 0, endOfTests), stock})
		snapshot := cluster.sealEpoch(getTime(2200))
		actual, err := cluster.services[0].GetReadCoverage(t.Context(), snapshot, model.Logs, []string{"ledger"}, testWindow)
		if err != nil || actual.String() != expected {
			t.Errorf("beside signal=%s, logs have coverage=%s and error=%v, expected %s", signal, actual, err, expected)
		}
	}
}

func TestSenderWithoutWatermarksCountsFromItsBatchForADay(t *testing.T) {
	var senders undeclaredSenders
	senders.addBatch(7, model.Logs, getTime(0))
	senders.addBatch(9, model.Logs, getTime(86_400))
	for index, expectedDayCount := range map[uint64]int{6: 0, 7: 1, 8: 1, 9: 2} {
		times := senders.getPendingTimes(index, model.Logs)
		for day := range 4 {
			if actual := times.Contains(getTime(day*86_400 + 7200)); actual != (day < expectedDayCount) {
				t.Errorf("at index=%d, day=%d is pending: %t", index, day, actual)
			}
		}
	}
}
