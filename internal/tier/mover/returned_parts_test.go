package mover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/tier"
	"github.com/epochstore/epochstore/internal/tier/bucket"
	"github.com/epochstore/epochstore/internal/waittest"
)

// lossScenario has log lines of one cold time. Each letter of a string is one line.
type lossScenario struct {
	*testCluster
	lineTime int64
}

func newLossScenario(t *testing.T, options Options) lossScenario {
	c := newTestCluster(t, options, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.simulator.SetFaults(objsim.Faults{})
	return lossScenario{c, c.buildBlock("a", 30*day, 1).GetTimes()[0]}
}

func (s lossScenario) buildLines(letters string) *block.Block {
	var rows []blocktest.Row
	for _, letter := range letters {
		rows = append(rows, blocktest.Row{"time": s.lineTime, "service": "a", "attr.line": string(letter)})
	}
	return blocktest.Build("a", model.Logs, rows...)
}

// storeLines returns the cold part with the highest ID.
func (s lossScenario) storeLines(letters string) *catalog.Part {
	s.flush(0, s.buildLines(letters))
	s.compact()
	return s.listLiveParts()[len(s.listLiveParts())-1]
}

// preventMerge returns entry.
func (s lossScenario) preventMerge(entry *catalog.Part) *catalog.Part {
	defer s.suspendPlanner()()
	entry.Level = catalog.FinalLevel
	return entry
}

func (s lossScenario) loseObject(entry *catalog.Part) (restoreObject func()) {
	restoreObject = s.acceptReversibleLoss(entry)
	s.waitUntil("plans omit the lost part", func() bool { return !s.isObjectPlanned(entry) })
	return restoreObject
}

func (s lossScenario) searchLines(letters string) error {
	_, err := s.nodes[1].store.FindStoredRows(s.t.Context(), s.buildLines(letters), tier.RowQuery{})
	return err
}

func (s lossScenario) resendLines(letters string) *catalog.Part {
	waittest.WaitForSuccess(s.t, waitTimeout, func() error { return s.searchLines(letters) })
	return s.storeLines(letters)
}

func (s lossScenario) waitForAbsentCount(absentCount int) {
	s.t.Helper()
	s.waitUntil("the parts have returned", func() bool {
		return len(s.state.ListParts(func(entry *catalog.Part) bool { return entry.IsLive() && entry.IsAbsent() })) == absentCount
	})
	s.advanceTime(0)
}

func (s lossScenario) checkRowCount(expectedCount int) error {
	rows, err := s.readRows(s.nodes[0].store, s.state.GetNewestEpoch())
	if requireSuccess(s.t, err); len(rows) != expectedCount {
		return fmt.Errorf("row_count=%d, expected %d", len(rows), expectedCount)
	}
	return nil
}

// waitForLines waits until absentCount parts are absent, and then expects the lines of letters.
func (s lossScenario) waitForLines(absentCount int, letters string) {
	s.t.Helper()
	s.waitForAbsentCount(absentCount)
	s.verifyRows(s.nodes[0], s.state.GetNewestEpoch(), blocktest.FormatRows(s.buildLines(letters)))
}

func TestPartReturnsWithoutItsResentRows(t *testing.T) {
	for name, testCase := range map[string]struct{ lost, resent, expected string }{
		"some rows":           {"abcd", "bc", "abcd"},
		"all rows":            {"ab", "ab", "ab"},
		"a new row":           {"ab", "x", "abx"},
		"one of two equal":    {"aab", "a", "aab"},
		"resent and new rows": {"ab", "bx", "abx"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLossScenario(t, Options{})
			lost := s.storeLines(testCase.lost)
			restoreObject := s.loseObject(lost)
			s.resendLines(testCase.resent)
			pinned := s.pin(day)
			restoreObject()
			s.waitForLines(0, testCase.expected)
			s.verifyRows(s.nodes[0], pinned, blocktest.FormatRows(s.buildLines(testCase.resent)))
			if isKept := s.isObjectPlanned(lost); isKept != (name == "a new row") {
				t.Errorf("is_object_kept=%t, expected a rewrite only for resent rows", isKept)
			}
		})
	}
}

