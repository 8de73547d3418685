package part

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part/pack"
)

// maxSeriesIndexBytes bounds the memory of writing or reading a series index. A tenant with more has none, and queries
// read its blocks. A merge ends its outputs before that.
const maxSeriesIndexBytes = 128 << 20

// seriesIndexWriters builds the series index of each tenant that has metrics in a part.
type seriesIndexWriters map[string]*seriesIndexWriter

// startSource precedes the blocks that share the dictionaries of source. With areSeriesNew, each entry of its series
// differs from all others of the tenant in the part.
func (s seriesIndexWriters) startSource(source *block.Block, areSeriesNew bool) {
	if source.Signal != model.Metrics {
		return
	}
	if s[source.Tenant] == nil {
		s[source.Tenant] = &seriesIndexWriter{}
	}
	w, series := s[source.Tenant], &source.FindColumn(block.ColumnSeries, block.Bytes).Dictionary
	w.codeMap, w.areSeriesNew, w.lastSeries = block.Resize(w.codeMap, series.Len()), areSeriesNew, block.SchemaMatcher{}
	clear(w.codeMap)
	if areSeriesNew && len(series.Data) <= maxSeriesIndexBytes {
		w.series.Dictionary = block.Dictionary{Data: make([]byte, 0, len(series.Data)), Ends: make([]uint32, 0, series.Len())}
		w.members = make([]schemaMember, 0, series.Len())
	}
}

// addBlock indexes a sorted block, whose series end at the rows seriesEnds. It ignores other signals than metrics.
func (s seriesIndexWriters) addBlock(source *block.Block, blockIndex int, seriesEnds []uint32) {
	if source.Signal == model.Metrics {
		s[source.Tenant].addBlock(source, blockIndex, seriesEnds)
	}
}

// addSections returns sections together with the encoded indexes.
func (s seriesIndexWriters) addSections(sections map[string][]byte) map[string][]byte {
	extendedSections := make(map[string][]byte, len(sections)+len(s))
	maps.Copy(extendedSections, sections)
	for tenant, index := range s {
		if !index.isOmitted {
			extendedSections[seriesIndexPrefix+tenant] = index.encode()
		}
	}
	return extendedSections
}

type seriesIndexWriter struct {
	resources, scopes, series, schemaKeys pack.Interner

	members      []schemaMember  // By code in series.
	schemas      []*schemaWriter // By code in schemaKeys.
	origins      []byte          // The encoded entries.
	originScopes []byte          // The encoded code in scopes of each entry of origins.
	protocols    []Protocols     // By code in resources.
	keyBuffer    []byte

	// Of the current source.
	codeMap        []uint32 // By its series code: the code in series plus 1.
	areSeriesNew   bool
	lastSeries     block.SchemaMatcher
	lastSchemaCode uint32 // Of lastSeries.

	originCount int
	lastOrigin  originRows
	runCount    int
	isOmitted   bool // It has exceeded maxSeriesIndexBytes.
}

func (w *seriesIndexWriter) getSizeBytes() int {
	const entryBytes, schemaBytes, runBytes = 48, 192, 3
	return len(w.resources.Dictionary.Data) + len(w.series.Dictionary.Data) + len(w.schemaKeys.Dictionary.Data) +
		entryBytes*(len(w.protocols)+len(w.members)) + schemaBytes*len(w.schemas) + len(w.origins) +
		runBytes*w.runCount + len(w.scopes.Dictionary.Data) + entryBytes*w.scopes.Dictionary.Len() + len(w.originScopes)
}

// schemaMember is the position of a series among those of its schema.
type schemaMember struct {
	schemaCode, index uint32
}

type schemaWriter struct {
	seriesCodes []uint32
	spans, runs []byte
	protocol    Protocols

	lastOriginIndex, lastMemberIndex int
}

