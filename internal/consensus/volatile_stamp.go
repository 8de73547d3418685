package consensus

import (
	"encoding/binary"
	"errors"
	"os"
	"syscall"

	"github.com/epochstore/epochstore/internal/wal"
)

const volatileRecordVersion = 1

// volatileRecord is the content of Options.StampPath, in little-endian order. The kernel keeps it when the process
// ends, and no image of a disk includes it, so it shows exactly whether the disk has lost an acknowledged write.
type volatileRecord struct {
	Position   wal.Position // First, because setPosition overwrites it.
	Version    uint64
	BootNumber uint64
	BootID     uint64
	// FirstIntactBoot is the number of the oldest boot since whose start the disk is known to have lost nothing.
	FirstIntactBoot uint64
}

// volatileStamp writes the volatileRecord of the current boot. The event loop owns it.
type volatileStamp struct {
	path    string // Empty if no file is to be created.
	record  volatileRecord
	mapping []byte
}

// loadVolatileStamp compares the disk that w describes with the record that the previous boot has left at path.
func loadVolatileStamp(path string, w *witness) *volatileStamp {
	current := w.getStamp()
	record := volatileRecord{
		Version: volatileRecordVersion, BootNumber: current.BootNumber, BootID: current.BootID,
		FirstIntactBoot: current.BootNumber,
	}
	previous, isValid := readVolatileRecord(path)
	if isValid && previous.BootNumber+1 == current.BootNumber &&
		w.containsStamp(stamp{BootNumber: previous.BootNumber, BootID: previous.BootID, Position: previous.Position}) {
		record.FirstIntactBoot = previous.FirstIntactBoot
	}
	return &volatileStamp{path: path, record: record}
}

// readVolatileRecord ignores the file of another user, because every user can write to its directory.
func readVolatileRecord(path string) (record volatileRecord, isValid bool) {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return record, false
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return record, false
	}
	err = binary.Read(file, binary.LittleEndian, &record)
	return record, err == nil && record.Version == volatileRecordVersion
}

// setPosition must precede every message that depends on the durability of position. Its first call replaces the file,
// and is the only one that can fail.
func (v *volatileStamp) setPosition(position wal.Position) error {
	if v.mapping != nil {
		binary.LittleEndian.PutUint64(v.mapping, uint64(position))
	}
	if v.path == "" {
		return nil
	}
	path := v.path
	v.path, v.record.Position = "", position
	return v.replaceFile(path)
}

func (v *volatileStamp) replaceFile(path string) error {
	// The previous stamp at path must not outlive a failure: it would validate a disk image from before this boot.
	if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	err = binary.Write(file, binary.LittleEndian, v.record)
	if err == nil {
		v.mapping, err = syscall.Mmap(
			int(file.Fd()), 0, binary.Size(v.record), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	}
	if err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

func (v *volatileStamp) close() error {
	mapping := v.mapping
	if mapping == nil {
		return nil
	}
	v.mapping = nil
	return syscall.Munmap(mapping)
}
