package derived

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/redact"
)

func TestRecordedLabelIsReportedExactlyIfItComesFromAMaskedValue(t *testing.T) {
	const localPart = `label_replace(m, "copy", "$1", "user_email", "(.*)@.*")`
	point := decodeSeries(t, "sender", encodeSeries(labelMap{"__name__": "m", "job": "checkout", "zone": "a", "user_email": erasedAddress}))
	newMetricRule := func(expression string) []any { return []any{newRecordingRule("r", expression)} }
	newAlertRule := func(template string) []any {
		return []any{map[string]any{"alert": "r", "expr": "m > 1", "labels": labelMap{"copy": template}}}
	}
	emailLine, cvvRule := buildLine("GET /asha.rao/cart user.email="+erasedAddress), []redact.Rule{{Attribute: "cvv"}}
	emailRules := []redact.Rule{emailRule, {Value: erasedAddress}, {Pattern: `[\w.]+@example\.com`}}
	for name, testCase := range map[string]struct {
		erasureRules        []redact.Rule // Each is one erasure.
		rows                *block.Block
		rules               []any
		copies, otherValues []string // Of the label copy.
	}{
		"part": {emailRules, point, newMetricRule(localPart), []string{"asha.rao"}, []string{"ravi", "anonymous", "example", "asha"}},
		"nested calls": {
			emailRules, point, newMetricRule(`label_join(label_replace(m, "a", "$1", "user_email", "(...).*"), "copy", "-", "zone", "a")`),
			[]string{"a-ash"}, []string{"a-rav", "b-ash"},
		},
		"part of another rule's copy": {emailRules, point, []any{
			newRecordingRule("r", `label_replace(second, "copy", "$1", "who", "(.*)@.*")`),
			newRecordingRule("second", `sum by (who) (first or r)`),
			newRecordingRule("first", `label_replace(m, "who", "$1", "user_email", "(.*)")`),
		}, []string{"asha.rao"}, []string{"ravi"}},
		"template":              {emailRules, point, newAlertRule(`{{ reReplaceAll "@" "_at_" $labels.user_email }}`), []string{"asha.rao_at_example.com"}, []string{"ravi_at_example.com"}},
		"constant of a rule":    {emailRules, point, newMetricRule(`label_replace(m, "copy", "staff", "user_email", ".*@example.com")`), nil, []string{"staff"}},
		"label of the sender":   {emailRules, point, newMetricRule(`sum by (copy) (m)`), nil, []string{"asha.rao", "example"}},
		"part, deleted rule":    {emailRules, point, []any{newRecordingRule("other", "m")}, []string{"asha.rao", "example.com"}, []string{"ravi", "ash"}},
		"part, changed rule":    {emailRules, point, newMetricRule(`sum by (zone) (m)`), []string{"asha.rao"}, []string{"ravi"}},
		"part of a line":        {emailRules, emailLine, newLogRule(`regexp "=(?P<copy>[^@]+)@"`), []string{"asha.rao"}, []string{"ravi", "example"}},
		"neighbor of the value": {emailRules, emailLine, newLogRule(`regexp "(?P<copy>[A-Z]+) .*@"`), nil, []string{"GET"}},
		"equal text elsewhere":  {emailRules, emailLine, newLogRule(`pattern "<_> /<copy>/<_>"`), nil, []string{"asha.rao"}},
		"longer capture": {
			[]redact.Rule{{Attribute: "id"}}, buildLine("GET /users?id=admin"), newLogRule(`regexp "GET (?P<copy>.*?)$" | label_format copy="{{ .copy | upper | replace \"=\" \":\" }}"`),
			[]string{"/USERS?ID:ADMIN"}, []string{"/ADMIN/USERS"},
		},
		"short number":         {cvvRule, buildLine("200 cvv=500"), newLogRule(`pattern "<_> cvv=<copy>"`), []string{"500"}, []string{"200"}},
		"equal short number":   {cvvRule, buildLine("500 cvv=500"), newLogRule(`pattern "<copy> <_>"`), nil, []string{"500"}},
		"line that is dropped": {cvvRule, buildLine("cvv=500"), newLogRule(`detected_level="error" |= "HTTP" | pattern "<_>=<copy>"`), nil, []string{"500"}},
		"another stream": {
			cvvRule, buildLine("cvv=500"), newMetricRule(`sum by (copy) (count_over_time({service_name="web"} | pattern "<_>=<copy>" [1m]))`),
			nil, []string{"500"},
		},
		"filter of the value": {
			[]redact.Rule{{Luhn: true}}, buildLine("pan 4111111111111111"),
			newLogRule(`service_name="checkout" |~ "\\d{16}" | label_format copy="{{ .service_name | upper }}"`), nil, []string{"CHECKOUT"},
		},
		"digit of the value": {
			[]redact.Rule{{Luhn: true}}, buildLine("card=4111111111111111 attempt=1"), newLogRule(`regexp "card=\\d+ attempt=(?P<copy>\\d+)"`),
			nil, []string{"1"},
		},
		"part of a card": {
			[]redact.Rule{{Luhn: true}}, buildLine("pan 4111111111111111"), newLogRule(`regexp "pan (?P<copy>\\d{12})"`),
			[]string{"411111111111"}, []string{"555555555555"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, erasureRule := range testCase.erasureRules {
				for _, services := range [][]string{nil, {"checkout"}} {
					masker := scanRows(t, erasureRule, services, testCase.rows, testCase.rules...)
					for _, value := range slices.Concat(testCase.copies, testCase.otherValues) {
						expected := slices.Contains(testCase.copies, value)
						if isMasked, isReported := eraseRecordedLabel(t, masker, "copy", value); isMasked || isReported != expected {
							t.Errorf("rule=%+v, services=%v and value=%s give is_masked=%v and is_reported=%v, expected false and %v",
								erasureRule, services, value, isMasked, isReported, expected)
						}
					}
				}
			}
		})
	}
}

