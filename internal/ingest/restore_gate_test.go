package ingest

import (
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func TestNoBatchIsRoutedWhileARestoreIsPending(t *testing.T) {
	for _, backups := range []catalog.BackupState{
		{AwaitsRestore: true}, {UnfinishedImport: &catalog.BackupFile{Key: "backup"}}, {},
	} {
		state := newCatalog(t, model.MaxClusterVersion, false)
		state.Backups = backups
		service := &Service{sourceHints: newSourceHints(), spreadHints: newSpreadHints()}
		service.options.Catalog = state
		for _, tenant := range []string{"payments", catalog.IncidentTenantPrefix + "payments"} {
			_, err := service.route(t.Context(), &Request{Tenant: tenant, Signal: model.Logs, Source: "source"}, false)
			if isPending := backups.AwaitsRestore || backups.UnfinishedImport != nil; isPending && !model.HasCode(err,
				model.CodeUnavailable) || !isPending && err != nil {
				t.Errorf("backups=%+v, tenant=%q: error=%v", backups, tenant, err)
			}
		}
	}
}
