package health

import (
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
)

func TestStatusCountsPanicsByNode(t *testing.T) {
	var a assessment
	inputs := Inputs{Nodes: []*catalog.Node{{Name: "node-1"}, {Name: "node-2"}}}
	if a.assessPanics(inputs); len(a.Problems) > 0 {
		t.Errorf("problems=%v without a panic", a.Problems)
	}
	inputs.Failures = map[string]NodeFailures{"node-2": {PanicCount: 3}}
	a.assessPanics(inputs)
	if len(a.Problems) != 1 || !strings.HasSuffix(a.Problems[0].Message, ": node-2 (3 since its start).") {
		t.Errorf("problems=%v, expected the count of node-2", a.Problems)
	}
}
