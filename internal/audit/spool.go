package audit

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/fileutil"
)

// spoolFile holds queued records as JSON lines.
type spoolFile struct {
	path string
	end  int // The file can be deleted once Log.storedCount has reached it.
}

// spool is the copy of the queue on disk. Only runSpool uses it, so a disk that hangs delays no other goroutine.
type spool struct {
	directory    string
	files        []spoolFile
	openFile     *os.File // The last of files, or nil.
	writtenCount int      // The number of the first record that is in no file.
}

func (l *Log) runSpool(ctx context.Context) {
	s := &spool{directory: l.options.Directory}
	defer s.closeFile()
	if err := l.loadSpool(s); err != nil {
		l.options.Logger.Error("audit records of an earlier process are unreadable", "error", err)
	}
	for previousStoredCount, isStopping := 0, false; !isStopping; {
		select {
		case <-l.spoolWakeup:
		case <-ctx.Done():
			isStopping = true
		}
		l.mutex.Lock()
		storedCount, waiters := l.storedCount, l.syncWaiters
		s.writtenCount, l.syncWaiters = max(s.writtenCount, storedCount), nil
		records := l.queue[s.writtenCount-storedCount:]
		l.mutex.Unlock()
		var deletionErr error
		if storedCount != previousStoredCount {
			previousStoredCount, deletionErr = storedCount, s.deleteStoredFiles(storedCount)
		}
		err := s.writeRecords(records)
		if err == nil && (len(waiters) > 0 || isStopping) {
			err = s.syncFiles()
		}
		for _, waiter := range waiters {
			close(waiter)
		}
		if err = errors.Join(err, deletionErr); err != nil || len(records) > 0 {
			l.setSpoolFailure(err)
		}
	}
}

func (l *Log) setSpoolFailure(err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.spoolFailure = err
}

// loadSpool queues the records of earlier processes. They are written again, after which their old files are deleted.
func (l *Log) loadSpool(s *spool) error {
	entries, err := os.ReadDir(s.directory)
	if len(entries) == 0 {
		return ignoreAbsence(err)
	}
	var records []client.AuditRecord
	var paths []string
	for _, entry := range entries {
		path := filepath.Join(s.directory, entry.Name())
		content, readErr := os.ReadFile(path)
		if readErr != nil {
			err = errors.Join(err, readErr)
			continue
		}
		paths = append(paths, path)
		for line := range bytes.Lines(content) {
			var record client.AuditRecord
			if json.Unmarshal(line, &record) == nil && record.ID != "" {
				records = append(records, record)
			} else if bytes.HasSuffix(line, []byte("\n")) { // A crash can leave the last line incomplete.
				err = fmt.Errorf("path=%s has a malformed line", path)
			}
		}
	}
	l.mutex.Lock()
	for _, record := range removeSuperseded(records) {
		l.enqueueLocked(record)
	}
	storedCount, queue := l.storedCount, l.queue
	l.mutex.Unlock()
	s.writtenCount = storedCount
	copyErr := errors.Join(s.writeRecords(queue), s.syncFiles())
	l.setSpoolFailure(copyErr)
	for _, path := range paths {
		if copyErr != nil || os.Remove(path) != nil {
			s.closeFile()
			s.files = append(s.files, spoolFile{path, storedCount + len(queue)})
		}
	}
	return err
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (s *spool) closeFile() {
	if s.openFile != nil {
		_ = s.openFile.Close() // syncFiles reports a failed write-back.
		s.openFile = nil
	}
}

// deleteStoredFiles also ends the open file, so that no stored record stays on the disk for long.
func (s *spool) deleteStoredFiles(storedCount int) error {
	s.closeFile()
	for ; len(s.files) > 0 && s.files[0].end <= storedCount; s.files = s.files[1:] {
		if err := ignoreAbsence(os.Remove(s.files[0].path)); err != nil {
			return err
		}
	}
	return nil
}

// writeRecords appends the records from number writtenCount on. After a failure they stay only in memory.
func (s *spool) writeRecords(records []client.AuditRecord) (err error) {
	if len(records) == 0 {
		return nil
	}
	s.writtenCount += len(records)
	if s.openFile == nil {
		if err := os.MkdirAll(s.directory, 0o700); err != nil {
			return err
		}
		path := filepath.Join(s.directory, rand.Text()+".jsonl")
		if s.openFile, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
			return err
		}
		s.files = append(s.files, spoolFile{path: path})
	}
	s.files[len(s.files)-1].end = s.writtenCount
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	encoder.SetEscapeHTML(false)
	for index := range records {
		if err := encoder.Encode(&records[index]); err != nil {
			return err
		}
	}
	_, err = s.openFile.Write(lines.Bytes())
	return err
}

func (s *spool) syncFiles() error {
	if len(s.files) == 0 {
		return nil
	}
	for _, file := range s.files {
		if err := fileutil.SyncDirectory(file.path); err != nil { // It syncs any file.
			return err
		}
	}
	return errors.Join(fileutil.SyncDirectory(s.directory), fileutil.SyncDirectory(filepath.Dir(s.directory)))
}
