package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"time"
)

// RuleFile describes a stored file of recording and alerting rules.
type RuleFile struct {
	Name       string    `json:"name"`
	Language   string    `json:"language,omitempty"` // Empty if it is detected.
	UpdatedAt  time.Time `json:"updated_at"`
	GroupCount int       `json:"group_count"`
	RuleCount  int       `json:"rule_count"`
}

// RuleGroup is the state of a group of rules, in the form of Prometheus's API.
type RuleGroup struct {
	Name              string    `json:"name"`
	File              string    `json:"file"`
	Rules             []Rule    `json:"rules"`
	IntervalSeconds   float64   `json:"interval"`
	Limit             int       `json:"limit"`
	EvaluationSeconds float64   `json:"evaluationTime"`
	LastEvaluation    time.Time `json:"lastEvaluation"` // The time that was evaluated, which follows coverage.
	// IsIncomplete means that the wait for data ended before coverage reached LastEvaluation.
	IsIncomplete bool `json:"incomplete,omitempty"`
}

// Rule is the state of a recording or an alerting rule.
type Rule struct {
	Type              string            `json:"type"` // recording or alerting.
	Name              string            `json:"name"`
	Query             string            `json:"query"`
	Labels            map[string]string `json:"labels"`
	Health            string            `json:"health"` // ok, err, or unknown before its first evaluation.
	LastError         string            `json:"lastError,omitempty"`
	EvaluationSeconds float64           `json:"evaluationTime"`
	LastEvaluation    time.Time         `json:"lastEvaluation"`
	*AlertingRule                       // Nil for a recording rule.
}

// AlertingRule has the fields that a recording rule lacks.
type AlertingRule struct {
	State                string            `json:"state"` // inactive, pending or firing.
	ForSeconds           float64           `json:"duration"`
	KeepFiringForSeconds float64           `json:"keepFiringFor"`
	Annotations          map[string]string `json:"annotations"`
	Alerts               []Alert           `json:"alerts"`
}

// Alert is a pending or firing alert of a rule.
type Alert struct {
	Labels          map[string]string `json:"labels"`
	Annotations     map[string]string `json:"annotations"`
	State           string            `json:"state"`
	ActiveAt        time.Time         `json:"activeAt"`
	KeepFiringSince time.Time         `json:"keepFiringSince,omitzero"`
	Value           string            `json:"value"`
	// WaitingFor names late origins. The condition is false without their data, so the alert keeps its state.
	WaitingFor []string `json:"waitingFor,omitempty"`
}

func getRuleFilePath(name string) string { return "/api/v1/rule-files/" + url.PathEscape(name) }

// PutRuleFile creates or replaces a rule file. language is promql, logql, or empty to detect it. After an error of
// status 400, the earlier rules stay in effect.
func (c *Client) PutRuleFile(ctx context.Context, name, language string, content []byte) (file RuleFile, _ error) {
	response, err := c.sendWithRetries(ctx, httpRequest{
		method: http.MethodPut, path: getRuleFilePath(name) + "?language=" + url.QueryEscape(language),
		header: http.Header{"Content-Type": {"application/yaml"}}, body: content,
		isConfirmation: func(header http.Header) bool { return header.Get("Content-Type") == "application/json" },
	})
	if err == nil {
		err = json.Unmarshal(response.Body, &file)
	}
	return file, err
}

// GetRuleFile returns the content of a rule file.
func (c *Client) GetRuleFile(ctx context.Context, name string) ([]byte, error) {
	response, err := c.Call(ctx, http.MethodGet, getRuleFilePath(name), nil, nil)
	return response.Body, err
}

// DeleteRuleFile deletes a rule file. Its series end, and its alerts resolve.
func (c *Client) DeleteRuleFile(ctx context.Context, name string) error {
	_, err := c.Call(ctx, http.MethodDelete, getRuleFilePath(name), nil, nil)
	return err
}

// ListRuleFiles returns the tenant's rule files by name.
func (c *Client) ListRuleFiles(ctx context.Context) ([]RuleFile, error) {
	var result struct{ Files []RuleFile }
	_, err := c.Call(ctx, http.MethodGet, "/api/v1/rule-files", nil, &result)
	return result.Files, err
}

// ListRuleGroups returns the tenant's rules with their alerts.
func (c *Client) ListRuleGroups(ctx context.Context) ([]RuleGroup, error) {
	var result struct{ Data struct{ Groups []RuleGroup } }
	_, err := c.Call(ctx, http.MethodGet, "/prometheus/api/v1/rules", nil, &result)
	return result.Data.Groups, err
}

// CollectAlerts returns the alerts of all rules of groups.
func CollectAlerts(groups []RuleGroup) []Alert {
	alerts := []Alert{}
	for _, group := range groups {
		for _, rule := range group.Rules {
			if rule.AlertingRule != nil {
				alerts = append(alerts, rule.Alerts...)
			}
		}
	}
	return alerts
}
