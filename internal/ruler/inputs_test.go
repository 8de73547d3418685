package ruler

import (
	"errors"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
)

func parseRuleSet(t *testing.T, updatedAt time.Time, content string) *ruleSet {
	groups, err := rulefile.Parse("rules.yaml", []byte(content), "", parser.NewParser(parser.Options{}))
	if err != nil {
		t.Fatal(err)
	}
	file := &parsedFile{RuleFile: catalog.RuleFile{UpdatedAt: updatedAt.UnixNano()}, groups: groups}
	return newRuleSet([]*parsedFile{file}, time.Minute)
}

func TestRangeIntoExpiredTimesIsIncomplete(t *testing.T) {
	now, snapshot := time.Unix(1e9, 0), catalog.Snapshot{}
	snapshot.RetainedFrom[model.Logs] = now.Add(-2 * model.Day).UnixNano()
	for expression, expected := range map[string]bool{
		`count_over_time({app="a"} |= "b" [3d])`: true, `count_over_time({app="a"} |= "b" [1d] offset 2d)`: true,
		`count_over_time({app="a"} |= "b" [1d])`: false, `rate(requests_total[3d])`: false,
	} {
		set := parseRuleSet(t, now, "groups: [{name: a, rules: [{alert: A, expr: '"+expression+"'}]}]")
		if actual := set.groups[0].hasExpiredInputs(snapshot, now); actual != expected {
			t.Errorf("expression=%s has expired inputs: %v", expression, actual)
		}
	}
}

func TestOnlyAGroupThatIsSeenToBeNewSkipsOlderRecords(t *testing.T) {
	now := time.Unix(1e9, 0)
	previous := parseRuleSet(t, now.Add(-model.Day), "groups: [{name: old, rules: []}]")
	for age, expected := range map[time.Duration]int64{0: now.UnixNano(), time.Hour: 0} {
		set := parseRuleSet(t, now.Add(-age), "groups: [{name: old, rules: []}, {name: new, rules: []}]")
		if set.setCreationTimes(previous, now); set.groups[0].createdAt != 0 || set.groups[1].createdAt != expected {
			t.Errorf("age=%s gives created_at=%d and %d", age, set.groups[0].createdAt, set.groups[1].createdAt)
		}
	}
}

// A node that starts between the creation of a group and its first evaluation has no previous set.
func TestNewGroupSkipsOlderRecordsAfterARestart(t *testing.T) {
	var err error
	if parseRuleSet(t, time.Unix(1e9, 0), "groups: [{name: new, rules: []}]").groups[0].createdAt == 0 {
		err = errors.New("created_at=0, so the search for the group's last record reads every cold part")
	}
	knownbugtest.ExpectFailure(t, "new_group_waits_for_bucket_after_restart", err)
}
