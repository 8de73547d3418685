package health

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// assessStorageFailures returns the health of a cluster whose one part has the copies 1 and 2.
func assessStorageFailures(failures StorageFailures) (isSafe, isReadable bool, kinds []string) {
	inputs := newHealthyInputs()
	inputs.Parts[0].Locations[0].Copy, inputs.Parts[0].Locations[1].Copy = 1, 2
	inputs.Failures = map[string]NodeFailures{"a": {Storage: failures}}
	result := Assess(inputs)
	for _, problem := range result.Problems {
		kinds = append(kinds, problem.Kind)
	}
	return result.Safe, result.Readable, kinds
}

func TestFailingBackupIsAProblem(t *testing.T) {
	_, isReadable, kinds := assessStorageFailures(StorageFailures{Backup: "100% denied"})
	if !isReadable || !slices.Equal(kinds, []string{"backup_failing"}) {
		t.Errorf("is_readable=%t, kinds=%v, expected only backup_failing", isReadable, kinds)
	}
}

func TestDamagedCopiesAndObjectsDoNotCount(t *testing.T) {
	for _, testCase := range []struct {
		failures           StorageFailures
		isSafe, isReadable bool
		expectedKinds      []string
	}{
		{StorageFailures{DamagedCopies: []model.CopyID{1}}, false, true, []string{"part_under_replicated", "copy_damaged"}},
		{StorageFailures{DamagedCopies: []model.CopyID{1, 2}}, false, false, []string{"part_unreachable", "copy_damaged"}},
		{StorageFailures{DamagedObjects: []string{"key"}}, false, false, []string{"object_damaged"}},
		{StorageFailures{OmittedObjects: []string{"key"}}, true, false, []string{"object_omitted"}},
		{StorageFailures{UnverifiedBytes: 1}, true, true, []string{"copy_unverified"}},
		{StorageFailures{ObjectScrubDelay: time.Hour}, true, true, []string{"object_scrub_late"}},
		{StorageFailures{HasOtherRetention: true}, true, true, []string{"retention_differs"}},
	} {
		isSafe, isReadable, kinds := assessStorageFailures(testCase.failures)
		if isSafe != testCase.isSafe || isReadable != testCase.isReadable || !slices.Equal(kinds, testCase.expectedKinds) {
			t.Errorf("%+v: is_safe=%t, is_readable=%t, kinds=%v", testCase, isSafe, isReadable, kinds)
		}
	}
}

func TestRemedyOfAnOmittedObjectStatesThatAllResentRecordsDouble(t *testing.T) {
	inputs := newHealthyInputs()
	inputs.Failures = map[string]NodeFailures{"a": {Storage: StorageFailures{OmittedObjects: []string{"key"}}}}
	problems := Assess(inputs).Problems
	if len(problems) != 1 || !strings.HasSuffix(problems[0].Action, "All their resent records then exist twice.") {
		t.Errorf("problems=%+v, expected one whose action states the duplicates without a condition", problems)
	}
}

func TestDifferingTierAgesAreAProblem(t *testing.T) {
	for warmAge, expectedCount := range map[time.Duration]int{time.Hour: 1, model.Week: 0} {
		inputs := newHealthyInputs()
		inputs.Failures = map[string]NodeFailures{
			"a": {Storage: StorageFailures{TierAges: [2]time.Duration{time.Minute, model.Week}}},
			"b": {Storage: StorageFailures{TierAges: [2]time.Duration{time.Minute, warmAge}}},
		}
		if problems := Assess(inputs).Problems; len(problems) != expectedCount {
			t.Errorf("warm_age=%s: problems=%+v, expected %d", warmAge, problems, expectedCount)
		}
	}
}

func TestNodeWithoutTheBucketOfOthersIsAProblem(t *testing.T) {
	storage := StorageFailures{TierAges: [2]time.Duration{time.Minute, model.Week}}
	for isConfigured, expectedCount := range map[bool]int{true: 1, false: 0} {
		inputs := newHealthyInputs()
		inputs.HasColdData = false
		inputs.Failures = map[string]NodeFailures{
			"a": {Storage: storage, LacksObjectStore: true}, "b": {Storage: storage, LacksObjectStore: !isConfigured},
			"c": {},
		}
		if problems := Assess(inputs).Problems; len(problems) != expectedCount {
			t.Errorf("is_configured=%t: problems=%+v, expected count=%d", isConfigured, problems, expectedCount)
		}
	}
}

func TestUnconfirmedBucketIsAProblemWhileNodesAreDown(t *testing.T) {
	for _, isDown := range []bool{false, true} {
		inputs := newHealthyInputs()
		inputs.Nodes[2].Up = !isDown
		inputs.Failures = map[string]NodeFailures{"a": {Storage: StorageFailures{LacksBucketMajority: true}}}
		problems := Assess(inputs).Problems
		isReported := slices.ContainsFunc(problems, func(problem client.Problem) bool {
			return problem.Kind == "cold_tier_blocked"
		})
		if isReported != isDown {
			t.Errorf("is_down=%t: problems=%+v", isDown, problems)
		}
	}
}

func TestWarmPartOfADownNodeIsReadableOnlyWhileTheBucketIs(t *testing.T) {
	for bucketFailure, isExpected := range map[string]bool{"": true, "timeout": false} {
		inputs := newHealthyInputs()
		inputs.HasColdData, inputs.Nodes[0].Up = false, false
		inputs.Parts[0].Locations = []catalog.Location{{Node: 1, Tier: model.Warm}, {Tier: model.Cold}}
		inputs.Failures = map[string]NodeFailures{"b": {ObjectStore: bucketFailure}, "c": {ObjectStore: bucketFailure}}
		if isReadable := Assess(inputs).Readable; isReadable != isExpected {
			t.Errorf("bucket_failure=%q: readable=%t, expected %t", bucketFailure, isReadable, isExpected)
		}
	}
}
