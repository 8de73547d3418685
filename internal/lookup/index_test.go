package lookup

import (
	"context"
	"encoding/hex"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/archive"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore/objstoretest"
	"github.com/epochstore/epochstore/internal/part"
)

const (
	testTenant  = "tenant"
	rowsPerPart = 20
	day         = 24 * time.Hour
)

var testTime = time.Date(2027, 1, 7, 0, 0, 0, 0, time.UTC)

// testHistory is the parts of one tenant, and an Index with tiny pages and runs over a real catalog state.
type testHistory struct {
	separatesSignals bool
	erasures         []*catalog.Erasure
	keys             keySet
	*maintainer
	t       *testing.T
	state   *catalog.State
	bucket  objstoretest.Bucket
	files   map[model.PartID][]byte
	entries []*catalog.Part // The current parts and manifest files.
	parts   []*catalog.Part // Also the listed ones.
}

func newTestHistory(t *testing.T) *testHistory {
	h := &testHistory{t: t, state: catalog.NewState(), files: map[model.PartID][]byte{}, keys: allKeys}
	h.requireSuccess(h.applyCommand(catalog.Command{Initialize: &catalog.InitializeCommand{
		Cluster: catalog.Cluster{ID: 1, ShardCount: 1}, ClusterVersion: model.MaxClusterVersion,
	}}))
	h.maintainer = newMaintainer(New(Options{
		Catalog: h, Bucket: &h.bucket, Archive: archive.New(archive.Options{Store: manifestStore{files: h.files}}),
		MemoryBytes: 16 << 10, Logger: slog.New(slog.DiscardHandler),
		OpenPart: func(ctx context.Context, entry *catalog.Part) (*part.Reader, error) {
			if h.files[entry.ID] == nil {
				return nil, model.Errorf(model.CodeUnavailable, "part=%d is unreadable", entry.ID)
			}
			return part.Open(ctx, part.MemorySource(h.files[entry.ID]), entry.SizeBytes, entry.TailBytes)
		},
	}))
	h.objects.runLayout, h.maxMergedObjects = runLayout{postingsPerPage: 40, pagesPerObject: 3}, 7
	return h
}

type manifestStore struct {
	archive.Store
	files map[model.PartID][]byte
}

func (s manifestStore) ReadFile(_ context.Context, entry *catalog.Part) ([]byte, error) {
	return s.files[entry.ID], nil
}

func (h *testHistory) State() *catalog.State { return h.state }
func (h *testHistory) Self() model.Peer      { return model.Peer{ID: 1} }

func (h *testHistory) SetLookupRoot(_ context.Context, command catalog.LookupRootCommand) error {
	return h.applyCommand(catalog.Command{SetLookupRoot: &command})
}

func (h *testHistory) applyCommand(command catalog.Command) error {
	if result := h.state.Apply(h.state.GetIndex()+1, catalog.EncodeCommand(command)); result.Error != nil {
		return result.Error
	}
	return nil
}

func (h *testHistory) requireSuccess(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatal(err)
	}
}

func getTraceID(id model.PartID, row int) []byte { return fmt.Appendf(nil, "%08d%08d", id, row) }

func getNumber(id model.PartID, row int) string {
	return fmt.Sprintf("%012d", xxh3.Hash(getTraceID(id, row))%1e12)
}

func getPaymentID(id model.PartID, row int) string {
	return fmt.Sprintf("pay_%016x", xxh3.Hash(getTraceID(id, row)))
}

func getOrderID(id model.PartID, row int) string { return "ORD-" + getNumber(id+1<<20, row)[:9] }

func (h *testHistory) selectValue(text string, matchesTraceID bool) catalog.Selector {
	search, ok := part.NewValueSearch([][]byte{[]byte(text)}, matchesTraceID)
	if !ok {
		h.t.Fatalf("text=%q has no key", text)
	}
	return catalog.Selector{Values: []model.ValueSearch{search}}
}

