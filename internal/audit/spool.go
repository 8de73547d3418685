package audit

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/fileutil"
	"github.com/epochstore/epochstore/internal/wire"
)

// spoolFile holds queued records as JSON lines with checksums.
type spoolFile struct {
	path               string
	end                int  // The file can be deleted once Log.storedCount has reached it.
	isSynced, isLinked bool // Whether its content and its directory entry are durable.
}

// spool is the copy of the queue on disk. Only runSpool uses it, so a disk that hangs delays no other goroutine.
type spool struct {
	directory    string
	files        []spoolFile
	openFile     *os.File // The last of files, or nil.
	writtenCount int      // The number of the first record that is in no file.
	openBytes    int64    // The size of openFile.
	writeFailure error    // Of the last write.
	failedAt     time.Time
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
		storedCount, needsSync, synced := l.storedCount, l.needsSync || isStopping, l.nextSync
		s.writtenCount, l.spoolBusySince = max(s.writtenCount, storedCount), time.Now()
		l.needsSync, l.nextSync = false, make(chan struct{})
		records := l.omitUnmaskedTextLocked(l.queue[s.writtenCount-storedCount:])
		l.mutex.Unlock()
		var deletionErr error
		if storedCount != previousStoredCount {
			previousStoredCount, deletionErr = storedCount, s.deleteStoredFiles(storedCount)
		}
		err := s.writeFailure
		if err == nil || isStopping || time.Since(s.failedAt) >= batchInterval { // Each attempt encodes all records.
			err = s.writeRecords(records)
		}
		if err == nil && needsSync {
			err = s.syncFiles()
		}
		l.mutex.Lock()
		l.spoolBusySince = time.Time{}
		l.mutex.Unlock()
		close(synced)
		if err = errors.Join(err, deletionErr); err != nil || len(records) > 0 {
			l.setSpoolFailure(err)
		}
	}
}

// omitUnmaskedTextLocked returns records as the spool may have them.
func (l *Log) omitUnmaskedTextLocked(records []client.AuditRecord) []client.AuditRecord {
	if len(l.lacksRules) == 0 {
		return records
	}
	records = slices.Clone(records)
	for index := range records {
		if record := &records[index]; l.lacksRules[recordKey{record.ID, record.Outcome}] {
			record.URL, record.Body, record.Error = "", "", ""
		}
	}
	return records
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
	var damagedCount int64
	for _, entry := range entries {
		path := filepath.Join(s.directory, entry.Name())
		content, readErr := os.ReadFile(path)
		if readErr != nil {
			err, damagedCount = errors.Join(err, readErr), damagedCount+1
			continue
		}
		paths = append(paths, path)
		for line := range bytes.Lines(content) {
			var record client.AuditRecord
			if wire.UnmarshalCheckedJSON(line, &record) == nil && record.ID != "" {
				records = append(records, record)
			} else if !isTruncated(line) {
				err = errors.Join(err, fmt.Errorf("path=%s has a damaged line", path))
				damagedCount += int64(max(bytes.Count(line, []byte(`{"id":`)), 1)) // The damage can be a newline.
			}
		}
	}
	l.mutex.Lock()
	for _, record := range removeSuperseded(records) {
		l.enqueueLocked(record)
	}
	l.summarizeLocked(&damagedCount, "the node's spool was damaged; at least this many records are unreadable")
	storedCount, queue := l.storedCount, l.omitUnmaskedTextLocked(l.queue)
	l.mutex.Unlock()
	s.writtenCount = storedCount
	copyErr := errors.Join(s.writeRecords(queue), s.syncFiles())
	l.setSpoolFailure(copyErr)
	for _, path := range paths {
		if copyErr != nil || os.Remove(path) != nil {
			s.closeFile()
			s.files = append(s.files, spoolFile{path: path, end: storedCount + len(queue)})
		}
	}
	return err
}

// isTruncated reports whether line is the start of a record, as a crash leaves it. No response has waited for that.
func isTruncated(line []byte) bool {
	return !bytes.HasSuffix(line, []byte("\n")) &&
		errors.Is(json.NewDecoder(bytes.NewReader(line)).Decode(new(any)), io.ErrUnexpectedEOF)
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

// writeRecords appends the records from number writtenCount on. After a failure, the next call gets them again.
func (s *spool) writeRecords(records []client.AuditRecord) (err error) {
	defer func() { s.writeFailure, s.failedAt = err, time.Now() }()
	if len(records) == 0 {
		return nil
	}
	if s.openFile == nil {
		if err := os.MkdirAll(s.directory, 0o700); err != nil {
			return err
		}
		path := filepath.Join(s.directory, rand.Text()+".jsonl")
		if s.openFile, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
			return err
		}
		s.files, s.openBytes = append(s.files, spoolFile{path: path}), 0
	}
	file := &s.files[len(s.files)-1]
	file.end, file.isSynced = s.writtenCount+len(records), false
	var lines []byte
	for index := range records {
		line, err := wire.MarshalCheckedJSON(&records[index])
		if err != nil {
			return err
		}
		lines = append(append(lines, line...), '\n')
	}
	// The next attempt overwrites an incomplete write with the same bytes.
	if _, err := s.openFile.WriteAt(lines, s.openBytes); err != nil {
		return err
	}
	s.writtenCount, s.openBytes = file.end, s.openBytes+int64(len(lines))
	return nil
}

func (s *spool) syncFiles() error {
	for index := range s.files {
		file := &s.files[index]
		if file.isSynced {
			continue
		}
		err := fileutil.SyncDirectory(file.path) // It syncs any file.
		if err == nil && !file.isLinked {
			err = errors.Join(fileutil.SyncDirectory(s.directory), fileutil.SyncDirectory(filepath.Dir(s.directory)))
		}
		if err != nil {
			return err
		}
		file.isSynced, file.isLinked = true, true
	}
	return nil
}
