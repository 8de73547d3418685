package analysisstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/fileutil"
	"github.com/epochstore/epochstore/internal/model"
)

const fileNameFormat = "%d-%x.zst"

// fileSet is the directory with one file for each record.
type fileSet struct {
	directory string
	state     *catalog.State
	// mutex is held during writes and deletions, so that no write of an obsolete record follows deleteObsoleteFiles.
	mutex sync.Mutex
}

func verifyFile(id catalog.AnalysisID, file []byte) error {
	if checksum := xxh3.Hash(file); checksum != id.Checksum {
		return model.Errorf(model.CodeCorrupt, "the analysis of epoch=%d has checksum=%x, expected %x",
			id.Epoch, checksum, id.Checksum)
	}
	return nil
}

func (f *fileSet) getPath(id catalog.AnalysisID) string {
	return filepath.Join(f.directory, fmt.Sprintf(fileNameFormat, uint64(id.Epoch), id.Checksum))
}

// readFile deletes a corrupt file, so that Run fetches it again.
func (f *fileSet) readFile(id catalog.AnalysisID) ([]byte, error) {
	file, err := os.ReadFile(f.getPath(id))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, model.Errorf(model.CodeNotFound, "the node lacks the analysis of epoch=%d", id.Epoch)
	}
	if err != nil {
		return nil, err
	}
	if err := verifyFile(id, file); err != nil {
		return nil, errors.Join(err, os.Remove(f.getPath(id)))
	}
	return file, nil
}

// checkNotObsolete returns CodeConflict if the catalog neither lists nor can accept id.
func (f *fileSet) checkNotObsolete(id catalog.AnalysisID) error {
	if len(f.state.SelectObsoleteAnalyses(id)) > 0 {
		return model.Errorf(model.CodeConflict, "the analysis of epoch=%d is obsolete", id.Epoch)
	}
	return nil
}

// writeFile stores a file durably. The state must have sealed id.Epoch.
func (f *fileSet) writeFile(id catalog.AnalysisID, file []byte) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.checkNotObsolete(id); err != nil {
		return err
	}
	if err := os.Mkdir(f.directory, 0o700); err == nil {
		if err := fileutil.SyncDirectory(filepath.Dir(f.directory)); err != nil {
			return err
		}
	}
	return fileutil.UpdateFile(f.getPath(id), func([]byte) ([]byte, error) { return file, nil })
}

// listFiles returns the records that have a file.
func (f *fileSet) listFiles() (ids []catalog.AnalysisID, _ error) {
	entries, err := os.ReadDir(f.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		var id catalog.AnalysisID
		if _, err := fmt.Sscanf(entry.Name(), fileNameFormat, (*uint64)(&id.Epoch), &id.Checksum); err == nil {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// deleteObsoleteFiles returns the records whose files it has deleted.
func (f *fileSet) deleteObsoleteFiles() ([]catalog.AnalysisID, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	ids, err := f.listFiles()
	ids = f.state.SelectObsoleteAnalyses(ids...)
	paths, _ := fs.Glob(os.DirFS(f.directory), ".*") // A crash has left these temporary files. The pattern is valid.
	for index, name := range paths {
		paths[index] = filepath.Join(f.directory, name)
	}
	for _, id := range ids {
		paths = append(paths, f.getPath(id))
	}
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return ids, err
}
