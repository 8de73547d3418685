package incident

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/ruler"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
)

// findTestInput takes a query as "logs" or as a metric, with an optional service after a space.
func findTestInput(query string) (input ruler.ConditionInput) {
	if words := strings.Fields(query); len(words) > 0 {
		if input.IsLogs, input.Services = words[0] == "logs", words[1:]; !input.IsLogs {
			input.Metric = words[0]
		}
	}
	return input
}

// sendEpisode records one alert with a start and an optional end in seconds from origin.
func (t *transaction) sendEpisode(origin time.Time, offsets ...time.Duration) {
	source := t.newAlert("Errors", "shop", 1)
	if source.StartsAt = origin.Add(offsets[0] * time.Second); len(offsets) > 1 {
		source.EndsAt = origin.Add(offsets[1] * time.Second)
	}
	t.recordAlerts([]observation{source})
}

func TestStatusFollowsTheLatestEpisode(t *testing.T) {
	type step = []time.Duration
	var closure, pause step = nil, step{}
	for name, testCase := range map[string]struct {
		steps    []step
		expected string // The statuses, the newest first.
	}{
		"overtaken":              {[]step{{-600}, {-600, -300}, {-600}}, "[resolved]"},
		"overtaken twice":        {[]step{{-600}, {-600, -300}, {-600}, {-600, -300}, {-600}}, "[resolved]"},
		"expired, repeated":      {[]step{{-600}, {-600, -120}, {-600}, {-600}}, "[open]"},
		"expired, later":         {[]step{{-600}, {-600, -120}, pause, {-600}}, "[open]"},
		"expired, then resolved": {[]step{{-600}, {-600, -120}, pause, {-600}, {-600, 0}}, "[resolved]"},
		"delayed resolution":     {[]step{{-600}, {-600, -300}, {-60}, {-600, -300}}, "[open]"},
		"missed resolution":      {[]step{{-600}, {-60}, {-600, -300}}, "[open]"},
		"unknown at closure":     {[]step{{-600}, {-600, -300}, closure, {-30}}, "[open closed]"},
		"known at closure":       {[]step{{-600}, closure, {-600}, pause, {-600}}, "[closed]"},
		"overtaken at closure":   {[]step{{-600}, {-600, -300}, closure, {-600}}, "[closed]"},
		"expired at closure":     {[]step{{-600}, {-600, -300}, closure, {-600}, {-600}}, "[open closed]"},
	} {
		changes := newTransaction()
		origin := changes.now
		for _, offsets := range testCase.steps {
			switch changes.advanceTime(time.Second); {
			case offsets == nil:
				changes.active[1].ClosedAt = changes.now
			case len(offsets) == 0:
				changes.advanceTime(5 * time.Minute)
			default:
				changes.sendEpisode(origin, offsets...)
			}
		}
		var statuses []string
		for _, current := range changes.listActive() {
			statuses = append(statuses, current.summarize().Status)
		}
		if fmt.Sprint(statuses) != testCase.expected {
			t.Errorf("%s: statuses=%v, expected %s", name, statuses, testCase.expected)
		}
	}
}

func TestInstanceThatEndedBeforeItsEpisodeResolves(t *testing.T) {
	for _, isRewritten := range []bool{false, true} {
		changes := newTransaction()
		late := changes.newAlert("Backlog", "shop", 1)
		changes.advanceTime(time.Minute)
		lateResolution := changes.resolveAlert(late)
		changes.advanceTime(time.Minute)
		timely := changes.newAlert("Backlog", "shop", 2)
		changes.advanceTime(time.Minute)
		for index, source := range []observation{timely, late, lateResolution, changes.resolveAlert(timely)} {
			changes.advanceTime(time.Second)
			if changes.recordAlerts([]observation{source}); isRewritten {
				changes.active[1] = rewriteAs050(t, changes.active[1])
			}
			if isFiring := changes.active[1].isFiring(); isFiring != (index < 3) {
				t.Errorf("is_rewritten=%v: is_firing=%v after notification %d", isRewritten, isFiring, index)
			}
		}
	}
}

func TestTimelineHasTheStartOfALateAlert(t *testing.T) {
	for duration, expected := range map[time.Duration]string{0: "[0]", 90 * time.Second: "[0]", 30 * time.Second: "[0 30 60]"} {
		changes := newTransaction()
		origin, late := changes.now, changes.newAlert("Backlog", "shop", 1)
		changes.advanceTime(time.Minute)
		changes.recordAlerts([]observation{changes.newAlert("Backlog", "shop", 2)})
		investigated := changes.active[1].Alerts[0]
		changes.advanceTime(time.Minute)
		if changes.recordAlerts([]observation{late}); duration > 0 {
			late.EndsAt = origin.Add(duration)
			changes.recordAlerts([]observation{late})
		}
		if offsets := listAlertOffsets(changes.active[1], origin); fmt.Sprint(offsets) != expected {
			t.Errorf("duration=%s: the timeline has offsets=%v, expected %s", duration, offsets, expected)
		}
		if !changes.active[1].Alerts[0].getInitialStart().Equal(investigated.getInitialStart()) {
			t.Errorf("duration=%s: a running investigation does not find its episode", duration)
		}
	}
}