func TestUncollectedLabelIsReportedOnlyIfItsRowsCanBeMissing(t *testing.T) {
	const otherAddress, sampleTimeNanos = "ravi@example.com", 1_000_000
	expired, retained := redact.CollectionGaps{ExpiredLogsEnd: sampleTimeNanos + 1}, redact.CollectionGaps{ExpiredLogsEnd: sampleTimeNanos}
	copyRule := newLogRule(`json copy="user.email" | label_format copy="{{ .copy | default \"anonymous\" }}"`)
	metricRule := []any{newRecordingRule("r", `sum by (copy) (m)`)}
	for name, testCase := range map[string]struct {
		rule       redact.Rule
		rules      []any
		gaps       redact.CollectionGaps
		value      string
		isReported bool
	}{
		"expired source":   {emailRule, copyRule, expired, otherAddress, true},
		"retained source":  {emailRule, copyRule, retained, otherAddress, false},
		"default":          {emailRule, copyRule, expired, "anonymous", false},
		"mask":             {emailRule, copyRule, expired, "[REDACTED]", false},
		"another field":    {emailRule, newLogRule(`json copy="status"`), expired, "declined", false},
		"expired match":    {redact.Rule{Luhn: true}, newLogRule(`logfmt`), expired, "5555555555554444", true},
		"metrics":          {redact.Rule{Luhn: true}, metricRule, expired, "5555555555554444", false},
		"omitted match":    {redact.Rule{Luhn: true}, metricRule, redact.CollectionGaps{HasOmittedMatches: true}, "5555555555554444", true},
		"omitted, no card": {redact.Rule{Luhn: true}, metricRule, redact.CollectionGaps{HasOmittedMatches: true}, "declined", false},
		"another service": {
			emailRule, []any{newRecordingRule("r", `sum by (copy) (count_over_time({service_name="web"} | json copy="user.email" [1m]))`)},
			expired, otherAddress, false,
		},
	} {
		t.Run(name, func(t *testing.T) {
			masker := prepareResultMasker(t, testCase.rule, []string{"checkout"}, "4111111111111111 user.email="+erasedAddress, testCase.rules...)
			rows, counts := masker.MaskBlock(decodeSeries(t, ruleSource, encodeSeries(labelMap{"__name__": "r", "copy": testCase.value})))
			names := listReportedLabels(t, masker, rows, testCase.gaps, labelMap{"job": "ledger", "copy": testCase.value})
			if counts.Changed > 0 || (len(names) > 0) != testCase.isReported {
				t.Errorf("changed_row_count=%d and labels=%v, expected 0 and is_reported=%v", counts.Changed, names, testCase.isReported)
			}
		})
	}
}

