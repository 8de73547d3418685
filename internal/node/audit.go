package node

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/audit"
	"github.com/epochstore/epochstore/internal/catalog"
)

const (
	auditDirectoryName = "audit"
	// auditQueuePercent is within the share of memory that is not counted.
	auditQueuePercent  = 1
	minAuditQueueBytes = 4 << 20
	maxAuditQueueBytes = 256 << 20
	auditFlushTimeout  = time.Second
	// lastAuditFlushTimeout is that of a removed node, whose spool no later start stores.
	lastAuditFlushTimeout = 20 * time.Second
	auditRetryInterval    = 200 * time.Millisecond
)

// createAudit must follow the services that write and read records.
func (n *node) createAudit() {
	n.auditStore = &audit.Store{
		Catalog: n.control.State(), ResolveSnapshot: n.control.ResolveSnapshot, Queries: n.queries, Ingest: n.ingest.Write,
		AcquireMaskers: n.erasures.AcquireMaskers, CheckCatalog: n.control.CheckRedactionRules, ProcessStartTime: n.control.Clock().GetTime(),
		IsRemoved: func() bool { return n.control.State().GetRetirementReason(n.control.Self().ID) == catalog.Removed },
	}
	if n.options.Config.Security.HasAudit() {
		n.auditLog = audit.NewLog(audit.Options{
			Node: n.options.Name, Directory: n.directory.getPath(auditDirectoryName), Store: n.auditStore.Write,
			MaxQueueBytes: min(max(n.getMemoryShare(auditQueuePercent), minAuditQueueBytes), maxAuditQueueBytes),
			GetMasker:     n.control.State().GetMasker, GetTime: n.control.Clock().GetTime, Logger: n.options.Logger,
			HasRules: n.control.HasRedactionRules,
		})
	}
}

// flushAudit stores the last records before a stop, since the node may never start again.
func (n *node) flushAudit(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for n.auditLog != nil {
		err := n.auditLog.Flush(ctx)
		if err == nil {
			return
		}
		if admission.Sleep(ctx, auditRetryInterval) != nil {
			n.options.Logger.Warn("audit records stay in the data directory", "directory", auditDirectoryName, "error", err)
			return
		}
	}
}
