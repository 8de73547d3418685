package mover

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/waittest"
)

// buildTicks returns the lines with the numbers in [first, end), of which each millisecond has linesPerTick.
func (s lossScenario) buildTicks(first, end, linesPerTick int) *block.Block {
	var rows []blocktest.Row
	for number := first; number < end; number++ {
		lineTime := model.FloorTime(s.lineTime, int64(time.Minute)) + int64(number/linesPerTick)*int64(time.Millisecond)
		rows = append(rows, blocktest.Row{"time": lineTime, "service": "a", "body": fmt.Sprint("line ", number)})
	}
	return blocktest.Build("a", model.Logs, rows...)
}

func (s lossScenario) countStoredLines(rows *block.Block) (count int) {
	waittest.WaitForSuccess(s.t, waitTimeout, func() (err error) {
		count, err = countStoredRows(s.t, s.nodes[1].store, rows, 0)
		return err
	})
	return count
}

func TestRowsOfABatchThatAMergeHasDividedAreFoundBesideALostOutput(t *testing.T) {
	const rowCount = 40_000
	for _, lostIndex := range []int{0, 1} {
		t.Run(fmt.Sprint(lostIndex), func(t *testing.T) {
			s := newLossScenario(t, Options{TargetPartBytes: 1 << 10})
			rows := s.buildTicks(0, rowCount, 10)
			s.flush(0, rows)
			s.compact()
			outputs := s.listLiveParts()
			if len(outputs) < 3 {
				t.Fatalf("parts=%v, expected at least 3", listPartIDs(outputs))
			}
			s.loseObject(outputs[lostIndex])
			if count, expected := s.countStoredLines(rows), rowCount-int(outputs[lostIndex].Segments[0].RowCount); count != expected {
				t.Errorf("stored_count=%d, expected %d", count, expected)
			}
		})
	}
}

// storeBesideLoss stores surviving, and loses another part of those times.
func (s lossScenario) storeBesideLoss(surviving, lost *block.Block) {
	s.flush(0, surviving)
	s.compact()
	s.preventMerge(s.listLiveParts()[0])
	s.flush(0, lost)
	s.compact()
	s.loseObject(s.listLiveParts()[1])
}

func TestLinesThatNeighboringBatchesRepeatDoNotCountAsStored(t *testing.T) {
	s := newLossScenario(t, Options{})
	batch := s.buildTicks(0, 8, 2)
	s.storeBesideLoss(block.Concatenate(s.buildTicks(0, 2, 2), s.buildTicks(6, 8, 2)), batch)
	if count := s.countStoredLines(batch); count != 0 {
		t.Errorf("stored_count=%d, expected 0", count)
	}
}

func TestLinesThatAConcurrentBatchRepeatsDoNotCountAsStored(t *testing.T) {
	s := newLossScenario(t, Options{})
	batch := s.buildTicks(0, 4, 1)
	s.storeBesideLoss(s.buildTicks(0, 3, 1), batch)
	if count := s.countStoredLines(batch); count != 0 {
		t.Errorf("stored_count=%d, expected 0", count)
	}
}

func TestRestoredPartsShowNoDivision(t *testing.T) {
	s := newLossScenario(t, Options{})
	batch := s.buildTicks(0, 4, 1)
	s.storeBesideLoss(s.buildTicks(0, 3, 1), batch)
	for _, node := range s.nodes {
		node.stopMover()
	}
	parts := s.listLiveParts()
	parts[1].Level, parts[1].AllRowsEpoch = catalog.FinalLevel, parts[0].AllRowsEpoch // As after a restore.
	if count := s.countStoredLines(batch); count != 0 {
		t.Errorf("stored_count=%d, expected 0", count)
	}
}

func TestBatchThatEqualsAnotherIsMissingWithItsPart(t *testing.T) {
	s := newLossScenario(t, Options{})
	batch := s.buildTicks(0, 3, 1)
	s.storeBesideLoss(batch, batch)
	var violation error
	if count := s.countStoredLines(batch); count != 0 {
		violation = fmt.Errorf("stored_count=%d, expected 0, so the resend is a duplicate", count)
	}
	knownbugtest.ExpectFailure(t, "resend_matches_equal_batch", violation)
}

func TestFirstTimeOfADividedBatchIsFoundBesideALostOutput(t *testing.T) {
	s := newLossScenario(t, Options{})
	s.storeBesideLoss(s.buildTicks(0, 2, 2), s.buildTicks(2, 8, 2))
	var violation error
	if count := s.countStoredLines(s.buildTicks(0, 8, 2)); count != 2 {
		violation = fmt.Errorf("stored_count=%d, expected 2, so the resend doubles lines", count)
	}
	knownbugtest.ExpectFailure(t, "resend_doubles_one_time_of_divided_batch", violation)
}