func TestResultOfExpiredLogsIsReportedOnlyForASelectedService(t *testing.T) {
	masker := prepareResultMasker(t, emailRule, []string{"checkout"}, "user.email="+erasedAddress,
		newRecordingRule("r", `sum by (service_name, user_email) (count_over_time({service_name=~".+"} | logfmt [1m]))`))
	for service, expected := range map[string]bool{"checkout": true, "ledger": false} {
		rows := decodeSeries(t, ruleSource, encodeSeries(labelMap{"__name__": "r", "service_name": service, "user_email": "ravi@example.com"}))
		if names := masker.FindLabelMatches(rows, redact.CollectionGaps{ExpiredLogsEnd: math.MaxInt64}).ListUnexplained(); (len(names) > 0) != expected {
			t.Errorf("service=%s has labels=%v, expected is_reported=%v", service, names, expected)
		}
	}
}

func TestLimitedErasureReportsAChangedCopyUnderTheSelectedName(t *testing.T) {
	masker := prepareResultMasker(t, redact.Rule{Attribute: "email"}, []string{"checkout"}, `email="`+erasedAddress+`"`,
		newRecordingRule("r", `sum by (email) (count_over_time({service_name=~".+"} | pattern "<_>=<email>" [1m]))`))
	for value, expected := range map[string]bool{`"` + erasedAddress + `"`: true, `"ravi@example.com"`: false} {
		if isMasked, isReported := eraseRecordedLabel(t, masker, "email", value); isMasked || isReported != expected {
			t.Errorf("value=%s has is_masked=%v and is_reported=%v, expected false and %v", value, isMasked, isReported, expected)
		}
	}
}

func TestShortNumberOfADeletedRuleIsReported(t *testing.T) {
	masker := prepareResultMasker(t, redact.Rule{Attribute: "cvv"}, nil, "cvv=737", newRecordingRule("other", "m"))
	var violation error
	if isMasked, isReported := eraseRecordedLabel(t, masker, "copy", "737"); !isMasked && !isReported {
		violation = errors.New("value=737 is neither masked nor reported")
	}
	knownbugtest.ExpectFailure(t, "deleted_rule_keeps_unmatched_copy", violation)
}

// The range of the rule lets its sample outlive the point that has the value.
func TestCopyFromExpiredMetricsIsMaskedOrReported(t *testing.T) {
	masker := prepareResultMasker(t, emailRule, nil, "user.email="+erasedAddress,
		newRecordingRule("r", `sum by (copy) (label_replace(last_over_time(m[7d]), "copy", "$1", "user_email", "(.*)"))`))
	rows, counts := masker.MaskBlock(decodeSeries(t, ruleSource, encodeSeries(labelMap{"__name__": "r", "copy": "ravi@example.com"})))
	var violation error
	if counts.Changed == 0 && len(listReportedLabels(t, masker, rows, redact.CollectionGaps{}, labelMap{})) == 0 {
		violation = errors.New("value=ravi@example.com is neither masked nor reported")
	}
	knownbugtest.ExpectFailure(t, "deleted_rule_keeps_unmatched_copy", violation)
}
