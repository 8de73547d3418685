package ruler

import (
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/catalog"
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

func TestGroupKeepsItsCreationTimeThroughEdits(t *testing.T) {
	set := parseRuleSet(t, time.Unix(1, 0), "groups: [{name: old, rules: []}]") // As release 0.5.0 has stored it.
	for index, names := range [][]string{{"old", "second"}, {"third", "second", "old"}} {
		content := "groups: [{rules: [], name: " + strings.Join(names, "}, {rules: [], name: ") + "}]"
		file := parseRuleSet(t, time.Unix(int64(index+2), 0), content).files[0]
		file.GroupCreationSeconds = set.listCreationSeconds(file)
		set = newRuleSet([]*parsedFile{file}, time.Minute) // Like a node that starts, it has only the file.
	}
	for index, expected := range []int64{3e9, 2e9, 0} {
		if current := set.groups[index]; current.createdAt != expected {
			t.Errorf("group=%s has created_at=%d, expected %d", current.Name, current.createdAt, expected)
		}
	}
}