func TestIncidentIsOpenUntilItsLastInstanceResolves(t *testing.T) {
	for _, instanceCount := range []int{150, maxInstanceCount + 50} {
		changes := newTransaction()
		alerts := make([]observation, instanceCount)
		for index := range alerts {
			alerts[index] = changes.newAlert("Down", "shop", index)
		}
		changes.recordAlerts(alerts)
		for resolvedCount, expected := range []string{client.IncidentOpen, client.IncidentResolved} {
			changes.advanceTime(time.Minute)
			for index := range alerts[:instanceCount-1+resolvedCount] {
				alerts[index] = changes.resolveAlert(alerts[index])
			}
			if changes.recordAlerts(alerts); changes.active[1].summarize().Status != expected {
				t.Errorf("instance_count=%d: the incident is not %s", instanceCount, expected)
			}
		}
	}
}

func listAlertOffsets(current *state, origin time.Time) (offsets []int) {
	for _, event := range current.buildTimeline() {
		if event.Kind == kindAlert {
			offsets = append(offsets, int(event.Time.Sub(origin).Seconds()))
		}
	}
	return offsets
}

// rewriteAs050 keeps only the fields that release 0.5.0 has.
func rewriteAs050(t *testing.T, current *state) (result *state) {
	data, _ := json.Marshal(current)
	for name := range strings.FieldsSeq(`Episode OtherFindings Impacts EarlierHolds StartTimes IsDisputed HasCause cause
		FollowsConfirmation`) {
		data = []byte(strings.ReplaceAll(string(data), `"`+name+`":`, `"unknown":`))
	}
	if err := json.Unmarshal(data, &result); err != nil {
		t.Fatal(err)
	}
	return result
}

func TestTimelineHasEachEpisodeOnceAfterAReplayAndARollback(t *testing.T) {
	changes := newTransaction()
	origin := changes.now
	var transitions []observation
	for range 3 {
		firing := changes.newAlert("Errors", "shop", 1)
		changes.advanceTime(time.Minute)
		transitions = append(transitions, firing, changes.resolveAlert(firing))
		changes.advanceTime(4 * time.Minute)
	}
	for range 3 {
		changes.recordAlerts(transitions)
		changes.investigateDue("ledger")
		changes.advanceTime(5 * time.Minute)
	}
	changes.active[1] = rewriteAs050(t, changes.active[1])
	if cause, _ := changes.active[1].describeCause(transitions[0].getKey()); cause != "ledger" {
		t.Errorf("cause=%q, expected that of the findings", cause)
	}
	changes.sendEpisode(origin, 1700)
	expected := []int{0, 60, 300, 360, 600, 660, 1700}
	if actual := listAlertOffsets(changes.active[1], origin); !slices.Equal(actual, expected) || changes.LastID != 1 ||
		len(changes.active[1].Reports) != 1 {
		t.Errorf("offsets=%v and reports=%v, expected %v and one", actual, changes.active[1].Reports, expected)
	}
}

func TestEachEpisodeKeepsItsCause(t *testing.T) {
	changes := newTransaction()
	first := changes.newAlert("Errors", "shop", 1)
	changes.recordAlerts([]observation{first})
	changes.investigateDue("payments")
	(&updateRequest{
		ID: 1, IncidentUpdate: client.IncidentUpdate{ConfirmedCause: "payments 2.0.0"}, findInput: findTestInput,
		report: &client.Investigation{ID: "manual", Causes: []client.Cause{{Service: "payments", Summary: "by a person"}}},
	}).changeState(changes.active[1], changes.now)
	expectCause := func(expected string) {
		t.Helper()
		if actual, _ := changes.active[1].describeCause(first.getKey()); actual != expected {
			t.Errorf("cause=%q, expected %q", actual, expected)
		}
	}
	expectCause("Confirmed: payments 2.0.0")
	changes.advanceTime(time.Minute)
	changes.recordAlerts([]observation{changes.resolveAlert(first)})
	changes.advanceTime(time.Minute)
	changes.recordAlerts([]observation{changes.newAlert("Errors", "shop", 1)})
	expectCause(unfinishedText)
	changes.investigateDue("ledger")
	expectCause("ledger")
	if actual := changes.active[1].describe(nil); actual.LikelyCause != "ledger" || len(actual.OtherFindings) != 1 ||
		actual.OtherFindings[0].Summary != "by a person" || actual.EarlierAlerts[0].Cause != "payments" {
		t.Errorf("incident=%+v, expected ledger after payments", actual)
	}
}