func (w *seriesIndexWriter) addBlock(source *block.Block, blockIndex int, seriesEnds []uint32) {
	origins := source.FindColumn(block.ColumnOrigin, block.Bytes)
	series := source.FindColumn(block.ColumnSeries, block.Bytes)
	var open *schemaWriter // The schema of the span that lacks its row count.
	var spanRow, firstRow uint32
	for _, endRow := range seriesEnds {
		if w.isOmitted || w.getSizeBytes() > maxSeriesIndexBytes {
			*w = seriesIndexWriter{isOmitted: true}
			return
		}
		w.runCount++
		member := w.getMember(&series.Dictionary, series.Codes[firstRow])
		schema := w.schemas[member.schemaCode]
		startsOrigin := firstRow == 0 || origins.Codes[firstRow] != origins.Codes[firstRow-1]
		if startsOrigin {
			origin := origins.GetBytes(int(firstRow))
			resource := w.resources.Intern(block.GetOriginResource(origin))
			w.originScopes = binary.AppendUvarint(w.originScopes, uint64(w.scopes.Intern(block.GetOriginScope(origin))))
			w.addOrigin(originRows{resource: resource, blockIndex: uint32(blockIndex), firstRow: firstRow})
		}
		w.protocols[w.lastOrigin.resource] |= schema.protocol
		if startsOrigin || schema != open {
			if open != nil {
				open.spans = binary.AppendUvarint(open.spans, uint64(firstRow-spanRow))
			}
			schema.spans = binary.AppendUvarint(schema.spans, uint64(w.originCount-1-schema.lastOriginIndex))
			schema.spans = binary.AppendUvarint(schema.spans, uint64(firstRow-w.lastOrigin.firstRow))
			open, spanRow, schema.lastOriginIndex = schema, firstRow, w.originCount-1
		}
		schema.runs = binary.AppendUvarint(binary.AppendVarint(schema.runs, int64(int(member.index)-schema.lastMemberIndex)),
			uint64(endRow-firstRow))
		schema.lastMemberIndex, firstRow = int(member.index), endRow
	}
	open.spans = binary.AppendUvarint(open.spans, uint64(firstRow-spanRow))
}

func (w *seriesIndexWriter) addOrigin(addedRows originRows) {
	w.origins = binary.AppendVarint(w.origins, int64(addedRows.resource)-int64(w.lastOrigin.resource))
	w.origins = binary.AppendUvarint(w.origins, uint64(addedRows.blockIndex-w.lastOrigin.blockIndex))
	w.origins = binary.AppendUvarint(w.origins, uint64(addedRows.firstRow))
	w.originCount, w.lastOrigin = w.originCount+1, addedRows
	if int(addedRows.resource) == len(w.protocols) {
		w.protocols = append(w.protocols, 0)
	}
}

// getMember returns the position of an entry of the current source, which it adds if it is new.
func (w *seriesIndexWriter) getMember(source *block.Dictionary, sourceCode uint32) schemaMember {
	if code := w.codeMap[sourceCode]; code != 0 {
		return w.members[code-1]
	}
	var code uint32
	data := source.Get(sourceCode)
	if w.areSeriesNew {
		code = w.series.Dictionary.Append(data)
	} else {
		code = w.series.Intern(data)
	}
	if w.codeMap[sourceCode] = code + 1; int(code) == len(w.members) {
		if !w.lastSeries.Matches(data) {
			w.lastSeries, w.lastSchemaCode = block.NewSchemaMatcher(data), w.internSchema(data)
		}
		schema := w.schemas[w.lastSchemaCode]
		w.members = append(w.members, schemaMember{w.lastSchemaCode, uint32(len(schema.seriesCodes))})
		schema.seriesCodes = append(schema.seriesCodes, code)
	}
	return w.members[code]
}

func (w *seriesIndexWriter) internSchema(series []byte) uint32 {
	w.keyBuffer = block.AppendSchemaKey(w.keyBuffer[:0], series)
	code := w.schemaKeys.Intern(w.keyBuffer)
	if int(code) == len(w.schemas) {
		w.schemas = append(w.schemas, &schemaWriter{protocol: GetProtocol(block.ParseSeries(series))})
	}
	return code
}

// appendEntries appends the entries of dictionary with the given codes: their count, their lengths and their bytes.
func appendEntries(buffer []byte, dictionary *block.Dictionary, codes []uint32) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(codes)))
	sizeBytes := 0
	for _, code := range codes {
		buffer = binary.AppendUvarint(buffer, uint64(len(dictionary.Get(code))))
		sizeBytes += len(dictionary.Get(code))
	}
	buffer = slices.Grow(buffer, sizeBytes+4*len(codes)) // With room for the runs that follow.
	for _, code := range codes {
		buffer = append(buffer, dictionary.Get(code)...)
	}
	return buffer
}

func (w *seriesIndexWriter) encode() []byte {
	resources, scopes, series := &w.resources.Dictionary, &w.scopes.Dictionary, &w.series.Dictionary
	value := appendEntries(nil, resources, block.GetRowSequence(resources.Len()))
	for _, protocols := range w.protocols {
		value = append(value, byte(protocols))
	}
	value = append(binary.AppendUvarint(value, uint64(w.originCount)), w.origins...)
	value = append(appendEntries(value, scopes, block.GetRowSequence(scopes.Len())), w.originScopes...)
	data := pack.AppendCompressed(nil, value)
	firstCodes := make([]uint32, len(w.schemas))
	for index, schema := range w.schemas {
		firstCodes[index] = schema.seriesCodes[0]
	}
	data = pack.AppendCompressed(data, appendEntries(value[:0], series, firstCodes))
	for _, schema := range w.schemas {
		value = append(appendEntries(value[:0], series, schema.seriesCodes[1:]), schema.runs...)
		data = pack.AppendCompressed(pack.AppendCompressed(data, schema.spans), value)
	}
	return data
}