func (h *testHistory) storeFile(entry catalog.Part, data []byte) *catalog.Part {
	entry.ID, entry.SizeBytes, entry.Checksum = model.PartID(len(h.files)+1), int64(len(data)), xxh3.Hash(data)
	entry.Locations = []catalog.Location{{Tier: model.Cold}}
	for _, segment := range entry.Segments {
		entry.Times = entry.Times.Union(segment.Times)
	}
	h.files[entry.ID], h.entries = data, append(h.entries, &entry)
	return &entry
}

// addPart stores log records that have the identifiers of their part and row, in bodies of several types.
func (h *testHistory) addPart(age time.Duration) { h.addSignalPart(model.Logs, age) }

func (h *testHistory) addSignalPart(signal model.Signal, age time.Duration) {
	id, rows := model.PartID(len(h.files)+1), make([]blocktest.Row, rowsPerPart)
	for row := range rows {
		text := fmt.Sprintf("successfully settled\n%s of %s%s for %s%s%s", getPaymentID(id, row),
			getOrderID(id, row), []string{"", "", "5", "x12345"}[row%4],
			[]string{"", "ref", "91"}[row%3], getNumber(id, row), []string{"", "7"}[row%2])
		rows[row] = blocktest.Row{
			"time": testTime.Add(-age - time.Duration(row)*time.Minute).UnixNano(), "service": "api", "trace_id": getTraceID(id, row),
			"attr.account": []any{"A" + getOrderID(id, row),
				map[string]any{"ids": []any{"A" + getOrderID(id, row)}}}[row%2],
			"body": []any{text, text, text, map[string]any{"message": " " + text}, []any{1, text}}[row%5],
		}
	}
	file, err := part.Encode([]*block.Block{blocktest.Build(testTenant, signal, rows...)}, part.Options{})
	h.requireSuccess(err)
	entry := catalog.Part{Kind: catalog.Rewritten, Segments: file.Segments, TailBytes: file.TailBytes}
	h.parts = append(h.parts, h.storeFile(entry, file.Data))
}

// archiveParts replaces up to count parts by a manifest file.
func (h *testHistory) archiveParts(count int) {
	var listed []*catalog.Part
	h.entries = slices.DeleteFunc(h.entries, func(entry *catalog.Part) bool {
		isListed := entry.Kind == catalog.Rewritten && len(listed) < count
		if isListed {
			listed = append(listed, entry)
		}
		return isListed
	})
	if manifest := archive.DescribeManifest(listed); len(listed) > 0 {
		manifest.Kind = catalog.Manifest
		h.storeFile(manifest, archive.EncodeManifest(listed))
	}
}

func (h *testHistory) runUpdate(checksRuns bool) (isChanged bool, err error) {
	slices.SortFunc(h.entries, compareNewestFirst)
	u := &update{
		maintainer: h.maintainer, tenant: testTenant, entries: h.entries, currentMinute: testTime.Unix() / 60, checksRuns: checksRuns,
		separatesSignals: h.separatesSignals, erasures: h.erasures, keys: h.keys,
	}
	return u.commitNextRoot(h.t.Context())
}

func (h *testHistory) completeIndex() *root {
	var err error
	for isChanged := true; isChanged; h.requireSuccess(err) {
		isChanged, err = h.runUpdate(false)
	}
	current, err := h.loadRoot(h.t.Context(), h.state.GetLookupRoot(testTenant))
	h.requireSuccess(err)
	return current
}

func (h *testHistory) planParts(entries []*catalog.Part, selector catalog.Selector) (ids []model.PartID) {
	var plan catalog.Plan
	for _, entry := range entries {
		if entry.Kind == catalog.Manifest {
			plan.Manifests = append(plan.Manifests, entry)
		} else {
			plan.Parts = append(plan.Parts, catalog.PlannedPart{Part: entry})
		}
	}
	selector.Tenant, selector.Times = testTenant, model.AllTime
	h.requireSuccess(h.CompletePlan(h.t.Context(), &plan, selector))
	for _, planned := range plan.Parts {
		ids = append(ids, planned.ID)
	}
	return ids
}

