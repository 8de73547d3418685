package alerting_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/waittest"
)

// Each service has logged its last error 20 minutes ago, or 4 for the recent ones. Those leave their ranges together.
func TestOnlyALogServiceThatCanBeLateHoldsItsAlert(t *testing.T) {
	t.Parallel()
	_, store := startCluster(t, "rules: {evaluation_interval: 1s, max_wait: 0s}")
	startHost(t, store, "web", "live")
	now := time.Now()
	pushLines := func(service, hostName string, age time.Duration, lineCount int) {
		var values [][2]string
		for index := range lineCount {
			lineTime := now.Add(-age - time.Duration(index)*10*time.Second)
			values = append(values, [2]string{fmt.Sprint(lineTime.UnixNano()), "error"})
		}
		_, err := store.Call(t.Context(), http.MethodPost, "/loki/api/v1/push", map[string]any{"streams": []any{
			map[string]any{"stream": map[string]string{"service_name": service, "host": hostName}, "values": values},
		}}, nil)
		requireSuccess(t, err)
	}
	const oldAge, recentAge = 20 * time.Minute, 4 * time.Minute
	pushLines("recent-quiet", "live", recentAge, 1)
	pushLines("recent-with-rate", "live", recentAge, 10)
	pushLines("recent-on-silent-host", "silent-1", recentAge, 1)
	pushLines("old-quiet", "silent-2", oldAge, 1)
	pushLines("old-with-rate", "silent-3", oldAge, 10)
	pushLines("old-on-stopped-host", "silent-3", oldAge, 1)
	waitForSamples(t, store)

	const firingDuration = 15 * time.Second
	rule := `{alert: Errors, labels: {severity: none, age: %[1]s},
		expr: 'sum by (service_name) (count_over_time({service_name=~"%[1]s.*"} |= "error" [%[2]ds]))'}`
	margin := time.Since(now) + firingDuration
	putRules(t, store, fmt.Sprintf("groups: [{name: logs, rules: [%s, %s]}]",
		fmt.Sprintf(rule, "old", (oldAge+margin)/time.Second), fmt.Sprintf(rule, "recent", (recentAge+margin)/time.Second)))
	listServices := func(groups []client.RuleGroup) (services []string) {
		for _, alert := range slices.Concat(groups[0].Rules[0].Alerts, groups[0].Rules[1].Alerts) {
			services = append(services, alert.Labels["service_name"])
		}
		return services
	}
	expected := []string{"old-on-stopped-host", "old-with-rate", "recent-on-silent-host", "recent-with-rate"}
	waittest.WaitForSuccess(t, 150*time.Second, func() error {
		actual := listServices(waitForEvaluation(t, store, now.Add(margin+2*time.Second)))
		if !slices.Equal(actual, expected) {
			return fmt.Errorf("services=%v have alerts, expected %v", actual, expected)
		}
		return nil
	})
}
