package ruler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
)

// countDependencies returns the edges among 10 groups that record one metric from series that match producerMatcher,
// and alert on those that match consumerMatcher. N in a matcher is the number of the group.
func countDependencies(t *testing.T, producerMatcher, consumerMatcher string) (edgeCount int) {
	t.Helper()
	content := "groups:\n"
	for index := range 10 {
		content += strings.ReplaceAll(fmt.Sprintf(`- name: svc-N
  rules:
  - record: job:errors
    expr: sum by (job) (errors{%s})
  - alert: Errors
    expr: job:errors{%s} > 0
`, producerMatcher, consumerMatcher), "N", fmt.Sprint(index))
	}
	groups, err := rulefile.Parse("rules.yaml", []byte(content), rulefile.PromQL, parser.NewParser(parser.Options{}))
	if err != nil {
		t.Fatal(err)
	}
	for _, current := range newRuleSet([]*parsedFile{{groups: groups}}, time.Minute).groups {
		edgeCount += len(slices.Collect(current.iterateUpstream))
	}
	return edgeCount
}

func TestGroupsOfOneRecordNameDependOnlyOnSharedSeries(t *testing.T) {
	for _, testCase := range []struct {
		producerMatcher, consumerMatcher string
		expectedEdgeCount                int
	}{
		{`job="svc-N"`, `job="svc-N"`, 0},
		{`job=~"svc-N(-canary)?"`, `job=~"svc-N(-canary)?"`, 0},
		{`job=~"^(prod|test)-N-[a-c]$"`, `job=~".*-N-.*"`, 0},
		{`job=~"svc-N(-canary)?"`, `job="svc-0-canary"`, 9},
		{`job=~"svc-N|shared"`, `job=~"svc-N|shared"`, 90},
		{`job=~"(?i)SVC-N|(?i)shared"`, `job="Shared"`, 90},
		{`job=~"svc-N|shared.*"`, `job="shared-1"`, 90},
		{`job=~"svc-N-.*"`, `job=~"svc-N-.*"`, 0},
		{`job=~"[a-z]+/svc-N"`, `job=~".*/svc-N"`, 0},
		{`job=~"(prod|test)-N(-.+)?"`, `job=~"prod-N-[0-9]{3}"`, 0},
		{`job=~".*svc-N.*"`, `job="svc-N"`, 0},
		{`job=~"svc-N-.*"`, `job=~"svc-0.*"`, 9},
		{`job=~"svc-N-.*"`, `job=~".*-N"`, 90},
		{`job=~".*svc-N.*"`, `job=~".*svc-N.*"`, 90},
		{`job=~"svc-N-.*|"`, `job=~"svc-N-.*"`, 90},
		{`job=~"svc-N-.*"`, `job!~"other|"`, 90},
		{`job!~"svc-N"`, `job="shared"`, 90},
	} {
		if count := countDependencies(t, testCase.producerMatcher, testCase.consumerMatcher); count != testCase.expectedEdgeCount {
			t.Errorf("edge_count=%d with %+v", count, testCase)
		}
	}
}

// One value can match two of these matchers, so only the series could show that the groups are independent.
func TestKnownBugGroupsWithInfixMatchersRunInOrder(t *testing.T) {
	var violation error
	if edgeCount := countDependencies(t, `job=~".*svc-N-.*"`, `job=~".*svc-N-.*"`); edgeCount > 0 {
		violation = fmt.Errorf("groups that each select their own service have edge_count=%d", edgeCount)
	}
	knownbugtest.ExpectFailure(t, "rule_groups_sharing_a_record_name_stall", violation)
}
