package loadgen

import "sync"

// ticksPerChunk is the ticks that one goroutine simulates at once.
const ticksPerChunk = 10

// hostSpan is a span with the index of its host.
type hostSpan struct {
	span
	hostIndex int
}

// tickChunk is the spans of the traces that start in ticksPerChunk consecutive ticks.
type tickChunk struct {
	simulator *simulator
	ready     sync.WaitGroup
}

// tickPipeline simulates ticks ahead of their use, in parallel. Every process simulates the whole fleet, which takes
// about half a core at scale 1, so one goroutine would limit the scale at any number of partitions.
type tickPipeline struct {
	chunks            []*tickChunk // A ring, in which nextIndex is the earliest.
	nextIndex         int
	nextStartNanos    int64 // Of the next chunk to start.
	endNanos          int64
	hasDailyVariation bool
}

// startTickPipeline starts parallelism copies of template, at the tick startNanos.
func startTickPipeline(template simulator, options *GenerateOptions, startNanos int64, parallelism int) *tickPipeline {
	p := &tickPipeline{
		nextStartNanos: startNanos, endNanos: options.Times.End, hasDailyVariation: !options.ConstantRate,
	}
	for range parallelism {
		simulation := template
		simulation.random = newRandom()
		chunk := &tickChunk{simulator: &simulation}
		p.chunks = append(p.chunks, chunk)
		p.startChunk(chunk)
	}
	return p
}

func (p *tickPipeline) startChunk(chunk *tickChunk) {
	startNanos := p.nextStartNanos
	p.nextStartNanos += ticksPerChunk * tickInterval
	endNanos := min(p.nextStartNanos, p.endNanos)
	chunk.ready.Go(func() {
		chunk.simulator.spans = chunk.simulator.spans[:0]
		for tickNanos := startNanos; tickNanos < endNanos; tickNanos += tickInterval {
			chunk.simulator.simulateTick(tickNanos, p.hasDailyVariation)
		}
	})
}

// appendNextChunk appends the spans of the next ticksPerChunk ticks to spansByHost.
func (p *tickPipeline) appendNextChunk(spansByHost [][]span) {
	chunk := p.chunks[p.nextIndex]
	p.nextIndex = (p.nextIndex + 1) % len(p.chunks)
	chunk.ready.Wait()
	for index := range chunk.simulator.spans {
		current := &chunk.simulator.spans[index]
		spansByHost[current.hostIndex] = append(spansByHost[current.hostIndex], current.span)
	}
	p.startChunk(chunk)
}

// waitForChunks returns once no goroutine of p runs.
func (p *tickPipeline) waitForChunks() {
	for _, chunk := range p.chunks {
		chunk.ready.Wait()
	}
}
