package ruler

import (
	"context"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/ruler/rulefile"
)

func TestPanicOverStoredRulesSuspendsTheirGroups(t *testing.T) {
	buildSet := func(rule *rulefile.Rule) *ruleSet {
		return new(Service).buildStoredRuleSet([]*parsedFile{{groups: []*rulefile.Group{{Rules: []*rulefile.Rule{rule}}}}})
	}
	valid, invalid := buildSet(&rulefile.Rule{}), buildSet(nil)
	if len(valid.groups) != 1 || len(valid.describeInvalidFiles()) != 0 {
		t.Fatalf("valid rule: groups=%v invalid_files=%v", valid.groups, valid.describeInvalidFiles())
	}
	if len(invalid.describeInvalidFiles()) != 1 || !valid.groups[0].withoutRules(invalid).isSuspended {
		t.Errorf("invalid_files=%v, expected one that suspends its group", invalid.describeInvalidFiles())
	}
}

func TestPanicOfNotificationLeavesItUndelivered(t *testing.T) {
	delivery := Delivery{
		getTime: time.Now,
		post:    func(context.Context, string, []Notification) error { panic("injected") },
		annotate: func(context.Context, string, []Notification) ([]map[string]string, bool, error) {
			return []map[string]string{nil}, false, nil
		},
	}
	delivery.Send(t.Context(), []Notification{{}}, time.Now())
	if deliveredTime := delivery.getDelivered().Alertmanager; deliveredTime != 0 {
		t.Errorf("delivered_time=%d, expected none", deliveredTime)
	}
}
