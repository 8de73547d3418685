package node

import "github.com/epochstore/epochstore/internal/investigate/analysisstore"

const analysesDirectoryName = "analyses"

// analysisRecord is the decoded record of a tenant's analyzer.
type analysisRecord = []byte

func (n *node) createAnalysisStore() {
	n.analyses = analysisstore.New(analysisstore.Options[analysisRecord]{
		Directory: n.directory.getPath(analysesDirectoryName), Catalog: n.control, Transport: n.transport,
		CacheBytes: n.getMemoryShare(analysisCachePercent), Logger: n.options.Logger,
		Decode: func(data []byte) (analysisRecord, int64, error) { return data, int64(len(data)), nil },
	})
}