func TestAlertGetsOnlyACauseThatExplainsIt(t *testing.T) {
	result := examination{findInput: findTestInput, condition: "vouchers_total", report: &client.Investigation{
		Causes: []client.Cause{
			{Service: "payments", Explains: []client.ExplainedSymptom{
				{Service: "shop", Signal: client.Traces}, {Service: "web", Signal: client.Logs},
			}},
			{Service: "refunds", Explains: []client.ExplainedSymptom{
				{Service: "shop", Metric: "vouchers", IsNamed: true}, {Service: "refunds", Metric: "jvm.memory.used"},
			}},
		},
	}}
	for subject, expected := range map[[2]string]int{
		{"shop", ""}: 0, {"refunds", ""}: 1, {"reports", ""}: -1, {"", ""}: 0,
		{"shop", "http_server_duration_seconds_bucket"}: 0, {"shop", "job:http_errors:rate5m"}: 0,
		{"shop", "slo:sli_error:ratio_rate5m"}: 0, {"shop", "job:certificate_days_left:min"}: -1,
		{"", "http_requests_total refunds"}: 1, {"", "http_requests_total reports"}: -1,
		{"shop", "certificate_days_left"}: -1, {"", "certificate_days_left"}: -1, {"shop", "vouchers_total"}: 1,
		{"refunds", "jvm_memory_used_bytes"}: 1, {"payments", "jvm_memory_used_bytes"}: -1,
		{"payments", "up"}: 0, {"shop", "up"}: -1, {"web", "logs"}: 0, {"shop", "logs"}: -1,
	} {
		alert := alertState{IncidentAlert: client.IncidentAlert{Service: subject[0], Query: subject[1]}}
		if actual := result.findCause(&alert); actual != expected {
			t.Errorf("service=%q and query=%q have cause_index=%d, expected %d", subject[0], subject[1], actual, expected)
		}
	}
}

func TestMergedIncidentHasAllImpactsAndTheTitleOfTheLargest(t *testing.T) {
	changes := newTransaction()
	for index, service := range []string{"admin", "web", "batch"} {
		current := changes.active[changes.recordAlerts([]observation{changes.newAlert("Errors", service, index)})[0]]
		result := current.newExamination()
		result.findInput, result.report = findTestInput, &client.Investigation{ID: service, Causes: []client.Cause{{
			Service: "payments", Path: []string{service, "payments"}, Chain: []client.ChainLink{{
				Role: client.RoleImpact, Service: service, Summary: service,
				Requests: &client.RequestCount{Failed: []int64{121, 2897, 500}[index]},
			}},
		}}}
		changes.recordInvestigation(current, result)
	}
	if actual := changes.active[1].describe(nil); actual.Title != "Errors in web" || len(actual.OtherFindings) > 0 ||
		!slices.Equal(actual.Findings.Impact, []string{"web", "batch", "admin"}) {
		t.Errorf("title=%q and impact=%v, expected web first", actual.Title, actual.Findings.Impact)
	}
}

func TestAlertOnTheRequestsOfAProxyGetsTheCauseThatHarmsItsService(t *testing.T) {
	result := examination{report: &client.Investigation{Causes: []client.Cause{{Service: "payments"}}}}
	result.findInput = func(query string) ruler.ConditionInput {
		expression, err := rulefile.ParseExpression(query, parser.NewParser(parser.Options{}))
		if err != nil {
			t.Fatal(err)
		}
		return ruler.NewConditionInput(expression.Selectors[0])
	}
	for query, expected := range map[string]int{
		`rate(nginx_ingress_controller_requests[5m])`:                           0,
		`rate(envoy_cluster_upstream_rq_xx{envoy_response_code_class="5"}[5m])`: 0,
		`rate(response_total{classification="failure"}[5m])`:                    0,
		`aws_applicationelb_httpcode_target_5_xx_count_sum`:                     0,
		`http_requests:burnrate5m`:                                              0, `slo:current_burn_rate:ratio`: 0,
		`gateway_hits{status=~"5.."}`: 0, `gateway_hits{code!="200"}`: 0, `checkouts_total{result="timeout"}`: 0,
		`licenses{status="active"}`: -1, `licenses{status!="active"}`: -1, `vlan_ports{id="500"}`: -1,
		`http_certificate_days_left`: -1, `min_over_time(certificate_days_left[1h])`: -1, `free_slots`: -1,
		`max_over_time(kube_pod_container_resource_requests[1h])`: -1,
	} {
		alert := alertState{IncidentAlert: client.IncidentAlert{Service: "payments", Query: query}}
		if actual := result.findCause(&alert); actual != expected {
			t.Errorf("query=%q has cause_index=%d, expected %d", query, actual, expected)
		}
	}
}

func TestAlertThatFiresAsAnotherResolvesContinuesTheEpisode(t *testing.T) {
	for pause, expected := range map[time.Duration]string{0: "[0]", time.Minute: "[0 60 120]"} {
		changes := newTransaction()
		origin, first := changes.now, changes.newAlert("Backlog", "shop", 1)
		changes.recordAlerts([]observation{first})
		changes.advanceTime(time.Minute)
		resolution := changes.resolveAlert(first)
		changes.advanceTime(pause)
		changes.recordAlerts([]observation{resolution, changes.newAlert("Backlog", "shop", 2)})
		if offsets := listAlertOffsets(changes.active[1], origin); fmt.Sprint(offsets) != expected {
			t.Errorf("pause=%s: the timeline has offsets=%v, expected %s", pause, offsets, expected)
		}
	}
}