// verifySearches checks that each kind of identifier of a row finds its part once, and returns the size of the largest plan.
func (h *testHistory) verifySearches(entries []*catalog.Part, id model.PartID, row int) (maxPartCount int) {
	h.t.Helper()
	for _, selector := range []catalog.Selector{
		{TraceIDs: [][]byte{getTraceID(0, 0), getTraceID(id, row)}},
		{Substrings: [][]byte{[]byte(" successfully"), []byte(getPaymentID(id, row))}},
		{Substrings: [][]byte{[]byte(getNumber(id, row))}},
		{Substrings: [][]byte{[]byte(" successfully"), []byte(getOrderID(id, row))}},
		h.selectValue("A"+getOrderID(id, row), false),
		h.selectValue(hex.EncodeToString(getTraceID(id, row)), true),
	} {
		ids := h.planParts(entries, selector)
		maxPartCount = max(maxPartCount, len(ids))
		if index := slices.Index(ids, id); index < 0 || slices.Contains(ids[index+1:], id) {
			h.t.Fatalf("trace_ids=%q substrings=%q select parts=%v, expected part=%d once", selector.TraceIDs, selector.Substrings, ids, id)
		}
	}
	return maxPartCount
}

func (h *testHistory) verifyExactPlans() {
	h.t.Helper()
	for _, id := range h.planParts(h.entries, catalog.Selector{}) {
		if partCount := h.verifySearches(h.entries, id, int(id)%rowsPerPart); partCount != 1 {
			h.t.Fatalf("a search for a row of part=%d selects part_count=%d, expected 1", id, partCount)
		}
	}
}

func TestSearchReadsOneRunForEachWindow(t *testing.T) {
	h := newTestHistory(t)
	for index := range 120 {
		if h.addPart(time.Duration(200-index) * day); index%10 == 9 {
			h.completeIndex()
			h.archiveParts(7)
		}
	}
	const windowCount = 4
	if current := h.completeIndex(); len(current.Runs) > windowCount || len(current.covered) != len(h.entries) {
		t.Errorf("run_count=%d covered_count=%d, expected at most %d and %d",
			len(current.Runs), len(current.covered), windowCount, len(h.entries))
	}
	h.verifyExactPlans()
}

// Each search also runs on an earlier list of entries, as one under a pin does.
func TestSearchesFindTheirRowsInAnyStateOfTheIndex(t *testing.T) {
	for seed := range uint64(10) {
		h, random := newTestHistory(t), rand.New(rand.NewPCG(seed, 0))
		var pinned []*catalog.Part
		for step := range 200 {
			h.keys = keySet(step / 100)
			switch action := random.IntN(20); {
			case action < 8:
				h.addPart(time.Duration(random.IntN(100*24)) * time.Hour)
			case action == 8:
				h.archiveParts(1 + random.IntN(5))
			case action == 9:
				expiredNanos := testTime.Add(-time.Duration(60+random.IntN(40)) * day).UnixNano()
				h.entries = slices.DeleteFunc(h.entries, func(entry *catalog.Part) bool { return entry.Times.End < expiredNanos })
			case action == 10:
				pinned = slices.Clone(h.entries)
			case action == 11 && seed%2 == 0:
				h.bucket.DamageObject(random)
				h.ClearCaches()
			default:
				h.bucket.IsDown.Store(action == 12)
				if _, err := h.runUpdate(action == 13); action != 12 {
					h.requireSuccess(err)
				}
			}
			for _, entries := range [][]*catalog.Part{h.entries, pinned} {
				if ids := h.planParts(entries, catalog.Selector{}); len(ids) > 0 {
					h.verifySearches(entries, ids[random.IntN(len(ids))], random.IntN(rowsPerPart))
				}
			}
		}
	}
}

func newIndexedHistory(t *testing.T) *testHistory {
	h := newTestHistory(t)
	for index := range 30 {
		h.addPart(time.Duration(2+2*index) * day)
	}
	h.completeIndex()
	return h
}