func TestEqualRowFromBeforeALossIsNoResend(t *testing.T) {
	s := newLossScenario(t, Options{})
	lost := s.preventMerge(s.storeLines("ab"))
	s.storeLines("a")
	restoreObject := s.loseObject(lost)
	s.resendLines("b") // A compaction must not merge it with the earlier line.
	restoreObject()
	s.waitForLines(0, "aab")
}

func TestPartsOfTwoLossesReturnInAnyOrder(t *testing.T) {
	for _, firstIndex := range []int{0, 1} {
		t.Run(fmt.Sprint(firstIndex), func(t *testing.T) {
			s := newLossScenario(t, Options{})
			restoreOriginal := s.loseObject(s.storeLines("ab"))
			restoreFunctions := []func(){restoreOriginal, s.loseObject(s.resendLines("bx"))}
			restoreFunctions[firstIndex]()
			s.waitForLines(1, []string{"ab", "bx"}[firstIndex])
			restoreFunctions[1-firstIndex]()
			s.waitForLines(0, "abx")
		})
	}
}

func TestPartOfAManifestFileReturnsWithoutItsResentRows(t *testing.T) {
	for name, isFileLost := range map[string]bool{"lost part": false, "lost file": true} {
		t.Run(name, func(t *testing.T) {
			s := newLossScenario(t, Options{})
			lost := s.storeLines("ab")
			if s.archiveListableParts(*lost); isFileLost {
				lost = s.listLiveParts()[0]
			}
			restoreObject := s.acceptReversibleLoss(lost)
			s.resendLines("b")
			restoreObject()
			s.waitForLines(0, "ab")
		})
	}
}

func TestReturningPartAwaitsEarlierResendsAndRefusesLaterOnes(t *testing.T) {
	var isFlushed atomic.Bool
	s := newLossScenario(t, Options{FlushResends: func(context.Context) error {
		if !isFlushed.Load() {
			return errors.New("a resend is in flight")
		}
		return nil
	}})
	lost := s.storeLines("abc")
	restoreObject := s.loseObject(lost)
	requireSuccess(t, s.searchLines("b"))
	restoreObject()
	s.waitUntil("the part is returning", func() bool { return s.state.GetPart(lost.ID).Absence.ReturnIndex != 0 })
	if err := s.searchLines("c"); !model.HasCode(err, model.CodeUnavailable) {
		t.Errorf("error=%v, expected code=%s", err, model.CodeUnavailable)
	}
	s.storeLines("b")
	isFlushed.Store(true)
	s.waitForLines(0, "abc")
}

func TestUntimedResendMarksOnlyThePartsThatCanHaveIt(t *testing.T) {
	s := newLossScenario(t, Options{})
	lost := s.storeLines("a")
	s.loseObject(lost)
	otherService := blocktest.Build("a", model.Logs, blocktest.Row{"time": s.lineTime, "service": "other"})
	laterTimes := model.TimeRange{Start: s.lineTime + 1, End: model.AllTime.End}
	var results []bool
	for index, rows := range []*block.Block{otherService, s.buildLines("a"), s.buildLines("a")} {
		times := []model.TimeRange{model.AllTime, laterTimes, model.AllTime}[index]
		requireSuccess(t, s.nodes[1].store.RecordUntimedResend(t.Context(), rows, times, 0))
		results = append(results, s.state.GetPart(lost.ID).Absence.HasUntimedResend)
	}
	if expected := []bool{false, false, true}; !slices.Equal(results, expected) {
		t.Errorf("has_untimed_resend=%v, expected %v", results, expected)
	}
}

// returnAfterUntimedBatch loses the lines "ab", stores letters at another time, and returns once the part is compared.
func (s lossScenario) returnAfterUntimedBatch(letters string) (lost *catalog.Part) {
	lost = s.storeLines("ab")
	restoreObject := s.loseObject(lost)
	s.lineTime += int64(day)
	requireSuccess(s.t, s.nodes[1].store.RecordUntimedResend(s.t.Context(), s.buildLines(letters), model.AllTime, 0))
	s.storeLines(letters)
	restoreObject()
	s.waitUntil("the part is compared", func() bool {
		current := s.state.GetPart(lost.ID)
		return current == nil || current.Absence.IsFinal || !current.IsAbsent() || !current.IsLive()
	})
	return lost
}

