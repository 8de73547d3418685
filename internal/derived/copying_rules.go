package derived

import (
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
	"github.com/epochstore/epochstore/internal/wire"
)

// ListCopyingRules returns rulefile.ListCopyingRules for the tenant and the signals of selector. A file that does not
// parse is not evaluated, and so has none.
func ListCopyingRules(files []catalog.RuleFile, selector *catalog.Selector, promQL parser.Parser) (names []string) {
	for _, file := range files {
		if file.Tenant != selector.Tenant {
			continue
		}
		content, _ := wire.Decompress(file.Content)
		groups, _ := rulefile.Parse(file.Name, content, file.Language, promQL)
		for _, signal := range model.Signals {
			if selector.HasSignal(signal) {
				names = append(names, rulefile.ListCopyingRules(groups, signal)...)
			}
		}
	}
	return names
}