func TestIndexOfAnEarlierReleaseServesWhileItGainsKeys(t *testing.T) {
	h := newTestHistory(t)
	for index := range 60 {
		h.addPart(time.Duration(2+index) * day)
	}
	for range maxExpandedManifests + 2 {
		h.archiveParts(3)
	}
	h.keys = longKeys
	h.completeIndex()
	if ids := h.planParts(h.entries, h.selectValue("an absent value", false)); len(ids) != len(h.parts) {
		t.Errorf("part_count=%d for a value, expected all %d, because the root states no value keys", len(ids),
			len(h.parts))
	}
	h.keys = allKeys
	var err error
	for isChanged := true; isChanged; h.requireSuccess(err) {
		if ids := h.planParts(h.entries, catalog.Selector{TraceIDs: [][]byte{getTraceID(0, 0)}}); len(ids) > 0 {
			t.Fatalf("parts=%v for an absent trace, expected none", ids)
		}
		isChanged, err = h.runUpdate(false)
	}
	if current := h.completeIndex(); len(current.covered) != len(h.entries) {
		t.Errorf("covered_count=%d, expected one for each of the %d entries", len(current.covered), len(h.entries))
	}
	h.verifyExactPlans()
}

func TestLostObjectsAreRebuilt(t *testing.T) {
	h := newIndexedHistory(t)
	for _, getName := range []func() string{
		func() string { return h.completeIndex().Runs[0].Name }, func() string { return h.state.GetLookupRoot(testTenant).Name },
	} {
		lostName := getName()
		h.requireSuccess(h.deleteObjects(t.Context(), h.objects.getPrefix(), func(name string) bool { return name == lostName }))
		_, err := h.runUpdate(true)
		h.requireSuccess(err)
		h.completeIndex()
		h.ClearCaches()
		h.verifyExactPlans()
	}
}

func TestUnreadablePartStaysInEveryPlan(t *testing.T) {
	h := newIndexedHistory(t)
	h.addPart(11 * day)
	unreadable := h.parts[len(h.parts)-1].ID
	h.files[unreadable] = nil
	h.addPart(13 * day)
	h.completeIndex()
	selector := catalog.Selector{TraceIDs: [][]byte{getTraceID(0, 0)}}
	if ids := h.planParts(h.entries, selector); !slices.Equal(ids, []model.PartID{unreadable}) {
		t.Errorf("parts=%v for an absent trace, expected only the unreadable part=%d", ids, unreadable)
	}
}

func TestRetentionAndSweepsDeleteObjects(t *testing.T) {
	h := newIndexedHistory(t)
	h.entries = h.entries[:5]
	current := h.completeIndex()
	var postingCount int64
	expectedCount := 1
	for _, r := range current.Runs {
		postingCount, expectedCount = postingCount+r.PostingCount, expectedCount+r.countObjects()
	}
	const maxKeysPerPart = 8 * rowsPerPart
	if limit := int64(2 * len(h.entries) * maxKeysPerPart); postingCount > limit {
		t.Errorf("posting_count=%d after the expiry of most parts, expected at most %d", postingCount, limit)
	}
	for h.state.GetLeaseTime() <= minGarbageAge {
		h.requireSuccess(h.applyCommand(catalog.Command{Seal: &catalog.SealCommand{WallTime: testTime.UnixNano(), Elapsed: time.Minute}}))
	}
	uncommittedKey := h.objects.getKey(h.objects.newName(), 0)
	h.requireSuccess(h.bucket.WriteObject(t.Context(), uncommittedKey, []byte{0}))
	h.requireSuccess(h.sweepObjects(t.Context(), minGarbageAge))
	if keys := h.bucket.ListKeys(); len(keys) != expectedCount+1 || !slices.Contains(keys, uncommittedKey) {
		t.Errorf("keys=%s, expected the %d of the root and one that awaits its commit", strings.Join(keys, " "), expectedCount)
	}
	h.ClearCaches()
	h.verifyExactPlans()
}

func TestPostingsOutliveTheirPartsByAtMostADay(t *testing.T) {
	h := newTestHistory(t)
	for index := range 40 {
		h.addPart(2*day + time.Duration(index)*6*time.Hour)
	}
	before, oldest := h.completeIndex(), h.entries[39]
	h.entries = h.entries[:39]
	if !slices.Equal(h.completeIndex().Runs, before.Runs) {
		t.Error("the runs were rewritten after the expiry of 6 hours, expected no change")
	}
	h.entries = h.entries[:35]
	hashes := listSearchTerms(&catalog.Selector{Substrings: [][]byte{[]byte(getNumber(oldest.ID, 0))}})[longKeys][0]
	if minutes := h.searchRuns(t.Context(), h.completeIndex().Runs, hashes, minuteSet{getMinutes(oldest)}); len(minutes) > 0 {
		t.Errorf("the key of an expired part has minutes=%v after the expiry of 30 hours, expected none", minutes)
	}
	h.verifyExactPlans()
}