func TestPartStaysOmittedOnlyIfAnUntimedBatchHasOneOfItsLines(t *testing.T) {
	for letters, isOmitted := range map[string]bool{"x": false, "bx": true} {
		t.Run(letters, func(t *testing.T) {
			s := newLossScenario(t, Options{})
			lost := s.returnAfterUntimedBatch(letters)
			if s.isObjectPlanned(lost) == isOmitted {
				t.Fatalf("is_planned=%t, expected the opposite", isOmitted)
			}
			s.setObject(s.nodes[0].bucket.FormatClusterKey(bucket.AcceptDuplicatesKeyFormat), true)
			s.waitUntil("plans have the part", func() bool { return s.isObjectPlanned(lost) })
		})
	}
}

func TestOtherLinesOfAPartReturnAfterAnUntimedResend(t *testing.T) {
	s := newLossScenario(t, Options{})
	s.returnAfterUntimedBatch("b")
	s.advanceTime(0)
	knownbugtest.ExpectFailure(t, "untimed_resend_omits_returned_part", s.checkRowCount(2))
}

// returnTwoPartsWithEqualLines loses the lines "aab" and "aac", resends letters, and returns the second part after the first.
func (s lossScenario) returnTwoPartsWithEqualLines(letters string, betweenReturns func()) {
	first := s.preventMerge(s.storeLines("aab"))
	second := s.preventMerge(s.storeLines("aac"))
	restoreFirst, restoreSecond := s.loseObject(first), s.loseObject(second)
	s.resendLines(letters)
	restoreFirst()
	s.waitForAbsentCount(1)
	betweenReturns()
	restoreSecond()
	s.waitForAbsentCount(0)
}

func TestResentRowReplacesARowOfOnlyOnePart(t *testing.T) {
	for _, letters := range []string{"aac", "aab", "aaab", "aabaac"} {
		t.Run(letters, func(t *testing.T) {
			s := newLossScenario(t, Options{})
			s.returnTwoPartsWithEqualLines(letters, func() {})
			s.waitForLines(0, "aabaac")
		})
	}
}

func TestResentRowReplacesARowOfOnlyOnePartAcrossARestart(t *testing.T) {
	s := newLossScenario(t, Options{})
	s.returnTwoPartsWithEqualLines("aac", func() {
		s.nodes[0].stop()
		s.startNode(s.nodes[0], nodeConfig{roles: hotAndWarm})
	})
	s.waitForLines(0, "aabaac")
	s.waitUntil("the hashes are deleted", func() bool { return len(s.state.ListRemovedRows()) == 0 })
}

func TestPartStaysOmittedWithoutTheHashesOfAnEarlierReturn(t *testing.T) {
	s := newLossScenario(t, Options{})
	first, second := s.preventMerge(s.storeLines("aab")), s.preventMerge(s.storeLines("aac"))
	restoreFirst, restoreSecond := s.loseObject(first), s.loseObject(second)
	s.resendLines("aac")
	restoreFirst()
	s.waitForAbsentCount(1)
	hashesID := s.state.ListRemovedRows()[0].Object.Copy
	if !s.state.HasCopy(hashesID) {
		t.Errorf("the catalog lacks copy=%d, so a sweep deletes it", hashesID)
	}
	requireSuccess(t, s.objects.Delete(t.Context(), bucket.GetObjectKey(hashesID)))
	restoreSecond()
	s.waitUntil("the absence is final", func() bool { return s.state.GetPart(second.ID).Absence.IsFinal })
	s.setObject(s.nodes[0].bucket.FormatClusterKey(bucket.AcceptDuplicatesKeyFormat), true)
	s.waitForLines(0, "aacbaac")
}

func TestMaskedResendReplacesARowOfOnlyOnePart(t *testing.T) {
	s := newLossScenario(t, Options{})
	first, second := s.preventMerge(s.storeLines("a")), s.preventMerge(s.storeLines("b"))
	restoreFirst, restoreSecond := s.loseObject(first), s.loseObject(second)
	waittest.WaitForSuccess(t, waitTimeout, func() error { return s.searchLines("a") })
	s.flush(0, blocktest.Build("a", model.Logs, blocktest.Row{"time": s.lineTime, "service": "a", "attr.line": redact.Mask}))
	restoreFirst()
	restoreSecond()
	s.waitForAbsentCount(0)
	requireSuccess(t, s.checkRowCount(2))
}

