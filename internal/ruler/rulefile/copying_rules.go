package rulefile

import (
	"regexp"

	"github.com/epochstore/epochstore/internal/model"
)

var (
	// copyingQueryExpression matches the functions and the stages that set a label from other text.
	copyingQueryExpression = regexp.MustCompile(
		`\b(label_replace|label_join|count_values)\b|\|\s*(json|logfmt|pattern|regexp|unpack|label_format)\b`)
	// cuttingTemplateExpression matches the functions whose result can be a part of a value, which no search finds.
	cuttingTemplateExpression = regexp.MustCompile(`\{\{[^}]*(\b(reReplaceAll|slice|stripPort|stripDomain)\b|%\.\d+s)`)
	// joiningTemplateExpression matches a label whose value becomes a part of a longer word, and so is not found.
	joiningTemplateExpression = regexp.MustCompile(
		`[\pL\pN]\{\{[^}]*[lL]abels|[lL]abels[^}]*\}\}([\pL\pN]|\{\{[^}]*[lL]abels)`)
	templateExpression = regexp.MustCompile(`\{\{`)
)

// ListCopyingRules returns the names of the rules of groups that read signal, and can change a value into one that an
// erasure does not find.
func ListCopyingRules(groups []*Group, signal model.Signal) (names []string) {
	for _, group := range groups {
		for _, rule := range group.Rules {
			inputSignal := model.Metrics
			if rule.LogQuery != nil {
				inputSignal = model.Logs
			}
			if inputSignal == signal && canCopyValues(rule) {
				names = append(names, rule.GetName())
			}
		}
	}
	return names
}

func canCopyValues(rule *Rule) bool {
	return copyingQueryExpression.MatchString(rule.Expr) || hasMatch(rule.Annotations, cuttingTemplateExpression) ||
		hasMatch(rule.Annotations, joiningTemplateExpression) ||
		rule.Alert != "" && hasMatch(rule.Labels, templateExpression)
}

func hasMatch(texts map[string]string, expression *regexp.Regexp) bool {
	for _, text := range texts {
		if expression.MatchString(text) {
			return true
		}
	}
	return false
}
