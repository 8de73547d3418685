package catalog

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestFaultStartTime(t *testing.T) {
	const now, leaseTime = int64(1e18), time.Hour
	getPeriod := func(age time.Duration) Outage { return Outage{Start: leaseTime - age, End: leaseTime} }
	getRefusals := func(tenant string, age time.Duration) []Refusals {
		return []Refusals{{RefusalKey{Tenant: tenant, Signal: model.Logs}, getPeriod(age)}}
	}
	for name, testCase := range map[string]struct {
		epoch            Epoch
		expectedDuration time.Duration
	}{
		"no fault":                   {Epoch{ReportedAt: []int64{now - 1e9}}, 0},
		"an outage without a seal":   {Epoch{ReportedAt: []int64{now, now - 60e9}}, time.Minute},
		"the recovery from one":      {Epoch{Outage: getPeriod(time.Minute)}, time.Minute},
		"refusals":                   {Epoch{Refusals: getRefusals("tenant", time.Minute)}, time.Minute},
		"long refusals":              {Epoch{Refusals: getRefusals("tenant", leaseTime/2)}, MaxRetryAge},
		"refusals of another tenant": {Epoch{Refusals: getRefusals("other", time.Minute)}, 0},
	} {
		testCase.epoch.SealedAt, testCase.epoch.LeaseTime = now, leaseTime
		actual := time.Duration(now - testCase.epoch.GetFaultStartTime("tenant", model.Logs, now))
		if actual != testCase.expectedDuration {
			t.Errorf("%s: duration=%s, expected %s", name, actual, testCase.expectedDuration)
		}
	}
}
