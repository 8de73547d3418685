package health

import (
	"fmt"

	"github.com/epochstore/epochstore/client"
)

func (a *assessment) assessPanics(inputs Inputs) {
	var counts []string
	for _, node := range inputs.Nodes {
		if panicCount := inputs.Failures[node.Name].PanicCount; panicCount > 0 {
			counts = append(counts, fmt.Sprintf("%s (%d since its start)", node.Name, panicCount))
		}
	}
	a.addProblem(client.SeverityWarning, "internal_error", counts,
		"Nodes on which a bug has failed a request, a rule or an erasure in the last hour: %s.",
		`Report the stack that follows "a request panicked" in the node's log. Retries can fail in the same way.`)
}
