package config

import (
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/model"
)

// Rules configures the evaluation of rules and the delivery of alerts. docs/rules.md describes each key.
type Rules struct {
	EvaluationInterval time.Duration     `yaml:"evaluation_interval"`
	MaxWait            time.Duration     `yaml:"max_wait"`
	Alertmanagers      []string          `yaml:"alertmanagers"`
	ExternalURL        string            `yaml:"external_url"`
	ExternalLabels     map[string]string `yaml:"external_labels"`
	// AnomalyTenants get alerts for degradation that no rule covers. It is empty by default, because each costs a screen of
	// its fleet every 30 s, and pages people by thresholds that they have not chosen. See journal/incidents.md.
	AnomalyTenants []string `yaml:"anomaly_tenants"`
}

// defaultRules waits a little longer than coverage takes for an origin that is on time but has no watermarks.
var defaultRules = Rules{EvaluationInterval: time.Minute, MaxWait: 150 * time.Second}

func (r *Rules) validate() error {
	var problems []error
	requireURL := func(key, text string) { // The message omits text, which can have a password.
		address, err := url.Parse(text)
		if err != nil || address.Scheme != "http" && address.Scheme != "https" || address.Hostname() == "" ||
			address.RawQuery != "" || address.Fragment != "" {
			problems = append(problems, fmt.Errorf("%s is not a URL of the form http[s]://HOST[:PORT][/PATH]", key))
		}
	}
	for index, text := range r.Alertmanagers {
		requireURL(fmt.Sprintf("rules.alertmanagers[%d]", index), text)
	}
	for _, tenant := range r.AnomalyTenants {
		problems = append(problems, auth.ValidateTenant(tenant))
	}
	if r.ExternalURL != "" {
		requireURL("rules.external_url", r.ExternalURL)
	}
	if interval := r.EvaluationInterval; interval < time.Second || interval > model.Day || interval%time.Millisecond != 0 {
		problems = append(problems, fmt.Errorf("rules.evaluation_interval=%s must be whole milliseconds from 1s to 1d", interval))
	}
	if r.MaxWait < 0 || r.MaxWait > 30*time.Minute {
		problems = append(problems, fmt.Errorf("rules.max_wait=%s must be from 0s to 30m", r.MaxWait))
	}
	return errors.Join(problems...)
}
