package admission

import "runtime"

// maxSpareThreadCount bounds the threads beyond one per processor, because the garbage collector uses them too.
const maxSpareThreadCount = 4

// GetProcessorCount returns the number of processors that the process can use at once.
func GetProcessorCount() int { return min(runtime.GOMAXPROCS(0), runtime.NumCPU()) }

// AddSpareThreads raises GOMAXPROCS above the processor count. Go polls the network only every 10 ms unless a thread
// is idle, and has no priorities, whereas the kernel prefers a thread that wakes. A process with a CPU quota keeps its
// GOMAXPROCS, because exceeding the quota stops all its threads.
func AddSpareThreads() {
	if processorCount := runtime.NumCPU(); runtime.GOMAXPROCS(0) == processorCount {
		runtime.GOMAXPROCS(processorCount + min(processorCount, maxSpareThreadCount))
	}
}
