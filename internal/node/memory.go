package node

// The shares of the node's memory budget, in percent. docs/overload.md lists them.
const (
	poolPercent            = 40
	memtablePercent        = 12
	rollupPercent          = 10
	partCachePercent       = 5
	lookupPercent          = 1
	queryCachePercent      = 5
	coverageCachePercent   = 2
	findingCachePercent    = 1
	manifestCachePercent   = 1
	batchIndexCachePercent = 1
)

// findingsPercent limits the findings of investigations, within rollupPercent.
const findingsPercent = 1

// analysisCachePercent limits the decoded analysis records, within rollupPercent.
const analysisCachePercent = 1

// spareBufferPercent limits the buffers that part writers keep for the next, within the share that is not counted.
const spareBufferPercent = 6

// parseCachePercent limits the caches of parsed series and resources, within the same share.
const parseCachePercent = 6

// connectionPercent limits the client connections that have no admitted request, within the same share.
const connectionPercent = 4

// rpcLanePercent limits the requests of each RPC lane. Their handlers reserve the large ones from the pool.
const (
	rpcLanePercent  = 4
	minRPCLaneBytes = 256 << 20
)

func (n *node) getMemoryShare(percent int64) int64 { return n.options.MemoryBytes / 100 * percent }