func TestResentRowThatIsMaskedBetweenTwoReturnsIsUsedOnce(t *testing.T) {
	for _, resentCount := range []int{1, 2} {
		t.Run(fmt.Sprint(resentCount), func(t *testing.T) {
			s := newLossScenario(t, Options{})
			first, second := s.preventMerge(s.storeLines("a")), s.preventMerge(s.storeLines("a"))
			restoreFirst, restoreSecond := s.loseObject(first), s.loseObject(second)
			resent := s.preventMerge(s.resendLines(strings.Repeat("a", resentCount)))
			restoreFirst()
			s.waitForAbsentCount(1)
			maskedRow := blocktest.Row{"time": s.lineTime, "service": "a", "attr.line": redact.Mask}
			s.flush(0, blocktest.Build("a", model.Logs, slices.Repeat([]blocktest.Row{maskedRow}, resentCount)...))
			requireSuccess(t, s.CommitRewrite(t.Context(), []model.PartID{resent.ID}, nil))
			restoreSecond()
			s.waitForAbsentCount(0)
			requireSuccess(t, s.checkRowCount(2))
		})
	}
}

func TestMaskedResendThatIsMaskedAgainBetweenTwoReturnsIsUsedOnce(t *testing.T) {
	s := newLossScenario(t, Options{})
	buildLine := func(text string) *block.Block {
		return blocktest.Build("a", model.Logs, blocktest.Row{"time": s.lineTime, "service": "a", "attr.line": text})
	}
	storeLine := func(text string) *catalog.Part {
		s.flush(0, buildLine(text))
		s.compact()
		return s.preventMerge(s.listLiveParts()[len(s.listLiveParts())-1])
	}
	first, second := storeLine("a b"), storeLine("a b")
	restoreFirst, restoreSecond := s.loseObject(first), s.loseObject(second)
	waittest.WaitForSuccess(t, waitTimeout, func() error { return s.searchLines("a") })
	resent := storeLine(redact.Mask + " b")
	restoreFirst()
	s.waitForAbsentCount(1)
	s.flush(0, buildLine(redact.Mask+" "+redact.Mask))
	requireSuccess(t, s.CommitRewrite(t.Context(), []model.PartID{resent.ID}, nil))
	restoreSecond()
	s.waitForAbsentCount(0)
	knownbugtest.ExpectFailure(t, "erased_masked_resend_is_used_twice", s.checkRowCount(2))
}

func TestRestoredPartKeepsALineThatEqualsOneFromBeforeItsLoss(t *testing.T) {
	s := newLossScenario(t, Options{})
	command := catalog.ImportCommand{SourceCluster: 2}
	for index, letters := range []string{"a", "ab", "b"} { // The second was lost, and the third is its partial resend.
		file, err := part.Encode([]*block.Block{s.buildLines(letters)}, part.Options{})
		requireSuccess(t, err)
		entry, err := s.nodes[0].store.PutPart(t.Context(), file, model.Cold)
		requireSuccess(t, err)
		entry.ID, entry.Kind, entry.Level = model.PartID(1000+index), catalog.Rewritten, catalog.FinalLevel
		if entry.AllRowsEpoch = model.EpochNumber(1 + index); index == 1 {
			entry.Absence = catalog.Absence{FirstEpoch: 3, ResendEpoch: 3}
		}
		command.Parts = append(command.Parts, entry)
	}
	s.mustCommit(catalog.Command{Import: &command})
	s.setObject(s.nodes[0].bucket.FormatClusterKey(bucket.AcceptLossKeyFormat), true) // It starts a pass.
	s.waitForAbsentCount(0)
	knownbugtest.ExpectFailure(t, "restore_forgets_order_of_resends", s.checkRowCount(3))
}

func TestEqualRowsOfAnotherTenantUseUpNoResend(t *testing.T) {
	s := newLossScenario(t, Options{})
	buildTenantRows := func(tenant string) *block.Block {
		return blocktest.Build(tenant, model.Logs, blocktest.Row{"time": s.lineTime, "service": "a"})
	}
	s.flush(0, buildTenantRows("a"), buildTenantRows("b"))
	s.compact()
	var restoreFunctions []func()
	for _, entry := range s.listLiveParts() {
		restoreFunctions = append(restoreFunctions, s.loseObject(entry))
	}
	for _, tenant := range []string{"a", "b"} {
		waittest.WaitForSuccess(t, waitTimeout, func() error {
			_, err := s.nodes[1].store.FindStoredRows(t.Context(), buildTenantRows(tenant), tier.RowQuery{})
			return err
		})
	}
	s.flush(0, buildTenantRows("a"), buildTenantRows("b"))
	for _, restoreObject := range restoreFunctions {
		restoreObject()
	}
	s.waitForAbsentCount(0)
	requireSuccess(t, s.checkRowCount(2))
}

