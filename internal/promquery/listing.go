package promquery

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/wire"
)

// Selection is the series that have a point in a time range and match any of the selectors.
type Selection struct {
	Start, End int64               // Inclusive, in Unix milliseconds.
	Selectors  [][]*labels.Matcher // Empty selects all series.
}

func (s Selection) listSelectors() [][]*labels.Matcher {
	if len(s.Selectors) == 0 {
		return [][]*labels.Matcher{nil}
	}
	return s.Selectors
}

// newListingRequests returns the requests of the selectors.
func (r *Reader) newListingRequests(s Selection, argument selectorArgument) []query.ScanRequest {
	return r.newScanRequests(s.listSelectors(), s.Start, s.End, argument)
}

// ListSeries returns the sorted label sets of the selected series.
func (r *Reader) ListSeries(ctx context.Context, selection Selection) ([]labels.Labels, error) {
	r.namedLabels = listMatchedLabels(selection.Selectors...)
	series, err := r.scanListedSeries(ctx, selection,
		r.newListingRequests(selection, selectorArgument{Reduction: reduceToSeries}), reduceToSeries)
	if err != nil {
		return nil, err
	}
	result := make([]labels.Labels, len(series))
	for index, element := range series {
		result[index] = element.Labels()
	}
	return result, nil
}

// ListLabelNames returns the sorted label names of the selected series.
func (r *Reader) ListLabelNames(ctx context.Context, selection Selection) ([]string, error) {
	return r.scanStrings(ctx, selection, selectorArgument{Reduction: reduceToLabelNames})
}

// ListLabelValues returns the sorted values of a label of the selected series.
func (r *Reader) ListLabelValues(ctx context.Context, selection Selection, name string) ([]string, error) {
	return r.scanStrings(ctx, selection, selectorArgument{Reduction: reduceToLabelValues, LabelName: name})
}

// scanStrings returns the sorted, distinct strings of a reduction.
func (r *Reader) scanStrings(ctx context.Context, selection Selection, argument selectorArgument) ([]string, error) {
	const entryOverheadBytes = 64
	union := map[string]struct{}{}
	for _, request := range r.newListingRequests(selection, argument) {
		err := r.engine.storage.ScanReduced(ctx, r.snapshot, request, func(partial []byte) error {
			reader, addedBytes := wire.NewReader(partial), 0
			for len(reader.Remaining()) > 0 {
				text := reader.ReadBytes()
				if _, exists := union[string(text)]; !exists {
					union[string(text)], addedBytes = struct{}{}, addedBytes+len(text)+entryOverheadBytes
				}
			}
			return cmp.Or(reader.Err(), r.reserveBytes(addedBytes))
		})
		if err != nil {
			return nil, ClassifyRefusal(err)
		}
	}
	return slices.Sorted(maps.Keys(union)), nil
}

// stringSet encodes distinct strings that are not empty.
type stringSet struct {
	encoded  []byte
	isListed map[string]bool
	previous string
}

func (s *stringSet) add(text string) {
	if text == s.previous || text == "" {
		return
	}
	s.previous = text
	if s.isListed == nil {
		s.isListed = map[string]bool{}
	}
	if !s.isListed[text] {
		s.isListed[text], s.encoded = true, wire.AppendBytes(s.encoded, text)
	}
}

func (s *stringSet) addNames(list []labels.Label) {
	for _, label := range list {
		s.add(label.Name)
	}
}

// encodeSeries returns an empty chunk for each matching Prometheus series of each run.
func (s *selector) encodeSeries(table *block.RunTable, points *block.Block) []byte {
	writer, columns := s.newChunkWriter(table), newPointColumns(points)
	hasTargetInfo := map[uint32]bool{} // By resource.
	s.visitRuns(table, func(run block.SeriesRun, metricFamily *selectedFamily) {
		if metricFamily.family == targetInfoFamily {
			if hasTargetInfo[run.Resource] {
				return
			}
			hasTargetInfo[run.Resource] = true
		}
		for _, o := range s.listOutputs(run, metricFamily, columns) {
			writer.addChunk(run, o, nil, nil)
		}
	})
	return writer.finish()
}

// reduceKeys implements query.RunSelector for a listing without matchers. That is the union of what each series and
// each resource adds, unless a point attribute and a label of a resource can replace each other.
func (s *selector) reduceKeys(keys query.SeriesKeys) ([]byte, func([]byte) part.Detail, error) {
	canHide := false
	series, err := keys.ListSeries(func(first []byte) part.Detail {
		metricFamily := s.selectFamily(first)
		canHide = canHide || (metricFamily.listsTargetLabel && metricFamily.hasAttributeFor(s.labelName)) ||
			(s.reduction == reduceToLabelNames && len(metricFamily.exportedLabels) > 0)
		if s.needsQuantiles(metricFamily) {
			return part.DetailNone
		}
		return s.getDetail(first)
	})
	if err != nil || canHide {
		return nil, s.getDetail, err
	}
	table := block.RunTable{Series: series}
	var protocols []part.Protocols
	if s.reduction != reduceToMetadata && s.labelName != nameLabel {
		table.Resources, protocols, err = keys.ListResources()
		if err != nil {
			return nil, nil, err
		}
	}
	// Each series is paired with an empty resource, and each resource with one series of each of its protocols.
	emptyResource, pairedProtocols := table.Resources.Append(nil), part.Protocols(0)
	table.Runs = make([]block.SeriesRun, 0, series.Len()+len(protocols))
	for code := range uint32(series.Len()) {
		table.Runs = append(table.Runs, block.SeriesRun{Resource: emptyResource, Series: code})
		source := s.getFamily(series.Get(code))
		if protocol := part.GetProtocol(source.series); pairedProtocols&protocol == 0 && len(source.outputs) > 0 {
			pairedProtocols |= protocol
			for resource := range protocols {
				if protocols[resource]&protocol != 0 {
					table.Runs = append(table.Runs, block.SeriesRun{Resource: uint32(resource), Series: code})
				}
			}
		}
	}
	return s.reduceRuns(&table, &block.Block{}), func(first []byte) part.Detail {
		if s.needsQuantiles(s.selectFamily(first)) {
			return s.getDetail(first)
		}
		return part.DetailNone
	}, nil
}

