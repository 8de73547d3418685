package catalog

import "github.com/epochstore/epochstore/internal/model"

// ReadKind is a group of reads whose results change together. A snapshot ID carries the release of the node that issued
// it. A later release serves a kind under that ID unless the kind's results have changed since.
type ReadKind string

// The kinds of read.
const (
	ReadQuery         ReadKind = "native queries"
	ReadPromQL        ReadKind = "PromQL"
	ReadLogQL         ReadKind = "LogQL"
	ReadJaeger        ReadKind = "the Jaeger API"
	ReadCoverage      ReadKind = "coverage"
	ReadInvestigation ReadKind = "investigations"
)

const (
	// issuerVersion is the release in the snapshot IDs that this build issues.
	issuerVersion = model.Version070
	// minIssuerVersion is the oldest release whose snapshots this build reads.
	minIssuerVersion = model.MinClusterVersion
)

// lastChangeVersions has the last release that changed a kind's results, if that follows minIssuerVersion.
var lastChangeVersions = map[ReadKind]model.ClusterVersion{
	ReadInvestigation: model.Version070,
}

// CheckRules returns CodeGone if a read of kind under s can have returned other bytes on the release that issued s.
func (s Snapshot) CheckRules(kind ReadKind) error {
	if s.IsIssuedBefore(lastChangeVersions[kind]) {
		return model.Errorf(model.CodeGone,
			"the snapshot predates an upgrade that changed the results of %s; create a new snapshot", kind)
	}
	return nil
}

// IsIssuedBefore reports whether a release before version issued the ID of s.
func (s Snapshot) IsIssuedBefore(version model.ClusterVersion) bool {
	return s.foreignIssuer != 0 && s.foreignIssuer < version
}