func TestLostResendIsRemovedLikeItsLostOriginal(t *testing.T) {
	s := newLossScenario(t, Options{})
	restoreOriginal := s.loseObject(s.storeLines("ab"))
	restoreResend := s.loseObject(s.resendLines("b"))
	s.resendLines("b")
	restoreOriginal()
	s.waitForLines(1, "ab")
	restoreResend()
	s.waitForLines(0, "ab")
}

// returnAfterResend loses the part of lost, stores the result of buildResend, and returns that part.
func (s lossScenario) returnAfterResend(lost *block.Block, buildResend func() *block.Block) {
	s.flush(0, lost)
	s.compact()
	restoreObject, resent := s.loseObject(s.listLiveParts()[0]), buildResend()
	waittest.WaitForSuccess(s.t, waitTimeout, func() error {
		_, err := s.nodes[1].store.FindStoredRows(s.t.Context(), lost, tier.RowQuery{})
		return err
	})
	s.flush(0, resent)
	restoreObject()
	s.waitForAbsentCount(0)
}

// attempt is one line of a host. An empty source is the host, or shared if that is masked.
type attempt struct {
	host, source string
	isMasked     bool
}

// buildAttempts sets the rules of the last of attempts.
func (s lossScenario) buildAttempts(attempts ...attempt) *block.Block {
	var rows []blocktest.Row
	for _, sent := range attempts {
		command := &catalog.SetRedactionCommand{Tenant: "a", Key: make([]byte, 32)}
		if sent.isMasked {
			command.Rules = []redact.Rule{{Attribute: "host.name"}}
		}
		s.mustCommit(catalog.Command{SetRedaction: command})
		row := blocktest.Row{"time": s.lineTime, "service": "a", "host": sent.host}
		masked, _ := s.state.GetMasker("a").MaskBlock(blocktest.Build("a", model.Logs, row))
		host := string(block.ParseIdentity(masked.GetOrigin(0).Resource).Host)
		row["host"], row["source"] = host, cmp.Or(sent.source, host)
		if sent.isMasked {
			row["source"] = cmp.Or(sent.source, model.SharedSourcePrefix+"0")
		}
		rows = append(rows, row)
	}
	return blocktest.Build("a", model.Logs, rows...)
}

func TestResendWithoutAMaskReplacesOnlyTheLineOfItsHost(t *testing.T) {
	for resentHost, otherHost := range map[string]string{"h": "i", "i": "h"} {
		t.Run(resentHost, func(t *testing.T) {
			s := newLossScenario(t, Options{})
			expected := blocktest.FormatRows(s.buildAttempts(attempt{otherHost, "", true}, attempt{resentHost, "", false}))
			s.returnAfterResend(s.buildAttempts(attempt{"h", "", true}, attempt{"i", "", true}),
				func() *block.Block { return s.buildAttempts(attempt{resentHost, "", false}) })
			s.verifyRows(s.nodes[0], s.state.GetNewestEpoch(), expected)
		})
	}
}

func TestEqualLineOfAGatewayHidesNoResendWithAMask(t *testing.T) {
	s := newLossScenario(t, Options{})
	gatewayRows := blocktest.Build("a", model.Logs,
		blocktest.Row{"time": s.lineTime, "service": "b", "host": "h", "source": model.SharedSourcePrefix + "0"})
	s.returnAfterResend(block.Concatenate(s.buildAttempts(attempt{"h", "", false}), gatewayRows),
		func() *block.Block { return s.buildAttempts(attempt{"h", "", true}) })
	requireSuccess(t, s.checkRowCount(2))
}

