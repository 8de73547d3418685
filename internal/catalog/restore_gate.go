package catalog

import (
	"bytes"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/model"
)

// A tenant's incidents, rule state, rule files and redaction rules each have one current version, so a restore cannot
// combine them with those of the new cluster. A cluster that can have a backup to restore therefore takes no writes,
// and any other refuses a backup that overlaps its own state. See journal/restore-gate.md.

// IncidentTenantPrefix starts the internal tenants that hold incidents.
const IncidentTenantPrefix = "\x00incidents/"

var errAwaitsRestore = model.Errorf(model.CodeUnavailable, "this new cluster takes no writes while its bucket can "+
	"have another cluster's backup; run `epochstore admin restore`, or `epochstore admin start-empty` to do without")

// CheckRestore returns CodeUnavailable while the cluster can still lack the state of a backup. A batch could then be
// stored twice or unmasked, and a first record of a record log would supersede the restored ones.
func (s *State) CheckRestore() error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if file := s.Backups.UnfinishedImport; file != nil {
		return model.Errorf(model.CodeUnavailable, "the restore of the backup with key=%s has not finished", file.Key)
	}
	if s.Backups.AwaitsRestore {
		return errAwaitsRestore
	}
	return nil
}

// checkAwaitedRestore refuses the commands that change a tenant's state while BackupState.AwaitsRestore is set.
func (c *contents) checkAwaitedRestore(command *Command) error {
	changesTenant := command.SetRedaction != nil || command.SetRuleFile != nil || command.Erasure != nil
	if c.Backups.AwaitsRestore && changesTenant {
		return errAwaitsRestore
	}
	return nil
}

// CheckImportOverlap returns CodeConflict if command would hide some state of this cluster or of its backup.
func (s *State) CheckImportOverlap(command *ImportCommand) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.checkImportOverlap(command)
}

func (c *contents) checkImportOverlap(command *ImportCommand) error {
	kind, tenant := c.findRecordLogOverlap(command.Parts)
	if kind == "" && command.Metadata != nil {
		kind, tenant = c.findMetadataOverlap(command.Metadata)
	}
	if kind == "" {
		return nil
	}
	return model.Errorf(model.CodeConflict, "this cluster and the backup of cluster id=%016x each have their own %s "+
		"of tenant=%q, and a restore would lose one of them; restore into a new cluster",
		command.SourceCluster, kind, tenant)
}

// findRecordLogOverlap sees only the flushed records of this cluster.
func (c *contents) findRecordLogOverlap(importedParts []Part) (kind, tenant string) {
	kindsByTenant := map[string]string{}
	for index := range importedParts {
		for _, segment := range importedParts[index].Segments {
			if strings.HasPrefix(segment.Tenant, IncidentTenantPrefix) {
				kindsByTenant[segment.Tenant] = "incidents"
			} else if strings.HasPrefix(segment.Tenant, RuleStateTenantPrefix) {
				kindsByTenant[segment.Tenant] = "rule evaluations"
			}
		}
	}
	for _, part := range c.parts.byID.Scan {
		for _, segment := range part.Segments {
			if kind := kindsByTenant[segment.Tenant]; kind != "" && part.IsLive() {
				return kind, GetOwningTenant(segment.Tenant)
			}
		}
	}
	return "", ""
}

func (c *contents) findMetadataOverlap(metadata *BackupMetadata) (kind, tenant string) {
	var tenants []string
	for tenant := range metadata.Redactions {
		if c.Redactions[tenant] != nil { // Even equal rules have different keys.
			tenants = append(tenants, tenant)
		}
	}
	if len(tenants) > 0 {
		return "redaction rules", slices.Min(tenants)
	}
	for _, file := range metadata.RuleFiles {
		if index, exists := c.findRuleFile(file); exists && !bytes.Equal(c.RuleFiles[index].Content, file.Content) {
			return "rule file " + file.Name, file.Tenant
		}
	}
	return "", ""
}
