package derived

import (
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
)

// ListTemplatedLabels returns the names of the labels that the alerting rules of tenant fill from a template. A
// file that does not parse is not evaluated, and so has none.
func ListTemplatedLabels(files []catalog.RuleFile, tenant string, promQL parser.Parser) (names []string) {
	for _, file := range files {
		if file.Tenant != tenant {
			continue
		}
		content, _ := zstd.DecodeTo(nil, file.Content)
		groups, _ := rulefile.Parse(file.Name, content, file.Language, promQL)
		for _, group := range groups {
			for _, rule := range group.Rules {
				for name, text := range rule.Labels {
					if rule.Alert != "" && strings.Contains(text, "{{") {
						names = append(names, name)
					}
				}
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