func TestDirectLineOfAHostHidesNoResendOfItsGateway(t *testing.T) {
	s := newLossScenario(t, Options{})
	buildGatewayRows := func(host string) *block.Block {
		return blocktest.Build("a", model.Logs,
			blocktest.Row{"time": s.lineTime, "service": "b", "host": host, "source": model.SharedSourcePrefix + "0"})
	}
	s.returnAfterResend(block.Concatenate(s.buildAttempts(attempt{"h", "", false}), buildGatewayRows("h")), func() *block.Block {
		return buildGatewayRows(s.buildAttempts(attempt{"h", "", true}).GetOrigin(0).Host)
	})
	requireSuccess(t, s.checkRowCount(2))
}

func TestResendWithAMaskReplacesNoLineOfAGatewayOfItsService(t *testing.T) {
	s := newLossScenario(t, Options{})
	gatewayRows := blocktest.Build("a", model.Logs,
		blocktest.Row{"time": s.lineTime, "service": "a", "host": "g", "source": model.SharedSourcePrefix + "0"})
	expected := blocktest.FormatRows(gatewayRows, s.buildAttempts(attempt{"h", "", true}))
	s.returnAfterResend(block.Concatenate(gatewayRows, s.buildAttempts(attempt{"h", "", false})),
		func() *block.Block { return s.buildAttempts(attempt{"h", "", true}) })
	s.verifyRows(s.nodes[0], s.state.GetNewestEpoch(), expected)
}

func TestLineOfAMaskedHostReplacesNoLineOfAnotherHostOfAGateway(t *testing.T) {
	s := newLossScenario(t, Options{})
	s.returnAfterResend(s.buildAttempts(attempt{"g", model.SharedSourcePrefix + "0", false}),
		func() *block.Block { return s.buildAttempts(attempt{"h", "", true}) })
	knownbugtest.ExpectFailure(t, "masked_host_matches_any_gateway_host", s.checkRowCount(2))
}

func TestPartReturnsWithoutResentRowsWhoseSourceARuleHasChanged(t *testing.T) {
	for name, testCase := range map[string]struct {
		lost, resent  attempt
		expectedCount int
	}{
		"added rule":               {attempt{"h", "", false}, attempt{"h", "", true}, 1},
		"removed rule":             {attempt{"h", "", true}, attempt{"h", "", false}, 1},
		"agent, added rule":        {attempt{"h", "h", false}, attempt{"h", "h", true}, 1},
		"agent, removed rule":      {attempt{"h", "h", true}, attempt{"h", "h", false}, 1},
		"other host":               {attempt{"h", "", false}, attempt{"i", "", true}, 2},
		"other host, removed rule": {attempt{"h", "", true}, attempt{"i", "", false}, 2},
		"other source":             {attempt{"h", "s", false}, attempt{"h", "t", true}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLossScenario(t, Options{})
			s.returnAfterResend(s.buildAttempts(testCase.lost), func() *block.Block { return s.buildAttempts(testCase.resent) })
			requireSuccess(t, s.checkRowCount(testCase.expectedCount))
		})
	}
}

func TestPartReturnsWithoutResentRowsThatAnOlderReleaseHasDecoded(t *testing.T) {
	s := newLossScenario(t, Options{})
	payload, err := otlp.ConvertJSON(model.Logs, fmt.Appendf(nil, `{"resourceLogs":[{"scopeLogs":[{"logRecords":`+
		`[{"timeUnixNano":"%d","attributes":[{"key":"service.name","value":{"stringValue":"a"}}]}]}]}]}`, s.lineTime))
	requireSuccess(t, err)
	decodeRows := func(options otlp.Options) *block.Block {
		options.Tenant, options.Signal, options.Source = "a", model.Logs, "host"
		batch, err := otlp.Decode(payload, options)
		requireSuccess(t, err)
		return batch.Records.ToBlock()
	}
	s.returnAfterResend(decodeRows(otlp.Options{Version: 1}), func() *block.Block { return decodeRows(otlp.Options{}) })
	requireSuccess(t, s.checkRowCount(1))
}

func TestRestoredPartReturnsWithoutARowOfANewIdentity(t *testing.T) {
	s := newLossScenario(t, Options{})
	restoreObject := s.loseObject(s.preventMerge(s.storeLines("ab"))) // A restore also sets the final level.
	waittest.WaitForSuccess(t, waitTimeout, func() error {
		_, err := s.nodes[1].store.FindStoredRows(t.Context(), s.buildLines("b"), tier.RowQuery{IsRestored: true})
		return err
	})
	s.storeLines("b")
	restoreObject()
	s.waitForLines(0, "ab")
}