// classifyRuns implements query.RunSelector for the listings of label values and metadata.
func (s *selector) classifyRuns(table *block.RunTable) func(block.SeriesRun) query.RunClass {
	const anyCode = math.MaxUint32
	families := newCodeCache(&table.Series, table.Series.Len(), s.selectFamily)
	return func(run block.SeriesRun) query.RunClass {
		source := families.get(run.Series)
		switch {
		case s.reduction == reduceToMetadata || s.labelName == nameLabel || len(source.matching) == 0 ||
			!source.listsTargetLabel && !source.listsOptionalLabel && !s.listsTargetInfo(source.family):
			return query.RunClass{run.Series, anyCode, anyCode}
		case source.family == targetInfoFamily || source.hasAttributeFor(s.labelName) ||
			s.labelName == labels.BucketLabel || s.labelName == quantileLabel:
			return query.RunClass{run.Series, run.Resource, run.Scope}
		default: // Only the origin has the label.
			return query.RunClass{anyCode - uint32(part.GetProtocol(source.series)), run.Resource, run.Scope}
		}
	}
}

// visitListedRuns calls visitOutput at least once with each output that a run has, and visitRun with each run that has
// one.
func (s *selector) visitListedRuns(
	table *block.RunTable, points *block.Block, visitOutput func(*output),
	visitRun func(block.SeriesRun, *selectedFamily),
) {
	columns := newPointColumns(points)
	s.visitRuns(table, func(run block.SeriesRun, metricFamily *selectedFamily) {
		outputs := s.listOutputs(run, metricFamily, columns)
		if len(outputs) == 0 {
			return
		}
		if !metricFamily.isListed {
			metricFamily.isListed = !s.needsQuantiles(metricFamily)
			for _, o := range outputs {
				visitOutput(o)
			}
		}
		visitRun(run, metricFamily)
	})
}

// listsTargetInfo reports whether a listing adds the target_info of each resource that has a series of source.
func (s *selector) listsTargetInfo(source *family) bool {
	return len(s.matchers) == 0 && !source.series.RemoteWrite
}

// encodeLabelNames returns the distinct label names of the matching series of the runs.
func (s *selector) encodeLabelNames(table *block.RunTable, points *block.Block) []byte {
	type listedTarget struct {
		*target
		hasOTLPSeries, hasRemoteWriteSeries bool
	}
	var names stringSet
	targets := newCodeCache(&table.Resources, len(table.Runs), func(resource []byte) *listedTarget {
		return &listedTarget{target: translateResource(resource, targetLabels)}
	})
	s.visitListedRuns(table, points, func(o *output) {
		names.add(nameLabel)
		names.add(o.label.Name)
		names.addNames(o.family.labels)
	}, func(run block.SeriesRun, source *selectedFamily) {
		origin := targets.get(run.Resource)
		isListed := &origin.hasOTLPSeries
		if source.series.RemoteWrite {
			isListed = &origin.hasRemoteWriteSeries
		}
		names.addNames(source.listExportedLabels(origin.target))
		if !*isListed {
			*isListed = !s.isTargetInfo || source.family == targetInfoFamily // That has every label of the target.
			for _, list := range source.listLabelSources(origin.target) {
				names.addNames(list)
			}
			if s.listsTargetInfo(source.family) {
				for _, list := range targetInfoFamily.listLabelSources(origin.target) {
					names.addNames(list)
				}
			}
		}
	})
	return names.encoded
}

// encodeLabelValues returns the distinct values of s.labelName of the matching series of the runs.
func (s *selector) encodeLabelValues(table *block.RunTable, points *block.Block) []byte {
	type listedTarget struct {
		*target
		lastValue           string
		hasListedTargetInfo bool
	}
	var values stringSet
	getOptionalLabel := bindOptionalLabel(table, s.labelName)
	targets := newCodeCache(&table.Resources, len(table.Runs), func(resource []byte) *listedTarget {
		return &listedTarget{target: translateResource(resource, []string{s.labelName})}
	})
	s.visitListedRuns(table, points, func(o *output) {
		if !o.family.canTargetHave(s.labelName) {
			values.add(o.getLabel(emptyTarget, s.labelName))
		}
		if s.labelName == nameLabel && s.listsTargetInfo(o.family) {
			values.add(targetInfo)
		}
	}, func(run block.SeriesRun, source *selectedFamily) {
		// Without matchers, target_info has the labels of the resource.
		if source.listsOptionalLabel && (len(s.matchers) > 0 || isScopeLabel(s.labelName)) {
			values.add(getOptionalLabel(run))
		}
		listsTargetInfo := s.labelName != nameLabel && s.listsTargetInfo(source.family)
		if !source.listsTargetLabel && !listsTargetInfo {
			return
		}
		origin := targets.get(run.Resource)
		if listsTargetInfo && !origin.hasListedTargetInfo {
			origin.hasListedTargetInfo = true
			values.add(targetInfoFamily.getSharedLabel(origin.target, s.labelName))
		}
		if !source.listsTargetLabel {
			return
		}
		if value := source.getSharedLabel(origin.target, s.labelName); value != origin.lastValue {
			origin.lastValue = value
			values.add(value)
		}
	})
	return values.encoded
}
