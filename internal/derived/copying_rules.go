package derived

import (
	"regexp"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
	"github.com/epochstore/epochstore/internal/wire"
)

var (
	// copyingQueryExpression matches the functions and the stages that set a label from other text.
	copyingQueryExpression = regexp.MustCompile(
		`\b(label_replace|label_join|count_values)\b|\|\s*(json|logfmt|pattern|regexp|unpack|label_format)\b`)
	// cuttingTemplateExpression matches the functions whose result can be a part of a value, which no search finds.
	cuttingTemplateExpression = regexp.MustCompile(`\{\{[^}]*(\b(reReplaceAll|slice|stripPort|stripDomain)\b|%\.\d+s)`)
	// joiningTemplateExpression matches a label whose value becomes a part of a longer word, which no search finds either.
	joiningTemplateExpression = regexp.MustCompile(
		`[\pL\pN]\{\{[^}]*[lL]abels|[lL]abels[^}]*\}\}([\pL\pN]|\{\{[^}]*[lL]abels)`)
	templateExpression = regexp.MustCompile(`\{\{`)
)

// ListCopyingRules returns the names of the rules that read a signal of selector, and can change a value into one that
// an erasure does not find. A file that does not parse is not evaluated, and so has none.
func ListCopyingRules(files []catalog.RuleFile, selector *catalog.Selector, promQL parser.Parser) (names []string) {
	for _, file := range files {
		if file.Tenant != selector.Tenant {
			continue
		}
		content, _ := wire.Decompress(file.Content)
		groups, _ := rulefile.Parse(file.Name, content, file.Language, promQL)
		for _, group := range groups {
			for _, rule := range group.Rules {
				signal := model.Metrics
				if rule.LogQuery != nil {
					signal = model.Logs
				}
				if selector.HasSignal(signal) && canCopyValues(rule) {
					names = append(names, rule.GetName())
				}
			}
		}
	}
	return names
}

func canCopyValues(rule *rulefile.Rule) bool {
	return copyingQueryExpression.MatchString(rule.Expr) || hasMatch(rule.Annotations, cuttingTemplateExpression) ||
		hasMatch(rule.Annotations, joiningTemplateExpression) || rule.Alert != "" && hasMatch(rule.Labels, templateExpression)
}

func hasMatch(texts map[string]string, expression *regexp.Regexp) bool {
	for _, text := range texts {
		if expression.MatchString(text) {
			return true
		}
	}
	return false
}
