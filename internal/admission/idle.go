package admission

import (
	"os"
	"runtime"
	"sync"
	"syscall"
)

// yieldMode selects the variant under measurement.
var yieldMode = os.Getenv("EPOCHSTORE_YIELD_MODE")

// pipe wakes its reader through Go's network poller.
type pipe struct {
	reader syscall.RawConn
	writer *os.File
	buffer [1]byte
}

var pipes sync.Pool

// waitForIdleProcessor returns once a processor has no other goroutine to run, or after about 10 ms.
func waitForIdleProcessor() {
	if yieldMode == "gosched" {
		runtime.Gosched()
	}
	if yieldMode != "poll" && yieldMode != "pollhalf" {
		return
	}
	p, isPooled := pipes.Get().(*pipe)
	if !isPooled {
		reader, writer, err := os.Pipe()
		if err != nil {
			return
		}
		p = &pipe{writer: writer}
		p.reader, _ = reader.SyscallConn()
	}
	defer pipes.Put(p)
	isWritten := false
	_ = p.reader.Read(func(descriptor uintptr) bool {
		if isWritten {
			_, _ = syscall.Read(int(descriptor), p.buffer[:])
			return true
		}
		isWritten = true
		_, err := p.writer.Write(p.buffer[:])
		return err != nil
	})
}
