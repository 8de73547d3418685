package analysisstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/fileutil"
)

const (
	synchronizationInterval = time.Second
	// failureDelay limits the calls for records that no reachable node has.
	failureDelay = 10 * time.Second
)

// Run keeps a file for each published record and deletes the others, until ctx ends. The local catalog must be no
// older than this process.
func (s *Store[Record]) Run(ctx context.Context) {
	for delay := time.Duration(0); admission.Sleep(ctx, delay) == nil; {
		delay = synchronizationInterval
		if err := errors.Join(s.deleteObsoleteRecords(), s.copyMissingRecords(ctx)); err != nil && ctx.Err() == nil {
			s.options.Logger.Warn("the analysis files do not match the catalog", "error", err)
			delay = failureDelay
		}
	}
}

func (s *Store[Record]) deleteObsoleteRecords() error {
	ids, err := s.files.deleteObsoleteFiles()
	for _, id := range ids {
		s.records.Remove(id)
	}
	return err
}

// copyMissingRecords also decodes each tenant's newest record, and returns the first error.
func (s *Store[Record]) copyMissingRecords(ctx context.Context) error {
	analysesByTenant := s.state.ListAnalyses()
	ids, err := s.files.listFiles()
	hasFile := map[catalog.AnalysisID]bool{}
	for _, id := range ids {
		hasFile[id] = true
	}
	for tenant, analyses := range analysesByTenant {
		for index, analysis := range slices.Backward(analyses) {
			if hasFile[analysis.AnalysisID] {
				continue
			}
			if index == len(analyses)-1 && s.state.HasAnalysisTick(tenant, analysis.Tick) {
				_, _, loadErr := s.loadAnalysis(ctx, analysis)
				err = cmp.Or(err, loadErr)
			}
			file, copyErr := s.readFile(ctx, analysis.AnalysisID, nil)
			if copyErr == nil {
				copyErr = s.files.writeFile(analysis.AnalysisID, file)
			}
			if len(s.state.SelectObsoleteAnalyses(analysis.AnalysisID)) == 0 {
				err = cmp.Or(err, copyErr)
			}
		}
	}
	return err
}

// PurgeErasure returns nil once this node has no record that can quote the values of erasure.
func (s *Store[Record]) PurgeErasure(erasure catalog.Erasure) error {
	if erasure.Phase != catalog.DeletingCopies {
		return nil
	}
	if analyses := s.state.ListAnalyses()[erasure.Selector.Tenant]; len(analyses) > 0 &&
		analyses[0].Epoch < erasure.FirstAnalysisEpoch {
		return fmt.Errorf("a snapshot still has the analysis of epoch=%d", analyses[0].Epoch)
	}
	if err := s.deleteObsoleteRecords(); err != nil {
		return err
	}
	s.ClearCaches()
	if err := fileutil.SyncDirectory(s.files.directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