func TestStaleUpdateIsRefused(t *testing.T) {
	h := newIndexedHistory(t)
	err := h.SetLookupRoot(t.Context(), catalog.LookupRootCommand{Root: catalog.LookupRoot{Tenant: testTenant, Name: "other"}})
	if !model.HasCode(err, model.CodeConflict) {
		t.Errorf("err=%v for a root that does not follow the current one, expected a conflict", err)
	}
}

func TestPostingsOfAnExpiredSignalAreDropped(t *testing.T) {
	for _, isSeparatedFromStart := range []bool{false, true} {
		h, logsOnly := newTestHistory(t), newTestHistory(t)
		for index := range 10 {
			for _, history := range []*testHistory{h, logsOnly} { // The keys of a part depend on its ID.
				history.addPart(time.Duration(2+index) * day)
				history.addSignalPart(model.Traces, time.Duration(2+index)*day)
			}
		}
		h.separatesSignals = isSeparatedFromStart
		h.completeIndex()
		h.separatesSignals = true
		hasSpans := func(entry *catalog.Part) bool { return entry.Segments[0].Signal == model.Traces }
		h.entries, logsOnly.entries = slices.DeleteFunc(h.entries, hasSpans),
			slices.DeleteFunc(logsOnly.entries, hasSpans)
		countPostings := func(current *root) (postingCount int64) {
			for _, r := range current.Runs {
				postingCount += r.PostingCount
			}
			return postingCount
		}
		if actual, expected := countPostings(h.completeIndex()), countPostings(logsOnly.completeIndex()); actual != expected {
			t.Errorf("is_separated_from_start=%t: posting_count=%d, expected the %d of the logs", isSeparatedFromStart, actual, expected)
		}
		h.verifyExactPlans()
	}
}

func TestErasureDeletesTheRunsOfItsParts(t *testing.T) {
	h := newIndexedHistory(t)
	masked := h.entries[0]
	h.entries = h.entries[1:]
	findMinutes := func(current *root) minuteSet {
		hashes := slices.Concat(
			listSearchTerms(&catalog.Selector{Substrings: [][]byte{[]byte(getNumber(masked.ID, 0))}})[longKeys][0],
			listSearchTerms(new(h.selectValue("A"+getOrderID(masked.ID, 0), false)))[allKeys][0])
		return h.searchRuns(t.Context(), current.Runs, hashes, minuteSet{getMinutes(masked)})
	}
	before := h.completeIndex()
	erasure := &catalog.Erasure{
		ID: 1, Selector: catalog.Selector{Tenant: testTenant, Times: model.AllTime},
		FirstChangeEpoch: 1, LastChangeEpoch: 1, ChangedTimes: masked.Times,
	}
	if h.erasures = []*catalog.Erasure{erasure}; len(findMinutes(before)) == 0 || h.CheckErasure(t.Context(), erasure) == nil {
		t.Fatal("the index lacks the key, or passes the check, before its update")
	}
	after := h.completeIndex()
	if err := h.CheckErasure(t.Context(), erasure); err != nil || len(findMinutes(after)) > 0 {
		t.Errorf("after the update, the check returns %v and the key has minutes=%v", err, findMinutes(after))
	}
	h.requireSuccess(h.applyCommand(catalog.Command{Seal: &catalog.SealCommand{WallTime: testTime.UnixNano(), Elapsed: time.Second}}))
	h.requireSuccess(h.DeleteUnreferencedObjects(t.Context()))
	expectedCount := 1
	for _, r := range after.Runs {
		expectedCount += r.countObjects()
	}
	if keys := h.bucket.ListKeys(); len(keys) != expectedCount {
		t.Errorf("object_count=%d, expected the %d of the root", len(keys), expectedCount)
	}
	h.verifyExactPlans()
}
