package node

import (
	"cmp"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/analysisstore"
	"github.com/epochstore/epochstore/internal/investigate/analyzer"
)

const analysesDirectoryName = "analyses"

// analysisRecord is the decoded record of a tenant's analyzer.
type analysisRecord = *analysis.Record

func (n *node) createAnalysisStore() {
	n.analyses = analysisstore.New(analysisstore.Options[analysisRecord]{
		Directory: n.directory.getPath(analysesDirectoryName), Catalog: n.control, Transport: n.transport,
		CacheBytes: n.getMemoryShare(analysisCachePercent), Logger: n.options.Logger,
		Version: analysis.GetVersion(), Decode: analysis.Decode,
	})
	n.hints = analyzer.NewHints(n.transport, n.analyses.FindAnalyzer)
}

func (n *node) createAnalyzer() {
	n.analyzer = analyzer.New(analyzer.Options{
		Engine: n.investigations.Engine, Store: n.analyses, Logger: n.options.Logger, Registerer: n.registry,
		GetLoad: n.admission.GetClusterLoad, Hints: n.hints,
		GetSealTime: func() int64 { return cmp.Or(n.control.State().GetNewestEpoch(), &catalog.Epoch{}).SealedAt },
	})
}
