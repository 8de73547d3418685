package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/tier/bucket"
)

const (
	historyScrapeInterval = 10 * time.Second
	historyScrapesPerPart = int(time.Minute / historyScrapeInterval)
	historyRouteCount     = 10
	// historyFirstCopyID is above the IDs that the cluster issues before the import.
	historyFirstCopyID       = 1 << 20
	historyUploadConcurrency = 1024 // An object can take seconds to become visible.
)

// historyContent generates counters in the layout that the first merge leaves at the full load: parts of one minute.
type historyContent struct {
	end          time.Time
	duration     time.Duration
	serviceCount int
	hostCount    int // Of the first service. Service number n has an nth of them, but at least a tenth.
	nameCount    int
}

func formatHistoryName(index int) string { return fmt.Sprintf("operation_%d_requests_total", index) }

// buildMinute returns the rows of one part, without their times and values. Each series has historyScrapesPerPart rows.
func (c *historyContent) buildMinute() *block.Block {
	var series []blocktest.Row
	for service := range c.serviceCount {
		for host := range max(c.hostCount/min(service+1, 10), 1) {
			for index := range c.nameCount * historyRouteCount * 2 {
				series = append(series, blocktest.Row{
					"service": fmt.Sprintf("service-%04d", service), "host": fmt.Sprintf("host-%d-%d", service, host),
					"resource.service.instance.id": fmt.Sprintf("pod-%d-%d", service, host),

					"name": formatHistoryName(index / 2 / historyRouteCount), "remote_write": true, "value": 0.0,
					"attr.route": fmt.Sprint("/api/route/", index/2%historyRouteCount),
					"attr.code":  fmt.Sprint(200 + index%2*300),
				})
			}
		}
	}
	rows := make([]uint32, len(series)*historyScrapesPerPart)
	for row := range rows {
		rows[row] = uint32(row / historyScrapesPerPart)
	}
	return blocktest.Build(auth.DefaultTenant, model.Metrics, series...).Take(rows)
}

// encodeMinute returns the part with the given number. A counter is its mean rate times the scrape number, plus noise
// below that rate. Odd series are the errors.
func (c *historyContent) encodeMinute(template *block.Block, minute int) (part.File, error) {
	rows, random := template.Take(block.GetRowSequence(template.RowCount)), rand.New(rand.NewPCG(1, uint64(minute)))
	times, values := rows.GetTimes(), rows.FindColumn(block.ColumnValue, block.Float).Ints
	hosts, startNanos := rows.FindColumn(block.ColumnOrigin, block.Bytes).Codes, c.end.Add(-c.duration).UnixNano()
	for row := range rows.RowCount {
		series, scrape := row/historyScrapesPerPart, minute*historyScrapesPerPart+row%historyScrapesPerPart
		rate := 2
		if series%2 == 0 {
			rate = 1 + 1000/(1+series%97)
		}
		offset := time.Duration(hosts[row]) * 617 * time.Millisecond % historyScrapeInterval
		times[row] = startNanos + int64(time.Duration(scrape)*historyScrapeInterval+offset)
		values[row] = int64(math.Float64bits(float64(scrape*rate + random.IntN(rate))))
	}
	return part.Encode([]*block.Block{rows}, part.Options{})
}

// storeParts writes the objects of all parts, and returns their entries.
func (c *historyContent) storeParts(ctx context.Context, objects *objstore.Client) ([]catalog.Part, error) {
	template, parts := c.buildMinute(), make([]catalog.Part, c.duration/time.Minute)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(historyUploadConcurrency)
	encoderSlots := make(chan struct{}, min(runtime.GOMAXPROCS(0), 4))
	for minute := 0; minute < len(parts) && ctx.Err() == nil; minute++ {
		group.Go(func() error {
			encoderSlots <- struct{}{}
			file, err := c.encodeMinute(template, minute)
			if <-encoderSlots; err != nil {
				return err
			}
			id, emptySegment := model.CopyID(historyFirstCopyID+minute), file.Segments[0]
			// A second segment keeps a part out of the merges of small parts, as the 32 MiB of the full load would.
			emptySegment.RowCount, emptySegment.RawBytes = 0, 0
			parts[minute] = catalog.Part{
				ID: model.PartID(id), Kind: catalog.Rewritten, Level: 1, Times: file.Times,
				Segments: append(file.Segments, emptySegment), SizeBytes: int64(len(file.Data)),
				TailBytes: file.TailBytes, Checksum: file.Checksum,
				Locations: []catalog.Location{{Copy: id, Tier: model.Cold}},
			}
			return objects.Put(ctx, bucket.GetObjectKey(id), file.Data)
		})
	}
	return parts, group.Wait()
}
