package node

import (
	"os"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
)

// A prototype, selected by the name of the executable.
func init() {
	if !strings.Contains(os.Args[0], "hugepages") {
		return
	}
	go func() {
		const adviceHugePage, heapRangeBits = 14, 38
		object := make([]byte, 1<<20)
		heapAddress := uintptr(unsafe.Pointer(&object[0]))
		hugePageProbe = object
		for self, _ := procfs.Self(); ; time.Sleep(time.Second) {
			mappings, _ := self.ProcMaps()
			for _, mapping := range mappings {
				if mapping.Perms.Write && mapping.StartAddr>>heapRangeBits == heapAddress>>heapRangeBits {
					const adviceCollapse = 25
					sizeBytes := mapping.EndAddr - mapping.StartAddr
					_, _, _ = syscall.Syscall(syscall.SYS_MADVISE, mapping.StartAddr, sizeBytes, adviceHugePage)
					if time.Since(hugePageStart) < 20*time.Second {
						_, _, _ = syscall.Syscall(syscall.SYS_MADVISE, mapping.StartAddr, sizeBytes, adviceCollapse)
					}
				}
			}
		}
	}()
}

var (
	hugePageProbe []byte
	hugePageStart = time.Now()
)
